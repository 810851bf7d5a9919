#include "admission/testing/slow_host.h"

#include <cmath>
#include <random>

namespace twinfer::admission::testing {

SlowHost::SlowHost(const Slowness& slowness, double duration_s, uint64_t seed) {
  if (slowness.slow_fraction == 0) {
    return;
  }
  std::mt19937_64 generator(seed);
  const auto draw_fraction = [&] { return std::generate_canonical<double, 53>(generator); };
  const auto draw_duration_s = [&](double mean_s) { return -mean_s * std::log(1 - draw_fraction()); };
  const double mean_gap_s = slowness.episode_s * (1 / slowness.slow_fraction - 1);
  double time_s = draw_fraction() < slowness.slow_fraction ? 0 : draw_duration_s(mean_gap_s);
  while (time_s < duration_s) {
    const double end_s = std::min(time_s + draw_duration_s(slowness.episode_s), duration_s);
    const double fraction = std::lerp(slowness.stopped_fractions[0], slowness.stopped_fractions[1], draw_fraction());
    while (time_s < end_s) {
      const double resume_s = time_s + std::min(draw_duration_s(slowness.stall_s), 2.5 * slowness.stall_s);
      stall_start_times_.emplace(from_seconds(resume_s), from_seconds(time_s));
      time_s = resume_s + draw_duration_s(slowness.stall_s * (1 - fraction) / fraction);
    }
    time_s += draw_duration_s(mean_gap_s);
  }
}

TimePoint SlowHost::get_resume_time(TimePoint time) const {
  const auto stall = stall_start_times_.upper_bound(time);
  return stall != stall_start_times_.end() && stall->second <= time ? stall->first : time;
}

Duration FlightChain::advance_to(TimePoint now, Duration flight_duration, const std::array<SlowHost, 2>& hosts,
                                 const std::function<void(TimePoint)>& on_return) {
  Duration wait_time{};
  while (arrival_time_ <= now) {
    const TimePoint send_time = hosts[party_index_].get_resume_time(arrival_time_);
    wait_time += std::min(send_time, now) - arrival_time_;
    if (send_time > now) {
      arrival_time_ = now;
      break;
    }
    if (party_index_ == 0 && on_return) {
      on_return(send_time);
    }
    arrival_time_ = send_time + flight_duration;
    party_index_ = 1 - party_index_;
  }
  return wait_time;
}

}  // namespace twinfer::admission::testing
