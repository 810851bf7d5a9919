// The HL7 messages that are known to be wrong, and await their retraction. A request's record has the flag, and a row
// of the table `identifiers` finds it. The study's lease keeps two gateways from sending one retraction at once.
#pragma once

#include "gateway/core/site_findings.h"
#include "gateway/spool/request_rows.h"
#include "gateway/spool/spool_database.h"

namespace twinfer::gateway {

struct DueRetraction {
  RequestId request_id;
  wire::ImageIdentifiers image;
};

struct LeasedRetraction {
  uint64_t token = 0;  // Of the study's lease.
  RequestRecord record;
  ModelFindings site_findings;
  wire::Hl7Subject subject;
  WorklistPriority priority = WorklistPriority::kRoutine;  // Of the study's other results.
};

// The caller of these two saves `row`. They do nothing unless the receiver may have the request's message.
void queue_retraction(Transaction& transaction, RequestRow& row);
// Only if `successor` belongs to another order. Another patient alone may be a merge of two Patient IDs.
void queue_retraction_of_former_order(Transaction& transaction, RequestRow& row,
                                      const wire::ImageIdentifiers& successor);

// The first ones above `after_id`, by request id.
Result<std::vector<DueRetraction>> list_due_retractions(SpoolDatabase& database, RequestId after_id, size_t max_count);
// Takes the study's lease. Absent if the study has another one, or if the retraction is no longer needed.
Result<std::optional<LeasedRetraction>> start_retraction(SpoolDatabase& database, const DueRetraction& retraction,
                                                         Duration lease_duration);
// Releases the lease with `token`.
Status end_retraction(SpoolDatabase& database, const DueRetraction& retraction, uint64_t token, bool is_acknowledged);

}  // namespace twinfer::gateway
