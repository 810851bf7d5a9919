#include "cli/field_output.h"

#include <fmt/format.h>
#include <simdjson.h>

namespace twinfer::cli {

std::string format_json_line(const nlohmann::ordered_json& value) {
  return value.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace);
}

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

void print_fields(const nlohmann::ordered_json& fields, bool prints_json) {
  if (prints_json) {
    fmt::print("{}\n", format_json_line(fields));
    return;
  }
  size_t key_width = 0;
  for (const auto& field : fields.items()) {
    key_width = std::max(key_width, field.key().size());
  }
  for (const auto& field : fields.items()) {
    const nlohmann::ordered_json& value = field.value();
    fmt::print("{:<{}}  {}\n", field.key(), key_width,
               value.is_number_float() ? fmt::format("{:.3f}", value.get<double>()) : format_json_line(value));
  }
}

}  // namespace twinfer::cli
