// The cells of a CSV file with a value for each label, and which column has which label.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"

namespace twinfer::compiler {

using CsvRow = std::vector<std::string>;  // Without surrounding whitespace.

// Includes the empty rows, so that an index gives the spreadsheet's row number. Fails for an unterminated quote.
Result<std::vector<CsvRow>> parse_csv_rows(std::string_view text, char delimiter);

// Empty beyond the row's end.
std::string get_csv_cell(const CsvRow& row, size_t column);

struct CsvNumber {
  double value = 0;
  std::optional<double> last_decimal;  // The unit of the last digit, if that follows a decimal separator.
};

// Accepts a decimal comma and a percentage, as spreadsheets write them.
std::optional<CsvNumber> parse_csv_number(const std::string& cell);

// Case and the separators of words do not count: "Pleural Effusion" names pleural_effusion.
size_t count_named_labels(const CsvRow& row, std::span<const std::string> labels);

// The column of each label. Fails unless `header` names each one once.
Result<std::vector<size_t>> find_label_columns(const CsvRow& header, std::span<const std::string> labels);

}  // namespace twinfer::compiler
