#include "client/placement_tracker.h"

#include <algorithm>

#include "placement/assignment.h"

namespace twinfer::client {

void PlacementTracker::set_placement(const std::string& model_name, std::set<PairId> pair_ids) {
  if (pair_ids.empty()) {
    placements_.erase(model_name);
  } else {
    placements_[model_name].pair_ids = std::move(pair_ids);
  }
}

const PlacementTracker::Placement* PlacementTracker::find_placement(const model::ModelVersion& version) const {
  const auto entry = placements_.find(version.manifest.name);
  return entry == placements_.end() ? nullptr : &entry->second;
}

Duration PlacementTracker::get_target(const model::ModelVersion& version) const {
  Duration target = admission::kDefaultLatencyTarget;
  for (const PairChannel* channel : pool_.get_channels()) {
    target = std::max(target, channel->get_state(version.id).load.value_or(admission::PairLoad()).target);
  }
  return target;
}

bool PlacementTracker::is_host(PairId pair_id, const model::ModelVersion& version) const {
  const Placement* placement = find_placement(version);
  const PairChannel* channel = pool_.find_channel(pair_id);
  return placement == nullptr || placement->pair_ids.contains(pair_id) ||
         (channel != nullptr && channel->has_loaded_version(version.id));
}

bool PlacementTracker::is_eligible(PairId pair_id, const model::ModelVersion& version, Duration wait_time) const {
  if (is_host(pair_id, version) || wait_time >= kUnrestrictedTargetCount * get_target(version)) {
    return true;
  }
  // A slowdown of the whole fleet starts no load.
  const Placement& placement = *find_placement(version);
  return list_overflow_pairs(placement, version, wait_time).contains(pair_id) ||
         (find_substitute_pair(placement, version) == pair_id && !is_slow(pair_id));
}

// A report's own penalty is that of a scan whose idle latency is half of the target, whatever versions it lists.
bool PlacementTracker::is_slow(PairId pair_id) const {
  const PairChannel* channel = pool_.find_channel(pair_id);
  const wire::LoadReport* report = channel == nullptr ? nullptr : channel->find_leader_report();
  return report != nullptr && std::chrono::microseconds(report->penalty_us()) >
                                  admission::kSpareFraction * admission::kDefaultLatencyTarget / 2;
}

std::vector<PairId> PlacementTracker::rank_other_pairs(const Placement& placement,
                                                       const model::ModelVersion& version) const {
  std::map<uint64_t, PairId, std::greater<>> ranking;
  for (const PairId pair_id : pool_.list_pair_ids()) {
    if (!placement.pair_ids.contains(pair_id)) {
      ranking.emplace(placement::compute_affinity(version.manifest.name, pair_id), pair_id);
    }
  }
  std::vector<PairId> pair_ids;
  pair_ids.reserve(ranking.size());
  for (const auto& [affinity, pair_id] : ranking) {
    pair_ids.push_back(pair_id);
  }
  return pair_ids;
}

std::optional<PairId> PlacementTracker::find_substitute_pair(const Placement& placement,
                                                             const model::ModelVersion& version) const {
  if (std::ranges::any_of(placement.pair_ids,
                          [&](PairId pair_id) { return pool_.may_serve(pair_id) && !is_slow(pair_id); })) {
    return std::nullopt;
  }
  const std::vector<PairId> pair_ids = rank_other_pairs(placement, version);
  const auto first = std::ranges::find_if(pair_ids, [this](PairId pair_id) { return pool_.may_serve(pair_id); });
  return first == pair_ids.end() ? std::nullopt : std::optional(*first);
}

// All clients walk the pairs in one order, so that an overload makes one further pair at a time load the version.
std::set<PairId> PlacementTracker::list_overflow_pairs(const Placement& placement, const model::ModelVersion& version,
                                                       Duration wait_time) const {
  // A load costs a pair seconds, so a burst that the model's pairs serve within the target starts none.
  if (wait_time < get_target(version) &&
      std::ranges::any_of(placement.pair_ids, [this](PairId pair_id) { return pool_.may_serve(pair_id); })) {
    return {};
  }
  std::set<PairId> pair_ids;
  for (const PairId pair_id : rank_other_pairs(placement, version)) {
    pair_ids.insert(pair_id);
    const PairChannel* channel = pool_.find_channel(pair_id);
    const auto load = channel == nullptr ? std::nullopt : channel->get_state(version.id).load;
    if (pool_.may_serve(pair_id) && !(load && load->is_profile_current)) {
      break;
    }
  }
  return pair_ids;
}

void PlacementTracker::count_request(const model::ModelVersion& version, Duration wait_time) {
  if (const auto entry = placements_.find(version.manifest.name); entry != placements_.end()) {
    Placement& placement = entry->second;
    placement.use_time = loop_.get_time();
    ++placement.request_count;
    if (placement.overflow_pair_ids.empty()) {
      placement.overflow_pair_ids = list_overflow_pairs(placement, version, wait_time);
    }
    if (placement.request_count == 1) {
      placement.substitute_pair_id = find_substitute_pair(placement, version);
    }
  }
}

std::vector<RequiredChannels> PlacementTracker::take_required_channels() {
  std::vector<RequiredChannels> requirements;
  for (auto& [model_name, placement] : placements_) {
    if (placement.use_time > loop_.get_time() - kUseTimeout) {
      requirements.push_back(
          {placement.pair_ids, admission::get_subset_size(std::exchange(placement.request_count, 0))});
      if (const std::optional<PairId> pair_id = std::exchange(placement.substitute_pair_id, std::nullopt)) {
        placement.overflow_pair_ids.insert(*pair_id);
      }
      requirements.push_back({std::exchange(placement.overflow_pair_ids, {}), SIZE_MAX});
    }
  }
  return requirements;
}

}  // namespace twinfer::client
