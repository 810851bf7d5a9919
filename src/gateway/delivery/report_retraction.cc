#include "gateway/delivery/report_retraction.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "gateway/core/image_identifiers.h"
#include "gateway/rendering/rejection_note.h"
#include "gateway/rendering/report.h"
#include "gateway/spool/request_rows.h"
#include "imaging/dicom/attribute_fields.h"

namespace twinfer::gateway {
namespace {

using wire::RecheckState;

// Absent unless a release before 0.2.1 has made the report. Its UIDs then do not follow from the request id.
std::optional<ResultInstance> find_former_report(const RecheckedRequest& request) {
  const std::vector<std::string> uids = absl::StrSplit(request.stored.report_reference(), '\\');
  if (uids.size() != 3 || uids[2] == derive_report_instance(request.id.to_hex(), "").sop_instance_uid) {
    return std::nullopt;
  }
  return ResultInstance{UID_EnhancedSRStorage, uids[1], uids[2]};
}

// Fails unless the match `study` has exactly the patient of `image`. A difference may be an update or a lossy answer,
// and a note with the wrong one of the two values would add a patient to the study or rename its patient.
Result<imaging::DicomAttributes> confirm_note_attributes(PacsClient& client, const wire::ImageIdentifiers& image,
                                                         DcmDataset& study) {
  imaging::DicomAttributes attributes = imaging::read_attribute_fields(study);
  const wire::ImageIdentifiers answer = get_image_identifiers(attributes);
  // An equal answer may be the lossy form of another patient, so the PACS also compares its own values.
  // It may have supplemented an issuer.
  const std::string& issuer =
      image.issuer_of_patient_id().empty() ? answer.issuer_of_patient_id() : image.issuer_of_patient_id();
  const QueryKeys keys = {{DCM_StudyInstanceUID, image.study_instance_uid()},
                          {DCM_PatientID, image.patient_id()},
                          {DCM_IssuerOfPatientID, issuer}};
  TWINFER_ASSIGN_OR_RETURN(const QueryMatches matches, query_pacs(client, "STUDY", keys, kRecheckResponseTimeout));
  if (matches.empty() || compare_patients(answer, image) != PatientComparison::kSame ||
      answer.issuer_of_patient_id() != issuer || answer.patient_digest() != image.patient_digest() ||
      answer.name_tag() != image.name_tag()) {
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

// `peer` is a PacsClient or a PacsAssociation.
template <typename Connection>
Status store_rejection_note(Connection& peer, const imaging::DicomAttributes& study,
                            std::span<const ResultInstance> instances) {
  std::vector<ResultInstance> references(instances.begin(), instances.end());
  for (ResultInstance& reference : references) {
    if (const char* uid = peer.find_report_class();
        uid != nullptr && reference.sop_class_uid == UID_EnhancedSRStorage) {
      reference.sop_class_uid = uid;
    }
  }
  TWINFER_ASSIGN_OR_RETURN(const auto note, build_rejection_note(study, references, get_wall_time()));
  return peer.store_instance(*note, kRecheckResponseTimeout);
}

Result<RecheckState> retract_instances(RecheckContext& context, const RecheckedRequest& request, RecheckState state,
                                       DcmDataset& study, std::span<const ResultInstance> instances, bool is_due) {
  PacsClient& client = context.client;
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
  if (!is_due) {
    return create_alert(instances, "a rejection note follows unless the image returns");
  }
  const Status association_status = open_note_association(client);
  state.set_may_have_note(state.may_have_note() || association_status.is_ok());
  state.set_is_retracted(state.is_retracted() || state.may_have_note());
  TWINFER_RETURN_IF_ERROR(
      context.prepare_note(create_alert(instances, "a rejection note is being sent"), std::string(kPacsDestination)));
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

// The destination answers no query, so the note lists every instance that it may have.
Status store_copy_note(PacsAssociation& association, const RecheckedRequest& request, const wire::Delivery& delivery,
                       const imaging::DicomAttributes& study) {
  const std::string identity = request.id.to_hex();
  const bool has_own_series =
      request.stored.series_key().empty() || RequestState(request.stored.state()) == RequestState::kFailed;
  const std::string& series_identity = has_own_series ? identity : request.stored.series_key();
  std::vector<ResultInstance> instances = {derive_report_instance(identity, series_identity)};
  if (delivery.needs_preview()) {
    instances.push_back(derive_overlay_instance(identity, series_identity));
  }
  TWINFER_RETURN_IF_ERROR(association.open_association());
  const Status status = association.accepts_class(UID_KeyObjectSelectionDocumentStorage)
                            ? store_rejection_note(association, study, instances)
                            : Error{ErrorCode::kUnavailable, "it does not accept Key Object Selection"};
  if (association.is_open()) {
    association.release_association();
  }
  return status;
}

// A failure leaves the alert copy_orphaned, whose next recheck repeats the note.
Result<RecheckState> retract_copies(RecheckContext& context, const RecheckedRequest& request, RecheckState state,
                                    DcmDataset& study) {
  for (const std::string& destination : list_copy_destinations(request)) {
    state.set_is_retracted(true);
    const auto association = context.copy_associations.find(destination);
    if (association == context.copy_associations.end() ||
        std::ranges::count(state.noted_destinations(), destination) > 0) {
      continue;
    }
    const Result<imaging::DicomAttributes> attributes =
        confirm_note_attributes(context.client, request.stored.origin().identifiers(), study);
    TWINFER_RETURN_IF_ERROR(attributes.is_ok() ? context.prepare_note(state, destination) : Status());
    const Status status = attributes.is_ok() ? store_copy_note(association->second, request,
                                                               *find_delivery(request.stored, destination), *attributes)
                                             : attributes.get_error();
    if (status.is_ok()) {
      state.add_noted_destinations(destination);
    } else {
      spdlog::warn("cannot store a rejection note for request {} at {}: {}", request.id.to_hex(), destination,
                   status.get_error().message);
    }
  }
  return state;
}

}  // namespace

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

// A PACS may drop characters from any text, so a note has no text that the spool cannot confirm.
Result<QueryMatches> query_note_study(PacsClient& client, const std::string& study_uid) {
  QueryKeys keys = {{DCM_StudyInstanceUID, study_uid}};
  for (const DcmTagKey& tag : {DCM_PatientName, DCM_PatientID, DCM_IssuerOfPatientID, DCM_PatientBirthDate,
                               DCM_PatientSex, DCM_StudyDate, DCM_StudyTime, DCM_AccessionNumber}) {
    keys.emplace_back(tag, "");
  }
  return query_pacs(client, "STUDY", keys, kRecheckResponseTimeout);
}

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

Result<RecheckState> retract_result(RecheckContext& context, const RecheckedRequest& request, RecheckState state,
                                    DcmDataset& study, std::span<const ResultInstance> instances, bool is_due) {
  if (!instances.empty()) {
    TWINFER_ASSIGN_OR_RETURN(state, retract_instances(context, request, state, study, instances, is_due));
  }
  return request.stored.skips_query() || !is_due ? state : retract_copies(context, request, state, study);
}

}  // namespace twinfer::gateway
