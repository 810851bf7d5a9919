#include "client/canary_judge.h"

#include <algorithm>

namespace twinfer::client {

CanaryJudge::CanaryJudge(const CanaryBaseline& baseline, const std::optional<model::Digest>& vendor_result)
    : vendor_result_(vendor_result) {
  for (const PairId pair_id : baseline.pair_ids) {
    results_[pair_id] = {baseline.result};
  }
}

std::optional<CanaryBaseline> CanaryJudge::find_baseline() const {
  CanaryBaseline baseline;
  for (const auto& [pair_id, results] : results_) {
    if (results.size() > 1 || results != results_.begin()->second) {
      return std::nullopt;
    }
    baseline.result = *results.begin();
    baseline.pair_ids.insert(pair_id);
  }
  return results_.size() == 1 && contradicts_vendor(baseline.result) ? std::nullopt : std::optional(baseline);
}

bool CanaryJudge::add_result(PairId pair_id, const model::Digest& result) {
  const bool is_new = (!results_.empty() || contradicts_vendor(result)) &&
                      std::ranges::none_of(results_, [&](const auto& entry) { return entry.second.contains(result); });
  std::set<model::Digest>& results = results_[pair_id];
  return results.size() < 2 && results.insert(result).second && is_new;
}

std::map<PairId, CanaryVerdict> CanaryJudge::judge_pairs(size_t open_canary_count) const {
  // A pair that disagrees with itself has no vote.
  std::map<model::Digest, size_t> vote_counts;
  for (const auto& [pair_id, results] : results_) {
    if (results.size() == 1) {
      ++vote_counts[*results.begin()];
    }
  }
  if (vendor_result_) {
    ++vote_counts[*vendor_result_];
  }
  const auto winner = std::ranges::max_element(vote_counts, {}, [](const auto& entry) { return entry.second; });
  size_t second_count = 0;
  for (auto entry = vote_counts.begin(); entry != vote_counts.end(); ++entry) {
    second_count = entry == winner ? second_count : std::max(second_count, entry->second);
  }
  const bool is_decided =
      !vote_counts.empty() && winner->second >= 2 && winner->second > second_count + open_canary_count;

  std::map<PairId, CanaryVerdict> verdicts;
  for (const auto& [pair_id, results] : results_) {
    if (is_decided && results != std::set{winner->first}) {
      verdicts.emplace(pair_id, CanaryVerdict::kDropped);
    } else if (!is_decided && open_canary_count == 0 && (results.size() > 1 || vote_counts.size() > 1)) {
      verdicts.emplace(pair_id, CanaryVerdict::kMismatch);
    }
  }
  return verdicts;
}

}  // namespace twinfer::client
