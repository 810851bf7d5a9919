#include "gateway/spool/request_changes.h"

#include <spdlog/spdlog.h>

#include "gateway/core/resend_identity.h"
#include "gateway/core/site_findings.h"
#include "gateway/rendering/instance_header.h"
#include "gateway/rendering/report.h"
#include "gateway/spool/recent_changes.h"
#include "gateway/spool/rejection_notes.h"
#include "gateway/spool/tombstone_store.h"

namespace twinfer::gateway {
namespace {

// Of a request's attempts, the history keeps these.
constexpr int kFirstAttemptCount = 4;
constexpr int kLastAttemptCount = 8;

bool has_no_outcome(const RequestRow& row) {
  return row.stored && RequestState(row.stored->state()) == RequestState::kPending;
}

// An out-of-range result gets zeros, so that the record's size does not reveal it.
void set_logits(Transaction& transaction, const Logits& logits, wire::SpooledRequest& stored) {
  const auto version = transaction.read_version(stored.version_id());
  const size_t output_count = version != nullptr ? model::get_output_element_count(version->manifest.program) : 0;
  stored.set_is_out_of_range(logits.empty());
  stored.mutable_logits_fixed_point()->Resize(int(logits.empty() ? output_count : logits.size()), 0);
  std::ranges::copy(logits, stored.mutable_logits_fixed_point()->begin());
}

// The request's own fields are those of the last delivery to end. If only that one is dropped, the others still count.
void record_report_end(Transaction& transaction, RequestRow& row, const std::string& destination, ReportState state) {
  wire::SpooledRequest& stored = row.stored.value();
  const auto outcome = wire::ReportOutcome(int(state) - int(ReportState::kNotRequested));
  const auto refusal_count = uint32_t(row.reports.at(destination).refusal_count);
  if (wire::Delivery* delivery = find_delivery(stored, destination)) {
    delivery->set_has_ended_unsent(!may_have_reached_destination(*delivery, may_lack_transmissions(transaction, row)));
    delivery->set_outcome(outcome);
    delivery->set_end_time_us(transaction.get_state().database_time_us());
    delivery->set_refusal_count(refusal_count);
  }
  if (row.reports.size() > 1) {
    return;
  }
  const bool has_delivered_report =
      std::ranges::count(stored.deliveries(), wire::REPORT_OUTCOME_DELIVERED, &wire::Delivery::outcome) > 0;
  stored.set_report_reference(find_report_reference(transaction, row));
  stored.set_report_outcome(state == ReportState::kDropped && has_delivered_report ? wire::REPORT_OUTCOME_DELIVERED
                                                                                   : outcome);
  stored.set_report_end_time_us(transaction.get_state().database_time_us());
  stored.set_report_refusal_count(refusal_count);
  stored.set_is_withdrawn(stored.is_withdrawn() || state == ReportState::kCancelled);  // A resend then gets a report.
}

// Format 1 kept nothing of a delivered report. Its reference follows from the result and from the UIDs in the context
// of a request with the same key. Empty for any other request.
std::string derive_format1_reference(Transaction& transaction, const RequestRow& row, std::string_view later_context) {
  if (Interface(row.stored.value().interface()) != Interface::kDicom || !row.stored->instance_digest().empty()) {
    return "";
  }
  const Result<RequestRecord> record = convert_request(transaction, row.id, row.stored);
  const Result<imaging::DicomAttributes> image = decode_delivery_context(later_context);
  return record.is_ok() && image.is_ok() ? get_report_reference(*record, imaging::serialize_dicom_attributes(*image))
                                         : "";
}

// A recheck looks there for the image's present order. C-FIND returns no placer order number, so without an accession
// number on both sides, it would take any other study for another order.
void record_correction_study(const wire::ImageIdentifiers& correction, const std::string& order_digest,
                             RequestRow& row) {
  wire::SpooledRequest& stored = row.stored.value();
  const wire::Delivery* message = find_delivery(stored, kHl7Destination);
  if (message == nullptr || correction.study_instance_uid() == row.get_image().study_instance_uid()) {
    return;
  }
  const wire::Hl7Subject& subject = message->sent_subject();
  const bool keeps_order = !subject.placer_order_number().empty() && order_digest == stored.order_digest() &&
                           (subject.accession_number().empty() || correction.accession_number().empty());
  stored.set_correction_study_uid(keeps_order ? "" : correction.study_instance_uid());
}

// The site's filter says nothing against a result, and neither does the exclusion of an unchanged image.
void record_refused_correction(const RefusalEvent& refusal, RequestRow& row) {
  wire::SpooledRequest& stored = row.stored.value();
  record_correction_study(refusal.identifiers, refusal.key.order_digest, row);
  const auto input = refusal.inputs.find(stored.version_id());
  if (input != refusal.inputs.end() && input->second.is_ineligible && !input->second.is_filtered &&
      (input->second.input_digest != stored.input_digest() ||
       row.get_image().content_tags() != refusal.identifiers.content_tags())) {
    stored.set_ineligible_content_tags(refusal.identifiers.content_tags());
    if (refusal.identifiers.study_instance_uid() != row.get_image().study_instance_uid()) {  // Whatever its order.
      stored.set_correction_study_uid(refusal.identifiers.study_instance_uid());
    }
  } else if (!stored.is_image_outdated()) {
    stored.clear_ineligible_content_tags();
  }
}

void supersede_request(Transaction& transaction, RequestRow& row, RequestContents& successor) {
  transaction.execute_statement(
      "UPDATE requests SET key_digest = NULL, instance_digest = NULL, input_digest = NULL WHERE id = ?1", {row.id});
  const bool has_valid_id = RequestId::parse_bytes(row.id).is_ok();
  if (has_valid_id) {
    successor.stored.add_superseded_ids(row.id);
  }
  if (row.stored) {
    // Only a report that every destination has received is known to name its own predecessors there.
    if (row.get_report_state() != ReportState::kDelivered ||
        std::ranges::count(row.stored->deliveries(), wire::REPORT_OUTCOME_DROPPED, &wire::Delivery::outcome) > 0) {
      successor.stored.mutable_predecessor_references()->MergeFrom(row.stored->predecessor_references());
      successor.stored.mutable_sent_predecessor_ids()->MergeFrom(row.stored->sent_predecessor_ids());
    }
    if (has_valid_id && !find_report_reference(transaction, row).empty()) {
      successor.stored.add_sent_predecessor_ids(row.id);
    }
    for (const std::string& reference : {find_report_reference(transaction, row),
                                         derive_format1_reference(transaction, row, successor.delivery_context)}) {
      if (!reference.empty()) {
        successor.stored.add_predecessor_references(reference);
      }
    }
    for (const wire::Delivery& delivery : successor.unselected_deliveries) {
      if (find_delivery(*row.stored, delivery.destination()) != nullptr &&
          find_delivery(successor.stored, delivery.destination()) == nullptr) {
        *successor.stored.add_deliveries() = delivery;
      }
    }
    row.stored->set_superseding_id(successor.id);
    record_correction_study(successor.stored.origin().identifiers(), successor.stored.order_digest(), row);
  }
  apply_report_event(transaction, row, ReportEvent::kSupersede);
}

// The timeout counts from now. A held report has no lane, and later gets it from the record.
void raise_priority(Transaction& transaction, RequestRow& row, const wire::SpooledRequest& resend) {
  row.stored.value().set_priority(resend.priority());
  row.stored->set_timeout_us(resend.timeout_us());
  if (row.pending) {
    row.pending->queue.priority = resend.priority();
    row.pending->deadline_us = transaction.get_clock_us() + resend.timeout_us();
  }
  for (auto& [destination, report] : row.reports) {
    if (report.lane) {
      report.lane = get_lane(Priority(resend.priority()), *report.lane % 2 == 1);
    }
  }
}

// The PACS may have lost a sent report, or its image may have changed there.
void request_recheck(wire::SpooledRequest& stored) {
  if (!stored.report_reference().empty()) {
    stored.mutable_recheck()->set_is_report_check_due(true);
    stored.mutable_recheck()->set_revision(stored.recheck().revision() + 1);
  }
}

// Dates the record for MessageOrder.
void record_submission(Transaction& transaction, wire::SpooledRequest& stored, const ImageEvent& image) {
  stored.set_last_submission_number(transaction.allocate_event_number());
  stored.set_message_id(image.order.message_id);
}

// The PACS may still confirm the image, so only a tombstone stops the report in a backup that nothing recognises.
void record_outdated_report(Transaction& transaction, RequestRow& row) {
  if (!row.reports.empty() && row.stored) {
    const uint64_t time_us =
        std::max(uint64_t(transaction.get_state().database_time_us()), row.stored->correction_time_us() + 1);
    row.stored->set_correction_time_us(time_us);
    transaction.get_tombstones().store_tombstones(
        transaction, std::array{create_tombstone(wire::Tombstone::OUTDATED_REPORT, row.id, time_us)});
  }
}

void apply_refusal(Transaction& transaction, RequestRow& row, const RefusalEvent& refusal, bool is_withdrawn) {
  wire::SpooledRequest& stored = row.stored.value();
  record_submission(transaction, stored, refusal);
  stored.set_is_withdrawn(stored.is_withdrawn() || is_withdrawn);
  spdlog::warn("an image of the same instance {} the report of request {:02x}{}", is_withdrawn ? "withdraws" : "holds",
               fmt::join(model::view_as_bytes(row.id), ""),
               stored.report_reference().empty() ? "" : ", which may already have reached the PACS");
}

void apply_tombstone(Transaction& transaction, RequestRow& row, const wire::Tombstone& tombstone, ActionKind kind) {
  if (kind == ActionKind::kHold) {
    row.stored.value().set_correction_time_us(std::max(tombstone.counter(), tombstone.time_us()));
    return;
  }
  record_change(transaction, row.get_image(), row.stored ? row.stored->key_digest() : "");
  apply_report_event(transaction, row, kind == ActionKind::kDrop ? ReportEvent::kDrop : ReportEvent::kCancel);
  if (kind == ActionKind::kCancel && row.pending && !tombstone.cause().empty()) {
    end_request(transaction, row, Error{ErrorCode::kFailedPrecondition, tombstone.cause()});
  }
  if (kind != ActionKind::kDrop) {
    transaction.get_mutable_state().set_erasure_number(transaction.allocate_event_number());
  }
}

// A spool that lacks a tombstone is a restored one, although that may not be declared yet.
void forget_unsent_ends(RequestRow& row) {
  for (const auto& [destination, report] : row.saved.reports) {
    if (wire::Delivery* delivery = row.stored ? find_delivery(*row.stored, destination) : nullptr) {
      delivery->clear_has_ended_unsent();
    }
  }
}

void apply_action(Transaction& transaction, const Event& event, const Action& action, RequestRow& row,
                  RequestContents* submitted) {
  using enum ActionKind;
  const auto* refusal = std::get_if<RefusalEvent>(&event);
  if (action.kind == kSupersede || refusal != nullptr || std::holds_alternative<RejectionNoteEvent>(event) ||
      std::holds_alternative<MoveEvent>(event)) {
    record_outdated_report(transaction, row);
  }
  if (refusal != nullptr) {
    apply_refusal(transaction, row, *refusal, action.kind == kWithdraw);
  } else if (const auto* tombstone = std::get_if<TombstoneEvent>(&event)) {
    apply_tombstone(transaction, row, tombstone->tombstone, action.kind);
    if (!tombstone->is_final) {
      forget_unsent_ends(row);
    }
  }
  switch (action.kind) {
    case kConfirm:
      request_recheck(row.stored.value());
      record_submission(transaction, row.stored.value(), std::get<SubmissionEvent>(event));
      row.stored->set_confirmation_time_us(transaction.get_state().database_time_us());
      row.stored->set_is_image_outdated(row.stored->is_image_outdated() &&
                                        std::get<SubmissionEvent>(event).is_rejected);
      break;
    case kRaisePriority:
      raise_priority(transaction, row, submitted->stored);
      break;
    case kRelease:
      // Only a release by id reaches these causes. A lower one has not told the administrator of a note.
      if (std::holds_alternative<ReleaseEvent>(event) && row.get_hold_cause() >= HoldCause::kPossibleCorrection) {
        release_from_notes(transaction, row);
      }
      apply_report_event(transaction, row, ReportEvent::kRelease);
      break;
    case kHold:
      apply_report_event(transaction, row, ReportEvent::kHold, action.hold_cause);
      break;
    case kWithdraw:
      apply_report_event(transaction, row, ReportEvent::kWithdraw);
      break;
    case kSupersede:
      supersede_request(transaction, row, *submitted);
      break;
    case kDrop:
    case kCancel:
      break;
    case kErase:
      delete_row(transaction, row);
      return;
  }
  save_row(transaction, row);
}

}  // namespace

bool apply_report_event(Transaction& transaction, RequestRow& row, ReportEvent event, HoldCause hold_cause) {
  const std::optional<ReportState> state = find_next_state(row.get_report_state(), event);
  if (!state || (state == ReportState::kHeld && row.get_hold_cause() >= hold_cause)) {
    return false;
  }
  const auto set_columns = [&](const ReportColumns& columns) {
    for (auto& [destination, report] : row.reports) {
      report = columns;
    }
  };
  if (state == ReportState::kQueued) {
    set_columns({.lane = get_lane(row.stored ? Priority(row.stored->priority()) : Priority::kLive, false),
                 .due_us = transaction.get_clock_us()});
  } else if (state == ReportState::kHeld) {  // Also ends its lease.
    set_columns({.hold_cause = hold_cause});
  } else if (state == ReportState::kWaiting) {
    set_columns({});
    if (row.stored) {
      row.stored->clear_has_similar_successor();
      row.stored->clear_skips_query();  // The administrator did not know the cause of this hold.
    }
    return row.pending || apply_report_event(transaction, row, ReportEvent::kEndRequest);
  } else {
    while (!row.reports.empty()) {
      end_delivery(transaction, row, std::string(row.reports.begin()->first), *state);
    }
  }
  return true;
}

void end_delivery(Transaction& transaction, RequestRow& row, const std::string& destination, ReportState state) {
  if (row.stored) {
    record_report_end(transaction, row, destination, state);
  }
  row.reports.erase(destination);
}

bool end_request(Transaction& transaction, RequestRow& row, const Result<Logits>& outcome) {
  const bool is_first_outcome = has_no_outcome(row);
  row.pending.reset();
  row.has_ended = true;
  if (!row.stored) {
    spdlog::error("{}", make_damage_error(row.id).message);
  } else if (wire::SpooledRequest& stored = *row.stored; is_first_outcome) {
    stored.set_state(uint32_t(outcome.is_ok() ? RequestState::kSucceeded : RequestState::kFailed));
    stored.set_end_time_us(std::max(transaction.get_state().database_time_us(), stored.acceptance_time_us()));
    if (outcome.is_ok()) {
      set_logits(transaction, *outcome, stored);
    } else {
      stored.set_error_code(uint32_t(outcome.get_error().code));
      stored.set_error_message(outcome.get_error().message);
    }
    // A success equals any earlier one, but a failure may contradict it.
    stored.set_is_outcome_lost(
        !outcome.is_ok() &&
        (stored.is_outcome_lost() || row.event_number <= transaction.get_state().restored_event_count()));
  }
  const bool is_outcome_lost = row.stored && row.stored->is_outcome_lost();
  apply_report_event(transaction, row, is_outcome_lost ? ReportEvent::kHold : ReportEvent::kEndRequest,
                     HoldCause::kLostOutcome);
  return is_first_outcome;
}

void mark_image_outdated(Transaction& transaction, RequestRow& row) {
  row.stored.value().set_is_image_outdated(true);
  request_recheck(*row.stored);
  save_row(transaction, row);
}

void mark_rejected_images(Transaction& transaction, const wire::Exclusion& note, const std::set<std::string>& uids,
                          std::span<RequestRow> rows) {
  for (RequestRow& row : rows) {
    if (!row.stored || !uids.contains(row.get_image().sop_instance_uid())) {
      continue;
    }
    if (has_other_patient(note.identifiers(), row.get_image())) {
      row.stored->set_has_other_patients_note(true);
      request_recheck(*row.stored);
      save_row(transaction, row);
    } else if (is_report_rejected(transaction, row)) {
      mark_image_outdated(transaction, row);
    }
  }
}

void append_history(RequestRow& row, const wire::EvaluationHistory& addition) {
  if (!has_no_outcome(row)) {
    return;
  }
  wire::EvaluationHistory& history = *row.stored.value().mutable_history();
  if (!history.has_dispatch_us() && addition.has_dispatch_us()) {
    history.set_dispatch_us(addition.dispatch_us());
  }
  if (!addition.last_error_message().empty()) {
    history.set_last_error_message(addition.last_error_message());
  }
  history.set_attempt_count(history.attempt_count() + addition.attempt_count());
  history.mutable_attempts()->MergeFrom(addition.attempts());
  if (const int excess_count = history.attempts_size() - kFirstAttemptCount - kLastAttemptCount; excess_count > 0) {
    history.mutable_attempts()->DeleteSubrange(kFirstAttemptCount, excess_count);
  }
}

bool may_lack_transmissions(Transaction& transaction, const RequestRow& row) {
  // A report that has ended since the restore has got its reference then.
  return (row.event_number <= transaction.get_state().uncertain_event_count() ||
          (row.stored && row.stored->may_lack_transmissions())) &&
         (!row.reports.empty() || !row.stored || !row.stored->report_reference().empty());
}

bool may_have_reached_destination(const wire::Delivery& delivery, bool is_restored) {
  return delivery.start_token() != 0 || (is_restored && !delivery.has_ended_unsent());
}

std::string find_report_reference(Transaction& transaction, const RequestRow& row) {
  if (!row.stored || !row.stored->report_reference().empty() || row.reports.empty() || !row.delivery_context ||
      !may_lack_transmissions(transaction, row)) {
    return row.stored ? row.stored->report_reference() : "";
  }
  const Result<RequestRecord> record = convert_request(transaction, row.id, row.stored);
  return record.is_ok() ? get_report_reference(*record, *row.delivery_context) : "";
}

wire::SpooledRequest copy_without_result(Transaction& transaction, const RequestRow& row) {
  wire::SpooledRequest stored = row.stored.value_or(wire::SpooledRequest());
  stored.set_report_reference(find_report_reference(transaction, row));
  stored.clear_logits_fixed_point();
  stored.clear_varint_logits();
  stored.clear_is_out_of_range();
  return wire::SpooledRequest(stored);  // Unlike `stored`, a copy keeps no capacity for the logits.
}

RelatedRecord convert_to_record(Transaction& transaction, const RequestRow& row) {
  const auto version = row.stored ? transaction.read_version(row.stored->version_id()) : nullptr;
  const bool may_be_replaced = row.stored && row.get_report_state() == ReportState::kDelivered &&
                               row.stored->retention_start_us() < transaction.get_state().restore_clock_us();
  return {row.id,
          row.event_number,
          row.stored,
          version != nullptr ? version->manifest.name : "",
          row.get_report_state(),
          row.get_hold_cause(),
          row.reports.empty() ? may_be_replaced : !row.delivery_context,
          row.event_number <= transaction.get_state().restored_event_count()};
}

Decision reconcile_rows(Transaction& transaction, const Event& event, std::span<RequestRow> rows,
                        RequestContents* submitted, const std::function<Status()>& check_new_request) {
  std::vector<RelatedRecord> records;
  for (RequestRow& row : rows) {
    // Format 3 has no digest, but it has the preview of an undelivered report.
    if (submitted != nullptr && row.stored && row.stored->preview_digest().empty() &&
        row.stored->preview_sample_digest().empty()) {
      row.stored->set_preview_digest(compute_preview_digest(load_preview(transaction, row)));
    }
    // Likewise, formats 3 to 5 have the order only in the delivery context.
    if (submitted != nullptr && row.stored && !row.stored->has_order_digest() && row.delivery_context) {
      if (const Result<imaging::DicomAttributes> source = decode_delivery_context(*row.delivery_context);
          source.is_ok()) {
        row.stored->set_order_digest(
            compute_resend_key(Interface::kDicom, "", get_resend_identity(*source)).order_digest);
      }
    }
    records.push_back(convert_to_record(transaction, row));
  }
  Decision decision = decide_actions(event, records);
  if (submitted != nullptr && decision.status.is_ok() && !decision.equal_index) {
    for (const Action& action : decision.actions) {  // An inherited priority comes with its timeout.
      const std::optional<wire::SpooledRequest>& predecessor = rows[action.record_index].stored;
      if (predecessor && Priority(predecessor->priority()) == decision.priority &&
          decision.priority < Priority(submitted->stored.priority())) {
        submitted->stored.set_timeout_us(predecessor->timeout_us());
      }
    }
    submitted->stored.set_priority(uint32_t(decision.priority));
    submitted->hold_cause = decision.hold_cause;
    if (const Status status = check_new_request(); !status.is_ok()) {
      return {status};
    }
  }
  for (const Action& action : decision.actions) {
    apply_action(transaction, event, action, rows[action.record_index], submitted);
  }
  for (const size_t index : decision.outdated_indexes) {
    record_refused_correction(std::get<RefusalEvent>(event), rows[index]);
    mark_image_outdated(transaction, rows[index]);
  }
  return decision;
}

}  // namespace twinfer::gateway
