#include "storage/sqlite_log.h"

#include <endian.h>
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <memory>
#include <vector>

#include "base/file.h"

namespace twinfer::storage {
namespace {

constexpr size_t kLogHeaderBytes = 32;
constexpr size_t kFrameHeaderBytes = 24;
// Both headers end with the salt and then the checksum.
constexpr size_t kSaltBytes = 8;
constexpr size_t kChecksumBytes = 8;
constexpr std::string_view kInvalidFileMagic = "damaged log";

using LogChecksum = std::array<uint32_t, 2>;

struct LogFrame {
  uint32_t page_number = 0;  // 0 if the frame is damaged.
  std::string_view page;
};

struct ParsedLog {
  std::vector<LogFrame> frames;  // Up to the last commit.
  bool is_damaged = false;
};

uint32_t load_word(std::string_view bytes, size_t offset) {
  uint32_t word = 0;
  std::memcpy(&word, &bytes[offset], sizeof(word));
  return word;
}

LogChecksum extend_checksum(LogChecksum checksum, std::string_view bytes) {
  for (size_t offset = 0; offset < bytes.size(); offset += kChecksumBytes) {
    checksum[0] += load_word(bytes, offset) + checksum[1];
    checksum[1] += load_word(bytes, offset + 4) + checksum[0];
  }
  return checksum;
}

LogChecksum get_stored_checksum(std::string_view header) {
  return {be32toh(load_word(header, header.size() - kChecksumBytes)), be32toh(load_word(header, header.size() - 4))};
}

std::string_view get_salt(std::string_view header) {
  return header.substr(header.size() - kChecksumBytes - kSaltBytes, kSaltBytes);
}

// Each checksum continues the stored one before it, so the frames after a damaged one can still be verified. SQLite
// continues from a commit frame only after its sync, so such a frame proves that all earlier ones were once intact.
ParsedLog parse_log(std::string_view contents, size_t page_bytes) {
  const size_t frame_bytes = kFrameHeaderBytes + page_bytes;
  if (contents.size() < kLogHeaderBytes + frame_bytes) {
    return {};
  }
  std::string_view previous_header = contents.substr(0, kLogHeaderBytes);
  contents.remove_prefix(kLogHeaderBytes);
  bool is_prefix_intact = extend_checksum({}, previous_header.substr(0, kLogHeaderBytes - kChecksumBytes)) ==
                          get_stored_checksum(previous_header);
  const std::string_view salt = get_salt(is_prefix_intact ? previous_header : contents.substr(0, kFrameHeaderBytes));
  ParsedLog log;
  size_t committed_count = 0;
  for (bool follows_commit = false; contents.size() >= frame_bytes; contents.remove_prefix(frame_bytes)) {
    const std::string_view header = contents.substr(0, kFrameHeaderBytes);
    const std::string_view page = contents.substr(kFrameHeaderBytes, page_bytes);
    const LogChecksum checksum = extend_checksum(get_stored_checksum(previous_header), header.substr(0, 8));
    const bool is_intact = get_salt(header) == salt && extend_checksum(checksum, page) == get_stored_checksum(header);
    const bool is_commit = load_word(header, 4) != 0;
    log.frames.push_back({is_intact ? be32toh(load_word(header, 0)) : 0, page});
    log.is_damaged |= is_intact && follows_commit && !is_prefix_intact;
    is_prefix_intact &= is_intact;
    if (is_prefix_intact || (is_intact && log.is_damaged)) {
      committed_count = is_commit ? log.frames.size() : follows_commit ? log.frames.size() - 1 : committed_count;
    }
    follows_commit = is_commit;
    previous_header = header;
  }
  log.frames.resize(committed_count);
  return log;
}

std::string get_log_path(const std::filesystem::path& path) { return path.string() + "-wal"; }

Result<std::string> read_log(const std::filesystem::path& path) {
  std::error_code error;
  return std::filesystem::exists(get_log_path(path), error) ? read_file(get_log_path(path), SIZE_MAX) : std::string();
}

// The page of a damaged frame is appended to the file, since its number may be wrong.
bool write_frames(int descriptor, const ParsedLog& log) {
  const auto write_bytes = [&](std::string_view bytes, off_t offset) {
    return pwrite(descriptor, bytes.data(), bytes.size(), offset) == std::ssize(bytes);
  };
  bool is_written = true;
  for (const auto& [page_number, page] : log.frames) {
    is_written = is_written && (page_number == 0 || write_bytes(page, off_t((page_number - 1) * page.size())));
  }
  for (const auto& [page_number, page] : log.frames) {
    is_written = is_written && (page_number != 0 || write_bytes(page, lseek(descriptor, 0, SEEK_END)));
  }
  return is_written && (!log.is_damaged || write_bytes(kInvalidFileMagic, 0)) && fsync(descriptor) == 0;
}

}  // namespace

Status check_write_ahead_log(const std::filesystem::path& path, size_t page_bytes) {
  TWINFER_ASSIGN_OR_RETURN(const std::string contents, read_log(path));
  const ParsedLog log = parse_log(contents, page_bytes);
  if (log.is_damaged) {
    return Error{ErrorCode::kDataLoss, "the write-ahead log is damaged"};
  }
  // SQLite would take the file for a new database, and delete the log.
  if (std::error_code error; !log.frames.empty() && std::filesystem::file_size(path, error) < page_bytes) {
    return Error{ErrorCode::kDataLoss, "the file is empty, but its write-ahead log has commits"};
  }
  return {};
}

Status visit_logged_pages(const std::filesystem::path& path, size_t page_bytes,
                          const std::function<bool(uint32_t, std::string_view)>& visit_page) {
  TWINFER_ASSIGN_OR_RETURN(const std::string contents, read_log(path));
  const ParsedLog log = parse_log(contents, page_bytes);
  for (const auto& [page_number, page] : log.frames) {
    if (log.is_damaged || !visit_page(page_number, page)) {
      break;
    }
  }
  return {};
}

Status apply_write_ahead_log(const std::filesystem::path& path, size_t page_bytes) {
  const auto make_system_error = [](std::string_view action) {
    return make_error(ErrorCode::kIoFailure, "cannot {}: {}", action, std::generic_category().message(errno));
  };
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen(path.c_str(), "r+e"), std::fclose);
  if (file == nullptr) {
    return make_system_error("open the file");
  }
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (fcntl(fileno(file.get()), F_OFD_SETLK, &lock) != 0) {
    return make_system_error("use a file that another process has locked");
  }
  TWINFER_ASSIGN_OR_RETURN(const std::string contents, read_log(path));
  if (!contents.empty() &&
      (!write_frames(fileno(file.get()), parse_log(contents, page_bytes)) || unlink(get_log_path(path).c_str()) != 0)) {
    return make_system_error("apply the write-ahead log");
  }
  return sync_directory(path.parent_path());
}

}  // namespace twinfer::storage
