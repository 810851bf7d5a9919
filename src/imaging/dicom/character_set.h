// Conversion of DICOM text to UTF-8.
#pragma once

#include <dcmtk/dcmdata/dcdatset.h>
#include <set>
#include <string_view>

namespace twinfer::imaging {

bool is_ascii(std::string_view text);

// For text without a declared encoding, such as an HTTP header. Returns UTF-8.
std::string decode_utf8_or_latin1(const std::string& text);

// `text` is in UTF-8. Returns its bytes in each character set that has it, except where those are also valid UTF-8.
std::set<std::string> list_encodings(const std::string& text);

// Returns false, and leaves `dataset` unchanged, if its character set is unknown or a value is not valid in it.
// Only top-level values may be outside ASCII.
bool convert_to_utf8(DcmDataset& dataset);

// Returns `value` unchanged if it is not valid in `character_set`.
std::string convert_value_to_utf8(const std::string& character_set, const DcmTagKey& tag, const std::string& value);

}  // namespace twinfer::imaging
