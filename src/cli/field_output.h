#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace twinfer::cli {

// One line of JSON, without a newline. Invalid UTF-8, as in some file names, becomes U+FFFD.
std::string format_json_line(const nlohmann::ordered_json& value);

// Returns UTF-8. Each other byte becomes \xNN, and so does a backslash before an x, so that different values stay
// different. With `escapes_controls`, so does each byte of a control character.
std::string escape_text(std::string_view value, bool escapes_controls = false);

// Prints a flat object as one line of JSON, or as one line per key.
void print_fields(const nlohmann::ordered_json& fields, bool prints_json);

}  // namespace twinfer::cli
