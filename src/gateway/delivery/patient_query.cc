#include "gateway/delivery/patient_query.h"

#include <absl/strings/match.h>

#include "gateway/core/image_identifiers.h"
#include "gateway/delivery/answer_matcher.h"
#include "gateway/reconciliation/excluded_view.h"
#include "gateway/rendering/instance_header.h"
#include "imaging/dicom/attribute_fields.h"
#include "imaging/dicom/character_set.h"

namespace twinfer::gateway {
namespace {

using RetrievedAttributes = std::vector<imaging::DicomAttributes>;

std::array<DcmTagKey, 4> list_copied_tags() {
  return {DCM_PatientName, DCM_PatientBirthDate, DCM_PatientSex, DCM_AccessionNumber};
}

const std::string& get_attribute(const imaging::DicomAttributes& attributes, const DcmTagKey& tag) {
  return attributes.*std::ranges::find(imaging::get_attribute_fields(), tag, &imaging::AttributeField::tag)->member;
}

std::string decode_attribute(const imaging::DicomAttributes& attributes, const DcmTagKey& tag) {
  return normalize_identifier(
      imaging::convert_value_to_utf8(attributes.character_set, tag, get_attribute(attributes, tag)));
}

// An SCP returns an empty value also for an attribute that it does not index.
bool has_text(DcmDataset& match, const DcmTagKey& tag) {
  return decode_value(match, tag).find_first_not_of("^= ") != std::string::npos;
}

bool contradicts_study(DcmDataset* image, DcmDataset& study, const DcmTagKey& tag) {
  return image != nullptr && has_text(*image, tag) && decode_value(*image, tag) != decode_value(study, tag);
}

// Whether `match` has a value that no misreading of `source` explains.
bool has_update(DcmDataset& match, const DcmTagKey& tag, const imaging::DicomAttributes& source) {
  return has_text(match, tag) && !has_undeclared_encoding(match, tag) &&
         !ignores_code_extensions(decode_value(match, tag), get_attribute(source, tag), source.character_set) &&
         !may_be_transcoding(match, tag, decode_attribute(source, tag));
}

void add_patient_keys(QueryKeys& keys) {
  keys.insert(keys.end(), {{DCM_PatientID, ""}, {DCM_IssuerOfPatientID, ""}});
  for (const DcmTagKey& tag : list_copied_tags()) {
    keys.emplace_back(tag, "");
  }
}

// A strict SCP refuses the keys of other levels.
Result<QueryMatches> query_image_attributes(PacsClient& client, const ImageQuery& query) {
  QueryKeys keys = {{DCM_StudyInstanceUID, query.image.study_instance_uid()},
                    {DCM_SeriesInstanceUID, query.image.series_instance_uid()},
                    {DCM_SOPInstanceUID, query.image.sop_instance_uid()}};
  add_patient_keys(keys);
  for (const DcmTagKey& tag : {DCM_Modality, DCM_BodyPartExamined, DCM_ViewPosition, DCM_PhotometricInterpretation,
                               DCM_ImageType, DCM_PresentationIntentType, DCM_QualityControlImage,
                               DCM_PatientOrientation, DCM_PatientPosition, DCM_SeriesDescription, DCM_ProtocolName,
                               DCM_AcquisitionDeviceProcessingDescription, DCM_ContentDate, DCM_ContentTime}) {
    keys.emplace_back(tag, "");
  }
  if (!query.image.patient_issuer_uid().empty()) {
    keys.emplace_back(DCM_IssuerOfPatientIDQualifiersSequence, "");
  }
  return query_optional_evidence(client, "IMAGE", keys, query.timeout);
}

// An anonymised copy with retained UIDs is no second patient of the study.
Status remove_anonymized_copies(const ImageQuery& query, QueryMatches& studies, QueryMatches& images) {
  TWINFER_ASSIGN_OR_RETURN(const RetrievedAttributes files, query.retrieve_attributes(get_instance_uids(query.image)));
  const auto is_copy = [&](const std::unique_ptr<DcmDataset>& match) {
    return !may_be_transcoding(*match, DCM_PatientID, query.image.patient_id()) &&
           std::ranges::any_of(files, [&](const imaging::DicomAttributes& file) {
             const wire::ImageIdentifiers copy = get_image_identifiers(file);
             return copy.is_anonymized() && copy.patient_id() == decode_value(*match, DCM_PatientID);
           });
  };
  const bool has_original = std::ranges::any_of(files, [&](const imaging::DicomAttributes& file) {
    return compare_patients(get_image_identifiers(file), query.image) == PatientComparison::kSame;
  });
  if (has_original && !std::ranges::all_of(studies, is_copy)) {
    std::erase_if(studies, is_copy);
    std::erase_if(images, is_copy);
  }
  return {};
}

// Empty if the study is under the patient of `image`. `source` is null, or has the image's attributes.
Result<std::string> describe_patient_difference(AnswerMatcher& matcher, const wire::ImageIdentifiers& image,
                                                const imaging::DicomAttributes* source) {
  TWINFER_ASSIGN_OR_RETURN(const bool has_id, matcher.has_value(DCM_PatientID, image.patient_id()));
  if (!has_id) {
    if (!matcher.is_lossless() && absl::StrContains(image.patient_id(), '?')) {
      return std::string("another Patient ID, or one with a question mark, which needs an answer in UTF-8");
    }
    return std::string(image.patient_id().empty() && decode_value(matcher.answer, DCM_PatientID).empty()
                           ? "another Patient ID, or an empty one, which this PACS can confirm only in UTF-8"
                           : "another Patient ID");
  }
  TWINFER_ASSIGN_OR_RETURN(const bool has_issuer, matcher.has_compatible_issuer(image.issuer_of_patient_id()));
  if (!has_issuer) {
    return std::string("another Issuer of Patient ID");
  }
  if (!image.patient_id().empty()) {
    return std::string();
  }
  const imaging::DicomAttributes answer = imaging::read_attribute_fields(matcher.answer);
  const std::string name = normalize_identifier(convert_attributes_to_utf8(source ? *source : answer).patient_name);
  TWINFER_ASSIGN_OR_RETURN(const bool has_name, matcher.has_value(DCM_PatientName, name));
  const bool has_digest = get_image_identifiers(answer).patient_digest() == image.patient_digest();
  if (source == nullptr && !has_name && !has_digest) {
    return Error{ErrorCode::kFailedPrecondition,
                 "the image has no Patient ID, and the PACS's answer omits characters of the name; a recheck needs an "
                 "answer in UTF-8"};
  }
  const bool is_same_person =
      has_name && (source ? answer.patient_birth_date == source->patient_birth_date : has_digest);
  return std::string(is_same_person ? "" : "another name or birth date, without a Patient ID");
}

// A PACS that reads `original` in another character set may also drop the ASCII bytes after another character.
bool may_be_misreading(DcmDataset& match, const DcmTagKey& tag, const std::string& original) {
  const std::string value = decode_value(match, tag);
  size_t matched_count = 0;
  for (const char byte : original) {
    matched_count += size_t(matched_count < value.size() && value[matched_count] == byte);
  }
  return may_be_transcoding(match, tag, original) || (!imaging::is_ascii(original) && matched_count == value.size());
}

// Whether the PACS may have the patient of `image`, and only cannot show or match an identifier's characters.
bool may_be_garbled(DcmDataset& study, const ImageQuery& query) {
  QueryKeys identifiers = {{DCM_PatientID, query.image.patient_id()}};
  if (!query.image.issuer_of_patient_id().empty() && has_text(study, DCM_IssuerOfPatientID)) {
    identifiers.emplace_back(DCM_IssuerOfPatientID, query.image.issuer_of_patient_id());
  }
  if (query.image.patient_id().empty() && query.source != nullptr) {
    identifiers.emplace_back(DCM_PatientName, decode_attribute(*query.source, DCM_PatientName));
  }
  return std::ranges::all_of(identifiers,
                             [&](const auto& key) { return may_be_misreading(study, key.first, key.second); }) &&
         (query.image.patient_id().empty() || std::ranges::any_of(identifiers, [](const auto& key) {
            return !imaging::is_ascii(key.second) || absl::StrContains(key.second, '?');
          }));
}

// Empty unless the image's own answer contradicts `study`, which has the patient of `query`.
Result<std::string> describe_image_difference(PacsClient& client, const ImageQuery& query, DcmDataset& study,
                                              DcmDataset& image) {
  if (contradicts_study(&image, study, DCM_PatientID)) {
    return std::string("another Patient ID");
  }
  const std::string& issuer = query.image.issuer_of_patient_id();
  AnswerMatcher matcher = {client, image, 1, query.timeout, /*is_image=*/true};
  TWINFER_ASSIGN_OR_RETURN(const bool has_issuer, matcher.has_compatible_issuer(issuer));
  const std::string issuer_uid = imaging::read_attribute_fields(image).patient_issuer_uid;
  const std::string& expected_uid = query.image.patient_issuer_uid();
  if (!has_issuer || (!issuer_uid.empty() && !expected_uid.empty() && issuer_uid != expected_uid)) {
    return std::string("another Issuer of Patient ID");
  }
  const bool is_other_person =
      query.image.patient_id().empty() &&
      (contradicts_study(&image, study, DCM_PatientName) || contradicts_study(&image, study, DCM_PatientBirthDate));
  return std::string(is_other_person ? "another name or birth date, without a Patient ID" : "");
}

// Whether the PACS may have the image under another person with its Patient ID. `matcher` has confirmed that ID.
Result<bool> may_be_other_person(AnswerMatcher& matcher, const ImageQuery& query) {
  wire::ImageIdentifiers answer = get_image_identifiers(imaging::read_attribute_fields(matcher.answer));
  answer.set_patient_id(query.image.patient_id());
  if (!answer.issuer_of_patient_id().empty()) {
    answer.set_issuer_of_patient_id(query.image.issuer_of_patient_id());
  }
  if (query.source != nullptr && answer.birth_date_tag() != query.image.birth_date_tag()) {
    if (const std::string name = decode_attribute(*query.source, DCM_PatientName);
        !imaging::is_ascii(name) && may_be_transcoding(matcher.answer, DCM_PatientName, name)) {
      TWINFER_ASSIGN_OR_RETURN(const bool has_name, matcher.has_value(DCM_PatientName, name));
      answer.set_name_tag(has_name ? query.image.name_tag() : "other");
    }
  }
  return !query.image.patient_id().empty() && compare_patients(answer, query.image) != PatientComparison::kSame;
}

// Leaves only the copied attributes that are updates of `source`, that the answer has in full, and that `image`, which
// may be null, does not contradict.
Status remove_unconfirmed_updates(AnswerMatcher& matcher, DcmDataset* image, const imaging::DicomAttributes& source) {
  DcmDataset& study = matcher.answer;
  // The answer's leading spaces may then follow a lost character, so those of the confirmed key count.
  if (decode_value(study, DCM_PatientID) != decode_attribute(source, DCM_PatientID)) {
    TWINFER_RETURN_IF_ERROR(
        put_strings(study, {{DCM_PatientID, std::string(matcher.patient_id_space_count, ' ') + '?'}}));
  }
  const auto confirm_update = [&](const DcmTagKey& tag, bool is_update) -> Status {
    is_update = is_update && has_update(study, tag, source) && !contradicts_study(image, study, tag);
    if (is_update && DcmTag(tag).getVR().isAffectedBySpecificCharacterSet()) {
      TWINFER_ASSIGN_OR_RETURN(is_update, matcher.has_value(tag, decode_value(study, tag)));
    }
    if (!is_update) {
      study.findAndDeleteElement(tag);
    }
    return {};
  };
  for (const DcmTagKey& tag : list_copied_tags()) {
    TWINFER_RETURN_IF_ERROR(confirm_update(tag, true));
  }
  return confirm_update(DCM_IssuerOfPatientID,
                        source.issuer_of_patient_id.empty() &&
                            (study.tagExists(DCM_PatientName) || study.tagExists(DCM_PatientBirthDate)));
}

// The same from the PACS's file, which has lost no character.
Status take_updates_from_file(const imaging::DicomAttributes& file, const imaging::DicomAttributes& source,
                              DcmDataset& study) {
  TWINFER_RETURN_IF_ERROR(
      put_strings(study, {{DCM_SpecificCharacterSet, file.character_set}, {DCM_PatientID, file.patient_id}}));
  study.findAndDeleteElement(DCM_IssuerOfPatientID);
  for (const DcmTagKey& tag : list_copied_tags()) {
    TWINFER_RETURN_IF_ERROR(put_strings(study, {{tag, get_attribute(file, tag)}}));
    if (!has_update(study, tag, source)) {
      study.findAndDeleteElement(tag);
    }
  }
  return {};
}

// The PACS's file of the image, if it allows a retrieval and has one under the image's patient.
Result<std::optional<imaging::DicomAttributes>> retrieve_own_file(const ImageQuery& query) {
  TWINFER_ASSIGN_OR_RETURN(const RetrievedAttributes files, query.retrieve_attributes(get_instance_uids(query.image)));
  const auto file = std::ranges::find(files, PatientComparison::kSame, [&](const imaging::DicomAttributes& attributes) {
    return compare_patients(get_image_identifiers(attributes), query.image);
  });
  return file == files.end() ? std::nullopt : std::optional(*file);
}

// Whether the STUDY match has another value than `value` only because the PACS has taken it from another instance. An
// update of the whole study leaves no match for `value`. `image` is the IMAGE match, or null.
Result<bool> has_mixed_values(PacsClient& client, const ImageQuery& query, DcmDataset* image, const DcmTagKey& tag,
                              const std::string& value) {
  if (image != nullptr && has_text(*image, tag)) {
    return false;
  }
  const QueryKeys keys = {{DCM_StudyInstanceUID, query.image.study_instance_uid()}, {tag, value}};
  TWINFER_ASSIGN_OR_RETURN(const QueryMatches matches, query_optional_evidence(client, "STUDY", keys, query.timeout));
  return std::ranges::any_of(matches, [&](const auto& match) { return decode_value(*match, tag) == value; });
}

// An index may have the values of another image of the study, or of the image's former version, and also answer an
// IMAGE query with them. Removes those from `study` that are known to be. Absent without such a doubt or a retrieval.
Result<std::optional<imaging::DicomAttributes>> retrieve_disputed_file(PacsClient& client, const ImageQuery& query,
                                                                       DcmDataset& study, DcmDataset* image) {
  bool is_disputed = false;
  for (const DcmTagKey& tag : list_copied_tags()) {
    const std::string value = decode_attribute(*query.source, tag);
    if (!has_update(study, tag, *query.source) || contradicts_study(image, study, tag)) {
      continue;
    }
    if (value.empty()) {
      is_disputed |= query.is_correction;
      continue;
    }
    TWINFER_ASSIGN_OR_RETURN(const bool is_mixed, has_mixed_values(client, query, image, tag, value));
    is_disputed |= is_mixed || query.is_correction || tag == DCM_AccessionNumber;
    if (is_mixed) {
      study.findAndDeleteElement(tag);
    }
  }
  return is_disputed ? retrieve_own_file(query) : std::optional<imaging::DicomAttributes>();
}

// For a recheck. Without evidence, the result is that of `query.image`.
Result<std::string> query_accession_number(PacsClient& client, const ImageQuery& query, DcmDataset& study,
                                           DcmDataset* image) {
  const std::string& expected = query.image.accession_number();
  DcmDataset& match = image != nullptr && has_text(*image, DCM_AccessionNumber) ? *image : study;
  if (expected.empty() || !has_text(match, DCM_AccessionNumber) ||
      may_be_transcoding(match, DCM_AccessionNumber, expected)) {
    return decode_value(match, DCM_AccessionNumber);
  }
  TWINFER_ASSIGN_OR_RETURN(const auto file, retrieve_own_file(query));
  if (file) {
    return decode_attribute(*file, DCM_AccessionNumber);
  }
  TWINFER_ASSIGN_OR_RETURN(const bool is_mixed, has_mixed_values(client, query, image, DCM_AccessionNumber, expected));
  return is_mixed ? expected : decode_value(match, DCM_AccessionNumber);
}

// Returns why the image is not confirmed, or an empty string. `verdict.study` stands for `match_count` equal matches.
// `image` is null if the PACS has refused that query.
Result<std::string> confirm_patient(PacsClient& client, const ImageQuery& query, size_t match_count, DcmDataset* image,
                                    ImageVerdict& verdict) {
  DcmDataset& study = *verdict.study;
  AnswerMatcher matcher = {client, study, match_count, query.timeout};
  TWINFER_ASSIGN_OR_RETURN(std::string difference, describe_patient_difference(matcher, query.image, query.source));
  if (matcher.has_partial_match) {
    verdict.has_several_patients = true;
    return std::string("the image's study under 2 patients or more");
  }
  std::optional<imaging::DicomAttributes> file;
  if (!difference.empty() && match_count == 1 && may_be_garbled(study, query)) {
    TWINFER_ASSIGN_OR_RETURN(file, retrieve_own_file(query));
  }
  if (!file && !difference.empty()) {
    return "the image's study under " + difference;
  }
  if (!file && image != nullptr) {
    TWINFER_ASSIGN_OR_RETURN(difference, describe_image_difference(client, query, study, *image));
    if (!difference.empty()) {
      verdict.has_several_patients = true;
      return "the image under " + difference;
    }
  }
  const bool has_own_person =
      contradicts_study(image, study, DCM_PatientName) || contradicts_study(image, study, DCM_PatientBirthDate);
  AnswerMatcher person_matcher = {client, has_own_person ? *image : study, 1, query.timeout, has_own_person};
  TWINFER_ASSIGN_OR_RETURN(const bool is_other_person, may_be_other_person(person_matcher, query));
  if (is_other_person) {
    verdict.has_several_patients = has_own_person;
    return std::string("the image under another name and birth date, and no issuer shows that it is the same patient");
  }
  if (query.source == nullptr) {
    return std::string();
  }
  if (!file && std::ranges::any_of(list_copied_tags(), [&](const DcmTagKey& tag) {
        return contradicts_study(image, study, tag) && has_update(*image, tag, *query.source);
      })) {
    TWINFER_ASSIGN_OR_RETURN(file, retrieve_own_file(query));
    if (!file) {
      return std::string("the image with another name, birth date, sex or accession number than its study");
    }
  }
  if (!file) {
    TWINFER_ASSIGN_OR_RETURN(file, retrieve_disputed_file(client, query, study, image));
  }
  TWINFER_RETURN_IF_ERROR(file ? take_updates_from_file(*file, *query.source, study)
                               : remove_unconfirmed_updates(matcher, image, *query.source));
  return std::string();
}

// Converts `instance` to UTF-8 if a value needs that.
Status copy_values(DcmDataset& study, std::span<const DcmTagKey> tags, DcmDataset& instance) {
  const bool has_same_character_set = get_character_set(study) == get_character_set(instance);
  QueryKeys changes;
  for (const DcmTagKey& tag : tags) {
    if (study.tagExists(tag)) {
      instance.findAndDeleteElement(tag);
      changes.emplace_back(tag, has_same_character_set ? imaging::get_string(study, tag) : decode_value(study, tag));
    }
  }
  for (const auto& [tag, value] : changes) {
    if (!has_same_character_set && !imaging::is_ascii(value) && get_character_set(instance) != kUtf8CharacterSet &&
        !imaging::convert_to_utf8(instance)) {
      return imaging::make_attribute_error(tag, "of the PACS needs UTF-8, but the image's character set is invalid");
    }
    TWINFER_RETURN_IF_ERROR(put_strings(instance, {{tag, value}}));
  }
  return {};
}

}  // namespace

size_t count_distinct_patients(const QueryMatches& studies) {
  std::set<std::array<std::string, 3>> patients;
  for (const std::unique_ptr<DcmDataset>& study : studies) {
    const imaging::DicomAttributes answer = imaging::read_attribute_fields(*study);
    patients.insert({answer.patient_id, answer.issuer_of_patient_id, get_image_identifiers(answer).patient_digest()});
  }
  return patients.size();
}

Result<ImageVerdict> query_image(PacsClient& client, ImageQuery& query) {
  wire::ImageIdentifiers& image = query.image;
  ImageVerdict verdict = {ImageState::kAbsent, "the PACS does not have the image in its study"};
  TWINFER_ASSIGN_OR_RETURN(const QueryMatches instances,
                           find_instances(client, get_instance_uids(image), {{DCM_ViewPosition, ""}}, query.timeout));
  verdict.has_image = !instances.empty();
  if (!verdict.has_image) {
    return verdict;
  }
  if (std::ranges::any_of(instances, [&](const auto& match) {
        return has_excluded_view(image, imaging::get_string(*match, DCM_ViewPosition), query.views);
      })) {
    return ImageVerdict{ImageState::kConflicting,
                        "the PACS has the image with a View Position that the model excludes"};
  }
  image.set_series_instance_uid(imaging::get_string(*instances[0], DCM_SeriesInstanceUID));
  TWINFER_ASSIGN_OR_RETURN(QueryMatches images, query_image_attributes(client, query));
  QueryKeys keys = {{DCM_StudyInstanceUID, image.study_instance_uid()}, {DCM_ModalitiesInStudy, ""}};
  add_patient_keys(keys);
  TWINFER_ASSIGN_OR_RETURN(QueryMatches studies, query_pacs(client, "STUDY", keys, query.timeout));
  if (studies.empty()) {
    return verdict;
  }
  if (image.patient_id().empty() && !image.has_patient_digest()) {
    return Error{ErrorCode::kFailedPrecondition, "the spool has neither the image's Patient ID nor its patient's name"};
  }
  if (count_distinct_patients(studies) > 1 && !image.is_anonymized()) {
    TWINFER_RETURN_IF_ERROR(remove_anonymized_copies(query, studies, images));
  }
  const size_t patient_count = std::max(count_distinct_patients(studies), count_distinct_patients(images));
  verdict.study = std::move(studies[0]);
  verdict.has_several_patients = patient_count > 1;
  DcmDataset* answer = images.empty() ? nullptr : images[0].get();
  verdict.attributes = imaging::read_attribute_fields(answer != nullptr ? *answer : *instances[0]);
  std::string difference = fmt::format("the image's study under {} patients", patient_count);
  if (patient_count == 1) {
    TWINFER_ASSIGN_OR_RETURN(difference, confirm_patient(client, query, studies.size(), answer, verdict));
  }
  if (query.source != nullptr) {  // Only an update is left in the match.
    const std::string update = decode_value(*verdict.study, DCM_AccessionNumber);
    verdict.accession_number = update.empty() ? image.accession_number() : update;
  } else {
    TWINFER_ASSIGN_OR_RETURN(verdict.accession_number, query_accession_number(client, query, *verdict.study, answer));
  }
  verdict.state = difference.empty() ? ImageState::kPresent : ImageState::kConflicting;
  verdict.cause = difference.empty() ? "" : "the PACS has " + difference;
  return verdict;
}

Status copy_patient_attributes(DcmDataset& study, DcmDataset& instance) {
  // DICOM calls leading spaces padding, but a PACS may keep the two spellings of an ID apart.
  const auto count_leading_spaces = [](std::string_view id) { return std::min(id.find_first_not_of(' '), id.size()); };
  std::string patient_id = imaging::get_verbatim_string(instance, DCM_PatientID);
  patient_id.replace(0, count_leading_spaces(patient_id),
                     count_leading_spaces(imaging::get_verbatim_string(study, DCM_PatientID)), ' ');
  TWINFER_RETURN_IF_ERROR(put_strings(instance, {{DCM_PatientID, patient_id}}));
  return copy_values(study, list_copied_tags(), instance);
}

Status copy_supplemented_issuer(DcmDataset& study, DcmDataset& instance) {
  return copy_values(study, std::array{DCM_IssuerOfPatientID}, instance);
}

}  // namespace twinfer::gateway
