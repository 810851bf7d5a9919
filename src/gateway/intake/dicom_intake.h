// What C-STORE and STOW-RS share: the durable submission of one instance.
#pragma once

#include "gateway/core/outcome_counter.h"
#include "gateway/core/resource_quota.h"
#include "gateway/dicom/config.h"
#include "gateway/intake/request_service.h"
#include "imaging/decoder_pool.h"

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

// Thread-safe.
class DicomIntake {
 public:
  DicomIntake(const DicomConfig& config, RequestService& service, imaging::DecoderPool& decoders,
              prometheus::Registry& metrics);

  // Blocks until each model's request is durable or refused. If `study_instance_uid` is not empty, the file must be in
  // that study.
  StoreOutcome store_instance(std::string_view file_contents, const Claimant& claimant, const Caller& caller,
                              const Receipt& receipt, std::string_view study_instance_uid = {});
  // For an instance whose attributes are unknown.
  StoreOutcome refuse_unidentified_instance(const Error& error, const Caller& caller);
  const AccessLog& get_access_log() const { return service_.get_access_log(); }
  Receipt create_receipt() { return service_.create_receipt(); }

 private:
  // Counts and logs a refusal.
  StoreOutcome refuse_instance(const Error& error);
  // For an instance that is not submitted to the service.
  Error record_refusal(const Error& error, const Caller& caller) const;
  // Without a model's name.
  Submission create_submission(const imaging::DicomAttributes& attributes, const Claimant& claimant,
                               const Caller& caller, const Receipt& receipt) const;
  StoreOutcome submit_instance(Submission submission, const imaging::DicomAttributes& attributes,
                               std::string_view file_contents);
  // Withdraws or holds the instance's reports of every model but `submitted_names`, such as one that has left
  // dicom.models or that only another gateway uses.
  Status correct_other_models(Submission& submission, std::string_view file_contents,
                              std::span<const std::string> submitted_names);

  const DicomConfig& config_;
  RequestService& service_;
  imaging::DecoderPool& decoders_;
  OutcomeCounter instances_;
};

}  // namespace twinfer::gateway
