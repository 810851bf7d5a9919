// Moves requests into a spool: from the tables of format 1, or from another spool.
//
// Requests keep their ids, outcomes, resend keys and undelivered reports. Their timeouts, retention and retry delays
// start again. An interrupted transfer can be repeated.
#pragma once

#include "gateway/spool/spool.h"

namespace twinfer::gateway {

// The columns of format 1's table `requests`, and then the request's input and delivery context.
namespace format1 {
enum Column {
  kNumber,
  kId,
  kVersionId,
  kPriority,
  kInterface,
  kAcceptanceTime,
  kTimeout,
  kKeyDigest,
  kContentsDigest,
  kState,
  kEndTime,
  kLogits,
  kErrorCode,
  kErrorMessage,
  kInput,
  kContext
};
}  // namespace format1

// `version` is null if the row's version is lost.
Result<RequestContents> convert_format1_row(const SqlRow& row, std::shared_ptr<const model::ModelVersion> version);
// Format 1 kept nothing of a delivered report. Its reference follows from the result and from the UIDs in the context
// of a request with the same key. Empty for any other request.
std::string derive_format1_reference(Transaction& transaction, const std::string& id,
                                     const wire::SpooledRequest& stored, std::string_view successor_context);
Status convert_format1_rows(SpoolDatabase& database);
// Formats 1 and 2 hold a request's identifiers only in its undelivered report. Makes such requests findable.
Status index_undelivered_reports(SpoolDatabase& database);

struct TransferSummary {
  size_t request_count = 0;
  size_t pending_count = 0;
  size_t report_count = 0;
  size_t damaged_count = 0;
  size_t conflict_count = 0;       // Copied requests whose image has another version in the target.
  bool holds_new_reports = false;  // The target has inherited the hold of the source's restore.

  void count_request(const RequestContents& contents);
};

// The options of the SQLite spool in the data directory, also if `options` already name a database and its key.
SpoolOptions get_sqlite_options(SpoolOptions options);

// `target` may be in use, and may hold requests of its own. The counts include requests that it already had.
// Each request enters it once, and no gateway may use `source` from the first call on.
Result<TransferSummary> copy_spool(Spool& source, Spool& target);

// Copies the SQLite spool in the data directory to the database of `options`, and renames its file. It first
// calls open_tombstone_file(). Before that, `detect_restore` may declare it restored.
Result<TransferSummary> move_spool_to_database(const SpoolOptions& options,
                                               const std::filesystem::path& access_log_file,
                                               const std::function<Status(Spool&)>& detect_restore);
// Fails if `options` name a database while their data directory still holds a spool.
Status check_spool_is_moved(const SpoolOptions& options);
// Fails if copy_spool() has begun to copy `spool`.
Status check_no_move_has_begun(Spool& spool);

}  // namespace twinfer::gateway
