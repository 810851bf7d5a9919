// What the HTTP and DICOM interfaces share: durable submission, results, and the record of their delivery.
#pragma once

#include <string_view>

#include "gateway/request.h"

namespace twinfer::gateway {

struct Submission {
  std::string model_name;
  std::optional<ModelVersionId> version_id;  // Absent: the version that is active at acceptance.
  // The result of resolve_model() for these two, if the caller has already checked its input against it.
  std::shared_ptr<const model::ModelVersion> resolved_version;
  Priority priority = Priority::kLive;
  Interface interface = Interface::kUpload;
  // If not empty, a later submission with this key, interface and model name returns the first request. Only a digest
  // is stored.
  std::string idempotency_key;
  // Whether a known key with other contents or another `version_id` is refused with kFailedPrecondition.
  bool requires_same_contents = true;
  // If not empty, the ended request is listed by list_undelivered(), and does not expire, until mark_delivered().
  std::string delivery_context;
  std::optional<Duration> timeout;  // Absent: the configured timeout of the priority.
};

struct Acceptance {
  RequestRecord record;
  bool is_duplicate = false;
};

// Thread-safe. Every method may block, so none may be called on the event loop's thread.
class RequestService {
 public:
  virtual ~RequestService() = default;

  // Decodes a PNG, JPEG or DICOM file and returns once the model's input and version are synced to the spool. Errors:
  // kInvalidArgument (unreadable file), kNotFound (model), kFailedPrecondition (idempotency key), kResourceExhausted
  // (full spool), kUnavailable (draining, or no server names the version), kIoFailure and kDataLoss (disk).
  virtual Result<Acceptance> submit_image(const Submission& submission, std::string_view file_contents) = 0;
  // The same for a tensor in the layout and range of the ONNX input.
  virtual Result<Acceptance> submit_tensor(const Submission& submission, std::span<const float> tensor) = 0;

  virtual Result<std::shared_ptr<const model::ModelVersion>> resolve_model(
      const std::string& name, std::optional<ModelVersionId> version_id) = 0;

  // Returns once the request has ended, after `timeout`, or when the gateway stops. kNotFound if unknown or expired.
  virtual Result<RequestRecord> wait_for_request(RequestId id, Duration timeout) = 0;

  // The first `max_count` undelivered results with a sequence number above `after_sequence_number`, in that order.
  // If there is none, waits up to `timeout` for one.
  virtual Result<std::vector<UndeliveredResult>> list_undelivered(uint64_t after_sequence_number, size_t max_count,
                                                                  Duration timeout) = 0;
  // Durably erases the request's delivery context.
  virtual Status mark_delivered(RequestId id) = 0;
};

}  // namespace twinfer::gateway
