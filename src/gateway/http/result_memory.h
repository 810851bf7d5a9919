// Bounds the memory in which HTTP handlers format large results. See journal/bugs/concurrent-reads-exceed-memory.md.
#pragma once

#include <condition_variable>
#include <mutex>

#include "gateway/core/request.h"

namespace twinfer::gateway {

// Thread-safe. It outlives its reservations.
class ResultMemory {
 public:
  using Reservation = std::shared_ptr<void>;

  explicit ResultMemory(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // What formatting `record` takes. Depends on no value of the result, and is 0 for a small or absent one.
  static size_t estimate_bytes(const RequestRecord& record);
  // Waits for its turn, and until `byte_count` fits or nothing else is reserved. 0 does not wait.
  [[nodiscard]] Reservation wait_for_reservation(size_t byte_count);
  // Null if that would wait.
  [[nodiscard]] Reservation try_reserve(size_t byte_count);

 private:
  // These require `mutex_`.
  bool has_room(size_t byte_count) const { return used_bytes_ == 0 || used_bytes_ + byte_count <= limit_bytes_; }
  Reservation add_reservation(size_t byte_count);

  const size_t limit_bytes_;
  std::mutex mutex_;
  std::condition_variable changed_;
  size_t used_bytes_ = 0;
  uint64_t arrival_count_ = 0;  // Of waiters, which are served in this order.
  uint64_t grant_count_ = 0;
};

}  // namespace twinfer::gateway
