#include "base/system_event_loop.h"

namespace twinfer {

void SystemEventLoop::post_after(Duration delay, Task task) {
  const std::lock_guard lock(mutex_);
  const auto position = tasks_.emplace(get_time() + delay, std::move(task));
  if (position == tasks_.begin()) {
    changed_.notify_one();
  }
}

void SystemEventLoop::run_until_stopped() {
  std::unique_lock lock(mutex_);
  while (!is_stop_requested_) {
    if (tasks_.empty()) {
      changed_.wait(lock);
    } else if (const TimePoint due_time = tasks_.begin()->first; due_time > get_time()) {
      changed_.wait_until(lock, due_time);
    } else {
      auto node = tasks_.extract(tasks_.begin());
      lock.unlock();
      node.mapped()();
      node = {};
      lock.lock();
    }
  }
  is_stop_requested_ = false;
}

void SystemEventLoop::request_stop() {
  const std::lock_guard lock(mutex_);
  is_stop_requested_ = true;
  changed_.notify_one();
}

}  // namespace twinfer
