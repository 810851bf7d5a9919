#include "gateway/delivery/exposure_search.h"

#include "gateway/core/image_identifiers.h"
#include "gateway/delivery/patient_query.h"
#include "imaging/dicom/attribute_fields.h"

namespace twinfer::gateway {
namespace {

// With more studies of one date and time, that time is a placeholder, and each report would query them all.
constexpr size_t kMaxSimultaneousStudyCount = 16;
// Above a report's longest delay between two attempts.
constexpr Duration kSearchFailureRetention = std::chrono::hours(1);

// The hierarchical model has no query by an instance's time, and a copy keeps its study's.
Result<QueryMatches> find_simultaneous_studies(PacsClient& client, const wire::ImageIdentifiers& image,
                                               SearchFailures& failures, std::chrono::seconds timeout) {
  const bool has_time =
      !image.study_date().empty() && image.study_time().find_first_not_of("0.:") != std::string::npos &&
      (image.study_date() + image.study_time()).find_first_not_of("0123456789.:") == std::string::npos;
  if (!has_time || image.modality().empty() || !client.offers_retrieval()) {
    return QueryMatches();
  }
  const QueryKeys keys = {{DCM_StudyDate, image.study_date()},
                          {DCM_StudyTime, image.study_time()},
                          {DCM_StudyInstanceUID, ""},
                          {DCM_ModalitiesInStudy, ""}};
  const std::string study_time = image.study_date() + image.study_time();
  Result<QueryMatches> answer = query_optional_evidence(client, "STUDY", keys, timeout, /*is_baseline=*/true);
  if (!answer.is_ok() && is_query_refusal(answer.get_error()) &&
      failures.record_failure(study_time, std::chrono::steady_clock::now())) {
    return QueryMatches();
  }
  TWINFER_ASSIGN_OR_RETURN(QueryMatches studies, std::move(answer));
  failures.record_success(study_time);
  std::erase_if(studies, [&](const std::unique_ptr<DcmDataset>& study) {
    const std::string uid = imaging::get_string(*study, DCM_StudyInstanceUID);
    return uid.empty() || uid == image.study_instance_uid();
  });
  studies.resize(studies.size() <= kMaxSimultaneousStudyCount ? studies.size() : 0);
  return studies;
}

// The instances of `study` with the modality of `image`, unless they have another exposure time.
Result<std::vector<InstanceUids>> list_simultaneous_images(PacsClient& client, DcmDataset& study,
                                                           const wire::ImageIdentifiers& image,
                                                           std::chrono::seconds timeout) {
  const std::string study_uid = imaging::get_string(study, DCM_StudyInstanceUID);
  TWINFER_ASSIGN_OR_RETURN(const std::vector<std::string> series_uids,
                           list_series_uids(client, study, image.modality(), timeout));
  std::vector<InstanceUids> candidates;
  for (const std::string& series_uid : series_uids) {
    QueryKeys keys = {{DCM_StudyInstanceUID, study_uid}, {DCM_SeriesInstanceUID, series_uid}};
    for (const DcmTagKey& tag : {DCM_SOPInstanceUID, DCM_AcquisitionDate, DCM_AcquisitionTime, DCM_AcquisitionDateTime,
                                 DCM_ContentDate, DCM_ContentTime}) {
      keys.emplace_back(tag, "");
    }
    TWINFER_ASSIGN_OR_RETURN(const QueryMatches matches,
                             query_optional_evidence(client, "IMAGE", keys, timeout, /*is_baseline=*/true));
    for (const std::unique_ptr<DcmDataset>& match : matches) {
      const imaging::DicomAttributes answer = imaging::read_attribute_fields(*match);
      // The keys of the times are optional, and the content's time may differ from the acquisition's.
      const bool has_time =
          image.has_acquisition_time_s() ? !answer.acquisition_time.empty() : !get_exposure_time(answer).empty();
      if ((!has_time || get_exposure_time(answer) == image.exposure_time()) && !answer.sop_instance_uid.empty()) {
        candidates.push_back({study_uid, series_uid, answer.sop_instance_uid});
      }
    }
  }
  return candidates;
}

// Omits the studies in `known_study_uids`.
Result<bool> has_unknown_copy(PacsClient& client, ImageRetriever& retriever, const wire::SpooledRequest& stored,
                              const std::set<std::string>& known_study_uids, const RejectionTest& is_rejected,
                              SearchFailures& failures, std::chrono::seconds timeout) {
  const wire::ImageIdentifiers& image = stored.origin().identifiers();
  const auto is_copy = [&](const RetrievedImage& file) {
    const wire::ImageIdentifiers copy = get_image_identifiers(file.attributes);
    return file.input_checksum == stored.input_checksum() && copy.exposure_time() == image.exposure_time() &&
           !copy.is_anonymized() && compare_patients(image, copy) != PatientComparison::kSame;
  };
  TWINFER_ASSIGN_OR_RETURN(const QueryMatches studies, find_simultaneous_studies(client, image, failures, timeout));
  for (const std::unique_ptr<DcmDataset>& study : studies) {
    if (known_study_uids.contains(imaging::get_string(*study, DCM_StudyInstanceUID))) {
      continue;
    }
    TWINFER_ASSIGN_OR_RETURN(const std::vector<InstanceUids> candidates,
                             list_simultaneous_images(client, *study, image, timeout));
    for (const InstanceUids& uids : candidates) {
      TWINFER_ASSIGN_OR_RETURN(const std::vector<RetrievedImage> files, retriever.retrieve_images(uids));
      if (const auto file = std::ranges::find_if(files, is_copy); file != files.end()) {
        TWINFER_ASSIGN_OR_RETURN(const bool has_note, is_rejected(*study, get_image_identifiers(file->attributes)));
        if (!has_note) {
          return true;
        }
      }
    }
  }
  return false;
}

}  // namespace

bool SearchFailures::record_failure(const std::string& study_time, TimePoint time) {
  const std::scoped_lock lock(mutex_);
  first_failure_time_ = first_failure_time_.value_or(time);
  if (time >= *first_failure_time_ + kMinRefusalDuration) {
    return true;
  }
  std::erase_if(first_failure_times_, [&](const auto& entry) { return time > entry.second + kSearchFailureRetention; });
  return time >= first_failure_times_.try_emplace(study_time, time).first->second + kMinRefusalDuration;
}

void SearchFailures::record_success(const std::string& study_time) {
  const std::scoped_lock lock(mutex_);
  first_failure_time_.reset();
  first_failure_times_.erase(study_time);
}

Result<ExposureCopies> find_exposure_copies(PacsClient& client, ImageRetriever& retriever, SpoolDatabase& database,
                                            const RecheckedRequest& request, const RejectionTest& is_rejected,
                                            SearchFailures& failures, std::chrono::seconds timeout) {
  ExposureCopies result;
  if (get_exposure_key(request.stored).empty()) {
    return result;
  }
  TWINFER_ASSIGN_OR_RETURN(std::vector<RecheckedRequest> copies, load_exposure_requests(database, request));
  // A move gives its requests new event numbers, so only the two spools' clocks then order the images.
  const auto is_moved = [](const RecheckedRequest& item) { return item.stored.move_id() != 0; };
  const bool has_moved_request = is_moved(request) || std::ranges::any_of(copies, is_moved);
  const auto get_arrival = [&](const RecheckedRequest& item) {
    return std::pair(has_moved_request ? item.stored.acceptance_time_us() : 0, item.event_number);
  };
  // An image has a request for each model and resend, and its first one dates it.
  std::ranges::sort(copies, {}, get_arrival);
  const wire::ImageIdentifiers& image = request.stored.origin().identifiers();
  auto first_arrival = get_arrival(request);
  std::set<std::string> queried_uids;
  std::set<std::string> known_study_uids;
  for (const RecheckedRequest& copy : copies) {
    const wire::ImageIdentifiers& other = copy.stored.origin().identifiers();
    if (other.study_instance_uid() == image.study_instance_uid() ||
        compare_patients(image, other) == PatientComparison::kSame) {
      first_arrival = std::min(first_arrival, get_arrival(copy));
      continue;
    }
    result.request_ids.push_back(copy.id.to_bytes());
    ImageQuery query = {.image = other,
                        .timeout = timeout,
                        .retrieve_attributes = std::bind_front(&ImageRetriever::retrieve_attributes, &retriever)};
    if (!queried_uids.insert(query.image.study_instance_uid() + '\\' + query.image.sop_instance_uid()).second) {
      continue;
    }
    TWINFER_ASSIGN_OR_RETURN(const ImageVerdict verdict, query_image(client, query));
    if (verdict.state == ImageState::kPresent) {
      known_study_uids.insert(query.image.study_instance_uid());
      TWINFER_ASSIGN_OR_RETURN(const bool has_note, is_rejected(*verdict.study, query.image));
      result.has_copy |= !has_note;
      result.may_be_original |= !has_note && get_arrival(copy) >= first_arrival;
    }
  }
  if (!result.may_be_original) {
    TWINFER_ASSIGN_OR_RETURN(
        result.may_be_original,
        has_unknown_copy(client, retriever, request.stored, known_study_uids, is_rejected, failures, timeout));
    result.has_copy |= result.may_be_original;
  }
  return result;
}

}  // namespace twinfer::gateway
