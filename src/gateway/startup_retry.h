// Lets a starting gateway wait for its database, which may be down or busy with another gateway's start.
#pragma once

#include <functional>

#include "base/result.h"

namespace twinfer::gateway {

// Repeats `attempt` while it fails with kUnavailable, until SIGTERM or SIGINT arrives. The process must block both.
Status retry_until_available(const std::function<Status()>& attempt);

}  // namespace twinfer::gateway
