#include "cli/study/accession_file.h"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <regex>
#include <set>

#include "compiler/score_columns.h"
#include "config/text_lines.h"

namespace twinfer::cli {
namespace {

// Far above DICOM's 16 characters. std::regex recurses for each one.
constexpr size_t kMaxAccessionLineBytes = 1024;

// The header is sought in these first rows.
constexpr size_t kMaxHeaderRowCount = 100;
constexpr size_t kMaxAccessionCellBytes = 19;  // DICOM's 16 characters, in ="...".

// A sorted list may have numbers above its header, so such a cell is never skipped.
bool may_be_accession_number(const std::string& cell) {
  return cell.size() <= kMaxAccessionCellBytes && std::ranges::any_of(cell, absl::ascii_isdigit);
}

bool is_accession_title(const std::string& cell) {
  std::string word = absl::AsciiStrToLower(cell);
  std::erase_if(word, [](char character) { return !absl::ascii_isalpha(character); });
  return !may_be_accession_number(cell) &&
         (absl::StrContains(word, "accession") ||
          std::set<std::string>{"acc", "accno", "accnr", "accnum", "accnumber"}.contains(word));
}

// The row with one title that names accession numbers and the most other titles. A single title must follow a column.
std::optional<size_t> find_table_header(const std::vector<compiler::CsvRow>& rows) {
  std::optional<size_t> header_index;
  ptrdiff_t max_title_count = 0;
  for (size_t index = 0; index < std::min(rows.size(), kMaxHeaderRowCount); ++index) {
    const compiler::CsvRow& row = rows[index];
    const ptrdiff_t title_count = std::ssize(row) - std::ranges::count(row, "");
    if (std::ranges::count_if(row, is_accession_title) == 1 && (title_count > 1 || row[0].empty()) &&
        title_count > max_title_count) {
      header_index = index;
      max_title_count = title_count;
    }
  }
  return header_index;
}

Result<std::vector<std::string>> read_accession_column(const std::vector<compiler::CsvRow>& rows, size_t header_index) {
  const compiler::CsvRow& header = rows[header_index];
  const size_t column = std::ranges::find_if(header, is_accession_title) - header.begin();
  std::vector<std::string> cells;
  for (size_t index = 0; index < rows.size(); ++index) {
    const compiler::CsvRow& row = rows[index];
    const std::string cell = compiler::get_csv_cell(row, column);
    if (std::ranges::count(row, "") == std::ssize(row) || (index < header_index && !may_be_accession_number(cell))) {
      continue;
    }
    if (cell.empty() || row.size() > header.size()) {
      return make_error(ErrorCode::kInvalidArgument, "the row '{:.40}' has no '{}', or more cells than the header",
                        absl::StrJoin(row, ","), header[column]);
    }
    cells.push_back(cell);
  }
  return cells;
}

// The lines of the list, without the titles and notes above its header. In a table, those are the cells of one column.
Result<std::vector<std::string>> list_accession_lines(const std::string& text) {
  const std::string table_text = absl::StrReplaceAll(text, {{"\xef\xbb\xbf", ""}, {"\xc2\xa0", " "}});
  for (const char delimiter : {'\t', ';', ',', '|'}) {
    const auto rows = compiler::parse_csv_rows(table_text, delimiter);
    if (const std::optional<size_t> header_index = rows.is_ok() ? find_table_header(*rows) : std::nullopt) {
      return read_accession_column(*rows, *header_index);
    }
  }
  std::vector<std::string> lines = config::split_text_lines(table_text);
  const auto get_first_cell = [](const std::string& line) { return line.substr(0, line.find_first_of("\t;,|")); };
  const auto header = std::ranges::find_if(lines, is_accession_title, get_first_cell);
  if (header != lines.end()) {
    lines.erase(std::remove_if(lines.begin(), header,
                               [&](const std::string& line) { return !may_be_accession_number(get_first_cell(line)); }),
                header);
  }
  return lines;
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
  TWINFER_ASSIGN_OR_RETURN(const std::vector<std::string> lines, list_accession_lines(text));
  for (const std::string& line : lines) {
    std::smatch match;
    if (line.size() > kMaxAccessionLineBytes || !std::regex_match(line, match, cell_pattern)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the line '{:.40}' has several columns or stray quotes, expected one number on each line, or a "
                        "header that names the column Accession Number",
                        line);
    }
    std::string cell = match.str(1) + absl::StrReplaceAll(match.str(2), {{"\"\"", "\""}}) + match.str(3) + match.str(4);
    absl::StripAsciiWhitespace(&cell);
    if (std::regex_match(cell, rounded_pattern)) {
      return make_error(ErrorCode::kInvalidArgument, "a spreadsheet has rounded '{}'; format the column as text", cell);
    }
    if (!cell.empty() && !is_accession_title(cell)) {
      numbers.push_back(std::move(cell));
    }
  }
  if (numbers.empty()) {
    return Error{ErrorCode::kInvalidArgument, "it has no accession number"};
  }
  return numbers;
}

}  // namespace twinfer::cli
