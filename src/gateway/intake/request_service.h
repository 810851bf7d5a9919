// What every interface uses: durable submission and results. It connects their threads to the decoders, the spool and
// the event loop.
#pragma once

#include <atomic>

#include "gateway/core/access_log.h"
#include "gateway/core/receipt_clock.h"
#include "gateway/core/resource_quota.h"
#include "gateway/evaluation/dispatcher.h"
#include "gateway/intake/telemetry.h"
#include "gateway/spool/request_log.h"
#include "imaging/file_decoder.h"

namespace twinfer::gateway {

struct ServiceOptions {
  Duration live_timeout = std::chrono::hours(1);  // Also of urgent requests.
  Duration backfill_timeout = std::chrono::hours(24);
  size_t decoder_process_count = 1;
  // Applies to DICOM files from every interface: for the models with these names, or for all if there is none.
  imaging::SiteFilter site_filter;
  std::vector<std::string> filtered_model_names;
  SiteFindings findings;
  std::filesystem::path access_log_file;
  bool is_access_log_in_data_directory = false;  // A restore then replaces it.
};

struct Submission {
  std::string model_name;
  std::optional<ModelVersionId> version_id;  // Absent: the version that is active at acceptance.
  // The result of resolve_model() for these two, if the caller has already checked its input against it.
  std::shared_ptr<const model::ModelVersion> resolved_version;
  bool is_resolved_version_expired = false;
  Priority priority = Priority::kLive;
  Interface interface = Interface::kUpload;
  // Such as an AE title or a client's address. Senders share the spool and the pairs. Only a keyed digest is stored.
  std::string sender;
  // Its scope is the interface and the model name. See gateway/reconciliation/decision.h.
  ResendIdentity identity;
  std::optional<Receipt> receipt;
  // With these two, the ended request of a model with routes enters the ReportQueue, and does not expire while it is
  // there.
  std::string delivery_context;
  std::map<std::string, std::vector<DeliveryRoute>> routes;  // By model name.
  std::optional<Duration> timeout;                           // Absent: the configured timeout of the priority.
  Caller caller;
  // They find the request. For an upload of a DICOM file, the file's own values take precedence.
  wire::ImageIdentifiers identifiers;
  // An upload whose attributes are no longer eligible is refused, even if its key has a request.
  bool revalidates_replay = false;
};

// Created and destroyed on the event loop's thread. The references outlive it. Unless a comment says otherwise, a
// method is thread-safe and may block, so it must not be called on that thread.
class RequestService {
 public:
  // Shared, since the time of a copy would show the servers whether the result is out of range.
  using SharedOutcome = std::shared_ptr<const Result<RequestRecord>>;
  using EndCallback = std::function<void(const SharedOutcome&)>;

  RequestService(const ServiceOptions& options, EventLoop& loop, Executor& disk_executor, client::Client& client,
                 imaging::DecoderPool& decoders, std::shared_ptr<Spool> spool, RequestLog& request_log,
                 Telemetry& telemetry);

  // Each call of the decoders waits for the share of `claimant`, which outlives the result.
  imaging::FileDecoder open_file(std::string_view file_contents, const Claimant& claimant);

  // Decodes an image file and returns once the model's input and version are durable in the spool. Errors:
  // kInvalidArgument (unreadable or ineligible), kNotFound (model), kFailedPrecondition (idempotency key),
  // kResourceExhausted (full spool), kUnavailable (draining, no database, or no server names the version), kIoFailure
  // and kDataLoss (disk).
  Result<Acceptance> submit_image(const Submission& submission, std::string_view file_contents);
  // The same for a tensor in the layout and range of the ONNX input.
  Result<Acceptance> submit_tensor(const Submission& submission, std::span<const float> tensor);
  // The same for a DICOM instance and each of `model_names`, with one result for each. If `refusal` is an error, that
  // is every result. See Admission::add_instance().
  std::vector<Result<Acceptance>> submit_to_models(const Submission& submission,
                                                   std::span<const std::string> model_names, imaging::FileDecoder& file,
                                                   const Status& refusal);
  // Counts and logs a submission that its interface has refused.
  void record_refusal(const Submission& submission, const Error& cause) { record_submission(submission, cause, {}); }

  // See render_result_on_file().
  Result<std::string> render_overlay(const RequestRecord& record, std::string_view file_contents,
                                     const Claimant& claimant);
  // With the site's thresholds. Sets `is_expired` if no server has confirmed that the version is still active.
  Result<std::shared_ptr<const model::ModelVersion>> resolve_model(const std::string& name,
                                                                   std::optional<ModelVersionId> version_id,
                                                                   bool* is_expired = nullptr);

  // kNotFound if `id` is unknown or expired, and kDataLoss if its record is damaged.
  Result<RequestRecord> read_request(RequestId id) { return spool_->read_request(id); }
  // Calls `on_ended` once, with what read_request() returns when any gateway has ended the request. Call
  // read_request() AFTER this method to cover a request that has already ended. Does not block. `on_ended` runs on the
  // event loop's thread and must not block or release a handle. It does not run after the handle's destruction.
  [[nodiscard]] std::shared_ptr<void> watch_request(RequestId id, EndCallback on_ended);

  // Precedes every response that holds the outcome of `record`.
  void record_read(const Caller& caller, const RequestRecord& record);

  // For a message whose head has just been read. The caller sets `is_abandoned`. Does not block.
  Receipt create_receipt();
  Spool& get_spool() { return *spool_; }
  ReportQueue& get_report_queue() { return spool_->get_reports(); }
  AccessLog& get_access_log() { return access_log_; }

  // The following are called on the event loop's thread.
  const Dispatcher& get_dispatcher() const { return dispatcher_; }
  // Refuses further submissions.
  void start_draining();
  bool is_draining() const { return is_draining_; }
  bool is_drained() const { return submission_count_ == 0 && dispatcher_.is_drained(); }
  // Makes every current and later wait return at once, so that the interfaces' threads can be joined.
  void cancel_waits();

 private:
  // Sets the input and the preview of a request whose record has its version.
  using InputDecoder = std::function<Status(NewRequest&)>;
  using Acceptances = std::vector<Result<Acceptance>>;

  // A handle may outlive the service.
  struct Watches {
    std::mutex mutex;
    std::multimap<RequestId, EndCallback> callbacks;  // A callback is null once it has run.
  };

  // Counts and logs the results of `accept_requests`, and tells the dispatcher.
  Acceptances run_submission(const Submission& submission, const std::function<Acceptances()>& accept_requests);
  // Replaces each acceptance by an error unless the request log durably has it.
  void sync_acceptances(Acceptances& acceptances);
  NewRequest create_request(const Submission& submission, const std::string& model_name, Bytes contents = {}) const;
  Status prepare_request(const Submission& submission, const InputDecoder& decode_input, NewRequest& request);
  // For an interface without instances. `file` is null for a tensor.
  Result<Acceptance> accept_upload(const Submission& submission, Bytes contents, imaging::FileDecoder* file,
                                   const InputDecoder& decode_input);
  void record_submission(const Submission& submission, const Result<Acceptance>& acceptance, Duration duration);
  // Precedes the commit of `requests`, so that a crash leaves no stored request without an entry.
  void record_received_requests(const Submission& submission, std::span<const NewRequest> requests);
  // Logs the ids of `requests` if their commit, which has failed with `error`, may still take effect.
  void record_unconfirmed_requests(const Submission& submission, std::span<const NewRequest> requests,
                                   const Error& error);
  std::vector<RequestId> list_watched_ids() const;
  void handle_assignment(WorkAssignment& assignment);
  void poll_receipt_clock();

  const ServiceOptions options_;
  EventLoop& loop_;
  client::Client& client_;
  imaging::DecoderPool& decoders_;
  const std::shared_ptr<Spool> spool_;
  RequestLog& request_log_;
  Telemetry& telemetry_;
  ResourceQuota decoder_quota_;
  AccessLog access_log_;
  ReceiptClock receipt_clock_;
  std::atomic<bool> is_draining_ = false;
  std::atomic<bool> are_waits_cancelled_ = false;
  std::atomic<size_t> submission_count_ = 0;  // In progress, until the dispatcher has the request.
  const std::shared_ptr<Watches> watches_ = std::make_shared<Watches>();
  Dispatcher dispatcher_;
  Lifetime lifetime_;
};

}  // namespace twinfer::gateway
