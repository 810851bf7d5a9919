// Compares the pairs' results for one version's canary. Evaluation is exact, so any two correct results are equal,
// however far apart in time. It sees only their digests. The vendor's result, if known, counts as one more pair's.
#pragma once

#include <map>
#include <set>

#include "client/pair_channel.h"
#include "model/digest.h"

namespace twinfer::client {

enum class CanaryVerdict {
  kMismatch,  // The pair disagrees with itself or with another, and no majority decides.
  kDropped,   // At least two other pairs agree against it, and they are the majority.
};

// The result on which all of these pairs agree.
struct CanaryBaseline {
  model::Digest result{};
  std::set<PairId> pair_ids;
};

class CanaryJudge {
 public:
  CanaryJudge() = default;
  explicit CanaryJudge(const CanaryBaseline& baseline, const std::optional<model::Digest>& vendor_result = {});

  bool has_vendor_result() const { return vendor_result_.has_value(); }

  // Returns whether this is the first result of its kind, and differs from an earlier one or the vendor's.
  bool add_result(PairId pair_id, const model::Digest& result);
  void remove_pair(PairId pair_id) { results_.erase(pair_id); }

  // Empty while all results agree, and while `open_canary_count` further results could change the verdicts.
  std::map<PairId, CanaryVerdict> judge_pairs(size_t open_canary_count) const;
  // Empty if two results differ, or if a single pair's differs from the vendor's.
  std::optional<CanaryBaseline> find_baseline() const;

 private:
  bool contradicts_vendor(const model::Digest& result) const { return vendor_result_.value_or(result) != result; }

  std::optional<model::Digest> vendor_result_;
  // At most two results per pair, which already prove a fault.
  std::map<PairId, std::set<model::Digest>> results_;
};

}  // namespace twinfer::client
