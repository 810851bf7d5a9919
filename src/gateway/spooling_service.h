// The production RequestService. It connects the interfaces' threads to the decoders, the spool and the event loop.
#pragma once

#include <atomic>

#include "gateway/core/receipt_clock.h"
#include "gateway/evaluation/dispatcher.h"
#include "gateway/intake/request_service.h"
#include "gateway/intake/telemetry.h"
#include "imaging/decoder_pool.h"

namespace twinfer::gateway {

struct ServiceOptions {
  Duration live_timeout = std::chrono::hours(1);  // Also of urgent requests.
  Duration backfill_timeout = std::chrono::hours(24);
  size_t decoder_process_count = 1;
  // Applies to DICOM files from every interface: for the models with these names, or for all if there is none.
  imaging::SiteFilter site_filter;
  std::vector<std::string> filtered_model_names;
  std::filesystem::path access_log_file;
  bool is_access_log_in_data_directory = false;  // A restore then replaces it.
};

// Created and destroyed on the event loop's thread. The references outlive it.
class SpoolingService final : public RequestService {
 public:
  SpoolingService(const ServiceOptions& options, EventLoop& loop, Executor& disk_executor, client::Client& client,
                  imaging::DecoderPool& decoders, std::shared_ptr<Spool> spool, Telemetry& telemetry);

  Result<Acceptance> submit_image(const Submission& submission, std::string_view file_contents) override;
  Result<Acceptance> submit_tensor(const Submission& submission, std::span<const float> tensor) override;
  Result<std::shared_ptr<const model::ModelVersion>> resolve_model(const std::string& name,
                                                                   std::optional<ModelVersionId> version_id) override;
  Status apply_refused_image(Submission& submission, std::string_view file_contents) override;
  Status hold_other_patients_copies(Submission& submission, std::string_view file_contents) override;
  Result<std::string> render_overlay(const RequestRecord& record, std::string_view file_contents,
                                     const Claimant& claimant) override;
  Result<RequestRecord> read_request(RequestId id) override { return spool_->read_request(id); }
  std::shared_ptr<void> watch_request(RequestId id, EndCallback on_ended) override;
  ResourceQuota::Reservation reserve_decoder(const Claimant& claimant) override {
    return decoder_quota_.wait_for_reservation(claimant);
  }
  Result<std::set<std::string>> list_models_of_instance(const ResendIdentity& identity,
                                                        std::span<const std::string> excluded_names) override {
    return spool_->list_models_of_instance(Interface::kDicom, identity, excluded_names);
  }
  bool is_spool_reachable() const override;
  Receipt create_receipt() override;
  ReportQueue& get_report_queue() override { return spool_->get_reports(); }
  AccessLog& get_access_log() override { return access_log_; }
  void record_refusal(const Submission& submission, const Error& cause) override {
    record_submission(submission, cause, {});
  }
  Status record_exclusion(const Submission& submission, const Error& cause, std::string_view file_contents) override;

  // The following are called on the event loop's thread.
  const Dispatcher& get_dispatcher() const { return dispatcher_; }
  // Refuses further submissions.
  void start_draining();
  bool is_draining() const { return is_draining_; }
  bool is_drained() const { return submission_count_ == 0 && dispatcher_.is_drained(); }
  // Makes every current and later wait return at once, so that the interfaces' threads can be joined.
  void cancel_waits();

 private:
  using InputFactory = decltype(NewRequest::create_input);

  // A handle may outlive the service.
  struct Watches {
    std::mutex mutex;
    std::multimap<RequestId, EndCallback> callbacks;  // A callback is null once it has run.
  };

  Result<Acceptance> submit_input(const Submission& submission, Bytes contents, const InputFactory& create_input);
  Result<Acceptance> accept_input(const Submission& submission, Bytes contents, const InputFactory& create_input);
  Result<RingArray> decode_image(std::string_view file_contents, const model::Manifest& manifest,
                                 const Claimant& claimant, imaging::Preview* preview = nullptr);
  // Whether or not the image is eligible, and also while the gateway drains.
  Result<RingArray> decode_for_comparison(std::string_view file_contents, const model::Manifest& manifest,
                                          const Claimant& claimant, imaging::Preview* preview = nullptr);
  // Under kSketchPreprocessing. Empty if the file cannot be decoded.
  Result<PictureSketch> create_file_sketch(const Submission& submission, std::string_view file_contents);
  Result<std::string> create_compared_preview(const Submission& submission, std::string_view file_contents,
                                              const model::Manifest& manifest);
  ImageInspection inspect_image(std::string_view file_contents, const model::Manifest& manifest,
                                const Claimant& claimant);
  Result<wire::RequestOrigin> create_origin(const Submission& submission, Bytes contents);
  void record_submission(const Submission& submission, const Result<Acceptance>& acceptance, Duration duration);
  void notify_watchers(std::span<const EndedRequest> requests);
  void handle_assignment(const WorkAssignment& assignment);
  // Ends the watches of the requests that any gateway has erased, with kNotFound.
  void notify_erasure();
  void poll_receipt_clock();

  const ServiceOptions options_;
  EventLoop& loop_;
  Executor& disk_executor_;
  client::Client& client_;
  imaging::DecoderPool& decoders_;
  const std::shared_ptr<Spool> spool_;
  Telemetry& telemetry_;
  ResourceQuota decoder_quota_;
  AccessLog access_log_;
  ReceiptClock receipt_clock_;
  uint64_t erasure_number_ = 0;  // The last one for which the watched requests were read.

  std::atomic<bool> is_draining_ = false;
  std::atomic<bool> are_waits_cancelled_ = false;
  std::atomic<size_t> submission_count_ = 0;  // In progress, until the dispatcher has the request.
  const std::shared_ptr<Watches> watches_ = std::make_shared<Watches>();

  Dispatcher dispatcher_;
  Lifetime lifetime_;
};

}  // namespace twinfer::gateway
