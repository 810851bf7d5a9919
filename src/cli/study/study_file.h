// The CSV file of a validation study, which is also its only state.
//
// A row is one line, and ends with a checksum of its values. So a row that a spreadsheet has rounded or reformatted is
// never taken for a result.
#pragma once

#include <algorithm>
#include <filesystem>
#include <map>
#include <memory>
#include <vector>

#include "base/result.h"
#include "gateway/core/csv_text.h"

namespace twinfer::cli {

using StudyRow = std::map<std::string, std::string>;  // By column. An absent value is empty.

using gateway::format_text_cell;

// Not thread-safe.
class StudyFile {
 public:
  // Creates the file if it is absent, locks it, and checks its rows. Changes no existing file.
  static Result<StudyFile> open_file(const std::filesystem::path& path);

  // Those that the file had when it was opened, or those of replace_rows().
  const std::vector<StudyRow>& get_rows() const { return rows_; }
  // Whether the file has a header without `column`.
  bool lacks_column(const std::string& column) const {
    return !columns_.empty() && std::ranges::count(columns_, column) == 0;
  }
  // Writes the header or checks it, and removes a last line that an interruption has cut.
  Status start_appending(std::vector<std::string> columns);
  // The row is durable after a success. Its values have no line break.
  Status append_row(StudyRow row);
  // Keeps only the last row of each `scan` that starts with `prefix`, including the appended rows. Requires
  // start_appending().
  Status remove_superseded_rows(std::string_view prefix);
  // Replaces the file atomically. Requires start_appending().
  Status replace_rows(std::vector<StudyRow> rows);

 private:
  using FilePointer = std::unique_ptr<FILE, int (*)(FILE*)>;

  Status lock_file();
  std::string format_row(StudyRow row) const;
  Status parse_lines(std::string_view contents);
  bool parse_row(std::vector<std::string> values);
  Error make_change_error(std::string_view problem) const;
  Status append_text(std::string_view text);

  std::filesystem::path path_;
  FilePointer file_{nullptr, std::fclose};
  // Stays locked, since another study may have opened it before replace_rows().
  FilePointer replaced_file_{nullptr, std::fclose};
  std::vector<std::string> columns_;
  std::vector<StudyRow> rows_;
  size_t intact_byte_count_ = 0;
  bool lacks_line_end_ = false;
  std::string incomplete_header_;
};

}  // namespace twinfer::cli
