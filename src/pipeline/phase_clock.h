// Divides a scan's time at one party into phases. They depend on the schedule only, and so on no secret.
#pragma once

#include <vector>

#include "base/event_loop.h"

namespace twinfer::pipeline {

// Each instant from the scan's start to its end counts for the first phase that applies.
struct ScanPhases {
  Duration compute{};       // One of its tasks is running.
  Duration loop_wait{};     // A finished task waits for the event loop.
  Duration worker_wait{};   // A task is ready.
  Duration send_wait{};     // A message is ready, and the link has not taken it.
  Duration partner_wait{};  // It needs a message or a credit: the network's delay and the partner's own phases.
  Duration task_time{};     // No phase: the sum of the tasks' durations.
};

class PhaseClock {
 public:
  explicit PhaseClock(TimePoint start_time) : update_time_(start_time) {}

  void record_submission() { ++pending_task_count_; }
  // Requires the order of `end_time`. `now` is when the event loop gets the task's result.
  void record_result(TimePoint begin_time, TimePoint end_time, TimePoint now);
  // The state holds from `now` until the next call.
  void update_state(TimePoint now, bool has_ready_task, bool has_ready_message);
  // Up to the last update_state().
  ScanPhases get_phases() const;

 private:
  class IntervalUnion {
   public:
    // `end_time` is not before that of an earlier interval.
    void add_interval(TimePoint begin_time, TimePoint end_time);
    // Requires that no later interval overlaps an earlier one.
    void discard_intervals() { intervals_.clear(); }
    Duration get_duration() const { return duration_; }

   private:
    std::vector<std::pair<TimePoint, TimePoint>> intervals_;  // Disjoint and sorted.
    Duration duration_{};
  };

  TimePoint update_time_;
  size_t pending_task_count_ = 0;
  Duration ScanPhases::*current_phase_ = &ScanPhases::worker_wait;
  ScanPhases totals_;  // Its `worker_wait` includes the two unions.
  IntervalUnion running_;
  IntervalUnion running_or_undelivered_;
};

}  // namespace twinfer::pipeline
