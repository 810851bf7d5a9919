#include "gateway/spool/identifier_index.h"

#include <set>

#include "imaging/dicom_attributes.h"

namespace twinfer::gateway {
namespace {

constexpr uint64_t kMaxExpiredCount = 250;
// Above the size of a study of radiographs. Each image of a larger one rewrites the list.
constexpr int kMaxEarlierImageCount = 32;
constexpr const char* kInsertStatement = "INSERT INTO identifiers VALUES (?1, ?2) ON CONFLICT DO NOTHING";

std::string compute_identifier_digest(Transaction& transaction, IdentifierKind kind, std::string_view value) {
  return transaction.get_key().compute_keyed_digest(fmt::format("identifier:{}:{}", int(kind), value));
}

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
                                   fmt::format("{}\\{}\\{}", uid, study.study_instance_uid(), study.patient_id()));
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
  std::set<std::string> rejected_uids(previous.rejected_uids().begin(), previous.rejected_uids().end());
  rejected_uids.insert(exclusion.rejected_uids().begin(), exclusion.rejected_uids().end());
  if (std::ssize(rejected_uids) > kMaxEarlierImageCount) {
    rejected_uids = {imaging::kAllInstances};
  }
  exclusion.mutable_rejected_uids()->Assign(rejected_uids.begin(), rejected_uids.end());
}

}  // namespace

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

// Without an acquisition time, the new value is the input's checksum.
void reindex_acquisition(Transaction& transaction, const std::string& id, const wire::SpooledRequest& stored) {
  const std::string& time = stored.origin().identifiers().acquisition_time();
  transaction.execute_statement("UPDATE identifiers SET digest = ?3 WHERE digest = ?1 AND id = ?2",
                                {compute_identifier_digest(transaction, IdentifierKind::kAcquisitionTime, time), id,
                                 compute_identifier_digest(transaction, IdentifierKind::kFormerAcquisitionTime,
                                                           time.empty() ? stored.input_checksum() : time)});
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
  return transaction.get_state().exclusion_count() > 0 &&
         !transaction
              .query_rows("SELECT 1 FROM identifiers WHERE digest IN (?1, ?2) LIMIT 1",
                          {compute_rejection_digest(transaction, image, image.sop_instance_uid()),
                           compute_rejection_digest(transaction, image, imaging::kAllInstances)})
              .empty();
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
