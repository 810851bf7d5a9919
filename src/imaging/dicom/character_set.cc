#include "imaging/dicom/character_set.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <dcmtk/ofstd/ofchrenc.h>

#include <optional>
#include <span>

#include "imaging/dicom/attribute_fields.h"

namespace twinfer::imaging {
namespace {

constexpr char kEscape = '\x1b';

// The character sets in the two halves of the code table (PS3.5 6.1.2.5).
struct Designations {
  std::string lower_set = "(B";
  std::string upper_set;
};

struct GraphicSet {
  std::string_view registration;  // The number in the defined terms "ISO_IR 100" and "ISO 2022 IR 100".
  std::string_view designation;   // The escape sequence, without its first byte.
  const char* encoding;           // For iconv.
};

// PS3.3 C.12.1.1.2.
constexpr GraphicSet kGraphicSets[] = {{"6", "(B", "ASCII"},          {"14", "(J", "ASCII"},
                                       {"87", "$B", "ISO-2022-JP-2"}, {"159", "$(D", "ISO-2022-JP-2"},
                                       {"13", ")I", "SHIFT_JIS"},     {"100", "-A", "ISO-8859-1"},
                                       {"101", "-B", "ISO-8859-2"},   {"109", "-C", "ISO-8859-3"},
                                       {"110", "-D", "ISO-8859-4"},   {"144", "-L", "ISO-8859-5"},
                                       {"127", "-G", "ISO-8859-6"},   {"126", "-F", "ISO-8859-7"},
                                       {"138", "-H", "ISO-8859-8"},   {"148", "-M", "ISO-8859-9"},
                                       {"203", "-b", "ISO-8859-15"},  {"166", "-T", "TIS-620"},
                                       {"149", "$)C", "EUC-KR"},      {"58", "$)A", "GB2312"}};

bool is_upper_set(std::string_view designation) { return designation.find_first_of(")-") != std::string_view::npos; }

std::optional<std::string> decode_text(const std::string& text, const char* encoding, const char* target = "UTF-8") {
  OFCharacterEncoding converter;
  OFString decoded;
  const bool is_valid =
      converter.selectEncoding(encoding, target).good() && converter.convertString(text, decoded).good();
  return is_valid ? std::optional(decoded) : std::nullopt;
}

// `run` has characters of one set.
std::optional<std::string> decode_run(const std::string& designation, const std::string& run) {
  const GraphicSet* set = std::ranges::find(kGraphicSets, designation, &GraphicSet::designation);
  if (set == std::end(kGraphicSets)) {
    return std::nullopt;
  }
  const bool needs_escape = designation.starts_with('$') && !is_upper_set(designation);
  return decode_text(needs_escape ? kEscape + designation + run : run, set->encoding);
}

std::optional<std::string> decode_iso_2022_value(const std::string& value, Designations sets) {
  std::string decoded;
  for (auto begin = value.begin(); begin != value.end();) {
    if (*begin == kEscape) {
      const auto final_byte = std::find_if(++begin, value.end(), [](uint8_t byte) { return byte >= '0'; });
      if (final_byte == value.end()) {
        return std::nullopt;
      }
      const std::string set(std::exchange(begin, final_byte + 1), final_byte + 1);
      (is_upper_set(set) ? sets.upper_set : sets.lower_set) = set;
      continue;
    }
    const bool is_upper = !absl::ascii_isascii(*begin);
    const auto end = std::find_if(begin, value.end(),
                                  [&](char byte) { return byte == kEscape || absl::ascii_isascii(byte) == is_upper; });
    const auto text = decode_run(is_upper ? sets.upper_set : sets.lower_set, {std::exchange(begin, end), end});
    if (!text) {
      return std::nullopt;
    }
    decoded += *text;
  }
  return decoded;
}

// DCMTK lacks Latin-9, and code extensions with only one term. With the C library's iconv, as in Debian, it also lacks
// the Japanese ones.
bool convert_iso_2022_to_utf8(DcmDataset& dataset) {
  const std::vector<std::string> terms = absl::StrSplit(imaging::get_string(dataset, DCM_SpecificCharacterSet), '\\');
  Designations initial_sets;
  bool has_known_term = false;
  for (const GraphicSet& set : kGraphicSets) {
    const auto term = std::ranges::find_if(
        terms, [&](const std::string& text) { return text.ends_with(fmt::format("IR {}", set.registration)); });
    has_known_term |= term != terms.end();
    if (term == terms.begin() && is_upper_set(set.designation)) {
      initial_sets.upper_set = set.designation;
    }
  }
  if (!has_known_term) {
    return false;
  }
  for (DcmObject* element = nullptr; (element = dataset.nextInContainer(element)) != nullptr;) {
    if (element->isLeaf() && element->isAffectedBySpecificCharacterSet()) {
      const auto text = decode_iso_2022_value(imaging::get_verbatim_string(dataset, element->getTag()), initial_sets);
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

std::string decode_utf8_or_latin1(const std::string& text) {
  return is_ascii(text) || decode_text(text, "UTF-8") ? text : decode_text(text, "ISO-8859-1").value_or(text);
}

std::set<std::string> list_encodings(const std::string& text) {
  std::set<std::string> encodings;
  for (const GraphicSet& set : is_ascii(text) ? std::span<const GraphicSet>() : kGraphicSets) {
    if (const auto bytes = decode_text(text, "UTF-8", set.encoding); bytes && !decode_text(*bytes, "UTF-8")) {
      encodings.insert(*bytes);
    }
  }
  return encodings;
}

bool convert_to_utf8(DcmDataset& dataset) {
  for (const auto convert_dataset : {convert_with_dcmtk, convert_iso_2022_to_utf8}) {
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
