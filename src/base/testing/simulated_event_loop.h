// A single-threaded EventLoop with a virtual clock, and an Executor that runs on it.
#pragma once

#include <functional>
#include <map>

#include "base/event_loop.h"

namespace twinfer::testing {

class SimulatedEventLoop final : public EventLoop {
 public:
  TimePoint get_time() const override { return time_; }
  void post_after(Duration delay, Task task) override {
    tasks_.emplace(time_ + std::max(delay, Duration::zero()), std::move(task));
  }

  // Runs tasks until `condition` holds or `timeout` of virtual time has passed. Returns the condition.
  bool run_until(const std::function<bool()>& condition, Duration timeout) {
    const TimePoint end_time = time_ + timeout;
    while (!condition()) {
      if (tasks_.empty() || tasks_.begin()->first > end_time) {
        time_ = end_time;
        return false;
      }
      auto node = tasks_.extract(tasks_.begin());
      time_ = std::max(time_, node.key());
      node.mapped()();
    }
    return true;
  }
  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }
  // Advances the clock and runs no task, as in a stopped process.
  void pause_for(Duration duration) { time_ += duration; }

 private:
  TimePoint time_;
  std::multimap<TimePoint, Task> tasks_;
};

// One worker on which each task takes `task_duration` of virtual time.
class SimulatedExecutor final : public Executor {
 public:
  explicit SimulatedExecutor(EventLoop& loop, Duration task_duration = std::chrono::microseconds(10))
      : loop_(loop), task_duration_(task_duration) {}

  void submit(uint64_t priority, Task task) override {
    tasks_.emplace(priority, std::move(task));
    schedule_next_task();
  }
  size_t get_thread_count() const override { return 1; }

 private:
  void schedule_next_task() {
    if (is_busy_ || tasks_.empty()) {
      return;
    }
    is_busy_ = true;
    loop_.post_after(task_duration_, lifetime_.bind_callback([this] {
      tasks_.extract(tasks_.begin()).mapped()();
      is_busy_ = false;
      schedule_next_task();
    }));
  }

  EventLoop& loop_;
  Duration task_duration_;
  std::multimap<uint64_t, Task> tasks_;
  bool is_busy_ = false;
  Lifetime lifetime_;
};

}  // namespace twinfer::testing
