// What a tombstone changes in the spool's rows, whether its command has just run or the spool is a restored backup.
#pragma once

#include "gateway/spool/spool_database.h"

namespace twinfer::gateway {

// Idempotent. Returns the number of tombstones that have changed a row.
size_t apply_tombstones(Transaction& transaction, std::span<const wire::Tombstone> tombstones);

}  // namespace twinfer::gateway
