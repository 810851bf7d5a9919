#include "gateway/spool/tombstone_effects.h"

#include "gateway/spool/exclusion_table.h"
#include "gateway/spool/recent_changes.h"
#include "gateway/spool/request_changes.h"

namespace twinfer::gateway {
namespace {

bool apply_request_tombstone(Transaction& transaction, const wire::Tombstone& tombstone, RequestRow& row,
                             const ImageObserver& observe_image) {
  if (tombstone.is_imported() && row.stored) {
    observe_image(tombstone.kind() == wire::Tombstone::ERASED_REQUEST ? wire::Tombstone::ERASED_IMAGE
                                                                      : wire::Tombstone::CANCELLED_IMAGE,
                  row.get_image().patient_id(), row.get_image().sop_instance_uid());
  }
  return !reconcile_rows(transaction, TombstoneEvent{tombstone}, std::span(&row, 1)).actions.empty();
}

bool erase_exclusion(Transaction& transaction, const wire::Tombstone& tombstone, const wire::Exclusion& exclusion,
                     const ImageObserver& observe_image) {
  if (uint64_t(exclusion.time_us()) > tombstone.counter()) {
    return false;
  }
  for (const std::string& uid : tombstone.is_imported() ? list_erased_uids(exclusion) : std::set<std::string>()) {
    observe_image(wire::Tombstone::ERASED_IMAGE, exclusion.identifiers().patient_id(), uid);
  }
  record_change(transaction, exclusion.identifiers());
  delete_exclusion(transaction, tombstone.id());
  return true;
}

bool names_request(const wire::Tombstone& tombstone) {
  const wire::Tombstone::Kind kind = tombstone.kind();
  return kind == wire::Tombstone::ERASED_REQUEST || kind == wire::Tombstone::CANCELLED_REQUEST ||
         kind == wire::Tombstone::DROPPED_REPORT || kind == wire::Tombstone::OUTDATED_REPORT;
}

}  // namespace

// A note that arrives again must still hold later images.
std::set<std::string> list_erased_uids(const wire::Exclusion& exclusion) {
  return exclusion.cause() == kRejectionNoteCause ? std::set<std::string>() : list_excluded_uids(exclusion);
}

size_t apply_tombstones(Transaction& transaction, std::span<const wire::Tombstone> tombstones,
                        const ImageObserver& observe_image) {
  std::multimap<std::string, const wire::Tombstone*> request_tombstones;
  std::set<std::string> request_ids;
  std::vector<const wire::Tombstone*> exclusion_tombstones;
  std::vector<std::string> exclusion_ids;
  for (const wire::Tombstone& tombstone : tombstones) {
    if (names_request(tombstone)) {
      request_tombstones.emplace(*request_ids.insert(tombstone.id()).first, &tombstone);
    } else if (tombstone.kind() == wire::Tombstone::ERASED_EXCLUSION) {
      exclusion_tombstones.push_back(&tombstone);
      exclusion_ids.push_back(tombstone.id());
    }
  }
  size_t change_count = 0;
  for (RequestRow& row : lock_rows(transaction, request_ids)) {
    for (auto [position, end] = request_tombstones.equal_range(row.id); position != end; ++position) {
      change_count += size_t(apply_request_tombstone(transaction, *position->second, row, observe_image));
    }
  }
  const std::vector<std::optional<wire::Exclusion>> exclusions = load_exclusions(transaction, exclusion_ids);
  for (size_t index = 0; index < exclusions.size(); ++index) {
    if (const std::optional<wire::Exclusion>& exclusion = exclusions[index]) {
      change_count += size_t(erase_exclusion(transaction, *exclusion_tombstones[index], *exclusion, observe_image));
    }
  }
  return change_count;
}

}  // namespace twinfer::gateway
