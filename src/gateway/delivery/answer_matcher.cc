#include "gateway/delivery/answer_matcher.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <regex>

#include "gateway/core/image_identifiers.h"
#include "imaging/dicom/attribute_fields.h"
#include "imaging/dicom/character_set.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kMaxPatientIdLength = 64;

}  // namespace

std::string get_character_set(DcmDataset& dataset) { return imaging::get_string(dataset, DCM_SpecificCharacterSet); }

std::string decode_value(DcmDataset& dataset, const DcmTagKey& tag) {
  return normalize_identifier(
      imaging::convert_value_to_utf8(get_character_set(dataset), tag, imaging::get_string(dataset, tag)));
}

bool has_undeclared_encoding(DcmDataset& match, const DcmTagKey& tag) {
  return get_character_set(match).empty() && !imaging::is_ascii(imaging::get_string(match, tag));
}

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

Result<size_t> AnswerMatcher::count_matches(const DcmTagKey& tag, const std::string& key,
                                            const std::string& character_set) {
  QueryKeys keys = {{DCM_StudyInstanceUID, imaging::get_string(answer, DCM_StudyInstanceUID)}};
  if (is_image) {
    keys.emplace_back(DCM_SeriesInstanceUID, imaging::get_string(answer, DCM_SeriesInstanceUID));
    keys.emplace_back(DCM_SOPInstanceUID, imaging::get_string(answer, DCM_SOPInstanceUID));
  }
  const auto [uid_tag, uid] = keys.back();
  keys.emplace_back(tag, key);
  const Result<QueryMatches> matches = send_query(client, is_image ? "IMAGE" : "STUDY", character_set, keys, timeout);
  if (!matches.is_ok()) {  // A PACS need not match a patient's key at the IMAGE level.
    return is_image && is_query_refusal(matches.get_error()) ? Result(match_count) : matches.get_error();
  }
  size_t count = 0;
  for (const std::unique_ptr<DcmDataset>& match : *matches) {
    count += size_t(imaging::get_string(*match, uid_tag) == uid);
  }
  return count;
}

// An empty key matches every value. So "?*" must match none, and a PACS that may have transcoded the answer must
// match a list of empty values: its index may lack the same characters.
Result<bool> AnswerMatcher::confirm_empty_value(const DcmTagKey& tag) {
  TWINFER_ASSIGN_OR_RETURN(const size_t nonempty_count, count_matches(tag, "?*", ""));
  if (nonempty_count > 0 || get_character_set(answer).empty()) {
    return nonempty_count == 0;
  }
  TWINFER_ASSIGN_OR_RETURN(const size_t empty_count, count_matches(tag, "\\", ""));
  has_partial_match |= empty_count > 0 && empty_count < match_count;
  return empty_count >= match_count;
}

// `pattern` is in UTF-8. A PACS may compare an ID's leading spaces. Each one in the answer is such padding, or
// follows a lost character, and a blank answer may have had any number.
Result<size_t> AnswerMatcher::count_padded_matches(const DcmTagKey& tag, const std::string& pattern) {
  if (tag != DCM_PatientID) {
    return count_matches(tag, pattern, kUtf8CharacterSet);
  }
  const size_t max_space_count =
      std::min(imaging::get_verbatim_string(answer, tag).find_first_not_of(' '), kMaxPatientIdLength - 1);
  for (patient_id_space_count = 0;; ++patient_id_space_count) {
    Result<size_t> count = count_matches(tag, std::string(patient_id_space_count, ' ') + pattern, kUtf8CharacterSet);
    if (!count.is_ok() || *count > 0 || patient_id_space_count == max_space_count) {
      return count;
    }
  }
}

Result<bool> AnswerMatcher::has_value(const DcmTagKey& tag, const std::string& expected) {
  const bool is_equal = decode_value(answer, tag) == expected;
  if (is_lossless() || !may_be_transcoding(answer, tag, expected)) {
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
      const size_t count, (is_equal && pattern == expected)
                              ? count_matches(tag, imaging::get_verbatim_string(answer, tag), get_character_set(answer))
                              : count_padded_matches(tag, pattern));
  has_partial_match |= count > 0 && count < match_count;
  if (count < match_count || decode_value(answer, tag).find_first_not_of("^= ") != std::string::npos) {
    return count >= match_count;
  }
  // An empty value may match every key (PS3.4 C.2.2.1.2), and then also one that is too long.
  TWINFER_ASSIGN_OR_RETURN(const size_t control_count, count_matches(tag, pattern + '0', kUtf8CharacterSet));
  return control_count == 0;
}

Result<bool> AnswerMatcher::has_compatible_issuer(const std::string& issuer) {
  if (issuer.empty() || !answer.tagExists(DCM_IssuerOfPatientID)) {
    return true;
  }
  if (!decode_value(answer, DCM_IssuerOfPatientID).empty()) {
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

}  // namespace twinfer::gateway
