#include "gateway/spooling_service.h"

#include <future>

#include "gateway/core/image_identifiers.h"
#include "gateway/rendering/result_picture.h"
#include "gateway/spool/recent_changes.h"
#include "gateway/spool/request_search.h"
#include "gateway/spool/same_acquisition.h"
#include "gateway/spool/tombstone_store.h"
#include "model/contract.h"
#include "model/scan_input.h"

namespace twinfer::gateway {
namespace {

using model::view_as_bytes;

constexpr Duration kReceiptPollInterval = std::chrono::milliseconds(100);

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
      disk_executor_(disk_executor),
      client_(client),
      decoders_(decoders),
      spool_(std::move(spool)),
      telemetry_(telemetry),
      decoder_quota_(options.decoder_process_count),
      access_log_(options.access_log_file, options.is_access_log_in_data_directory),
      dispatcher_(loop, disk_executor, get_system_random(), client, spool_,
                  [this](const WorkAssignment& assignment) { handle_assignment(assignment); }) {
  poll_receipt_clock();
}

Receipt SpoolingService::create_receipt() {
  const SpoolPosition position = spool_->get_database().get_position();
  return {.position = receipt_clock_.get_receipt_position(loop_.get_time(), position),
          .message_id = get_system_random().generate_uint64() | 1};
}

// The first call is after the gateway's start, which would otherwise count as a pause.
void SpoolingService::poll_receipt_clock() {
  loop_.post_after(kReceiptPollInterval, lifetime_.bind_callback([this] {
    create_receipt();
    poll_receipt_clock();
  }));
}

bool SpoolingService::is_spool_reachable() const {
  const Status health = spool_->get_database().get_health();
  return health.is_ok() || health.get_error().code != ErrorCode::kUnavailable;
}

Result<Acceptance> SpoolingService::submit_image(const Submission& submission, std::string_view file_contents) {
  return submit_input(
      submission, view_as_bytes(file_contents),
      [&](const model::Manifest& manifest, std::string* encoded_preview) -> Result<RingArray> {
        if (encoded_preview == nullptr) {
          return decode_for_comparison(file_contents, manifest, {submission.priority, submission.sender});
        }
        const bool keeps_preview = needs_overlay(submission.overlay_policy, manifest);
        imaging::Preview preview;
        TWINFER_ASSIGN_OR_RETURN(RingArray input,
                                 decode_image(file_contents, manifest, {submission.priority, submission.sender},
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
  const imaging::SiteFilter filter =
      is_filtered ? options_.site_filter : imaging::SiteFilter{.approved_views = options_.site_filter.approved_views};
  const ResourceQuota::Reservation decoder = reserve_decoder(claimant);
  if (is_draining_ && claimant.priority == Priority::kBackfill) {
    return make_draining_error();
  }
  return model::prepare_scan(decoders_, manifest, file_contents, filter, preview);
}

Result<std::string> SpoolingService::render_overlay(const RequestRecord& record, std::string_view file_contents,
                                                    const Claimant& claimant) {
  const ResourceQuota::Reservation decoder = reserve_decoder(claimant);
  if (imaging::is_dicom(file_contents)) {  // The picture shows the file's patient.
    TWINFER_ASSIGN_OR_RETURN(const auto attributes, decoders_.read_dicom_attributes(file_contents));
    const auto load_record = [&](Transaction& transaction) { return load_request(transaction, record.id.to_bytes()); };
    TWINFER_ASSIGN_OR_RETURN(const wire::SpooledRequest stored, spool_->get_database().run_read(load_record));
    const wire::ImageIdentifiers& expected = stored.origin().identifiers();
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

Status SpoolingService::apply_refused_image(Submission& submission, std::string_view file_contents) {
  return spool_->apply_refused_image(
      {compute_resend_key(submission.interface, submission.model_name, submission.identity), submission.receipt,
       [&](const model::Manifest& manifest) {
         return inspect_image(file_contents, manifest, {submission.priority, submission.sender});
       },
       &submission.invalidated_requests, submission.identifiers});
}

Status SpoolingService::hold_other_patients_copies(Submission& submission, std::string_view file_contents) {
  const Result<uint64_t> event_count = hold_reports_of_same_acquisition(
      spool_->get_database(), spool_->get_picture_cache(),
      {submission.identifiers, submission.receipt,
       [&](const model::Manifest& manifest) {
         return decode_for_comparison(file_contents, manifest, {submission.priority, submission.sender});
       },
       submission.modality, &submission.held_copy_ids});
  if (!event_count.is_ok()) {
    record_refusal(submission, event_count.get_error());
    return event_count.get_error();
  }
  submission.compared_event_count = *event_count;
  return {};
}

Result<RingArray> SpoolingService::decode_for_comparison(std::string_view file_contents,
                                                         const model::Manifest& manifest, const Claimant& claimant,
                                                         imaging::Preview* preview) {
  const ResourceQuota::Reservation decoder = reserve_decoder(claimant);
  TWINFER_ASSIGN_OR_RETURN(const auto pixels, decoders_.preprocess_image(file_contents, manifest.preprocessing,
                                                                         /*checks_content=*/false, preview));
  return model::quantize_pixels(manifest, pixels);
}

Result<PictureSketch> SpoolingService::create_file_sketch(const Submission& submission,
                                                          std::string_view file_contents) {
  const ResourceQuota::Reservation decoder = reserve_decoder({submission.priority, submission.sender});
  const Result<imaging::PixelTensor> pixels = decoders_.preprocess_image(file_contents, kSketchPreprocessing);
  if (!pixels.is_ok()) {
    return pixels.get_error().code == ErrorCode::kUnavailable ? Result<PictureSketch>(pixels.get_error())
                                                              : PictureSketch();
  }
  std::vector<uint32_t> levels(pixels->size());
  std::ranges::transform(*pixels, levels.begin(), [](float pixel) { return uint32_t(std::lround(255 * pixel)); });
  return PictureSketch({kSketchPreprocessing.height, kSketchPreprocessing.width}, levels);
}

Result<std::string> SpoolingService::create_compared_preview(const Submission& submission,
                                                             std::string_view file_contents,
                                                             const model::Manifest& manifest) {
  if (!needs_overlay(submission.overlay_policy, manifest)) {
    return std::string();
  }
  imaging::Preview preview;
  TWINFER_RETURN_IF_ERROR(
      decode_for_comparison(file_contents, manifest, {submission.priority, submission.sender}, &preview));
  return imaging::encode_preview(preview, imaging::PreviewCoding::kJpegLs);
}

ImageInspection SpoolingService::inspect_image(std::string_view file_contents, const model::Manifest& manifest,
                                               const Claimant& claimant) {
  Result<RingArray> input = decode_image(file_contents, manifest, claimant);
  const bool is_ineligible = !input.is_ok() && imaging::find_ineligibility_cause(input.get_error());
  if (is_ineligible || (!input.is_ok() && input.get_error().code == ErrorCode::kUnavailable)) {
    input = decode_for_comparison(file_contents, manifest, claimant);
  }
  return {input.is_ok() ? std::optional(*std::move(input)) : std::nullopt, is_ineligible};
}

Result<Acceptance> SpoolingService::submit_input(const Submission& submission, Bytes contents,
                                                 const InputFactory& create_input) {
  const TimePoint start_time = loop_.get_time();
  ++submission_count_;
  Result<Acceptance> acceptance =
      is_draining_ ? make_draining_error() : accept_input(submission, contents, create_input);
  record_submission(submission, acceptance, loop_.get_time() - start_time);
  if (acceptance.is_ok() && !acceptance->is_duplicate) {
    loop_.post(lifetime_.bind_callback([this, priority = acceptance->record.priority] {
      dispatcher_.notify_acceptance(priority);
      --submission_count_;
    }));
  } else {
    --submission_count_;
  }
  return acceptance;
}

void SpoolingService::record_submission(const Submission& submission, const Result<Acceptance>& acceptance,
                                        Duration duration) {
  telemetry_.record_submission(submission.interface, acceptance, duration);
  access_log_.record_event(
      submission.caller, {"submit", acceptance.is_ok() ? std::vector{acceptance->record.id} : std::vector<RequestId>(),
                          get_outcome_name(acceptance)});
}

Result<Acceptance> SpoolingService::accept_input(const Submission& submission, Bytes contents,
                                                 const InputFactory& create_input) {
  const TimePoint submission_time = std::chrono::steady_clock::now();
  const Duration timeout = submission.timeout.value_or(
      submission.priority == Priority::kBackfill ? options_.backfill_timeout : options_.live_timeout);
  ResendKey key = compute_resend_key(submission.interface, submission.model_name, submission.identity,
                                     submission.version_id, contents);
  if (!key.key_digest.empty() && key.instance_digest.empty()) {  // A replay needs no server, and decodes no pixel.
    if (!submission.identifiers.patient_id().empty()) {
      TWINFER_ASSIGN_OR_RETURN(const wire::RequestOrigin origin, create_origin(submission, contents));
      key.patient = origin.identifiers();
    }
    TWINFER_ASSIGN_OR_RETURN(std::optional<RequestRecord> first_record,
                             spool_->find_equal_request(key, submission.priority, timeout));
    if (first_record) {
      return Acceptance{std::move(*first_record), true};
    }
  }
  std::shared_ptr<const model::ModelVersion> version = submission.resolved_version;
  if (version == nullptr) {
    TWINFER_ASSIGN_OR_RETURN(version, resolve_model(submission.model_name, submission.version_id));
  }
  TWINFER_ASSIGN_OR_RETURN(wire::RequestOrigin origin, create_origin(submission, contents));
  return spool_->add_request(
      {.record = {.id = RequestId::generate(get_system_random()),
                  .version = version,
                  .priority = submission.priority,
                  .interface = submission.interface,
                  .timeout = timeout},
       .sender = submission.sender,
       .delivery_context = submission.delivery_context,
       .resend_key = key,
       .receipt = submission.receipt,
       .create_input = create_input,
       .create_preview =
           [&](const model::Manifest& manifest) {
             return create_compared_preview(submission, model::view_as_text(contents), manifest);
           },
       .create_file_sketch = [&] { return create_file_sketch(submission, model::view_as_text(contents)); },
       .origin = std::move(origin),
       .submission_time = submission_time,
       .compared_event_count = submission.compared_event_count,
       .held_copy_ids = submission.held_copy_ids});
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

Status SpoolingService::record_exclusion(const Submission& submission, const Error& cause,
                                         std::string_view file_contents) {
  SpoolDatabase& database = spool_->get_database();
  TWINFER_RETURN_IF_ERROR(database.get_health());  // A second wait for the database could exceed the sender's timeout.
  wire::Exclusion exclusion;
  exclusion.set_model_name(submission.model_name);
  exclusion.set_cause(cause.message);
  exclusion.set_is_temporary(cause.code != ErrorCode::kInvalidArgument && !imaging::find_ineligibility_cause(cause));
  exclusion.set_client_name(submission.caller.name);
  exclusion.set_message_id(submission.receipt ? submission.receipt->message_id : 0);
  *exclusion.mutable_identifiers() = submission.identifiers;
  exclusion.mutable_rejected_uids()->Assign(submission.rejected_uids.begin(), submission.rejected_uids.end());
  const auto& [withdrawn_ids, held_ids] = submission.invalidated_requests;
  exclusion.mutable_withdrawn_ids()->Assign(withdrawn_ids.begin(), withdrawn_ids.end());
  exclusion.mutable_held_ids()->Assign(held_ids.begin(), held_ids.end());
  exclusion.mutable_held_ids()->Add(submission.held_copy_ids.begin(), submission.held_copy_ids.end());
  if (!file_contents.empty() && !exclusion.is_temporary() && !submission.identifiers.is_anonymized()) {
    const Result<PictureSketch> sketch = create_file_sketch(submission, file_contents);
    const std::string signs = sketch.is_ok() ? sketch->serialize_signs() : "";
    // A PACS forwards many instances of other modalities that cannot be decoded, such as videos and documents.
    if (!signs.empty() || imaging::find_ineligibility_cause(cause) != imaging::IneligibilityCause::kModality) {
      wire::RefusedPicture& picture = *exclusion.add_pictures();
      picture.set_acquisition_time(submission.identifiers.acquisition_time());
      picture.set_sketch(signs);
    }
  }
  return database.run_write([&](Transaction& transaction) -> Status {
    const wire::ImageIdentifiers& image = submission.identifiers;
    TWINFER_RETURN_IF_ERROR(check_change_order(transaction, image, "", submission.receipt));
    if (!database.get_tombstones().check_image(image.patient_id(), image.sop_instance_uid()).is_ok()) {
      return {};  // An exclusion would bring the erased identifiers back.
    }
    store_exclusion(transaction, exclusion);
    if (submission.compared_event_count) {
      hold_concurrent_originals(transaction, exclusion, *submission.compared_event_count);
    }
    return Status();
  });
}

void SpoolingService::notify_erasure() {
  std::vector<RequestId> ids;
  {
    const std::lock_guard lock(watches_->mutex);
    std::ranges::transform(watches_->callbacks, std::back_inserter(ids), [](const auto& entry) { return entry.first; });
  }
  run_in_background(
      disk_executor_, 0, loop_, [spool = spool_, ids] { return list_missing_requests(spool->get_database(), ids); },
      lifetime_.bind_callback([this](const Result<std::vector<RequestId>>& missing_ids) {
        if (!missing_ids.is_ok()) {
          erasure_number_ = 0;  // The next assignment retries.
          return;
        }
        for (const RequestId& id : *missing_ids) {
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
  if (std::exchange(erasure_number_, assignment.erasure_number) != assignment.erasure_number) {
    notify_erasure();
  }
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
