#include "gateway/http/multipart.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <cstring>
#include <span>

namespace twinfer::gateway {
namespace {

constexpr size_t kMaxPartCount = 1000;

}  // namespace

// A boundary cannot contain a semicolon.
MediaType parse_media_type(const std::string& text) {
  const std::vector<std::string> fields = absl::StrSplit(text, ';');
  MediaType type = {absl::AsciiStrToLower(absl::StripAsciiWhitespace(fields[0]))};
  for (const std::string& field : std::span(fields).subspan(1)) {
    std::pair<std::string, std::string> parameter = absl::StrSplit(field, absl::MaxSplits('=', 1));
    absl::StripAsciiWhitespace(&parameter.second);
    std::erase(parameter.second, '"');
    type.parameters[absl::AsciiStrToLower(absl::StripAsciiWhitespace(parameter.first))] = parameter.second;
  }
  return type;
}

Result<std::vector<std::string_view>> split_parts(std::string_view body, const std::string& boundary) {
  const std::string delimiter = "\r\n--" + boundary;
  const auto find_delimiter = [&](size_t offset) {
    const void* match = memmem(body.data() + offset, body.size() - offset, delimiter.data(), delimiter.size());
    return match == nullptr ? body.npos : static_cast<const char*>(match) - body.data();
  };
  const bool has_preamble = !body.starts_with(delimiter.substr(2));
  size_t end = has_preamble ? find_delimiter(0) : 0;
  std::vector<std::string_view> parts;
  for (size_t begin = end + delimiter.size() - (has_preamble ? 0 : 2); end != body.npos;
       begin = end + delimiter.size()) {
    if (body.substr(begin).starts_with("--")) {
      if (parts.empty()) {
        return make_error(ErrorCode::kInvalidArgument, "the multipart body has no parts");
      }
      return parts;
    }
    if (parts.size() == kMaxPartCount) {
      return make_error(ErrorCode::kInvalidArgument, "the multipart body has more than {} parts", kMaxPartCount);
    }
    end = find_delimiter(begin);
    const std::string_view part = body.substr(begin, end - begin);
    const size_t header_size = part.find("\r\n\r\n");
    parts.push_back(header_size == part.npos ? "" : part.substr(header_size + 4));
  }
  return make_error(ErrorCode::kInvalidArgument, "the multipart body is truncated, or does not use its boundary");
}

}  // namespace twinfer::gateway
