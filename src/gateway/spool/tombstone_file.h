// A gateway's copy of the tombstones, in a file that a restore of the spool leaves as it is. See
// docs/reference/formats.md.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <span>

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
// Whether `tombstones` has that kind and id, with at least that counter.
bool contains_tombstone(const TombstoneMap& tombstones, const wire::Tombstone& tombstone);
// Returns whether `tombstones` has changed.
bool merge_tombstone(TombstoneMap& tombstones, const wire::Tombstone& tombstone);

// Depends on no environment variable, since the service and its commands must agree. `data_directory` may be empty.
std::filesystem::path get_default_tombstone_file(const std::filesystem::path& config_file,
                                                 const std::filesystem::path& data_directory);
// Whether `error` comes from TombstoneFile::add_tombstones().
bool is_tombstone_write_error(const Error& error);

// Thread-safe. Each write replaces the file atomically, so a crash tears nothing, and a wrong checksum proves damage.
class TombstoneFile {
 public:
  explicit TombstoneFile(std::filesystem::path path) : path_(std::move(path)) {}

  // kNotFound if the file is missing. Any other error names the remedy.
  Result<std::vector<wire::Tombstone>> load_tombstones();
  // Returns once the file durably has `tombstones`. After an error, the next call writes it without them.
  Status add_tombstones(std::span<const wire::Tombstone> tombstones);

 private:
  Status write_file(const TombstoneMap& additions) const;

  const std::filesystem::path path_;
  std::mutex mutex_;
  TombstoneMap tombstones_;
  bool is_current_ = false;  // The file durably has exactly `tombstones_`.
};

}  // namespace twinfer::gateway
