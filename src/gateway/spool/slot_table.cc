#include "gateway/spool/slot_table.h"

namespace twinfer::gateway {

void SlotTable::set_failing(const QueueKey& queue, bool is_failing) {
  if (is_failing) {
    failures_[queue.version_id].emplace(queue.get_priority(), queue.is_late);
  } else {
    failures_.erase(queue.version_id);
  }
}

void SlotTable::release_slot(const QueueKey& queue) {
  if (--running_counts_.at(queue) == 0) {
    running_counts_.erase(queue);
  }
}

uint64_t SlotTable::get_running_count(const QueueKey& queue) const {
  const auto position = running_counts_.find(queue);
  return position == running_counts_.end() ? 0 : position->second;
}

uint64_t SlotTable::get_total_running_count(QueueKey queue) const {
  const uint64_t count = get_running_count(queue);
  queue.is_late = !queue.is_late;
  return count + get_running_count(queue);
}

int64_t SlotTable::get_request_bytes(const QueueKey& queue) const {
  const auto position = request_bytes_.find(queue.version_id);
  return position == request_bytes_.end() ? 0 : position->second;
}

std::optional<size_t> SlotTable::select_queue(std::span<const QueueKey> queues) const {
  using Consumer = std::tuple<Priority, bool, std::string_view>;
  int64_t late_count = 0;
  int64_t used_bytes = 0;
  ByPriority<int64_t> priority_counts{};
  std::map<Consumer, int64_t> version_counts;
  std::map<Consumer, int64_t> sender_counts;
  for (const auto& [queue, count] : running_counts_) {
    priority_counts[size_t(queue.get_priority())] += count;
    used_bytes += count * get_request_bytes(queue);
    late_count += queue.is_late ? count : 0;
    version_counts[{queue.get_priority(), queue.is_late, queue.version_id}] += count;
    sender_counts[{queue.get_priority(), queue.is_late, queue.sender}] += count;
  }
  const int64_t foreground_count =
      priority_counts[size_t(Priority::kUrgent)] + priority_counts[size_t(Priority::kLive)];

  std::optional<size_t> best_index;
  std::tuple<Priority, bool, int64_t, int64_t> best_rank;
  for (size_t index = 0; index < queues.size(); ++index) {
    const QueueKey& queue = queues[index];
    const Priority priority = queue.get_priority();
    const int64_t version_count = version_counts[{priority, queue.is_late, queue.version_id}];
    const int64_t sender_count = sender_counts[{priority, queue.is_late, queue.sender}];
    const int64_t used_count = priority == Priority::kBackfill ? priority_counts[size_t(priority)] : foreground_count;
    const int64_t reserved_count =
        queue.is_late ? std::max<int64_t>(kTimelySlotCountPerPair * pair_count_ - (foreground_count - late_count), 0)
                      : 0;
    const int64_t free_count = kSlotCountPerPair[size_t(priority)] * pair_count_ - used_count - reserved_count;
    // A version without a running request always gets a slot, and a queue without one gets any free slot.
    const bool is_allowed = version_count == 0 || (get_running_count(queue) == 0 && free_count > 0) ||
                            is_within_share(std::max(version_count, sender_count), free_count);
    // Late and backfill requests may wait long for spare capacity, so they leave half of the memory to the others.
    const int64_t limit_bytes = queue.is_late || priority == Priority::kBackfill ? limit_bytes_ / 2 : limit_bytes_;
    const int64_t request_bytes = get_request_bytes(queue);
    const bool has_memory =
        version_count == 0 || is_within_share(version_count * request_bytes, limit_bytes - used_bytes - request_bytes);
    const auto failures = failures_.find(queue.version_id);
    const bool is_throttled = failures != failures_.end() && failures->second.contains({priority, queue.is_late}) &&
                              version_count >= kFailingVersionSlotCount;
    const std::tuple rank = {priority, queue.is_late, version_count, sender_count};
    if (is_allowed && has_memory && !is_throttled && (!best_index || rank < best_rank)) {
      best_index = index;
      best_rank = rank;
    }
  }
  return best_index;
}

}  // namespace twinfer::gateway
