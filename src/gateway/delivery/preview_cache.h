// The reports of one image's models have equal previews, and are sent at about the same time.
#pragma once

#include <algorithm>
#include <deque>
#include <future>
#include <mutex>

#include "imaging/overlay/preview.h"

namespace twinfer::gateway {

// Decodes equal previews once. Thread-safe.
class PreviewCache {
 public:
  static constexpr size_t kMaxEntryCount = 16;

  // `encoded` is from the spool. The result is ready, or another thread is computing it.
  std::shared_future<Result<imaging::Preview>> decode_preview(const std::string& encoded) {
    std::unique_lock lock(mutex_);
    if (const auto entry = std::ranges::find(entries_, encoded, &Entry::first); entry != entries_.end()) {
      return entry->second;
    }
    if (entries_.size() == kMaxEntryCount) {
      entries_.pop_front();
    }
    std::promise<Result<imaging::Preview>> promise;
    auto preview = entries_.emplace_back(encoded, promise.get_future()).second;
    lock.unlock();
    promise.set_value(imaging::decode_preview(encoded, imaging::find_stored_coding(encoded)));
    return preview;
  }

  // Call it periodically, so that no patient's pixels stay in memory.
  void clear_entries() {
    const std::lock_guard lock(mutex_);
    entries_.clear();
  }

 private:
  using Entry = std::pair<std::string, std::shared_future<Result<imaging::Preview>>>;

  std::mutex mutex_;
  std::deque<Entry> entries_;  // Oldest first.
};

}  // namespace twinfer::gateway
