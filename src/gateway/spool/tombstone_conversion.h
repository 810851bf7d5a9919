// Before format 6, a rejection note was only an exclusion, and an ERASED_SELECTION named no spool.
#pragma once

#include "gateway/spool/spool_database.h"

namespace twinfer::gateway {

// Stores the present tombstones for both, once per spool. An interrupted call is repeated from its start.
Status convert_to_tombstones(SpoolDatabase& database);

}  // namespace twinfer::gateway
