#include "gateway/dicom/intake.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include "gateway/dicom/image_identifiers.h"
#include "gateway/dicom/report.h"
#include "gateway/dicom/resend_identity.h"
#include "gateway/dicom/secondary_capture.h"
#include "gateway/telemetry.h"
#include "imaging/dicom/dataset.h"

namespace twinfer::gateway {
namespace {

using imaging::DicomAttributes;

constexpr size_t kMaxUidLength = 64;

// A report needs these to find its study. Anonymizers write UIDs with letters, which a PACS accepts.
Status check_uids(const DicomAttributes& attributes) {
  const auto is_allowed = [](char character) { return absl::ascii_isgraph(character) && character != '\\'; };
  for (const auto& [tag, uid] : {std::pair(DCM_SOPClassUID, attributes.sop_class_uid),
                                 {DCM_SOPInstanceUID, attributes.sop_instance_uid},
                                 {DCM_SeriesInstanceUID, attributes.series_instance_uid},
                                 {DCM_StudyInstanceUID, attributes.study_instance_uid}}) {
    if (uid.empty() || uid.size() > kMaxUidLength || !std::ranges::all_of(uid, is_allowed)) {
      return imaging::make_attribute_error(tag, uid.empty() ? "is missing" : "is invalid");
    }
  }
  return {};
}

// The sender gets the highest-ranking status among the models: it must repeat an image that any model could not take
// for now, and the others then recognise the resend.
ptrdiff_t get_rank(const StoreOutcome& outcome) {
  constexpr std::array kOrder = {StoreStatus::kFiltered, StoreStatus::kUnreadable, StoreStatus::kAccepted,
                                 StoreStatus::kOutOfResources};
  return std::ranges::find(kOrder, outcome.status) - kOrder.begin();
}

}  // namespace

DicomIntake::DicomIntake(const DicomConfig& config, RequestService& service, imaging::DecoderPool& decoders,
                         prometheus::Registry& metrics)
    : config_(config),
      service_(service),
      decoders_(decoders),
      instances_(metrics, "twinfer_gateway_dicom_instances_total", "Instances received by C-STORE or STOW-RS") {}

StoreOutcome DicomIntake::store_instance(std::string_view file_contents, const Claimant& claimant, const Caller& caller,
                                         std::function<bool()> is_abandoned, std::string_view study_instance_uid) {
  const Receipt receipt = {service_.get_spool_position(), std::move(is_abandoned)};
  const Result<DicomAttributes> attributes = [&] {
    const ResourceQuota::Reservation decoder = service_.reserve_decoder(claimant);
    return decoders_.read_dicom_attributes(file_contents);
  }();
  if (!attributes.is_ok()) {
    return refuse_unidentified_instance(attributes.get_error(), caller);
  }
  StoreOutcome outcome;
  if (!study_instance_uid.empty() && study_instance_uid != attributes->study_instance_uid) {
    instances_.count_outcome("wrong_study");
    outcome = {StoreStatus::kWrongStudy, "the instance is not in the study that the URL names"};
    record_refusal({ErrorCode::kInvalidArgument, outcome.comment}, caller);
  } else if (is_overlay(*attributes)) {  // A model that accepts every image would otherwise cause an endless loop.
    outcome = refuse_instance(record_refusal(
        imaging::make_ineligibility_error(imaging::IneligibilityCause::kNotAnatomy, "the image is a gateway's overlay"),
        caller));
  } else {
    std::vector<StoreOutcome> outcomes(config_.model_names.size());
    std::ranges::transform(config_.model_names, outcomes.begin(), [&](const std::string& model_name) {
      return submit_instance(model_name, *attributes, file_contents, claimant, caller, receipt);
    });
    outcome = std::ranges::max(outcomes, {}, get_rank);
  }
  outcome.sop_class_uid = attributes->sop_class_uid;
  outcome.sop_instance_uid = attributes->sop_instance_uid;
  return outcome;
}

StoreOutcome DicomIntake::submit_instance(const std::string& model_name, const DicomAttributes& attributes,
                                          std::string_view file_contents, const Claimant& claimant,
                                          const Caller& caller, const Receipt& receipt) {
  const bool is_urgent_order = claimant.priority == Priority::kLive && attributes.requested_priority == "STAT";
  const Submission submission = {
      .model_name = model_name,
      .priority = is_urgent_order ? Priority::kUrgent : claimant.priority,
      .interface = Interface::kDicom,
      .sender = claimant.sender,
      .identity = get_resend_identity(attributes),
      .receipt = receipt,
      .delivery_context = config_.report_destination ? encode_delivery_context(attributes) : "",
      .overlay_policy = config_.report_destination ? config_.report_destination->overlay_policy : OverlayPolicy::kNever,
      .caller = caller,
      .identifiers = get_image_identifiers(attributes)};
  const Status uid_status = check_uids(attributes);
  const Result<Acceptance> acceptance = uid_status.is_ok() ? service_.submit_image(submission, file_contents)
                                                           : record_refusal(uid_status.get_error(), caller);
  if (!acceptance.is_ok()) {
    // The sender repeats the image after kUnavailable, and a second wait for the database could exceed its timeout.
    const bool can_correct =
        !attributes.sop_instance_uid.empty() && acceptance.get_error().code != ErrorCode::kUnavailable;
    const Status status = can_correct ? service_.apply_refused_image(submission, file_contents) : Status();
    service_.record_exclusion(submission, acceptance.get_error());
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
    spdlog::info("skipped a DICOM instance: {}", error.message);
    return {StoreStatus::kFiltered, error.message};
  }
  const bool is_unreadable = error.code == ErrorCode::kInvalidArgument;
  instances_.count_outcome(is_unreadable ? "unreadable" : "out_of_resources");
  spdlog::warn("refused a DICOM instance: {}", error.message);
  return {is_unreadable ? StoreStatus::kUnreadable : StoreStatus::kOutOfResources, error.message};
}

}  // namespace twinfer::gateway
