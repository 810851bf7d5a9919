// Releases up to 0.2.1 recorded erasures, cancellations and drops only in the access log.
#pragma once

#include "gateway/spool/spool_database.h"

namespace twinfer::gateway {

// See TombstoneStore::open_file(). A new `tombstone_file` gets the changes that `access_log_file` names, except for
// those of an exclusion or a stored request whose command has failed, and of a request that a resend has confirmed
// since.
Status open_tombstone_file(SpoolDatabase& database, const std::filesystem::path& tombstone_file,
                           const std::filesystem::path& access_log_file, const std::filesystem::path& copy_file = {},
                           bool updates_copy = true);

}  // namespace twinfer::gateway
