#include "gateway/evaluation/pair_update_cache.h"

#include <spdlog/spdlog.h>

#include "base/file.h"

namespace twinfer::gateway {
namespace {

// Empty without a directory.
std::filesystem::path get_cached_update_path() {
  const std::filesystem::path directory = get_cache_directory();
  return directory.empty() ? "" : directory / "pairs.update";
}

}  // namespace

std::filesystem::path get_cache_directory() {
  const char* directory = std::getenv("CACHE_DIRECTORY");
  return directory == nullptr ? "" : directory;
}

void PairUpdateCache::apply_cached_update(config::ClusterOwner& cluster_owner) {
  if (const Result<std::string> update = read_file(get_cached_update_path(), config::kMaxPairUpdateBytes);
      update.is_ok()) {
    std::ignore = cluster_owner.apply_pair_update(*update);
  }
}

void PairUpdateCache::store_new_update(Executor& disk_executor, EventLoop& loop) {
  const config::PairUpdate& update = cluster_owner_.get_cluster().pair_update;
  if (is_storing_ || !update.validity.is_ok() || update.signed_update == stored_update_) {
    return;
  }
  stored_update_ = update.signed_update;
  is_storing_ = true;
  run_in_background(
      disk_executor, 0, loop,
      [path = get_cached_update_path(), contents = stored_update_] {
        return path.empty() ? Status() : write_file_durably(path, contents);
      },
      lifetime_.bind_callback([this](const Status& status) {
        is_storing_ = false;
        if (!status.is_ok()) {
          spdlog::warn("cannot keep a copy of the pair update: {}", status.get_error().message);
        }
      }));
}

}  // namespace twinfer::gateway
