// Distinguishes a sustained overload, whose excess must be refused, from a burst, which the queue absorbs.
#pragma once

#include "base/event_loop.h"

namespace twinfer::server {

// Reports an overload after new requests have outnumbered admissions in two consecutive intervals. A burst fills only
// one interval, and clients with a fixed concurrency send no more requests than are admitted.
class OverloadDetector {
 public:
  OverloadDetector(Duration interval, TimePoint time)
      : interval_(interval), interval_start_time_(time), empty_queue_time_(time) {}

  void record_request() { ++request_count_; }
  void record_admission() { ++admission_count_; }
  void update_state(TimePoint time, size_t queued_count);

  bool is_overloaded() const;
  // Whether the queue has not been empty for two intervals.
  bool has_standing_queue() const { return has_standing_queue_; }

 private:
  Duration interval_;
  TimePoint interval_start_time_;
  TimePoint empty_queue_time_;
  bool has_standing_queue_ = false;
  size_t request_count_ = 0;
  size_t admission_count_ = 0;
  int excess_interval_count_ = 0;  // A saturating counter, which an interval without an excess decrements.
};

}  // namespace twinfer::server
