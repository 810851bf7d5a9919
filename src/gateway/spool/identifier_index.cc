#include "gateway/spool/identifier_index.h"

#include "gateway/reconciliation/resend_key.h"

namespace twinfer::gateway {

bool has_mark(const wire::RecheckState& state, RecheckMark mark) {
  return mark == RecheckMark::kOrphaned    ? state.is_orphaned()
         : mark == RecheckMark::kMisfiled  ? state.alert() != wire::RecheckState::ALERT_NONE
         : mark == RecheckMark::kUnchecked ? !state.error_message().empty()
                                           : state.is_report_check_due();
}

std::string get_exposure_key(const wire::SpooledRequest& stored) {
  const wire::ImageIdentifiers& image = stored.origin().identifiers();
  const bool has_key = !stored.instance_digest().empty() && !image.is_anonymized() && !image.exposure_time().empty();
  return has_key ? image.exposure_time() + stored.input_checksum() : "";
}

std::string compute_identifier_digest(Transaction& transaction, IdentifierKind kind, std::string_view value) {
  return transaction.get_key().compute_keyed_digest(fmt::format("identifier:{}:{}", int(kind), value));
}

std::string compute_selection_id(Transaction& transaction, const std::string& identifier_digest,
                                 const std::optional<std::string>& issuer) {
  return transaction.get_key().compute_keyed_digest("selection:" + identifier_digest + (issuer ? ":" + *issuer : ""));
}

std::string compute_mark_digest(Transaction& transaction, RecheckMark mark) {
  return compute_identifier_digest(transaction, IdentifierKind::kRecheckMark, std::to_string(int(mark)));
}

void index_value(Transaction& transaction, const std::string& id, IdentifierKind kind, std::string_view value) {
  if (!value.empty()) {
    transaction.execute_statement("INSERT INTO identifiers VALUES (?1, ?2) ON CONFLICT DO NOTHING",
                                  {compute_identifier_digest(transaction, kind, value), id});
  }
}

void index_identifiers(Transaction& transaction, const std::string& id, const wire::ImageIdentifiers& identifiers) {
  index_value(transaction, id, IdentifierKind::kPatientId, identifiers.patient_id());
  index_value(transaction, id, IdentifierKind::kStudyInstanceUid, identifiers.study_instance_uid());
  index_value(transaction, id, IdentifierKind::kAccessionNumber, identifiers.accession_number());
}

void index_request(Transaction& transaction, const std::string& id, const wire::SpooledRequest& stored) {
  index_identifiers(transaction, id, stored.origin().identifiers());
  if (!stored.instance_digest().empty() && !stored.origin().identifiers().is_anonymized()) {
    index_value(transaction, id, IdentifierKind::kInputChecksum, stored.input_checksum());
  }
  index_value(transaction, id, IdentifierKind::kExposure, get_exposure_key(stored));
  update_recheck_marks(transaction, id, {}, stored.recheck());
  for (const wire::Delivery& delivery : stored.deliveries()) {
    index_value(transaction, id, IdentifierKind::kRetraction,
                delivery.retraction_mask() != 0 ? delivery.destination() : "");
  }
}

void update_recheck_marks(Transaction& transaction, const std::string& id, const wire::RecheckState& previous_state,
                          const wire::RecheckState& state) {
  for (const RecheckMark mark :
       {RecheckMark::kOrphaned, RecheckMark::kMisfiled, RecheckMark::kUnchecked, RecheckMark::kReportCheckDue}) {
    if (has_mark(state, mark) && !has_mark(previous_state, mark)) {
      index_value(transaction, id, IdentifierKind::kRecheckMark, std::to_string(int(mark)));
    } else if (!has_mark(state, mark) && has_mark(previous_state, mark)) {
      transaction.execute_statement("DELETE FROM identifiers WHERE digest = ?1 AND id = ?2",
                                    {compute_mark_digest(transaction, mark), id});
    }
  }
}

void delete_indexed_id(Transaction& transaction, const std::string& id) {
  transaction.execute_statement("DELETE FROM identifiers WHERE id = ?1", {id});
}

std::vector<std::string> list_indexed_ids(Transaction& transaction, IdentifierKind kind, std::string_view value,
                                          const std::string& after_id, size_t max_count) {
  return transaction.query_ids(
      "SELECT id FROM identifiers WHERE digest = ?1 AND id > ?2 ORDER BY id LIMIT ?3",
      {compute_identifier_digest(transaction, kind, value), std::max(after_id, std::string(1, '\0')), max_count});
}

std::vector<std::string> list_instance_ids(Transaction& transaction, std::span<const std::string> instance_digests,
                                           size_t max_count) {
  std::vector<SqlRows> results(instance_digests.size());
  for (size_t index = 0; index < results.size(); ++index) {
    transaction.send_query(results[index], "SELECT id FROM requests WHERE instance_digest = ?1 LIMIT ?2",
                           {transaction.get_key().compute_keyed_digest(instance_digests[index]), max_count});
  }
  return transaction.receive_ids(results);
}

std::vector<std::string> list_instance_ids(Transaction& transaction, const std::set<std::string>& uids,
                                           const std::set<std::string>& model_names, size_t max_count) {
  std::vector<std::string> digests;
  for (const std::string& name : model_names) {
    for (const std::string& uid : uids) {
      digests.push_back(compute_instance_digest(name, uid));
    }
  }
  return list_instance_ids(transaction, digests, max_count);
}

}  // namespace twinfer::gateway
