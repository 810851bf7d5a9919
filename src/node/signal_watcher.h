// Delivers signals to an event loop.
#pragma once

#include <csignal>
#include <functional>
#include <thread>
#include <vector>

#include "base/event_loop.h"

namespace twinfer::node {

class SignalWatcher {
 public:
  // Blocks `signals` in the calling thread, and so in the threads that it starts later. No other thread may exist.
  explicit SignalWatcher(const std::vector<int>& signals);
  ~SignalWatcher() { stop_delivery(); }

  // Posts `on_signal` for each signal, including those that arrived since the construction.
  void start_delivery(EventLoop& loop, std::function<void(int)> on_signal);
  // Must precede the destruction of the loop.
  void stop_delivery();

 private:
  sigset_t signals_{};
  int wakeup_signal_;
  std::jthread thread_;
};

}  // namespace twinfer::node
