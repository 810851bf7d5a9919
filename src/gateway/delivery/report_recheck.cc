#include "gateway/delivery/report_recheck.h"

#include <fmt/ranges.h>

#include "gateway/delivery/report_retraction.h"
#include "gateway/spool/request_rows.h"
#include "imaging/dicom/dataset.h"

namespace twinfer::gateway {
namespace {

using wire::RecheckState;

bool has_exceeded_tolerance(const RecheckContext& context, int64_t time_us) {
  return context.time - WallTime(WallTime::duration(time_us)) >= context.absence_tolerance;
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

// The other destinations answer no query and may ignore a retraction, and a RIS may have merged the two patients
// itself, so a person decides. `is_replaced`: a successor with the same patient has given them the right result.
RecheckState add_copy_alert(const RecheckContext& context, const RecheckedRequest& request, RecheckState state,
                            bool is_replaced) {
  std::vector<std::string> destinations = list_copy_destinations(request);
  std::erase_if(destinations, [&](const std::string& name) {
    return is_replaced &&
           (!context.copy_associations.contains(name) || std::ranges::count(state.noted_destinations(), name) > 0);
  });
  if (state.is_orphaned() && state.alert() == RecheckState::ALERT_NONE && !destinations.empty() &&
      !request.stored.is_copy_alert_acknowledged()) {
    state.set_alert(RecheckState::ALERT_COPY_ORPHANED);
    state.set_alert_detail(
        fmt::format("the PACS no longer has the image under its patient and as it was scored, and its result may "
                    "have been sent to {}; correct it there, and then acknowledge this alert",
                    fmt::join(destinations, ", ")));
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
  const bool lacks_replacement = (previous.may_have_note() || previous.is_retracted()) && !has_successor;
  std::vector<ResultInstance> instances;
  if (!verdict.has_image || verdict.has_several_patients) {
    TWINFER_ASSIGN_OR_RETURN(instances, list_stored_instances(context.client, request));
  }
  // The image may be in another series of the study, or may have arrived with its report since the first query.
  if (verdict.state == ImageState::kAbsent && !verdict.has_image &&
      (!instances.empty() || lacks_replacement || !list_copy_destinations(request).empty())) {
    TWINFER_ASSIGN_OR_RETURN(verdict, verify_image(/*searches_study=*/true));
  }
  context.copy_ids = verdict.copies.request_ids;
  RecheckState state = set_alert(previous, RecheckState::ALERT_NONE, {}, "");
  state.clear_error_message();
  state.clear_first_absence_us();
  state.clear_is_report_check_due();
  state.set_is_orphaned(verdict.state != ImageState::kPresent);
  state.set_is_duplicate_acknowledged(state.is_duplicate_acknowledged() && verdict.copies.has_copy);
  if (!verdict.has_image) {
    TWINFER_ASSIGN_OR_RETURN(state, handle_wrong_result(context, request, state, verdict, instances));
  } else if (verdict.has_several_patients && !instances.empty()) {
    state = set_alert(state, RecheckState::ALERT_SEVERAL_PATIENTS, instances,
                      "the study is under several patients, and a rejection note would apply to each");
  } else if (lacks_replacement) {  // DICOM cannot undo a rejection note.
    state.set_alert(RecheckState::ALERT_REPORT_REJECTED);
    state.set_alert_detail("the image has returned after the retraction of its report; send it again for a new one");
  } else if (verdict.state == ImageState::kPresent) {
    TWINFER_ASSIGN_OR_RETURN(state, check_report_exists(context, request, state));
  }
  if (verdict.may_be_rejected && !request.stored.report_reference().empty() &&
      state.alert() == RecheckState::ALERT_NONE) {
    state.set_alert(RecheckState::ALERT_COPY_ORPHANED);
    state.set_alert_detail(
        "a rejection note with a long list may reject the image; if it does, remove the result at "
        "each destination, and then acknowledge this alert");
  }
  if (verdict.copies.has_copy && state.alert() == RecheckState::ALERT_NONE) {
    state.set_alert(RecheckState::ALERT_DUPLICATE_EXPOSURE);
    state.set_alert_detail(
        "the PACS also has this exposure under another patient; delete the wrong patient's image "
        "with its reports, or acknowledge this alert");
  }
  return add_copy_alert(context, request, state, has_successor && verdict.has_other_pixels);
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
