// Which pairs a client connects to and sends scans to, for models that only some pairs keep loaded. See
// docs/internals/placement.md. The placements are single leaders' hints: a wrong one costs time, and never a result.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/pair_pool.h"
#include "model/version.h"

namespace twinfer::client {

class PlacementTracker {
 public:
  // A client stays connected to a model's pairs for this long after its last request.
  static constexpr Duration kUseTimeout = std::chrono::minutes(10);
  // After this many latency targets, a request may go to any pair.
  static constexpr int kUnrestrictedTargetCount = 5;

  PlacementTracker(EventLoop& loop, const PairPool& pool) : loop_(loop), pool_(pool) {}

  // `pair_ids` is empty for a model that is on all pairs.
  void set_placement(const std::string& model_name, std::set<PairId> pair_ids);
  // Whether a scan makes the pair load nothing that it would not load anyway.
  bool is_host(PairId pair_id, const model::ModelVersion& version) const;
  // Whether a request that has waited for `wait_time` may go to the pair.
  bool is_eligible(PairId pair_id, const model::ModelVersion& version, Duration wait_time) const;

  // Call this for each open request, and then take_required_channels().
  void count_request(const model::ModelVersion& version, Duration wait_time);
  std::vector<RequiredChannels> take_required_channels();
  // The highest that a connected pair reports.
  Duration get_target(const model::ModelVersion& version) const;

 private:
  struct Placement {
    std::set<PairId> pair_ids;
    TimePoint use_time = TimePoint::min();
    size_t request_count = 0;
    std::set<PairId> overflow_pair_ids;  // For those requests.
    std::optional<PairId> substitute_pair_id;
  };

  const Placement* find_placement(const model::ModelVersion& version) const;
  // Whether its penalty takes the spare part of the slack. False without a report.
  bool is_slow(PairId pair_id) const;
  // The pairs outside the placement, by descending affinity.
  std::vector<PairId> rank_other_pairs(const Placement& placement, const model::ModelVersion& version) const;
  // The first of those that may serve, while all of the placement's pairs are slow.
  std::optional<PairId> find_substitute_pair(const Placement& placement, const model::ModelVersion& version) const;
  // The pairs outside the placement that a request may use after `wait_time`.
  std::set<PairId> list_overflow_pairs(const Placement& placement, const model::ModelVersion& version,
                                       Duration wait_time) const;

  EventLoop& loop_;
  const PairPool& pool_;
  std::map<std::string, Placement> placements_;  // By model name. Omits the models that are on all pairs.
};

}  // namespace twinfer::client
