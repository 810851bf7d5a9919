#include "server/concurrency_limiter.h"

#include <algorithm>

namespace twinfer::server {
namespace {

constexpr double kInitialLimit = 12;
constexpr double kMinLimit = 2;
// The rest of the latency target is for the queue and the client.
constexpr double kEvaluationShare = 0.8;
// A model that is too slow for the target even alone may take this multiple of its unloaded latency.
constexpr double kSlowdownFactor = 1.5;
constexpr double kUnloadedSlowdownFactor = 1.05;
// The mean of fewer batches is near their minimum however slow they were.
constexpr size_t kMinUnloadedBatchCount = 8;
// The share of the limit that must be in use for the limit to grow.
constexpr double kSaturationShare = 0.8;
constexpr double kGain = 0.2;
constexpr double kGrowthFactor = 1.15;
// Buffers in the network can hide congestion from the engine, so a late batch suspends the fast growth.
constexpr int kLatencyTargetsPerRaiseDelay = 20;

// The tolerated latency is this multiple of a late batch's, so that the limit grows again.
constexpr double kToleranceFactor = 1.25;
// It loses this share per latency while the limit is in use, which tests whether fewer scans have become faster.
constexpr double kToleranceDecay = 0.04;
// A leader that is congested for this share of the time is at its capacity, whatever the throughput.
constexpr double kCapacityCongestedShare = 0.8;
// Shares of the peak below which a sample counts as below the capacity: without and with `requires_fewer_scans`.
constexpr double kLowThroughputShare = 0.95;
constexpr double kReducedThroughputShare = 0.8;
constexpr double kReducedRunningShare = 0.85;

}  // namespace

ConcurrencyLimiter::ConcurrencyLimiter(EventLoop& loop, Duration latency_target, size_t max_scan_count)
    : loop_(loop),
      latency_target_(latency_target),
      max_limit_(static_cast<double>(max_scan_count)),
      limit_(std::min(kInitialLimit, max_limit_)),
      update_time_(loop.get_time()) {}

// On a pair that is overloaded from its first scan, `minimum` includes the load, so it must not lift the target.
double ConcurrencyLimiter::Latency::get_target_s(Duration latency_target) const {
  const double share_s = kEvaluationShare * to_seconds(latency_target);
  return std::max({share_s - to_seconds(get_margin()), std::min(kSlowdownFactor * to_seconds(minimum), share_s),
                   kSlowdownFactor * to_seconds(unloaded_minimum.value_or(Duration::zero())), tolerated_s});
}

Duration ConcurrencyLimiter::get_expected_latency(ModelVersionId version_id) const {
  const auto entry = latencies_.find(version_id);
  if (entry == latencies_.end()) {
    return Duration::zero();
  }
  // Batches far above the target, such as the first of a session, have lowered the limit, so the next will be faster.
  const Latency& latency = entry->second;
  return std::min(latency.mean + latency.get_margin(),
                  std::max(latency_target_, from_seconds(latency.get_target_s(latency_target_) / kEvaluationShare)));
}

bool ConcurrencyLimiter::is_latency_unloaded(ModelVersionId version_id) const {
  const auto latency = latencies_.find(version_id);
  return latency != latencies_.end() && latency->second.batch_count >= kMinUnloadedBatchCount &&
         latency->second.mean < kUnloadedSlowdownFactor * latency->second.minimum;
}

ConcurrencyLimiter::Ticket ConcurrencyLimiter::start_batch(ModelVersionId version_id, size_t scan_count,
                                                           const Usage& usage) {
  advance_time();
  running_count_ += scan_count;
  start_times_.insert(update_time_);
  return {version_id, scan_count, update_time_, scan_seconds_, usage};
}

void ConcurrencyLimiter::finish_batch(const Ticket& ticket, const Usage& usage, bool is_overloaded) {
  advance_time();
  running_count_ -= ticket.scan_count;
  start_times_.erase(start_times_.find(ticket.start_time));
  if (ticket.start_time < interruption_time_) {
    return;
  }
  const Duration elapsed = std::max(update_time_ - ticket.start_time, Duration(1));
  Latency& latency = latencies_.try_emplace(ticket.version_id, Latency{elapsed, elapsed, {}}).first->second;
  latency.minimum = std::min(latency.minimum, elapsed);
  ++latency.batch_count;
  // The deviation decays slowly, so that it outlasts the interval between two convoys of slow scans.
  const Duration deviation_error = std::chrono::abs(elapsed - latency.mean) - latency.deviation;
  latency.deviation += deviation_error / (deviation_error > Duration::zero() ? 8 : 32);
  latency.mean += (elapsed - latency.mean) / 8;

  const double elapsed_s = to_seconds(elapsed);
  const Sample sample = {
      .running_count = (scan_seconds_ - ticket.start_scan_seconds) / elapsed_s,
      .bytes_per_s = static_cast<double>(usage.received_bytes - ticket.start_usage.received_bytes) / elapsed_s,
      .congested_share = to_seconds(usage.congested_time - ticket.start_usage.congested_time) / elapsed_s};
  if (sample.running_count < kMinLimit + 1 || latency.unloaded_minimum) {
    latency.unloaded_minimum = std::min(latency.unloaded_minimum.value_or(elapsed), elapsed);
  }

  // On a pair that is not full, only a batch that misses the whole latency target says something about the limit.
  const bool is_saturated = sample.running_count >= kSaturationShare * static_cast<double>(get_limit());
  const bool may_lower_limit = is_saturated || elapsed > latency_target_;
  if (is_saturated) {
    latency.tolerated_s *= 1 - kToleranceDecay * static_cast<double>(ticket.scan_count) / sample.running_count;
  }
  latency.tolerated_s = std::min(latency.tolerated_s, kSlowdownFactor * elapsed_s);
  // The follower's or the network's capacity can fluctuate unseen, so a lower throughput alone raises the target only
  // up to `max_unproven_s`, and not during an overload.
  const double max_unproven_s = kToleranceFactor * to_seconds(latency_target_);
  const bool requires_fewer_scans = is_overloaded || elapsed_s > max_unproven_s;
  const bool is_below_capacity =
      compare_with_peak(sample, requires_fewer_scans) || std::max(limit_, sample.running_count) < kMinLimit + 1;
  if (is_below_capacity && may_lower_limit && elapsed_s > latency.get_target_s(latency_target_)) {
    latency.tolerated_s =
        requires_fewer_scans ? kToleranceFactor * elapsed_s : std::min(kToleranceFactor * elapsed_s, max_unproven_s);
    peak_ = sample;
  }

  // By Little's law, `fitting_count` scans take `target_s` at the throughput that this batch saw.
  const double target_s = latency.get_target_s(latency_target_);
  const double fitting_count = sample.running_count * target_s / elapsed_s;
  const bool is_late = elapsed_s > target_s;
  if (is_late ? may_lower_limit && fitting_count < limit_ : is_saturated && fitting_count > limit_) {
    limit_ = std::clamp(limit_ + kGain * (fitting_count - limit_), std::min(kMinLimit, max_limit_), max_limit_);
    if (is_late) {
      next_raise_time_ = update_time_ + kLatencyTargetsPerRaiseDelay * latency_target_;
    }
  }
}

bool ConcurrencyLimiter::compare_with_peak(const Sample& sample, bool requires_fewer_scans) {
  if (sample.bytes_per_s > peak_.bytes_per_s || sample.congested_share > kCapacityCongestedShare ||
      (requires_fewer_scans && sample.running_count > peak_.running_count)) {
    peak_ = sample;
  }
  return requires_fewer_scans ? sample.bytes_per_s < kReducedThroughputShare * peak_.bytes_per_s &&
                                    sample.running_count < kReducedRunningShare * peak_.running_count
                              : sample.bytes_per_s < kLowThroughputShare * peak_.bytes_per_s;
}

void ConcurrencyLimiter::raise_limit_if_reached(ModelVersionId version_id, double limit_share) {
  if (is_below_limit(0, limit_share) || loop_.get_time() < next_raise_time_) {
    return;
  }
  const auto entry = latencies_.find(version_id);
  const Latency latency = entry == latencies_.end() ? Latency{} : entry->second;
  const Duration age = loop_.get_time() - *start_times_.begin();
  if (to_seconds(std::max(age, latency.mean)) <= latency.get_target_s(latency_target_)) {
    limit_ = std::min(max_limit_, std::max(limit_ + 1, limit_ * kGrowthFactor));
  }
}

void ConcurrencyLimiter::advance_time() {
  const TimePoint now = loop_.get_time();
  scan_seconds_ += static_cast<double>(running_count_) * to_seconds(now - update_time_);
  update_time_ = now;
}

}  // namespace twinfer::server
