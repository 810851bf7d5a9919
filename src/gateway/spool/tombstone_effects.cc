#include "gateway/spool/tombstone_effects.h"

#include "gateway/spool/identifier_index.h"
#include "gateway/spool/recent_changes.h"
#include "gateway/spool/report_queue.h"
#include "gateway/spool/request_rows.h"

namespace twinfer::gateway {
namespace {

constexpr const char* kTombstoneTargetQuery =
    "SELECT (SELECT count(*) FROM requests WHERE id = ?1), (SELECT count(*) FROM pending WHERE request_id = ?1), "
    "(SELECT count(*) FROM reports WHERE request_id = ?1), (SELECT record FROM exclusions WHERE id = ?1)";
enum TombstoneTargetColumn { kTargetRequestCount, kTargetPendingCount, kTargetReportCount, kTargetExclusion };

// Deletes the report. With `cause`, also fails the request if it is pending.
void cancel_request(Transaction& transaction, const std::string& id, const std::optional<Error>& cause) {
  record_request_change(transaction, id);
  ReportQueue::erase_report(transaction, id, wire::REPORT_OUTCOME_CANCELLED);
  if (cause) {
    end_requests(transaction, std::array{Outcome{id, *cause}});
  }
  transaction.get_state().set_erasure_number(transaction.allocate_event_number());
}

void erase_request(Transaction& transaction, const std::string& id) {
  cancel_request(transaction, id, Error{ErrorCode::kNotFound, "erased"});
  if (const auto stored = load_request(transaction, id);
      stored.is_ok() && !stored->instance_digest().empty() && !stored->origin().identifiers().is_anonymized()) {
    record_picture_erasure(transaction, stored->origin().identifiers().acquisition_time());
  }
  delete_requests(transaction, std::span(&id, 1));
}

bool erase_exclusion(Transaction& transaction, const wire::Tombstone& tombstone, std::string_view sealed) {
  const wire::Exclusion exclusion = open_exclusion(transaction, tombstone.id(), sealed).value_or(wire::Exclusion());
  if (uint64_t(exclusion.time_us()) > tombstone.counter()) {
    return false;
  }
  record_change(transaction, exclusion.identifiers());
  for (const wire::RefusedPicture& picture : exclusion.pictures()) {
    record_picture_erasure(transaction, picture.acquisition_time());
  }
  delete_exclusion(transaction, tombstone.id());
  return true;
}

// `target` is the result of kTombstoneTargetQuery.
bool apply_tombstone(Transaction& transaction, const wire::Tombstone& tombstone, const SqlRow& target) {
  const bool has_report = target[kTargetReportCount].integer != 0;
  const bool ends_request = target[kTargetPendingCount].integer != 0 && !tombstone.cause().empty();
  if (tombstone.kind() == wire::Tombstone::ERASED_REQUEST && target[kTargetRequestCount].integer != 0) {
    erase_request(transaction, tombstone.id());
    return true;
  }
  if (tombstone.kind() == wire::Tombstone::CANCELLED_REQUEST && (has_report || ends_request)) {
    cancel_request(
        transaction, tombstone.id(),
        ends_request ? std::optional(Error{ErrorCode::kFailedPrecondition, tombstone.cause()}) : std::nullopt);
    return true;
  }
  if (tombstone.kind() == wire::Tombstone::DROPPED_REPORT && has_report) {
    return ReportQueue::erase_report(transaction, tombstone.id(), wire::REPORT_OUTCOME_DROPPED);
  }
  return tombstone.kind() == wire::Tombstone::ERASED_EXCLUSION && !target[kTargetExclusion].bytes.empty() &&
         erase_exclusion(transaction, tombstone, target[kTargetExclusion].bytes);
}

void observe_row_images(Transaction& transaction, const wire::Tombstone& tombstone, const SqlRow& target,
                        const ImageObserver& observe_image) {
  if (target[kTargetRequestCount].integer != 0) {
    if (const auto stored = load_request(transaction, tombstone.id()); stored.is_ok()) {
      const wire::ImageIdentifiers& image = stored->origin().identifiers();
      observe_image(tombstone.kind() == wire::Tombstone::ERASED_REQUEST ? wire::Tombstone::ERASED_IMAGE
                                                                        : wire::Tombstone::CANCELLED_IMAGE,
                    image.patient_id(), image.sop_instance_uid());
    }
  } else if (const auto exclusion = open_exclusion(transaction, tombstone.id(), target[kTargetExclusion].bytes);
             exclusion && uint64_t(exclusion->time_us()) <= tombstone.counter()) {
    for (const std::string& uid : list_erased_uids(*exclusion)) {
      observe_image(wire::Tombstone::ERASED_IMAGE, exclusion->identifiers().patient_id(), uid);
    }
  }
}

bool names_row(const wire::Tombstone& tombstone) {
  const wire::Tombstone::Kind kind = tombstone.kind();
  return kind == wire::Tombstone::ERASED_REQUEST || kind == wire::Tombstone::CANCELLED_REQUEST ||
         kind == wire::Tombstone::DROPPED_REPORT || kind == wire::Tombstone::ERASED_EXCLUSION;
}

}  // namespace

std::vector<std::string> list_erased_uids(const wire::Exclusion& exclusion) {
  if (exclusion.cause() == kRejectionNoteCause) {  // A note that arrives again must still hold later images.
    return {};
  }
  std::vector<std::string> uids(exclusion.earlier_sop_instance_uids().begin(),
                                exclusion.earlier_sop_instance_uids().end());
  uids.push_back(exclusion.identifiers().sop_instance_uid());
  return uids;
}

size_t apply_tombstones(Transaction& transaction, std::span<const wire::Tombstone> tombstones,
                        const ImageObserver& observe_image) {
  std::vector<SqlRows> targets(tombstones.size());
  for (size_t index = 0; index < tombstones.size(); ++index) {
    if (names_row(tombstones[index])) {
      transaction.send_query(targets[index], kTombstoneTargetQuery, {tombstones[index].id()});
    }
  }
  transaction.receive_rows();
  size_t change_count = 0;
  for (size_t index = 0; index < tombstones.size(); ++index) {
    for (const SqlRow& target : targets[index]) {
      if (tombstones[index].is_imported()) {
        observe_row_images(transaction, tombstones[index], target, observe_image);
      }
      change_count += size_t(apply_tombstone(transaction, tombstones[index], target));
    }
  }
  return change_count;
}

}  // namespace twinfer::gateway
