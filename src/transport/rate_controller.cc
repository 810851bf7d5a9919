#include "transport/rate_controller.h"

#include <cmath>

namespace twinfer::transport {
namespace {

using namespace std::chrono_literals;

// The samples cover one round trip and this much more.
constexpr Duration kHistoryDuration = 300ms;
// The path's rate is the highest of this many delivery rates, which cover a scan. Keep-alives are below the minimum.
constexpr size_t kDeliveryRateCount = 80;
constexpr int64_t kMinDeliveredBytes = 16 << 10;
// Bytes count as overdue this long after their round trip.
constexpr Duration kDeliveryMargin = 100ms;
// A burst over three samples is delivered within four, so a path without congestion shows 3/4 of its rate.
constexpr size_t kBurstSampleCount = 3;
constexpr double kMinDeliveryFraction = 0.6;
// Fewer bytes say nothing about the path's rate.
constexpr int64_t kMinBurstBytes = 256 << 10;
// A sample is lossy above the first two limits. One burst of losses shows in at most kMaxLossySampleCount samples.
constexpr double kMaxLossFraction = 0.03;
constexpr uint32_t kMaxLostSegmentCount = 8;
constexpr int kMaxLossySampleCount = 3;
// A reduction goes to this fraction of the delivery rate, so that the queue drains, and at most halves the rate.
constexpr double kDrainFraction = 0.9;
constexpr double kMinRateFraction = 1.0 / 32;
// At time t after a reduction, the rate has grown by the factor exp((t / kRecoveryTimeS)^2).
constexpr double kRecoveryTimeS = 10;

}  // namespace

RateController::RateController(double max_bytes_per_s, TimePoint now)
    : max_bytes_per_s_(max_bytes_per_s),
      bytes_per_s_(max_bytes_per_s),
      reduced_bytes_per_s_(max_bytes_per_s),
      reduction_time_(now),
      sample_time_(now) {}

void RateController::add_sample(TimePoint now, const PathCounters& increase, Duration round_trip) {
  const TimePoint begin_time = std::exchange(sample_time_, now);
  // Earlier retransmissions belong to the rate before the reduction.
  if (now > begin_time && begin_time >= reduction_time_ + round_trip) {
    samples_.push_back({begin_time, now, increase});
  }
  std::erase_if(samples_, [&](const Sample& sample) { return sample.end_time < now - round_trip - kHistoryDuration; });

  const bool has_traffic = increase.delivered_bytes >= kMinDeliveredBytes && now > begin_time;
  if (has_traffic) {
    delivery_rates_.push_front(static_cast<double>(increase.delivered_bytes) / to_seconds(now - begin_time));
    delivery_rates_.resize(kDeliveryRateCount);
  }
  const double delivery_rate = has_traffic ? std::ranges::max(delivery_rates_) : 0;
  const bool has_long_queue =
      delivery_rate < kMinDeliveryFraction * get_peak_send_rate(now - round_trip - kDeliveryMargin);
  // A path that delivers nothing is cut, whatever its rate.
  if (has_traffic && (has_long_queue || has_overflow_losses())) {
    reduced_bytes_per_s_ = std::max({kDrainFraction * std::min(delivery_rate, bytes_per_s_), bytes_per_s_ / 2,
                                     kMinRateFraction * max_bytes_per_s_});
    reduction_time_ = now;
    samples_.clear();
  }
  const double growth_factor = std::exp(std::pow(to_seconds(now - reduction_time_) / kRecoveryTimeS, 2));
  bytes_per_s_ = std::min(max_bytes_per_s_, reduced_bytes_per_s_ * std::min(growth_factor, 1 / kMinRateFraction));
}

double RateController::get_peak_send_rate(TimePoint end_time) const {
  double peak_rate = 0;
  for (size_t end = kBurstSampleCount; end <= samples_.size() && samples_[end - 1].end_time <= end_time; ++end) {
    int64_t sent_bytes = 0;
    for (size_t index = end - kBurstSampleCount; index < end; ++index) {
      sent_bytes += samples_[index].increase.sent_bytes;
    }
    const Duration duration = samples_[end - 1].end_time - samples_[end - kBurstSampleCount].begin_time;
    if (sent_bytes >= kMinBurstBytes) {
      peak_rate = std::max(peak_rate, static_cast<double>(sent_bytes) / to_seconds(duration));
    }
  }
  return peak_rate;
}

bool RateController::has_overflow_losses() const {
  return std::ranges::count_if(samples_, [](const Sample& sample) {
           const uint32_t lost_count = sample.increase.retransmitted_segment_count;
           return lost_count > kMaxLostSegmentCount &&
                  lost_count > kMaxLossFraction * sample.increase.sent_segment_count;
         }) > kMaxLossySampleCount;
}

}  // namespace twinfer::transport
