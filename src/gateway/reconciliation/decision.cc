#include "gateway/reconciliation/decision.h"

#include "gateway/core/image_identifiers.h"

namespace twinfer::gateway {
namespace {

using Records = std::span<const RelatedRecord>;

const wire::ImageIdentifiers& get_image(const RelatedRecord& record) { return record.stored->origin().identifiers(); }

bool are_both_set_and_different(const std::string& first, const std::string& second) {
  return !first.empty() && !second.empty() && first != second;
}

// Whether a PACS that confirms one of the two images also confirms the other. It ignores an issuer that one side lacks.
bool have_equal_query_keys(const wire::ImageIdentifiers& first, const wire::ImageIdentifiers& second) {
  return !first.sop_instance_uid().empty() && first.sop_instance_uid() == second.sop_instance_uid() &&
         first.study_instance_uid() == second.study_instance_uid() &&
         !are_both_set_and_different(first.series_instance_uid(), second.series_instance_uid()) &&
         compare_patients(first, second) != PatientComparison::kDifferent;
}

// How a stored request relates to an image of the same instance.
struct Comparison {
  bool has_same_key = false;
  bool is_same_image = false;  // It has the same key, or the PACS cannot distinguish the two.
  bool is_input_known = false;
  bool has_same_input = false;
  bool has_same_attributes = false;
  bool has_other_preview = false;
  bool is_ineligible = false;       // Under the request's version.
  bool is_anonymized_copy = false;  // The image is a copy of the request's under a pseudonym, and corrects nothing.

  bool is_other_version() const { return is_same_image || (has_same_input && !is_anonymized_copy); }
};

bool has_other_preview(const PreviewDigests& preview, const wire::SpooledRequest& stored) {
  return stored.preview_digest().empty()
             ? are_both_set_and_different(preview.sample_digest, stored.preview_sample_digest())
             : !preview.sample_digest.empty() && preview.compute_jpeg_ls_digest() != stored.preview_digest();
}

Comparison compare_image(const ImageEvent& image, const RelatedRecord& record) {
  const wire::SpooledRequest& stored = *record.stored;
  const auto position = image.inputs.find(stored.version_id());
  const InputSummary input = position != image.inputs.end() ? position->second : InputSummary();
  const bool has_same_key = stored.key_digest() == image.key.key_digest;
  return {
      .has_same_key = has_same_key,
      .is_same_image = has_same_key || have_equal_query_keys(get_image(record), image.identifiers),
      .is_input_known =
          !input.input_digest.empty() && stored.input_digest() != compute_input_digest(stored.instance_digest(), {}),
      .has_same_input = !input.input_digest.empty() && input.input_digest == stored.input_digest(),
      .has_same_attributes = stored.contents_digest() == image.key.contents_digest &&
                             stored.rendering() == image.key.rendering &&
                             !are_both_set_and_different(stored.order_digest(), image.key.order_digest),
      .has_other_preview = has_other_preview(input.preview, stored),
      .is_ineligible = input.is_ineligible,
      .is_anonymized_copy = !has_same_key && image.identifiers.is_anonymized() && !get_image(record).is_anonymized()};
}

bool is_equal_submission(const ImageEvent& image, const RelatedRecord& record) {
  const Comparison comparison = compare_image(image, record);
  const std::optional<wire::ImageIdentifiers>& patient = image.key.patient;
  return comparison.has_same_key && comparison.has_same_attributes && !comparison.has_other_preview &&
         (image.key.instance_digest.empty() || comparison.has_same_input) &&
         (!patient || !record.stored->has_origin() ||
          (list_stored_forms(patient->patient_id()).contains(get_image(record).patient_id()) &&
           list_stored_forms(patient->issuer_of_patient_id()).contains(get_image(record).issuer_of_patient_id())));
}

// Otherwise only a new request can give the result or the report.
bool can_serve_resend(const RelatedRecord& record, const SubmissionEvent& submission) {
  std::set<std::string> missing_destinations = submission.destinations;
  for (const wire::Delivery& delivery : record.stored->deliveries()) {
    if (delivery.outcome() != wire::REPORT_OUTCOME_DROPPED) {
      missing_destinations.erase(delivery.destination());
    }
  }
  const bool has_report =
      !record.is_report_lost && (is_undelivered(record.report_state) || record.report_state == ReportState::kDelivered);
  // A result of a release before 0.3.0 may be out of range. An idempotency key still returns its first result.
  const bool needs_range_check = RequestState(record.stored->state()) == RequestState::kSucceeded &&
                                 !record.stored->has_is_out_of_range() && !submission.key.instance_digest.empty();
  return RequestState(record.stored->state()) != RequestState::kFailed && !record.stored->is_withdrawn() &&
         !needs_range_check && ((has_report && missing_destinations.empty()) || !submission.needs_report);
}

bool is_unfinished(const RelatedRecord& record) {
  return RequestState(record.stored->state()) == RequestState::kPending || is_undelivered(record.report_state);
}

// `version_indexes` select the other versions of the image. An abandoned message may precede every one of them.
Status check_image_order(const ImageEvent& image, Records records, std::span<const size_t> version_indexes) {
  TWINFER_RETURN_IF_ERROR(image.change_order);
  const auto may_be_later = [&](size_t index) {
    const RelatedRecord& record = records[index];
    const wire::SpooledRequest stored = record.stored.value_or(wire::SpooledRequest());
    return image.order.may_precede(
        image.order.is_abandoned ? UINT64_MAX : std::max(record.event_number, stored.last_submission_number()),
        stored.message_id());
  };
  if (!image.key.instance_digest.empty() && std::ranges::any_of(version_indexes, may_be_later)) {
    return Error{ErrorCode::kUnavailable, "the stored version of this instance may be newer; send it again"};
  }
  return {};
}

// The records that the submission repeats, retries or corrects. An image with a request of its own leaves that of its
// anonymised copy, so that resends of the two do not supersede each other.
std::vector<size_t> list_predecessors(const SubmissionEvent& submission, Records records) {
  const bool has_own_request = std::ranges::any_of(records, [&](const RelatedRecord& record) {
    return record.stored && record.stored->key_digest() == submission.key.key_digest;
  });
  const auto is_predecessor = [&](const RelatedRecord& record) {
    const Comparison comparison = compare_image(submission, record);
    const bool is_pseudonym = get_image(record).is_anonymized() && !submission.identifiers.is_anonymized();
    return comparison.is_same_image || (comparison.is_other_version() && !(is_pseudonym && has_own_request));
  };
  std::vector<size_t> indexes;
  for (size_t index = 0; index < records.size(); ++index) {
    if (!records[index].stored || is_predecessor(records[index])) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

// After an error in `order`, the resend may precede a hold or a correction, so it must not be what ends them.
Decision decide_resend(const SubmissionEvent& submission, const RelatedRecord& record, size_t index,
                       const Status& order) {
  if (!order.is_ok() && !submission.is_rejected && (record.hold_cause || record.stored->is_image_outdated())) {
    return {order};
  }
  Decision decision = {.equal_index = index, .priority = submission.priority};
  if (submission.priority < Priority(record.stored->priority()) && is_unfinished(record)) {
    decision.actions.push_back({index, ActionKind::kRaisePriority});
  }
  if (!submission.key.instance_digest.empty() || record.is_restored) {
    decision.actions.push_back({index, ActionKind::kConfirm});
  }
  if (record.hold_cause && !submission.is_rejected) {
    decision.actions.push_back({index, ActionKind::kRelease});
    if (submission.replay_cause) {
      decision.actions.push_back({index, ActionKind::kHold, *submission.replay_cause});
    }
  }
  return decision;
}

Decision decide_event(const SubmissionEvent& submission, Records records) {
  const std::vector<size_t> predecessors = list_predecessors(submission, records);
  const Status order = check_image_order(submission, records, predecessors);
  const bool has_instance = !submission.key.instance_digest.empty();
  Status key_conflict;  // Spools that were merged may have used one idempotency key for several scans.
  for (const size_t index : predecessors) {
    const RelatedRecord& record = records[index];
    // Only a new request can supersede an instance's other predecessors.
    if (!record.stored || record.model_name.empty() || (has_instance && predecessors.size() > 1)) {
      continue;
    }
    const bool is_equal = is_equal_submission(submission, record);
    if (is_equal && can_serve_resend(record, submission)) {
      return decide_resend(submission, record, index, order);
    }
    if (!is_equal && !has_instance) {
      key_conflict = make_error(
          ErrorCode::kFailedPrecondition,
          "the idempotency key belongs to request {:02x}, which has other contents or another version or Patient-ID",
          fmt::join(model::view_as_bytes(record.id), ""));
    }
  }
  if (!key_conflict.is_ok() || !order.is_ok()) {
    return {key_conflict.is_ok() ? order : key_conflict};
  }
  if (submission.may_precede_refusal) {
    return {Error{ErrorCode::kUnavailable, "a refused version of this instance may be newer; send it again"}};
  }
  Decision decision = {.priority = submission.priority};
  for (const size_t index : predecessors) {
    decision.actions.push_back({index, ActionKind::kSupersede});
    if (const RelatedRecord& record = records[index]; record.stored && is_unfinished(record)) {
      decision.priority = std::min(decision.priority, Priority(record.stored->priority()));
    }
  }
  decision.hold_cause = submission.replay_cause;
  if (submission.is_rejected) {
    decision.hold_cause = std::max(decision.hold_cause, std::optional(HoldCause::kPossibleCorrection));
  }
  return decision;
}

Decision decide_event(const RefusalEvent& refusal, Records records) {
  Decision decision;
  std::vector<size_t> version_indexes;
  for (size_t index = 0; index < records.size(); ++index) {
    if (!records[index].stored) {  // A damaged request's report is never sent.
      continue;
    }
    const Comparison comparison = compare_image(refusal, records[index]);
    if (!comparison.is_other_version()) {
      continue;
    }
    version_indexes.push_back(index);
    const bool is_copy = comparison.has_same_key && comparison.has_same_attributes && !comparison.is_ineligible &&
                         (comparison.has_same_input || !comparison.is_input_known);
    if (!is_copy) {
      decision.outdated_indexes.push_back(index);
    }
    if (!is_copy && (comparison.has_same_input || is_undelivered(records[index].report_state))) {
      const bool is_withdrawn = comparison.has_same_input && !refusal.is_erased;
      decision.actions.push_back({index, is_withdrawn ? ActionKind::kWithdraw : ActionKind::kHold});
    }
  }
  const Status order = check_image_order(refusal, records, version_indexes);
  return order.is_ok() ? decision : Decision{decision.actions.empty() ? Status() : order};
}

// Holds each undelivered report whose record satisfies `is_selected`.
template <typename Predicate>
Decision hold_reports(Records records, HoldCause cause, const Predicate& is_selected) {
  Decision decision;
  for (size_t index = 0; index < records.size(); ++index) {
    if (is_undelivered(records[index].report_state) && is_selected(records[index])) {
      decision.actions.push_back({index, ActionKind::kHold, cause});
    }
  }
  return decision;
}

Decision decide_event(const RejectionNoteEvent& /*note*/, Records records) {
  return hold_reports(records, HoldCause::kPossibleCorrection, [](const RelatedRecord&) { return true; });
}

Decision decide_event(const RestoreEvent& /*restore*/, Records records) {
  return hold_reports(records, HoldCause::kRestoredSpool, [](const RelatedRecord&) { return true; });
}

Decision decide_event(const TombstoneEvent& event, Records records) {
  const wire::Tombstone& tombstone = event.tombstone;
  if (tombstone.kind() == wire::Tombstone::OUTDATED_REPORT) {
    return hold_reports(records, HoldCause::kPossibleCorrection, [&](const RelatedRecord& record) {
      return record.stored && record.stored->correction_time_us() < tombstone.counter();
    });
  }
  Decision decision;
  for (size_t index = 0; index < records.size(); ++index) {
    const RelatedRecord& record = records[index];
    const bool has_report = is_undelivered(record.report_state);
    const bool ends_request =
        !tombstone.cause().empty() && record.stored && RequestState(record.stored->state()) == RequestState::kPending;
    // The gateway that confirmed the resend lacked the tombstone. With it, the resend would have become a new request.
    if (record.stored && tombstone.time_us() != 0 && !event.is_final &&
        uint64_t(record.stored->confirmation_time_us()) > tombstone.time_us()) {
      if (has_report && record.stored->correction_time_us() < tombstone.time_us()) {
        decision.actions.push_back({index, ActionKind::kHold, HoldCause::kCancelledImage});
      }
    } else if (tombstone.kind() == wire::Tombstone::ERASED_REQUEST) {
      decision.actions.push_back({index, ActionKind::kErase});
    } else if (tombstone.kind() == wire::Tombstone::CANCELLED_REQUEST && (has_report || ends_request)) {
      decision.actions.push_back({index, ActionKind::kCancel});
    } else if (tombstone.kind() == wire::Tombstone::DROPPED_REPORT && has_report) {
      decision.actions.push_back({index, ActionKind::kDrop});
    }
  }
  return decision;
}

Decision decide_event(const ReleaseEvent& release, Records records) {
  Decision decision;
  for (size_t index = 0; index < records.size(); ++index) {
    if (const RelatedRecord& record = records[index]; record.hold_cause && *record.hold_cause <= release.max_cause) {
      decision.actions.push_back(release.cancelled_image_ids.contains(record.id)
                                     ? Action{index, ActionKind::kHold, HoldCause::kCancelledImage}
                                     : Action{index, ActionKind::kRelease});
    }
  }
  return decision;
}

// Inputs are comparable only within one model, whose name is part of the instance's digest.
bool is_conflicting_version(const RelatedRecord& first, const RelatedRecord& second) {
  const wire::SpooledRequest &left = *first.stored, &right = *second.stored;
  return (left.key_digest() == right.key_digest() || have_equal_query_keys(get_image(first), get_image(second))) &&
         (left.contents_digest() != right.contents_digest() || left.rendering() != right.rendering() ||
          are_both_set_and_different(left.order_digest(), right.order_digest()) ||
          (left.instance_digest() == right.instance_digest() && left.input_digest() != right.input_digest()));
}

Decision decide_event(const MoveEvent& move, Records records) {
  const auto* exclusion = std::get_if<wire::Exclusion>(&move.moved);
  const auto has_conflict = [&](const RelatedRecord& record) {
    if (!record.stored || exclusion == nullptr) {
      return record.stored && is_conflicting_version(std::get<RelatedRecord>(move.moved), record);
    }
    wire::ImageIdentifiers refused = exclusion->identifiers();  // Those of the last of its images.
    refused.set_sop_instance_uid(get_image(record).sop_instance_uid());
    refused.clear_series_instance_uid();
    return exclusion->cause() == kRejectionNoteCause
               ? refused.study_instance_uid() == get_image(record).study_instance_uid()
               : have_equal_query_keys(get_image(record), refused) &&
                     may_correct_image(*exclusion, get_image(record), record.model_name);
  };
  Decision decision = hold_reports(records, HoldCause::kPossibleCorrection, has_conflict);
  if (std::ranges::any_of(records, has_conflict)) {
    decision.hold_cause = HoldCause::kPossibleCorrection;
  }
  return decision;
}

}  // namespace

MessageOrder get_message_order(const std::optional<Receipt>& receipt, uint64_t clock_us) {
  if (!receipt) {
    return {};
  }
  MessageOrder order = {.message_id = receipt->message_id, .is_abandoned = receipt->is_abandoned()};
  if (order.is_abandoned || receipt->is_delayed(clock_us)) {
    order.receipt_number = receipt->position.event_count;
  }
  return order;
}

Decision decide_actions(const Event& event, std::span<const RelatedRecord> records) {
  return std::visit([&](const auto& alternative) { return decide_event(alternative, records); }, event);
}

// For an image of the same patient and study, neither a temporary refusal nor another model's is a correction.
bool may_correct_image(const wire::Exclusion& exclusion, const wire::ImageIdentifiers& image,
                       std::string_view model_name) {
  return list_excluded_uids(exclusion).contains(image.sop_instance_uid()) &&
         (has_other_patient(exclusion.identifiers(), image) ||
          exclusion.identifiers().study_instance_uid() != image.study_instance_uid() ||
          (!exclusion.is_temporary() && (exclusion.model_name().empty() || exclusion.model_name() == model_name)));
}

std::set<std::string> list_excluded_uids(const wire::Exclusion& exclusion) {
  std::set<std::string> uids(exclusion.earlier_sop_instance_uids().begin(),
                             exclusion.earlier_sop_instance_uids().end());
  uids.insert(exclusion.identifiers().sop_instance_uid());
  uids.erase("");
  return uids;
}

// A device's copy may lack the issuer that the PACS adds to its own. The name and the birth date then decide.
bool has_other_patient(const wire::ImageIdentifiers& first, const wire::ImageIdentifiers& second) {
  const bool has_other_issuer = (first.issuer_of_patient_id() != second.issuer_of_patient_id() ||
                                 first.patient_issuer_uid() != second.patient_issuer_uid()) &&
                                (are_both_set_and_different(first.name_tag(), second.name_tag()) ||
                                 are_both_set_and_different(first.birth_date_tag(), second.birth_date_tag()));
  return compare_patients(first, second) == PatientComparison::kDifferent || has_other_issuer ||
         (first.has_patient_digest() && second.has_patient_digest()
              ? first.patient_digest() != second.patient_digest()
              : first.patient_id().empty() && first.study_instance_uid() != second.study_instance_uid());
}

}  // namespace twinfer::gateway
