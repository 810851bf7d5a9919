#include "node/signal_watcher.h"

namespace twinfer::node {

SignalWatcher::SignalWatcher(const std::vector<int>& signals) : wakeup_signal_(signals.front()) {
  sigemptyset(&signals_);
  for (const int signal : signals) {
    sigaddset(&signals_, signal);
  }
  pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
}

void SignalWatcher::start_delivery(EventLoop& loop, std::function<void(int)> on_signal) {
  thread_ = std::jthread([this, &loop, on_signal = std::move(on_signal)](const std::stop_token& stop) {
    int signal = 0;
    while (sigwait(&signals_, &signal) == 0 && !stop.stop_requested()) {
      loop.post([on_signal, signal] { on_signal(signal); });
    }
  });
}

void SignalWatcher::stop_delivery() {
  if (thread_.joinable()) {
    thread_.request_stop();
    pthread_kill(thread_.native_handle(), wakeup_signal_);
    thread_.join();
  }
}

}  // namespace twinfer::node
