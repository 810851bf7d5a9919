#pragma once

#include <chrono>
#include <functional>
#include <thread>

namespace twinfer::node {

// Returns whether `condition` became true within `timeout`.
inline bool wait_until(std::chrono::seconds timeout, const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return true;
}

}  // namespace twinfer::node
