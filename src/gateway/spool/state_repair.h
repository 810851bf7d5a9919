// What an exclusive transaction derives again when a spool is opened, damaged or restored.
#pragma once

#include "gateway/spool/transaction.h"
#include "gateway/spool/watermark.h"

namespace twinfer::gateway {

// When a spool is opened. Counts the reports and the queues, and fails the requests that damage has removed from
// theirs.
void repair_rows(Transaction& transaction);
// Format 3 held the reports of lost outcomes with the cause that a general release ends. Reads every such report.
void hold_lost_outcomes(Transaction& transaction);
// For a read of a SQLite spool. kDataLoss unless every index matches its table, and each request has its own number.
Status check_request_indexes(Transaction& transaction);
// Replaces a damaged state with what the rows and `watermark` show.
void rebuild_state(Transaction& transaction, const Watermark& watermark);
// Holds the undelivered reports, and starts a new timeline. `evidence` completes "since" in the log.
void mark_restored(Transaction& transaction, std::string_view evidence);

}  // namespace twinfer::gateway
