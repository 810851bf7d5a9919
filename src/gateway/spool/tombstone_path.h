// The default `tombstone_file` follows `data_directory`, so a restore into another directory would leave it behind.
#pragma once

#include "gateway/spool/spool.h"

namespace twinfer::gateway {

// Precedes open_tombstone_file(). kFailedPrecondition if the spool may be restored, the default path has no file, and
// this gateway has used the spool with another path. Otherwise stores the path in the spool.
Status check_tombstone_path(Spool& spool);

// The path of the file's copy comes from the service's environment, which `spool move` lacks, so a SQLite spool stores
// it. The result is empty without a copy.
Status store_tombstone_copy_path(Spool& spool, const std::filesystem::path& copy_path);
Result<std::string> read_tombstone_copy_path(Spool& spool);

}  // namespace twinfer::gateway
