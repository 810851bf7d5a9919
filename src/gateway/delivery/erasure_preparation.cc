#include "gateway/delivery/erasure_preparation.h"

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

// Only the recheck decides whether a corrected image's result is retracted, and none follows the erasure.
Status check_corrections_are_rechecked(std::span<const RecheckedRequest> requests) {
  for (const RecheckedRequest& request : requests) {
    const wire::RecheckState& state = request.stored.recheck();
    const bool is_corrected = !request.stored.superseding_id().empty() || request.stored.is_image_outdated();
    if ((is_corrected || state.is_orphaned()) && !state.is_retracted() && !state.error_message().empty()) {
      return make_error(ErrorCode::kUnavailable,
                        "the HL7 result of request {} may need a retraction, but its recheck failed: {}; repeat the "
                        "erasure once the PACS answers",
                        request.id.to_hex(), state.error_message());
    }
  }
  return {};
}

// The PACS may still adopt a correction whose message waits, and the result of request `id` is then wrong.
Status check_no_awaited_correction(Transaction& transaction, const std::string& id, std::set<RequestId> skipped_ids) {
  std::optional<RequestRow> row = load_row(transaction, id);
  const wire::Delivery* delivery = row && row->stored ? find_delivery(*row->stored, kHl7Destination) : nullptr;
  if (delivery == nullptr || delivery->former_order_mask() != 0 || row->stored->recheck().is_orphaned() ||
      row->stored->recheck().is_retracted()) {
    return {};
  }
  while (row && row->stored) {
    const Result<RequestId> successor_id = RequestId::parse_bytes(row->stored->superseding_id());
    if (!successor_id.is_ok() || !skipped_ids.insert(*successor_id).second) {
      break;
    }
    row = load_row(transaction, successor_id->to_bytes());
    if (row && row->reports.contains(std::string(kHl7Destination))) {
      return make_error(ErrorCode::kUnavailable,
                        "an HL7 result may need a retraction, but the PACS does not have its correction, request {0}; "
                        "repeat the erasure once it does, or call POST /v1/reports/{0}/drop",
                        successor_id->to_hex());
    }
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
  requests = delivery_service.recheck_requests(std::move(requests), "", /*is_final=*/true);
  if (delivery_service.can_recheck()) {
    TWINFER_RETURN_IF_ERROR(check_corrections_are_rechecked(requests));
    const std::vector<RequestId> erased_ids = matches.list_request_ids();
    for (const RecheckedRequest& request : requests) {
      if (!request.stored.superseding_id().empty()) {
        TWINFER_RETURN_IF_ERROR(database.run_read([&](Transaction& transaction) {
          return check_no_awaited_correction(transaction, request.id.to_bytes(),
                                             {erased_ids.begin(), erased_ids.end()});
        }));
      }
    }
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
