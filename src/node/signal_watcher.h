// Delivers signals to an event loop.
#pragma once

#include <atomic>
#include <csignal>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/event_loop.h"

namespace twinfer::node {

class SignalWatcher {
 public:
  // Blocks `signals` in the calling thread, and so in the threads that it starts later. No other thread may exist.
  explicit SignalWatcher(const std::vector<int>& signals);
  ~SignalWatcher();

  // Ends the process with status 1 if this object outlives the first SIGTERM or SIGINT by `timeout`, or a second one by
  // 0.5 s. No blocked thread can delay that. A call after the signal still applies.
  void set_exit_timeout(Duration timeout) { exit_timeout_ = timeout; }

  // Posts `on_signal` for each signal, including those that arrived since the construction.
  void start_delivery(EventLoop& loop, std::function<void(int)> on_signal);
  // Must precede the destruction of the loop.
  void stop_delivery();

 private:
  void watch_signals(const std::stop_token& stop, const std::function<void(int)>& on_signal);

  sigset_t signals_{};
  int wakeup_signal_;
  std::atomic<Duration> exit_timeout_{};
  std::mutex mutex_;
  EventLoop* loop_ = nullptr;
  std::jthread thread_;
};

}  // namespace twinfer::node
