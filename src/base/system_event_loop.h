// The production EventLoop.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>

#include "base/event_loop.h"

namespace twinfer {

class SystemEventLoop final : public EventLoop {
 public:
  TimePoint get_time() const override { return std::chrono::steady_clock::now(); }
  void post_after(Duration delay, Task task) override;

  // Runs tasks on the calling thread until request_stop(). May be called again afterwards.
  //
  // With `submit_to_pool`, only timers wake the calling thread, and the pool's threads run the tasks that are posted
  // without a delay. Tasks still run one at a time and in order, and none runs after the return.
  void run_until_stopped(Callback<void(Task)> submit_to_pool = nullptr);
  // Thread-safe.
  void request_stop();

 private:
  void run_due_tasks();
  // Makes some thread run the first task at its due time. Requires `mutex_`.
  void schedule_first_task();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::multimap<TimePoint, Task> tasks_;
  Callback<void(Task)> submit_to_pool_;
  TimePoint wakeup_time_;          // The end of the current wait in run_until_stopped().
  bool is_running_tasks_ = false;  // A call of run_due_tasks() is submitted or in progress.
  bool is_stop_requested_ = false;
};

}  // namespace twinfer
