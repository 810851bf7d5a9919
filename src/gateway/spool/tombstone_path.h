// The default `tombstone_file` follows `data_directory`, so a restore into another directory would leave it behind.
#pragma once

#include "gateway/spool/spool.h"

namespace twinfer::gateway {

// Precedes open_tombstone_file(). kFailedPrecondition if the spool may be restored, the default path has no file, and
// this gateway has used the spool with another path. Otherwise stores the path in the spool.
Status check_tombstone_path(Spool& spool);

}  // namespace twinfer::gateway
