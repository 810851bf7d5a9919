#include "gateway/spool/study_state.h"

#include <absl/strings/str_split.h>

#include "gateway/reconciliation/decision.h"
#include "gateway/rendering/hl7_message.h"
#include "gateway/spool/identifier_index.h"
#include "gateway/spool/row_batches.h"

namespace twinfer::gateway {
namespace {

// Equals the study's key in the table `identifiers`, so that a query can join the two tables.
std::string compute_study_lease_key(Transaction& transaction, const std::string& study_uid) {
  return compute_identifier_digest(transaction, IdentifierKind::kStudyInstanceUid, study_uid);
}

}  // namespace

std::string get_study_lock_subject(const std::string& study_uid) { return "study lease:" + study_uid; }

bool acquire_study_lease(Transaction& transaction, const std::string& study_uid, uint64_t token, Duration duration) {
  TWINFER_CHECK(duration <= kMaxStudyLeaseDuration);
  const std::string key = compute_study_lease_key(transaction, study_uid);
  const uint64_t now_us = transaction.get_clock_us();
  if (!transaction
           .query_rows("SELECT 1 FROM study_leases WHERE digest = ?1 AND token <> 0 AND end_us > ?2", {key, now_us})
           .empty()) {
    return false;
  }
  transaction.execute_statement(
      "INSERT INTO study_leases VALUES (?1, ?2, ?3) "
      "ON CONFLICT (digest) DO UPDATE SET token = excluded.token, end_us = excluded.end_us",
      {key, token, now_us + to_microseconds(duration)});
  return true;
}

void release_study_lease(Transaction& transaction, const std::string& study_uid, uint64_t token) {
  transaction.execute_statement("UPDATE study_leases SET token = 0, end_us = ?3 WHERE digest = ?1 AND token = ?2",
                                {compute_study_lease_key(transaction, study_uid), token, transaction.get_clock_us()});
}

// Scalar subqueries leave PostgreSQL's planner no choice of the join order.
std::string format_study_lease_end(std::string_view id_column) {
  return fmt::format(
      "coalesce((SELECT max((SELECT end_us FROM study_leases WHERE study_leases.digest = identifiers.digest)) "
      "FROM identifiers WHERE identifiers.id = {}), 0)",
      id_column);
}

// No key authenticates `end_us`, so a value beyond any lease is damage.
void delete_ended_study_leases(Transaction& transaction) {
  const uint64_t now_us = transaction.get_clock_us();
  transaction.execute_statement(
      "DELETE FROM study_leases WHERE end_us NOT BETWEEN ?1 AND ?2",
      {now_us - to_microseconds(kStudyTurnInterval), now_us + to_microseconds(kMaxStudyLeaseDuration)});
}

bool has_other_order_number(const wire::Hl7Subject& first, const wire::Hl7Subject& second) {
  const auto list_values = [](const wire::Hl7Subject& subject) {
    std::vector<std::string> values = absl::StrSplit(subject.filler_order_number(), '^');
    values.insert(values.begin(), {subject.placer_order_number(), subject.requested_procedure_id()});
    return values;
  };
  const std::vector<std::string> first_values = list_values(first);
  const std::vector<std::string> second_values = list_values(second);
  constexpr size_t kMaxValueCount = 5;  // Omits the type of the issuer's universal ID, which has a default.
  for (size_t index = 0; index < std::min({first_values.size(), second_values.size(), kMaxValueCount}); ++index) {
    if (!first_values[index].empty() && !second_values[index].empty() && first_values[index] != second_values[index]) {
      return true;
    }
  }
  return false;
}

bool has_acknowledgement(const wire::Delivery& delivery) {
  return delivery.is_acknowledged() || delivery.outcome() == wire::REPORT_OUTCOME_DELIVERED;
}

WorklistPriority load_study_priority(Transaction& transaction, const wire::ImageIdentifiers& image,
                                     const wire::Hl7Subject& subject) {
  WorklistPriority priority = WorklistPriority::kRoutine;
  for (const RequestRow& row : RowRange(
           transaction, list_indexed_ids(transaction, IdentifierKind::kStudyInstanceUid, image.study_instance_uid()))) {
    const wire::Delivery* delivery = row.stored ? find_delivery(*row.stored, kHl7Destination) : nullptr;
    if (delivery == nullptr || !row.stored->superseding_id().empty() || row.stored->is_image_outdated() ||
        (row.stored->recheck().is_orphaned() && !row.stored->skips_query()) || row.stored->recheck().is_retracted() ||
        has_other_patient(image, row.get_image()) ||
        get_sent_subject(*delivery, row.get_image()).accession_number() != subject.accession_number() ||
        has_other_order_number(delivery->sent_subject(), subject)) {
      continue;
    }
    if (has_acknowledgement(*delivery) || !delivery->unresolved_tokens().empty()) {
      priority = std::max(priority, WorklistPriority(delivery->sent_priority()));
    }
  }
  return priority;
}

}  // namespace twinfer::gateway
