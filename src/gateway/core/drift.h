// Compares each device's recent scores with its baseline, and finds the devices that have stopped sending. Pure.
// See journal/drift.md.
#pragma once

#include "gateway/core/statistics.h"

namespace twinfer::gateway {

inline constexpr uint32_t kRecentDayCount = 7;

// Of one label, for one model version, device and view.
struct ScoreComparison {
  wire::StatisticsKey key;  // Without a day.
  std::string label;
  // By score bin. The recent counts are of the last `day_count` days, which are those with the strongest evidence.
  std::vector<uint64_t> baseline_counts;
  std::vector<uint64_t> recent_counts;
  uint32_t day_count = kRecentDayCount;
  double distance = 0;      // The largest difference of the two cumulative distributions.
  double max_distance = 1;  // Above it, the distribution is shifted. At least 1 while the scans are too few.

  bool is_shifted() const { return distance > max_distance; }
};

struct SilentDevice {
  std::string device_name;
  uint32_t last_day = 0;
};

// `groups` are in the order of their days. Has each label with a recent score.
std::vector<ScoreComparison> compare_scores(std::span<const wire::StatisticsGroup> groups, uint32_t today);
std::vector<SilentDevice> find_silent_devices(std::span<const wire::StatisticsGroup> groups, uint32_t today);

}  // namespace twinfer::gateway
