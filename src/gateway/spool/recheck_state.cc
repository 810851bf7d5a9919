#include "gateway/spool/recheck_state.h"

#include "gateway/spool/rejection_notes.h"
#include "gateway/spool/request_changes.h"
#include "gateway/spool/retraction_queue.h"
#include "gateway/spool/row_batches.h"

namespace twinfer::gateway {
namespace {

// Bound the time for which one transaction delays the others.
constexpr size_t kMarkedRecordBatchSize = 32;
constexpr size_t kMarkedIdBatchSize = 1024;
constexpr size_t kMaxExposureCopyCount = 64;

std::vector<std::string> list_marked_ids(Transaction& transaction, RecheckMark mark, const std::string& after_id,
                                         size_t max_count) {
  return list_indexed_ids(transaction, IdentifierKind::kRecheckMark, std::to_string(int(mark)), after_id, max_count);
}

// An acknowledgement covers only the causes that it has met, and each only until it ends.
void apply_acknowledgement(wire::SpooledRequest& stored, wire::RecheckState& state) {
  stored.set_is_copy_alert_acknowledged(stored.is_copy_alert_acknowledged() && state.is_orphaned() &&
                                        state.merged_patient_tag() == stored.recheck().merged_patient_tag());
  if (stored.acknowledged_review_digest() != state.review_digest()) {
    stored.clear_acknowledged_review_digest();
  }
  const bool is_acknowledged = stored.is_copy_alert_acknowledged() == state.is_orphaned() &&
                               stored.acknowledged_review_digest() == state.review_digest();
  if ((is_acknowledged && state.alert() == wire::RecheckState::ALERT_COPY_ORPHANED) ||
      (state.is_duplicate_acknowledged() && state.alert() == wire::RecheckState::ALERT_DUPLICATE_EXPOSURE)) {
    state.clear_alert();
    state.clear_alert_detail();
    state.clear_misfiled_instance_uids();
  }
}

// Also those that need no recheck.
std::vector<RecheckedRequest> load_undamaged_requests(Transaction& transaction, std::span<const std::string> ids) {
  std::vector<RecheckedRequest> requests;
  for (const RequestRow& row : RowRange(transaction, ids)) {
    if (const Result<RequestId> id = RequestId::parse_bytes(row.id); id.is_ok() && row.stored) {
      requests.push_back({*id, copy_without_result(transaction, row), may_lack_transmissions(transaction, row),
                          transaction.read_version(row.stored->version_id()), row.event_number,
                          is_result_rejected(transaction, row)});
    }
  }
  return requests;
}

}  // namespace

bool needs_recheck(const wire::SpooledRequest& stored) {
  return Interface(stored.interface()) == Interface::kDicom &&
         !stored.origin().identifiers().sop_instance_uid().empty() &&
         (RequestState(stored.state()) != RequestState::kPending || !stored.report_reference().empty());
}

std::vector<std::string> list_copy_destinations(const RecheckedRequest& request) {
  std::vector<std::string> destinations;
  for (const wire::Delivery& delivery : request.stored.deliveries()) {
    if (may_have_reached_destination(delivery, request.is_restored) && delivery.destination() != kPacsDestination) {
      destinations.push_back(delivery.destination());
    }
  }
  return destinations;
}

std::vector<RecheckedRequest> load_rechecked_requests(Transaction& transaction, std::span<const std::string> ids) {
  std::vector<RecheckedRequest> requests = load_undamaged_requests(transaction, ids);
  std::erase_if(requests, [](const RecheckedRequest& request) { return !needs_recheck(request.stored); });
  return requests;
}

Result<std::vector<RecheckedRequest>> read_rechecked_requests(SpoolDatabase& database,
                                                              std::span<const std::string> ids) {
  return database.run_read([&](Transaction& transaction) -> Result<std::vector<RecheckedRequest>> {
    return load_undamaged_requests(transaction, ids);
  });
}

Result<std::vector<RecheckedRequest>> load_exposure_requests(SpoolDatabase& database, const RecheckedRequest& request) {
  const std::string key = get_exposure_key(request.stored);
  if (key.empty()) {
    return std::vector<RecheckedRequest>();
  }
  return database.run_read([&](Transaction& transaction) -> Result<std::vector<RecheckedRequest>> {
    std::vector<std::string> ids =
        list_indexed_ids(transaction, IdentifierKind::kExposure, key, "", kMaxExposureCopyCount);
    std::erase(ids, request.id.to_bytes());
    return load_undamaged_requests(transaction, ids);
  });
}

Status mark_contradicted(SpoolDatabase& database, RequestId id) {
  return database.run_concurrent({}, [&](Transaction& transaction) {
    if (std::optional<RequestRow> row = lock_row(transaction, id.to_bytes()); row && row->stored) {
      row->stored->set_is_contradicted(true);
      save_row(transaction, *row);
    }
    return Status();
  });
}

Result<std::vector<RecheckedRequest>> load_study_requests(SpoolDatabase& database, const std::string& study_uid) {
  std::vector<RecheckedRequest> requests;
  std::vector<std::string> ids;
  do {
    TWINFER_RETURN_IF_ERROR(database.run_read([&](Transaction& transaction) {
      ids = list_indexed_ids(transaction, IdentifierKind::kStudyInstanceUid, study_uid, ids.empty() ? "" : ids.back(),
                             kMarkedRecordBatchSize);
      std::ranges::move(load_rechecked_requests(transaction, ids), std::back_inserter(requests));
      return Status();
    }));
  } while (ids.size() == kMarkedRecordBatchSize);
  return requests;
}

Status store_recheck_state(SpoolDatabase& database, RecheckedRequest& request, wire::RecheckState state,
                           bool withdraws_report) {
  const bool is_checked_soon =
      withdraws_report || has_mark(state, RecheckMark::kMisfiled) || has_mark(state, RecheckMark::kUnchecked);
  if (!is_checked_soon && state.SerializeAsString() == request.stored.recheck().SerializeAsString()) {
    return {};
  }
  const Status status = database.run_concurrent({}, [&](Transaction& transaction) {
    std::optional<RequestRow> row = lock_row(transaction, request.id.to_bytes());
    // The request may have expired or been erased.
    if (row && row->stored &&
        (is_checked_soon || row->stored->recheck().revision() == request.stored.recheck().revision())) {
      wire::SpooledRequest& stored = *row->stored;
      state.set_is_duplicate_acknowledged(state.is_duplicate_acknowledged() ||
                                          (stored.recheck().is_duplicate_acknowledged() &&
                                           state.alert() == wire::RecheckState::ALERT_DUPLICATE_EXPOSURE));
      if (stored.recheck().revision() != request.stored.recheck().revision()) {
        state.set_is_retracted(state.is_retracted() || stored.recheck().is_retracted());
        state.set_is_report_check_due(state.is_report_check_due() || stored.recheck().is_report_check_due());
      }
      apply_acknowledgement(stored, state);
      state.set_revision(stored.recheck().revision() + 1);
      if (state.is_retracted() && !stored.recheck().is_retracted()) {
        queue_retraction(transaction, *row);
      }
      *stored.mutable_recheck() = state;
      stored.set_is_withdrawn(stored.is_withdrawn() || withdraws_report);
      save_row(transaction, *row);
    }
    return Status();
  });
  apply_acknowledgement(request.stored, state);
  *request.stored.mutable_recheck() = std::move(state);
  return status;
}

Status acknowledge_copy_alert(SpoolDatabase& database, RequestId id) {
  return database.run_concurrent({}, [&](Transaction& transaction) -> Status {
    std::optional<RequestRow> row = lock_row(transaction, id.to_bytes());
    const auto alert = row && row->stored ? row->stored->recheck().alert() : wire::RecheckState::ALERT_NONE;
    if (alert == wire::RecheckState::ALERT_COPY_ORPHANED) {
      row->stored->set_is_copy_alert_acknowledged(true);
      row->stored->set_acknowledged_review_digest(row->stored->recheck().review_digest());
    } else if (alert == wire::RecheckState::ALERT_DUPLICATE_EXPOSURE) {
      row->stored->mutable_recheck()->set_is_duplicate_acknowledged(true);
    } else {
      return make_error(ErrorCode::kNotFound, "request {} does not have the alert copy_orphaned or duplicate_exposure",
                        id.to_hex());
    }
    apply_acknowledgement(*row->stored, *row->stored->mutable_recheck());
    save_row(transaction, *row);
    return {};
  });
}

RecheckCounts count_recheck_marks(Transaction& transaction) {
  const SqlRows rows = transaction.query_rows(
      "SELECT (SELECT count(*) FROM (SELECT 1 FROM identifiers WHERE digest = ?1 LIMIT ?3) AS misfiled), "
      "(SELECT count(*) FROM (SELECT 1 FROM identifiers WHERE digest = ?2 LIMIT ?3) AS unchecked)",
      {compute_mark_digest(transaction, RecheckMark::kMisfiled),
       compute_mark_digest(transaction, RecheckMark::kUnchecked), RecheckCounts::kMaxCount});
  return rows.empty() ? RecheckCounts() : RecheckCounts{rows[0][0].integer, rows[0][1].integer};
}

Result<std::vector<RecheckedRequest>> list_marked_requests(SpoolDatabase& database, RecheckMark mark,
                                                           std::optional<RequestId> after_id, size_t max_count) {
  std::vector<RecheckedRequest> requests;
  std::string last_id = after_id ? after_id->to_bytes() : "";
  do {
    TWINFER_RETURN_IF_ERROR(database.run_read([&](Transaction& transaction) {
      const size_t batch_size = std::min(kMarkedRecordBatchSize, max_count - requests.size());
      const std::vector<std::string> ids = list_marked_ids(transaction, mark, last_id, batch_size);
      std::ranges::move(load_rechecked_requests(transaction, ids), std::back_inserter(requests));
      last_id = ids.size() < batch_size ? "" : ids.back();
      return Status();
    }));
  } while (!last_id.empty() && requests.size() < max_count);
  return requests;
}

Result<std::vector<RequestId>> list_orphaned_ids(SpoolDatabase& database) {
  std::vector<RequestId> orphaned_ids;
  std::vector<std::string> ids;
  do {
    TWINFER_RETURN_IF_ERROR(database.run_read([&](Transaction& transaction) {
      ids = list_marked_ids(transaction, RecheckMark::kOrphaned, ids.empty() ? "" : ids.back(), kMarkedIdBatchSize);
      return Status();
    }));
    for (const std::string& bytes : ids) {
      if (const Result<RequestId> id = RequestId::parse_bytes(bytes); id.is_ok()) {
        orphaned_ids.push_back(*id);
      }
    }
  } while (ids.size() == kMarkedIdBatchSize);
  return orphaned_ids;
}

}  // namespace twinfer::gateway
