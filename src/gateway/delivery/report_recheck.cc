#include "gateway/delivery/report_recheck.h"

#include <absl/strings/str_split.h>
#include <dcmtk/dcmdata/dcuid.h>
#include <fmt/ranges.h>

#include "gateway/core/image_identifiers.h"
#include "gateway/delivery/pacs_query.h"
#include "gateway/rendering/rejection_note.h"
#include "imaging/dicom/attribute_fields.h"

namespace twinfer::gateway {
namespace {

using RecheckState = wire::RecheckState;

constexpr std::chrono::seconds kRecheckResponseTimeout{10};

// Absent unless a release before 0.2.1 has made the report. Its UIDs then do not follow from the request id.
std::optional<ResultInstance> find_former_report(const RecheckedRequest& request) {
  const std::vector<std::string> uids = absl::StrSplit(request.stored.report_reference(), '\\');
  if (uids.size() != 3 || uids[2] == derive_report_instance(request.id.to_hex(), "").sop_instance_uid) {
    return std::nullopt;
  }
  return ResultInstance{UID_EnhancedSRStorage, uids[1], uids[2]};
}

// Ignores what the spool says about their delivery, since a restore can lose that.
Result<std::vector<ResultInstance>> list_stored_instances(PacsClient& client, const RecheckedRequest& request) {
  const std::optional<ResultInstance> former_report = find_former_report(request);
  const std::string identity = request.id.to_hex();
  const std::string& study_uid = request.stored.origin().identifiers().study_instance_uid();
  std::vector<ResultInstance> candidates = {former_report.value_or(derive_report_instance(identity, identity)),
                                            derive_overlay_instance(identity, identity)};
  if (const std::string& series_key = request.stored.series_key(); !series_key.empty()) {
    candidates.insert(candidates.end(),
                      {derive_report_instance(identity, series_key), derive_overlay_instance(identity, series_key)});
  }
  std::vector<ResultInstance> instances;
  for (const ResultInstance& instance : candidates) {
    TWINFER_ASSIGN_OR_RETURN(const bool is_stored,
                             has_instance(client, {study_uid, instance.series_instance_uid, instance.sop_instance_uid},
                                          kRecheckResponseTimeout));
    instances.insert(instances.end(), is_stored ? 1 : 0, instance);
  }
  return instances;
}

// With the attributes that a note copies. A PACS may drop characters from any text, so a note has no text that the
// spool cannot confirm.
Result<QueryMatches> query_study(PacsClient& client, const std::string& study_uid) {
  QueryKeys keys = {{DCM_StudyInstanceUID, study_uid}};
  for (const DcmTagKey& tag : {DCM_PatientName, DCM_PatientID, DCM_IssuerOfPatientID, DCM_PatientBirthDate,
                               DCM_PatientSex, DCM_StudyDate, DCM_StudyTime, DCM_AccessionNumber}) {
    keys.emplace_back(tag, "");
  }
  return query_pacs(client, "STUDY", keys, kRecheckResponseTimeout);
}

Result<ImageVerdict> query_image(PacsClient& client, const wire::ImageIdentifiers& image,
                                 const imaging::TermSet& views) {
  ImageVerdict verdict = verify_image(client, image, views, kRecheckResponseTimeout);
  if (verdict.state == ImageState::kFailed) {
    return Error{ErrorCode::kUnavailable, verdict.cause};
  }
  return verdict;
}

// Ends the alert if `instances` is empty.
RecheckState set_alert(RecheckState state, RecheckState::Alert alert, std::span<const ResultInstance> instances,
                       const std::string& detail) {
  state.set_alert(instances.empty() ? RecheckState::ALERT_NONE : alert);
  state.set_alert_detail(instances.empty() ? "" : detail);
  state.clear_misfiled_instance_uids();
  for (const ResultInstance& instance : instances) {
    state.add_misfiled_instance_uids(instance.sop_instance_uid);
  }
  return state;
}

// Fails unless the match `study` has exactly the patient of `image`. A difference may be an update or a lossy answer,
// and a note with the wrong one of the two values would add a patient to the study or rename its patient.
Result<imaging::DicomAttributes> confirm_note_attributes(PacsClient& client, const wire::ImageIdentifiers& image,
                                                         DcmDataset& study) {
  imaging::DicomAttributes attributes = imaging::read_attribute_fields(study);
  const wire::ImageIdentifiers answer = get_image_identifiers(attributes);
  // An equal answer may be the lossy form of another patient, so the PACS also compares its own values.
  const QueryKeys keys = {{DCM_StudyInstanceUID, image.study_instance_uid()},
                          {DCM_PatientID, image.patient_id()},
                          {DCM_IssuerOfPatientID, image.issuer_of_patient_id()}};
  TWINFER_ASSIGN_OR_RETURN(const QueryMatches matches, query_pacs(client, "STUDY", keys, kRecheckResponseTimeout));
  if (matches.empty() || answer.patient_id() != image.patient_id() ||
      answer.issuer_of_patient_id() != image.issuer_of_patient_id() ||
      answer.patient_digest() != image.patient_digest() || answer.name_tag() != image.name_tag()) {
    return Error{ErrorCode::kFailedPrecondition,
                 "the PACS does not confirm the image's Patient ID, issuer and name for the study, so a rejection note "
                 "could add a patient to it"};
  }
  if (answer.accession_number() != image.accession_number()) {
    attributes.accession_number.clear();
  }
  return attributes;
}

Status open_note_association(PacsClient& client) {
  TWINFER_RETURN_IF_ERROR(client.is_open() ? Status() : client.open_association());
  if (!client.accepts_class(UID_KeyObjectSelectionDocumentStorage)) {
    return Error{ErrorCode::kUnavailable, "the PACS does not accept Key Object Selection"};
  }
  return {};
}

Status store_rejection_note(PacsClient& client, const imaging::DicomAttributes& study,
                            std::span<const ResultInstance> instances) {
  std::vector<ResultInstance> references(instances.begin(), instances.end());
  for (ResultInstance& reference : references) {
    if (const char* uid = client.find_report_class();
        uid != nullptr && reference.sop_class_uid == UID_EnhancedSRStorage) {
      reference.sop_class_uid = uid;
    }
  }
  TWINFER_ASSIGN_OR_RETURN(const auto note, build_rejection_note(study, references, get_wall_time()));
  return client.store_instance(*note, kRecheckResponseTimeout);
}

// `study` has `instances`, and lacks their image or has it in a view that the model excludes.
Result<RecheckState> retract_instances(PacsClient& client, const RecheckedRequest& request, RecheckState state,
                                       DcmDataset& study, std::span<const ResultInstance> instances,
                                       const std::function<Status(const RecheckState&)>& prepare_note) {
  const auto create_alert = [&](std::span<const ResultInstance> misfiled_instances, const std::string& detail) {
    return set_alert(state, RecheckState::ALERT_IMAGE_ABSENT, misfiled_instances, detail);
  };
  constexpr const char* kIgnoredNoteDetail = "the PACS has stored a rejection note, and still returns the instances";
  if (request.stored.skips_query()) {
    return create_alert(instances, "an administrator has released the report, so it gets no rejection note");
  }
  if (find_former_report(request)) {  // A note for the report alone would end the alert, and leave the overlay.
    return create_alert(instances, "a release before 0.2.1 has made the report, so the UID of any overlay is unknown");
  }
  const auto is_rejected = [&](const ResultInstance& instance) {
    return std::ranges::count(state.rejected_instance_uids(), instance.sop_instance_uid) > 0;
  };
  if (std::ranges::all_of(instances, is_rejected)) {
    return create_alert(instances, kIgnoredNoteDetail);
  }
  const Result<imaging::DicomAttributes> attributes =
      confirm_note_attributes(client, request.stored.origin().identifiers(), study);
  if (!attributes.is_ok()) {
    return create_alert(instances, attributes.get_error().message);
  }
  const Status association_status = open_note_association(client);
  state.set_may_have_note(state.may_have_note() || association_status.is_ok());
  TWINFER_RETURN_IF_ERROR(prepare_note(create_alert(instances, "a rejection note is being sent")));
  if (const Status status =
          association_status.is_ok() ? store_rejection_note(client, *attributes, instances) : association_status;
      !status.is_ok()) {
    return create_alert(instances, "cannot store a rejection note: " + status.get_error().message);
  }
  for (const ResultInstance& instance : instances) {
    if (!is_rejected(instance)) {
      state.add_rejected_instance_uids(instance.sop_instance_uid);
    }
  }
  const Result<std::vector<ResultInstance>> remaining = list_stored_instances(client, request);
  return remaining.is_ok() ? create_alert(*remaining, kIgnoredNoteDetail)
                           : create_alert(instances, "cannot query the instances after their rejection note: " +
                                                         remaining.get_error().message);
}

Result<RecheckState> recheck_source_pacs(PacsClient& client, const RecheckedRequest& request,
                                         const std::function<Status(const RecheckState&)>& prepare_note) {
  wire::ImageIdentifiers image = request.stored.origin().identifiers();
  TWINFER_ASSIGN_OR_RETURN(ImageVerdict verdict, query_image(client, image, request.views));
  const bool lacks_replacement = request.stored.recheck().may_have_note() && request.stored.superseding_id().empty();
  std::vector<ResultInstance> instances;
  if (!verdict.has_image || verdict.studies.size() > 1) {
    TWINFER_ASSIGN_OR_RETURN(instances, list_stored_instances(client, request));
  }
  // The image may be in another series of the study, or may have arrived with its report since the first query.
  if (!verdict.has_image && (!instances.empty() || lacks_replacement)) {
    image.clear_series_instance_uid();
    TWINFER_ASSIGN_OR_RETURN(verdict, query_image(client, image, request.views));
  }
  if (!verdict.has_image && !instances.empty()) {
    TWINFER_ASSIGN_OR_RETURN(verdict.studies, query_study(client, image.study_instance_uid()));
  }
  RecheckState state = set_alert(request.stored.recheck(), RecheckState::ALERT_NONE, {}, "");
  state.clear_error_message();
  state.set_is_orphaned(verdict.state != ImageState::kPresent);
  if (verdict.studies.size() > 1 && !instances.empty()) {
    return set_alert(state, RecheckState::ALERT_SEVERAL_PATIENTS, instances,
                     "the study is under several patients, and a rejection note would apply to each");
  }
  if (verdict.has_image && lacks_replacement) {  // DICOM cannot undo a rejection note.
    state.set_alert(RecheckState::ALERT_REPORT_REJECTED);
    state.set_alert_detail("the image has returned after a rejection note for its report; send it again for a new one");
    return state;
  }
  // A study that has moved as a whole has taken its reports along.
  if (verdict.has_image || instances.empty()) {
    return state;
  }
  if (verdict.studies.empty()) {
    return set_alert(state, RecheckState::ALERT_IMAGE_ABSENT, instances,
                     "the PACS returns the instances, but not their study");
  }
  return retract_instances(client, request, state, *verdict.studies[0], instances, prepare_note);
}

}  // namespace

// The other destinations answer no query, and a RIS may have merged the two patients itself, so a person decides.
Result<RecheckState> recheck_report(PacsClient& client, const RecheckedRequest& request,
                                    const std::function<Status(const RecheckState&)>& prepare_note) {
  TWINFER_ASSIGN_OR_RETURN(RecheckState state, recheck_source_pacs(client, request, prepare_note));
  const std::vector<std::string> destinations = list_copy_destinations(request);
  if (state.is_orphaned() && state.alert() == RecheckState::ALERT_NONE && !destinations.empty() &&
      !request.stored.is_copy_alert_acknowledged()) {
    state.set_alert(RecheckState::ALERT_COPY_ORPHANED);
    state.set_alert_detail(
        fmt::format("the PACS no longer has the image under its patient and in the scored view, and its result may "
                    "have been sent to {}; correct it there, and then acknowledge this alert",
                    fmt::join(destinations, ", ")));
  }
  return state;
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
