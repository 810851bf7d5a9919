// Bounds the memory of the shares that a server receives from hospitals, or sends to them.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/event_loop.h"

namespace twinfer::server {

// A hospital may hold half of what the others leave, so that slow transfers of large shares never exclude small ones.
// A limit of three times the largest share therefore admits two of them. Hospitals that wait for a first share take
// turns. Thread-safe.
class ReceiveBudget : public std::enable_shared_from_this<ReceiveBudget> {
 public:
  explicit ReceiveBudget(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  void set_max_share_bytes(size_t byte_count);
  // Null if the share is larger than the maximum, or does not fit. The reservation ends with the returned object.
  std::shared_ptr<void> reserve_share(const std::string& hospital_name, size_t byte_count);
  // Ends the turn of each hospital that has not tried again within wire::kMaxTransferDuration. Called periodically.
  void expire_waiters(TimePoint now);
  // Whether a share did not fit within that time, so that its hospital may still be waiting.
  bool has_recent_refusal();

 private:
  struct Waiter {
    std::string hospital_name;
    size_t byte_count = 0;
    TimePoint refusal_time;
  };

  const size_t limit_bytes_;
  std::mutex mutex_;
  size_t max_share_bytes_ = SIZE_MAX;
  size_t reserved_bytes_ = 0;
  std::map<std::string, size_t> hospital_bytes_;
  std::deque<Waiter> waiters_;  // In the order of their first refusals.
  std::optional<TimePoint> refusal_time_;
  TimePoint time_;  // Of the last expire_waiters().
};

}  // namespace twinfer::server
