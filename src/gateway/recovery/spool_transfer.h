// Moves the requests of a SQLite spool into another spool.
//
// Requests keep their ids, outcomes, resend keys and undelivered reports. Their timeouts, retention and retry delays
// start again. An interrupted transfer can be repeated.
#pragma once

#include "gateway/spool/spool.h"

namespace twinfer::gateway {

struct TransferSummary {
  size_t request_count = 0;
  size_t pending_count = 0;
  size_t report_count = 0;
  size_t damaged_count = 0;
  size_t conflict_count = 0;  // Copied requests whose image has another version in the target.

  void count_request(const RequestContents& contents);
};

// The options of the SQLite spool in the data directory, also if `options` already name a database and its key.
SpoolOptions get_sqlite_options(SpoolOptions options);

// `target` may be in use, and may hold requests of its own. The counts include requests that it already had.
// Each request enters it once, and no gateway may use `source` from the first call on.
Result<TransferSummary> copy_spool(Spool& source, Spool& target);

// Copies the SQLite spool in the data directory to the database of `options`, and renames its file. It first
// calls open_tombstone_file().
Result<TransferSummary> move_spool_to_database(const SpoolOptions& options,
                                               const std::filesystem::path& access_log_file);
// Fails if `options` name a database while their data directory still holds a spool.
Status check_spool_is_moved(const SpoolOptions& options);
// Fails if copy_spool() has begun to copy `spool`.
Status check_no_move_has_begun(Spool& spool);

}  // namespace twinfer::gateway
