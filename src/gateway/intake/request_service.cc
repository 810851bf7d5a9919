#include "gateway/intake/request_service.h"

#include <future>

#include "gateway/core/image_identifiers.h"
#include "gateway/rendering/result_picture.h"
#include "imaging/overlay/preview.h"
#include "model/contract.h"
#include "model/scan_input.h"

namespace twinfer::gateway {
namespace {

using model::view_as_bytes;

constexpr Duration kReceiptPollInterval = std::chrono::milliseconds(100);

Error make_draining_error() { return {ErrorCode::kUnavailable, "the gateway is shutting down"}; }

imaging::SiteFilter select_site_filter(const ServiceOptions& options, const model::Manifest& manifest) {
  const std::vector<std::string>& names = options.filtered_model_names;
  return names.empty() || std::ranges::count(names, manifest.name) > 0
             ? options.site_filter
             : imaging::SiteFilter{.approved_views = options.site_filter.approved_views};
}

// An ID and its issuer come from one source, unless the headers and the file have the same ID.
wire::ImageIdentifiers merge_upload_identifiers(wire::ImageIdentifiers headers, wire::ImageIdentifiers file) {
  if (!file.patient_id().empty() && !list_stored_forms(file.patient_id()).contains(headers.patient_id())) {
    return file;
  }
  if (file.patient_id().empty() && !headers.patient_id().empty()) {
    file.clear_issuer_of_patient_id();
  }
  headers.MergeFrom(file);
  return headers;
}

std::optional<imaging::IneligibilityCause> find_skip_cause(const Result<Acceptance>& acceptance) {
  return acceptance.is_ok() ? std::nullopt : imaging::find_ineligibility_cause(acceptance.get_error());
}

// Of those that the spool may store.
std::vector<RequestId> list_new_request_ids(std::span<const NewRequest> requests) {
  std::vector<RequestId> ids;
  for (const NewRequest& request : requests) {
    if (request.status.is_ok()) {
      ids.push_back(request.record.id);
    }
  }
  return ids;
}

ScanSource read_scan_source(imaging::FileDecoder& file) {
  if (!imaging::is_dicom(file.get_contents())) {
    return {};
  }
  const Result<imaging::DicomAttributes> attributes = file.read_dicom_attributes();
  return attributes.is_ok() ? get_scan_source(get_image_identifiers(*attributes)) : ScanSource();
}

// Decodes one file for any number of models.
class ScanDecoder {
 public:
  ScanDecoder(imaging::FileDecoder& file, const ServiceOptions& options, const Submission& submission)
      : file_(file), options_(options), submission_(submission) {}

  // The first decode_input() then prepares this version's input too.
  void expect_version(const model::Manifest& manifest) { file_.expect_task(create_task(manifest)); }

  Status decode_input(NewRequest& request) {
    const model::Manifest& manifest = request.record.version->manifest;
    TWINFER_ASSIGN_OR_RETURN(request.input, prepare_scan(manifest));
    // The sender keeps the scan and retries, so it is scored once a version with labels is active.
    if (!request.delivery_context.empty() && model::has_placeholder_labels(manifest)) {
      return make_error(ErrorCode::kUnavailable, "{}", model::kPlaceholderLabelsMessage);
    }
    std::tie(request.preview, request.preview_digests) = encode_preview(file_.run_task(create_task(manifest))->preview);
    return {};
  }

  Result<ImageInspection> inspect_image(const model::Manifest& manifest) {
    Result<RingArray> input = prepare_scan(manifest);
    const bool is_ineligible = !input.is_ok() && imaging::find_ineligibility_cause(input.get_error());
    const bool is_filtered = is_ineligible && !is_excluded_by_model(manifest);
    imaging::PixelTask task = create_task(manifest);
    task.checks_content &= input.is_ok();
    const Result<imaging::PreprocessedImage>& image = file_.run_task(task);
    if (!input.is_ok()) {
      input = image.is_ok() ? model::quantize_pixels(manifest, image->pixels) : Result<RingArray>(image.get_error());
    }
    if (input.is_ok()) {
      return ImageInspection{*std::move(input), encode_preview(image->preview).second, is_ineligible, is_filtered};
    }
    TWINFER_RETURN_IF_ERROR(input.get_error().code == ErrorCode::kUnavailable ? Status(input.get_error()) : Status());
    return ImageInspection{.is_ineligible = is_ineligible, .is_filtered = is_filtered};
  }

 private:
  using EncodedPreview = std::pair<std::string, PreviewDigests>;

  bool needs_preview(const model::Manifest& manifest) const {
    const auto routes = submission_.routes.find(manifest.name);
    return routes != submission_.routes.end() && std::ranges::any_of(routes->second, [&](const DeliveryRoute& route) {
             return needs_overlay(route.overlay_policy, manifest);
           });
  }

  imaging::PixelTask create_task(const model::Manifest& manifest) const {
    return model::create_pixel_task(manifest, needs_preview(manifest));
  }

  Result<RingArray> prepare_scan(const model::Manifest& manifest) {
    return model::prepare_scan(file_, manifest, select_site_filter(options_, manifest), needs_preview(manifest));
  }

  bool is_excluded_by_model(const model::Manifest& manifest) {
    const imaging::SiteFilter filter = {.approved_views = options_.site_filter.approved_views};
    const Result<RingArray> input = model::prepare_scan(file_, manifest, filter, needs_preview(manifest));
    return !input.is_ok() && imaging::find_ineligibility_cause(input.get_error());
  }

  // Empty for a null `preview`.
  const EncodedPreview& encode_preview(const std::shared_ptr<const imaging::Preview>& preview) {
    const auto [entry, is_new] = encoded_previews_.try_emplace(preview);
    if (is_new && preview != nullptr) {
      const auto compute_digest = [preview](imaging::PreviewCoding coding) {
        return compute_preview_digest(imaging::encode_preview(*preview, coding));
      };
      const std::shared_future<std::string> jpeg_ls_digest =
          std::async(std::launch::deferred, compute_digest, imaging::PreviewCoding::kJpegLs);
      entry->second = {imaging::encode_preview(*preview, imaging::PreviewCoding::kResiduals),
                       {compute_digest(imaging::PreviewCoding::kRaw), [=] { return jpeg_ls_digest.get(); }}};
    }
    return entry->second;
  }

  imaging::FileDecoder& file_;
  const ServiceOptions& options_;
  const Submission& submission_;
  std::map<std::shared_ptr<const imaging::Preview>, EncodedPreview> encoded_previews_;
};

}  // namespace

RequestService::RequestService(const ServiceOptions& options, EventLoop& loop, Executor& disk_executor,
                               client::Client& client, imaging::DecoderPool& decoders, std::shared_ptr<Spool> spool,
                               RequestLog& request_log, Telemetry& telemetry)
    : options_(options),
      loop_(loop),
      client_(client),
      decoders_(decoders),
      spool_(std::move(spool)),
      request_log_(request_log),
      telemetry_(telemetry),
      decoder_quota_(options.decoder_process_count),
      access_log_(options.access_log_file, options.is_access_log_in_data_directory),
      dispatcher_(
          loop, disk_executor, get_system_random(), client, spool_,
          [this](WorkAssignment& assignment) { handle_assignment(assignment); },
          [this] { return list_watched_ids(); }) {
  poll_receipt_clock();
}

Receipt RequestService::create_receipt() {
  const SpoolPosition position = spool_->get_database().get_position();
  return {.position = receipt_clock_.get_receipt_position(loop_.get_time(), position),
          .message_id = get_system_random().generate_uint64() | 1};
}

// The first call is after the gateway's start, which would otherwise count as a pause.
void RequestService::poll_receipt_clock() {
  loop_.post_after(kReceiptPollInterval, lifetime_.bind_callback([this] {
    create_receipt();
    poll_receipt_clock();
  }));
}

imaging::FileDecoder RequestService::open_file(std::string_view file_contents, const Claimant& claimant) {
  return {decoders_, file_contents, [this, &claimant]() -> Result<std::shared_ptr<void>> {
            auto reservation =
                std::make_shared<ResourceQuota::Reservation>(decoder_quota_.wait_for_reservation(claimant));
            if (is_draining_ && claimant.priority == Priority::kBackfill) {
              return make_draining_error();
            }
            return std::shared_ptr<void>(std::move(reservation));
          }};
}

Result<Acceptance> RequestService::submit_image(const Submission& submission, std::string_view file_contents) {
  const Claimant claimant = {submission.priority, submission.sender};
  imaging::FileDecoder file = open_file(file_contents, claimant);
  ScanDecoder decoder(file, options_, submission);
  const InputDecoder decode_input = [&](NewRequest& request) { return decoder.decode_input(request); };
  return run_submission(submission, [&] {
    Result<Acceptance> acceptance = accept_upload(submission, view_as_bytes(file_contents), &file, decode_input);
    if (const auto cause = find_skip_cause(acceptance)) {
      spool_->get_statistics().count_skip(get_wall_time(), submission.priority, submission.model_name,
                                          read_scan_source(file), *cause);
    }
    return Acceptances{std::move(acceptance)};
  })[0];
}

Result<Acceptance> RequestService::submit_tensor(const Submission& submission, std::span<const float> tensor) {
  const Bytes contents = {reinterpret_cast<const uint8_t*>(tensor.data()), tensor.size_bytes()};
  const InputDecoder decode_input = [&](NewRequest& request) -> Status {
    TWINFER_ASSIGN_OR_RETURN(request.input, model::prepare_tensor(request.record.version->manifest, tensor));
    return {};
  };
  return run_submission(submission,
                        [&] { return Acceptances{accept_upload(submission, contents, nullptr, decode_input)}; })[0];
}

std::vector<Result<Acceptance>> RequestService::submit_to_models(const Submission& submission,
                                                                 std::span<const std::string> model_names,
                                                                 imaging::FileDecoder& file, const Status& refusal) {
  ScanDecoder decoder(file, options_, submission);
  const InputDecoder decode_input = [&](NewRequest& request) { return decoder.decode_input(request); };
  return run_submission(submission, [&] {
    std::vector<NewRequest> requests;
    for (const std::string& name : model_names) {
      NewRequest& request = requests.emplace_back(create_request(submission, name));
      request.inspect_image = [&](const model::Manifest& manifest) { return decoder.inspect_image(manifest); };
      const client::VersionResult version =
          !refusal.is_ok() ? refusal.get_error()
          : is_draining_   ? make_draining_error()
                           : resolve_model(name, submission.version_id, &request.record.is_unbound);
      if (version.is_ok()) {
        request.record.version = *version;
        decoder.expect_version((*version)->manifest);
      } else {
        request.status = version.get_error();
      }
    }
    for (NewRequest& request : requests) {
      request.status = request.status.is_ok() ? prepare_request(submission, decode_input, request) : request.status;
    }
    record_received_requests(submission, requests);
    Result<Acceptances> results = spool_->get_admission().add_instance(requests, submission.identity);
    if (results.is_ok()) {
      for (size_t index = 0; index < results->size(); ++index) {
        if (const auto cause = find_skip_cause((*results)[index])) {
          spool_->get_statistics().count_skip(get_wall_time(), submission.priority, model_names[index],
                                              get_scan_source(submission.identifiers), *cause);
        }
      }
      return *std::move(results);
    }
    record_unconfirmed_requests(submission, requests, results.get_error());
    return Acceptances(requests.size(), results.get_error());
  });
}

RequestService::Acceptances RequestService::run_submission(const Submission& submission,
                                                           const std::function<Acceptances()>& accept_requests) {
  const TimePoint start_time = loop_.get_time();
  ++submission_count_;
  Acceptances acceptances = accept_requests();
  telemetry_.record_skipped_image(acceptances);
  std::vector<Priority> priorities;
  for (const Result<Acceptance>& acceptance : acceptances) {
    record_submission(submission, acceptance, loop_.get_time() - start_time);
    if (acceptance.is_ok() && !acceptance->is_duplicate) {
      priorities.push_back(acceptance->record.priority);
    }
  }
  loop_.post(lifetime_.bind_callback([this, priorities] {
    for (const Priority priority : priorities) {
      dispatcher_.notify_acceptance(priority);
    }
    --submission_count_;
  }));
  sync_acceptances(acceptances);
  return acceptances;
}

void RequestService::sync_acceptances(Acceptances& acceptances) {
  Status status = request_log_.get_health();
  for (const Result<Acceptance>& acceptance : acceptances) {
    if (status.is_ok() && acceptance.is_ok()) {
      request_log_.add_record(acceptance->record);
    }
  }
  if (status.is_ok() && std::ranges::any_of(acceptances, &Result<Acceptance>::is_ok)) {
    status = request_log_.sync_records();
  }
  for (Result<Acceptance>& acceptance : acceptances) {
    if (acceptance.is_ok() && !status.is_ok()) {
      acceptance = status.get_error();
    }
  }
}

// The gateway is unready while the log fails, but withholds no result.
void RequestService::record_read(const Caller& caller, const RequestRecord& record) {
  if (record.state == RequestState::kPending) {
    return;
  }
  if (request_log_.get_health().is_ok()) {
    request_log_.add_record(record);
    std::ignore = request_log_.sync_records();
  }
  access_log_.record_event(caller, {"read", {record.id}});
}

NewRequest RequestService::create_request(const Submission& submission, const std::string& model_name,
                                          Bytes contents) const {
  const Duration default_timeout =
      submission.priority == Priority::kBackfill ? options_.backfill_timeout : options_.live_timeout;
  NewRequest request = {.model_name = model_name,
                        .record = {.id = RequestId::generate(get_system_random()),
                                   .version = submission.resolved_version,
                                   .priority = submission.priority,
                                   .interface = submission.interface,
                                   .timeout = submission.timeout.value_or(default_timeout),
                                   .is_unbound = submission.is_resolved_version_expired},
                        .sender = submission.sender,
                        .resend_key = compute_resend_key(submission.interface, model_name, submission.identity,
                                                         submission.version_id, contents),
                        .receipt = submission.receipt};
  if (const auto routes = submission.routes.find(model_name); routes != submission.routes.end()) {
    request.delivery_context = submission.delivery_context;
    request.routes = routes->second;
    request.record.series_key = compute_series_key(submission.identifiers, model_name);
  }
  request.origin.set_client_name(submission.caller.name);
  *request.origin.mutable_identifiers() = submission.identifiers;
  return request;
}

Status RequestService::prepare_request(const Submission& submission, const InputDecoder& decode_input,
                                       NewRequest& request) {
  const TimePoint start_time = loop_.get_time();
  if (request.record.version == nullptr) {
    TWINFER_ASSIGN_OR_RETURN(request.record.version,
                             resolve_model(request.model_name, submission.version_id, &request.record.is_unbound));
  }
  TWINFER_ASSIGN_OR_RETURN(request.site_thresholds,
                           resolve_site_thresholds(options_.findings, request.record.version->manifest));
  request.site_findings = get_model_findings(options_.findings, request.record.version->manifest.name);
  TWINFER_RETURN_IF_ERROR(decode_input(request));
  request.origin.set_intake_us(int64_t(to_microseconds(loop_.get_time() - start_time)));
  return {};
}

Result<Acceptance> RequestService::accept_upload(const Submission& submission, Bytes contents,
                                                 imaging::FileDecoder* file, const InputDecoder& decode_input) {
  if (is_draining_) {
    return make_draining_error();
  }
  TWINFER_RETURN_IF_ERROR(request_log_.get_health());
  NewRequest request = create_request(submission, submission.model_name, contents);
  const auto add_file_identifiers = [&]() -> Status {
    if (file != nullptr && imaging::is_dicom(file->get_contents())) {
      TWINFER_ASSIGN_OR_RETURN(const imaging::DicomAttributes attributes, file->read_dicom_attributes());
      *request.origin.mutable_identifiers() =
          merge_upload_identifiers(submission.identifiers, get_image_identifiers(attributes));
    }
    return {};
  };
  if (ResendKey& key = request.resend_key;
      !key.key_digest.empty()) {  // A replay needs no server, and decodes no pixel.
    if (!submission.identifiers.patient_id().empty()) {
      TWINFER_RETURN_IF_ERROR(add_file_identifiers());
      key.patient = request.origin.identifiers();
    }
    TWINFER_ASSIGN_OR_RETURN(
        std::optional<RequestRecord> first_record,
        spool_->get_admission().find_equal_request(key, submission.priority, request.record.timeout));
    if (first_record) {
      if (submission.revalidates_replay && file != nullptr && imaging::is_dicom(file->get_contents())) {
        const model::Manifest& manifest = first_record->version->manifest;
        TWINFER_ASSIGN_OR_RETURN(const imaging::DicomAttributes attributes, file->read_dicom_attributes());
        TWINFER_RETURN_IF_ERROR(
            imaging::check_attributes(attributes, manifest.eligibility, select_site_filter(options_, manifest)));
      }
      return Acceptance{*std::move(first_record), true};
    }
  }
  TWINFER_RETURN_IF_ERROR(prepare_request(submission, decode_input, request));
  TWINFER_RETURN_IF_ERROR(add_file_identifiers());
  record_received_requests(submission, std::span(&request, 1));
  Result<Acceptance> acceptance = spool_->get_admission().add_request(request);
  if (!acceptance.is_ok()) {
    record_unconfirmed_requests(submission, std::span(&request, 1), acceptance.get_error());
  }
  return acceptance;
}

void RequestService::record_received_requests(const Submission& submission, std::span<const NewRequest> requests) {
  if (const AccessEvent event = {"submit", list_new_request_ids(requests), "received"}; !event.request_ids.empty()) {
    access_log_.record_event(submission.caller, event);
  }
}

void RequestService::record_unconfirmed_requests(const Submission& submission, std::span<const NewRequest> requests,
                                                 const Error& error) {
  const AccessEvent event = {"submit", list_new_request_ids(requests), "unconfirmed"};
  if (!event.request_ids.empty() && (error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kIoFailure)) {
    access_log_.record_event(submission.caller, event);
  }
}

void RequestService::record_submission(const Submission& submission, const Result<Acceptance>& acceptance,
                                       Duration duration) {
  telemetry_.record_submission(submission.interface, acceptance, duration);
  access_log_.record_event(
      submission.caller, {"submit", acceptance.is_ok() ? std::vector{acceptance->record.id} : std::vector<RequestId>(),
                          get_outcome_name(acceptance)});
}

Result<std::string> RequestService::render_overlay(const RequestRecord& record, std::string_view file_contents,
                                                   const Claimant& claimant) {
  const ResourceQuota::Reservation decoder = decoder_quota_.wait_for_reservation(claimant);
  if (imaging::is_dicom(file_contents)) {  // The picture shows the file's patient.
    TWINFER_ASSIGN_OR_RETURN(const auto attributes, decoders_.read_dicom_attributes(file_contents));
    TWINFER_ASSIGN_OR_RETURN(const wire::ImageIdentifiers expected, spool_->read_identifiers(record.id));
    const wire::ImageIdentifiers actual = get_image_identifiers(attributes);
    if (!expected.sop_instance_uid().empty() &&
        (actual.sop_instance_uid() != expected.sop_instance_uid() ||
         (!actual.patient_id().empty() && !list_stored_forms(actual.patient_id()).contains(expected.patient_id())))) {
      return make_error(ErrorCode::kPermissionDenied, "the file has another instance or patient than request {}",
                        record.id.to_hex());
    }
  }
  return render_result_on_file(record, decoders_, file_contents);
}

client::VersionResult RequestService::resolve_model(const std::string& name, std::optional<ModelVersionId> version_id,
                                                    bool* is_expired) {
  const auto promise = std::make_shared<std::promise<std::pair<client::VersionResult, bool>>>();
  auto result = promise->get_future();
  loop_.post(lifetime_.bind_callback([this, name, version_id, promise] {
    client_.resolve_expiring_model(name, version_id, [promise](client::VersionResult version, bool has_expired) {
      promise->set_value({std::move(version), has_expired});
    });
  }));
  // The client answers within its own timeout for as long as the loop runs.
  while (result.wait_for(std::chrono::milliseconds(100)) != std::future_status::ready) {
    if (are_waits_cancelled_) {
      return make_draining_error();
    }
  }
  const std::pair<client::VersionResult, bool> resolution = result.get();
  TWINFER_ASSIGN_OR_RETURN(const auto version, resolution.first);
  if (is_expired != nullptr) {
    *is_expired = resolution.second;
  }
  // prepare_request() reports an error of the tables, so that the model's metadata stays readable.
  const Result<SiteThresholds> thresholds = resolve_site_thresholds(options_.findings, version->manifest);
  return apply_site_thresholds(version, thresholds.is_ok() ? *thresholds : SiteThresholds());
}

std::shared_ptr<void> RequestService::watch_request(RequestId id, EndCallback on_ended) {
  const std::lock_guard lock(watches_->mutex);
  const auto position = watches_->callbacks.emplace(id, std::move(on_ended));
  return {&*position, [watches = watches_, position](void*) {
            EndCallback callback;  // Destroyed after the unlock.
            const std::lock_guard lock(watches->mutex);
            callback = std::move(watches->callbacks.extract(position).mapped());
          }};
}

std::vector<RequestId> RequestService::list_watched_ids() const {
  const std::lock_guard lock(watches_->mutex);
  std::vector<RequestId> ids;
  for (const auto& [id, callback] : watches_->callbacks) {
    if (callback) {
      ids.push_back(id);
    }
  }
  return ids;
}

void RequestService::handle_assignment(WorkAssignment& assignment) {
  const auto notify_watchers = [&](RequestId id, Result<RequestRecord> record) {
    const auto outcome = std::make_shared<const Result<RequestRecord>>(std::move(record));
    const std::lock_guard lock(watches_->mutex);
    for (auto [position, end] = watches_->callbacks.equal_range(id); position != end; ++position) {
      if (position->second) {
        std::exchange(position->second, nullptr)(outcome);
      }
    }
  };
  for (RequestRecord& record : assignment.stored_records) {
    request_log_.add_record(record);
    telemetry_.record_outcome(record);
    const RequestId id = record.id;
    notify_watchers(id, std::move(record));
  }
  for (auto& [id, record] : assignment.ended_requests) {
    notify_watchers(id, std::move(record));
  }
}

void RequestService::start_draining() {
  is_draining_ = true;
  dispatcher_.start_draining();
}

void RequestService::cancel_waits() {
  is_draining_ = true;
  are_waits_cancelled_ = true;
}

}  // namespace twinfer::gateway
