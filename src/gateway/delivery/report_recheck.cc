#include "gateway/delivery/report_recheck.h"

#include <fmt/ranges.h>

#include "gateway/core/image_identifiers.h"
#include "gateway/core/input_codec.h"
#include "gateway/delivery/report_retraction.h"
#include "gateway/delivery/unknown_reports.h"
#include "gateway/rendering/report.h"
#include "gateway/spool/lost_requests.h"
#include "gateway/spool/patient_digests.h"
#include "gateway/spool/request_changes.h"
#include "gateway/spool/retraction_queue.h"
#include "gateway/spool/study_state.h"
#include "imaging/dicom/attribute_fields.h"
#include "imaging/dicom/dataset.h"

namespace twinfer::gateway {
namespace {

using wire::RecheckState;

bool has_exceeded_tolerance(const RecheckContext& context, int64_t time_us) {
  return context.time - WallTime(WallTime::duration(time_us)) >= context.absence_tolerance;
}

// Another `evidence` needs another acknowledgement.
void request_review(RecheckState& state, std::string_view task, std::string_view evidence = {}) {
  state.set_review_digest(compute_short_digest(
      {model::view_as_bytes(state.review_digest()), model::view_as_bytes(task), model::view_as_bytes(evidence)}));
  if (state.alert() == RecheckState::ALERT_NONE) {
    state.set_alert(RecheckState::ALERT_COPY_ORPHANED);
    state.set_alert_detail(fmt::format("{}, and then acknowledge this alert", task));
  }
}

// A resend that equals a delivered request gets no report of its own, although a person may have deleted the study.
Result<RecheckState> check_report_exists(RecheckContext& context, const RecheckedRequest& request, RecheckState state) {
  const RecheckState& previous = request.stored.recheck();
  const wire::Delivery* delivery = find_delivery(request.stored, kPacsDestination);
  const bool is_due = previous.is_report_check_due() || previous.is_orphaned() ||
                      previous.alert() == RecheckState::ALERT_REPORT_MISSING;
  if (!is_due || delivery == nullptr || delivery->outcome() != wire::REPORT_OUTCOME_DELIVERED ||
      !request.stored.superseding_id().empty()) {
    return state;
  }
  TWINFER_ASSIGN_OR_RETURN(const std::vector<ResultInstance> instances, list_stored_instances(context.client, request));
  if (delivery->is_report_stored()
          ? std::ranges::count(instances, UID_EnhancedSRStorage, &ResultInstance::sop_class_uid) > 0
          : !instances.empty()) {
    return state;
  }
  if (has_exceeded_tolerance(context, delivery->end_time_us())) {
    state.set_alert(RecheckState::ALERT_REPORT_MISSING);
    state.set_alert_detail("the PACS has the image without its delivered report; send it again for a new one");
  } else {  // A router may still have it.
    state.set_is_report_check_due(true);
  }
  return state;
}

// `verdict` has no image. A study that has moved as a whole has taken its reports along.
Result<RecheckState> handle_wrong_result(RecheckContext& context, const RecheckedRequest& request, RecheckState state,
                                         const ImageVerdict& verdict, std::span<const ResultInstance> instances) {
  const bool has_copies = !list_copy_destinations(request).empty();
  if (instances.empty() && !has_copies) {
    return state;
  }
  // Unlike an absence, a contradiction is no merge of patients, whatever has become of the study.
  if (has_copies && verdict.state == ImageState::kConflicting && !request.stored.skips_query()) {
    state.set_is_retracted(true);
  }
  TWINFER_ASSIGN_OR_RETURN(
      const QueryMatches studies,
      query_note_study(context.client, request.stored.origin().identifiers().study_instance_uid()));
  if (studies.empty()) {
    return set_alert(state, RecheckState::ALERT_IMAGE_ABSENT, instances,
                     "the PACS returns the instances, but not their study");
  }
  if (count_distinct_patients(studies) > 1) {
    return set_alert(state, RecheckState::ALERT_SEVERAL_PATIENTS, instances,
                     "the study is under several patients, and a rejection note would apply to each");
  }
  if (verdict.state == ImageState::kAbsent) {
    const int64_t previous_us = request.stored.recheck().first_absence_us();
    state.set_first_absence_us(previous_us != 0 ? previous_us : context.time.time_since_epoch().count());
  }
  const bool is_due = verdict.state != ImageState::kAbsent || state.is_retracted() ||
                      has_exceeded_tolerance(context, state.first_absence_us());
  return retract_result(context, request, state, *studies[0], instances, is_due);
}

// The result is wrong. A PACS may have given its report other UIDs, and then only the series' description is left.
Result<RecheckState> check_changed_report_uids(RecheckContext& context, const RecheckedRequest& request,
                                               RecheckState state) {
  const wire::Delivery* delivery = find_delivery(request.stored, kPacsDestination);
  if (delivery == nullptr || delivery->start_token() == 0 || request.version == nullptr || state.may_have_note() ||
      state.alert() != RecheckState::ALERT_NONE) {
    return state;
  }
  const QueryKeys keys = {{DCM_StudyInstanceUID, request.stored.origin().identifiers().study_instance_uid()},
                          {DCM_SeriesInstanceUID, ""},
                          {DCM_Modality, "SR"},
                          {DCM_SeriesDescription, ""}};
  TWINFER_ASSIGN_OR_RETURN(const QueryMatches matches,
                           query_optional_evidence(context.client, "SERIES", keys, kRecheckResponseTimeout));
  for (const std::unique_ptr<DcmDataset>& series : matches) {
    const std::string uid = imaging::get_string(*series, DCM_SeriesInstanceUID);
    if (!is_derived_uid(uid) &&
        imaging::get_string(*series, DCM_SeriesDescription) == format_report_description(request.version->manifest)) {
      request_review(state,
                     "the PACS no longer has the image as it was scored, and its study has this model's reports under "
                     "changed UIDs; remove the image's report");
      break;
    }
  }
  return state;
}

// The result is wrong. A lost request may have sent the same one, or that of another image.
Result<RecheckState> check_unknown_reports(RecheckContext& context, const RecheckedRequest& request,
                                           RecheckState state) {
  TWINFER_ASSIGN_OR_RETURN(const std::set<std::string> uids,
                           find_unknown_reports(context.client, context.database, request, kRecheckResponseTimeout));
  if (!uids.empty()) {
    request_review(state,
                   fmt::format("the PACS no longer has the image as it was scored, and its study has the reports {}, "
                               "whose requests the restored spool lacks; remove the image's reports and overlays",
                               fmt::join(uids, ", ")));
  }
  return state;
}

// The other destinations answer no query and may ignore a retraction, and a RIS may have merged the two patients
// itself, so a person decides. At `replaced_destinations`, a successor with the same patient gives the right result.
RecheckState add_copy_alert(const RecheckContext& context, const RecheckedRequest& request, RecheckState state,
                            const std::set<std::string>& replaced_destinations) {
  std::vector<std::string> destinations = list_copy_destinations(request);
  std::erase_if(destinations, [&](const std::string& name) {
    return replaced_destinations.contains(name) &&
           (!context.copy_associations.contains(name) || std::ranges::count(state.noted_destinations(), name) > 0);
  });
  const bool is_acknowledged = request.stored.is_copy_alert_acknowledged() &&
                               state.merged_patient_tag() == request.stored.recheck().merged_patient_tag();
  if (state.is_orphaned() && state.alert() == RecheckState::ALERT_NONE && !destinations.empty() && !is_acknowledged) {
    state.set_alert(RecheckState::ALERT_COPY_ORPHANED);
    state.set_alert_detail(
        fmt::format("the PACS no longer has the image under its patient and as it was scored, and its result may "
                    "have been sent to {}; correct it there, and then acknowledge this alert",
                    fmt::join(destinations, ", ")));
  }
  return state;
}

// For a request whose pixels a successor has corrected. An alert can keep it beyond that successor's expiry, so a
// missing replacement is also a cause of a review, which the stored state remembers.
RecheckState check_replacement(const RecheckContext& context, const RecheckedRequest& request, RecheckState state,
                               const SuccessorSummary& successors, bool had_review) {
  const std::vector<std::string> destinations = list_copy_destinations(request);
  std::set<std::string> replaced_destinations = successors.replaced_destinations;
  if (!successors.has_last_successor && !had_review) {
    replaced_destinations.insert(destinations.begin(), destinations.end());
  }
  state = add_copy_alert(context, request, state, replaced_destinations);
  if (!std::ranges::all_of(destinations, [&](const auto& name) { return replaced_destinations.contains(name); })) {
    request_review(state, "no correction has replaced the result at each destination; correct it there");
  }
  return state;
}

// What the PACS has of the image in the study into which its last correction has moved it.
Result<ImageVerdict> query_correction(RecheckContext& context, const RecheckedRequest& request) {
  ImageQuery query = {
      .image = request.stored.origin().identifiers(),
      .timeout = kRecheckResponseTimeout,
      .retrieve_attributes = [](const InstanceUids&) { return std::vector<imaging::DicomAttributes>(); }};
  query.image.set_study_instance_uid(request.stored.correction_study_uid());
  query.image.clear_series_instance_uid();
  return query_image(context.client, query);
}

// An absent study may be a merge, but not if the PACS has the image elsewhere, as a correction that the model excludes.
Result<RecheckState> check_excluded_correction(RecheckContext& context, const RecheckedRequest& request,
                                               RecheckState state) {
  const wire::SpooledRequest& stored = request.stored;
  if (!state.is_image_absent() || state.is_retracted() || stored.correction_study_uid().empty() ||
      !stored.superseding_id().empty() || !stored.is_image_outdated() || !stored.has_ineligible_content_tags() ||
      stored.skips_query() || list_copy_destinations(request).empty()) {
    return state;
  }
  // The same evidence as in the former study, since the site's filter alone says nothing against a result.
  RecheckedRequest moved = request;
  moved.stored.mutable_origin()->mutable_identifiers()->set_study_instance_uid(stored.correction_study_uid());
  TWINFER_ASSIGN_OR_RETURN(
      const RecheckVerdict correction,
      context.verifier.verify_sent_report(context.client, moved, /*searches_study=*/true, kRecheckResponseTimeout));
  // Without a retrieval, the new study itself shows that the PACS has the correction.
  state.set_is_retracted((correction.state == ImageState::kConflicting && !correction.has_image) ||
                         correction.may_be_excluded);
  return state;
}

// The HL7 subjects that are not the image's order in the PACS.
Result<uint32_t> find_former_orders(RecheckContext& context, const RecheckedRequest& request,
                                    const ImageVerdict& verdict) {
  const wire::SpooledRequest& stored = request.stored;
  if (verdict.state != ImageState::kAbsent || stored.correction_study_uid().empty()) {
    return compute_former_order_mask(stored, stored.origin().identifiers().study_instance_uid(),
                                     verdict.accession_number);
  }
  TWINFER_ASSIGN_OR_RETURN(const ImageVerdict correction, query_correction(context, request));
  return correction.state == ImageState::kAbsent
             ? 0
             : compute_former_order_mask(stored, stored.correction_study_uid(), correction.accession_number);
}

bool has_other_order_digest(const wire::SpooledRequest& stored, const SuccessorSummary& successors) {
  return stored.has_order_digest() && !successors.last_order_digest.empty() &&
         successors.last_order_digest != stored.order_digest();
}

// The corrected request has sent no HL7 message, but may replay a lost one that has. No retraction can name that one.
Result<RecheckState> check_lost_message(RecheckContext& context, const RecheckedRequest& request, RecheckState state,
                                        const ImageVerdict& verdict, const SuccessorSummary& successors) {
  TWINFER_ASSIGN_OR_RETURN(const bool may_be_replay, may_repeat_lost_request(context.database, request.event_number));
  if (!may_be_replay) {
    return state;
  }
  TWINFER_ASSIGN_OR_RETURN(const uint32_t mask, find_former_orders(context, request, verdict));
  const bool is_replaced =
      verdict.has_other_pixels && successors.replaced_destinations.contains(std::string(kHl7Destination));
  if (mask != 0 || has_other_order_digest(request.stored, successors) || (state.is_orphaned() && !is_replaced)) {
    request_review(state,
                   "a request that the restore has lost may have sent an HL7 message for this version of the image, "
                   "which was corrected since; correct the result in the RIS");
  }
  return state;
}

// Another order in the PACS alone may be a merge of two orders, whose results the RIS has moved itself, so a person
// decides. With a correction of the image, the result is retracted.
Result<RecheckState> check_order(RecheckContext& context, const RecheckedRequest& request, RecheckState state,
                                 const RecheckVerdict& verdict, const SuccessorSummary& successors) {
  const wire::Delivery* delivery = find_delivery(request.stored, kHl7Destination);
  const bool has_successor = !request.stored.superseding_id().empty();
  const bool is_corrected = has_successor || request.stored.is_image_outdated();
  if (delivery == nullptr || !may_have_reached_destination(*delivery, request.is_restored)) {
    return delivery != nullptr && is_corrected ? check_lost_message(context, request, state, verdict, successors)
                                               : state;
  }
  TWINFER_ASSIGN_OR_RETURN(uint32_t mask, find_former_orders(context, request, verdict));
  // Otherwise the successor's message compares the order numbers, which C-FIND does not return.
  const bool lacks_message = has_successor && !successors.replaced_destinations.contains(std::string(kHl7Destination));
  const wire::Hl7Subject& sent_subject = delivery->sent_subject();
  if (lacks_message && verdict.file_subject &&
      verdict.file_subject->accession_number() == sent_subject.accession_number()) {
    mask |= uint32_t(has_other_order_number(sent_subject, *verdict.file_subject));
  }
  const bool may_have_other_number = lacks_message && !verdict.file_subject && !state.is_retracted() &&
                                     (mask | delivery->former_order_mask()) == 0 &&
                                     has_other_order_digest(request.stored, successors);
  context.former_order_mask = is_corrected && !state.is_retracted() ? mask & ~delivery->former_order_mask() : 0;
  // An undelivered message follows the PACS, and release 0.3.0 did not store which order it had sent. The further bits
  // are the orders of earlier attempts.
  const bool has_fixed_order = delivery->outcome() != wire::REPORT_OUTCOME_UNSPECIFIED && delivery->has_sent_subject();
  const bool may_hit_successor = successors.has_unknown_subject && (mask | delivery->former_order_mask()) != 0;
  const bool has_other_order =
      (has_successor ? delivery->is_retraction_omitted() || may_have_other_number || may_hit_successor
                     : ((mask % 2 == 1 && (has_fixed_order || is_corrected)) || mask > 1 ||
                        delivery->former_order_mask() % 2 == 1));
  if (has_other_order) {
    request_review(state, "the image has another order than its HL7 message had; correct the result in the RIS",
                   has_successor ? "" : verdict.accession_number);
  }
  return state;
}

}  // namespace

Result<RecheckState> recheck_report(RecheckContext& context, const RecheckedRequest& request) {
  const auto verify_image = [&](bool searches_study) {
    return context.verifier.verify_sent_report(context.client, request, searches_study, kRecheckResponseTimeout);
  };
  TWINFER_ASSIGN_OR_RETURN(RecheckVerdict verdict, verify_image(/*searches_study=*/false));
  const RecheckState& previous = request.stored.recheck();
  const bool has_successor = !request.stored.superseding_id().empty();
  const bool had_review = !previous.review_digest().empty();  // A note stores a state without it.
  const bool lacks_replacement = (previous.may_have_note() || previous.is_retracted()) && !has_successor;
  std::vector<ResultInstance> instances;
  if (!verdict.has_image || verdict.has_several_patients) {
    TWINFER_ASSIGN_OR_RETURN(instances, list_stored_instances(context.client, request));
  }
  // The image may be in another series of the study, or may have arrived with its report since the first query.
  if (verdict.state == ImageState::kAbsent && !verdict.has_image) {
    TWINFER_ASSIGN_OR_RETURN(verdict, verify_image(/*searches_study=*/true));
  }
  context.copy_ids = verdict.copies.request_ids;
  RecheckState state = set_alert(previous, RecheckState::ALERT_NONE, {}, "");
  state.clear_error_message();
  state.clear_review_digest();
  state.clear_first_absence_us();
  state.clear_is_report_check_due();
  state.set_is_orphaned(verdict.state != ImageState::kPresent);
  state.set_is_image_absent(verdict.state == ImageState::kAbsent && !verdict.has_image);
  if (!verdict.has_several_patients) {
    const bool is_merged = verdict.state == ImageState::kConflicting && verdict.has_image && verdict.study != nullptr;
    state.set_merged_patient_tag(
        is_merged ? compute_patient_tag(get_image_identifiers(imaging::read_attribute_fields(*verdict.study))) : "");
  }
  state.set_is_duplicate_acknowledged(state.is_duplicate_acknowledged() &&
                                      (verdict.copies.has_copy || !verdict.former_result_ids.empty()));
  if (!verdict.has_image) {
    TWINFER_ASSIGN_OR_RETURN(state, check_excluded_correction(context, request, state));
    TWINFER_ASSIGN_OR_RETURN(state, handle_wrong_result(context, request, state, verdict, instances));
    TWINFER_ASSIGN_OR_RETURN(state, check_changed_report_uids(context, request, state));
    TWINFER_ASSIGN_OR_RETURN(state, check_unknown_reports(context, request, state));
  } else if (verdict.has_several_patients && !instances.empty()) {
    state = set_alert(state, RecheckState::ALERT_SEVERAL_PATIENTS, instances,
                      "the study is under several patients, and a rejection note would apply to each");
  } else if (lacks_replacement) {  // DICOM cannot undo a rejection note.
    state.set_alert(RecheckState::ALERT_REPORT_REJECTED);
    state.set_alert_detail("the image has returned after the retraction of its report; send it again for a new one");
  } else if (verdict.state == ImageState::kPresent) {
    TWINFER_ASSIGN_OR_RETURN(state, check_report_exists(context, request, state));
  }
  if (verdict.copies.has_copy && state.alert() == RecheckState::ALERT_NONE) {
    state.set_alert(RecheckState::ALERT_DUPLICATE_EXPOSURE);
    state.set_alert_detail(
        "the PACS also has this exposure under another patient; delete the wrong patient's image "
        "with its reports, or acknowledge this alert");
  }
  if (!has_successor) {
    set_former_result_alert(verdict.former_result_ids, state);
  }
  if (verdict.may_be_excluded) {
    request_review(state,
                   "the model excludes a correction of the image, which the PACS neither confirms nor allows to "
                   "retrieve; if it has that correction, remove the result at each destination");
  }
  if (verdict.may_be_rejected) {
    request_review(state,
                   "a rejection note under another patient lists the image; unless it rejects a former version, remove "
                   "the result at each destination");
  }
  SuccessorSummary successors;
  if (has_successor) {
    TWINFER_ASSIGN_OR_RETURN(successors, summarize_successors(context.database, request.id));
  }
  state = has_successor && verdict.has_other_pixels ? check_replacement(context, request, state, successors, had_review)
                                                    : add_copy_alert(context, request, state, {});
  return check_order(context, request, state, verdict, successors);
}

Result<std::vector<std::string>> query_patient_studies(PacsClient& client, const std::string& patient_id) {
  TWINFER_ASSIGN_OR_RETURN(
      const QueryMatches studies,
      query_pacs(client, "STUDY", {{DCM_PatientID, patient_id}, {DCM_StudyInstanceUID, ""}}, kRecheckResponseTimeout));
  std::vector<std::string> study_uids;
  for (const std::unique_ptr<DcmDataset>& study : studies) {
    study_uids.push_back(imaging::get_string(*study, DCM_StudyInstanceUID));
  }
  return study_uids;
}

}  // namespace twinfer::gateway
