#include "transport/rate_controller.h"

#include <cmath>

namespace twinfer::transport {
namespace {

using namespace std::chrono_literals;

// A congested sample counts for one round trip and this much more.
constexpr Duration kHistoryDuration = 300ms;
// The path's rate is the highest of this many delivery rates, which cover a scan. Keep-alives are below the minimum.
constexpr size_t kDeliveryRateCount = 80;
constexpr int64_t kMinDeliveredBytes = 16 << 10;
// A sample is lossy above the first two limits. One burst of losses shows in at most kMaxLossySampleCount samples.
constexpr double kMaxLossFraction = 0.03;
constexpr uint32_t kMaxLostSegmentCount = 8;
constexpr size_t kMaxLossySampleCount = 3;
// A queue is long if the path needs two round trips and this much more for the unacknowledged bytes. That exceeds what
// TCP's slow start and delayed acknowledgements explain.
constexpr Duration kMaxQueueDelay = 25ms;
// Fewer unacknowledged bytes than the pacer sends in this time are a small model's traffic, which shows no rate.
constexpr Duration kMinBurstDuration = 10ms;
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

void RateController::add_sample(TimePoint now, const PathCounters& increase, size_t unacknowledged_bytes,
                                Duration round_trip) {
  const TimePoint begin_time = std::exchange(sample_time_, now);
  const uint32_t lost_count = increase.retransmitted_segment_count;
  const bool is_lossy =
      lost_count > kMaxLostSegmentCount && lost_count > kMaxLossFraction * increase.sent_segment_count;
  const bool has_traffic = increase.delivered_bytes >= kMinDeliveredBytes && now > begin_time;
  if (has_traffic) {
    delivery_rates_.push_front(static_cast<double>(increase.delivered_bytes) / to_seconds(now - begin_time));
    delivery_rates_.resize(kDeliveryRateCount);
  }
  const double delivery_rate = delivery_rates_.empty() ? 0 : std::ranges::max(delivery_rates_);
  const double max_bytes = std::max(delivery_rate * to_seconds(2 * round_trip + kMaxQueueDelay),
                                    bytes_per_s_ * to_seconds(kMinBurstDuration));
  // A path that has delivered at the pacing rate has a longer round trip, or a queue that is draining.
  const bool has_long_queue = has_traffic && static_cast<double>(unacknowledged_bytes) > max_bytes &&
                              delivery_rate < kDrainFraction * bytes_per_s_;
  // Earlier retransmissions belong to the rate before the reduction.
  if ((is_lossy || has_long_queue) && begin_time >= reduction_time_ + round_trip) {
    congestion_times_.push_back(now);
  }
  std::erase_if(congestion_times_, [&](TimePoint time) { return time < now - round_trip - kHistoryDuration; });

  // A path that delivers nothing is cut, whatever its rate.
  if (has_traffic && congestion_times_.size() > kMaxLossySampleCount) {
    reduced_bytes_per_s_ = std::max({kDrainFraction * std::min(delivery_rate, bytes_per_s_), bytes_per_s_ / 2,
                                     kMinRateFraction * max_bytes_per_s_});
    reduction_time_ = now;
    congestion_times_.clear();
  }
  const double growth_factor = std::exp(std::pow(to_seconds(now - reduction_time_) / kRecoveryTimeS, 2));
  bytes_per_s_ = std::min(max_bytes_per_s_, reduced_bytes_per_s_ * std::min(growth_factor, 1 / kMinRateFraction));
}

}  // namespace twinfer::transport
