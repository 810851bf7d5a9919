#include "gateway/spool/move_conflicts.h"

#include "gateway/spool/identifier_index.h"
#include "gateway/spool/resend_rule.h"

namespace twinfer::gateway {
namespace {

using StoredRequests = std::map<std::string, wire::SpooledRequest>;

// The instance's requests that have no successor, except those of the same move, which their spool has compared.
StoredRequests load_foreign_requests(Transaction& transaction, const wire::SpooledRequest& moved) {
  StoredRequests requests;
  for (const SqlRow& row :
       transaction.query_rows("SELECT id, record FROM requests WHERE instance_digest = ?1",
                              {transaction.get_key().compute_keyed_digest(moved.instance_digest())})) {
    Result<wire::SpooledRequest> stored = open_request(transaction, row[0].bytes, row[1].bytes);
    if (stored.is_ok() && stored->move_id() != moved.move_id() && stored->superseding_id().empty()) {
      requests.emplace(row[0].bytes, *std::move(stored));
    }
  }
  return requests;
}

// Anything else may be a correction: without the pixels, another input does not prove another scan.
bool are_equal_images(const wire::SpooledRequest& first, const wire::SpooledRequest& second) {
  return first.key_digest() == second.key_digest() && first.contents_digest() == second.contents_digest() &&
         first.input_digest() == second.input_digest() && first.rendering() == second.rendering();
}

}  // namespace

size_t MoveConflictDetector::hold_conflicting_reports(Transaction& transaction,
                                                      std::span<const RequestContents* const> requests) {
  read_new_exclusions(transaction);
  std::map<std::string, StoredRequests> foreign_requests;  // By instance digest.
  size_t conflict_count = 0;
  for (const RequestContents* request : requests) {
    const wire::SpooledRequest& moved = request->stored;
    if (moved.instance_digest().empty() || !moved.superseding_id().empty()) {
      continue;
    }
    if (!foreign_requests.contains(moved.instance_digest())) {
      foreign_requests[moved.instance_digest()] = load_foreign_requests(transaction, moved);
    }
    bool has_conflict = refused_instance_digests_.contains(moved.instance_digest());
    for (const auto& [id, foreign] : foreign_requests[moved.instance_digest()]) {
      if (!are_equal_images(moved, foreign)) {
        has_conflict = true;
        ReportQueue::hold_report(transaction, id, HoldCause::kPossibleCorrection);
      }
    }
    if (has_conflict) {
      ++conflict_count;
      ReportQueue::hold_report(transaction, request->id, HoldCause::kPossibleCorrection);
    }
  }
  return conflict_count;
}

// A refused correction leaves no request.
void MoveConflictDetector::read_new_exclusions(Transaction& transaction) {
  for (const SqlRow& row : transaction.query_rows("SELECT id, record FROM exclusions WHERE time_us >= ?1",
                                                  {std::exchange(exclusion_time_us_, transaction.get_clock_us())})) {
    if (const std::optional<wire::Exclusion> exclusion = open_exclusion(transaction, row[0].bytes, row[1].bytes)) {
      const std::string& uid = exclusion->identifiers().sop_instance_uid();
      refused_instance_digests_.insert(
          compute_resend_key(Interface::kDicom, exclusion->model_name(), {.key = uid, .instance = uid})
              .instance_digest);
    }
  }
}

}  // namespace twinfer::gateway
