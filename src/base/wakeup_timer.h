// A timer for code that polls: of several requested times only the earliest fires, and the callback requests the next.
#pragma once

#include "base/event_loop.h"

namespace twinfer {

// Used on the loop's thread. No callback follows its destruction.
class WakeupTimer {
 public:
  WakeupTimer(EventLoop& loop, Callback<void()> on_wakeup) : loop_(loop), on_wakeup_(std::move(on_wakeup)) {}

  // Returns true if `time` has been reached. Otherwise the callback runs at `time` or earlier.
  bool check_or_schedule(TimePoint time) {
    const Duration delay = time - loop_.get_time();
    if (delay > Duration::zero()) {
      schedule_wakeup(time, delay);
    }
    return delay <= Duration::zero();
  }
  // The callback runs after `delay` or earlier.
  void schedule_after(Duration delay) { schedule_wakeup(loop_.get_time() + delay, delay); }

 private:
  void schedule_wakeup(TimePoint time, Duration delay) {
    if (time < wakeup_time_) {
      wakeup_time_ = time;
      lifetime_.cancel_callbacks();
      loop_.post_after(delay, lifetime_.bind_callback([this] {
        wakeup_time_ = TimePoint::max();
        on_wakeup_();
      }));
    }
  }

  EventLoop& loop_;
  Callback<void()> on_wakeup_;
  TimePoint wakeup_time_ = TimePoint::max();
  Lifetime lifetime_;
};

}  // namespace twinfer
