#include "gateway/delivery/image_verifier.h"

#include <absl/strings/str_split.h>

#include "gateway/core/image_identifiers.h"
#include "gateway/rendering/rejection_note.h"
#include "gateway/spool/rejection_notes.h"
#include "imaging/dicom/dataset.h"
#include "imaging/dicom/views.h"

namespace twinfer::gateway {
namespace {

ImageVerdict create_conflict(std::string cause) { return {ImageState::kConflicting, std::move(cause)}; }

// Absent unless the PACS's `files` of the image contradict the request.
std::optional<ImageVerdict> compare_files(const std::vector<RetrievedImage>& files, const RecheckedRequest& request,
                                          const wire::ImageIdentifiers& image,
                                          const imaging::ApprovedViews& approved_views) {
  bool has_own_file = false;
  for (const RetrievedImage& file : files) {
    const wire::ImageIdentifiers retrieved = get_image_identifiers(file.attributes);
    if (compare_patients(retrieved, image) == PatientComparison::kDifferent) {
      continue;
    }
    has_own_file = true;
    if (!retrieved.is_lossy() && !image.is_lossy() && !file.input_checksum.empty() &&
        !request.stored.input_checksum().empty() && file.input_checksum != request.stored.input_checksum()) {
      return ImageVerdict{.state = ImageState::kConflicting,
                          .cause = "the PACS has the image with other pixels",
                          .has_other_pixels = true};
    }
    // The site's lists may have changed since the acceptance, and say nothing against a result.
    if (request.version != nullptr && !image.content_tags().empty() &&
        retrieved.content_tags() != image.content_tags()) {
      const Status status = imaging::check_attributes(
          file.attributes, request.version->manifest.eligibility,
          {.body_parts = imaging::TermSet{imaging::kAnyTerm}, .approved_views = approved_views});
      if (!status.is_ok()) {
        return create_conflict(fmt::format("the PACS has the image with attributes that the model excludes: {}",
                                           imaging::remove_view_description(status.get_error().message)));
      }
    }
  }
  if (has_own_file || files.empty()) {
    return std::nullopt;
  }
  return ImageVerdict{ImageState::kConflicting, "the PACS has the image under another patient than its study", true,
                      true};
}

// Absent unless a rejection note in `study` may list the image. A PACS that ignores notes still returns such an image.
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
      if (uids.contains(imaging::kAllInstances)) {
        return std::optional(ImageVerdict{.state = ImageState::kConflicting,
                                          .cause = "the PACS has a rejection note that may list the image",
                                          .has_image = true,
                                          .may_be_rejected = true});
      }
    }
  }
  return std::optional<ImageVerdict>();
}

}  // namespace

ImageVerifier::ImageVerifier(const DicomConfig& config, RequestService& service, DicomIntake& intake)
    : config_(config),
      service_(service),
      intake_(intake),
      database_(service.get_spool().get_database()),
      start_event_count_(database_.get_position().event_count) {}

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
  if (verdict.state != ImageState::kPresent) {
    return RecheckVerdict{std::move(verdict)};
  }
  const InstanceUids uids = get_instance_uids(query.image);
  const bool is_contradicted = request.stored.is_contradicted();
  std::optional<ImageVerdict> conflict;
  if (may_be_outdated || is_contradicted || verdict.has_other_content || retriever.has_retrieved(uids)) {
    TWINFER_ASSIGN_OR_RETURN(const std::vector<RetrievedImage> files, retriever.retrieve_images(uids));
    if (files.empty() && is_contradicted) {
      return Error{ErrorCode::kUnavailable, "the PACS has contradicted the image, and now allows no retrieval of it"};
    }
    conflict = compare_files(files, request, query.image, config_.filter.approved_views);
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
    return RecheckVerdict{*std::move(conflict)};
  }
  const auto is_rejected = [&](DcmDataset& study, const wire::ImageIdentifiers& copy) -> Result<bool> {
    TWINFER_ASSIGN_OR_RETURN(const auto rejection,
                             find_rejection(client, retriever, study, {.image = copy, .timeout = query.timeout}));
    if (rejection && !rejection->may_be_rejected) {
      return true;
    }
    return database_.run_read(
        [&](Transaction& transaction) -> Result<bool> { return is_image_rejected(transaction, copy); });
  };
  TWINFER_ASSIGN_OR_RETURN(ExposureCopies copies,
                           find_exposure_copies(client, retriever, database_, request, is_rejected, query.timeout));
  return RecheckVerdict{std::move(verdict), std::move(copies)};
}

ImageVerdict ImageVerifier::verify_report(PacsClient& client, RequestId id, const imaging::DicomAttributes& source,
                                          std::chrono::seconds timeout) {
  const Result<std::vector<RecheckedRequest>> requests = read_rechecked_requests(database_, std::array{id.to_bytes()});
  if (!requests.is_ok() || requests->empty()) {
    return {ImageState::kFailed,
            requests.is_ok() ? "the spool no longer has the request" : requests.get_error().message};
  }
  const RecheckedRequest& request = requests->front();
  // A delayed copy of a former version looks like a correction.
  const bool may_be_outdated = request.event_number <= start_event_count_ || !request.stored.superseded_ids().empty();
  Result<RecheckVerdict> verdict =
      verify_image(client, request, {.image = get_image_identifiers(source), .source = &source, .timeout = timeout},
                   may_be_outdated);
  if (!verdict.is_ok()) {
    return {ImageState::kFailed, verdict.get_error().message};
  }
  if (verdict->copies.may_be_original) {
    return create_conflict("the PACS has the image's exposure under another patient too");
  }
  return std::move<ImageVerdict&>(*verdict);
}

Result<RecheckVerdict> ImageVerifier::verify_sent_report(PacsClient& client, const RecheckedRequest& request,
                                                         bool searches_study, std::chrono::seconds timeout) {
  if (request.is_rejected) {  // The PACS may ignore the note, or lack it.
    return RecheckVerdict{create_conflict("a rejection note lists the image")};
  }
  ImageQuery query = {.image = request.stored.origin().identifiers(), .timeout = timeout};
  if (searches_study) {
    query.image.clear_series_instance_uid();
  }
  const bool has_other_version = !request.stored.superseding_id().empty() || request.stored.is_image_outdated();
  return verify_image(client, request, std::move(query),
                      has_other_version && !request.stored.report_reference().empty());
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
                              uids.study_instance_uid);
  return outcome.status == StoreStatus::kAccepted
             ? Status()
             : make_error(ErrorCode::kUnavailable, "{}", imaging::remove_view_description(outcome.comment));
}

}  // namespace twinfer::gateway
