#include "compiler/expected_scores_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>

#include "base/file.h"
#include "compiler/onnx_constant.h"
#include "imaging/preprocessing.h"
#include "imaging/scan_list.h"

namespace twinfer::compiler {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxFileBytes = 16 << 20;
constexpr size_t kMaxRowCount = 10000;

// Without surrounding whitespace, and without trailing empty cells.
using Row = std::vector<std::string>;

// Includes the empty rows, so that an index gives the spreadsheet's row number.
std::vector<Row> parse_rows(std::string_view text, char delimiter) {
  const auto add_cell = [](void* data, size_t size, void* rows) {
    const std::string cell = absl::StrReplaceAll({static_cast<const char*>(data), size}, {{"\u00a0", " "}});
    static_cast<std::vector<Row>*>(rows)->back().emplace_back(absl::StripAsciiWhitespace(cell));
  };
  const auto end_row = [](int /*terminator*/, void* context) {
    auto& rows = *static_cast<std::vector<Row>*>(context);
    while (!rows.back().empty() && rows.back().back().empty()) {
      rows.back().pop_back();
    }
    rows.emplace_back();
  };
  std::vector<Row> rows(1);
  csv_parser parser{};
  TWINFER_CHECK(csv_init(&parser, CSV_REPALL_NL) == 0);
  csv_set_delim(&parser, delimiter);
  csv_parse(&parser, text.data(), text.size(), add_cell, end_row, &rows);
  csv_fini(&parser, add_cell, end_row, &rows);
  csv_free(&parser);
  return rows;
}

struct Number {
  double value = 0;
  std::optional<double> last_decimal;  // The unit of the last digit, if that follows a decimal separator.
};

// Accepts a decimal comma and a percentage, as spreadsheets write them.
std::optional<Number> parse_number(const std::string& cell) {
  const std::string normalized = absl::StrReplaceAll(cell, {{",", "."}, {"\u2212", "-"}});
  absl::string_view text = normalized;
  const double factor = absl::ConsumeSuffix(&text, "%") ? 0.01 : 1;
  Number number;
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

class ImageFinder {
 public:
  ImageFinder(const fs::path& file_path, const fs::path& calibration_directory, const std::vector<fs::path>& scans,
              bool allows_numbers)
      : directories_{file_path.parent_path(), calibration_directory, ""}, allows_numbers_(allows_numbers) {
    for (const fs::path& scan : scans) {
      scans_by_name_.emplace(scan.filename().string(), scan);
      scans_by_name_.emplace(scan.stem().string(), scan);
    }
  }

  std::vector<fs::path> find_images(const std::string& cell) const {
    std::vector<fs::path> paths;
    if (cell.empty() || (!allows_numbers_ && parse_number(cell))) {
      return paths;
    }
    const fs::path name = absl::StrReplaceAll(cell, {{"\\", "/"}});
    for (const fs::path& directory : directories_) {
      if (std::error_code error; fs::is_regular_file(directory / name, error)) {
        paths.push_back(directory / name);
      }
    }
    if (paths.empty()) {
      const auto [begin, end] = scans_by_name_.equal_range(name.filename().string());
      std::transform(begin, end, std::back_inserter(paths), [](const auto& entry) { return entry.second; });
    }
    return paths;
  }

  // The first cell that names an image, or the row's size.
  size_t find_name_column(const Row& row) const {
    return std::ranges::find_if(row, [&](const std::string& cell) { return !find_images(cell).empty(); }) - row.begin();
  }

  Result<fs::path> resolve_name(const std::string& cell) const {
    const std::vector<fs::path> paths = find_images(cell);
    if (paths.empty()) {
      return make_model_error("image '{}' is neither beside the file, nor in the calibration or working directory",
                              cell);
    }
    for (const fs::path& other : std::span(paths).subspan(1)) {
      TWINFER_ASSIGN_OR_RETURN(const std::string contents, read_file(paths[0], imaging::kMaxFileByteCount));
      TWINFER_ASSIGN_OR_RETURN(const std::string other_contents, read_file(other, imaging::kMaxFileByteCount));
      if (contents != other_contents) {
        return make_model_error("image '{}' may be {} or {}; give its absolute path", cell, paths[0].string(),
                                other.string());
      }
    }
    return paths[0];
  }

 private:
  std::vector<fs::path> directories_;
  bool allows_numbers_;
  std::multimap<std::string, fs::path> scans_by_name_;
};

Row::const_iterator find_label_cell(const Row& row, const std::string& label) {
  const auto cell = std::ranges::find(row, label);
  return cell != row.end()
             ? cell
             : std::ranges::find_if(row, [&](const std::string& name) { return absl::EqualsIgnoreCase(name, label); });
}

// The last of the rows with the most labels, or else of the longest rows. The others are titles or units.
Row find_header(std::span<const Row> rows, std::span<const std::string> labels) {
  Row header;
  ptrdiff_t max_label_count = 0;
  for (const Row& row : rows) {
    const ptrdiff_t label_count = std::ranges::count_if(
        labels, [&](const std::string& label) { return find_label_cell(row, label) != row.end(); });
    if (label_count >= max_label_count && (label_count > 0 || row.size() >= header.size())) {
      header = row;
      max_label_count = label_count;
    }
  }
  return header;
}

// The column of each label. Without the labels in `header`, these are the numbers after the image's name.
Result<std::vector<size_t>> find_score_columns(const Row& header, const Row& first_row, size_t name_column,
                                               std::span<const std::string> labels) {
  std::vector<size_t> columns;
  std::vector<std::string> missing_labels;
  for (const std::string& label : labels) {
    if (const auto cell = find_label_cell(header, label); cell == header.end()) {
      missing_labels.push_back(label);
    } else {
      columns.push_back(cell - header.begin());
    }
  }
  if (missing_labels.empty()) {
    return columns;
  }
  if (!columns.empty()) {
    return make_model_error("the header has some of the labels, but not '{}'", missing_labels[0]);
  }
  for (size_t column = name_column + 1; column < first_row.size(); ++column) {
    if (parse_number(first_row[column])) {
      columns.push_back(column);
    }
  }
  if (columns.size() != labels.size()) {
    return make_model_error(
        "{} numbers follow the image name '{}', but the model has {} scores; give one for each label in order, or a "
        "header with the labels",
        columns.size(), first_row[name_column], labels.size());
  }
  return columns;
}

// A number that names an image may be a row index, so no other column without a score may name another image.
Status check_name_is_unambiguous(const Row& row, size_t name_column, const std::vector<size_t>& score_columns,
                                 const ImageFinder& finder) {
  for (size_t column = name_column + 1; column < row.size() && parse_number(row[name_column]); ++column) {
    if (std::ranges::count(score_columns, column) == 0 && row[column] != row[name_column] &&
        !finder.find_images(row[column]).empty()) {
      return make_model_error(
          "columns {} and {} name different images, '{}' and '{}'; remove one, or give the images' names their "
          "extensions",
          name_column + 1, column + 1, row[name_column], row[column]);
    }
  }
  return {};
}

Status add_scan(const Row& row, size_t name_column, const std::vector<size_t>& score_columns, const ImageFinder& finder,
                ExpectedScores& result) {
  const auto get_cell = [&](size_t column) { return column < row.size() ? row[column] : std::string(); };
  ExpectedScan& scan = result.scans.emplace_back();
  TWINFER_ASSIGN_OR_RETURN(scan.path, finder.resolve_name(get_cell(name_column)));
  TWINFER_RETURN_IF_ERROR(check_name_is_unambiguous(row, name_column, score_columns, finder));
  for (const size_t column : score_columns) {
    const std::optional<Number> number = parse_number(get_cell(column));
    if (!number) {
      return make_model_error("column {} is '{}', expected a number", column + 1, get_cell(column));
    }
    scan.scores.push_back(number->value);
    result.rounding_error = std::min(result.rounding_error, number->last_decimal.value_or(INFINITY) / 2);
  }
  return {};
}

// `named_index` is the first row that names an image. Rows without an image and without scores are titles or notes.
Result<ExpectedScores> read_rows(const std::vector<Row>& rows, size_t named_index, const ImageFinder& finder,
                                 std::span<const std::string> labels, ScoreKind kind) {
  const auto has_decimals = [](const std::string& cell) {
    return parse_number(cell).value_or(Number{}).last_decimal.has_value();
  };
  const auto is_number = [](const std::string& cell) { return parse_number(cell).has_value(); };
  const Row& named_row = rows[named_index];
  const auto has_decimal_cell = [&](const Row& row) { return std::ranges::any_of(row, has_decimals); };
  const bool has_integer_scores = kind == ScoreKind::kTruth || std::ranges::none_of(rows, has_decimal_cell);
  const auto has_scores = [&](const Row& row) {
    const auto is_label_missing = [&](const std::string& label) { return find_label_cell(row, label) == row.end(); };
    return has_decimal_cell(row) ||
           (has_integer_scores && std::cmp_greater_equal(std::ranges::count_if(row, is_number), labels.size()) &&
            std::ranges::any_of(labels, is_label_missing));
  };
  // An earlier row with scores lacks its image, which add_scan() reports.
  const size_t first_index =
      std::find_if(rows.begin(), rows.begin() + static_cast<ptrdiff_t>(named_index), has_scores) - rows.begin();
  const Row header = find_header(std::span(rows).first(first_index), labels);
  const size_t name_column = finder.find_name_column(named_row);
  TWINFER_ASSIGN_OR_RETURN(const auto score_columns, find_score_columns(header, named_row, name_column, labels));
  ExpectedScores result{.rounding_error = INFINITY};
  for (size_t index = first_index; index < rows.size(); ++index) {
    const Row& row = rows[index];
    if (row == header || (std::ranges::none_of(row, is_number) && finder.find_name_column(row) == row.size())) {
      continue;
    }
    if (const Status status = add_scan(row, name_column, score_columns, finder, result); !status.is_ok()) {
      return add_context(status.get_error(), fmt::format("row {}", index + 1));
    }
  }
  result.rounding_error = std::isfinite(result.rounding_error) ? result.rounding_error : 0;
  return result;
}

}  // namespace

Result<ExpectedScores> read_expected_scores(const fs::path& path, const fs::path& calibration_directory,
                                            std::span<const std::string> labels, ScoreKind kind) {
  TWINFER_ASSIGN_OR_RETURN(const std::string contents, read_file(path, kMaxFileBytes));
  if (contents.find('\0') != std::string::npos) {
    return make_model_error("the file is not UTF-8 text; save it as 'CSV UTF-8'");
  }
  const std::string text =
      absl::StrReplaceAll(absl::StripPrefix(contents, "\xef\xbb\xbf"), {{"\r\n", "\n"}, {"\r", "\n"}});
  if (std::cmp_greater(std::ranges::count(text, '\n'), kMaxRowCount)) {
    return make_model_error("the file has more than {} rows", kMaxRowCount);
  }
  TWINFER_ASSIGN_OR_RETURN(const auto scans, imaging::list_scans({calibration_directory}));
  // A number is an image's name only if no other cell is one, since it may be a row index.
  for (const bool allows_numbers : {false, true}) {
    const ImageFinder finder(path, calibration_directory, scans, allows_numbers);
    // With another delimiter than the file's, no cell is an image's name.
    for (const char delimiter : {',', ';', '\t', '|'}) {
      const std::vector<Row> rows = parse_rows(text, delimiter);
      for (size_t index = 0; index < rows.size(); ++index) {
        if (rows[index].size() > std::max<size_t>(finder.find_name_column(rows[index]), 1)) {
          return read_rows(rows, index, finder, labels, kind);
        }
      }
    }
  }
  return make_model_error(
      "no row has the name of an image and its scores, such as 'scan.png,0.9,0.1'. An image must be beside the file, "
      "or "
      "in the calibration or working directory");
}

}  // namespace twinfer::compiler
