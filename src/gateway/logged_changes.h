// A restored spool lacks the erasures, cancellations and drops since its backup, which the access log still names.
#pragma once

#include "gateway/spool/spool_database.h"

namespace twinfer::gateway {

// Repeats those of `access_log_file` for the rows that may come from a restored copy. Skips a request that a resend has
// confirmed since. Does nothing if there is no such row or file. Blocks on the spool.
Status repeat_logged_changes(SpoolDatabase& database, const std::filesystem::path& access_log_file);

}  // namespace twinfer::gateway
