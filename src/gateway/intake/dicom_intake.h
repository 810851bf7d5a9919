// The one entry point for a DICOM instance. An interface only parses its message, and encodes the outcome.
#pragma once

#include "gateway/core/outcome_counter.h"
#include "gateway/intake/request_service.h"

namespace twinfer::gateway {

// The status codes of PS3.4 B.2.3, which STOW-RS uses too.
enum class StoreStatus : uint16_t {
  kAccepted = 0x0000,
  kFiltered = 0xb006,  // A warning, so the sender does not retry.
  kOutOfResources = 0xa700,
  kWrongStudy = 0xa900,
  kUnreadable = 0xc000,
};

struct StoreOutcome {
  StoreStatus status = StoreStatus::kAccepted;
  std::string comment;  // The cause of any other status. Holds no patient identifier.
  std::string sop_class_uid;
  std::string sop_instance_uid;
  std::optional<RequestId> request_id;  // Of the first model that has accepted the instance.
};

struct IntakeOptions {
  std::vector<std::string> model_names;
  // The destinations that take a model's results.
  std::function<std::vector<DeliveryRoute>(const std::string& model_name, const Caller&)> list_routes;
};

// What a DICOM listener gives its instances to. Thread-safe.
class InstanceReceiver {
 public:
  virtual ~InstanceReceiver() = default;

  // If `study_instance_uid` is not empty, the file must be in that study.
  virtual StoreOutcome submit_instance(std::string_view file_contents, const Claimant& claimant, const Caller& caller,
                                       const Receipt& receipt, std::string_view study_instance_uid) = 0;
  // For an instance whose attributes are unknown.
  virtual StoreOutcome refuse_unidentified_instance(const Error& error, const Caller& caller) = 0;
  virtual const AccessLog& get_access_log() const = 0;
  virtual Receipt create_receipt() = 0;
};

class DicomIntake final : public InstanceReceiver {
 public:
  DicomIntake(IntakeOptions options, RequestService& service, prometheus::Registry& metrics);

  // Blocks until each model's request is durable or refused.
  StoreOutcome submit_instance(std::string_view file_contents, const Claimant& claimant, const Caller& caller,
                               const Receipt& receipt, std::string_view study_instance_uid) override {
    return submit_instance(file_contents, claimant, caller, receipt, study_instance_uid, /*is_resubmission=*/false);
  }
  // With `is_resubmission`, `caller` selects no destination, so the request keeps those of its predecessor.
  StoreOutcome submit_instance(std::string_view file_contents, const Claimant& claimant, const Caller& caller,
                               const Receipt& receipt, std::string_view study_instance_uid, bool is_resubmission);
  StoreOutcome refuse_unidentified_instance(const Error& error, const Caller& caller) override;
  bool has_models() const { return !options_.model_names.empty(); }
  const AccessLog& get_access_log() const override { return service_.get_access_log(); }
  Receipt create_receipt() override { return service_.create_receipt(); }

 private:
  // Counts and logs a refusal.
  StoreOutcome refuse_instance(const Error& error);
  Submission create_submission(const imaging::DicomAttributes& attributes, const Claimant& claimant,
                               const Caller& caller, const Receipt& receipt, bool is_resubmission) const;
  StoreOutcome submit_document(const Submission& submission, const imaging::DicomAttributes& attributes,
                               const Error& cause);
  StoreOutcome submit_image(const Submission& submission, const imaging::DicomAttributes& attributes,
                            imaging::FileDecoder& file);
  StoreOutcome refuse_other_study(const Submission& submission, imaging::FileDecoder& file);

  const IntakeOptions options_;
  RequestService& service_;
  OutcomeCounter instances_;
};

}  // namespace twinfer::gateway
