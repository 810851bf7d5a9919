// The part of `twinfer config check` that concerns the spool and the files that a gateway writes.
#pragma once

#include "gateway/config.h"

namespace twinfer::gateway {

// Fails if the gateway's start would, for its spool key, its tombstone file or its access log. Changes nothing, so the
// gateway may be running, but in another process. What it cannot read passes. With `is_offline`, it does not connect
// to `database_url`.
Status check_storage(const GatewayConfig& config, bool is_offline);

}  // namespace twinfer::gateway
