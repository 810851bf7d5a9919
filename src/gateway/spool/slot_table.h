// Shares a gateway's capacity for running requests among priorities, model versions and senders.
#pragma once

#include <set>

#include "gateway/spool/queue_table.h"

namespace twinfer::gateway {

// Whether a consumer that holds `usage` of a resource may take more. Alone it gets seven eighths, and each further
// consumer seven eighths of the rest, so some is always left for a new one.
inline bool is_within_share(int64_t usage, int64_t free_amount) { return usage < 7 * free_amount; }

class SlotTable {
 public:
  // A pair needs about 16 scans in flight to fill its link. Urgent and live scans count against both of their limits.
  // All together stay within a server's default queue limit for one hospital.
  static constexpr ByPriority<int64_t> kSlotCountPerPair = {46, 38, 18};
  // The part of the first two limits that late requests cannot take. They may wait long for spare capacity.
  static constexpr int64_t kTimelySlotCountPerPair = 18;
  // See set_failing().
  static constexpr int64_t kFailingVersionSlotCount = 4;

  void set_pair_count(size_t pair_count) { pair_count_ = int64_t(pair_count); }
  // The memory for all running requests, and what one request of a version takes of it.
  void set_limit_bytes(int64_t limit_bytes) { limit_bytes_ = limit_bytes; }
  void set_request_bytes(const std::string& version_id, int64_t byte_count) { request_bytes_[version_id] = byte_count; }
  // A failure counts only for the queue's version, priority and lateness, since a backlog may lack spare capacity
  // while new scans are served. A success ends all of the version's.
  void set_failing(const QueueKey& queue, bool is_failing);

  void occupy_slot(const QueueKey& queue) { ++running_counts_[queue]; }
  void release_slot(const QueueKey& queue);
  bool is_empty() const { return running_counts_.empty(); }
  uint64_t get_running_count(const QueueKey& queue) const;
  // Of the queue's timely and late requests together.
  uint64_t get_total_running_count(QueueKey queue) const;

  // The index of the queue that gets the next slot: by priority, then timely before late, then the version and then
  // the sender with the fewest running requests, then the first. Absent if none may have one.
  std::optional<size_t> select_queue(std::span<const QueueKey> queues) const;

 private:
  int64_t get_request_bytes(const QueueKey& queue) const;

  int64_t pair_count_ = 1;
  int64_t limit_bytes_ = int64_t{1} << 50;
  std::map<std::string, int64_t> request_bytes_;  // By version id.
  std::map<QueueKey, int64_t> running_counts_;
  std::map<std::string, std::set<std::pair<Priority, bool>>> failures_;  // By version id.
};

}  // namespace twinfer::gateway
