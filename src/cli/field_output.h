#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "gateway/core/csv_text.h"

namespace twinfer::cli {

// One line of JSON, without a newline. Invalid UTF-8, as in some file names, becomes U+FFFD.
std::string format_json_line(const nlohmann::ordered_json& value);

using gateway::escape_text;

// Prints a flat object as one line of JSON, or as one line per key.
void print_fields(const nlohmann::ordered_json& fields, bool prints_json);

}  // namespace twinfer::cli
