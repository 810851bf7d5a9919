#include "gateway/core/drift.h"

#include <cmath>
#include <numeric>

namespace twinfer::gateway {
namespace {

using BinCounts = std::vector<uint64_t>;

// For one device and view on one day, over all its labels and windows.
constexpr double kFalseFlagProbability = 1e-4;
// With many scans, any change of the patients is significant.
constexpr double kMinShiftDistance = 0.1;
// Live days fill a baseline up to this count.
constexpr uint64_t kBaselineScanCount = 1000;
constexpr uint32_t kSilenceHistoryDayCount = 28;
constexpr uint32_t kMinActiveDayCount = 14;  // Includes two weekends.

uint64_t sum_bins(const BinCounts& counts) { return std::accumulate(counts.begin(), counts.end(), uint64_t{0}); }

void add_bins(const wire::LabelCounts& label, BinCounts& counts) {
  for (size_t index = 0; index < std::min<size_t>(counts.size(), label.score_counts_size()); ++index) {
    counts[index] += label.score_counts(int(index));
  }
}

// The two-sample Kolmogorov-Smirnov test. Binning only lowers the distance, so the bound holds.
void test_distributions(double probability, ScoreComparison& comparison) {
  const auto baseline_count = double(sum_bins(comparison.baseline_counts));
  const auto recent_count = double(sum_bins(comparison.recent_counts));
  if (baseline_count == 0 || recent_count == 0) {
    return;
  }
  double difference = 0;
  for (size_t index = 0; index < kScoreBinCount; ++index) {
    difference += double(comparison.baseline_counts[index]) / baseline_count -
                  double(comparison.recent_counts[index]) / recent_count;
    comparison.distance = std::max(comparison.distance, std::abs(difference));
  }
  comparison.max_distance =
      std::max(kMinShiftDistance, std::sqrt(std::log(2 / probability) / 2 * (1 / baseline_count + 1 / recent_count)));
}

// `groups` have one model version, device and view.
ScoreComparison compare_label(std::span<const wire::StatisticsGroup* const> groups, int label_index, uint32_t today) {
  BinCounts baseline_counts(kScoreBinCount);
  ScoreComparison strongest;
  int label_count = 0;
  for (const bool is_backfill : {true, false}) {
    for (const wire::StatisticsGroup* group : groups) {
      const bool is_needed = is_backfill || (group->key().day() + kRecentDayCount <= today &&
                                             sum_bins(baseline_counts) < kBaselineScanCount);
      if (group->key().is_backfill() == is_backfill && is_needed) {
        add_bins(group->labels(label_index), baseline_counts);
      }
      label_count = group->labels_size();
    }
  }
  // A change today would vanish in a busy device's week, so each shorter window is tested too.
  for (uint32_t day_count = kRecentDayCount; day_count > 0; --day_count) {
    ScoreComparison comparison = {groups[0]->key(), groups[0]->labels(label_index).label(), baseline_counts,
                                  BinCounts(kScoreBinCount), day_count};
    for (const wire::StatisticsGroup* group : groups) {
      if (!group->key().is_backfill() && group->key().day() + day_count > today) {
        add_bins(group->labels(label_index), comparison.recent_counts);
      }
    }
    test_distributions(kFalseFlagProbability / kRecentDayCount / label_count, comparison);
    if (day_count == kRecentDayCount || (comparison.is_shifted() && comparison.distance / comparison.max_distance >
                                                                        strongest.distance / strongest.max_distance)) {
      strongest = std::move(comparison);
    }
  }
  strongest.key.clear_day();
  strongest.key.clear_is_backfill();
  return strongest;
}

}  // namespace

std::vector<ScoreComparison> compare_scores(std::span<const wire::StatisticsGroup> groups, uint32_t today) {
  std::map<std::tuple<std::string, std::string, std::string, std::string, int>,
           std::vector<const wire::StatisticsGroup*>>
      histories;
  for (const wire::StatisticsGroup& group : groups) {
    const wire::StatisticsKey& key = group.key();
    histories[{key.model_name(), key.version_id(), key.device_name(), key.view(), group.labels_size()}].push_back(
        &group);
  }
  std::vector<ScoreComparison> comparisons;
  for (const auto& [key, history] : histories) {
    for (int label_index = 0; label_index < history[0]->labels_size(); ++label_index) {
      if (ScoreComparison comparison = compare_label(history, label_index, today);
          sum_bins(comparison.recent_counts) > 0) {
        comparisons.push_back(std::move(comparison));
      }
    }
  }
  return comparisons;
}

// A device that rests on weekends is silent only once its pause is longer than those.
std::vector<SilentDevice> find_silent_devices(std::span<const wire::StatisticsGroup> groups, uint32_t today) {
  std::map<std::string, std::set<uint32_t>> days_by_device;
  for (const wire::StatisticsGroup& group : groups) {
    if (!group.key().is_backfill()) {
      days_by_device[group.key().device_name()].insert(group.key().day());
    }
  }
  std::vector<SilentDevice> devices;
  for (const auto& [name, days] : days_by_device) {
    const uint32_t last_day = *days.rbegin();
    uint32_t longest_gap = 1;
    for (auto day = days.upper_bound(last_day - kSilenceHistoryDayCount); day != days.end(); ++day) {
      longest_gap = day == days.begin() ? longest_gap : std::max(longest_gap, *day - *std::prev(day));
    }
    if (*days.begin() + kMinActiveDayCount <= last_day && today > last_day + longest_gap &&
        today <= last_day + longest_gap + kSilenceHistoryDayCount) {
      devices.push_back({name, last_day});
    }
  }
  return devices;
}

}  // namespace twinfer::gateway
