// Timeouts of blocking calls. All timers of a process share one thread, so a task limit refuses none of them.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "base/event_loop.h"

namespace twinfer::gateway {

// Thread-safe.
class DeadlineTimer {
 public:
  // Its destructor cancels the callback, or waits for its end.
  using Handle = std::shared_ptr<void>;

  // The first call starts the thread.
  static DeadlineTimer& get_instance();

  // Calls `on_timeout` after `timeout`. It must neither block nor use a timer.
  [[nodiscard]] Handle start_timer(Duration timeout, std::function<void()> on_timeout);

 private:
  void run_timers(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::map<std::pair<TimePoint, uint64_t>, std::function<void()>> callbacks_;  // By deadline and number.
  uint64_t timer_count_ = 0;
  TimePoint wakeup_time_;
  std::jthread thread_{[this](const std::stop_token& stop_token) { run_timers(stop_token); }};
};

}  // namespace twinfer::gateway
