// Records who has submitted, read, cancelled or erased which request. It holds no patient identifier and no result.
#pragma once

#include <filesystem>
#include <future>
#include <map>
#include <mutex>

#include "base/worker_pool.h"
#include "gateway/core/request.h"

namespace twinfer::gateway {

struct Caller {
  std::string protocol;
  std::string name;  // A token's name, a certificate's common name, or an AE title.
  std::string address;
  std::string certificate_name;  // Empty without a client certificate.

  auto operator<=>(const Caller&) const = default;  // NOLINT(modernize-use-nullptr): a false positive
};

struct AccessEvent {
  std::string_view action;
  std::vector<RequestId> request_ids;
  std::string_view outcome = "ok";
  std::vector<std::string> exclusion_ids;  // Keyed digests, of an erasure.
  size_t ended_count = 0;                  // Of a cancellation: the first ones of `request_ids` keep their outcomes.
};

// RFC 3339.
std::string format_time(WallTime time);

// Thread-safe.
class AccessLog {
 public:
  // Entries go to the process's log if `path` is empty, cannot be written or stalls. The file is opened for each entry,
  // so it can be rotated at any time. With `is_copied`, they go to both.
  explicit AccessLog(std::filesystem::path path, bool is_copied = false)
      : path_(std::move(path)), is_copied_(is_copied) {}

  Status create_file() const;
  // The entry is on the disk when this returns, if the log has its own file.
  void record_event(const Caller& caller, const AccessEvent& event) const;
  // For a list of results that `caller` polls. Records a read of those that its previous poll did not return.
  void record_listing(const Caller& caller, std::vector<RequestId> request_ids);

 private:
  struct Listing {
    TimePoint time;
    std::vector<RequestId> request_ids;
  };

  // Concurrent lines share a sync. Fails after a timeout, and then at once until that write has ended.
  Status write_line(const std::string& line) const;

  const std::filesystem::path path_;
  const bool is_copied_;
  mutable std::mutex mutex_;
  std::map<Caller, Listing> listings_;
  mutable std::string unwritten_text_;
  mutable std::shared_future<Status> next_write_;  // Of that text.
  mutable std::shared_future<Status> stalled_write_;
  mutable WorkerPool writer_{1};
};

}  // namespace twinfer::gateway
