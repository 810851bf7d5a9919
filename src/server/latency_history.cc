#include "server/latency_history.h"

namespace twinfer::server {
namespace {

using namespace std::chrono_literals;

constexpr Duration kIntervalLength = 1s;
constexpr Duration kMinWindow = 5s;
constexpr Duration kMaxIdleTime = 120s;

}  // namespace

void LatencyHistory::finish_batch(TimePoint start_time, TimePoint now) {
  --running_count_;
  if (start_time < interruption_time_) {
    return;
  }
  if (intervals_.empty() || now - intervals_.back().start_time >= kIntervalLength) {
    intervals_.push_back({now});
  }
  intervals_.back().latency_sum += now - start_time;
  ++intervals_.back().batch_count;
  while (intervals_.size() > 1 && now - intervals_[1].start_time > kMinWindow + kMaxIdleTime) {
    intervals_.pop_front();
  }
}

std::optional<Duration> LatencyHistory::estimate_latency(TimePoint now) const {
  if (intervals_.empty()) {
    return std::nullopt;
  }
  const TimePoint last_time = intervals_.back().start_time;
  // One scan suffices for a new measurement.
  const Duration idle_time = running_count_ > 0 ? Duration::zero() : now - last_time;
  if (idle_time > std::min(last_time - intervals_.front().start_time, kMaxIdleTime)) {
    return std::nullopt;
  }
  Interval window = {last_time - kMinWindow - idle_time};
  for (auto interval = intervals_.rbegin(); interval != intervals_.rend() && interval->start_time >= window.start_time;
       ++interval) {
    window.latency_sum += interval->latency_sum;
    window.batch_count += interval->batch_count;
  }
  return window.latency_sum / window.batch_count;
}

}  // namespace twinfer::server
