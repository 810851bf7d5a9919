// The list of `study --accession-numbers`, as an editor or a spreadsheet saves it.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace twinfer::cli {

// One column of UTF-8 text, or the column of a table whose title has the word "accession". Cells may be quoted.
Result<std::vector<std::string>> parse_accession_numbers(const std::string& text);

}  // namespace twinfer::cli
