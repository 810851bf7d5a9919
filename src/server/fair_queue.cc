#include "server/fair_queue.h"

#include <algorithm>

namespace twinfer::server {

void FairQueue::push_attempt(const std::string& hospital_name, int rank, AttemptId attempt_id) {
  auto queue = std::ranges::find(rotation_, hospital_name, &HospitalQueue::name);
  if (queue == rotation_.end()) {
    queue = rotation_.insert(rotation_.end(), {hospital_name, {}});
  }
  queue->attempts.emplace(rank, attempt_id);
}

void FairQueue::remove_attempt(const std::string& hospital_name, AttemptId attempt_id) {
  const auto queue = std::ranges::find(rotation_, hospital_name, &HospitalQueue::name);
  if (queue == rotation_.end()) {
    return;
  }
  std::erase_if(queue->attempts, [&](const auto& entry) { return entry.second == attempt_id; });
  if (queue->attempts.empty()) {
    rotation_.erase(queue);
  }
}

std::optional<AttemptId> FairQueue::pop_attempt(const std::function<bool(AttemptId)>& is_admissible) {
  for (auto queue = rotation_.begin(); queue != rotation_.end(); ++queue) {
    const auto entry =
        std::ranges::find_if(queue->attempts, [&](const auto& item) { return is_admissible(item.second); });
    if (entry == queue->attempts.end()) {
      continue;
    }
    const AttemptId attempt_id = entry->second;
    queue->attempts.erase(entry);
    if (queue->attempts.empty()) {
      rotation_.erase(queue);
    } else {
      rotation_.splice(rotation_.end(), rotation_, queue);
    }
    return attempt_id;
  }
  return std::nullopt;
}

}  // namespace twinfer::server
