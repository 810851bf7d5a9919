// Bounds the memory of the input shares that are on their way from the sockets to the event loop.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

namespace twinfer::server {

// Once half of a shared memory limit is used, a hospital can hold only a few shares, so that it cannot exclude others.
inline bool fits_fair_share(size_t total_bytes, size_t limit_bytes, size_t hospital_share_count) {
  constexpr size_t kGuaranteedShareCount = 4;
  return total_bytes <= limit_bytes / (hospital_share_count < kGuaranteedShareCount ? 1 : 2);
}

// Thread-safe.
class ReceiveBudget : public std::enable_shared_from_this<ReceiveBudget> {
 public:
  explicit ReceiveBudget(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  void set_max_share_bytes(size_t byte_count);
  // Null if the share is larger than the maximum, or does not fit. The reservation ends with the returned object.
  std::shared_ptr<void> reserve_share(const std::string& hospital_name, size_t byte_count);

 private:
  const size_t limit_bytes_;
  std::mutex mutex_;
  size_t max_share_bytes_ = 0;
  size_t reserved_bytes_ = 0;
  std::map<std::string, size_t> share_counts_;  // By hospital.
};

}  // namespace twinfer::server
