// A gateway's copy of the tombstones, in a file that a restore of the spool leaves as it is. See
// docs/reference/formats.md.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <map>
#include <mutex>
#include <span>
#include <thread>

#include "base/ids.h"
#include "base/result.h"
#include "spool.pb.h"

namespace twinfer::gateway {

using TombstoneKey = std::pair<wire::Tombstone::Kind, std::string>;
using TombstoneMap = std::map<TombstoneKey, wire::Tombstone>;

inline TombstoneKey get_tombstone_key(const wire::Tombstone& tombstone) { return {tombstone.kind(), tombstone.id()}; }
wire::Tombstone create_tombstone(wire::Tombstone::Kind kind, const std::string& id, uint64_t counter = 0);
// `cause` is empty for a request that had ended. That tombstone overrides one with a cause.
wire::Tombstone create_cancellation(RequestId id, const std::string& cause);
// For two of one kind and id: whether `first` equals or overrides `second`.
bool covers_tombstone(const wire::Tombstone& first, const wire::Tombstone& second);
// Whether one of `tombstones` covers it.
bool contains_tombstone(const TombstoneMap& tombstones, const wire::Tombstone& tombstone);
// Returns whether `tombstones` has changed.
bool merge_tombstone(TombstoneMap& tombstones, const wire::Tombstone& tombstone);

// Depends on no environment variable, since the service and its commands must agree. `data_directory` may be empty.
std::filesystem::path get_default_tombstone_file(const std::filesystem::path& config_file,
                                                 const std::filesystem::path& data_directory);

// Empty if `cache_directory` is.
std::filesystem::path get_tombstone_copy_path(const std::filesystem::path& cache_directory);

// kNotFound if the file is missing. Any other error names the remedy.
Result<std::vector<wire::Tombstone>> load_tombstone_file(const std::filesystem::path& path);

// Thread-safe. Each write replaces the file atomically, so a crash tears nothing, and a wrong checksum proves damage.
// A thread of its own writes the file and repeats a failed write, so a stalled volume blocks only those who wait for
// it.
class TombstoneFile {
 public:
  // Each write also replaces the file at `copy_path`, unless that is empty. If this fails, it deletes the stale copy.
  explicit TombstoneFile(std::filesystem::path path, std::filesystem::path copy_path = {})
      : path_(std::move(path)), copy_path_(std::move(copy_path)) {}

  Result<std::vector<wire::Tombstone>> load_tombstones() const;
  // Does not block. The file will have only the tombstones of these calls. Returns the revision that includes them.
  uint64_t add_tombstones(std::span<const wire::Tombstone> tombstones);
  // Returns once the file durably has `revision`, or with an error after a failed write or a timeout.
  Status wait_for_revision(uint64_t revision);
  // The same for a new revision without a change, which shows whether the volume works.
  Status rewrite_file() { return wait_for_revision(add_tombstones({})); }

 private:
  void run_writer(const std::stop_token& stop_token);

  const std::filesystem::path path_;
  const std::filesystem::path copy_path_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::vector<wire::Tombstone> additions_;  // Not yet taken by the writer.
  uint64_t revision_ = 0;
  uint64_t attempted_revision_ = 0;  // Of the last write that has ended, with `write_status_`.
  uint64_t written_revision_ = 0;
  Status write_status_;
  std::optional<std::chrono::steady_clock::time_point> write_start_time_;
  std::jthread writer_{[this](const std::stop_token& stop_token) { run_writer(stop_token); }};
};

}  // namespace twinfer::gateway
