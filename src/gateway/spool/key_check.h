// Compares a key with a spool that a gateway may be using.
#pragma once

#include "gateway/spool/spool_format.h"

namespace twinfer::gateway {

// Fails if the spool has another key than that of `options`, and passes if it cannot be read. Changes nothing. With
// SQLite, it would release the locks of a spool that this process has open.
Status check_spool_key(const SpoolOptions& options);

}  // namespace twinfer::gateway
