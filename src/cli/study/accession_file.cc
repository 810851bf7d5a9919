#include "cli/study/accession_file.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <regex>

#include "config/text_lines.h"

namespace twinfer::cli {
namespace {

// Far above DICOM's 16 characters. std::regex recurses for each one.
constexpr size_t kMaxAccessionLineBytes = 1024;

}  // namespace

Result<std::vector<std::string>> parse_accession_numbers(const std::string& text) {
  if (text.find('\0') != std::string::npos) {
    return Error{ErrorCode::kInvalidArgument, "it is UTF-16 or a workbook; save it as UTF-8 text or CSV"};
  }
  // A spreadsheet adds separators for empty columns, and keeps leading zeros by ="..." or an apostrophe.
  const std::regex cell_pattern(R"re([,;\s]*(?:"=""([^"]*)"""|=?"((?:[^"]|"")*)"|'([^']*)'|'?([^",;\t]*))[,;\s]*)re");
  const std::regex rounded_pattern(R"(\d[.,]\d+E\+\d+)");
  std::vector<std::string> numbers;
  bool is_first_cell = true;
  for (const std::string& line : config::split_text_lines(absl::StrReplaceAll(text, {{"\xc2\xa0", " "}}))) {
    std::smatch match;
    if (line.size() > kMaxAccessionLineBytes || !std::regex_match(line, match, cell_pattern)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the line '{:.40}' has several columns or stray quotes, expected one number on each line",
                        line);
    }
    std::string cell = match.str(1) + absl::StrReplaceAll(match.str(2), {{"\"\"", "\""}}) + match.str(3) + match.str(4);
    absl::StripAsciiWhitespace(&cell);
    if (std::regex_match(cell, rounded_pattern)) {
      return make_error(ErrorCode::kInvalidArgument, "a spreadsheet has rounded '{}'; format the column as text", cell);
    }
    const bool is_header = is_first_cell && absl::StrContains(absl::AsciiStrToLower(cell), "accession");
    is_first_cell &= cell.empty();
    if (!cell.empty() && !is_header) {
      numbers.push_back(std::move(cell));
    }
  }
  if (numbers.empty()) {
    return Error{ErrorCode::kInvalidArgument, "it has no accession number"};
  }
  return numbers;
}

}  // namespace twinfer::cli
