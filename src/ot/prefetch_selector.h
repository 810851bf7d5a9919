// Selects the cache into which the LPN code prefetches its table, by timing both. The faster one depends on the
// processor, and both give the same bits. See journal/prefetch-level.md.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>

namespace twinfer::ot {

enum class PrefetchLevel { kL1, kL2 };

// For one thread's sequence of groups. Each period compares one group at each level, and the recent majority wins.
class PrefetchSelector {
 public:
  static constexpr size_t kPeriodGroupCount = 512;

  // For the next group.
  PrefetchLevel get_level() const {
    return (l2_vote_count_ >= 0) != is_trial() ? PrefetchLevel::kL2 : PrefetchLevel::kL1;
  }

  // Follows each group.
  void record_duration(std::chrono::nanoseconds duration) {
    if (group_index_ == kReferenceIndex) {
      reference_duration_ = duration;
    } else if (group_index_ == kPeriodGroupCount - 1) {
      const bool is_l2_faster = (duration < reference_duration_) == (get_level() == PrefetchLevel::kL2);
      l2_vote_count_ = std::clamp(l2_vote_count_ + (is_l2_faster ? 1 : -1), -kMaxVoteCount, kMaxVoteCount);
    }
    group_index_ = (group_index_ + 1) % kPeriodGroupCount;
  }

 private:
  // The two groups after it use the other level. The first of them loads that level's code, and is not compared.
  static constexpr size_t kReferenceIndex = kPeriodGroupCount - 3;
  // An interrupt or a preemption falsifies single votes.
  static constexpr int kMaxVoteCount = 8;

  bool is_trial() const { return group_index_ > kReferenceIndex; }

  size_t group_index_ = 0;
  std::chrono::nanoseconds reference_duration_{};
  int l2_vote_count_ = 0;  // Less the votes for kL1.
};

}  // namespace twinfer::ot
