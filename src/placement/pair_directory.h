// What one leader knows of the other pairs: when each was last ready, and its memory. The leaders of an operator gossip
// these entries. They carry ages and no times, so no clocks need to agree.
#pragma once

#include <chrono>
#include <map>
#include <optional>

#include "base/event_loop.h"
#include "placement/assignment.h"

namespace twinfer::placement {

class PairDirectory {
 public:
  // Longer than a restart, and than the 11 gossip rounds of 3 s in which an entry reaches 256 leaders.
  static constexpr Duration kFailureTimeout = std::chrono::seconds(90);

  struct Entry {
    TimePoint ready_time;
    size_t memory_bytes = 0;
  };

  // Keeps the later entry.
  void merge_entry(PairId pair_id, const Entry& entry) {
    Entry& known = entries_.try_emplace(pair_id, entry).first->second;
    known = entry.ready_time > known.ready_time ? entry : known;
  }
  void retain_entries(const std::set<PairId>& pair_ids) {
    std::erase_if(entries_, [&](const auto& entry) { return !pair_ids.contains(entry.first); });
  }
  const std::map<PairId, Entry>& get_entries() const { return entries_; }

  // A cut between the regions stops all pairs. So the timeout counts only while the leader's own pair is ready, and no
  // leader returns from a cut believing that it is alone. A pair that had failed before stays so until it is heard of.
  void set_own_readiness(bool is_ready, TimePoint now) {
    observation_time_ = get_observation_time(now);
    own_ready_time_ = is_ready ? own_ready_time_.value_or(now) : std::optional<TimePoint>();
  }
  bool has_failed(PairId pair_id, TimePoint now) const {
    const auto entry = entries_.find(pair_id);
    const std::optional<TimePoint> time = get_observation_time(now);
    return time && (entry == entries_.end() || *time - entry->second.ready_time > kFailureTimeout);
  }

 private:
  // The last time at which the own pair had been ready for the whole timeout.
  std::optional<TimePoint> get_observation_time(TimePoint now) const {
    return now - own_ready_time_.value_or(now) > kFailureTimeout ? now : observation_time_;
  }

  std::map<PairId, Entry> entries_;
  std::optional<TimePoint> own_ready_time_;    // Since when it has been ready.
  std::optional<TimePoint> observation_time_;  // At the last set_own_readiness().
};

}  // namespace twinfer::placement
