// Counts of scans by day, model version, device and view, without patient identifiers. See docs/reference/drift.md.
#pragma once

#include <map>
#include <mutex>

#include "gateway/core/request.h"
#include "imaging/eligibility.h"
#include "spool.pb.h"

namespace twinfer::gateway {

// Indexes wire::StatisticsGroup::outcome_counts.
inline constexpr std::array kCountedOutcomeNames = {"scored", "out_of_range", "failed"};
// Of a model's first labels.
inline constexpr size_t kMaxCountedLabelCount = 64;
// The bins of a probability are equally wide in its logit, since a rare finding's scores are nearly all close to 0.
inline constexpr size_t kScoreBinCount = 20;
inline constexpr std::array kTurnaroundEdgesS = {10, 30, 60, 120, 300, 600, 1800, 3600, 14400};

// The lower bounds of all bins but the first.
const std::vector<double>& get_score_edges();
// The same for the mean of a model's input, as a fraction of its range. It has kScoreBinCount equal bins.
std::vector<double> list_brightness_edges();
uint32_t compute_brightness_bin(const model::Manifest& manifest, std::span<const uint32_t> input);
// Days since 1970, in UTC.
uint32_t get_day_number(WallTime time);
ScanSource get_scan_source(const wire::ImageIdentifiers& image);

// Adds the counts of `addition`, which has the same key.
void add_counts(const wire::StatisticsGroup& addition, wire::StatisticsGroup& sum);

// The counts that the spool lacks. Thread-safe, and does not block.
class StatisticsRecorder {
 public:
  void count_outcome(const RequestRecord& record);
  void count_skip(WallTime time, Priority priority, const std::string& model_name, const ScanSource& source,
                  imaging::IneligibilityCause cause);
  // Does nothing without an acquisition time.
  void count_delivery(const RequestRecord& record, WallTime time);
  std::vector<wire::StatisticsGroup> take_groups();

 private:
  void add_group(const wire::StatisticsGroup& group);

  std::mutex mutex_;
  std::map<std::string, wire::StatisticsGroup> groups_;  // By serialized key.
};

}  // namespace twinfer::gateway
