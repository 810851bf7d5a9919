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
// A busy server reads acknowledgements late, so a sustained rate is the mean of this many samples.
constexpr size_t kSustainedSampleCount = 6;
// A queue is long if the path needs two round trips for the unacknowledged bytes, which TCP's slow start explains, and
// this much more.
constexpr Duration kMaxQueueDelay = 10ms;
// Fewer unacknowledged bytes than the pacer sends in this time are a small model's traffic, which shows no rate.
constexpr Duration kMinBurstDuration = 10ms;
// A reduction goes to this fraction of the delivery rate, so that the queue drains. Losses at most halve the rate.
constexpr double kDrainFraction = 0.9;
// If the sender's own queue is long, that lowers the round trip to this fraction within this time.
constexpr double kDrainedRoundTripFraction = 0.75;
constexpr Duration kDrainTimeout = 3s;
constexpr double kMinRateFraction = 1.0 / 32;
// At time t after a reduction, the rate has grown by the factor exp((t / recovery time)^2).
constexpr double kRecoveryTimeS = 10;

}  // namespace

RateController::RateController(double max_bytes_per_s, TimePoint now)
    : max_bytes_per_s_(max_bytes_per_s),
      bytes_per_s_(max_bytes_per_s),
      reduced_bytes_per_s_(max_bytes_per_s),
      reduction_time_(now),
      sample_time_(now) {}

double RateController::get_peak_rate(size_t sample_count) const {
  double peak_rate = 0;
  for (size_t first = 0; first + sample_count <= deliveries_.size(); ++first) {
    Delivery sum;
    for (size_t index = first; index < first + sample_count; ++index) {
      sum = {sum.byte_count + deliveries_[index].byte_count, sum.duration + deliveries_[index].duration};
    }
    peak_rate = std::max(peak_rate, static_cast<double>(sum.byte_count) / to_seconds(sum.duration));
  }
  return peak_rate;
}

void RateController::check_drain(TimePoint now, Duration round_trip) {
  route_round_trip_ = std::min(route_round_trip_, round_trip);
  if (drain_ && to_seconds(round_trip) < kDrainedRoundTripFraction * to_seconds(drain_->initial_round_trip)) {
    drain_.reset();
  } else if (drain_ && now - drain_->start_time > kDrainTimeout) {
    route_round_trip_ = round_trip;
    reduced_bytes_per_s_ = max_bytes_per_s_;
    drain_.reset();
  }
}

bool RateController::is_queue_long(double unacknowledged_bytes, Duration round_trip) const {
  if (unacknowledged_bytes <= bytes_per_s_ * to_seconds(kMinBurstDuration) || deliveries_.size() < kDeliveryRateCount) {
    return false;
  }
  // A path that has delivered at the pacing rate has a longer round trip, or a queue that is draining.
  const double rate = get_peak_rate(kSustainedSampleCount);
  return rate < kDrainFraction * bytes_per_s_ &&
         unacknowledged_bytes > rate * to_seconds(2 * round_trip + kMaxQueueDelay);
}

void RateController::add_sample(TimePoint now, const PathCounters& increase, size_t unacknowledged_bytes,
                                Duration round_trip, Duration min_round_trip) {
  check_drain(now, round_trip);
  const Duration idle_round_trip = std::max(min_round_trip, route_round_trip_);
  const TimePoint begin_time = std::exchange(sample_time_, now);
  const uint32_t lost_count = increase.retransmitted_segment_count;
  const bool is_lossy =
      lost_count > kMaxLostSegmentCount && lost_count > kMaxLossFraction * increase.sent_segment_count;
  const bool has_traffic = increase.delivered_bytes >= kMinDeliveredBytes && now > begin_time;
  if (has_traffic) {
    deliveries_.push_front({increase.delivered_bytes, now - begin_time});
    deliveries_.resize(std::min(deliveries_.size(), kDeliveryRateCount));
  }
  // Earlier retransmissions belong to the rate before the reduction.
  if (is_lossy && begin_time >= reduction_time_ + idle_round_trip) {
    lossy_sample_times_.push_back(now);
  }
  std::erase_if(lossy_sample_times_, [&](TimePoint time) { return time < now - idle_round_trip - kHistoryDuration; });
  if (has_traffic) {
    const bool is_long = is_queue_long(static_cast<double>(unacknowledged_bytes), idle_round_trip);
    long_queue_sample_count_ = is_long ? long_queue_sample_count_ + 1 : 0;
  }
  const bool has_long_queue = long_queue_sample_count_ > kSustainedSampleCount;

  // A path that delivers nothing is cut, whatever its rate.
  if (has_traffic && (has_long_queue || lossy_sample_times_.size() > kMaxLossySampleCount)) {
    const double delivery_rate = get_peak_rate(has_long_queue ? kSustainedSampleCount : 1);
    reduced_bytes_per_s_ = std::max({kDrainFraction * std::min(delivery_rate, bytes_per_s_),
                                     has_long_queue ? 0 : bytes_per_s_ / 2, kMinRateFraction * max_bytes_per_s_});
    reduction_time_ = now;
    drain_ = has_long_queue ? std::optional(drain_.value_or(Drain{now, round_trip})) : std::nullopt;
    lossy_sample_times_.clear();
    long_queue_sample_count_ = 0;
  }
  const double growth_factor = std::exp(std::pow(to_seconds(now - reduction_time_) / kRecoveryTimeS, 2));
  bytes_per_s_ = std::min(max_bytes_per_s_, reduced_bytes_per_s_ * std::min(growth_factor, 1 / kMinRateFraction));
}

}  // namespace twinfer::transport
