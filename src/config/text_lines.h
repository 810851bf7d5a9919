#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <string>
#include <vector>

namespace twinfer::config {

// Returns the non-blank lines of UTF-8 `text`, without the byte order mark, line ends and surrounding whitespace.
inline std::vector<std::string> split_text_lines(const std::string& text) {
  std::vector<std::string> lines =
      absl::StrSplit(absl::StripPrefix(text, "\xef\xbb\xbf"), absl::ByAnyChar("\r\n"), absl::SkipWhitespace());
  for (std::string& line : lines) {
    absl::StripAsciiWhitespace(&line);
  }
  return lines;
}

}  // namespace twinfer::config
