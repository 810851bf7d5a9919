#include "gateway/spool/retraction_queue.h"

#include <bit>

#include "base/random.h"
#include "gateway/rendering/hl7_message.h"
#include "gateway/spool/identifier_index.h"
#include "gateway/spool/request_changes.h"
#include "gateway/spool/study_state.h"
#include "imaging/dicom/character_set.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kMaxReplacingCopyCount = 64;

wire::Delivery* find_hl7_delivery(RequestRow& row) {
  return row.stored ? find_delivery(*row.stored, kHl7Destination) : nullptr;
}

// False if a receiver may file both under one order. Without an accession number on both sides, the study stands for
// it, unless the placer's number is equal.
bool has_separate_order(const wire::ImageIdentifiers& image, const wire::Hl7Subject& subject,
                        const wire::ImageIdentifiers& other_image, const wire::Hl7Subject& other_subject) {
  if (!subject.accession_number().empty() && !other_subject.accession_number().empty()) {
    return subject.accession_number() != other_subject.accession_number();
  }
  return image.study_instance_uid() != other_image.study_instance_uid() &&
         (subject.placer_order_number().empty() ||
          subject.placer_order_number() != other_subject.placer_order_number());
}

// A bit for each of list_sent_subjects().
uint32_t select_other_orders(const wire::SpooledRequest& stored, const wire::ImageIdentifiers& other_image,
                             const wire::Hl7Subject& other_subject) {
  const wire::ImageIdentifiers& image = stored.origin().identifiers();
  const wire::Delivery* delivery = find_delivery(stored, kHl7Destination);
  const auto subjects = delivery != nullptr ? list_sent_subjects(*delivery, image) : std::vector<wire::Hl7Subject>();
  uint32_t mask = 0;
  for (size_t index = 0; index < subjects.size(); ++index) {
    mask |= uint32_t(has_separate_order(image, subjects[index], other_image, other_subject) ||
                     has_other_order_number(subjects[index], other_subject))
            << index;
  }
  return mask;
}

// Queues each at most once.
void queue_order_retraction(Transaction& transaction, RequestRow& row, uint32_t subject_mask) {
  if (wire::Delivery* delivery = find_hl7_delivery(row)) {
    queue_retraction(transaction, row, subject_mask & ~delivery->former_order_mask());
    delivery->set_former_order_mask(delivery->former_order_mask() | subject_mask);
  }
}

// The other requests of the study and model with the exposure of `row`, whose results are not known to be wrong. A
// correction that gives the image another SOP Instance UID supersedes nothing.
std::vector<RequestRow> load_exposure_copies(Transaction& transaction, const RequestRow& row) {
  const auto get_model_name = [&](const RequestRow& request) {
    const auto version = transaction.read_version(request.stored->version_id());
    return version != nullptr ? version->manifest.name : "";
  };
  const std::string exposure_key = get_exposure_key(row.stored.value());
  std::vector<RequestRow> copies;
  if (!exposure_key.empty()) {
    copies = load_rows(transaction, list_indexed_ids(transaction, IdentifierKind::kExposure, exposure_key, "",
                                                     kMaxReplacingCopyCount));
  }
  std::erase_if(copies, [&](RequestRow& copy) {
    const wire::Delivery* delivery = find_hl7_delivery(copy);
    return delivery == nullptr || copy.get_image().sop_instance_uid() == row.get_image().sop_instance_uid() ||
           copy.get_image().study_instance_uid() != row.get_image().study_instance_uid() ||
           get_model_name(copy) != get_model_name(row) || copy.stored->recheck().is_retracted() ||
           delivery->former_order_mask() != 0 || !has_acknowledgement(*delivery);
  });
  return copies;
}

struct Replacement {
  wire::Delivery delivery;
  // It was accepted after the end of the last restore, so it repeats no lost request, and its report is held.
  bool is_new_and_held = false;
};

// The acknowledged or undelivered messages of the successors, and the acknowledged ones of a removed image's copies, if
// a receiver may file them in place of the one with `subject`.
std::vector<Replacement> list_replacements(Transaction& transaction, const RequestRow& row,
                                           const wire::Hl7Subject& subject) {
  std::vector<Replacement> replacements;
  const wire::SpoolState& state = transaction.get_state();
  const bool is_restore_end_known = !state.is_restore_open() && state.has_restore_end_event_count() &&
                                    state.restore_end_event_count() >= state.uncertain_event_count();
  std::vector<RequestRow> successors = load_successors(transaction, row);
  if (successors.empty() && row.stored.value().recheck().is_retracted()) {
    successors = load_exposure_copies(transaction, row);
    std::erase_if(successors, [&](RequestRow& copy) {
      return has_other_order_number(subject, find_hl7_delivery(copy)->sent_subject());
    });
  }
  for (RequestRow& successor : successors) {
    const wire::Delivery* delivery = find_hl7_delivery(successor);
    if (delivery != nullptr &&
        (delivery->outcome() == wire::REPORT_OUTCOME_UNSPECIFIED || has_acknowledgement(*delivery)) &&
        !has_other_patient(row.get_image(), successor.get_image()) &&
        !has_separate_order(row.get_image(), subject, successor.get_image(),
                            get_sent_subject(*delivery, successor.get_image()))) {
      replacements.push_back({*delivery, is_restore_end_known && successor.get_hold_cause() &&
                                             successor.event_number > state.restore_end_event_count()});
    }
  }
  return replacements;
}

// A restore may have lost a successor, or the record of its message. A resend or its release then settles that.
bool may_have_lost_replacement(Transaction& transaction, const RequestRow& row,
                               const std::vector<Replacement>& replacements) {
  const auto may_have_been_sent = [](const Replacement& replacement) {
    return replacement.delivery.outcome() == wire::REPORT_OUTCOME_UNSPECIFIED && !replacement.is_new_and_held;
  };
  return may_lack_transmissions(transaction, row) &&
         (transaction.get_state().is_replay_expected() || std::ranges::any_of(replacements, may_have_been_sent));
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

std::vector<RequestRow> load_successors(Transaction& transaction, const RequestRow& row) {
  std::vector<RequestRow> successors;
  std::set<std::string> visited_ids = {row.id};
  for (std::string id = row.stored ? row.stored->superseding_id() : ""; !id.empty() && visited_ids.insert(id).second;) {
    std::optional<RequestRow> successor = load_row(transaction, id);
    if (!successor || !successor->stored) {
      break;
    }
    id = successor->stored->superseding_id();
    successors.push_back(*std::move(successor));
  }
  return successors;
}

void queue_retraction(Transaction& transaction, RequestRow& row, uint32_t subject_mask) {
  wire::Delivery* delivery = find_hl7_delivery(row);
  subject_mask &= delivery != nullptr ? (2U << delivery->former_subjects_size()) - 1 : 0;
  if (delivery != nullptr && subject_mask != 0 &&
      may_have_reached_destination(*delivery, may_lack_transmissions(transaction, row))) {
    delivery->set_retraction_mask(delivery->retraction_mask() | subject_mask);
    index_value(transaction, row.id, IdentifierKind::kRetraction, kHl7Destination);
  }
}

Result<std::vector<DueRetraction>> queue_retractions_of_former_orders(SpoolDatabase& database,
                                                                      const RequestRecord& successor,
                                                                      const wire::Hl7Subject& subject) {
  std::set<std::string> ids;
  for (const RequestId& id : successor.sent_predecessor_ids) {
    ids.insert(id.to_bytes());
  }
  if (ids.empty()) {
    return std::vector<DueRetraction>();
  }
  return database.run_concurrent({}, [&](Transaction& transaction) -> Result<std::vector<DueRetraction>> {
    std::vector<DueRetraction> preceding_retractions;
    const std::optional<RequestRow> successor_row = load_row(transaction, successor.id.to_bytes());
    for (RequestRow& row :
         lock_rows(transaction, successor_row && successor_row->stored ? ids : std::set<std::string>())) {
      const wire::Delivery* delivery = find_hl7_delivery(row);
      if (delivery == nullptr) {
        continue;
      }
      const wire::ImageIdentifiers& image = successor_row.value().get_image();
      queue_order_retraction(transaction, row, select_other_orders(row.stored.value(), image, subject));
      save_row(transaction, row);
      const wire::Hl7Subject sent_subject = get_sent_subject(*delivery, row.get_image());
      const wire::Delivery* own_delivery = find_delivery(successor_row.value().stored.value(), kHl7Destination);
      if (own_delivery != nullptr && own_delivery->start_token() == 0 && delivery->retraction_mask() % 2 == 1 &&
          has_other_order_number(sent_subject, subject) &&
          !has_separate_order(row.get_image(), sent_subject, image, subject)) {
        preceding_retractions.push_back({*RequestId::parse_bytes(row.id), row.get_image()});
      }
    }
    return preceding_retractions;
  });
}

uint32_t compute_former_order_mask(const wire::SpooledRequest& stored, const std::string& study_uid,
                                   const std::string& accession_number) {
  const wire::Delivery* delivery = find_delivery(stored, kHl7Destination);
  if (delivery == nullptr ||
      !imaging::is_ascii(get_sent_subject(*delivery, stored.origin().identifiers()).accession_number())) {
    return 0;
  }
  wire::ImageIdentifiers image;
  image.set_study_instance_uid(study_uid);
  return select_other_orders(stored, image, create_hl7_subject({.accession_number = accession_number}));
}

Status queue_order_retractions(SpoolDatabase& database, RequestId id, uint32_t subject_mask) {
  return database.run_concurrent({}, [&](Transaction& transaction) {
    if (std::optional<RequestRow> row = lock_row(transaction, id.to_bytes()); row && row->stored) {
      queue_order_retraction(transaction, *row, subject_mask);
      row->stored->set_is_withdrawn(true);
      save_row(transaction, *row);
    }
    return Status();
  });
}

Status requeue_replaced_retractions(SpoolDatabase& database, const std::set<std::string>& predecessor_ids) {
  return predecessor_ids.empty() ? Status() : database.run_concurrent({}, [&](Transaction& transaction) {
    for (RequestRow& row : lock_rows(transaction, predecessor_ids)) {
      if (const wire::Delivery* delivery = find_hl7_delivery(row)) {
        const uint32_t omitted_mask = delivery->is_retraction_omitted() ? delivery->former_order_mask() : 0;
        queue_retraction(transaction, row, row.stored.value().recheck().is_retracted() ? UINT32_MAX : omitted_mask);
        save_row(transaction, row);
      }
    }
    return Status();
  });
}

Result<SuccessorSummary> summarize_successors(SpoolDatabase& database, RequestId id) {
  return database.run_read([&](Transaction& transaction) -> Result<SuccessorSummary> {
    SuccessorSummary summary;
    for (const RequestRow& successor :
         load_successors(transaction, load_row(transaction, id.to_bytes()).value_or(RequestRow()))) {
      summary.has_last_successor = successor.stored.value().superseding_id().empty();
      summary.last_order_digest = successor.stored.value().order_digest();
      for (const wire::Delivery& delivery : successor.stored->deliveries()) {
        summary.has_unknown_subject |=
            delivery.destination() == kHl7Destination && delivery.start_token() != 0 && !delivery.has_sent_subject();
        if (has_acknowledgement(delivery) ||
            (delivery.outcome() == wire::REPORT_OUTCOME_UNSPECIFIED && !successor.get_hold_cause())) {
          summary.replaced_destinations.insert(delivery.destination());
        }
      }
    }
    return summary;
  });
}

Status check_no_retraction(Transaction& transaction, std::span<const std::string> ids) {
  for (RequestRow& row : load_rows(transaction, ids)) {
    if (const wire::Delivery* delivery = find_hl7_delivery(row); delivery && delivery->retraction_mask() != 0) {
      return make_error(ErrorCode::kUnavailable,
                        "the HL7 receiver has not acknowledged the retraction of request {0:02x}; repeat the erasure "
                        "once it has, or correct the result there and call POST /v1/reports/{0:02x}/drop",
                        fmt::join(model::view_as_bytes(row.id), ""));
    }
  }
  return {};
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

Result<size_t> drop_all_retractions(SpoolDatabase& database) {
  constexpr size_t kDropBatchSize = 32;  // Other transactions run between the batches.
  size_t dropped_count = 0;
  std::vector<RequestId> ids;
  do {
    const RequestId last_id = ids.empty() ? RequestId() : ids.back();
    TWINFER_RETURN_IF_ERROR(database.run_write([&](Transaction& transaction) {
      ids = list_retraction_ids(transaction, last_id, kDropBatchSize);
      for (const RequestId& id : ids) {
        std::optional<RequestRow> row = load_row(transaction, id.to_bytes());
        remove_retractions(transaction, id.to_bytes(), row, UINT32_MAX);
      }
      return Status();
    }));
    dropped_count += ids.size();
  } while (ids.size() == kDropBatchSize);
  return dropped_count;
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
        wire::Delivery* delivery = row ? find_hl7_delivery(*row) : nullptr;
        if (delivery == nullptr || delivery->retraction_mask() == 0) {
          remove_retractions(transaction, id, row, UINT32_MAX);
          return std::optional<LeasedRetraction>();
        }
        const auto index = size_t(std::countr_zero(delivery->retraction_mask()));
        const wire::Hl7Subject subject = list_sent_subjects(*delivery, retraction.image).at(index);
        const std::vector<Replacement> replacements = list_replacements(transaction, *row, subject);
        // The retraction would follow the newer result in the same order. That result gets its own if it is wrong.
        const auto has_started = [](const Replacement& item) { return item.delivery.start_token() != 0; };
        if (const auto sent = std::ranges::find_if(replacements, has_started); sent != replacements.end()) {
          if (!has_acknowledgement(sent->delivery)) {  // The receiver may never accept it.
            return std::optional<LeasedRetraction>();
          }
          delivery->set_is_retraction_omitted(delivery->is_retraction_omitted() ||
                                              has_other_order_number(subject, sent->delivery.sent_subject()));
          remove_retractions(transaction, id, row, 1U << index);
          return std::optional<LeasedRetraction>();
        }
        if (delivery->former_order_mask() == 0 && may_have_lost_replacement(transaction, *row, replacements)) {
          return std::optional<LeasedRetraction>();
        }
        TWINFER_ASSIGN_OR_RETURN(RequestRecord record, convert_request(transaction, id, row->stored));
        const uint64_t token = get_system_random().generate_uint64() | 1;
        if (!acquire_study_lease(transaction, study_uid, token, lease_duration)) {
          return std::optional<LeasedRetraction>();
        }
        return std::optional(LeasedRetraction{token, std::move(record), load_site_findings(row->stored.value()),
                                              delivery->has_sent_subject() && delivery->start_token() != 0, index,
                                              subject, load_study_priority(transaction, retraction.image, subject)});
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
