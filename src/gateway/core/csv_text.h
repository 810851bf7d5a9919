// Text from an image or a model in a CSV file.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace twinfer::gateway {

// Without it, Excel reads the file in the system's code page.
inline constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// Returns UTF-8. Each other byte becomes \xNN, and so does a backslash before an x, so that different values stay
// different. With `escapes_controls`, so does each byte of a control character.
std::string escape_text(std::string_view value, bool escapes_controls = false);

// One line of UTF-8 that no spreadsheet evaluates as a formula.
std::string format_text_cell(std::string_view text);

// RFC 4180.
std::string format_csv_line(std::vector<std::string> values);

}  // namespace twinfer::gateway
