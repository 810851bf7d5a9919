#include "gateway/dicom/pacs_query.h"

#include <absl/strings/ascii.h>

#include "gateway/dicom/image_identifiers.h"
#include "gateway/dicom/instance_header.h"
#include "imaging/dicom/attribute_fields.h"
#include "imaging/dicom/character_set.h"

namespace twinfer::gateway {
namespace {

constexpr const char* kUtf8CharacterSet = "ISO_IR 192";

std::array<DcmTagKey, 4> list_copied_tags() {
  return {DCM_PatientName, DCM_PatientBirthDate, DCM_PatientSex, DCM_AccessionNumber};
}

// Empty if the match `study` is under the patient of `image`.
std::string describe_patient_difference(const wire::ImageIdentifiers& image, DcmDataset& study) {
  const wire::ImageIdentifiers answer = get_image_identifiers(imaging::read_attribute_fields(study));
  if (answer.patient_id() != image.patient_id()) {
    return "another Patient ID";
  }
  // A PACS may add an issuer, or not return it.
  if (!answer.issuer_of_patient_id().empty() && !image.issuer_of_patient_id().empty() &&
      answer.issuer_of_patient_id() != image.issuer_of_patient_id()) {
    return "another Issuer of Patient ID";
  }
  return image.patient_id().empty() && answer.patient_digest() != image.patient_digest()
             ? "another name or birth date, without a Patient ID"
             : "";
}

Result<ImageVerdict> query_image_and_study(PacsClient& client, const wire::ImageIdentifiers& image,
                                           std::chrono::seconds timeout) {
  ImageVerdict verdict = {ImageState::kAbsent, "the PACS does not have the image in its study"};
  TWINFER_ASSIGN_OR_RETURN(
      verdict.has_image,
      has_instance(client, {image.study_instance_uid(), image.series_instance_uid(), image.sop_instance_uid()},
                   timeout));
  if (!verdict.has_image) {
    return verdict;
  }
  QueryKeys keys = {
      {DCM_StudyInstanceUID, image.study_instance_uid()}, {DCM_PatientID, ""}, {DCM_IssuerOfPatientID, ""}};
  for (const DcmTagKey& tag : list_copied_tags()) {
    keys.emplace_back(tag, "");
  }
  TWINFER_ASSIGN_OR_RETURN(verdict.studies, query_pacs(client, "STUDY", keys, timeout));
  if (verdict.studies.empty()) {
    return verdict;
  }
  if (image.patient_id().empty() && !image.has_patient_digest()) {
    return Error{ErrorCode::kFailedPrecondition, "the spool has neither the image's Patient ID nor its patient's name"};
  }
  const std::string difference = verdict.studies.size() > 1 ? fmt::format("{} patients", verdict.studies.size())
                                                            : describe_patient_difference(image, *verdict.studies[0]);
  verdict.state = difference.empty() ? ImageState::kPresent : ImageState::kConflicting;
  verdict.cause = difference.empty() ? "" : "the PACS has the image's study under " + difference;
  return verdict;
}

std::string decode_value(DcmDataset& dataset, const DcmTagKey& tag) {
  return imaging::decode_utf8_or_latin1(imaging::convert_value_to_utf8(
      imaging::get_string(dataset, DCM_SpecificCharacterSet), tag, imaging::get_string(dataset, tag)));
}

// Whether `answer` is `original`, except for characters outside ASCII that it omits or replaces by question marks. A
// PACS does that to the characters that the character set of its answers lacks. Both arguments are in UTF-8.
bool is_transcription(std::string_view answer, std::string_view original) {
  while (!original.empty()) {
    const auto is_continuation = [](char byte) { return (uint8_t(byte) & 0xc0) == 0x80; };
    const std::string_view character(original.begin(),
                                     std::find_if_not(original.begin() + 1, original.end(), is_continuation));
    original.remove_prefix(character.size());
    if (answer.starts_with(character)) {
      answer.remove_prefix(character.size());
    } else if (imaging::is_ascii(character)) {
      return false;
    } else if (answer.starts_with('?')) {
      answer.remove_prefix(1);
    }
  }
  return answer.empty();
}

}  // namespace

Result<QueryMatches> query_pacs(PacsClient& client, const char* level, const QueryKeys& keys,
                                std::chrono::seconds timeout) {
  DcmDataset query;
  TWINFER_RETURN_IF_ERROR(put_strings(query, {{DCM_QueryRetrieveLevel, level}}));
  for (const auto& [tag, value] : keys) {
    TWINFER_RETURN_IF_ERROR(put_strings(query, {{tag, value}}));
  }
  TWINFER_ASSIGN_OR_RETURN(QueryMatches matches, client.find_matches(query, timeout));
  std::erase_if(matches, [&](const std::unique_ptr<DcmDataset>& match) {
    return std::ranges::any_of(keys, [&](const auto& key) {
      return !key.second.empty() && imaging::get_string(*match, key.first) != key.second;
    });
  });
  return matches;
}

Result<bool> has_instance(PacsClient& client, const InstanceUids& uids, std::chrono::seconds timeout) {
  if (uids.study_instance_uid.empty() || uids.sop_instance_uid.empty()) {  // An empty key would match every instance.
    return Error{ErrorCode::kInvalidArgument, "the spool lacks the image's Study or SOP Instance UID"};
  }
  QueryKeys keys = {{DCM_StudyInstanceUID, uids.study_instance_uid}, {DCM_SeriesInstanceUID, uids.series_instance_uid}};
  std::vector<std::string> series_uids = {uids.series_instance_uid};
  if (uids.series_instance_uid.empty()) {
    TWINFER_ASSIGN_OR_RETURN(const QueryMatches series, query_pacs(client, "SERIES", keys, timeout));
    series_uids.clear();
    for (const std::unique_ptr<DcmDataset>& match : series) {
      series_uids.push_back(imaging::get_string(*match, DCM_SeriesInstanceUID));
    }
  }
  keys.emplace_back(DCM_SOPInstanceUID, uids.sop_instance_uid);
  for (const std::string& series_uid : series_uids) {
    keys[1].second = series_uid;
    TWINFER_ASSIGN_OR_RETURN(const QueryMatches instances, query_pacs(client, "IMAGE", keys, timeout));
    if (!instances.empty()) {
      return true;
    }
  }
  return false;
}

ImageVerdict verify_image(PacsClient& client, const wire::ImageIdentifiers& image, std::chrono::seconds timeout) {
  Result<ImageVerdict> verdict = query_image_and_study(client, image, timeout);
  return verdict.is_ok() ? *std::move(verdict) : ImageVerdict{ImageState::kFailed, verdict.get_error().message};
}

Status copy_patient_attributes(DcmDataset& study, DcmDataset& instance) {
  const bool has_same_character_set =
      imaging::get_string(study, DCM_SpecificCharacterSet) == imaging::get_string(instance, DCM_SpecificCharacterSet);
  QueryKeys changes;
  for (const DcmTagKey& tag : list_copied_tags()) {
    // An SCP omits an optional key that it does not support.
    if (const std::string value = decode_value(study, tag);
        study.tagExists(tag) && !is_transcription(value, decode_value(instance, tag))) {
      instance.findAndDeleteElement(tag);
      changes.emplace_back(tag, has_same_character_set ? imaging::get_string(study, tag) : value);
    }
  }
  for (const auto& [tag, value] : changes) {
    if (!has_same_character_set && !imaging::is_ascii(value) &&
        imaging::get_string(instance, DCM_SpecificCharacterSet) != kUtf8CharacterSet &&
        !imaging::convert_to_utf8(instance)) {
      return imaging::make_attribute_error(tag, "of the PACS needs UTF-8, but the image's character set is invalid");
    }
    TWINFER_RETURN_IF_ERROR(put_strings(instance, {{tag, value}}));
  }
  return {};
}

}  // namespace twinfer::gateway
