// Multipart bodies (RFC 2046 5.1.1), split in place.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace twinfer::gateway {

struct MediaType {
  std::string name;                               // In lower case.
  std::map<std::string, std::string> parameters;  // Names in lower case, values without quotes.
};

MediaType parse_media_type(const std::string& text);

// The contents of the parts. Their headers are not needed, since files are recognised by their contents.
Result<std::vector<std::string_view>> split_parts(std::string_view body, const std::string& boundary);

}  // namespace twinfer::gateway
