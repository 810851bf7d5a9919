#include "gateway/delivery/image_verifier.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "gateway/core/image_identifiers.h"
#include "gateway/core/resend_identity.h"
#include "gateway/rendering/hl7_message.h"
#include "gateway/rendering/rejection_note.h"
#include "gateway/spool/expired_reports.h"
#include "gateway/spool/rejection_notes.h"
#include "gateway/spool/study_state.h"
#include "imaging/dicom/attribute_fields.h"
#include "imaging/dicom/dataset.h"
#include "imaging/dicom/terms.h"
#include "imaging/dicom/views.h"

namespace twinfer::gateway {
namespace {

constexpr const char* kExclusionCause = "the PACS has the image with attributes that the model excludes";

// A correction may reach the gateway before the PACS. After this time, the PACS's values count as updates, since it may
// keep its own, and since a sender may have repeated a former version.
constexpr Duration kMaxCorrectionLag = std::chrono::seconds(30);

ImageVerdict create_conflict(std::string cause) { return {ImageState::kConflicting, std::move(cause)}; }

Result<bool> read_rejection(SpoolDatabase& database, const wire::ImageIdentifiers& image) {
  return database.run_read(
      [&](Transaction& transaction) -> Result<bool> { return is_image_rejected(transaction, image); });
}

// An unknown term may stand beside a coded region that `answer` lacks.
bool has_excluded_body_part(const RecheckedRequest& request, const imaging::DicomAttributes& answer) {
  if (request.version == nullptr || !imaging::has_known_body_part(imaging::list_body_parts(answer.body_part))) {
    return false;
  }
  const std::string& modality = request.stored.origin().identifiers().modality();
  const Status status = imaging::check_attributes(
      {.modality = modality.empty() ? answer.modality : modality, .body_part = answer.body_part},
      request.version->manifest.eligibility, {});
  return !status.is_ok() &&
         imaging::find_ineligibility_cause(status.get_error()) == imaging::IneligibilityCause::kBodyPart;
}

// Absent unless the pixels or the attributes of the PACS's `file` of the image contradict the request.
std::optional<ImageVerdict> compare_file(const RetrievedImage& file, const RecheckedRequest& request,
                                         const wire::ImageIdentifiers& image,
                                         const imaging::ApprovedViews& approved_views) {
  const wire::ImageIdentifiers retrieved = get_image_identifiers(file.attributes);
  // Release 0.3.0 did not store whether an image was lossy, so only a later version of it explains other pixels.
  const wire::SpooledRequest& stored = request.stored;
  const bool is_comparable = !stored.origin().identifiers().content_tags().empty() || stored.is_image_outdated() ||
                             !stored.superseding_id().empty();
  if (is_comparable && !retrieved.is_lossy() && !image.is_lossy() && !file.input_checksum.empty() &&
      !request.stored.input_checksum().empty() && file.input_checksum != request.stored.input_checksum()) {
    return ImageVerdict{.state = ImageState::kConflicting,
                        .cause = "the PACS has the image with other pixels",
                        .has_other_pixels = true};
  }
  // The site's lists may have changed since the acceptance, and say nothing against a result.
  // Release 0.3.0 stored no tags, so only a refused correction or the body part shows a change.
  const bool has_changed = image.content_tags().empty()
                               ? request.stored.is_image_outdated() || has_excluded_body_part(request, file.attributes)
                               : retrieved.content_tags() != image.content_tags();
  if (request.version != nullptr && has_changed) {
    const Status status = imaging::check_attributes(
        file.attributes, request.version->manifest.eligibility,
        {.body_parts = imaging::TermSet{imaging::kAnyTerm}, .approved_views = approved_views});
    if (!status.is_ok()) {
      return create_conflict(
          fmt::format("{}: {}", kExclusionCause, imaging::remove_view_description(status.get_error().message)));
    }
  }
  return std::nullopt;
}

// The same for those of `files` that are under the image's patient, of which there must be one.
std::optional<ImageVerdict> compare_files(const std::vector<RetrievedImage>& files, const RecheckedRequest& request,
                                          const wire::ImageIdentifiers& image,
                                          const imaging::ApprovedViews& approved_views) {
  bool has_own_file = false;
  for (const RetrievedImage& file : files) {
    if (compare_patients(get_image_identifiers(file.attributes), image) == PatientComparison::kDifferent) {
      continue;
    }
    has_own_file = true;
    if (std::optional<ImageVerdict> conflict = compare_file(file, request, image, approved_views)) {
      return conflict;
    }
  }
  if (has_own_file || files.empty()) {
    return std::nullopt;
  }
  return ImageVerdict{ImageState::kConflicting, "the PACS has the image under another patient than its study", true,
                      true};
}

// Whether one of the updates in `study` would undo the correction of `former` to `image`.
bool reverts_correction(DcmDataset& study, const wire::ImageIdentifiers& image, const wire::ImageIdentifiers& former) {
  const wire::ImageIdentifiers update = get_image_identifiers(imaging::read_attribute_fields(study));
  const auto is_reverted = [](const std::string& updated, const std::string& own, const std::string& former_value) {
    return !updated.empty() && updated == former_value && updated != own;
  };
  return is_reverted(update.accession_number(), image.accession_number(), former.accession_number()) ||
         is_reverted(update.name_tag(), image.name_tag(), former.name_tag()) ||
         is_reverted(update.birth_date_tag(), image.birth_date_tag(), former.birth_date_tag());
}

// No report takes these numbers from the PACS. It does take another accession number. A PACS may also assign its own.
bool has_former_order(const RetrievedImage& file, const ImageQuery& query) {
  if (!query.former_order_digests.contains(
          compute_resend_key(Interface::kDicom, "", get_resend_identity(file.attributes)).order_digest)) {
    return false;
  }
  const wire::Hl7Subject subject = create_hl7_subject(*query.source);
  const wire::Hl7Subject file_subject = create_hl7_subject(file.attributes);
  return (file_subject.accession_number().empty() || file_subject.accession_number() == subject.accession_number()) &&
         has_other_order_number(file_subject, subject);
}

enum class Exclusion : uint8_t { kNone, kPossible, kConfirmed };

// Without a retrieval. `answer` may lack any attribute, so it shows only a body part, or which of two known versions
// the PACS has.
Exclusion find_exclusion(const RecheckedRequest& request, const imaging::DicomAttributes& answer) {
  wire::ImageIdentifiers image = request.stored.origin().identifiers();
  const bool has_changed = has_other_content(image, answer);
  const bool may_have_changed = image.content_tags().empty() && request.stored.is_image_outdated();
  if ((has_changed || may_have_changed) && has_excluded_body_part(request, answer)) {
    return Exclusion::kConfirmed;
  }
  image.set_content_tags(request.stored.ineligible_content_tags());
  if (!request.stored.is_image_outdated() || !request.stored.has_ineligible_content_tags() ||
      has_other_content(image, answer)) {
    return Exclusion::kNone;
  }
  return has_changed ? Exclusion::kConfirmed : Exclusion::kPossible;
}

// Absent unless a rejection note in `study` lists the image. A PACS that ignores notes still returns such an image.
Result<std::optional<ImageVerdict>> find_rejection(
    PacsClient& client, ImageRetriever& retriever, DcmDataset& study, const ImageQuery& query,
    const std::function<bool(const std::string& note_uid)>& is_overruled = nullptr) {
  std::vector<std::string> series_uids;
  if (client.offers_retrieval()) {
    TWINFER_ASSIGN_OR_RETURN(series_uids, list_series_uids(client, study, "KO", query.timeout));
  }
  for (const std::string& series_uid : series_uids) {
    TWINFER_ASSIGN_OR_RETURN(const std::vector<imaging::DicomAttributes> selections,
                             retriever.retrieve_selections(query.image.study_instance_uid(), series_uid));
    for (const imaging::DicomAttributes& note : selections) {
      // A note under another patient rejects the former version of a corrected image.
      if (!is_wrong_patient_note(note) || (is_overruled && is_overruled(normalize_identifier(note.sop_instance_uid))) ||
          compare_patients(get_image_identifiers(note), query.image) == PatientComparison::kDifferent) {
        continue;
      }
      const std::set<std::string> uids = absl::StrSplit(note.evidence_uids, '\\');
      if (uids.contains(query.image.sop_instance_uid())) {
        return std::optional(create_conflict("the PACS has a rejection note for the image"));
      }
    }
  }
  return std::optional<ImageVerdict>();
}

// A study that has moved as a whole has taken its reports along.
Result<std::vector<RequestId>> find_misfiled_results(PacsClient& client, SpoolDatabase& database,
                                                     const RecheckedRequest& request, const ImageQuery& query,
                                                     const std::string& accession_number) {
  TWINFER_ASSIGN_OR_RETURN(const std::vector<FormerResult> results,
                           list_former_results(database, request.stored, accession_number));
  std::vector<RequestId> ids;
  for (const FormerResult& result : results) {
    bool is_filed_correctly = !result.has_copies;
    if (is_filed_correctly && result.may_be_in_other_study) {
      const std::string report_uid = derive_report_instance(result.id.to_hex(), "").sop_instance_uid;
      TWINFER_ASSIGN_OR_RETURN(is_filed_correctly,
                               has_instance(client, {query.image.study_instance_uid(), "", report_uid}, query.timeout));
    }
    ids.insert(ids.end(), is_filed_correctly ? 0 : 1, result.id);
  }
  return ids;
}

}  // namespace

void set_former_result_alert(std::span<const RequestId> ids, wire::RecheckState& state) {
  if (ids.empty() || state.alert() != wire::RecheckState::ALERT_NONE) {
    return;
  }
  std::vector<std::string> hex_ids;
  for (const RequestId& id : ids) {
    hex_ids.push_back(id.to_hex());
    state.add_misfiled_instance_uids(derive_report_instance(hex_ids.back(), "").sop_instance_uid);
  }
  state.set_alert(wire::RecheckState::ALERT_DUPLICATE_EXPOSURE);
  state.set_alert_detail(
      fmt::format("the result of the expired request {} was sent for this image under another patient or order; remove "
                  "it at each destination that still has it there, and then acknowledge this alert",
                  fmt::join(hex_ids, ", ")));
}

ImageVerifier::ImageVerifier(const DicomConfig& config, RequestService& service, DicomIntake& intake)
    : config_(config),
      service_(service),
      intake_(intake),
      database_(service.get_spool().get_database()),
      start_event_count_(database_.get_position().event_count) {}

Result<std::optional<ImageVerdict>> ImageVerifier::verify_merged_image(PacsClient& client, ImageRetriever& retriever,
                                                                       const RecheckedRequest& request,
                                                                       ImageQuery query, DcmDataset& study) {
  TWINFER_ASSIGN_OR_RETURN(const std::vector<RetrievedImage> files,
                           retriever.retrieve_images(get_instance_uids(query.image)));
  for (const RetrievedImage& file : files) {
    if (std::optional<ImageVerdict> conflict =
            compare_file(file, request, query.image, config_.filter.approved_views)) {
      return conflict;
    }
  }
  if (request.stored.skips_query()) {
    return std::optional<ImageVerdict>();
  }
  wire::ImageIdentifiers merged_image = get_image_identifiers(imaging::read_attribute_fields(study));
  merged_image.set_sop_instance_uid(query.image.sop_instance_uid());
  query.image = std::move(merged_image);
  if (request.stored.has_other_patients_note()) {
    TWINFER_ASSIGN_OR_RETURN(const bool is_rejected, read_rejection(database_, query.image));
    if (is_rejected) {
      return std::optional(create_conflict("a rejection note lists the image"));
    }
  }
  return find_rejection(
      client, retriever, study, query,
      std::bind_front(is_released_from_note, std::cref(database_.get_tombstones()), std::cref(request.stored)));
}

Result<RecheckVerdict> ImageVerifier::verify_image(PacsClient& client, const RecheckedRequest& request,
                                                   ImageQuery query, bool may_be_outdated) {
  ImageRetriever retriever(client, service_,
                           query.source != nullptr ? Priority(request.stored.priority()) : Priority::kBackfill,
                           request.version.get(), query.image.sop_class_uid(), query.timeout);
  query.retrieve_attributes = std::bind_front(&ImageRetriever::retrieve_attributes, &retriever);
  if (request.version != nullptr) {
    query.views = request.version->manifest.eligibility.views;
  }
  TWINFER_ASSIGN_OR_RETURN(ImageVerdict verdict, query_image(client, query));
  if (query.source == nullptr && verdict.state == ImageState::kConflicting && verdict.has_image &&
      !verdict.has_several_patients && !request.stored.report_reference().empty()) {
    TWINFER_ASSIGN_OR_RETURN(std::optional<ImageVerdict> conflict,
                             verify_merged_image(client, retriever, request, query, *verdict.study));
    if (conflict) {
      conflict->accession_number = verdict.accession_number;
      conflict->has_other_pixels = false;  // No successor replaces the result under the former patient.
      return RecheckVerdict{*std::move(conflict)};
    }
    TWINFER_ASSIGN_OR_RETURN(const auto files, retriever.retrieve_images(get_instance_uids(query.image)));
    const Exclusion exclusion = files.empty() ? find_exclusion(request, verdict.attributes) : Exclusion::kNone;
    return RecheckVerdict{exclusion == Exclusion::kConfirmed ? create_conflict(kExclusionCause) : std::move(verdict),
                          {},
                          {},
                          exclusion == Exclusion::kPossible};
  }
  if (verdict.state != ImageState::kPresent) {
    return RecheckVerdict{std::move(verdict)};
  }
  const InstanceUids uids = get_instance_uids(query.image);
  const bool is_contradicted = request.stored.is_contradicted();
  std::optional<ImageVerdict> conflict;
  bool may_be_excluded = false;
  std::optional<wire::Hl7Subject> file_subject;
  if (may_be_outdated || is_contradicted || has_other_content(query.image, verdict.attributes) ||
      retriever.has_retrieved(uids) ||
      (query.image.content_tags().empty() && has_excluded_body_part(request, verdict.attributes))) {
    TWINFER_ASSIGN_OR_RETURN(const std::vector<RetrievedImage> files, retriever.retrieve_images(uids));
    if (files.empty() && is_contradicted) {
      return Error{ErrorCode::kUnavailable, "the PACS has contradicted the image, and now allows no retrieval of it"};
    }
    const Exclusion exclusion = files.empty() ? find_exclusion(request, verdict.attributes) : Exclusion::kNone;
    if (exclusion == Exclusion::kConfirmed) {
      return RecheckVerdict{create_conflict(kExclusionCause)};
    }
    may_be_excluded = exclusion == Exclusion::kPossible;
    file_subject = files.size() == 1 ? std::optional(create_hl7_subject(files[0].attributes)) : std::nullopt;
    conflict = compare_files(files, request, query.image, config_.filter.approved_views);
    if (!conflict && !files.empty() &&
        std::ranges::all_of(files, [&](const RetrievedImage& file) { return has_former_order(file, query); })) {
      conflict = create_conflict("the PACS has the image with another order number");
    }
  }
  // An administrator who releases a report has overruled its notes.
  if (!conflict && !request.stored.skips_query()) {
    const auto is_overruled = [&](const std::string& note_uid) {
      return is_released_from_note(database_.get_tombstones(), request.stored, note_uid);
    };
    TWINFER_ASSIGN_OR_RETURN(conflict, find_rejection(client, retriever, *verdict.study, query, is_overruled));
  }
  if (conflict) {
    TWINFER_RETURN_IF_ERROR(is_contradicted ? Status() : mark_contradicted(database_, request.id));
    conflict->accession_number = verdict.accession_number;
    return RecheckVerdict{*std::move(conflict)};
  }
  const auto is_rejected = [&](DcmDataset& study, const wire::ImageIdentifiers& copy) -> Result<bool> {
    TWINFER_ASSIGN_OR_RETURN(const auto rejection,
                             find_rejection(client, retriever, study, {.image = copy, .timeout = query.timeout}));
    return rejection ? true : read_rejection(database_, copy);
  };
  TWINFER_ASSIGN_OR_RETURN(ExposureCopies copies, find_exposure_copies(client, retriever, database_, request,
                                                                       is_rejected, search_failures_, query.timeout));
  TWINFER_ASSIGN_OR_RETURN(std::vector<RequestId> former_result_ids,
                           find_misfiled_results(client, database_, request, query, verdict.accession_number));
  bool may_be_rejected = false;
  if (query.source == nullptr && request.stored.has_other_patients_note() && request.stored.released_notes().empty() &&
      !request.stored.report_reference().empty()) {
    TWINFER_ASSIGN_OR_RETURN(may_be_rejected, read_rejection(database_, query.image));
  }
  return RecheckVerdict{std::move(verdict), std::move(copies), std::move(former_result_ids),
                        may_be_excluded,    may_be_rejected,   std::move(file_subject)};
}

ImageVerdict ImageVerifier::verify_report(PacsClient& client, RequestId id, const imaging::DicomAttributes& source,
                                          std::chrono::seconds timeout) {
  Result<std::vector<RecheckedRequest>> requests = read_rechecked_requests(database_, std::array{id.to_bytes()});
  if (!requests.is_ok() || requests->empty()) {
    return {ImageState::kFailed,
            requests.is_ok() ? "the spool no longer has the request" : requests.get_error().message};
  }
  RecheckedRequest& request = requests->front();
  // A delayed copy of a former version looks like a correction.
  const bool is_correction = !request.stored.superseded_ids().empty();
  const bool may_be_outdated = request.event_number <= start_event_count_ || is_correction;
  const std::vector<std::string> former_ids(request.stored.superseded_ids().begin(),
                                            request.stored.superseded_ids().end());
  const Result<std::vector<RecheckedRequest>> predecessors =
      is_correction ? read_rechecked_requests(database_, former_ids) : std::vector<RecheckedRequest>();
  if (!predecessors.is_ok()) {
    return {ImageState::kFailed, predecessors.get_error().message};
  }
  const wire::ImageIdentifiers image = get_image_identifiers(source);
  std::set<std::string> former_order_digests;
  for (const RecheckedRequest& former : *predecessors) {
    former_order_digests.insert(former.stored.order_digest());
  }
  // Precedes the query, which may be slow.
  const Duration remaining_lag =
      WallTime(WallTime::duration(request.stored.acceptance_time_us())) + kMaxCorrectionLag - database_.get_time();
  Result<RecheckVerdict> verdict = verify_image(client, request,
                                                {.image = image,
                                                 .source = &source,
                                                 .timeout = timeout,
                                                 .is_correction = is_correction,
                                                 .former_order_digests = std::move(former_order_digests)},
                                                may_be_outdated);
  if (!verdict.is_ok()) {
    return {ImageState::kFailed, verdict.get_error().message};
  }
  if (verdict->state == ImageState::kPresent && remaining_lag > Duration() &&
      std::ranges::any_of(*predecessors, [&](const RecheckedRequest& former) {
        return reverts_correction(*verdict->study, image, former.stored.origin().identifiers());
      })) {
    return {.state = ImageState::kConflicting,
            .cause = "the PACS has the image's former name, birth date or accession number",
            .max_delay = remaining_lag};
  }
  if (verdict->copies.may_be_original) {
    return create_conflict("the PACS has the image's exposure under another patient too");
  }
  if (!verdict->former_result_ids.empty()) {  // Before the report, after which the request may expire.
    wire::RecheckState state = request.stored.recheck();
    set_former_result_alert(verdict->former_result_ids, state);
    if (const Status status = store_recheck_state(database_, request, std::move(state)); !status.is_ok()) {
      return {ImageState::kFailed, status.get_error().message};
    }
  }
  return std::move<ImageVerdict&>(*verdict);
}

Result<RecheckVerdict> ImageVerifier::verify_sent_report(PacsClient& client, const RecheckedRequest& request,
                                                         bool searches_study, std::chrono::seconds timeout) {
  if (request.is_rejected) {  // The PACS may ignore the note, or lack it.
    return RecheckVerdict{create_conflict("a rejection note lists the image")};
  }
  ImageQuery query = {.image = request.stored.origin().identifiers(), .timeout = timeout};
  if (const wire::Delivery* message = find_delivery(request.stored, kHl7Destination);
      message && message->has_sent_subject()) {
    query.image.set_accession_number(message->sent_subject().accession_number());
  }
  if (searches_study) {
    query.image.clear_series_instance_uid();
  }
  // In another series, the UID may be that of another image.
  const bool has_other_version =
      searches_study || !request.stored.superseding_id().empty() || request.stored.is_image_outdated();
  return verify_image(client, request, std::move(query),
                      has_other_version && !request.stored.report_reference().empty());
}

Result<std::shared_ptr<const imaging::Preview>> ImageVerifier::retrieve_preview(PacsClient& client,
                                                                                const RequestRecord& record,
                                                                                const imaging::DicomAttributes& source,
                                                                                std::chrono::seconds timeout) {
  TWINFER_RETURN_IF_ERROR(client.open_query_association());  // The report's store may have released it.
  ImageRetriever retriever(client, service_, record.priority, record.version.get(), source.sop_class_uid, timeout,
                           /*needs_preview=*/true);
  TWINFER_ASSIGN_OR_RETURN(const std::vector<RetrievedImage> files,
                           retriever.retrieve_images(get_instance_uids(get_image_identifiers(source))));
  const auto file = std::ranges::find(files, record.input_checksum, &RetrievedImage::input_checksum);
  return file == files.end() ? nullptr : file->preview;
}

Status ImageVerifier::resubmit_image(PacsClient& client, const RecheckedRequest& request,
                                     std::chrono::seconds timeout) {
  const wire::ImageIdentifiers& image = request.stored.origin().identifiers();
  InstanceUids uids = {image.study_instance_uid(), "", image.sop_instance_uid()};
  Receipt receipt = intake_.create_receipt();  // Before the retrieval, so that the file undoes no later correction.
  receipt.is_abandoned = [] { return false; };
  TWINFER_ASSIGN_OR_RETURN(const QueryMatches matches, find_instances(client, uids, {}, timeout));
  if (matches.empty()) {
    return {};
  }
  uids.series_instance_uid = imaging::get_string(*matches[0], DCM_SeriesInstanceUID);
  const auto priority = Priority(request.stored.priority());
  ImageRetriever retriever(client, service_, priority, nullptr, image.sop_class_uid(), timeout);
  TWINFER_ASSIGN_OR_RETURN(const std::vector<std::string> files, retriever.retrieve_files(uids));
  if (files.size() != 1) {
    return {};
  }
  const Peer& pacs = config_.source_pacs.value().get_query_peer();
  const StoreOutcome outcome =
      intake_.submit_instance(files[0], {priority, pacs.ae_title}, {"dicom", pacs.ae_title, pacs.address.host}, receipt,
                              uids.study_instance_uid, /*is_resubmission=*/true);
  return outcome.status == StoreStatus::kAccepted
             ? Status()
             : make_error(ErrorCode::kUnavailable, "{}", imaging::remove_view_description(outcome.comment));
}

}  // namespace twinfer::gateway
