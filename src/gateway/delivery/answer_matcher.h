// Compares the text of a C-FIND match with expected values, although the PACS may have dropped characters from it.
// See journal/pacs-query.md.
#pragma once

#include "gateway/delivery/pacs_query.h"

namespace twinfer::gateway {

std::string get_character_set(DcmDataset& dataset);
// In UTF-8, without padding.
std::string decode_value(DcmDataset& dataset, const DcmTagKey& tag);
bool has_undeclared_encoding(DcmDataset& match, const DcmTagKey& tag);
// Whether `match` has `original`, which is in UTF-8, or what transcoding may leave of it: a character outside ASCII is
// omitted or becomes a question mark, and spaces and name delimiters that then end the value are removed as padding.
bool may_be_transcoding(DcmDataset& match, const DcmTagKey& tag, std::string_view original);
// Whether `value`, in UTF-8, may be what a PACS reads from the image's own bytes if it supports no ISO 2022 code
// extension. It takes the escape sequences of `encoded` for text or skips them, and reads each other byte in the first
// character set, or omits it.
bool ignores_code_extensions(std::string value, const std::string& encoded, const std::string& character_sets);

// An answer that is not in UTF-8 may have lost characters, so the PACS then compares its own value, as a matching key
// of another query.
struct AnswerMatcher {
  PacsClient& client;
  DcmDataset& answer;
  size_t match_count;  // Of the query without a text key. All had the patient of `answer`.
  std::chrono::seconds timeout;
  bool is_image = false;              // `answer` is a match of the IMAGE level, and not of the STUDY level.
  bool has_partial_match = false;     // A key has distinguished matches whose answers were equal.
  size_t patient_id_space_count = 0;  // The leading spaces of the key that has confirmed the Patient ID.

  bool is_lossless() { return get_character_set(answer) == kUtf8CharacterSet; }
  // `expected` is in UTF-8, without padding.
  Result<bool> has_value(const DcmTagKey& tag, const std::string& expected);
  // A PACS may add an issuer, or not return it.
  Result<bool> has_compatible_issuer(const std::string& issuer);

 private:
  Result<size_t> count_matches(const DcmTagKey& tag, const std::string& key, const std::string& character_set);
  Result<bool> confirm_empty_value(const DcmTagKey& tag);
  Result<size_t> count_padded_matches(const DcmTagKey& tag, const std::string& pattern);
};

}  // namespace twinfer::gateway
