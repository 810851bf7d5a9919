#include "gateway/spool/exclusion_table.h"

#include "gateway/spool/identifier_index.h"
#include "imaging/dicom_attributes.h"

namespace twinfer::gateway {
namespace {

constexpr uint64_t kMaxExpiredExclusionCount = 250;
// Above the size of a study of radiographs. Each image of a larger one rewrites the list.
constexpr int kMaxEarlierImageCount = 32;

std::string compute_exclusion_id(Transaction& transaction, const wire::Exclusion& exclusion) {
  const wire::ImageIdentifiers& image = exclusion.identifiers();
  std::string text = "exclusion";
  for (const std::string& part : {image.patient_id(), image.issuer_of_patient_id(), image.study_instance_uid(),
                                  image.accession_number(), exclusion.model_name(), exclusion.cause()}) {
    text += fmt::format(":{}:{}", part.size(), part);
  }
  return transaction.get_key().compute_keyed_digest(text + image.patient_digest());
}

// `row` starts with the id and the record.
std::optional<wire::Exclusion> open_exclusion(Transaction& transaction, const SqlRow& row) {
  const auto serialized = transaction.get_key().open_value("exclusions", row[0].bytes, row[1].bytes);
  wire::Exclusion exclusion;
  return serialized && exclusion.ParseFromString(*serialized) ? std::optional(exclusion) : std::nullopt;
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
  merge_ids(previous.rejected_uids(), *exclusion.mutable_rejected_uids());
  if (exclusion.rejected_uids_size() > kMaxEarlierImageCount) {
    exclusion.clear_rejected_uids();
    exclusion.add_rejected_uids(imaging::kAllInstances);
  }
  merge_ids(previous.withdrawn_ids(), *exclusion.mutable_withdrawn_ids());
  merge_ids(previous.held_ids(), *exclusion.mutable_held_ids());
}

}  // namespace

bool may_omit_images(const wire::Exclusion& exclusion) {
  const int earlier_count = exclusion.earlier_sop_instance_uids_size();
  const bool is_format3 = !exclusion.has_is_temporary();  // It kept only the last UID.
  return (is_format3 || earlier_count == kMaxEarlierImageCount) &&
         exclusion.submission_count() > uint64_t(earlier_count) + 1;
}

void store_exclusion(Transaction& transaction, wire::Exclusion exclusion) {
  const std::string id = compute_exclusion_id(transaction, exclusion);
  const std::optional<wire::Exclusion> previous = load_exclusions(transaction, std::span(&id, 1))[0];
  if (!previous) {
    transaction.add_counters({.exclusion_count = 1});
    index_identifiers(transaction, id, exclusion.identifiers());
  }
  if (exclusion.submission_count() == 0) {
    exclusion.set_submission_count(1);
    exclusion.set_time_us(transaction.get_state().database_time_us());
  }
  if (previous && previous->submission_count() > 0) {
    exclusion.set_submission_count(exclusion.submission_count() + previous->submission_count());
    add_earlier_images(*previous, exclusion);
  }
  transaction.execute_statement(
      "INSERT INTO exclusions VALUES (?1, ?2, ?3, ?4) ON CONFLICT (id) DO UPDATE SET time_us = ?3, record = ?4",
      {id, transaction.get_state().exclusion_count(), transaction.get_clock_us(),
       transaction.get_key().seal_value("exclusions", id, exclusion.SerializeAsString())});
}

std::vector<std::optional<wire::Exclusion>> load_exclusions(Transaction& transaction,
                                                            std::span<const std::string> ids) {
  std::vector<SqlRows> results(ids.size());
  for (size_t index = 0; index < ids.size(); ++index) {
    transaction.send_query(results[index], "SELECT id, record FROM exclusions WHERE id = ?1", {ids[index]});
  }
  transaction.receive_rows();
  std::vector<std::optional<wire::Exclusion>> exclusions(ids.size());
  for (size_t index = 0; index < ids.size(); ++index) {
    for (const SqlRow& row : results[index]) {
      exclusions[index] = open_exclusion(transaction, row).value_or(wire::Exclusion());
    }
  }
  return exclusions;
}

std::vector<wire::Exclusion> list_later_exclusions(Transaction& transaction, uint64_t clock_us) {
  std::vector<wire::Exclusion> exclusions;
  for (const SqlRow& row :
       transaction.query_rows("SELECT id, record FROM exclusions WHERE time_us >= ?1", {clock_us})) {
    if (std::optional<wire::Exclusion> exclusion = open_exclusion(transaction, row)) {
      exclusions.push_back(*std::move(exclusion));
    }
  }
  return exclusions;
}

std::vector<ExclusionRow> list_exclusion_rows(Transaction& transaction, uint64_t after_number, size_t max_count) {
  std::vector<ExclusionRow> rows;
  for (const SqlRow& row :
       transaction.query_rows("SELECT id, record, number FROM exclusions WHERE number > ?1 ORDER BY number LIMIT ?2",
                              {after_number, max_count})) {
    rows.push_back({row[0].bytes, row[2].integer, open_exclusion(transaction, row)});
  }
  return rows;
}

void delete_exclusion(Transaction& transaction, const std::string& id) {
  transaction.execute_statement("DELETE FROM exclusions WHERE id = ?1", {id});
  delete_indexed_id(transaction, id);
}

void delete_expired_exclusions(Transaction& transaction, Duration retention) {
  // A difference that wraps around is bound as a negative integer.
  for (const std::string& id : transaction.query_ids(
           "SELECT id FROM exclusions WHERE time_us < ?1 UNION ALL SELECT id FROM exclusions WHERE number <= ?2 "
           "LIMIT ?3",
           {transaction.get_clock_us() - to_microseconds(retention),
            transaction.get_state().exclusion_count() - kMaxExclusionCount, kMaxExpiredExclusionCount})) {
    delete_exclusion(transaction, id);
  }
}

}  // namespace twinfer::gateway
