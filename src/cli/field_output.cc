#include "cli/field_output.h"

#include <fmt/format.h>

namespace twinfer::cli {

std::string format_json_line(const nlohmann::ordered_json& value) {
  return value.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace);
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
