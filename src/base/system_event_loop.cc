#include "base/system_event_loop.h"

namespace twinfer {

void SystemEventLoop::post_after(Duration delay, Task task) {
  const std::lock_guard lock(mutex_);
  const auto position = tasks_.emplace(get_time() + delay, std::move(task));
  if (position == tasks_.begin()) {
    schedule_first_task();
  }
}

void SystemEventLoop::schedule_first_task() {
  if (is_running_tasks_ || is_stop_requested_ || tasks_.empty()) {
    return;
  }
  const TimePoint due_time = tasks_.begin()->first;
  const Duration delay = due_time - get_time();
  if (!dispatcher_) {
    changed_.notify_one();
  } else if (delay <= Duration::zero()) {
    is_running_tasks_ = true;
    dispatcher_(Duration::zero(), [this] { run_due_tasks(); });
  } else if (dispatched_timers_.empty() || due_time < *dispatched_timers_.begin()) {
    dispatched_timers_.insert(due_time);
    dispatcher_(delay, [this, due_time] {
      const std::lock_guard lock(mutex_);
      dispatched_timers_.erase(due_time);
      schedule_first_task();
    });
  }
}

// Tasks that become due meanwhile wait for the next call, so that the dispatcher's thread also does its other work.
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

void SystemEventLoop::run_until_stopped(Dispatcher dispatcher) {
  std::unique_lock lock(mutex_);
  dispatcher_ = std::move(dispatcher);
  schedule_first_task();
  while (!is_stop_requested_ || is_running_tasks_) {
    if (dispatcher_ || tasks_.empty()) {
      changed_.wait(lock);
    } else if (const TimePoint due_time = tasks_.begin()->first; due_time > get_time()) {
      changed_.wait_until(lock, due_time);
    } else {
      is_running_tasks_ = true;
      lock.unlock();
      run_due_tasks();
      lock.lock();
    }
  }
  dispatcher_ = nullptr;
  is_stop_requested_ = false;
}

void SystemEventLoop::request_stop() {
  const std::lock_guard lock(mutex_);
  is_stop_requested_ = true;
  changed_.notify_one();
}

}  // namespace twinfer
