#include "gateway/spool/identifier_index.h"

#include <set>

#include "gateway/spool/request_rows.h"
#include "gateway/spool/same_acquisition.h"
#include "imaging/dicom_attributes.h"

namespace twinfer::gateway {
namespace {

constexpr uint64_t kMaxExpiredCount = 250;
// Above the size of a study of radiographs. Each image of a larger one rewrites the list.
constexpr int kMaxEarlierImageCount = 32;
constexpr const char* kInsertStatement = "INSERT INTO identifiers VALUES (?1, ?2) ON CONFLICT DO NOTHING";

std::string compute_exclusion_id(Transaction& transaction, const wire::Exclusion& exclusion) {
  const wire::ImageIdentifiers& image = exclusion.identifiers();
  std::string text = "exclusion";
  for (const std::string& part : {image.patient_id(), image.issuer_of_patient_id(), image.study_instance_uid(),
                                  image.accession_number(), exclusion.model_name(), exclusion.cause()}) {
    text += fmt::format(":{}:{}", part.size(), part);
  }
  return transaction.get_key().compute_keyed_digest(text + image.patient_digest());
}

std::string compute_rejection_digest(Transaction& transaction, const wire::ImageIdentifiers& study,
                                     std::string_view uid) {
  return compute_identifier_digest(transaction, IdentifierKind::kRejectedInstance,
                                   fmt::format("{}\\{}", uid, study.study_instance_uid()));
}

// Whether a request shows that `note` names the patient of the rejected images, and not the corrected one.
bool names_former_patient(Transaction& transaction, const wire::Exclusion& note, const wire::ImageIdentifiers& image) {
  const bool lists_all_instances = std::ranges::count(note.rejected_uids(), imaging::kAllInstances) > 0;
  std::map<int64_t, bool> has_notes_patient_by_time;  // Of the instance's requests.
  for (const std::string& id :
       list_indexed_ids(transaction, IdentifierKind::kStudyInstanceUid, image.study_instance_uid(), "", INT32_MAX)) {
    const Result<wire::SpooledRequest> stored = load_request(transaction, id);
    if (!stored.is_ok()) {
      continue;
    }
    const bool has_same_instance = stored->origin().identifiers().sop_instance_uid() == image.sop_instance_uid();
    const bool has_notes_patient = stored->origin().identifiers().patient_id() == note.identifiers().patient_id() &&
                                   has_other_patient(stored->origin().identifiers(), image);
    if (has_notes_patient && (has_same_instance || lists_all_instances) &&
        stored->acceptance_time_us() <= note.time_us()) {
      return true;
    }
    if (has_same_instance) {
      has_notes_patient_by_time[stored->acceptance_time_us()] = has_notes_patient;
    }
  }
  return !has_notes_patient_by_time.empty() && has_notes_patient_by_time.begin()->second;
}

void merge_ids(const google::protobuf::RepeatedPtrField<std::string>& previous_ids,
               google::protobuf::RepeatedPtrField<std::string>& ids) {
  std::set<std::string> merged_ids(previous_ids.begin(), previous_ids.end());
  merged_ids.insert(ids.begin(), ids.end());
  ids.Assign(merged_ids.begin(), merged_ids.end());
}

void add_earlier_images(const wire::Exclusion& previous, wire::Exclusion& exclusion) {
  auto uids = previous.earlier_sop_instance_uids();
  *uids.Add() = previous.identifiers().sop_instance_uid();
  auto& earlier_uids = *exclusion.mutable_earlier_sop_instance_uids();
  for (const std::string& uid : uids) {
    if (uid != exclusion.identifiers().sop_instance_uid() && std::ranges::count(earlier_uids, uid) == 0) {
      *earlier_uids.Add() = uid;
    }
  }
  earlier_uids.DeleteSubrange(0, std::max(earlier_uids.size() - kMaxEarlierImageCount, 0));
  auto pictures = previous.pictures();
  pictures.MergeFrom(exclusion.pictures());
  pictures.DeleteSubrange(0, std::max(pictures.size() - kMaxEarlierImageCount, 0));
  *exclusion.mutable_pictures() = std::move(pictures);
  merge_ids(previous.rejected_uids(), *exclusion.mutable_rejected_uids());
  if (exclusion.rejected_uids_size() > kMaxEarlierImageCount) {
    exclusion.clear_rejected_uids();
    exclusion.add_rejected_uids(imaging::kAllInstances);
  }
  merge_ids(previous.withdrawn_ids(), *exclusion.mutable_withdrawn_ids());
  merge_ids(previous.held_ids(), *exclusion.mutable_held_ids());
}

}  // namespace

std::string compute_identifier_digest(Transaction& transaction, IdentifierKind kind, std::string_view value) {
  return transaction.get_key().compute_keyed_digest(fmt::format("identifier:{}:{}", int(kind), value));
}

void index_identifiers(Transaction& transaction, const std::string& id, const wire::ImageIdentifiers& identifiers) {
  for (const auto& [kind, value] : {std::pair(IdentifierKind::kPatientId, identifiers.patient_id()),
                                    {IdentifierKind::kStudyInstanceUid, identifiers.study_instance_uid()},
                                    {IdentifierKind::kAccessionNumber, identifiers.accession_number()}}) {
    if (!value.empty()) {
      transaction.execute_statement(kInsertStatement, {compute_identifier_digest(transaction, kind, value), id});
    }
  }
}

void index_acquisition(Transaction& transaction, const std::string& id, const wire::ImageIdentifiers& identifiers) {
  if (!identifiers.is_anonymized()) {
    transaction.execute_statement(
        kInsertStatement,
        {compute_identifier_digest(transaction, IdentifierKind::kAcquisitionTime, identifiers.acquisition_time()), id});
  }
}

void index_former_acquisitions(Transaction& transaction) {
  if (!transaction.get_state().has_acquisition_index()) {
    transaction.get_state().set_has_acquisition_index(true);
    const SqlRows rows = transaction.query_rows("SELECT request_id FROM reports");
    transaction.get_state().set_has_former_sketches(
        rows.empty() &&
        (transaction.get_connection().is_shared() || !transaction.get_connection().has_table("format1_requests")));
    for (const SqlRow& row : rows) {
      index_acquisition(transaction, row[0].bytes, {});
    }
  }
}

// Without an acquisition time and a sketch, only an equal input can match, so the new value is the input's checksum.
void reindex_acquisition(Transaction& transaction, const std::string& id, const wire::SpooledRequest& stored) {
  const std::string& time = stored.origin().identifiers().acquisition_time();
  const bool uses_checksum = time.empty() && stored.picture_sketch().empty() && stored.former_sketch().empty();
  transaction.execute_statement("UPDATE identifiers SET digest = ?3 WHERE digest = ?1 AND id = ?2",
                                {compute_identifier_digest(transaction, IdentifierKind::kAcquisitionTime, time), id,
                                 compute_identifier_digest(transaction, IdentifierKind::kFormerAcquisitionTime,
                                                           uses_checksum ? stored.input_checksum() : time)});
}

std::vector<std::string> list_indexed_ids(Transaction& transaction, IdentifierKind kind, std::string_view value,
                                          const std::string& after_id, size_t max_count) {
  std::vector<std::string> ids;
  for (const SqlRow& row :
       transaction.query_rows("SELECT id FROM identifiers WHERE digest = ?1 AND id > ?2 ORDER BY id LIMIT ?3",
                              {compute_identifier_digest(transaction, kind, value),
                               std::max(after_id, std::string(1, '\0')), max_count})) {
    ids.push_back(row[0].bytes);
  }
  return ids;
}

void store_exclusion(Transaction& transaction, wire::Exclusion exclusion) {
  wire::SpoolState& state = transaction.get_state();
  const std::string id = compute_exclusion_id(transaction, exclusion);
  const SqlRows rows = transaction.query_rows("SELECT record FROM exclusions WHERE id = ?1", {id});
  const auto previous = rows.empty() ? std::nullopt : open_exclusion(transaction, id, rows[0][0].bytes);
  if (rows.empty()) {
    state.set_exclusion_count(state.exclusion_count() + 1);
    index_identifiers(transaction, id, exclusion.identifiers());
  }
  if (exclusion.cause() == kRejectionNoteCause) {  // So that the watermark shows a restore that loses the note.
    transaction.allocate_event_number();
  }
  if (exclusion.submission_count() == 0) {
    exclusion.set_submission_count(1);
    exclusion.set_time_us(state.database_time_us());
  }
  if (previous) {
    exclusion.set_submission_count(exclusion.submission_count() + previous->submission_count());
    add_earlier_images(*previous, exclusion);
  }
  for (const std::string& uid : exclusion.rejected_uids()) {
    transaction.execute_statement(kInsertStatement,
                                  {compute_rejection_digest(transaction, exclusion.identifiers(), uid), id});
  }
  transaction.execute_statement(
      "INSERT INTO exclusions VALUES (?1, ?2, ?3, ?4) ON CONFLICT (id) DO UPDATE SET time_us = ?3, record = ?4",
      {id, state.exclusion_count(), transaction.get_clock_us(),
       transaction.get_key().seal_value("exclusions", id, exclusion.SerializeAsString())});
}

bool is_rejected_instance(Transaction& transaction, const wire::ImageIdentifiers& image) {
  if (transaction.get_state().exclusion_count() == 0) {
    return false;
  }
  const SqlRows rows = transaction.query_rows(
      "SELECT id, record FROM exclusions WHERE id IN (SELECT id FROM identifiers WHERE digest IN (?1, ?2))",
      {compute_rejection_digest(transaction, image, image.sop_instance_uid()),
       compute_rejection_digest(transaction, image, imaging::kAllInstances)});
  return std::ranges::any_of(rows, [&](const SqlRow& row) {
    const std::optional<wire::Exclusion> note = open_exclusion(transaction, row[0].bytes, row[1].bytes);
    return !note || !has_other_patient(note->identifiers(), image) || !names_former_patient(transaction, *note, image);
  });
}

std::optional<wire::Exclusion> open_exclusion(Transaction& transaction, const std::string& id,
                                              std::string_view sealed) {
  const std::optional<std::string> serialized = transaction.get_key().open_value("exclusions", id, sealed);
  wire::Exclusion exclusion;
  return serialized && exclusion.ParseFromString(*serialized) ? std::optional(exclusion) : std::nullopt;
}

void delete_exclusion(Transaction& transaction, const std::string& id) {
  transaction.execute_statement("DELETE FROM exclusions WHERE id = ?1", {id});
  transaction.execute_statement("DELETE FROM identifiers WHERE id = ?1", {id});
}

void delete_expired_exclusions(Transaction& transaction, Duration retention) {
  // A difference that wraps around is bound as a negative integer.
  for (const SqlRow& row :
       transaction.query_rows("SELECT id FROM exclusions WHERE time_us < ?1 UNION ALL SELECT id FROM exclusions WHERE "
                              "number <= ?2 LIMIT ?3",
                              {transaction.get_clock_us() - to_microseconds(retention),
                               transaction.get_state().exclusion_count() - kMaxExclusionCount, kMaxExpiredCount})) {
    delete_exclusion(transaction, row[0].bytes);
  }
}

}  // namespace twinfer::gateway
