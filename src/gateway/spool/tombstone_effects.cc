#include "gateway/spool/tombstone_effects.h"

#include "gateway/core/image_identifiers.h"
#include "gateway/spool/exclusion_table.h"
#include "gateway/spool/identifier_index.h"
#include "gateway/spool/recent_changes.h"
#include "gateway/spool/request_changes.h"
#include "gateway/spool/row_batches.h"
#include "gateway/spool/tombstone_store.h"

namespace twinfer::gateway {
namespace {

bool apply_request_tombstone(Transaction& transaction, const wire::Tombstone& tombstone, RequestRow& row,
                             bool is_command, const ImageObserver& observe_image) {
  if (tombstone.is_imported() && row.stored) {
    observe_image(tombstone.kind() == wire::Tombstone::ERASED_REQUEST ? wire::Tombstone::ERASED_IMAGE
                                                                      : wire::Tombstone::CANCELLED_IMAGE,
                  row.get_image().patient_id(), row.get_image().sop_instance_uid());
  }
  const bool is_final = is_command || (tombstone.kind() == wire::Tombstone::ERASED_REQUEST && row.stored &&
                                       !transaction.get_tombstones().check_request(*row.stored).is_ok());
  return !reconcile_rows(transaction, TombstoneEvent{tombstone, is_final}, std::span(&row, 1)).actions.empty();
}

bool drop_delivery(Transaction& transaction, const std::string& destination, RequestRow& row) {
  if (!row.reports.contains(destination)) {
    return false;
  }
  end_delivery(transaction, row, destination, ReportState::kDropped);
  save_row(transaction, row);
  return true;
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

void append_selected_erasures(Transaction& transaction, const wire::Tombstone& selection,
                              std::vector<wire::Tombstone>& erasures) {
  const auto is_selected = [&](const wire::ImageIdentifiers& image) {
    return selection.id().starts_with(compute_selection_id(transaction, selection.cause(), std::nullopt)) ||
           selection.id().starts_with(compute_selection_id(transaction, selection.cause(),
                                                           normalize_identifier(image.issuer_of_patient_id())));
  };
  // A moved request keeps the acceptance time of its former spool.
  const auto precedes_search = [&](const RequestRow& row) {
    return uint64_t(row.stored->acceptance_time_us()) < selection.counter() &&
           (row.stored->move_id() == 0 || row.event_number <= selection.event_count());
  };
  std::vector<std::string> ids =
      transaction.query_ids("SELECT id FROM identifiers WHERE digest = ?1", {selection.cause()});
  const std::vector<std::optional<wire::Exclusion>> exclusions = load_exclusions(transaction, ids);
  for (size_t index = 0; index < ids.size(); ++index) {
    if (const auto& exclusion = exclusions[index]; exclusion && is_selected(exclusion->identifiers())) {
      erasures.push_back(create_tombstone(wire::Tombstone::ERASED_EXCLUSION, ids[index], selection.counter()));
    }
  }
  std::set<std::string> erased_ids;
  // As in a search, the later rounds have the requests that a match supersedes.
  for (bool is_first_round = true; !ids.empty(); is_first_round = false) {
    for (const RequestRow& row : RowRange(transaction, std::exchange(ids, {}))) {
      if (row.stored && precedes_search(row) && (!is_first_round || is_selected(row.get_image())) &&
          erased_ids.insert(row.id).second) {
        erasures.push_back(create_tombstone(wire::Tombstone::ERASED_REQUEST, row.id));
        ids.insert(ids.end(), row.stored->superseded_ids().begin(), row.stored->superseded_ids().end());
      }
    }
  }
}

}  // namespace

std::vector<wire::Tombstone> list_selected_erasures(Transaction& transaction,
                                                    std::span<const wire::Tombstone> tombstones) {
  std::vector<wire::Tombstone> erasures;
  for (const wire::Tombstone& tombstone : tombstones) {
    if (tombstone.kind() == wire::Tombstone::ERASED_SELECTION &&
        tombstone.spool_id() == transaction.get_state().spool_id()) {
      append_selected_erasures(transaction, tombstone, erasures);
    }
  }
  return erasures;
}

std::vector<wire::Tombstone> list_refused_exclusions(Transaction& transaction) {
  constexpr size_t kExclusionPageSize = 512;
  std::vector<wire::Tombstone> erasures;
  for (std::vector<ExclusionRow> rows;
       !(rows = list_exclusion_rows(transaction, rows.empty() ? 0 : rows.back().number, kExclusionPageSize)).empty();) {
    for (const ExclusionRow& row : rows) {
      wire::Exclusion exclusion = row.exclusion.value_or(wire::Exclusion());
      const std::set<std::string> uids = list_erased_uids(exclusion);
      const auto is_erased = [&](const std::string& uid) {
        exclusion.mutable_identifiers()->set_sop_instance_uid(uid);
        return !transaction.get_tombstones().check_image(exclusion.identifiers()).is_ok();
      };
      if (!uids.empty() && std::ranges::all_of(uids, is_erased)) {
        erasures.push_back(create_tombstone(wire::Tombstone::ERASED_EXCLUSION, row.id, exclusion.time_us()));
      }
    }
  }
  return erasures;
}

wire::Tombstone bind_selection(wire::Tombstone selection, uint64_t spool_id) {
  selection.set_id(fmt::format("{}{:016x}", selection.id(), spool_id));
  selection.set_spool_id(spool_id);
  return selection;
}

std::string get_erased_uid(const wire::SpooledRequest& request) {
  const wire::ImageIdentifiers& image = request.origin().identifiers();
  if (!image.sop_instance_uid().empty() || image.patient_id().empty() || request.input_checksum().empty()) {
    return image.sop_instance_uid();
  }
  return fmt::format("{:02x}", fmt::join(model::view_as_bytes(request.input_checksum()), ""));
}

std::set<std::string> list_erased_uids(const wire::Exclusion& exclusion) {
  if (exclusion.cause() == kRejectionNoteCause) {  // A note that arrives again must still hold later images.
    return {};
  }
  std::set<std::string> uids = list_excluded_uids(exclusion);
  if (may_omit_images(exclusion)) {
    uids.insert(get_study_wildcard(exclusion.identifiers()));
  }
  return uids;
}

size_t apply_tombstones(Transaction& transaction, std::span<const wire::Tombstone> tombstones, bool is_command,
                        const ImageObserver& observe_image) {
  std::multimap<std::string, const wire::Tombstone*> request_tombstones;
  std::set<std::string> request_ids;
  std::vector<const wire::Tombstone*> exclusion_tombstones;
  std::vector<std::string> exclusion_ids;
  for (const wire::Tombstone& tombstone : tombstones) {
    if (names_request(tombstone)) {
      request_tombstones.emplace(*request_ids.insert(tombstone.id()).first, &tombstone);
    } else if (tombstone.kind() == wire::Tombstone::DROPPED_DELIVERY) {
      const std::string request_id = tombstone.id().substr(0, tombstone.id().size() - tombstone.cause().size());
      request_tombstones.emplace(*request_ids.insert(request_id).first, &tombstone);
    } else if (tombstone.kind() == wire::Tombstone::ERASED_EXCLUSION) {
      exclusion_tombstones.push_back(&tombstone);
      exclusion_ids.push_back(tombstone.id());
    }
  }
  size_t change_count = 0;
  TWINFER_CHECK(transaction.is_exclusive());
  for (RequestRow& row : RowRange(transaction, std::vector(request_ids.begin(), request_ids.end()))) {
    for (auto [position, end] = request_tombstones.equal_range(row.id); position != end; ++position) {
      const wire::Tombstone& tombstone = *position->second;
      change_count += size_t(tombstone.kind() == wire::Tombstone::DROPPED_DELIVERY
                                 ? drop_delivery(transaction, tombstone.cause(), row)
                                 : apply_request_tombstone(transaction, tombstone, row, is_command, observe_image));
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
