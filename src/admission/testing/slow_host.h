// Hosts that stop their server now and then, as in bench/fleet/slow_hosts.py, and the flights between two of them.
#pragma once

#include <array>
#include <functional>
#include <map>

#include "base/event_loop.h"

namespace twinfer::admission::testing {

// Episodes and stalls have exponential lengths.
struct Slowness {
  double slow_fraction = 0;  // Of a host's time.
  double episode_s = 10;
  double stall_s = 0.1;  // A stall lasts for at most 2.5 times this.
  // Each episode draws the fraction of its time that is stalled from this range.
  std::array<double, 2> stopped_fractions{0.4, 0.8};
  bool affects_leader = true;
  bool stops_event_loop = true;  // Otherwise only the workers.
};

class SlowHost {
 public:
  SlowHost() = default;
  SlowHost(const Slowness& slowness, double duration_s, uint64_t seed);

  // The first time from `time` on at which the server runs.
  TimePoint get_resume_time(TimePoint time) const;

 private:
  std::map<TimePoint, TimePoint> stall_start_times_;  // By the stall's end.
};

// One message that the two servers of a pair return to each other.
class FlightChain {
 public:
  // Returns how long the message has waited for a stalled server since the last call. `on_return` gets each time at
  // which the leader sends it.
  Duration advance_to(TimePoint now, Duration flight_duration, const std::array<SlowHost, 2>& hosts,
                      const std::function<void(TimePoint)>& on_return = nullptr);
  void delay_until(TimePoint time) { arrival_time_ = std::max(arrival_time_, time); }

 private:
  TimePoint arrival_time_;
  size_t party_index_ = 0;
};

}  // namespace twinfer::admission::testing
