#include "cli/study/study_file.h"

#include <csv.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <set>

#include "base/file.h"
#include "model/digest.h"

namespace twinfer::cli {
namespace {

using gateway::format_csv_line;
using gateway::kByteOrderMark;

constexpr const char* kChecksumColumn = "row_checksum";
constexpr size_t kChecksumBytes = 6;
constexpr size_t kMaxFileBytes = size_t{1} << 30;

std::vector<std::string> split_line(std::string_view line) {
  const auto add_value = [](void* data, size_t size, void* values) {
    static_cast<std::vector<std::string>*>(values)->emplace_back(static_cast<const char*>(data), size);
  };
  std::vector<std::string> values;
  csv_parser parser{};
  TWINFER_CHECK(csv_init(&parser, 0) == 0);
  csv_set_space_func(&parser, [](unsigned char) { return 0; });  // Spaces belong to the value.
  csv_parse(&parser, line.data(), line.size(), add_value, nullptr, &values);
  csv_fini(&parser, add_value, nullptr, &values);
  csv_free(&parser);
  values.resize(std::max<size_t>(values.size(), 1));
  return values;
}

// Starts with a letter, so that a spreadsheet never reads it as a number.
std::string compute_checksum(const std::vector<std::string>& values) {
  const model::Digest digest = model::compute_digest({model::view_as_bytes(format_csv_line(values))});
  return fmt::format("c{:02x}", fmt::join(std::span(digest).first(kChecksumBytes), ""));
}

// Whether an interruption may have cut `line`, rather than someone having edited it.
bool is_row_prefix(std::string_view line, size_t column_count) {
  std::vector<std::string> values = split_line(line);
  const std::string checksum = std::move(values.back());
  values.pop_back();
  return values.size() + 1 < column_count ||
         (values.size() + 1 == column_count && compute_checksum(values).starts_with(checksum));
}

Error make_write_error(const std::filesystem::path& path) {
  return make_error(ErrorCode::kIoFailure, "cannot write {}: {}", path.string(),
                    std::generic_category().message(errno));
}

}  // namespace

Result<StudyFile> StudyFile::open_file(const std::filesystem::path& path) {
  StudyFile study;
  study.path_ = path;
  TWINFER_RETURN_IF_ERROR(study.lock_file());
  TWINFER_ASSIGN_OR_RETURN(const std::string contents, read_file(path, kMaxFileBytes));
  if (contents.find_first_of("\r\n") == std::string::npos) {
    study.incomplete_header_ = contents.substr(0, contents.find_last_not_of('\0') + 1);
  } else {
    TWINFER_RETURN_IF_ERROR(study.parse_lines(contents));
  }
  return study;
}

Status StudyFile::lock_file() {
  const int descriptor = open(path_.c_str(), O_RDWR | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
  file_.reset(descriptor < 0 ? nullptr : fdopen(descriptor, "a"));
  if (file_ == nullptr) {
    return make_write_error(path_);
  }
  if (flock(descriptor, LOCK_EX | LOCK_NB) != 0) {
    return errno == EWOULDBLOCK
               ? make_error(ErrorCode::kFailedPrecondition, "another study is writing {}", path_.string())
               : make_write_error(path_);
  }
  return {};
}

Status StudyFile::parse_lines(std::string_view contents) {
  intact_byte_count_ = contents.size();
  std::string_view rest = contents.substr(contents.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  for (size_t line_number = 1; !rest.empty(); ++line_number) {
    const std::string_view line = rest.substr(0, rest.find_first_of("\r\n"));
    const bool has_line_end = line.size() < rest.size();
    rest.remove_prefix(line.size());
    rest.remove_prefix(rest.starts_with("\r\n") ? 2 : size_t{has_line_end});
    if (line.find_first_not_of(", \"") == std::string_view::npos && has_line_end) {
      continue;
    }
    if (columns_.empty()) {
      columns_ = split_line(line);
      if (columns_.back() != kChecksumColumn) {
        return make_change_error(fmt::format("line {} is not a study's comma-separated header", line_number));
      }
    } else if (!parse_row(split_line(line))) {
      // A power loss may also leave zeros in the last line.
      const bool is_incomplete =
          line.find('\0') != std::string_view::npos || (!has_line_end && is_row_prefix(line, columns_.size()));
      if (!rest.empty() || !is_incomplete) {
        return make_change_error(fmt::format("line {} does not match its {}", line_number, kChecksumColumn));
      }
      intact_byte_count_ = size_t(line.data() - contents.data());
    }
  }
  lacks_line_end_ = !columns_.empty() && contents[intact_byte_count_ - 1] != '\n';
  return {};
}

bool StudyFile::parse_row(std::vector<std::string> values) {
  const std::string checksum = std::move(values.back());
  values.pop_back();
  if (values.size() + 1 != columns_.size() || checksum != compute_checksum(values)) {
    return false;
  }
  StudyRow& row = rows_.emplace_back();
  for (size_t index = 0; index < values.size(); ++index) {
    row[columns_[index]] = std::move(values[index]);
  }
  return true;
}

Error StudyFile::make_change_error(std::string_view problem) const {
  return make_error(ErrorCode::kFailedPrecondition,
                    "cannot resume {}: {}. A spreadsheet that saves the file can change its separators, numbers and "
                    "identifiers. Name a new --output: the gateway evaluates no scan again whose result it still has",
                    path_.string(), problem);
}

Status StudyFile::start_appending(std::vector<std::string> columns) {
  columns.emplace_back(kChecksumColumn);
  const std::string header = std::string(kByteOrderMark) + format_csv_line(columns);
  const bool is_new = columns_.empty();
  if (is_new ? !header.starts_with(incomplete_header_) : columns != columns_) {
    return make_change_error("its header differs from this model version's");
  }
  columns_ = std::move(columns);
  // The file may have existed with another mode. A file system without modes refuses the call.
  fchmod(fileno(file_.get()), 0600);
  if (ftruncate(fileno(file_.get()), is_new ? 0 : off_t(intact_byte_count_)) != 0) {
    return make_write_error(path_);
  }
  TWINFER_RETURN_IF_ERROR(append_text(is_new ? header : lacks_line_end_ ? "\n" : ""));
  return sync_directory(std::filesystem::absolute(path_).parent_path());
}

std::string StudyFile::format_row(StudyRow row) const {
  std::vector<std::string> values;
  std::transform(columns_.begin(), columns_.end() - 1, std::back_inserter(values),
                 [&](const std::string& column) { return row[column]; });
  values.push_back(compute_checksum(values));
  return format_csv_line(values);
}

Status StudyFile::append_row(StudyRow row) { return append_text(format_row(std::move(row))); }

Status StudyFile::remove_superseded_rows(std::string_view prefix) {
  TWINFER_ASSIGN_OR_RETURN(const std::string contents, read_file(path_, kMaxFileBytes));
  StudyFile current;
  current.path_ = path_;
  TWINFER_RETURN_IF_ERROR(current.parse_lines(contents));
  std::set<std::string> scans;
  std::vector<StudyRow> rows;
  for (auto row = current.rows_.rbegin(); row != current.rows_.rend(); ++row) {
    if (const std::string& scan = row->at("scan"); !scan.starts_with(prefix) || scans.insert(scan).second) {
      rows.push_back(std::move(*row));
    }
  }
  std::ranges::reverse(rows);
  return rows.size() < current.rows_.size() ? replace_rows(std::move(rows)) : Status();
}

Status StudyFile::replace_rows(std::vector<StudyRow> rows) {
  rows_ = std::move(rows);
  std::string contents = std::string(kByteOrderMark) + format_csv_line(columns_);
  for (const StudyRow& row : rows_) {
    contents += format_row(row);
  }
  std::error_code error;
  const std::filesystem::path target_path = std::filesystem::canonical(path_, error);
  TWINFER_RETURN_IF_ERROR(write_file_durably(error ? path_ : target_path, contents));
  replaced_file_ = std::move(file_);
  return lock_file();
}

Status StudyFile::append_text(std::string_view text) {
  // After a failure the last line may be cut, so nothing may follow it.
  FILE* file = file_.get();
  if (std::ferror(file) != 0 || std::fwrite(text.data(), 1, text.size(), file) != text.size() ||
      std::fflush(file) != 0 || fdatasync(fileno(file)) != 0) {
    return make_write_error(path_);
  }
  return {};
}

}  // namespace twinfer::cli
