#include "gateway/intake/dicom_intake.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "gateway/core/image_identifiers.h"
#include "gateway/core/resend_identity.h"
#include "gateway/rendering/rejection_note.h"
#include "gateway/rendering/report.h"
#include "gateway/rendering/secondary_capture.h"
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

DicomIntake::DicomIntake(IntakeOptions options, RequestService& service, prometheus::Registry& metrics)
    : options_(std::move(options)),
      service_(service),
      instances_(metrics, "twinfer_gateway_dicom_instances_total", "Instances received by C-STORE or STOW-RS") {}

StoreOutcome DicomIntake::submit_instance(std::string_view file_contents, const Claimant& claimant,
                                          const Caller& caller, const Receipt& receipt,
                                          std::string_view study_instance_uid, bool is_resubmission) {
  Claimant decoder_claimant = claimant;
  imaging::FileDecoder file = service_.open_file(file_contents, decoder_claimant);
  const Result<DicomAttributes>& attributes = file.read_dicom_attributes();
  if (!attributes.is_ok()) {
    return refuse_unidentified_instance(attributes.get_error(), caller);
  }
  const Submission submission = create_submission(*attributes, claimant, caller, receipt, is_resubmission);
  decoder_claimant.priority = submission.priority;
  const Status is_image = check_is_not_result(*attributes);
  StoreOutcome outcome = !study_instance_uid.empty() && study_instance_uid != attributes->study_instance_uid
                             ? refuse_other_study(submission, file)
                         : is_image.is_ok() ? submit_image(submission, *attributes, file)
                                            : submit_document(submission, *attributes, is_image.get_error());
  outcome.sop_class_uid = attributes->sop_class_uid;
  outcome.sop_instance_uid = attributes->sop_instance_uid;
  return outcome;
}

Submission DicomIntake::create_submission(const DicomAttributes& attributes, const Claimant& claimant,
                                          const Caller& caller, const Receipt& receipt, bool is_resubmission) const {
  const bool is_urgent_order = claimant.priority == Priority::kLive && attributes.requested_priority == "STAT";
  std::map<std::string, std::vector<DeliveryRoute>> routes;
  for (const std::string& model_name : options_.model_names) {
    if (std::vector<DeliveryRoute> model_routes = options_.list_routes(model_name, is_resubmission ? Caller() : caller);
        !model_routes.empty()) {
      routes[model_name] = std::move(model_routes);
    }
  }
  return {.priority = is_urgent_order ? Priority::kUrgent : claimant.priority,
          .interface = Interface::kDicom,
          .sender = claimant.sender,
          .identity = get_resend_identity(attributes),
          .receipt = receipt,
          .delivery_context = routes.empty() ? "" : encode_delivery_context(attributes),
          .routes = std::move(routes),
          .caller = caller,
          .identifiers = get_image_identifiers(attributes)};
}

StoreOutcome DicomIntake::submit_document(const Submission& submission, const DicomAttributes& attributes,
                                          const Error& cause) {
  StoreOutcome outcome = refuse_unidentified_instance(cause, submission.caller);
  if (!is_wrong_patient_note(attributes)) {
    return outcome;
  }
  spdlog::warn("a rejection note holds the undelivered reports of its study");
  wire::Exclusion note;
  note.set_client_name(submission.caller.name);
  *note.mutable_identifiers() = submission.identifiers;
  for (const auto uid : absl::StrSplit(attributes.evidence_uids, '\\', absl::SkipEmpty())) {
    note.add_rejected_uids(std::string(uid));
  }
  const Status status = service_.get_spool().get_admission().add_rejection_note(std::move(note), submission.receipt);
  return status.is_ok() ? outcome : refuse_instance(status.get_error());
}

StoreOutcome DicomIntake::submit_image(const Submission& submission, const DicomAttributes& attributes,
                                       imaging::FileDecoder& file) {
  std::vector<StoreOutcome> outcomes;
  for (const Result<Acceptance>& acceptance :
       service_.submit_to_models(submission, options_.model_names, file, check_uids(attributes))) {
    if (acceptance.is_ok()) {
      instances_.count_outcome(acceptance->is_duplicate ? "duplicate" : "accepted");
    }
    outcomes.push_back(acceptance.is_ok() ? StoreOutcome{.request_id = acceptance->record.id}
                                          : refuse_instance(acceptance.get_error()));
  }
  return std::ranges::max(outcomes, {}, get_rank);
}

// The image may still outdate a report, so it reaches the spool.
StoreOutcome DicomIntake::refuse_other_study(const Submission& submission, imaging::FileDecoder& file) {
  const Error cause = {ErrorCode::kInvalidArgument, "the instance is not in the study that the URL names"};
  const Error error = service_.submit_to_models(submission, std::array{std::string()}, file, cause)[0].get_error();
  if (error.message != cause.message) {
    return refuse_instance(error);
  }
  instances_.count_outcome("wrong_study");
  return {StoreStatus::kWrongStudy, cause.message};
}

StoreOutcome DicomIntake::refuse_unidentified_instance(const Error& error, const Caller& caller) {
  get_access_log().record_event(caller, {.action = "submit", .outcome = get_outcome_name(error)});
  return refuse_instance(error);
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
