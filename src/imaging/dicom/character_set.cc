#include "imaging/dicom/character_set.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <dcmtk/ofstd/ofchrenc.h>

#include <map>
#include <optional>
#include <set>

#include "imaging/dicom/dataset.h"

namespace twinfer::imaging {
namespace {

constexpr char kEscape = '\x1b';

// The character sets in the two halves of the code table (PS3.5 6.1.2.5).
struct Designations {
  std::string lower_set = "(B";
  std::string upper_set;
};

// Rewrites one run of characters of one set for iconv. Returns the name of its encoding, or null.
const char* prepare_run(const std::string& set, std::string& run) {
  static const std::map<std::string, const char*> kEncodings = {{"(B", "ASCII"},         {"(J", "ASCII"},
                                                                {"$B", "ISO-2022-JP-2"}, {"$(D", "ISO-2022-JP-2"},
                                                                {")I", "SHIFT_JIS"},     {"-A", "ISO-8859-1"}};
  if (set.starts_with('$')) {
    run = kEscape + set + run;
  }
  return kEncodings.contains(set) ? kEncodings.at(set) : nullptr;
}

std::optional<std::string> decode_japanese_value(const std::string& value, Designations sets) {
  std::string decoded;
  for (auto begin = value.begin(); begin != value.end();) {
    if (*begin == kEscape) {
      const auto final_byte = std::find_if(++begin, value.end(), [](uint8_t byte) { return byte >= '0'; });
      if (final_byte == value.end()) {
        return std::nullopt;
      }
      const std::string set(std::exchange(begin, final_byte + 1), final_byte + 1);
      (set.find_first_of(")-") == std::string::npos ? sets.lower_set : sets.upper_set) = set;
      continue;
    }
    const bool is_upper = !absl::ascii_isascii(*begin);
    const auto end = std::find_if(begin, value.end(),
                                  [&](char byte) { return byte == kEscape || absl::ascii_isascii(byte) == is_upper; });
    std::string run(std::exchange(begin, end), end);
    const char* encoding = prepare_run(is_upper ? sets.upper_set : sets.lower_set, run);
    OFCharacterEncoding converter;
    OFString text;
    if (encoding == nullptr || converter.selectEncoding(encoding, "UTF-8").bad() ||
        converter.convertString(run, text).bad()) {
      return std::nullopt;
    }
    decoded += text;
  }
  return decoded;
}

// DCMTK lacks the Japanese code extensions when it is built with the C library's iconv, as in Debian.
bool convert_japanese_to_utf8(DcmDataset& dataset) {
  const std::vector<std::string> terms = absl::StrSplit(imaging::get_string(dataset, DCM_SpecificCharacterSet), '\\');
  const std::set<std::string> kJapaneseTerms = {"ISO 2022 IR 13", "ISO 2022 IR 87", "ISO 2022 IR 159"};
  if (std::ranges::none_of(terms, [&](const std::string& term) { return kJapaneseTerms.contains(term); })) {
    return false;
  }
  const Designations initial_sets = {.upper_set = terms[0].ends_with("IR 13")    ? ")I"
                                                  : terms[0].ends_with("IR 100") ? "-A"
                                                                                 : ""};
  for (DcmObject* element = nullptr; (element = dataset.nextInContainer(element)) != nullptr;) {
    if (element->isLeaf() && element->isAffectedBySpecificCharacterSet()) {
      const auto text = decode_japanese_value(imaging::get_string(dataset, element->getTag()), initial_sets);
      if (!text || static_cast<DcmElement*>(element)->putOFStringArray(*text).bad()) {
        return false;
      }
    }
  }
  return dataset.putAndInsertString(DCM_SpecificCharacterSet, "ISO_IR 192").good();
}

bool convert_with_dcmtk(DcmDataset& dataset) { return dataset.convertToUTF8().good(); }

}  // namespace

bool is_ascii(std::string_view text) { return std::ranges::all_of(text, absl::ascii_isascii); }

bool convert_to_utf8(DcmDataset& dataset) {
  for (const auto convert_dataset : {convert_japanese_to_utf8, convert_with_dcmtk}) {
    if (DcmDataset converted(dataset); convert_dataset(converted)) {
      dataset = converted;
      return true;
    }
  }
  return false;
}

std::string convert_value_to_utf8(const std::string& character_set, const DcmTagKey& tag, const std::string& value) {
  DcmDataset dataset;  // One for each value, so that an invalid name does not affect the patient ID.
  const bool is_converted = !std::ranges::all_of(value, absl::ascii_isprint) && initialize_dcmtk().is_ok() &&
                            dataset.putAndInsertOFStringArray(DCM_SpecificCharacterSet, character_set).good() &&
                            dataset.putAndInsertOFStringArray(tag, value).good() && convert_to_utf8(dataset);
  return is_converted ? get_string(dataset, tag) : value;
}

}  // namespace twinfer::imaging
