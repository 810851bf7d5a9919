#include "base/system_event_loop.h"

namespace twinfer {

void SystemEventLoop::post_after(Duration delay, Task task) {
  const std::lock_guard lock(mutex_);
  tasks_.emplace(get_time() + delay, std::move(task));
  schedule_first_task();
}

void SystemEventLoop::schedule_first_task() {
  if (is_running_tasks_ || is_stop_requested_ || tasks_.empty()) {
    return;
  }
  const TimePoint due_time = tasks_.begin()->first;
  if (submit_to_pool_ && due_time <= get_time()) {
    is_running_tasks_ = true;
    submit_to_pool_([this] { run_due_tasks(); });
  } else if (due_time < wakeup_time_) {
    changed_.notify_one();
  }
}

// Tasks that become due meanwhile wait for the next call, so that a pool's thread also does its other work.
void SystemEventLoop::run_due_tasks() {
  std::unique_lock lock(mutex_);
  const TimePoint start_time = get_time();
  while (!is_stop_requested_ && !tasks_.empty() && tasks_.begin()->first <= start_time) {
    auto node = tasks_.extract(tasks_.begin());
    lock.unlock();
    node.mapped()();
    node = {};
    lock.lock();
  }
  is_running_tasks_ = false;
  schedule_first_task();
  if (is_stop_requested_) {
    changed_.notify_one();
  }
}

void SystemEventLoop::run_until_stopped(Callback<void(Task)> submit_to_pool) {
  std::unique_lock lock(mutex_);
  submit_to_pool_ = std::move(submit_to_pool);
  while (!is_stop_requested_ || is_running_tasks_) {
    if (!tasks_.empty() && tasks_.begin()->first > get_time()) {
      wakeup_time_ = tasks_.begin()->first;
      changed_.wait_until(lock, wakeup_time_);
    } else if (tasks_.empty() || is_running_tasks_) {
      wakeup_time_ = TimePoint::max();
      changed_.wait(lock);
    } else {
      is_running_tasks_ = true;
      lock.unlock();
      run_due_tasks();
      lock.lock();
    }
  }
  submit_to_pool_ = nullptr;
  is_stop_requested_ = false;
}

void SystemEventLoop::request_stop() {
  const std::lock_guard lock(mutex_);
  is_stop_requested_ = true;
  changed_.notify_one();
}

}  // namespace twinfer
