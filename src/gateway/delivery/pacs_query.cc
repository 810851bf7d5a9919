#include "gateway/delivery/pacs_query.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <regex>

#include "gateway/core/image_identifiers.h"
#include "gateway/rendering/instance_header.h"
#include "imaging/dicom/attribute_fields.h"
#include "imaging/dicom/character_set.h"

namespace twinfer::gateway {
namespace {

constexpr const char* kUtf8CharacterSet = "ISO_IR 192";
constexpr size_t kMaxPatientIdLength = 64;

std::array<DcmTagKey, 4> list_copied_tags() {
  return {DCM_PatientName, DCM_PatientBirthDate, DCM_PatientSex, DCM_AccessionNumber};
}

std::string get_character_set(DcmDataset& dataset) { return imaging::get_string(dataset, DCM_SpecificCharacterSet); }

// In UTF-8, without padding.
std::string decode_value(DcmDataset& dataset, const DcmTagKey& tag) {
  return normalize_identifier(
      imaging::convert_value_to_utf8(get_character_set(dataset), tag, imaging::get_string(dataset, tag)));
}

bool has_undeclared_encoding(DcmDataset& match, const DcmTagKey& tag) {
  return get_character_set(match).empty() && !imaging::is_ascii(imaging::get_string(match, tag));
}

// Whether `match` has `original`, which is in UTF-8, or what transcoding may leave of it: a character outside ASCII is
// omitted or becomes a question mark, and spaces and name delimiters that then end the value are removed as padding.
bool may_be_transcoding(DcmDataset& match, const DcmTagKey& tag, std::string_view original) {
  std::string value = decode_value(match, tag);
  if (value == original || imaging::is_ascii(original)) {
    return value == original;
  }
  if (has_undeclared_encoding(match, tag)) {
    std::erase_if(value, [](char byte) { return !absl::ascii_isascii(byte); });
  }
  std::string_view answer = value;
  while (!original.empty()) {
    const auto is_continuation = [](char byte) { return (uint8_t(byte) & 0xc0) == 0x80; };
    const std::string_view character(original.begin(),
                                     std::find_if_not(original.begin() + 1, original.end(), is_continuation));
    original.remove_prefix(character.size());
    if (answer.starts_with(character)) {
      answer.remove_prefix(character.size());
    } else if (!imaging::is_ascii(character)) {
      answer.remove_prefix(answer.starts_with('?') ? 1 : 0);
    } else if (character != " " && !(answer.empty() && (character == "^" || character == "="))) {
      return false;
    }
  }
  return answer.empty();
}

// Whether `value`, in UTF-8, may be what a PACS reads from the image's own bytes if it supports no ISO 2022 code
// extension. It takes the escape sequences of `encoded` for text or skips them, and reads each other byte in the first
// character set, or omits it.
bool ignores_code_extensions(std::string value, const std::string& encoded, const std::string& character_sets) {
  static const std::regex kEscapeSequence("\x1b[ -/]{1,2}[0-~]");
  const std::string unescaped = std::regex_replace(encoded, kEscapeSequence, "");
  if (unescaped == encoded) {
    return false;
  }
  const std::string first_character_set = character_sets.substr(0, character_sets.find('\\'));
  // The replacement character, and JIS X 0201's characters at ASCII's backslash and tilde.
  absl::StrReplaceAll({{"\uFFFD", ""}, {"\u00A5", ""}, {"\u203E", ""}}, &value);
  for (const char byte : unescaped) {
    const std::string character =
        imaging::decode_utf8_or_latin1(imaging::convert_value_to_utf8(first_character_set, DCM_PatientName, {byte}));
    if (!imaging::is_ascii(character)) {
      absl::StrReplaceAll({{character, ""}}, &value);
    }
  }
  const auto select_alphanumerics = [](std::string text) {
    std::erase_if(text, std::not_fn(absl::ascii_isalnum));
    return text;
  };
  return imaging::is_ascii(value) && (select_alphanumerics(value) == select_alphanumerics(encoded) ||
                                      select_alphanumerics(value) == select_alphanumerics(unescaped));
}

// Returns all matches. `character_set` is that of `keys`.
Result<QueryMatches> send_query(PacsClient& client, const char* level, const std::string& character_set,
                                const QueryKeys& keys, std::chrono::seconds timeout) {
  DcmDataset query;
  TWINFER_RETURN_IF_ERROR(put_strings(query, {{DCM_QueryRetrieveLevel, level}}));
  for (const auto& [tag, value] : keys) {
    TWINFER_RETURN_IF_ERROR(put_strings(query, {{tag, value}}));
    if (!std::ranges::all_of(value, absl::ascii_isprint) && !character_set.empty()) {
      TWINFER_RETURN_IF_ERROR(put_strings(query, {{DCM_SpecificCharacterSet, character_set}}));
    }
  }
  return client.find_matches(query, timeout);
}

// Compares the text of one study with expected values. An answer that is not in UTF-8 may have lost characters, so
// the PACS then compares its own value, as a matching key of another query.
struct StudyMatcher {
  PacsClient& client;
  DcmDataset& study;
  size_t match_count;  // Of the query without a text key. All had the patient of `study`.
  std::chrono::seconds timeout;
  bool has_partial_match = false;     // A key has distinguished matches whose answers were equal.
  size_t patient_id_space_count = 0;  // The leading spaces of the key that has confirmed the Patient ID.

  bool is_lossless() { return get_character_set(study) == kUtf8CharacterSet; }

  Result<size_t> count_matches(const DcmTagKey& tag, const std::string& key, const std::string& character_set) {
    const std::string study_uid = imaging::get_string(study, DCM_StudyInstanceUID);
    TWINFER_ASSIGN_OR_RETURN(
        const QueryMatches matches,
        send_query(client, "STUDY", character_set, {{DCM_StudyInstanceUID, study_uid}, {tag, key}}, timeout));
    return size_t(std::ranges::count_if(matches, [&](const std::unique_ptr<DcmDataset>& match) {
      return imaging::get_string(*match, DCM_StudyInstanceUID) == study_uid;
    }));
  }

  // An empty key matches every value. So "?*" must match none, and a PACS that may have transcoded the answer must
  // match a list of empty values: its index may lack the same characters.
  Result<bool> confirm_empty_value(const DcmTagKey& tag) {
    TWINFER_ASSIGN_OR_RETURN(const size_t nonempty_count, count_matches(tag, "?*", ""));
    if (nonempty_count > 0 || get_character_set(study).empty()) {
      return nonempty_count == 0;
    }
    TWINFER_ASSIGN_OR_RETURN(const size_t empty_count, count_matches(tag, "\\", ""));
    has_partial_match |= empty_count > 0 && empty_count < match_count;
    return empty_count >= match_count;
  }

  // `pattern` is in UTF-8. A PACS may compare an ID's leading spaces. Each one in the answer is such padding, or
  // follows a lost character, and a blank answer may have had any number.
  Result<size_t> count_padded_matches(const DcmTagKey& tag, const std::string& pattern) {
    if (tag != DCM_PatientID) {
      return count_matches(tag, pattern, kUtf8CharacterSet);
    }
    const size_t max_space_count =
        std::min(imaging::get_verbatim_string(study, tag).find_first_not_of(' '), kMaxPatientIdLength - 1);
    for (patient_id_space_count = 0;; ++patient_id_space_count) {
      Result<size_t> count = count_matches(tag, std::string(patient_id_space_count, ' ') + pattern, kUtf8CharacterSet);
      if (!count.is_ok() || *count > 0 || patient_id_space_count == max_space_count) {
        return count;
      }
    }
  }

  // `expected` is in UTF-8, without padding.
  Result<bool> has_value(const DcmTagKey& tag, const std::string& expected) {
    const bool is_equal = decode_value(study, tag) == expected;
    if (is_lossless() || !may_be_transcoding(study, tag, expected)) {
      return is_equal;
    }
    if (expected.empty()) {
      return confirm_empty_value(tag);
    }
    if (absl::StrContains(expected, '?')) {  // In an answer and in a key, it may stand for any character.
      return false;
    }
    // A key has no escapes. The wildcard for one character fixes the length, and the answer has shown the character.
    const std::string pattern = absl::StrReplaceAll(expected, {{"*", "?"}, {"\\", "?"}});
    // The PACS's own bytes have its padding, and need no support for UTF-8.
    TWINFER_ASSIGN_OR_RETURN(
        const size_t count, is_equal&& pattern == expected
                                ? count_matches(tag, imaging::get_verbatim_string(study, tag), get_character_set(study))
                                : count_padded_matches(tag, pattern));
    has_partial_match |= count > 0 && count < match_count;
    return count >= match_count;
  }

  // A PACS may add an issuer, or not return it.
  Result<bool> has_compatible_issuer(const std::string& issuer) {
    if (issuer.empty() || !study.tagExists(DCM_IssuerOfPatientID)) {
      return true;
    }
    if (!decode_value(study, DCM_IssuerOfPatientID).empty()) {
      return has_value(DCM_IssuerOfPatientID, issuer);
    }
    if (is_lossless()) {
      return true;
    }
    // The answer may have lost every character.
    TWINFER_ASSIGN_OR_RETURN(const size_t any_issuer_count, count_matches(DCM_IssuerOfPatientID, "?*", ""));
    if (any_issuer_count == 0) {
      return true;
    }
    TWINFER_ASSIGN_OR_RETURN(const size_t count, count_matches(DCM_IssuerOfPatientID, issuer, kUtf8CharacterSet));
    return count >= any_issuer_count;
  }
};

// Empty if the study is under the patient of `image`. `source` is null, or has the image's attributes.
Result<std::string> describe_patient_difference(StudyMatcher& matcher, const wire::ImageIdentifiers& image,
                                                const imaging::DicomAttributes* source) {
  TWINFER_ASSIGN_OR_RETURN(const bool has_id, matcher.has_value(DCM_PatientID, image.patient_id()));
  if (!has_id) {
    if (!matcher.is_lossless() && absl::StrContains(image.patient_id(), '?')) {
      return std::string("another Patient ID, or one with a question mark, which needs an answer in UTF-8");
    }
    return std::string(image.patient_id().empty() && decode_value(matcher.study, DCM_PatientID).empty()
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
  const imaging::DicomAttributes answer = imaging::read_attribute_fields(matcher.study);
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

// Leaves only the copied attributes that are updates of `source`, and that the answer has in full.
Status remove_unconfirmed_updates(StudyMatcher& matcher, const imaging::DicomAttributes& source) {
  const imaging::DicomAttributes text = convert_attributes_to_utf8(source);
  // The answer's leading spaces may then follow a lost character, so those of the confirmed key count.
  if (decode_value(matcher.study, DCM_PatientID) != normalize_identifier(text.patient_id)) {
    TWINFER_RETURN_IF_ERROR(
        put_strings(matcher.study, {{DCM_PatientID, std::string(matcher.patient_id_space_count, ' ') + '?'}}));
  }
  for (const DcmTagKey& tag : list_copied_tags()) {
    const auto field = std::ranges::find(imaging::get_attribute_fields(), tag, &imaging::AttributeField::tag);
    const std::string value = decode_value(matcher.study, tag);
    // An SCP returns an empty value also for an attribute that it does not index.
    bool is_update = value.find_first_not_of("^= ") != std::string::npos &&
                     !has_undeclared_encoding(matcher.study, tag) &&
                     !ignores_code_extensions(value, source.*field->member, source.character_set) &&
                     !may_be_transcoding(matcher.study, tag, normalize_identifier(text.*field->member));
    if (is_update && DcmTag(tag).getVR().isAffectedBySpecificCharacterSet()) {
      TWINFER_ASSIGN_OR_RETURN(is_update, matcher.has_value(tag, value));
    }
    if (!is_update) {
      matcher.study.findAndDeleteElement(tag);
    }
  }
  return {};
}

// A PACS may return one match for each location of a study.
size_t count_distinct_patients(const QueryMatches& studies) {
  std::set<std::array<std::string, 3>> patients;
  for (const std::unique_ptr<DcmDataset>& study : studies) {
    const imaging::DicomAttributes answer = imaging::read_attribute_fields(*study);
    patients.insert({answer.patient_id, answer.issuer_of_patient_id, get_image_identifiers(answer).patient_digest()});
  }
  return patients.size();
}

// Returns the matches in the first series that has the instance.
Result<QueryMatches> find_instances(PacsClient& client, const InstanceUids& uids, const QueryKeys& return_keys,
                                    std::chrono::seconds timeout) {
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
  keys.insert(keys.end(), return_keys.begin(), return_keys.end());
  for (const std::string& series_uid : series_uids) {
    keys[1].second = series_uid;
    TWINFER_ASSIGN_OR_RETURN(QueryMatches instances, query_pacs(client, "IMAGE", keys, timeout));
    if (!instances.empty()) {
      return instances;
    }
  }
  return QueryMatches();
}

Result<ImageVerdict> query_image_and_study(PacsClient& client, const wire::ImageIdentifiers& image,
                                           const imaging::DicomAttributes* source, const imaging::TermSet& views,
                                           std::chrono::seconds timeout) {
  ImageVerdict verdict = {ImageState::kAbsent, "the PACS does not have the image in its study"};
  TWINFER_ASSIGN_OR_RETURN(
      const QueryMatches instances,
      find_instances(client, {image.study_instance_uid(), image.series_instance_uid(), image.sop_instance_uid()},
                     {{DCM_ViewPosition, ""}}, timeout));
  verdict.has_image = !instances.empty();
  if (!verdict.has_image) {
    return verdict;
  }
  if (std::ranges::any_of(instances, [&](const auto& match) {
        return has_excluded_view(image, imaging::get_string(*match, DCM_ViewPosition), views);
      })) {
    return ImageVerdict{ImageState::kConflicting,
                        "the PACS has the image with a View Position that the model excludes"};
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
  StudyMatcher matcher = {client, *verdict.studies[0], verdict.studies.size(), timeout};
  const size_t patient_count = count_distinct_patients(verdict.studies);
  std::string difference = fmt::format("{} patients", patient_count);
  if (patient_count == 1) {
    TWINFER_ASSIGN_OR_RETURN(difference, describe_patient_difference(matcher, image, source));
    if (matcher.has_partial_match) {
      difference = "2 patients or more";
    } else {
      verdict.studies.resize(1);
    }
  }
  if (difference.empty() && source != nullptr) {
    TWINFER_RETURN_IF_ERROR(remove_unconfirmed_updates(matcher, *source));
  }
  verdict.state = difference.empty() ? ImageState::kPresent : ImageState::kConflicting;
  verdict.cause = difference.empty() ? "" : "the PACS has the image's study under " + difference;
  return verdict;
}

void add_images(const QueryMatches& matches, PacsImages& images) {
  for (const std::unique_ptr<DcmDataset>& match : matches) {
    images.emplace(
        imaging::get_string(*match, DCM_SOPInstanceUID),
        PacsImage{imaging::get_string(*match, DCM_SeriesInstanceUID), imaging::get_string(*match, DCM_ViewPosition)});
  }
}

ImageVerdict get_verdict(Result<ImageVerdict> verdict) {
  return verdict.is_ok() ? *std::move(verdict) : ImageVerdict{ImageState::kFailed, verdict.get_error().message};
}

}  // namespace

Result<QueryMatches> query_pacs(PacsClient& client, const char* level, const QueryKeys& keys,
                                std::chrono::seconds timeout) {
  TWINFER_ASSIGN_OR_RETURN(QueryMatches matches, send_query(client, level, kUtf8CharacterSet, keys, timeout));
  std::erase_if(matches, [&](const std::unique_ptr<DcmDataset>& match) {
    return std::ranges::any_of(keys, [&](const auto& key) {
      return !key.second.empty() && (DcmTag(key.first).getVR().isAffectedBySpecificCharacterSet()
                                         ? !may_be_transcoding(*match, key.first, key.second)
                                         : imaging::get_string(*match, key.first) != key.second);
    });
  });
  return matches;
}

Result<bool> has_instance(PacsClient& client, const InstanceUids& uids, std::chrono::seconds timeout) {
  TWINFER_ASSIGN_OR_RETURN(const QueryMatches instances, find_instances(client, uids, {}, timeout));
  return !instances.empty();
}

Result<PacsImages> list_study_images(PacsClient& client, const std::string& study_uid, std::chrono::seconds timeout) {
  const QueryKeys series_keys = {{DCM_StudyInstanceUID, study_uid}, {DCM_SeriesInstanceUID, ""}, {DCM_Modality, ""}};
  TWINFER_ASSIGN_OR_RETURN(const QueryMatches series_matches, query_pacs(client, "SERIES", series_keys, timeout));
  PacsImages images;
  for (const std::unique_ptr<DcmDataset>& series : series_matches) {
    if (const std::string modality = imaging::get_string(*series, DCM_Modality);
        modality == "SR" || modality == "KO" || modality == "PR") {
      continue;
    }
    const std::string series_uid = imaging::get_string(*series, DCM_SeriesInstanceUID);
    const QueryKeys keys = {{DCM_StudyInstanceUID, study_uid},
                            {DCM_SeriesInstanceUID, series_uid},
                            {DCM_SOPInstanceUID, ""},
                            {DCM_ViewPosition, ""}};
    TWINFER_ASSIGN_OR_RETURN(const QueryMatches matches, query_pacs(client, "IMAGE", keys, timeout));
    add_images(matches, images);
  }
  return images;
}

Result<PacsImages> find_images(PacsClient& client, std::span<const wire::ImageIdentifiers> images,
                               std::chrono::seconds timeout) {
  PacsImages found_images;
  for (const wire::ImageIdentifiers& image : images) {
    for (const std::string& series_uid : {image.series_instance_uid(), std::string()}) {
      if (!found_images.contains(image.sop_instance_uid())) {
        const InstanceUids uids = {image.study_instance_uid(), series_uid, image.sop_instance_uid()};
        TWINFER_ASSIGN_OR_RETURN(const QueryMatches matches,
                                 find_instances(client, uids, {{DCM_ViewPosition, ""}}, timeout));
        add_images(matches, found_images);
      }
    }
  }
  return found_images;
}

ImageVerdict verify_image(PacsClient& client, const wire::ImageIdentifiers& image, const imaging::TermSet& views,
                          std::chrono::seconds timeout) {
  return get_verdict(query_image_and_study(client, image, nullptr, views, timeout));
}

ImageVerdict verify_image(PacsClient& client, const imaging::DicomAttributes& image, const imaging::TermSet& views,
                          std::chrono::seconds timeout) {
  return get_verdict(query_image_and_study(client, get_image_identifiers(image), &image, views, timeout));
}

Status copy_patient_attributes(DcmDataset& study, DcmDataset& instance) {
  const bool has_same_character_set = get_character_set(study) == get_character_set(instance);
  // DICOM calls leading spaces padding, but a PACS may keep the two spellings of an ID apart.
  const auto count_leading_spaces = [](std::string_view id) { return std::min(id.find_first_not_of(' '), id.size()); };
  std::string patient_id = imaging::get_verbatim_string(instance, DCM_PatientID);
  patient_id.replace(0, count_leading_spaces(patient_id),
                     count_leading_spaces(imaging::get_verbatim_string(study, DCM_PatientID)), ' ');
  TWINFER_RETURN_IF_ERROR(put_strings(instance, {{DCM_PatientID, patient_id}}));
  QueryKeys changes;
  for (const DcmTagKey& tag : list_copied_tags()) {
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

}  // namespace twinfer::gateway
