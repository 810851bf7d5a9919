// A poll of all model versions takes time in proportion to their number.
#pragma once

#include "base/event_loop.h"

namespace twinfer::server {

// Keeps such polls at a few percent of a core. It is 0 for fewer than 32 versions.
inline Duration get_idle_poll_interval(size_t version_count) {
  return static_cast<int64_t>(version_count / 32) * std::chrono::milliseconds(25);
}

}  // namespace twinfer::server
