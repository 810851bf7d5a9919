// The production EventLoop.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <set>

#include "base/event_loop.h"

namespace twinfer {

class SystemEventLoop final : public EventLoop {
 public:
  TimePoint get_time() const override { return std::chrono::steady_clock::now(); }
  void post_after(Duration delay, Task task) override;

  // Runs a task on any thread after a delay.
  using Dispatcher = Callback<void(Duration, Task)>;

  // Runs tasks until request_stop(): through `dispatcher` if there is one, and otherwise on the calling thread. They
  // run one at a time and in order, and none runs after the return. May be called again afterwards. The loop must
  // outlive the tasks that it gives to `dispatcher`.
  void run_until_stopped(Dispatcher dispatcher = nullptr);
  // Thread-safe.
  void request_stop();

 private:
  void run_due_tasks();
  // Makes some thread run the first task at its due time. Requires `mutex_`.
  void schedule_first_task();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::multimap<TimePoint, Task> tasks_;
  Dispatcher dispatcher_;
  std::set<TimePoint> dispatched_timers_;
  bool is_running_tasks_ = false;  // A call of run_due_tasks() is dispatched or in progress.
  bool is_stop_requested_ = false;
};

}  // namespace twinfer
