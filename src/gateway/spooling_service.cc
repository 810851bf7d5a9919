#include "gateway/spooling_service.h"

#include <future>

#include "gateway/dicom/image_identifiers.h"
#include "gateway/result_picture.h"
#include "gateway/spool/identifier_index.h"
#include "model/contract.h"
#include "model/scan_input.h"

namespace twinfer::gateway {
namespace {

using model::view_as_bytes;

Error make_draining_error() { return {ErrorCode::kUnavailable, "the gateway is shutting down"}; }

bool needs_overlay(OverlayPolicy policy, const model::Manifest& manifest) {
  const bool has_findings = model::has_thresholds(manifest) || model::has_heat_maps(manifest);
  return policy == OverlayPolicy::kAlways || (policy == OverlayPolicy::kWithFindings && has_findings);
}

}  // namespace

SpoolingService::SpoolingService(const ServiceOptions& options, EventLoop& loop, Executor& disk_executor,
                                 client::Client& client, imaging::DecoderPool& decoders, std::shared_ptr<Spool> spool,
                                 Telemetry& telemetry)
    : options_(options),
      loop_(loop),
      client_(client),
      decoders_(decoders),
      spool_(std::move(spool)),
      telemetry_(telemetry),
      decoder_quota_(options.decoder_process_count),
      access_log_(options.access_log_file),
      dispatcher_(loop, disk_executor, get_system_random(), client, spool_,
                  [this](const WorkAssignment& assignment) { handle_assignment(assignment); }) {}

Result<Acceptance> SpoolingService::submit_image(const Submission& submission, std::string_view file_contents) {
  return submit_input(submission, view_as_bytes(file_contents),
                      [&](const model::Manifest& manifest, std::string* encoded_preview) -> Result<RingArray> {
                        const bool keeps_preview =
                            encoded_preview != nullptr && needs_overlay(submission.overlay_policy, manifest);
                        imaging::Preview preview;
                        TWINFER_ASSIGN_OR_RETURN(RingArray input, decode_image(file_contents, manifest,
                                                                               {submission.priority, submission.sender},
                                                                               keeps_preview ? &preview : nullptr));
                        // The sender keeps the scan and retries, so it is scored once a version with labels is active.
                        if (!submission.delivery_context.empty() && model::has_placeholder_labels(manifest)) {
                          return make_error(ErrorCode::kUnavailable, "{}", model::kPlaceholderLabelsMessage);
                        }
                        if (keeps_preview) {
                          *encoded_preview = imaging::encode_preview(preview, imaging::PreviewCoding::kJpegLs);
                        }
                        return input;
                      });
}

Result<Acceptance> SpoolingService::submit_tensor(const Submission& submission, std::span<const float> tensor) {
  return submit_input(
      submission, {reinterpret_cast<const uint8_t*>(tensor.data()), tensor.size_bytes()},
      [&](const model::Manifest& manifest, std::string*) { return model::prepare_tensor(manifest, tensor); });
}

Result<RingArray> SpoolingService::decode_image(std::string_view file_contents, const model::Manifest& manifest,
                                                const Claimant& claimant, imaging::Preview* preview) {
  const std::vector<std::string>& names = options_.filtered_model_names;
  const bool is_filtered = names.empty() || std::ranges::count(names, manifest.name) > 0;
  const imaging::SiteFilter filter = is_filtered ? options_.site_filter : imaging::SiteFilter();
  const ResourceQuota::Reservation decoder = reserve_decoder(claimant);
  if (is_draining_ && claimant.priority == Priority::kBackfill) {
    return make_draining_error();
  }
  return model::prepare_scan(decoders_, manifest, file_contents, filter, preview);
}

Result<std::string> SpoolingService::render_overlay(const RequestRecord& record, std::string_view file_contents,
                                                    const Claimant& claimant) {
  const ResourceQuota::Reservation decoder = reserve_decoder(claimant);
  return render_result_on_file(record, decoders_, file_contents);
}

Status SpoolingService::apply_refused_image(const Submission& submission, std::string_view file_contents) {
  return spool_->apply_refused_image(
      {compute_resend_key(submission.interface, submission.model_name, submission.identity), submission.receipt,
       [&](const model::Manifest& manifest) {
         return inspect_image(file_contents, manifest, {submission.priority, submission.sender});
       }});
}

ImageInspection SpoolingService::inspect_image(std::string_view file_contents, const model::Manifest& manifest,
                                               const Claimant& claimant) {
  Result<RingArray> input = decode_image(file_contents, manifest, claimant);
  const bool is_ineligible = !input.is_ok() && imaging::find_ineligibility_cause(input.get_error());
  if (is_ineligible) {
    const ResourceQuota::Reservation decoder = reserve_decoder(claimant);
    const auto pixels = decoders_.preprocess_image(file_contents, manifest.preprocessing, /*checks_content=*/false);
    input = pixels.is_ok() ? model::quantize_pixels(manifest, *pixels) : pixels.get_error();
  }
  return {input.is_ok() ? std::optional(*std::move(input)) : std::nullopt, is_ineligible};
}

Result<Acceptance> SpoolingService::submit_input(const Submission& submission, Bytes contents,
                                                 const InputFactory& create_input) {
  const TimePoint start_time = loop_.get_time();
  ++submission_count_;
  Result<Acceptance> acceptance =
      is_draining_ ? make_draining_error() : accept_input(submission, contents, create_input);
  telemetry_.record_submission(submission.interface, acceptance, loop_.get_time() - start_time);
  access_log_.record_event(
      submission.caller, {"submit", acceptance.is_ok() ? std::vector{acceptance->record.id} : std::vector<RequestId>(),
                          get_outcome_name(acceptance)});
  if (acceptance.is_ok() && !acceptance->is_duplicate) {
    loop_.post(lifetime_.bind_callback([this, priority = submission.priority] {
      dispatcher_.notify_acceptance(priority);
      --submission_count_;
    }));
  } else {
    --submission_count_;
  }
  return acceptance;
}

Result<Acceptance> SpoolingService::accept_input(const Submission& submission, Bytes contents,
                                                 const InputFactory& create_input) {
  const TimePoint submission_time = std::chrono::steady_clock::now();
  const ResendKey key = compute_resend_key(submission.interface, submission.model_name, submission.identity,
                                           submission.version_id, contents);
  if (!key.key_digest.empty() && key.instance_digest.empty()) {  // A replay needs neither a server nor a decoder.
    TWINFER_ASSIGN_OR_RETURN(std::optional<RequestRecord> first_record,
                             spool_->find_equal_request(key, submission.priority));
    if (first_record) {
      return Acceptance{std::move(*first_record), true};
    }
  }
  std::shared_ptr<const model::ModelVersion> version = submission.resolved_version;
  if (version == nullptr) {
    TWINFER_ASSIGN_OR_RETURN(version, resolve_model(submission.model_name, submission.version_id));
  }
  TWINFER_ASSIGN_OR_RETURN(wire::RequestOrigin origin, create_origin(submission, contents));
  const Duration timeout =
      submission.priority == Priority::kBackfill ? options_.backfill_timeout : options_.live_timeout;
  return spool_->add_request({.record = {.id = RequestId::generate(get_system_random()),
                                         .version = version,
                                         .priority = submission.priority,
                                         .interface = submission.interface,
                                         .timeout = submission.timeout.value_or(timeout)},
                              .sender = submission.sender,
                              .delivery_context = submission.delivery_context,
                              .resend_key = key,
                              .receipt = submission.receipt,
                              .create_input = create_input,
                              .origin = std::move(origin),
                              .submission_time = submission_time});
}

Result<wire::RequestOrigin> SpoolingService::create_origin(const Submission& submission, Bytes contents) {
  wire::RequestOrigin origin;
  origin.set_client_name(submission.caller.name);
  *origin.mutable_identifiers() = submission.identifiers;
  if (submission.interface == Interface::kUpload && imaging::is_dicom(model::view_as_text(contents))) {
    const ResourceQuota::Reservation decoder = reserve_decoder({submission.priority, submission.sender});
    TWINFER_ASSIGN_OR_RETURN(const auto attributes, decoders_.read_dicom_attributes(model::view_as_text(contents)));
    origin.mutable_identifiers()->MergeFrom(get_image_identifiers(attributes));
  }
  return origin;
}

void SpoolingService::record_exclusion(const Submission& submission, const Error& cause) {
  SpoolDatabase& database = spool_->get_database();
  if (!database.get_health().is_ok()) {  // A second wait for the database could exceed the sender's timeout.
    return;
  }
  wire::Exclusion exclusion;
  exclusion.set_model_name(submission.model_name);
  exclusion.set_cause(cause.message);
  exclusion.set_client_name(submission.caller.name);
  *exclusion.mutable_identifiers() = submission.identifiers;
  std::ignore = database.run_write([&](Transaction& transaction) {
    store_exclusion(transaction, exclusion);
    return Status();
  });
}

void SpoolingService::notify_erasure(std::vector<RequestId> ids) {
  loop_.post(lifetime_.bind_callback([this, ids = std::move(ids)] {
    for (const RequestId& id : ids) {
      notify_watchers(
          std::array{EndedRequest{id, make_error(ErrorCode::kNotFound, "request {} is erased", id.to_hex())}});
    }
  }));
}

client::VersionResult SpoolingService::resolve_model(const std::string& name,
                                                     std::optional<ModelVersionId> version_id) {
  const auto promise = std::make_shared<std::promise<client::VersionResult>>();
  std::future<client::VersionResult> result = promise->get_future();
  loop_.post(lifetime_.bind_callback([this, name, version_id, promise] {
    client_.resolve_model(name, version_id,
                          [promise](client::VersionResult version) { promise->set_value(std::move(version)); });
  }));
  // The client answers within its own timeout for as long as the loop runs.
  while (result.wait_for(std::chrono::milliseconds(100)) != std::future_status::ready) {
    if (are_waits_cancelled_) {
      return make_draining_error();
    }
  }
  return result.get();
}

std::shared_ptr<void> SpoolingService::watch_request(RequestId id, EndCallback on_ended) {
  const std::lock_guard lock(watches_->mutex);
  const auto position = watches_->callbacks.emplace(id, std::move(on_ended));
  return {&*position, [watches = watches_, position](void*) {
            EndCallback callback;  // Destroyed after the unlock.
            const std::lock_guard lock(watches->mutex);
            callback = std::move(watches->callbacks.extract(position).mapped());
          }};
}

void SpoolingService::handle_assignment(const WorkAssignment& assignment) {
  for (const RequestRecord& record : assignment.stored_records) {
    telemetry_.record_outcome(record);
  }
  notify_watchers(assignment.ended_requests);
}

void SpoolingService::notify_watchers(std::span<const EndedRequest> requests) {
  const std::lock_guard lock(watches_->mutex);
  for (const auto& [id, record] : requests) {
    for (auto [position, end] = watches_->callbacks.equal_range(id); position != end; ++position) {
      if (position->second) {
        std::exchange(position->second, nullptr)(record);
      }
    }
  }
}

void SpoolingService::start_draining() {
  is_draining_ = true;
  dispatcher_.start_draining();
}

void SpoolingService::cancel_waits() {
  is_draining_ = true;
  are_waits_cancelled_ = true;
}

}  // namespace twinfer::gateway
