// What the HTTP and DICOM interfaces share: durable submission, results, and the queue of undelivered reports.
#pragma once

#include <set>
#include <string_view>

#include "gateway/core/access_log.h"
#include "gateway/core/resource_quota.h"
#include "gateway/spool/report_queue.h"

namespace twinfer::gateway {

struct Submission {
  std::string model_name;
  std::optional<ModelVersionId> version_id;  // Absent: the version that is active at acceptance.
  // The result of resolve_model() for these two, if the caller has already checked its input against it.
  std::shared_ptr<const model::ModelVersion> resolved_version;
  Priority priority = Priority::kLive;
  Interface interface = Interface::kUpload;
  // Such as an AE title or a client's address. Senders share the spool and the pairs. Only a keyed digest is stored.
  std::string sender;
  // Its scope is the interface and the model name. See Spool::add_request() for the rule.
  ResendIdentity identity;
  std::optional<Receipt> receipt;
  // If not empty, the ended request enters the ReportQueue, and does not expire while it is there.
  std::string delivery_context;
  OverlayPolicy overlay_policy = OverlayPolicy::kNever;  // Requires a delivery context.
  std::optional<Duration> timeout;                       // Absent: the configured timeout of the priority.
  Caller caller;
  // They find the request. For an upload of a DICOM file, the file's own values take precedence.
  wire::ImageIdentifiers identifiers;
  std::string modality;                          // Of a DICOM instance.
  std::vector<std::string> rejected_uids;        // Of a rejection note. See wire::Exclusion.
  std::optional<uint64_t> compared_event_count;  // Set by hold_other_patients_copies().
  std::vector<std::string> held_copy_ids;        // The same.
  InvalidatedRequests invalidated_requests;      // Extended by apply_refused_image(), and stored in the exclusion.
};

// Thread-safe. Every method may block, so none may be called on the event loop's thread.
class RequestService {
 public:
  using EndCallback = std::function<void(const Result<RequestRecord>&)>;

  virtual ~RequestService() = default;

  // Decodes an image file and returns once the model's input and version are durable in the spool. Errors:
  // kInvalidArgument (unreadable or ineligible), kNotFound (model), kFailedPrecondition (idempotency key),
  // kResourceExhausted (full spool), kUnavailable (draining, no database, or no server names the version), kIoFailure
  // and kDataLoss (disk).
  virtual Result<Acceptance> submit_image(const Submission& submission, std::string_view file_contents) = 0;
  // The same for a tensor in the layout and range of the ONNX input.
  virtual Result<Acceptance> submit_tensor(const Submission& submission, std::span<const float> tensor) = 0;

  // For an image with an instance that is not accepted, for any cause. Withdraws or holds the reports that it corrects.
  // After an error, the sender must send the image again.
  virtual Status apply_refused_image(Submission& submission, std::string_view file_contents) = 0;
  // For any DICOM image, before its submission. See hold_reports_of_same_acquisition(). Counts and logs an error, after
  // which the sender must send the image again.
  virtual Status hold_other_patients_copies(Submission& submission, std::string_view file_contents) = 0;
  // The models, except for `excluded_names`, that have a DICOM request for the instance of `identity`.
  virtual Result<std::set<std::string>> list_models_of_instance(const ResendIdentity& identity,
                                                                std::span<const std::string> excluded_names) = 0;
  // Whether the spool's last transaction has reached its database. Does not block.
  virtual bool is_spool_reachable() const = 0;

  // Counts and logs a submission that its interface has refused.
  virtual void record_refusal(const Submission& submission, const Error& cause) = 0;
  // Stores why an image has no request. Fails at once while the spool is unhealthy. `file_contents` is empty
  // for an instance that is no image.
  virtual Status record_exclusion(const Submission& submission, const Error& cause, std::string_view file_contents) = 0;
  // See render_result_on_file().
  virtual Result<std::string> render_overlay(const RequestRecord& record, std::string_view file_contents,
                                             const Claimant& claimant) = 0;

  virtual Result<std::shared_ptr<const model::ModelVersion>> resolve_model(
      const std::string& name, std::optional<ModelVersionId> version_id) = 0;

  // Waits for a decoder's share, for a caller that uses the decoders itself. submit_image() takes its own.
  virtual ResourceQuota::Reservation reserve_decoder(const Claimant& claimant) = 0;

  // kNotFound if `id` is unknown or expired, and kDataLoss if its record is damaged.
  virtual Result<RequestRecord> read_request(RequestId id) = 0;
  // Calls `on_ended` once, with what read_request() returns when any gateway has ended the request. Call
  // read_request() AFTER this method to cover a request that has already ended. Does not block. `on_ended` runs on the
  // event loop's thread and must not block or release a handle. It does not run after the handle's destruction.
  [[nodiscard]] virtual std::shared_ptr<void> watch_request(RequestId id, EndCallback on_ended) = 0;

  // For a message whose head has just been read. The caller sets `is_abandoned`. Does not block.
  virtual Receipt create_receipt() = 0;

  virtual ReportQueue& get_report_queue() = 0;
  virtual AccessLog& get_access_log() = 0;
};

}  // namespace twinfer::gateway
