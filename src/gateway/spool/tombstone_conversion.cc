#include "gateway/spool/tombstone_conversion.h"

#include "gateway/reconciliation/decision.h"
#include "gateway/spool/exclusion_table.h"
#include "gateway/spool/rejection_notes.h"
#include "gateway/spool/tombstone_effects.h"
#include "gateway/spool/tombstone_store.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kConvertedExclusionBatchSize = 256;

// The store has not read its file yet, which may be that of another spool.
void bind_stored_selections(Transaction& transaction) {
  TombstoneStore& store = transaction.get_tombstones();
  TombstoneBatch selections;
  for (const wire::Tombstone& selection : store.find_tombstones(wire::Tombstone::ERASED_SELECTION, "")) {
    if (selection.spool_id() == 0) {
      selections.push_back(bind_selection(selection, transaction.get_state().spool_id()));
    }
  }
  store.store_tombstones(transaction, selections);
}

// No earlier format records a release. But the note has held each report that was delivered after it.
void restore_releases(Transaction& transaction, const wire::Exclusion& note) {
  const auto follows_note = [&](const wire::Delivery& delivery) {
    return delivery.outcome() == wire::REPORT_OUTCOME_DELIVERED && delivery.end_time_us() > note.time_us();
  };
  for (RequestRow& row : load_study_rows(transaction, note.identifiers())) {
    // A later note has set `is_image_outdated`.
    if (row.stored && !row.stored->is_image_outdated() && !row.get_hold_cause() &&
        std::ranges::any_of(row.stored->deliveries(), follows_note)) {
      release_from_notes(transaction, row);
      save_row(transaction, row);
    }
  }
}

// Advances `last_id`. Returns whether the conversion is complete.
bool convert_next_exclusions(Transaction& transaction, std::string& last_id) {
  if (transaction.get_state().has_converted_tombstones()) {
    return true;
  }
  const std::vector<std::string> ids = transaction.query_ids(
      "SELECT id FROM exclusions WHERE id > ?1 ORDER BY id LIMIT ?2", {last_id, kConvertedExclusionBatchSize});
  const std::vector<std::optional<wire::Exclusion>> exclusions = load_exclusions(transaction, ids);
  for (size_t index = 0; index < ids.size(); ++index) {
    const wire::Exclusion exclusion = exclusions[index].value_or(wire::Exclusion());
    if (exclusion.submission_count() == 0) {
      store_damaged_note_tombstones(transaction, ids[index]);
    } else if (exclusion.cause() == kRejectionNoteCause) {
      store_note_tombstones(transaction, exclusion);
      restore_releases(transaction, exclusion);
    }
  }
  if (ids.size() == kConvertedExclusionBatchSize) {
    last_id = ids.back();
    return false;
  }
  bind_stored_selections(transaction);
  transaction.get_mutable_state().set_has_converted_tombstones(true);
  return true;
}

}  // namespace

Status convert_to_tombstones(SpoolDatabase& database) {
  std::string last_id(1, '\0');
  for (bool is_complete = false; !is_complete;) {
    TWINFER_RETURN_IF_ERROR(database.run_write([&](Transaction& transaction) {
      is_complete = convert_next_exclusions(transaction, last_id);
      return Status();
    }));
  }
  return {};
}

}  // namespace twinfer::gateway
