#include "gateway/delivery/erasure_preparation.h"

#include "gateway/spool/request_changes.h"
#include "gateway/spool/retraction_queue.h"

namespace twinfer::gateway {
namespace {

constexpr Duration kErasureRetractionTimeout = std::chrono::seconds(10);
constexpr Duration kErasurePollInterval = std::chrono::milliseconds(100);
// Bounds the time for which one transaction delays the others.
constexpr size_t kPreparedBatchSize = 32;

Result<std::vector<RecheckedRequest>> read_requests(SpoolDatabase& database, std::span<const std::string> ids) {
  std::vector<RecheckedRequest> requests;
  for (size_t start = 0; start < ids.size(); start += kPreparedBatchSize) {
    TWINFER_ASSIGN_OR_RETURN(
        std::vector<RecheckedRequest> batch,
        read_rechecked_requests(database, ids.subspan(start, std::min(kPreparedBatchSize, ids.size() - start))));
    std::ranges::move(batch, std::back_inserter(requests));
  }
  return requests;
}

// An undelivered report may only await its image's arrival in the PACS, and a successor has the image's last patient.
bool may_be_former_version(const wire::SpooledRequest& copy, const wire::SpooledRequest& match) {
  return needs_recheck(copy) && copy.report_outcome() != wire::REPORT_OUTCOME_UNSPECIFIED &&
         copy.superseding_id().empty() && !match.input_checksum().empty() &&
         copy.input_checksum() == match.input_checksum() && copy.acceptance_time_us() < match.acceptance_time_us() &&
         copy.origin().identifiers().exposure_time() == match.origin().identifiers().exposure_time();
}

// The PACS decides whose image it is: it must have the match's, and no longer the copy's.
Status add_confirmed_former_versions(DeliveryService& delivery_service, SpoolDatabase& database,
                                     SearchResult& matches) {
  std::vector<std::string> copy_ids;
  std::ranges::transform(matches.kept_copy_ids, std::back_inserter(copy_ids), &RequestId::to_bytes);
  TWINFER_ASSIGN_OR_RETURN(const std::vector<RecheckedRequest> copies, read_requests(database, copy_ids));
  std::multimap<RequestId, RequestId> match_ids_by_copy;
  std::set<std::string> ids;
  for (const RecheckedRequest& copy : copies) {
    for (const FoundRequest& match : matches.requests) {
      if (match.is_selected && may_be_former_version(copy.stored, match.stored)) {
        match_ids_by_copy.emplace(copy.id, match.id);
        ids.insert({copy.id.to_bytes(), match.id.to_bytes()});
      }
    }
  }
  if (ids.empty() || !delivery_service.can_recheck()) {
    return {};
  }
  TWINFER_ASSIGN_OR_RETURN(std::vector<RecheckedRequest> requests,
                           read_requests(database, std::vector(ids.begin(), ids.end())));
  std::set<RequestId> present_ids;
  std::set<RequestId> absent_ids;
  for (const RecheckedRequest& request : delivery_service.recheck_requests(requests, "", /*is_final=*/false)) {
    const wire::RecheckState& state = request.stored.recheck();
    if (state.error_message().empty() && (state.is_image_absent() || !state.is_orphaned())) {
      (state.is_image_absent() ? absent_ids : present_ids).insert(request.id);
    }
  }
  std::set<RequestId> former_ids;
  for (const auto& [copy_id, match_id] : match_ids_by_copy) {
    if (absent_ids.contains(copy_id) && present_ids.contains(match_id)) {
      former_ids.insert(copy_id);
    }
  }
  return add_former_versions(database, std::vector(former_ids.begin(), former_ids.end()), matches);
}

// Null unless the receiver may have the request's HL7 result, and its retraction is not yet queued or sent.
const wire::SpooledRequest* find_unretracted_result(Transaction& transaction, const std::optional<RequestRow>& row) {
  const wire::Delivery* delivery = row && row->stored ? find_delivery(*row->stored, kHl7Destination) : nullptr;
  return delivery != nullptr && may_have_reached_destination(*delivery, may_lack_transmissions(transaction, *row)) &&
                 delivery->former_order_mask() % 2 == 0 && !row->stored->recheck().is_retracted()
             ? &*row->stored
             : nullptr;
}

// Whether the spool has evidence against the result that no recheck has judged.
bool needs_verdict(Transaction& transaction, const std::optional<RequestRow>& row) {
  const wire::SpooledRequest* stored = find_unretracted_result(transaction, row);
  if (stored == nullptr || stored->recheck().is_orphaned()) {
    return stored != nullptr && stored->recheck().first_absence_us() != 0;
  }
  return stored->is_image_outdated() ||
         std::ranges::any_of(load_successors(transaction, row.value()), [&](const RequestRow& successor) {
           return has_other_patient(row.value().get_image(), successor.get_image());
         });
}

// The PACS may still adopt a correction that the gateway has received, and the result is then wrong.
Status check_no_awaited_correction(Transaction& transaction, RequestId id, const std::set<std::string>& erased_ids) {
  const std::optional<RequestRow> row = load_row(transaction, id.to_bytes());
  const wire::SpooledRequest* stored = find_unretracted_result(transaction, row);
  if (stored == nullptr) {
    return {};
  }
  // A refused version in the same study may be the one that the PACS has just confirmed.
  if (stored->is_image_outdated() && !stored->correction_study_uid().empty() && stored->superseding_id().empty() &&
      !stored->recheck().is_orphaned() && stored->recheck().review_digest().empty()) {
    return make_error(
        ErrorCode::kUnavailable,
        "the HL7 result of request {} may need a retraction, since a refused correction is in another study; "
        "repeat the erasure once the PACS has removed the original, or send the original again",
        id.to_hex());
  }
  const wire::ImageIdentifiers& image = row.value().get_image();
  for (const RequestRow& successor : load_successors(transaction, row.value())) {
    const wire::ImageIdentifiers& correction = successor.get_image();
    if (successor.reports.contains(std::string(kHl7Destination)) &&
        (!erased_ids.contains(successor.id) || has_other_patient(image, correction) ||
         image.study_instance_uid() != correction.study_instance_uid() ||
         image.accession_number() != correction.accession_number() ||
         stored->input_checksum() != successor.stored.value().input_checksum())) {
      return make_error(ErrorCode::kUnavailable,
                        "an HL7 result may need a retraction, and its correction, request {0:02x}, is undelivered; "
                        "repeat the erasure once it is delivered, or call POST /v1/reports/{0:02x}/drop",
                        fmt::join(model::view_as_bytes(successor.id), ""));
    }
  }
  return {};
}

// Only a recheck queues a retraction, and none follows the erasure. The rechecks' time is limited, so the requests
// that need one go first.
Status decide_retractions(DeliveryService& delivery_service, SpoolDatabase& database,
                          std::vector<RecheckedRequest> requests, const SearchResult& matches) {
  std::set<RequestId> undecided_ids;
  for (const RecheckedRequest& request : requests) {
    TWINFER_ASSIGN_OR_RETURN(const bool is_undecided, database.run_read([&](Transaction& transaction) -> Result<bool> {
      return needs_verdict(transaction, load_row(transaction, request.id.to_bytes()));
    }));
    if (is_undecided) {
      undecided_ids.insert(request.id);
    }
  }
  std::stable_partition(requests.begin(), requests.end(),
                        [&](const auto& request) { return undecided_ids.contains(request.id); });
  std::set<std::string> erased_ids;
  std::ranges::transform(matches.list_request_ids(), std::inserter(erased_ids, erased_ids.end()), &RequestId::to_bytes);
  for (const RecheckedRequest& request :
       delivery_service.recheck_requests(std::move(requests), "", /*is_final=*/true)) {
    if (const std::string& error = request.stored.recheck().error_message();
        undecided_ids.contains(request.id) && !error.empty()) {
      return make_error(ErrorCode::kUnavailable,
                        "the HL7 result of request {} may need a retraction, but its recheck failed: {}; repeat the "
                        "erasure once the PACS answers",
                        request.id.to_hex(), error);
    }
    TWINFER_RETURN_IF_ERROR(database.run_read(
        [&](Transaction& transaction) { return check_no_awaited_correction(transaction, request.id, erased_ids); }));
  }
  return {};
}

Status retract_wrong_results(DeliveryService& delivery_service, SpoolDatabase& database, const SearchResult& matches) {
  std::vector<std::string> ids;
  for (const FoundRequest& match : matches.requests) {
    if (find_delivery(match.stored, kHl7Destination) != nullptr && !match.stored.report_reference().empty()) {
      ids.push_back(match.id.to_bytes());
    }
  }
  if (ids.empty()) {
    return {};
  }
  TWINFER_ASSIGN_OR_RETURN(std::vector<RecheckedRequest> requests, read_requests(database, ids));
  if (delivery_service.can_recheck()) {
    TWINFER_RETURN_IF_ERROR(decide_retractions(delivery_service, database, std::move(requests), matches));
  }
  const TimePoint deadline = std::chrono::steady_clock::now() + kErasureRetractionTimeout;
  for (std::span<const std::string> remaining_ids = ids; !remaining_ids.empty();) {
    const auto batch = remaining_ids.first(std::min(kPreparedBatchSize, remaining_ids.size()));
    Status status =
        database.run_read([&](Transaction& transaction) { return check_no_retraction(transaction, batch); });
    if (status.is_ok()) {
      remaining_ids = remaining_ids.subspan(batch.size());
    } else if (std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(kErasurePollInterval);
    } else {
      return status;
    }
  }
  return {};
}

}  // namespace

Status prepare_erasure(DeliveryService& delivery_service, SpoolDatabase& database, SearchResult& matches) {
  TWINFER_RETURN_IF_ERROR(add_confirmed_former_versions(delivery_service, database, matches));
  return retract_wrong_results(delivery_service, database, matches);
}

}  // namespace twinfer::gateway
