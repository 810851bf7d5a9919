#include "node/signal_watcher.h"

#include <cstdlib>
#include <optional>

namespace twinfer::node {
namespace {

constexpr Duration kSecondSignalTimeout = std::chrono::milliseconds(500);
constexpr timespec kExitPollInterval{.tv_sec = 0, .tv_nsec = 100'000'000};

}  // namespace

SignalWatcher::SignalWatcher(const std::vector<int>& signals) : wakeup_signal_(signals.front()) {
  sigemptyset(&signals_);
  for (const int signal : signals) {
    sigaddset(&signals_, signal);
  }
  pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
}

SignalWatcher::~SignalWatcher() {
  if (thread_.joinable()) {
    thread_.request_stop();
    pthread_kill(thread_.native_handle(), wakeup_signal_);
  }
}

void SignalWatcher::start_delivery(EventLoop& loop, std::function<void(int)> on_signal) {
  loop_ = &loop;
  thread_ = std::jthread(
      [this, on_signal = std::move(on_signal)](const std::stop_token& stop) { watch_signals(stop, on_signal); });
}

void SignalWatcher::stop_delivery() {
  const std::lock_guard lock(mutex_);
  loop_ = nullptr;
}

void SignalWatcher::watch_signals(const std::stop_token& stop, const std::function<void(int)>& on_signal) {
  std::optional<std::chrono::steady_clock::time_point> signal_time;
  auto forced_exit_time = std::chrono::steady_clock::time_point::max();
  while (true) {
    const int signal = sigtimedwait(&signals_, nullptr, signal_time ? &kExitPollInterval : nullptr);
    const auto now = std::chrono::steady_clock::now();
    if (stop.stop_requested()) {
      return;
    }
    if (signal_time && now >= std::min(forced_exit_time, *signal_time + exit_timeout_.load())) {
      std::_Exit(EXIT_FAILURE);  // A log entry could block on the same disk.
    }
    if (signal == SIGTERM || signal == SIGINT) {
      forced_exit_time = signal_time ? std::min(forced_exit_time, now + kSecondSignalTimeout) : forced_exit_time;
      signal_time = signal_time.value_or(now);
    }
    if (const std::lock_guard lock(mutex_); signal > 0 && loop_ != nullptr) {
      loop_->post([on_signal, signal] { on_signal(signal); });
    }
  }
}

}  // namespace twinfer::node
