// What the rechecks have found for each request. The state is part of the request's record, and rows of the table
// `identifiers` find the requests with a mark, so both expire and are erased with the request.
#pragma once

#include "gateway/spool/identifier_index.h"
#include "gateway/spool/spool_database.h"

namespace twinfer::gateway {

struct RecheckedRequest {
  RequestId id;
  wire::SpooledRequest stored;                         // Without its logits.
  bool is_restored = false;                            // A restore may have lost the record of a transmission.
  std::shared_ptr<const model::ModelVersion> version;  // Null if it is damaged.
  uint64_t event_number = 0;                           // Of its acceptance.
  bool is_rejected = false;  // A rejection note that the gateway has received lists its image.
};

// Each count stops at kMaxCount.
struct RecheckCounts {
  static constexpr size_t kMaxCount = 10'000;

  size_t misfiled_count = 0;
  size_t unchecked_count = 0;
};

// Whether the request is a DICOM one that has ended or may have sent its report, and has the UIDs for a query.
bool needs_recheck(const wire::SpooledRequest& stored);
// The destinations other than the source PACS that may have the request's result.
std::vector<std::string> list_copy_destinations(const RecheckedRequest& request);
// Without damaged records and those that need no recheck. Includes the result of find_report_reference().
std::vector<RecheckedRequest> load_rechecked_requests(Transaction& transaction, std::span<const std::string> ids);
Result<std::vector<RecheckedRequest>> load_study_requests(SpoolDatabase& database, const std::string& study_uid);
// Those of `ids` that the spool has.
Result<std::vector<RecheckedRequest>> read_rechecked_requests(SpoolDatabase& database,
                                                              std::span<const std::string> ids);
// The other requests, also pending ones, that have the exposure of `request`.
Result<std::vector<RecheckedRequest>> load_exposure_requests(SpoolDatabase& database, const RecheckedRequest& request);
// Sets wire::SpooledRequest::is_contradicted.
Status mark_contradicted(SpoolDatabase& database, RequestId id);

// `state` follows from `request.stored.recheck()`, and replaces it in `request` and in the spool. If a concurrent
// recheck has changed the stored one, either may be the later, so only a state that is soon checked again replaces it.
// With `withdraws_report`, a resend of the image gets a new report.
Status store_recheck_state(SpoolDatabase& database, RecheckedRequest& request, wire::RecheckState state,
                           bool withdraws_report = false);
// Ends ALERT_COPY_ORPHANED or ALERT_DUPLICATE_EXPOSURE until its cause has ended. kNotFound without such an alert.
Status acknowledge_copy_alert(SpoolDatabase& database, RequestId id);

RecheckCounts count_recheck_marks(Transaction& transaction);
// The first ones above `after_id`, by request id.
Result<std::vector<RecheckedRequest>> list_marked_requests(SpoolDatabase& database, RecheckMark mark,
                                                           std::optional<RequestId> after_id, size_t max_count);
Result<std::vector<RequestId>> list_orphaned_ids(SpoolDatabase& database);

}  // namespace twinfer::gateway
