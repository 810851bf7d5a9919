#include "gateway/delivery/image_retriever.h"

#include "gateway/core/input_codec.h"
#include "imaging/dicom/dataset.h"
#include "model/scan_input.h"

namespace twinfer::gateway {
namespace {

// A bad file is no evidence, but a decoder that has not run may have missed some.
template <typename Value>
Status check_decoder_has_run(const Result<Value>& result) {
  return result.is_ok() || result.get_error().code == ErrorCode::kInvalidArgument ? Status() : result.get_error();
}

}  // namespace

Result<std::vector<std::string>> ImageRetriever::send_request(const char* level, const QueryKeys& keys,
                                                              const std::string& sop_class_uid) {
  DcmDataset identifier;
  TWINFER_RETURN_IF_ERROR(write_identifier(level, "", keys, identifier));
  std::vector<std::string> files;
  size_t byte_count = 0;
  const auto add_file = [&](std::string file) {
    byte_count += file.size();
    if (byte_count <= imaging::kMaxFileByteCount) {
      files.push_back(std::move(file));
    }
  };
  TWINFER_RETURN_IF_ERROR(
      client_.retrieve_instances(identifier, list_retrieved_classes(sop_class_uid), timeout_, add_file));
  if (byte_count > imaging::kMaxFileByteCount) {
    return make_error(ErrorCode::kUnavailable, "the PACS answered a C-GET with over {} bytes",
                      imaging::kMaxFileByteCount);
  }
  return files;
}

Result<std::vector<std::string>> ImageRetriever::retrieve_files(const InstanceUids& uids) {
  return send_request("IMAGE",
                      {{DCM_StudyInstanceUID, uids.study_instance_uid},
                       {DCM_SeriesInstanceUID, uids.series_instance_uid},
                       {DCM_SOPInstanceUID, uids.sop_instance_uid}},
                      sop_class_uid_);
}

Result<std::vector<RetrievedImage>> ImageRetriever::retrieve_images(const InstanceUids& uids) {
  if (has_retrieved(uids)) {
    return images_.at(get_cache_key(uids));
  }
  TWINFER_ASSIGN_OR_RETURN(const std::vector<std::string> files, retrieve_files(uids));
  std::vector<RetrievedImage> images;
  for (const std::string& contents : files) {
    imaging::FileDecoder file = service_.open_file(contents, claimant_);
    const Result<imaging::DicomAttributes>& attributes = file.read_dicom_attributes();
    TWINFER_RETURN_IF_ERROR(check_decoder_has_run(attributes));
    if (!attributes.is_ok() || attributes->sop_instance_uid != uids.sop_instance_uid) {
      continue;
    }
    images.push_back({*attributes});
    if (version_ != nullptr) {
      const Result<imaging::PreprocessedImage>& image =
          file.run_task({.preprocessing = version_->manifest.preprocessing, .needs_preview = needs_preview_});
      TWINFER_RETURN_IF_ERROR(check_decoder_has_run(image));
      const Result<RingArray> input = image.is_ok() ? model::quantize_pixels(version_->manifest, image->pixels)
                                                    : Result<RingArray>(image.get_error());
      images.back().input_checksum = input.is_ok() ? compute_input_checksum(*input) : "";
      images.back().preview = input.is_ok() ? image->preview : nullptr;
    }
  }
  return images_[get_cache_key(uids)] = std::move(images);
}

Result<std::vector<imaging::DicomAttributes>> ImageRetriever::retrieve_attributes(const InstanceUids& uids) {
  TWINFER_ASSIGN_OR_RETURN(const std::vector<RetrievedImage> images, retrieve_images(uids));
  std::vector<imaging::DicomAttributes> attributes;
  std::ranges::transform(images, std::back_inserter(attributes), &RetrievedImage::attributes);
  return attributes;
}

Result<std::vector<imaging::DicomAttributes>> ImageRetriever::retrieve_selections(const std::string& study_uid,
                                                                                  const std::string& series_uid) {
  TWINFER_ASSIGN_OR_RETURN(
      const std::vector<std::string> files,
      send_request("SERIES", {{DCM_StudyInstanceUID, study_uid}, {DCM_SeriesInstanceUID, series_uid}},
                   UID_KeyObjectSelectionDocumentStorage));
  std::vector<imaging::DicomAttributes> selections;
  for (const std::string& contents : files) {
    imaging::FileDecoder file = service_.open_file(contents, claimant_);
    const Result<imaging::DicomAttributes>& attributes = file.read_dicom_attributes();
    TWINFER_RETURN_IF_ERROR(check_decoder_has_run(attributes));
    if (attributes.is_ok()) {
      selections.push_back(*attributes);
    }
  }
  return selections;
}

}  // namespace twinfer::gateway
