#include "gateway/spool/retraction_queue.h"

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
bool has_other_order(const wire::ImageIdentifiers& image, const wire::Delivery& delivery,
                     const wire::ImageIdentifiers& other_image, const wire::Delivery& other_delivery) {
  const std::string number = get_sent_subject(delivery, image).accession_number();
  const std::string other_number = get_sent_subject(other_delivery, other_image).accession_number();
  return number.empty() || other_number.empty() ? image.study_instance_uid() != other_image.study_instance_uid()
                                                : number != other_number;
}

// The retraction would then follow the newer result in the same order. That result gets its own if it is wrong.
bool is_replaced_at_receiver(Transaction& transaction, const RequestRow& row, const wire::Delivery& delivery) {
  std::set<std::string> visited_ids;
  for (std::optional<RequestRow> next = row; next && next->stored && visited_ids.insert(next->id).second;
       next = load_row(transaction, std::string(next->stored->superseding_id()))) {
    const wire::Delivery* next_delivery = find_hl7_delivery(*next);
    if (next->id != row.id && next_delivery != nullptr && next_delivery->start_token() != 0 &&
        !has_other_patient(row.get_image(), next->get_image()) &&
        !has_other_order(row.get_image(), delivery, next->get_image(), *next_delivery)) {
      return true;
    }
  }
  return false;
}

void remove_retraction(Transaction& transaction, const std::string& id, std::optional<RequestRow>& row) {
  transaction.execute_statement(
      "DELETE FROM identifiers WHERE digest = ?1 AND id = ?2",
      {compute_identifier_digest(transaction, IdentifierKind::kRetraction, kHl7Destination), id});
  if (wire::Delivery* delivery = row ? find_hl7_delivery(*row) : nullptr) {
    delivery->clear_needs_retraction();
    save_row(transaction, *row);
  }
}

}  // namespace

void queue_retraction(Transaction& transaction, RequestRow& row) {
  wire::Delivery* delivery = find_hl7_delivery(row);
  if (delivery != nullptr && (delivery->start_token() != 0 || may_lack_transmissions(transaction, row))) {
    delivery->set_needs_retraction(true);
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
    wire::Delivery* successor_delivery = successor_row ? find_hl7_delivery(*successor_row) : nullptr;
    if (successor_delivery == nullptr || successor_delivery->start_token() != 0) {  // A retry repeats no retraction.
      return Status();
    }
    *successor_delivery->mutable_sent_subject() = subject;
    for (RequestRow& row : lock_rows(transaction, ids)) {
      const wire::Delivery* delivery = find_hl7_delivery(row);
      if (delivery != nullptr &&
          has_other_order(row.get_image(), *delivery, successor_row->get_image(), *successor_delivery)) {
        queue_retraction(transaction, row);
        save_row(transaction, row);
      }
    }
    return Status();
  });
}

Result<std::vector<DueRetraction>> list_due_retractions(SpoolDatabase& database, RequestId after_id, size_t max_count) {
  return database.run_read([&](Transaction& transaction) -> Result<std::vector<DueRetraction>> {
    std::vector<DueRetraction> retractions;
    for (const std::string& bytes :
         list_indexed_ids(transaction, IdentifierKind::kRetraction, kHl7Destination, after_id.to_bytes(), max_count)) {
      if (const Result<RequestId> id = RequestId::parse_bytes(bytes); id.is_ok()) {
        retractions.push_back({*id, load_row(transaction, bytes).value_or(RequestRow()).get_image()});
      }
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
        if (delivery == nullptr || !delivery->needs_retraction() ||
            is_replaced_at_receiver(transaction, *row, *delivery)) {
          remove_retraction(transaction, id, row);
          return std::optional<LeasedRetraction>();
        }
        TWINFER_ASSIGN_OR_RETURN(RequestRecord record, convert_request(transaction, id, row->stored));
        const uint64_t token = get_system_random().generate_uint64() | 1;
        if (!acquire_study_lease(transaction, study_uid, token, lease_duration)) {
          return std::optional<LeasedRetraction>();
        }
        const wire::Hl7Subject subject = get_sent_subject(*delivery, retraction.image);
        return std::optional(LeasedRetraction{token, std::move(record), load_site_findings(row->stored.value()),
                                              subject,
                                              load_acknowledged_priority(transaction, retraction.image, subject)});
      });
}

Status end_retraction(SpoolDatabase& database, const DueRetraction& retraction, uint64_t token, bool is_acknowledged) {
  const std::string& study_uid = retraction.image.study_instance_uid();
  return database.run_concurrent({get_study_lock_subject(study_uid)}, [&](Transaction& transaction) {
    release_study_lease(transaction, study_uid, token);
    if (is_acknowledged) {
      std::optional<RequestRow> row = lock_row(transaction, retraction.request_id.to_bytes());
      remove_retraction(transaction, retraction.request_id.to_bytes(), row);
    }
    return Status();
  });
}

}  // namespace twinfer::gateway
