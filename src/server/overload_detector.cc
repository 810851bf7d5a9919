#include "server/overload_detector.h"

#include <algorithm>

namespace twinfer::server {
namespace {

constexpr double kExcessRatio = 1.15;
constexpr int kOverloadIntervalCount = 2;
constexpr int kMaxIntervalCount = 3;

}  // namespace

void OverloadDetector::update_state(TimePoint time, size_t queued_count) {
  empty_queue_time_ = queued_count == 0 ? time : empty_queue_time_;
  has_standing_queue_ = time - empty_queue_time_ > kOverloadIntervalCount * interval_;
  // The first interval starts with the queue, so that a burst does not span two.
  if (queued_count > 0 || excess_interval_count_ > 0) {
    if (time - interval_start_time_ < interval_) {
      return;
    }
    const bool has_excess = static_cast<double>(request_count_) > kExcessRatio * static_cast<double>(admission_count_);
    // Near its capacity a pair has an excess by chance, but then it can admit its queue within one interval.
    const int max_count =
        is_overloaded() || queued_count > admission_count_ ? kMaxIntervalCount : kOverloadIntervalCount - 1;
    excess_interval_count_ = std::clamp(excess_interval_count_ + (has_excess ? 1 : -1), 0, max_count);
  }
  interval_start_time_ = time;
  request_count_ = 0;
  admission_count_ = 0;
}

bool OverloadDetector::is_overloaded() const { return excess_interval_count_ >= kOverloadIntervalCount; }

}  // namespace twinfer::server
