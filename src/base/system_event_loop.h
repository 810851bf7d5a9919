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
  void run_until_stopped();
  // Thread-safe.
  void request_stop();

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::multimap<TimePoint, Task> tasks_;
  bool is_stop_requested_ = false;
};

}  // namespace twinfer
