#pragma once

#include "base/result.h"

namespace twinfer::node {

// Tells systemd that the node listens, by the protocol of sd_notify(3). Does nothing without NOTIFY_SOCKET.
Status notify_service_started();

}  // namespace twinfer::node
