#include "gateway/startup_retry.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <csignal>

namespace twinfer::gateway {
namespace {

// libpq has no error code for a failed connection. A refusal in another language is retried, and logged each time.
bool is_login_refusal(std::string_view message) {
  constexpr std::array kTexts = {"does not exist", "authentication failed", "no password supplied", "pg_hba.conf"};
  return std::ranges::any_of(kTexts, [&](const char* text) { return message.find(text) != std::string_view::npos; });
}

}  // namespace

Status retry_until_available(const std::function<Status()>& attempt) {
  constexpr timespec kRetryDelay = {.tv_sec = 1, .tv_nsec = 0};
  sigset_t termination_signals;
  sigemptyset(&termination_signals);
  sigaddset(&termination_signals, SIGTERM);
  sigaddset(&termination_signals, SIGINT);
  while (true) {
    Status status = attempt();
    if (status.is_ok() || status.get_error().code != ErrorCode::kUnavailable ||
        is_login_refusal(status.get_error().message)) {
      return status;
    }
    spdlog::error("cannot start yet, retrying: {}", status.get_error().message);
    if (sigtimedwait(&termination_signals, nullptr, &kRetryDelay) > 0) {
      return status;
    }
  }
}

}  // namespace twinfer::gateway
