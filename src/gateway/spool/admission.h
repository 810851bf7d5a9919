// The transaction in which a scan becomes a request, repeats one, or is refused.
#pragma once

#include "gateway/core/site_findings.h"
#include "gateway/spool/request_changes.h"
#include "gateway/spool/spool_database.h"

namespace twinfer::gateway {

// The fraction of a limit above which each priority is refused.
inline constexpr ByPriority<double> kCapacityFractions = {1, 0.95, 0.8};

// An image under the preprocessing of a version for which its instance already has a request.
struct ImageInspection {
  std::optional<RingArray> input;  // Whether or not the image is eligible. Absent if it cannot be decoded.
  PreviewDigests preview_digests;
  bool is_ineligible = false;
  bool is_filtered = false;  // Only the site's filter makes it ineligible.
};

// One model's part of a submission.
struct NewRequest {
  std::string model_name;  // Empty for an instance that is refused before any model.
  // After an error, only the fields from `resend_key` on matter.
  Status status;
  RequestRecord record;  // The spool sets the acceptance time and the superseded requests.
  RingArray input;
  std::string preview;  // The pixels for the report's overlay, if it has one.
  PreviewDigests preview_digests;
  std::string sender;
  std::string delivery_context;
  std::vector<DeliveryRoute> routes = {{}};  // With a delivery context.
  SiteThresholds site_thresholds;            // The version of `record` has them.
  ModelFindings site_findings;

  ResendKey resend_key;
  wire::RequestOrigin origin;
  std::optional<Receipt> receipt;
  // Called outside a transaction. Its error ends the submission.
  std::function<Result<ImageInspection>(const model::Manifest&)> inspect_image;
};

// Thread-safe. Every method blocks on the database.
class Admission {
 public:
  // The references outlive it. See insert_request() for `acceptor_token`.
  Admission(SpoolDatabase& database, const SpoolOptions& options, uint64_t acceptor_token)
      : database_(database), options_(options), acceptor_token_(acceptor_token) {}

  // Stores a pending request, or returns the equal one. kResourceExhausted if the spool is full.
  Result<Acceptance> add_request(const NewRequest& request);
  // The same for all models of one DICOM instance, in one transaction, with a result for each. A refused request leaves
  // an exclusion, and withdraws or holds the reports that its image outdates. The image also does that for every model
  // that `requests` omits. After an error of the whole call, the sender must send the instance again.
  Result<std::vector<Result<Acceptance>>> add_instance(std::span<const NewRequest> requests,
                                                       const ResendIdentity& identity);
  // Holds the undelivered reports of the study of `note`, and those of its listed images that arrive later.
  Status add_rejection_note(wire::Exclusion note, const std::optional<Receipt>& receipt = {});
  // The equal request for a key without an instance, for which add_request() would not need the input.
  Result<std::optional<RequestRecord>> find_equal_request(const ResendKey& key, Priority priority, Duration timeout);
  // Of the request under such a key, with its site thresholds. Null if there is none, or if it has failed.
  Result<std::shared_ptr<const model::ModelVersion>> find_request_version(const ResendKey& key);

 private:
  // `identity` is null for add_request().
  Result<std::vector<Result<Acceptance>>> admit_requests(std::span<const NewRequest> requests,
                                                         const ResendIdentity* identity);

  SpoolDatabase& database_;
  const SpoolOptions& options_;
  const uint64_t acceptor_token_;
};

}  // namespace twinfer::gateway
