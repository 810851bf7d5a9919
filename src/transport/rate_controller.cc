#include "transport/rate_controller.h"

#include <cmath>

namespace twinfer::transport {
namespace {

using namespace std::chrono_literals;

// A lossy sample counts for one round trip and this much more.
constexpr Duration kHistoryDuration = 300ms;
// The path's rate is the highest of this many delivery rates, which cover a scan. Keep-alives are below the minimum.
constexpr size_t kDeliveryRateCount = 80;
constexpr int64_t kMinDeliveredBytes = 16 << 10;
// A sample is lossy above the first two limits. One burst of losses shows in at most kMaxLossySampleCount samples.
constexpr double kMaxLossFraction = 0.03;
constexpr uint32_t kMaxLostSegmentCount = 8;
constexpr size_t kMaxLossySampleCount = 3;
// A path that is fast enough has delivered a sample's bytes at their rate after one round trip and this much more.
constexpr Duration kMaxDeliveryDelay = 100ms;
// The queue that lowers the rate. A burst that two samples divide appears as half of it.
constexpr Duration kMaxQueueDelay = 50ms;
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

void RateController::update_excess(TimePoint max_end_time, double delivery_rate) {
  for (; !transmissions_.empty() && transmissions_.front().end_time <= max_end_time; transmissions_.pop_front()) {
    const Transmission& oldest = transmissions_.front();
    const double delivered_bytes = delivery_rate * to_seconds(oldest.end_time - oldest.begin_time);
    excess_bytes_ = std::max(excess_bytes_ + oldest.byte_count - delivered_bytes, 0.0);
  }
}

void RateController::add_sample(TimePoint now, const PathCounters& increase, Duration round_trip) {
  const TimePoint begin_time = std::exchange(sample_time_, now);
  const uint32_t lost_count = increase.retransmitted_segment_count;
  const bool is_lossy =
      lost_count > kMaxLostSegmentCount && lost_count > kMaxLossFraction * increase.sent_segment_count;
  // Earlier retransmissions belong to the rate before the reduction.
  if (is_lossy && begin_time >= reduction_time_ + round_trip) {
    lossy_sample_times_.push_back(now);
  }
  std::erase_if(lossy_sample_times_, [&](TimePoint time) { return time < now - round_trip - kHistoryDuration; });

  const bool has_traffic = increase.delivered_bytes >= kMinDeliveredBytes && now > begin_time;
  if (has_traffic) {
    delivery_rates_.push_front(static_cast<double>(increase.delivered_bytes) / to_seconds(now - begin_time));
    delivery_rates_.resize(kDeliveryRateCount);
  }
  const double delivery_rate = delivery_rates_.empty() ? 0 : std::ranges::max(delivery_rates_);
  const double lost_fraction = static_cast<double>(lost_count) / std::max(increase.sent_segment_count, 1U);
  transmissions_.push_back({begin_time, now, (1 - lost_fraction) * static_cast<double>(increase.sent_bytes)});
  // No reduction goes below half of the rate, so slower traffic is no evidence for one.
  const double service_rate = std::max(delivery_rate, bytes_per_s_ / 2);
  update_excess(now - round_trip - kMaxDeliveryDelay, service_rate);
  const bool has_long_queue = excess_bytes_ > service_rate * to_seconds(kMaxQueueDelay);
  // A path that delivers nothing is cut, whatever its rate.
  if (has_traffic && (has_long_queue || lossy_sample_times_.size() > kMaxLossySampleCount)) {
    reduced_bytes_per_s_ = std::max({kDrainFraction * std::min(delivery_rate, bytes_per_s_), bytes_per_s_ / 2,
                                     kMinRateFraction * max_bytes_per_s_});
    reduction_time_ = now;
    lossy_sample_times_.clear();
    transmissions_.clear();
    excess_bytes_ = 0;
  }
  const double growth_factor = std::exp(std::pow(to_seconds(now - reduction_time_) / kRecoveryTimeS, 2));
  bytes_per_s_ = std::min(max_bytes_per_s_, reduced_bytes_per_s_ * std::min(growth_factor, 1 / kMinRateFraction));
}

}  // namespace twinfer::transport
