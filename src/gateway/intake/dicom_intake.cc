#include "gateway/intake/dicom_intake.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "gateway/core/image_identifiers.h"
#include "gateway/core/resend_identity.h"
#include "gateway/intake/telemetry.h"
#include "gateway/rendering/rejection_note.h"
#include "gateway/rendering/report.h"
#include "gateway/rendering/secondary_capture.h"
#include "gateway/spool/identifier_index.h"
#include "imaging/dicom/views.h"

namespace twinfer::gateway {
namespace {

using imaging::DicomAttributes;

// The sender gets the highest-ranking status among the models: it must repeat an image that any model could not take
// for now, and the others then recognise the resend.
ptrdiff_t get_rank(const StoreOutcome& outcome) {
  constexpr std::array kOrder = {StoreStatus::kFiltered, StoreStatus::kUnreadable, StoreStatus::kAccepted,
                                 StoreStatus::kOutOfResources};
  return std::ranges::find(kOrder, outcome.status) - kOrder.begin();
}

// IHE IOCM's titles "Rejected for Patient Safety Reasons" and "Incorrect Modality Worklist Entry". Such a note is in
// the study of the images that it rejects. A gateway's own note rejects no image.
bool is_wrong_patient_note(const DicomAttributes& attributes) {
  const std::string code = attributes.document_title.substr(0, attributes.document_title.find('\\'));
  return (code == "113037" || code == "113038") && !is_own_rejection_note(attributes);
}

// Other modalities' instances are too many and too large to be decoded for a sketch. A radiograph whose Modality was
// changed still has the SOP class of a CR or DX image.
bool may_correct_radiograph(const DicomAttributes& attributes, const Error& refusal) {
  return imaging::find_ineligibility_cause(refusal) != imaging::IneligibilityCause::kModality ||
         attributes.sop_class_uid == "1.2.840.10008.5.1.4.1.1.1" ||
         attributes.sop_class_uid == "1.2.840.10008.5.1.4.1.1.1.1";
}

// A PACS may forward the gateway's own results, also for a model that accepts every image.
Status check_is_not_result(const DicomAttributes& attributes) {
  using enum imaging::IneligibilityCause;
  if (is_overlay(attributes)) {
    return imaging::make_ineligibility_error(kNotAnatomy, "the image is a gateway's overlay");
  }
  if (attributes.sop_class_uid.starts_with("1.2.840.10008.5.1.4.1.1.88.")) {
    return imaging::make_ineligibility_error(kNotAnatomy, "the instance is a structured report");
  }
  return {};
}

}  // namespace

DicomIntake::DicomIntake(const DicomConfig& config, RequestService& service, imaging::DecoderPool& decoders,
                         prometheus::Registry& metrics)
    : config_(config),
      service_(service),
      decoders_(decoders),
      instances_(metrics, "twinfer_gateway_dicom_instances_total", "Instances received by C-STORE or STOW-RS") {}

StoreOutcome DicomIntake::store_instance(std::string_view file_contents, const Claimant& claimant, const Caller& caller,
                                         const Receipt& receipt, std::string_view study_instance_uid) {
  const Result<DicomAttributes> attributes = [&] {
    const ResourceQuota::Reservation decoder = service_.reserve_decoder(claimant);
    return decoders_.read_dicom_attributes(file_contents);
  }();
  if (!attributes.is_ok()) {
    return refuse_unidentified_instance(attributes.get_error(), caller);
  }
  Submission submission = create_submission(*attributes, claimant, caller, receipt);
  StoreOutcome outcome;
  Status correction_status;
  if (const Status copy_status = check_is_not_result(*attributes).is_ok()
                                     ? service_.hold_other_patients_copies(submission, file_contents)
                                     : Status();
      !copy_status.is_ok()) {
    outcome = refuse_instance(copy_status.get_error());
  } else if (!study_instance_uid.empty() && study_instance_uid != attributes->study_instance_uid) {
    instances_.count_outcome("wrong_study");
    outcome = {StoreStatus::kWrongStudy, "the instance is not in the study that the URL names"};
    record_refusal({ErrorCode::kInvalidArgument, outcome.comment}, caller);
    correction_status = correct_other_models(submission, file_contents, {});
  } else if (const Status status = check_is_not_result(*attributes); !status.is_ok()) {
    outcome = refuse_instance(record_refusal(status.get_error(), caller));
    if (is_wrong_patient_note(*attributes)) {
      spdlog::warn("a rejection note holds the undelivered reports of its study");
      submission.rejected_uids = absl::StrSplit(attributes->evidence_uids, '\\', absl::SkipEmpty());
      // The exclusion is first, so that an image that is accepted between the two transactions is held.
      const Status exclusion_status =
          service_.record_exclusion(submission, {ErrorCode::kInvalidArgument, std::string(kRejectionNoteCause)}, {});
      const Status hold_status =
          exclusion_status.is_ok() || service_.is_spool_reachable()
              ? service_.get_report_queue().hold_study(submission.identifiers.study_instance_uid(), receipt.message_id)
              : Status();
      correction_status = exclusion_status.is_ok() ? hold_status : exclusion_status;
    }
  } else {
    std::vector<StoreOutcome> outcomes(config_.model_names.size());
    std::ranges::transform(config_.model_names, outcomes.begin(), [&](const std::string& model_name) {
      submission.model_name = model_name;
      return submit_instance(submission, *attributes, file_contents);
    });
    outcome = std::ranges::max(outcomes, {}, get_rank);
    if (outcome.status != StoreStatus::kOutOfResources || service_.is_spool_reachable()) {
      correction_status = correct_other_models(submission, file_contents, config_.model_names);
    }
  }
  // A spool that moves into this one later may have the image.
  if (correction_status.is_ok() && outcome.status == StoreStatus::kWrongStudy) {
    correction_status =
        service_.record_exclusion(submission, {ErrorCode::kInvalidArgument, outcome.comment}, file_contents);
  }
  if (!correction_status.is_ok()) {
    outcome = refuse_instance(correction_status.get_error());
  }
  outcome.sop_class_uid = attributes->sop_class_uid;
  outcome.sop_instance_uid = attributes->sop_instance_uid;
  return outcome;
}

Submission DicomIntake::create_submission(const DicomAttributes& attributes, const Claimant& claimant,
                                          const Caller& caller, const Receipt& receipt) const {
  const bool is_urgent_order = claimant.priority == Priority::kLive && attributes.requested_priority == "STAT";
  return {
      .priority = is_urgent_order ? Priority::kUrgent : claimant.priority,
      .interface = Interface::kDicom,
      .sender = claimant.sender,
      .identity = get_resend_identity(attributes),
      .receipt = receipt,
      .delivery_context = config_.report_destination ? encode_delivery_context(attributes) : "",
      .overlay_policy = config_.report_destination ? config_.report_destination->overlay_policy : OverlayPolicy::kNever,
      .caller = caller,
      .identifiers = get_image_identifiers(attributes),
      .modality = attributes.modality};
}

Status DicomIntake::correct_other_models(Submission& submission, std::string_view file_contents,
                                         std::span<const std::string> submitted_names) {
  if (submission.identity.instance.empty()) {
    return {};
  }
  TWINFER_ASSIGN_OR_RETURN(const auto names, service_.list_models_of_instance(submission.identity, submitted_names));
  for (const std::string& name : names) {
    submission.model_name = name;
    TWINFER_RETURN_IF_ERROR(service_.apply_refused_image(submission, file_contents));
    // Only an exclusion links this model's requests to the corrected patient.
    if (const auto& [withdrawn_ids, held_ids] = submission.invalidated_requests;
        !submitted_names.empty() && (!withdrawn_ids.empty() || !held_ids.empty())) {
      TWINFER_RETURN_IF_ERROR(
          service_.record_exclusion(submission, {ErrorCode::kInvalidArgument, "the model is not in dicom.models"}, {}));
    }
  }
  submission.model_name.clear();
  return {};
}

StoreOutcome DicomIntake::submit_instance(Submission submission, const DicomAttributes& attributes,
                                          std::string_view file_contents) {
  const Status uid_status = check_uids(attributes);
  const Result<Acceptance> acceptance = uid_status.is_ok() ? service_.submit_image(submission, file_contents)
                                                           : record_refusal(uid_status.get_error(), submission.caller);
  if (!acceptance.is_ok()) {
    // The sender repeats the image after kUnavailable, and a second wait for the database could exceed its timeout.
    const bool can_correct = !attributes.sop_instance_uid.empty() &&
                             (acceptance.get_error().code != ErrorCode::kUnavailable || service_.is_spool_reachable());
    const Status status = can_correct ? service_.apply_refused_image(submission, file_contents) : Status();
    std::ignore = service_.record_exclusion(
        submission, acceptance.get_error(),
        may_correct_radiograph(attributes, acceptance.get_error()) ? file_contents : std::string_view());
    return refuse_instance(status.is_ok() ? acceptance.get_error() : status.get_error());
  }
  instances_.count_outcome(acceptance->is_duplicate ? "duplicate" : "accepted");
  return {.request_id = acceptance->record.id};
}

StoreOutcome DicomIntake::refuse_unidentified_instance(const Error& error, const Caller& caller) {
  return refuse_instance(record_refusal(error, caller));
}

Error DicomIntake::record_refusal(const Error& error, const Caller& caller) const {
  get_access_log().record_event(caller, {.action = "submit", .outcome = get_outcome_name(error)});
  return error;
}

StoreOutcome DicomIntake::refuse_instance(const Error& error) {
  if (imaging::find_ineligibility_cause(error)) {
    instances_.count_outcome("filtered");
    spdlog::info("skipped a DICOM instance: {}", imaging::remove_view_description(error.message));
    return {StoreStatus::kFiltered, error.message};
  }
  const bool is_unreadable = error.code == ErrorCode::kInvalidArgument;
  instances_.count_outcome(is_unreadable ? "unreadable" : "out_of_resources");
  spdlog::warn("refused a DICOM instance: {}", error.message);
  return {is_unreadable ? StoreStatus::kUnreadable : StoreStatus::kOutOfResources, error.message};
}

}  // namespace twinfer::gateway
