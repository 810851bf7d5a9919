#include "gateway/core/csv_text.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <simdjson.h>

namespace twinfer::gateway {

std::string escape_text(std::string_view value, bool escapes_controls) {
  constexpr size_t kMaxCharacterBytes = 4;
  std::string text;
  while (!value.empty()) {
    size_t length = 1;
    while (length <= kMaxCharacterBytes && !simdjson::validate_utf8(value.substr(0, length))) {
      ++length;
    }
    const std::string_view character = value.substr(0, length);
    const bool is_control = character < " " || (character > "~" && character < "\u00a0");
    const bool is_escaped = length > kMaxCharacterBytes || value.starts_with("\\x") || (escapes_controls && is_control);
    text += is_escaped ? fmt::format("\\x{:02x}", uint8_t(value[0])) : std::string(character);
    value.remove_prefix(is_escaped ? 1 : length);
  }
  return text;
}

std::string format_text_cell(std::string_view text) {
  std::string cell;
  bool may_start_cell =
      true;  // In many locales, a spreadsheet splits the line at semicolons, and ignores these quotes.
  for (const char character : escape_text(text, /*escapes_controls=*/true)) {
    if (may_start_cell && std::string_view("=+-@'").find(character) != std::string_view::npos) {
      cell += '\'';
    }
    cell += character;
    may_start_cell = character == ';' || (may_start_cell && (character == ' ' || character == '"'));
  }
  return cell;
}

std::string format_csv_line(std::vector<std::string> values) {
  for (std::string& value : values) {
    if (value.find_first_of("\",; ") != std::string::npos) {
      value = '"' + absl::StrReplaceAll(value, {{"\"", "\"\""}}) + '"';
    }
  }
  return fmt::format("{}\r\n", fmt::join(values, ","));
}

}  // namespace twinfer::gateway
