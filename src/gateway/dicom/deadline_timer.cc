#include "gateway/dicom/deadline_timer.h"

namespace twinfer::gateway {

DeadlineTimer& DeadlineTimer::get_instance() {
  static DeadlineTimer timer;
  return timer;
}

DeadlineTimer::Handle DeadlineTimer::start_timer(Duration timeout, std::function<void()> on_timeout) {
  std::unique_lock lock(mutex_);
  const std::pair<TimePoint, uint64_t> key = {std::chrono::steady_clock::now() + timeout, ++timer_count_};
  callbacks_[key] = std::move(on_timeout);
  if (key.first < wakeup_time_) {
    wakeup_time_ = key.first;
    changed_.notify_one();
  }
  lock.unlock();
  return {this, [this, key](void*) {
            const std::scoped_lock callback_lock(mutex_);
            callbacks_.erase(key);
          }};
}

void DeadlineTimer::run_timers(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    const TimePoint now = std::chrono::steady_clock::now();
    while (!callbacks_.empty() && callbacks_.begin()->first.first <= now) {
      callbacks_.extract(callbacks_.begin()).mapped()();
    }
    const TimePoint deadline = callbacks_.empty() ? now + std::chrono::hours(1) : callbacks_.begin()->first.first;
    wakeup_time_ = deadline;
    changed_.wait_until(lock, stop_token, deadline, [&] { return wakeup_time_ < deadline; });
  }
}

}  // namespace twinfer::gateway
