#include "cli/study/accession_file.h"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <regex>

#include "compiler/score_columns.h"
#include "config/text_lines.h"

namespace twinfer::cli {
namespace {

// Far above DICOM's 16 characters. std::regex recurses for each one.
constexpr size_t kMaxAccessionLineBytes = 1024;

bool is_accession_title(const std::string& cell) { return absl::StrContains(absl::AsciiStrToLower(cell), "accession"); }

// The lines of the list. In a table, those are the cells below the only title that names accession numbers.
Result<std::vector<std::string>> list_accession_lines(const std::string& text) {
  const std::string table_text = absl::StrReplaceAll(text, {{"\xef\xbb\xbf", ""}, {"\xc2\xa0", " "}});
  for (const char delimiter : {'\t', ';', ','}) {
    const auto rows = compiler::parse_csv_rows(table_text, delimiter);
    const compiler::CsvRow header = rows.is_ok() ? rows->front() : compiler::CsvRow();
    if (std::ranges::count_if(header, is_accession_title) != 1 ||
        std::ssize(header) - std::ranges::count(header, "") < 2) {
      continue;
    }
    const size_t column = std::ranges::find_if(header, is_accession_title) - header.begin();
    std::vector<std::string> cells;
    for (const compiler::CsvRow& row : *rows) {
      if (std::ranges::count(row, "") == std::ssize(row)) {
        continue;
      }
      cells.push_back(compiler::get_csv_cell(row, column));
      if (cells.back().empty() || row.size() > header.size()) {
        return make_error(ErrorCode::kInvalidArgument, "the row '{:.40}' has no '{}', or more cells than the header",
                          absl::StrJoin(row, std::string(1, delimiter)), header[column]);
      }
    }
    return cells;
  }
  return config::split_text_lines(table_text);
}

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
  TWINFER_ASSIGN_OR_RETURN(const std::vector<std::string> lines, list_accession_lines(text));
  for (const std::string& line : lines) {
    std::smatch match;
    if (line.size() > kMaxAccessionLineBytes || !std::regex_match(line, match, cell_pattern)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the line '{:.40}' has several columns or stray quotes, expected one number on each line, or a "
                        "first line that names the column Accession Number",
                        line);
    }
    std::string cell = match.str(1) + absl::StrReplaceAll(match.str(2), {{"\"\"", "\""}}) + match.str(3) + match.str(4);
    absl::StripAsciiWhitespace(&cell);
    if (std::regex_match(cell, rounded_pattern)) {
      return make_error(ErrorCode::kInvalidArgument, "a spreadsheet has rounded '{}'; format the column as text", cell);
    }
    const bool is_header = is_first_cell && is_accession_title(cell);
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
