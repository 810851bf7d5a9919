#include "gateway/spool/request_search.h"

#include <set>

#include "gateway/spool/request_rows.h"
#include "gateway/spool/restored_reports.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kBatchSize = 32;

constexpr const char* kMatchQuery =
    "SELECT requests.record, exclusions.record, pending.due_us, context IS NOT NULL, hold_cause, refusal_count, "
    "last_error, requests.number FROM (SELECT 1) AS one LEFT JOIN requests ON requests.id = ?1 "
    "LEFT JOIN exclusions ON exclusions.id = ?1 LEFT JOIN pending ON pending.request_id = ?1 "
    "LEFT JOIN reports ON reports.request_id = ?1";
enum MatchColumn {
  kMatchRecord,
  kExclusion,
  kMatchDueTime,
  kMatchHasReport,
  kHoldCause,
  kRefusalCount,
  kLastError,
  kEventNumber
};

template <typename Id, typename Operation>
Status write_in_batches(SpoolDatabase& database, std::span<const Id> ids, const Operation& process_batch) {
  for (size_t start = 0; start < ids.size(); start += kBatchSize) {
    TWINFER_RETURN_IF_ERROR(database.run_write([&](Transaction& transaction) {
      process_batch(transaction, ids.subspan(start, std::min(kBatchSize, ids.size() - start)));
      return Status();
    }));
  }
  return {};
}

FoundRequest convert_match(Transaction& transaction, RequestId id, const SqlRow& row) {
  Result<wire::SpooledRequest> stored = open_request(transaction, id.to_bytes(), row[kMatchRecord].bytes);
  FoundRequest request = {.id = id,
                          .is_damaged = !stored.is_ok(),
                          .is_leased = row[kMatchDueTime].integer > transaction.get_clock_us(),
                          .event_number = row[kEventNumber].integer};
  if (stored.is_ok()) {
    stored->set_report_reference(find_report_reference(transaction, id.to_bytes(), *stored));
    stored->clear_logits_fixed_point();
    stored->clear_varint_logits();
    request.stored = *stored;
    const auto version = transaction.read_version(stored->version_id());
    request.model_name = version != nullptr ? version->manifest.name : "";
  }
  if (row[kMatchHasReport].integer != 0) {
    request.report = {row[kHoldCause].integer != 0 ? std::optional(HoldCause(row[kHoldCause].integer)) : std::nullopt,
                      row[kRefusalCount].integer, row[kLastError].bytes};
  }
  return request;
}

// A damaged record matches every issuer.
void add_matches(Transaction& transaction, std::span<const std::string> ids, const std::optional<std::string>& issuer,
                 SearchResult& result) {
  std::vector<SqlRows> rows(ids.size());
  for (size_t index = 0; index < ids.size(); ++index) {
    transaction.send_query(rows[index], kMatchQuery, {ids[index]});
  }
  transaction.receive_rows();
  const auto has_issuer = [&](const wire::ImageIdentifiers& image) {
    return !issuer || *issuer == image.issuer_of_patient_id();
  };
  for (size_t index = 0; index < ids.size() && !rows[index].empty(); ++index) {
    const SqlRow& row = rows[index][0];
    if (const Result<RequestId> id = RequestId::parse_bytes(ids[index]);
        id.is_ok() && !row[kMatchRecord].bytes.empty()) {
      FoundRequest request = convert_match(transaction, *id, row);
      if (request.is_damaged || has_issuer(request.stored.origin().identifiers())) {
        result.requests.push_back(std::move(request));
      }
    } else if (auto exclusion = open_exclusion(transaction, ids[index], row[kExclusion].bytes);
               exclusion && has_issuer(exclusion->identifiers())) {
      result.exclusions[ids[index]] = *std::move(exclusion);
    }
  }
}

Status add_superseded_requests(SpoolDatabase& database, SearchResult& result) {
  std::set<std::string> known_ids;
  for (const FoundRequest& request : result.requests) {
    known_ids.insert(request.id.to_bytes());
  }
  for (size_t index = 0; index < result.requests.size();) {
    std::vector<std::string> ids;
    for (; index < result.requests.size(); ++index) {
      std::ranges::copy_if(result.requests[index].stored.superseded_ids(), std::back_inserter(ids),
                           [&](const std::string& id) { return known_ids.insert(id).second; });
    }
    TWINFER_RETURN_IF_ERROR(write_in_batches<std::string>(
        database, ids, [&](Transaction& transaction, auto batch) { add_matches(transaction, batch, {}, result); }));
  }
  return {};
}

std::vector<std::string> convert_to_row_ids(std::span<const RequestId> ids) {
  std::vector<std::string> row_ids;
  std::ranges::transform(ids, std::back_inserter(row_ids), &RequestId::to_bytes);
  return row_ids;
}

void cancel_batch(Transaction& transaction, std::span<const RequestId> ids, const Error& cause) {
  std::vector<Outcome> outcomes;
  for (const RequestId& id : ids) {
    ReportQueue::erase_report(transaction, id.to_bytes(), wire::REPORT_OUTCOME_CANCELLED);
    if (!transaction.query_rows("SELECT 1 FROM pending WHERE request_id = ?1", {id.bytes}).empty()) {
      outcomes.push_back({id.to_bytes(), cause});
    }
  }
  end_requests(transaction, outcomes);
  transaction.get_state().set_erasure_number(transaction.allocate_event_number());
}

// Reads each batch again before `change_batch`, since a report may have left after the search.
template <typename Operation>
Status change_matches(SpoolDatabase& database, SearchResult& matches, const Operation& change_batch) {
  const std::vector<RequestId> ids = matches.list_request_ids();
  matches.requests.clear();
  return write_in_batches<RequestId>(database, ids, [&](Transaction& transaction, std::span<const RequestId> batch) {
    add_matches(transaction, convert_to_row_ids(batch), {}, matches);
    change_batch(transaction, batch);
  });
}

void erase_batch(Transaction& transaction, std::span<const RequestId> ids) {
  cancel_batch(transaction, ids, {ErrorCode::kNotFound, "erased"});
  delete_requests(transaction, convert_to_row_ids(ids));
}

void erase_exclusions(Transaction& transaction, std::span<const std::string> ids) {
  for (const std::string& id : ids) {
    delete_exclusion(transaction, id);
  }
}

}  // namespace

std::vector<RequestId> SearchResult::list_request_ids() const {
  std::vector<RequestId> ids;
  std::ranges::transform(requests, std::back_inserter(ids), &FoundRequest::id);
  return ids;
}

Status SearchResult::check_single_patient() const {
  std::set<std::string> superseded_ids;
  for (const FoundRequest& request : requests) {
    superseded_ids.insert(request.stored.superseded_ids().begin(), request.stored.superseded_ids().end());
  }
  std::set<std::array<std::string, 3>> patients;
  const auto add_patient = [&](const wire::ImageIdentifiers& image) {
    // Format 3 has no digest, so only a common study shows that two images without an ID have one patient.
    const bool is_unidentified = image.patient_id().empty() && image.patient_digest().empty();
    patients.insert({image.patient_id(), image.issuer_of_patient_id(),
                     is_unidentified ? image.study_instance_uid() : image.patient_digest()});
  };
  for (const FoundRequest& request : requests) {
    if (!request.is_damaged && !superseded_ids.contains(request.id.to_bytes())) {
      add_patient(request.stored.origin().identifiers());
    }
  }
  for (const auto& [id, exclusion] : exclusions) {
    add_patient(exclusion.identifiers());
  }
  if (patients.size() > 1) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the selection matches {} patients, expected one, so nothing has changed; find them, and select "
                      "one by its patient ID and issuer, its study or its requests",
                      patients.size());
  }
  return {};
}

Status SearchResult::check_command_order(const Receipt& receipt) const {
  if (receipt.is_delayed(clock_us) && std::ranges::any_of(requests, [&](const FoundRequest& request) {
        return request.event_number > receipt.position.event_count;
      })) {
    return Error{
        ErrorCode::kUnavailable,
        "a matching scan may have been accepted after this command was sent, so nothing has changed; repeat it"};
  }
  return {};
}

Result<SearchResult> find_requests(SpoolDatabase& database, const RequestSelector& selector) {
  const bool selects_id = selector.kind == IdentifierKind::kRequestId;
  SearchResult result;
  std::vector<std::string> ids;
  do {
    TWINFER_RETURN_IF_ERROR(database.run_read([&](Transaction& transaction) {
      ids = selects_id ? std::vector{selector.value}
                       : list_indexed_ids(transaction, selector.kind, selector.value, ids.empty() ? "" : ids.back(),
                                          kBatchSize);
      add_matches(transaction, ids, selector.issuer, result);
      result.has_unindexed_requests = has_unindexed_requests(transaction);
      result.report_outage = transaction.get_state().report_outage();
      result.clock_us = transaction.get_clock_us();
      return Status();
    }));
  } while (ids.size() == kBatchSize);
  if (!selects_id) {
    TWINFER_RETURN_IF_ERROR(add_superseded_requests(database, result));
  }
  std::ranges::stable_sort(result.requests, {},
                           [](const FoundRequest& request) { return request.stored.acceptance_time_us(); });
  return result;
}

Result<SearchResult> cancel_requests(SpoolDatabase& database, SearchResult matches, const Error& cause) {
  TWINFER_RETURN_IF_ERROR(change_matches(
      database, matches, [&](Transaction& transaction, auto batch) { cancel_batch(transaction, batch, cause); }));
  return matches;
}

Result<SearchResult> erase_requests(SpoolDatabase& database, SearchResult matches) {
  // Oldest first, since a repeated search reaches a superseded request only through its successor.
  TWINFER_RETURN_IF_ERROR(change_matches(database, matches, erase_batch));
  std::vector<std::string> exclusion_ids;
  std::ranges::transform(matches.exclusions, std::back_inserter(exclusion_ids),
                         [](const auto& entry) { return entry.first; });
  TWINFER_RETURN_IF_ERROR(write_in_batches<std::string>(database, exclusion_ids, erase_exclusions));
  TWINFER_RETURN_IF_ERROR(database.erase_stale_copies());
  return matches;
}

Result<std::vector<RequestId>> list_missing_requests(SpoolDatabase& database, std::span<const RequestId> ids) {
  SearchResult matches;
  TWINFER_RETURN_IF_ERROR(write_in_batches(database, ids, [&](Transaction& transaction, auto batch) {
    add_matches(transaction, convert_to_row_ids(batch), {}, matches);
  }));
  std::vector<RequestId> missing_ids(ids.begin(), ids.end());
  for (const FoundRequest& request : matches.requests) {
    std::erase(missing_ids, request.id);
  }
  return missing_ids;
}

}  // namespace twinfer::gateway
