#include "gateway/spool/retraction_queue.h"

#include <bit>

#include "base/random.h"
#include "gateway/rendering/hl7_message.h"
#include "gateway/spool/identifier_index.h"
#include "gateway/spool/request_changes.h"
#include "gateway/spool/study_state.h"

namespace twinfer::gateway {
namespace {

wire::Delivery* find_hl7_delivery(RequestRow& row) {
  return row.stored ? find_delivery(*row.stored, kHl7Destination) : nullptr;
}

// Without an accession number on both sides, the study stands for the order.
bool has_other_order(const wire::ImageIdentifiers& image, const wire::Hl7Subject& subject,
                     const wire::ImageIdentifiers& other_image, const wire::Hl7Subject& other_subject) {
  return subject.accession_number().empty() || other_subject.accession_number().empty()
             ? image.study_instance_uid() != other_image.study_instance_uid()
             : subject.accession_number() != other_subject.accession_number();
}

// The retraction would then follow the newer result in the same order. That result gets its own if it is wrong.
bool is_replaced_at_receiver(Transaction& transaction, const RequestRow& row, const wire::Hl7Subject& subject) {
  std::set<std::string> visited_ids;
  for (std::optional<RequestRow> next = row; next && next->stored && visited_ids.insert(next->id).second;
       next = load_row(transaction, std::string(next->stored->superseding_id()))) {
    const wire::Delivery* delivery = find_hl7_delivery(*next);
    if (next->id != row.id && delivery != nullptr && delivery->start_token() != 0 &&
        delivery->outcome() != wire::REPORT_OUTCOME_DROPPED && !has_other_patient(row.get_image(), next->get_image()) &&
        !has_other_order(row.get_image(), subject, next->get_image(), get_sent_subject(*delivery, next->get_image()))) {
      return true;
    }
  }
  return false;
}

void remove_retractions(Transaction& transaction, const std::string& id, std::optional<RequestRow>& row,
                        uint32_t subject_mask) {
  wire::Delivery* delivery = row ? find_hl7_delivery(*row) : nullptr;
  if (delivery != nullptr) {
    delivery->set_retraction_mask(delivery->retraction_mask() & ~subject_mask);
    save_row(transaction, *row);
  }
  if (delivery == nullptr || delivery->retraction_mask() == 0) {
    transaction.execute_statement(
        "DELETE FROM identifiers WHERE digest = ?1 AND id = ?2",
        {compute_identifier_digest(transaction, IdentifierKind::kRetraction, kHl7Destination), id});
  }
}

}  // namespace

void queue_retraction(Transaction& transaction, RequestRow& row, uint32_t subject_mask) {
  wire::Delivery* delivery = find_hl7_delivery(row);
  subject_mask &= delivery != nullptr ? (2U << delivery->former_subjects_size()) - 1 : 0;
  if (delivery != nullptr && subject_mask != 0 &&
      (delivery->start_token() != 0 || may_lack_transmissions(transaction, row))) {
    delivery->set_retraction_mask(delivery->retraction_mask() | subject_mask);
    index_value(transaction, row.id, IdentifierKind::kRetraction, kHl7Destination);
  }
}

Status queue_retractions_of_former_orders(SpoolDatabase& database, const RequestRecord& successor,
                                          const wire::Hl7Subject& subject) {
  std::set<std::string> ids;
  for (const RequestId& id : successor.sent_predecessor_ids) {
    ids.insert(id.to_bytes());
  }
  return ids.empty() ? Status() : database.run_concurrent({}, [&](Transaction& transaction) {
    std::optional<RequestRow> successor_row = load_row(transaction, successor.id.to_bytes());
    const wire::Delivery* successor_delivery = successor_row ? find_hl7_delivery(*successor_row) : nullptr;
    if (successor_delivery == nullptr ||
        (successor_delivery->start_token() != 0 &&  // A retry for the same order repeats no retraction.
         successor_delivery->sent_subject().accession_number() == subject.accession_number())) {
      return Status();
    }
    for (RequestRow& row : lock_rows(transaction, ids)) {
      const wire::Delivery* delivery = find_hl7_delivery(row);
      const auto subjects =
          delivery != nullptr ? list_sent_subjects(*delivery, row.get_image()) : std::vector<wire::Hl7Subject>();
      for (size_t index = 0; index < subjects.size(); ++index) {
        if (has_other_order(row.get_image(), subjects[index], successor_row->get_image(), subject)) {
          queue_retraction(transaction, row, 1U << index);
        }
      }
      save_row(transaction, row);
    }
    return Status();
  });
}

Result<bool> drop_retraction(SpoolDatabase& database, RequestId id, const std::function<void()>& log_command) {
  TWINFER_ASSIGN_OR_RETURN(const bool is_queued, database.run_read([&](Transaction& transaction) -> Result<bool> {
    std::optional<RequestRow> row = load_row(transaction, id.to_bytes());
    const wire::Delivery* delivery = row && row->reports.empty() ? find_hl7_delivery(*row) : nullptr;
    return delivery != nullptr && delivery->retraction_mask() != 0;
  }));
  if (!is_queued) {
    return false;
  }
  if (log_command) {
    log_command();
  }
  return database.run_concurrent({}, [&](Transaction& transaction) -> Result<bool> {
    std::optional<RequestRow> row = lock_row(transaction, id.to_bytes());
    remove_retractions(transaction, id.to_bytes(), row, UINT32_MAX);
    return true;
  });
}

std::vector<RequestId> list_retraction_ids(Transaction& transaction, RequestId after_id, size_t max_count) {
  std::vector<RequestId> ids;
  for (const std::string& bytes :
       list_indexed_ids(transaction, IdentifierKind::kRetraction, kHl7Destination, after_id.to_bytes(), max_count)) {
    if (const Result<RequestId> id = RequestId::parse_bytes(bytes); id.is_ok()) {
      ids.push_back(*id);
    }
  }
  return ids;
}

Result<std::vector<DueRetraction>> list_due_retractions(SpoolDatabase& database, RequestId after_id, size_t max_count) {
  return database.run_read([&](Transaction& transaction) -> Result<std::vector<DueRetraction>> {
    std::vector<DueRetraction> retractions;
    for (const RequestId& id : list_retraction_ids(transaction, after_id, max_count)) {
      retractions.push_back({id, load_row(transaction, id.to_bytes()).value_or(RequestRow()).get_image()});
    }
    return retractions;
  });
}

Result<std::optional<LeasedRetraction>> start_retraction(SpoolDatabase& database, const DueRetraction& retraction,
                                                         Duration lease_duration) {
  const std::string id = retraction.request_id.to_bytes();
  const std::string& study_uid = retraction.image.study_instance_uid();
  return database.run_concurrent(
      {get_study_lock_subject(study_uid)}, [&](Transaction& transaction) -> Result<std::optional<LeasedRetraction>> {
        std::optional<RequestRow> row = lock_row(transaction, id);
        const wire::Delivery* delivery = row ? find_hl7_delivery(*row) : nullptr;
        if (delivery == nullptr || delivery->retraction_mask() == 0) {
          remove_retractions(transaction, id, row, UINT32_MAX);
          return std::optional<LeasedRetraction>();
        }
        const auto index = size_t(std::countr_zero(delivery->retraction_mask()));
        const wire::Hl7Subject subject = list_sent_subjects(*delivery, retraction.image).at(index);
        if (is_replaced_at_receiver(transaction, *row, subject)) {
          remove_retractions(transaction, id, row, 1U << index);
          return std::optional<LeasedRetraction>();
        }
        TWINFER_ASSIGN_OR_RETURN(RequestRecord record, convert_request(transaction, id, row->stored));
        const uint64_t token = get_system_random().generate_uint64() | 1;
        if (!acquire_study_lease(transaction, study_uid, token, lease_duration)) {
          return std::optional<LeasedRetraction>();
        }
        return std::optional(LeasedRetraction{token, std::move(record), load_site_findings(row->stored.value()),
                                              delivery->has_sent_subject(), index, subject,
                                              load_acknowledged_priority(transaction, retraction.image, subject)});
      });
}

Status end_retraction(SpoolDatabase& database, const DueRetraction& retraction, const LeasedRetraction& leased,
                      bool is_acknowledged) {
  const std::string& study_uid = retraction.image.study_instance_uid();
  return database.run_concurrent({get_study_lock_subject(study_uid)}, [&](Transaction& transaction) {
    release_study_lease(transaction, study_uid, leased.token);
    if (is_acknowledged) {
      std::optional<RequestRow> row = lock_row(transaction, retraction.request_id.to_bytes());
      remove_retractions(transaction, retraction.request_id.to_bytes(), row, 1U << leased.subject_index);
    }
    return Status();
  });
}

}  // namespace twinfer::gateway
