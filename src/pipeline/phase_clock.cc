#include "pipeline/phase_clock.h"

#include <algorithm>

namespace twinfer::pipeline {

void PhaseClock::IntervalUnion::add_interval(TimePoint begin_time, TimePoint end_time) {
  for (; !intervals_.empty() && intervals_.back().second >= begin_time; intervals_.pop_back()) {
    begin_time = std::min(begin_time, intervals_.back().first);
    duration_ -= intervals_.back().second - intervals_.back().first;
  }
  intervals_.emplace_back(begin_time, end_time);
  duration_ += end_time - begin_time;
}

void PhaseClock::record_result(TimePoint begin_time, TimePoint end_time, TimePoint now) {
  totals_.task_time += end_time - begin_time;
  running_.add_interval(begin_time, end_time);
  running_or_undelivered_.add_interval(begin_time, now);
  if (--pending_task_count_ == 0) {
    running_.discard_intervals();
    running_or_undelivered_.discard_intervals();
  }
}

void PhaseClock::update_state(TimePoint now, bool has_ready_task, bool has_ready_message) {
  totals_.*current_phase_ += now - std::exchange(update_time_, now);
  if (has_ready_task || pending_task_count_ > 0) {
    current_phase_ = &ScanPhases::worker_wait;
  } else {
    current_phase_ = has_ready_message ? &ScanPhases::send_wait : &ScanPhases::partner_wait;
  }
}

ScanPhases PhaseClock::get_phases() const {
  ScanPhases phases = totals_;
  phases.compute = running_.get_duration();
  phases.loop_wait = running_or_undelivered_.get_duration() - phases.compute;
  phases.worker_wait -= running_or_undelivered_.get_duration();
  return phases;
}

}  // namespace twinfer::pipeline
