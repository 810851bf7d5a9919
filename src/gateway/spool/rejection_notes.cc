// The id of a REJECTION_NOTE is the digest of a study and a listed UID, followed by that of the note's own UID and
// patient. The id of a REJECTED_ORIGINAL is such an id, followed by the digest of the original's patient.
#include "gateway/spool/rejection_notes.h"

#include <absl/strings/str_join.h>

#include "gateway/reconciliation/decision.h"
#include "gateway/spool/identifier_index.h"
#include "gateway/spool/patient_digests.h"
#include "gateway/spool/tombstone_store.h"
#include "imaging/dicom_attributes.h"

namespace twinfer::gateway {
namespace {

// A REJECTION_NOTE, with the key of its digests.
struct KeyedNote {
  wire::Tombstone tombstone;
  std::string digest_key;

  std::string compute_digest(std::string_view field_name, const std::string& value) const {
    return compute_field_digest(digest_key, field_name, value);
  }
  std::string compute_instance_digest(const wire::ImageIdentifiers& study, std::string_view uid) const {
    return compute_digest("instance", fmt::format("{}\\{}", uid, study.study_instance_uid()));
  }
  // `id_prefix` precedes the digest of `note_uid` and of the patient of `image`.
  wire::Tombstone create_patient_tombstone(wire::Tombstone::Kind kind, const std::string& id_prefix,
                                           const wire::ImageIdentifiers& image,
                                           const std::string& note_uid = "") const {
    const wire::ImageIdentifiers patient = compute_patient_digests(digest_key, image);
    wire::Tombstone result =
        create_tombstone(kind, id_prefix + compute_digest("patient", note_uid + "\\" + patient.SerializeAsString()));
    *result.mutable_patient() = patient;
    return result;
  }
  // The note's id if it listed only `image`.
  std::string compute_single_image_id(const wire::ImageIdentifiers& image) const {
    return compute_instance_digest(image, image.sop_instance_uid()) +
           tombstone.id().substr(SpoolKey::kKeyedDigestBytes);
  }
};

std::vector<KeyedNote> list_notes(Transaction& transaction, const wire::ImageIdentifiers& image) {
  const TombstoneStore& store = transaction.get_tombstones();
  std::vector<KeyedNote> notes;
  if (image.sop_instance_uid().empty() || !store.contains_kind(wire::Tombstone::REJECTION_NOTE)) {
    return notes;
  }
  const auto add_notes = [&](const std::string& digest_key, const std::string& id_prefix) {
    for (wire::Tombstone& tombstone : store.find_tombstones(wire::Tombstone::REJECTION_NOTE, id_prefix)) {
      notes.push_back({std::move(tombstone), digest_key});
    }
  };
  for (const std::string_view uid : std::array<std::string_view, 2>{image.sop_instance_uid(), imaging::kAllInstances}) {
    for (const std::string& digest_key : store.list_digest_keys()) {
      add_notes(digest_key, KeyedNote{.digest_key = digest_key}.compute_instance_digest(image, uid));
    }
    add_notes(store.get_digest_key(),  // See store_damaged_note_tombstones().
              compute_identifier_digest(transaction, IdentifierKind::kRejectedInstance,
                                        fmt::format("{}\\{}", uid, image.study_instance_uid())));
  }
  return notes;
}

// The listed requests of `study_rows` with the note's Patient ID that precede the note, or are their image's first.
TombstoneMap derive_originals(const KeyedNote& note, std::span<const RequestRow> study_rows) {
  const auto get_order = [](const RequestRow& row) {
    return std::pair(row.stored->acceptance_time_us(), row.event_number);
  };
  TombstoneMap originals;
  for (const RequestRow& row : study_rows) {
    const wire::ImageIdentifiers& image = row.get_image();
    if (!row.stored || !note.tombstone.has_patient() ||
        compute_patient_digests(note.digest_key, image).patient_id() != note.tombstone.patient().patient_id() ||
        (note.tombstone.id() != note.compute_single_image_id(image) &&
         !note.tombstone.id().starts_with(note.compute_instance_digest(image, imaging::kAllInstances)))) {
      continue;
    }
    const bool precedes_note = uint64_t(row.stored->acceptance_time_us()) <= note.tombstone.counter();
    if (precedes_note || std::ranges::none_of(study_rows, [&](const RequestRow& other) {
          return other.stored && other.get_image().sop_instance_uid() == image.sop_instance_uid() &&
                 get_order(other) < get_order(row);
        })) {
      merge_tombstone(originals, note.create_patient_tombstone(
                                     wire::Tombstone::REJECTED_ORIGINAL,
                                     precedes_note ? note.tombstone.id() : note.compute_single_image_id(image), image));
    }
  }
  return originals;
}

// The tombstones' ids.
std::vector<std::string> list_rejecting_notes(Transaction& transaction, const wire::ImageIdentifiers& image) {
  std::vector<std::string> ids;
  std::optional<std::vector<RequestRow>> study_rows;
  const auto is_corrected_image = [&](const KeyedNote& note) {
    const wire::ImageIdentifiers patient = compute_patient_digests(note.digest_key, image);
    if (!note.tombstone.has_patient() || !has_other_patient(note.tombstone.patient(), patient)) {
      return false;
    }
    if (!study_rows) {
      study_rows = load_study_rows(transaction, image);
    }
    // The rows may have come from another spool than the note, or another gateway has just stored them.
    TombstoneMap originals = derive_originals(note, *study_rows);
    const std::set<std::string> id_prefixes = {note.tombstone.id(), note.compute_single_image_id(image)};
    for (const std::string& prefix : id_prefixes) {
      for (const auto& original :
           transaction.get_tombstones().find_tombstones(wire::Tombstone::REJECTED_ORIGINAL, prefix)) {
        merge_tombstone(originals, original);
      }
    }
    return std::ranges::any_of(originals, [&](const auto& entry) {
      return id_prefixes.contains(entry.second.id().substr(0, note.tombstone.id().size())) &&
             has_other_patient(entry.second.patient(), patient);
    });
  };
  for (const KeyedNote& note : list_notes(transaction, image)) {
    if (!is_corrected_image(note)) {
      ids.push_back(note.tombstone.id());
    }
  }
  return ids;
}

void store_unknown_tombstones(Transaction& transaction, const TombstoneMap& tombstones) {
  TombstoneStore& store = transaction.get_tombstones();
  TombstoneBatch batch;
  for (const auto& entry : tombstones) {
    if (std::ranges::none_of(store.find_tombstones(entry.second.kind(), entry.second.id()),
                             [&](const wire::Tombstone& known) { return covers_tombstone(known, entry.second); })) {
      batch.push_back(entry.second);
    }
  }
  store.store_tombstones(transaction, batch);
}

}  // namespace

std::vector<RequestRow> load_study_rows(Transaction& transaction, const wire::ImageIdentifiers& image) {
  return load_rows(transaction,
                   list_indexed_ids(transaction, IdentifierKind::kStudyInstanceUid, image.study_instance_uid()));
}

void abbreviate_rejected_uids(wire::Exclusion& note) {
  constexpr size_t kMaxListByteCount = 1024;
  if (absl::StrJoin(note.rejected_uids(), "\\").size() > kMaxListByteCount) {
    note.clear_rejected_uids();
    note.add_rejected_uids(imaging::kAllInstances);
  }
}

bool store_note_tombstones(Transaction& transaction, const wire::Exclusion& note) {
  const TombstoneStore& store = transaction.get_tombstones();
  const wire::ImageIdentifiers& study = note.identifiers();
  const std::vector<RequestRow> study_rows = load_study_rows(transaction, study);
  TombstoneMap tombstones;
  bool is_duplicate = !note.rejected_uids().empty();
  for (const std::string& uid : note.rejected_uids()) {
    const auto create_entry = [&](const std::string& digest_key) {
      KeyedNote entry = {.digest_key = digest_key};
      entry.tombstone = entry.create_patient_tombstone(
          wire::Tombstone::REJECTION_NOTE, entry.compute_instance_digest(study, uid), study, study.sop_instance_uid());
      return entry;
    };
    if (std::ranges::any_of(store.list_digest_keys(), [&](const std::string& digest_key) {
          return !store.find_tombstones(wire::Tombstone::REJECTION_NOTE, create_entry(digest_key).tombstone.id())
                      .empty();
        })) {
      continue;
    }
    KeyedNote entry = create_entry(store.get_digest_key());
    is_duplicate = false;
    entry.tombstone.set_counter(note.time_us());
    if (note.submission_count() <= 1) {  // A converted exclusion of several notes has only the last one's UID.
      entry.tombstone.mutable_patient()->set_sop_instance_uid(entry.compute_digest("UID", study.sop_instance_uid()));
    }
    merge_tombstone(tombstones, entry.tombstone);
    tombstones.merge(derive_originals(entry, study_rows));
    // An erasure shows that the note's patient had the image, as the erased request did.
    if (!store.check_image(study.patient_id(), uid).is_ok()) {
      merge_tombstone(tombstones,
                      entry.create_patient_tombstone(wire::Tombstone::REJECTED_ORIGINAL, entry.tombstone.id(), study));
    }
  }
  store_unknown_tombstones(transaction, tombstones);
  return is_duplicate;
}

// The row's digests in the table `identifiers` include those of its listed images. No lookup meets the others.
void store_damaged_note_tombstones(Transaction& transaction, const std::string& exclusion_id) {
  TombstoneMap tombstones;
  for (const std::string& digest :
       transaction.query_ids("SELECT digest FROM identifiers WHERE id = ?1", {exclusion_id})) {
    merge_tombstone(tombstones, create_tombstone(wire::Tombstone::REJECTION_NOTE, digest));
  }
  store_unknown_tombstones(transaction, tombstones);
}

bool store_rejected_originals(Transaction& transaction, const wire::ImageIdentifiers& image) {
  const std::vector<KeyedNote> notes = list_notes(transaction, image);
  if (notes.empty()) {
    return false;
  }
  const std::vector<RequestRow> study_rows = load_study_rows(transaction, image);
  TombstoneMap originals;
  for (const KeyedNote& note : notes) {
    originals.merge(derive_originals(note, study_rows));
  }
  store_unknown_tombstones(transaction, originals);
  return true;
}

bool is_image_rejected(Transaction& transaction, const wire::ImageIdentifiers& image) {
  return !list_rejecting_notes(transaction, image).empty();
}

bool is_report_rejected(Transaction& transaction, const RequestRow& row) {
  return std::ranges::any_of(list_rejecting_notes(transaction, row.get_image()), [&](const std::string& note) {
    return std::ranges::count(row.stored.value().released_notes(), note) == 0;
  });
}

bool is_released_from_note(const TombstoneStore& store, const wire::SpooledRequest& request,
                           const std::string& note_uid) {
  for (const std::string& id : request.released_notes()) {
    for (const wire::Tombstone& note : store.find_tombstones(wire::Tombstone::REJECTION_NOTE, id)) {
      const std::string& digest = note.patient().sop_instance_uid();
      if (digest.empty() || std::ranges::any_of(store.list_digest_keys(), [&](const std::string& digest_key) {
            return KeyedNote{.digest_key = digest_key}.compute_digest("UID", note_uid) == digest;
          })) {
        return true;
      }
    }
  }
  return false;
}

void release_from_notes(Transaction& transaction, RequestRow& row) {
  if (row.stored) {
    const std::vector<std::string> notes = list_rejecting_notes(transaction, row.get_image());
    row.stored->mutable_released_notes()->Assign(notes.begin(), notes.end());
  }
}

}  // namespace twinfer::gateway
