// SQLite applies a write-ahead log to whichever file lies beside it, such as a backup that was restored over the
// directory of a crashed gateway. The result mixes the pages of two states.
#pragma once

#include "gateway/spool/spool_format.h"

namespace twinfer::gateway {

// Fails if the first commit in the log of a SQLite spool does not follow from its file. Call it before opening the
// spool: it closes a descriptor of the file, which releases the process's locks on it.
Status check_log_origin(const SpoolOptions& options);

}  // namespace twinfer::gateway
