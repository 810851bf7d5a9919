#include "compiler/score_columns.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "compiler/onnx_constant.h"

namespace twinfer::compiler {
namespace {

// A final minus sign separates no words, and may negate the label.
std::string normalize_column_name(const std::string& name) {
  return absl::AsciiStrToLower(absl::StrReplaceAll(name, {{" ", ""}, {"\n", ""}, {"_", ""}, {".", ""}, {"-", ""}})) +
         (name.ends_with('-') ? "-" : "");
}

// A cell that equals one label names no other.
std::vector<size_t> list_label_columns(const CsvRow& row, const std::string& label,
                                       std::span<const std::string> labels) {
  const std::string name = normalize_column_name(label);
  std::vector<size_t> columns;
  for (size_t column = 0; column < row.size(); ++column) {
    if (row[column] == label ||
        (!name.empty() && normalize_column_name(row[column]) == name && std::ranges::count(labels, row[column]) == 0)) {
      columns.push_back(column);
    }
  }
  return columns;
}

}  // namespace

Result<std::vector<CsvRow>> parse_csv_rows(std::string_view text, char delimiter) {
  const auto add_cell = [](void* data, size_t size, void* rows) {
    const std::string cell = absl::StrReplaceAll({static_cast<const char*>(data), size}, {{"\u00a0", " "}});
    static_cast<std::vector<CsvRow>*>(rows)->back().emplace_back(absl::StripAsciiWhitespace(cell));
  };
  const auto end_row = [](int /*terminator*/, void* rows) { static_cast<std::vector<CsvRow>*>(rows)->emplace_back(); };
  std::vector<CsvRow> rows(1);
  csv_parser parser{};
  TWINFER_CHECK(csv_init(&parser, CSV_REPALL_NL) == 0);
  csv_set_delim(&parser, delimiter);
  csv_parse(&parser, text.data(), text.size(), add_cell, end_row, &rows);
  csv_set_opts(&parser, CSV_STRICT | CSV_STRICT_FINI);
  const bool is_complete = csv_fini(&parser, add_cell, end_row, &rows) == 0;
  csv_free(&parser);
  if (!is_complete) {
    return make_model_error("row {}: a cell's opening quote has no closing one", rows.size());
  }
  return rows;
}

std::string get_csv_cell(const CsvRow& row, size_t column) { return column < row.size() ? row[column] : ""; }

std::optional<CsvNumber> parse_csv_number(const std::string& cell) {
  const std::string normalized = absl::StrReplaceAll(cell, {{",", "."}, {"\u2212", "-"}});
  absl::string_view text = normalized;
  const double factor = absl::ConsumeSuffix(&text, "%") ? 0.01 : 1;
  CsvNumber number;
  if (!absl::SimpleAtod(text, &number.value) || !std::isfinite(number.value)) {
    return std::nullopt;
  }
  number.value *= factor;
  if (const size_t point = text.find('.'); point != absl::string_view::npos) {
    const size_t end = std::min(text.find_first_not_of("0123456789", point + 1), text.size());
    int exponent = 0;
    if (end < text.size() && !absl::SimpleAtoi(text.substr(end + 1), &exponent)) {
      exponent = 0;
    }
    number.last_decimal = factor * std::pow(10.0, exponent - static_cast<double>(end - point - 1));
  }
  return number;
}

size_t count_named_labels(const CsvRow& row, std::span<const std::string> labels) {
  return std::ranges::count_if(
      labels, [&](const std::string& label) { return !list_label_columns(row, label, labels).empty(); });
}

Result<std::vector<size_t>> find_label_columns(const CsvRow& header, std::span<const std::string> labels) {
  std::vector<size_t> columns;
  for (const std::string& label : labels) {
    const std::vector<size_t> matches = list_label_columns(header, label, labels);
    if (matches.empty()) {
      return make_model_error("the header has some of the labels, but not '{}'", label);
    }
    if (matches.size() > 1) {
      return make_model_error("columns {} and {} of the header both name the label '{}'; remove one", matches[0] + 1,
                              matches[1] + 1, label);
    }
    if (std::ranges::count(columns, matches[0]) > 0) {
      return make_model_error("the header's '{}' may be '{}' or another label; spell the labels as the model does",
                              header[matches[0]], label);
    }
    columns.push_back(matches[0]);
  }
  return columns;
}

}  // namespace twinfer::compiler
