// A copy of the pair update outside the spool. If every pair has been replaced since a backup, no server can give the
// update to the restored spool. The copy is in systemd's $CACHE_DIRECTORY, and there is none without that variable.
#pragma once

#include <filesystem>

#include "base/event_loop.h"
#include "config/pair_update.h"

namespace twinfer::gateway {

// $CACHE_DIRECTORY, which a restore of the spool leaves as it is. Empty without that variable.
std::filesystem::path get_cache_directory();

// Used on the event loop's thread. `cluster_owner` outlives it.
class PairUpdateCache {
 public:
  explicit PairUpdateCache(const config::ClusterOwner& cluster_owner) : cluster_owner_(cluster_owner) {}

  // Has no effect unless the copy is valid for the cluster, and newer than its present update.
  static void apply_cached_update(config::ClusterOwner& cluster_owner);
  // Does not block.
  void store_new_update(Executor& disk_executor, EventLoop& loop);

 private:
  const config::ClusterOwner& cluster_owner_;
  std::string stored_update_;
  bool is_storing_ = false;
  Lifetime lifetime_;
};

}  // namespace twinfer::gateway
