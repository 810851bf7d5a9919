#include "compiler/expected_scores_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/file.h"
#include "compiler/image_finder.h"
#include "compiler/onnx_constant.h"
#include "compiler/score_columns.h"
#include "imaging/scan_list.h"

namespace twinfer::compiler {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxFileBytes = 64 << 20;
constexpr size_t kMaxRowCount = 10000;
constexpr size_t kMaxTruthRowCount = 1'000'000;
// The header is sought in these first rows when the delimiter is selected.
constexpr size_t kMaxPreambleRowCount = 100;

// Reads the rows of one delimiter.
class ScoreTableReader {
 public:
  ScoreTableReader(const std::vector<CsvRow>& rows, const ImageFinder& finder, std::span<const std::string> labels,
                   ScoreKind kind, bool allows_numeric_names)
      : rows_(rows), finder_(finder), labels_(labels), kind_(kind), allows_numeric_names_(allows_numeric_names) {}

  // The first row with an image's name and another cell.
  std::optional<size_t> find_named_row() const {
    for (size_t index = 0; index < rows_.size(); ++index) {
      if (rows_[index].size() > 1 && find_name_column(rows_[index])) {
        return index;
      }
    }
    return std::nullopt;
  }

  Result<ExpectedScores> read_rows(size_t named_index) {
    TWINFER_ASSIGN_OR_RETURN(const size_t first_index, find_columns(named_index));
    for (size_t index = first_index; index < rows_.size(); ++index) {
      if (const Status status = add_row(index, /*is_in_preamble=*/index < named_index); !status.is_ok()) {
        return add_context(status.get_error(), fmt::format("row {}", index + 1));
      }
    }
    result_.rounding_error = std::isfinite(result_.rounding_error) ? result_.rounding_error : 0;
    return std::move(result_);
  }

 private:
  std::optional<CsvNumber> parse_value(const std::string& cell) const {
    const std::string word = absl::AsciiStrToLower(cell);
    if (kind_ == ScoreKind::kTruth && (word == "true" || word == "yes" || word == "false" || word == "no")) {
      return CsvNumber{word == "true" || word == "yes" ? 1.0 : 0.0};
    }
    return parse_csv_number(cell);
  }

  std::vector<ImageMatch> find_images(const CsvRow& row, size_t column) const {
    const bool may_be_name =
        std::ranges::count(score_columns_, column) == 0 && (allows_numeric_names_ || !parse_csv_number(row[column]));
    return may_be_name ? finder_.find_images(row[column]) : std::vector<ImageMatch>();
  }

  // Prefers a file of the scan directory to another, and a path to an ID.
  std::optional<size_t> find_name_column(const CsvRow& row) const {
    std::optional<size_t> name_column;
    std::pair<bool, size_t> max_rank;
    for (size_t column = 0; column < row.size(); ++column) {
      if (const std::vector<ImageMatch> matches = find_images(row, column); !matches.empty()) {
        const std::pair rank(finder_.is_listed_scan(matches[0].path), allows_numeric_names_ ? 0 : row[column].size());
        if (!name_column || rank > max_rank) {
          name_column = column;
          max_rank = rank;
        }
      }
    }
    return name_column;
  }

  // The header is the last of the rows with the most labels. Returns the index of the first row that may be data.
  Result<size_t> find_columns(size_t named_index) {
    size_t first_index = 0;
    for (size_t index = 0, max_label_count = 1; index < named_index; ++index) {
      if (const size_t label_count = count_named_labels(rows_[index], labels_); label_count >= max_label_count) {
        max_label_count = label_count;
        first_index = index + 1;
      }
    }
    has_label_header_ = first_index > 0;
    if (has_label_header_) {
      header_ = rows_[first_index - 1];
      TWINFER_ASSIGN_OR_RETURN(score_columns_, find_label_columns(header_, labels_));
    }
    const std::optional<size_t> name_index = find_named_row();
    if (!name_index) {
      return make_model_error("no column but those of the labels has the name of an image");
    }
    name_column_ = find_name_column(rows_[*name_index]).value();
    return has_label_header_ ? first_index : find_columns_by_position(named_index);
  }

  std::vector<size_t> list_value_columns(const CsvRow& row) const {
    std::vector<size_t> columns;
    for (size_t column = name_column_ + 1; column < row.size(); ++column) {
      if (parse_value(row[column])) {
        columns.push_back(column);
      }
    }
    return columns;
  }

  // The values after the image's name. A header may number them from 0, but other names may be other findings'.
  Result<size_t> find_columns_by_position(size_t named_index) {
    score_columns_ = list_value_columns(rows_[named_index]);
    if (score_columns_.size() != labels_.size()) {
      return make_model_error(
          "{} numbers follow the image name '{}', but the model has {} scores; give one for each label in order, or a "
          "header with the labels {}",
          score_columns_.size(), rows_[named_index][name_column_], labels_.size(), fmt::join(labels_, ","));
    }
    std::vector<std::string> indices(labels_.size());
    for (size_t index = 0; index < labels_.size(); ++index) {
      indices[index] = std::to_string(index);
    }
    const bool ignores_names =
        kind_ == ScoreKind::kUnnamedPrediction || (kind_ != ScoreKind::kTruth && labels_.size() == 1);
    for (size_t index = 0; index < named_index; ++index) {
      const CsvRow& row = rows_[index];
      if (const auto columns = find_label_columns(row, indices);
          columns.is_ok() && std::ranges::is_permutation(*columns, score_columns_) &&
          !has_image_extension(get_csv_cell(row, name_column_)) && (kind_ != ScoreKind::kTruth || labels_.size() > 2)) {
        header_ = row;
        score_columns_ = *columns;
        return index + 1;
      }
      if (!ignores_names && !is_data_row(row, /*is_in_preamble=*/true) && has_score_cell(row)) {
        return make_model_error("row {}: the header '{}' has none of the model's labels; name the columns {}",
                                index + 1, fmt::join(row, ","), fmt::join(labels_, ","));
      }
    }
    return 0;
  }

  bool has_score_cell(const CsvRow& row) const {
    return std::ranges::any_of(score_columns_, [&](size_t column) { return !get_csv_cell(row, column).empty(); });
  }

  // The others are titles, units or notes. Before the first row with an image, a data row lacks its image.
  bool is_data_row(const CsvRow& row, bool is_in_preamble) const {
    const auto has_value = [&](size_t column) { return parse_value(get_csv_cell(row, column)).has_value(); };
    return std::ranges::any_of(score_columns_, has_value) || has_image_extension(get_csv_cell(row, name_column_)) ||
           (!is_in_preamble && (has_score_cell(row) || find_name_column(row)));
  }

  // A delimiter without quotes in a cell, or a header without a title for the row names, shifts the columns.
  Status check_cell_count(const CsvRow& row) const {
    if (!has_label_header_) {
      const size_t value_count = list_value_columns(row).size();
      return value_count <= labels_.size()
                 ? Status()
                 : make_model_error("{} numbers follow the image name, expected {}", value_count, labels_.size());
    }
    for (size_t column = header_.size(); column < row.size(); ++column) {
      if (!row[column].empty()) {
        return make_model_error(
            "column {} is '{}', but the header has only {} columns; name every column, and quote cells that contain "
            "the delimiter",
            column + 1, row[column], header_.size());
      }
    }
    return {};
  }

  // A number that names an image may be a row index, and a second path may be a prior image's or a mask's.
  Status check_name_is_unambiguous(const CsvRow& row, const fs::path& path) const {
    for (size_t column = 0; column < row.size() && (allows_numeric_names_ || kind_ == ScoreKind::kTruth); ++column) {
      const std::vector<ImageMatch> matches =
          column == name_column_ ? std::vector<ImageMatch>() : find_images(row, column);
      const auto is_same_file = [&](const ImageMatch& match) {
        std::error_code ignored;
        return fs::equivalent(match.path, path, ignored);
      };
      if (!matches.empty() && std::ranges::none_of(matches, is_same_file) &&
          (finder_.is_listed_scan(matches[0].path) || !finder_.is_listed_scan(path))) {
        const auto [first, second] = std::minmax(column, name_column_);
        return make_model_error(
            "columns {} and {} name different images, '{}' and '{}'; remove one, or give the images' names their "
            "extensions",
            first + 1, second + 1, row[first], row[second]);
      }
    }
    return {};
  }

  Status add_row(size_t index, bool is_in_preamble) {
    const CsvRow& row = rows_[index];
    if (row == header_ || !is_data_row(row, is_in_preamble)) {
      return {};
    }
    const std::string name = get_csv_cell(row, name_column_);
    TWINFER_ASSIGN_OR_RETURN(const ImageMatch image, finder_.resolve_name(name));
    TWINFER_RETURN_IF_ERROR(check_name_is_unambiguous(row, image.path));
    TWINFER_RETURN_IF_ERROR(check_cell_count(row));
    ExpectedScan scan = {image.path};
    for (const size_t column : score_columns_) {
      const std::string cell = get_csv_cell(row, column);
      const std::optional<CsvNumber> number = parse_value(cell);
      if (kind_ == ScoreKind::kTruth && !(number && (number->value == 0 || number->value == 1))) {
        return make_model_error(
            "image '{}' has '{}' for {}, expected only 0 and 1; replace each empty or uncertain value, or delete its "
            "row",
            name, cell, labels_[scan.scores.size()]);
      }
      if (!number) {
        return make_model_error("column {} is '{}', expected a number", column + 1, cell);
      }
      scan.scores.push_back(number->value);
      result_.rounding_error = std::min(result_.rounding_error, number->last_decimal.value_or(INFINITY) / 2);
    }
    if (kind_ == ScoreKind::kTruth) {
      return add_truth(index, image.ignored_parts, std::move(scan));
    }
    result_.scans.push_back(std::move(scan));
    return {};
  }

  // A moved or converted data set changes every name alike. An image with a row for each of its boxes counts once.
  Status add_truth(size_t index, const std::string& ignored_parts, ExpectedScan scan) {
    const std::string& name = rows_[index][name_column_];
    if (result_.scans.empty()) {
      first_name_ = name;
      first_ignored_parts_ = ignored_parts;
    } else if (ignored_parts != first_ignored_parts_) {
      return make_model_error(
          "image '{}' or '{}' is missing, or the names omit different parts of the paths {} and {}; give the paths "
          "relative to the scans' directory",
          name, first_name_, scan.path.string(), result_.scans[0].path.string());
    }
    const auto [entry, is_new] = scan_indices_.try_emplace(resolve_parent_directory(scan.path), result_.scans.size());
    if (is_new) {
      result_.scans.push_back(std::move(scan));
    } else if (const std::vector<double>& earlier = result_.scans[entry->second].scores; earlier != scan.scores) {
      return make_model_error("image '{}' has {}, but {} in an earlier row; give each image one row", name,
                              fmt::join(scan.scores, ","), fmt::join(earlier, ","));
    }
    return {};
  }

  const std::vector<CsvRow>& rows_;
  const ImageFinder& finder_;
  const std::span<const std::string> labels_;
  const ScoreKind kind_;
  const bool allows_numeric_names_;

  CsvRow header_;
  bool has_label_header_ = false;
  size_t name_column_ = 0;
  std::vector<size_t> score_columns_;  // By label.

  ExpectedScores result_{.rounding_error = INFINITY};
  std::string first_name_;
  std::string first_ignored_parts_;
  std::map<fs::path, size_t> scan_indices_;  // In `result_`, by resolve_parent_directory().
};

// The rows with the delimiter that separates the most labels in a header. Without such a header, those with each.
Result<std::vector<std::vector<CsvRow>>> parse_candidate_tables(const std::string& text,
                                                                std::span<const std::string> labels) {
  std::vector<std::vector<CsvRow>> tables;
  size_t max_label_count = 0;
  Status status;
  for (const char delimiter : {',', ';', '\t', '|'}) {
    Result<std::vector<CsvRow>> rows = parse_csv_rows(text, delimiter);
    if (!rows.is_ok()) {
      status = status.is_ok() ? rows.get_error() : status;
      continue;
    }
    size_t label_count = 0;
    for (const CsvRow& row : std::span(*rows).first(std::min(rows->size(), kMaxPreambleRowCount))) {
      label_count = std::max(label_count, row.size() > 1 ? count_named_labels(row, labels) : 0);
    }
    if (label_count > max_label_count) {
      tables.clear();
      max_label_count = label_count;
    }
    if (label_count == max_label_count &&
        std::ranges::any_of(*rows, [](const CsvRow& row) { return row.size() > 1; })) {
      tables.push_back(*std::move(rows));
    }
  }
  TWINFER_RETURN_IF_ERROR(tables.empty() ? status : Status());
  return tables;
}

}  // namespace

Result<ExpectedScores> read_expected_scores(const fs::path& path, const fs::path& scan_directory,
                                            std::span<const std::string> labels, ScoreKind kind) {
  TWINFER_ASSIGN_OR_RETURN(const std::string contents, read_file(path, kMaxFileBytes));
  if (contents.find('\0') != std::string::npos) {
    return make_model_error("the file is UTF-16 or a workbook, not UTF-8 text; save it as 'CSV UTF-8'");
  }
  // Concatenated files have several byte order marks.
  const std::string text = absl::StrReplaceAll(contents, {{"\xef\xbb\xbf", ""}, {"\r\n", "\n"}, {"\r", "\n"}});
  if (const size_t max_row_count = kind == ScoreKind::kTruth ? kMaxTruthRowCount : kMaxRowCount;
      std::cmp_greater(std::ranges::count(text, '\n'), max_row_count)) {
    return make_model_error("the file has more than {} rows", max_row_count);
  }
  TWINFER_ASSIGN_OR_RETURN(const auto scans, imaging::list_scans({scan_directory}));
  TWINFER_ASSIGN_OR_RETURN(const auto tables, parse_candidate_tables(text, labels));
  const ImageFinder finder(path, scan_directory, scans, /*is_strict=*/kind == ScoreKind::kTruth);
  // A number is an image's name only if no other cell is one, since it may be a row index.
  for (const bool allows_numeric_names : {false, true}) {
    // With another delimiter than the file's, no cell is an image's name.
    for (const std::vector<CsvRow>& rows : tables) {
      ScoreTableReader reader(rows, finder, labels, kind, allows_numeric_names);
      if (const std::optional<size_t> named_index = reader.find_named_row()) {
        return reader.read_rows(*named_index);
      }
    }
  }
  return make_model_error(
      "no row has the name of an image and its values, such as 'scan.png,1,0'. An image must be beside the file, or in "
      "the scans' or the working directory{}",
      kind == ScoreKind::kTruth ? ". A path from another machine must end with the image's path relative to the scans' "
                                  "directory, so give the subdirectory that has the images, or only their file names"
                                : "");
}

}  // namespace twinfer::compiler
