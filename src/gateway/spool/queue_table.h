// The table `queues`, which counts the pending requests of each priority, version and sender.
//
// A transaction only appends its changes, so none waits for another. compact_queues() replaces them with their sums.
#pragma once

#include "gateway/spool/transaction.h"

namespace twinfer::gateway {

// The requests of one queue wait in the order of their acceptance.
struct QueueKey {
  uint64_t priority = 0;
  std::string version_id;
  std::string sender;  // A keyed digest.
  // Not stored. For slots, the requests that are older than the latency target are a queue of their own.
  bool is_late = false;

  Priority get_priority() const { return Priority(std::min<uint64_t>(priority, kPriorities.size() - 1)); }
  auto operator<=>(const QueueKey&) const = default;
};

struct Queue {
  QueueKey key;
  uint64_t request_count = 0;  // Including leased ones.
  uint64_t byte_count = 0;
  // No request has a lower event number. So a query skips the deleted index entries that an open snapshot keeps.
  uint64_t min_number = 0;
};

// Selects the rows of `pending` in a Queue, whose key and `min_number` are the first four parameters.
inline constexpr const char* kQueueCondition = "priority = ?1 AND version_id = ?2 AND sender = ?3 AND number >= ?4";

QueueKey get_queue_key(Transaction& transaction, const wire::SpooledRequest& stored);
// `sign` is 1 for a request that enters the queue, and -1 for one that is removed.
void adjust_queue(Transaction& transaction, const QueueKey& key, int64_t sign, uint64_t byte_count,
                  uint64_t event_number);
std::vector<Queue> list_queues(Transaction& transaction);
// The first request of each queue.
std::vector<std::string> list_oldest_ids(Transaction& transaction);
// These two require an exclusive transaction. The second one counts the table `pending` again.
void compact_queues(Transaction& transaction);
void rebuild_queues(Transaction& transaction);

}  // namespace twinfer::gateway
