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
  bool has_sent_codes = false;  // `site_findings` has all codes of the message. False before spool format 6.
  size_t subject_index = 0;
  wire::Hl7Subject subject;
  WorklistPriority priority = WorklistPriority::kRoutine;  // Of the study's other results.
};

// In their order, up to the first missing or damaged one.
std::vector<RequestRow> load_successors(Transaction& transaction, const RequestRow& row);

// Does nothing unless the receiver may have the request's message. `subject_mask` has a bit for each of
// list_sent_subjects(), since a retry may have gone to another order. The caller saves `row`.
void queue_retraction(Transaction& transaction, RequestRow& row, uint32_t subject_mask = UINT32_MAX);
// Queues those of the predecessors of `successor` that were sent for another order than that of `subject`. Another
// patient alone may be a merge of two Patient IDs. Call it once the PACS has confirmed the successor's image, which may
// otherwise be an outdated copy, and before its message starts.
// Returns those that must precede that message, since a receiver may file both under one order.
Result<std::vector<DueRetraction>> queue_retractions_of_former_orders(SpoolDatabase& database,
                                                                      const RequestRecord& successor,
                                                                      const wire::Hl7Subject& subject);

// The mask of the subjects that were sent for another order than the one that the PACS has for the image. An accession
// number outside ASCII is no evidence, since the PACS may have dropped characters from it.
uint32_t compute_former_order_mask(const wire::SpooledRequest& stored, const std::string& study_uid,
                                   const std::string& accession_number);
// Queues those of them whose retraction was never queued for that cause. A resend of the image then gets a new request.
Status queue_order_retractions(SpoolDatabase& database, RequestId id, uint32_t subject_mask);

// For the predecessors of a message that the receiver has refused after its commit, and that thus replaces none.
Status requeue_replaced_retractions(SpoolDatabase& database, const std::set<std::string>& predecessor_ids);

struct SuccessorSummary {
  // Those that have a successor's report, or that get one without an administrator's release.
  std::set<std::string> replaced_destinations;
  std::string last_order_digest;     // Empty without a successor.
  bool has_last_successor = false;   // False if a successor has expired or is damaged, which hides the later ones.
  bool has_unknown_subject = false;  // Release 0.3.0 has sent a successor's HL7 message, perhaps for the former order.
};
Result<SuccessorSummary> summarize_successors(SpoolDatabase& database, RequestId id);

// An erasure would delete the identifiers that a queued retraction needs, so this returns kUnavailable if one of `ids`
// has one.
Status check_no_retraction(Transaction& transaction, std::span<const std::string> ids);

// Unless the request has an undelivered report. Returns whether it had a retraction, and first calls `log_command`,
// which may be null.
Result<bool> drop_retraction(SpoolDatabase& database, RequestId id, const std::function<void()>& log_command);

// Returns their number.
Result<size_t> drop_all_retractions(SpoolDatabase& database);

// Each returns the first ones above `after_id`, by request id.
std::vector<RequestId> list_retraction_ids(Transaction& transaction, RequestId after_id, size_t max_count);
Result<std::vector<DueRetraction>> list_due_retractions(SpoolDatabase& database, RequestId after_id, size_t max_count);
// Takes the study's lease. Absent if the study has another one, or if the retraction must wait or is no longer needed.
Result<std::optional<LeasedRetraction>> start_retraction(SpoolDatabase& database, const DueRetraction& retraction,
                                                         Duration lease_duration);
// Releases the lease.
Status end_retraction(SpoolDatabase& database, const DueRetraction& retraction, const LeasedRetraction& leased,
                      bool is_acknowledged);

}  // namespace twinfer::gateway
