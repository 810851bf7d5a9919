// Moves requests into a spool: from the tables of format 1, or from another spool.
//
// Requests keep their ids, outcomes, resend keys and undelivered reports. Their timeouts, retention and retry delays
// start again. An interrupted transfer can be repeated.
#pragma once

#include "gateway/spool/spool.h"

namespace twinfer::gateway {

Status convert_format1_rows(SpoolDatabase& database);
// Formats 1 and 2 hold a request's identifiers only in its undelivered report. Makes such requests findable.
Status index_undelivered_reports(SpoolDatabase& database);

struct TransferSummary {
  size_t request_count = 0;
  size_t pending_count = 0;
  size_t report_count = 0;
  size_t damaged_count = 0;  // Not copied.

  void count_request(const RequestContents& contents);
};

// The options of the SQLite spool in the data directory, also if `options` already name a database and its key.
SpoolOptions get_sqlite_options(SpoolOptions options);

// `target` may be in use, and may hold requests of its own. The counts include requests that it already had.
Result<TransferSummary> copy_spool(Spool& source, Spool& target);

// Copies the SQLite spool in the data directory to the database of `options`, and renames its file.
Result<TransferSummary> move_spool_to_database(const SpoolOptions& options);
// Fails if `options` name a database while their data directory still holds a spool.
Status check_spool_is_moved(const SpoolOptions& options);

}  // namespace twinfer::gateway
