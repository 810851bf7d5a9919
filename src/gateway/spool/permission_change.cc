#include "gateway/spool/permission_change.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/stat.h>

namespace twinfer::gateway {
namespace {

std::string get_clock_file_path(const std::filesystem::path& tombstone_file) {
  return tombstone_file.string() + ".clock";
}

std::filesystem::path get_anchor_path(const SpoolOptions& options) {
  return (options.data_directory / kSpoolFileName).replace_extension(storage::kAnchorExtension);
}

// Absent unless the anchor's mode has changed.
std::optional<struct statx> read_changed_anchor(const SpoolOptions& options) {
  struct statx anchor {};
  const bool is_read = options.database_url.empty() && statx(AT_FDCWD, get_anchor_path(options).c_str(), 0,
                                                             STATX_BASIC_STATS | STATX_BTIME, &anchor) == 0;
  return is_read && (anchor.stx_mode & ACCESSPERMS) != storage::kAnchorMode ? std::optional(anchor) : std::nullopt;
}

}  // namespace

SpoolClockFile::SpoolClockFile(const std::filesystem::path& tombstone_file)
    : file_(get_clock_file_path(tombstone_file)) {}

void SpoolClockFile::store_clock(uint64_t spool_id, uint64_t clock_us) {
  file_.clear();
  file_.seekp(0) << fmt::format("{:020} {:020}\n", spool_id, clock_us) << std::flush;
}

bool have_only_permissions_changed(const SpoolOptions& options, std::string_view stored_identity, uint64_t spool_id,
                                   uint64_t stored_clock_us) {
  const std::optional<struct statx> anchor = read_changed_anchor(options);
  const std::vector<std::string> fields = absl::StrSplit(std::string(stored_identity), absl::ByAnyChar(":."));
  uint64_t inode_number = 0;
  std::pair<int64_t, uint32_t> change_time;
  if (!anchor || fields.size() != 3 || !absl::SimpleAtoi(fields[0], &inode_number) ||
      !absl::SimpleAtoi(fields[1], &change_time.first) || !absl::SimpleAtoi(fields[2], &change_time.second)) {
    return false;
  }
  const auto is_later = [&](const statx_timestamp& time) {
    return std::pair<int64_t, uint32_t>(time.tv_sec, time.tv_nsec) > change_time;
  };
  // A new file can reuse the inode number.
  if (anchor->stx_ino != inode_number || is_later(anchor->stx_mtime) ||
      ((anchor->stx_mask & STATX_BTIME) != 0 && is_later(anchor->stx_btime))) {
    return false;
  }
  uint64_t saved_spool_id = 0;
  uint64_t saved_clock_us = 0;
  std::ifstream file(get_clock_file_path(options.tombstone_file));
  return (file >> saved_spool_id >> saved_clock_us) && saved_spool_id == spool_id && saved_clock_us <= stored_clock_us;
}

bool delete_changed_anchor(const SpoolOptions& options) {
  std::error_code error;
  return read_changed_anchor(options) && std::filesystem::remove(get_anchor_path(options), error);
}

}  // namespace twinfer::gateway
