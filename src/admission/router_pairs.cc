// The router's choice of a pair and its second attempts. router.cc has the order of the waiting requests.
#include <algorithm>

#include "admission/router.h"

namespace twinfer::admission {
namespace {

// By how much one more scan on each pair would be slower than on the fastest pair when idle. A pair without a current
// profile counts as the fastest, and so does one within the resolution of the reports. A pool that is not full adds a
// little.
std::vector<Duration> compute_costs(const std::vector<PairState>& pairs) {
  std::optional<Duration> min_latency;
  for (const PairState& pair : pairs) {
    if (pair.load && pair.load->is_profile_current) {
      min_latency = std::min(min_latency.value_or(Duration::max()), pair.load->idle_latency);
    }
  }
  std::vector<Duration> costs;
  costs.reserve(pairs.size());
  for (const PairState& pair : pairs) {
    const PairLoad load = pair.load.value_or(PairLoad());
    const Duration excess =
        load.penalty + (load.is_profile_current ? load.idle_latency - *min_latency : Duration::zero());
    costs.push_back(std::max(excess - kReportInterval, Duration::zero()) + load.backlog +
                    from_seconds(load.pool_deficit * to_seconds(kEmptyPoolCost)));
  }
  return costs;
}

}  // namespace

std::optional<size_t> find_costliest_pair(const std::vector<PairState>& pairs,
                                          const std::function<bool(size_t index)>& is_removable, RandomSource& random) {
  const std::vector<Duration> costs = compute_costs(pairs);
  const auto get_rank = [&](size_t index) {
    return std::pair(!is_admitted(decide_admission(pairs[index].load.value_or(PairLoad()), {})), costs[index]);
  };
  std::optional<size_t> costliest;
  // On an idle fleet all pairs tie, and a fixed order would drop the same ones from every client's subset.
  const size_t start_index = static_cast<uint32_t>(random.generate_uint64());
  for (size_t offset = 0; offset < pairs.size(); ++offset) {
    const size_t index = (start_index + offset) % pairs.size();
    if (is_removable(index) && (!costliest || get_rank(index) > get_rank(*costliest))) {
      costliest = index;
    }
  }
  return costliest;
}

std::vector<Router::Candidate> Router::list_candidates(ModelVersionId version_id,
                                                       const std::vector<PairState>& pairs) const {
  const std::vector<Duration> costs = compute_costs(pairs);
  const std::map<PairId, TimePoint>& refusal_times = queues_.at(version_id).refusal_times;
  std::multimap<PairId, TimePoint> acceptance_times;
  for (const RequestKey key : running_keys_) {
    for (const OpenAttempt& attempt : requests_.at(key).attempts) {
      acceptance_times.emplace(attempt.pair_id, attempt.acceptance_time);
    }
  }
  std::vector<Candidate> candidates;
  for (size_t index = 0; index < pairs.size(); ++index) {
    const PairState& pair = pairs[index];
    // A refusal disproves the reports before it.
    if (const auto refusal = refusal_times.find(pair.id);
        refusal != refusal_times.end() && refusal->second >= pair.report_time) {
      continue;
    }
    // Only an attempt shows whether a pair can serve a version that it does not list.
    PairLoad load = pair.load.value_or(PairLoad{.slot_count = 1, .spare_slot_count = 1});
    const Duration base_cost = costs[index] - load.backlog;
    const auto [begin, end] = acceptance_times.equal_range(pair.id);
    load.add_scans(std::count_if(begin, end, [&](const auto& entry) { return entry.second > pair.report_time; }));
    candidates.push_back({pair.id, load, base_cost, pair.load.has_value()});
  }
  return candidates;
}

std::vector<Router::Candidate>& Router::get_candidates(ModelVersionId version_id) {
  const auto [entry, is_new] = candidates_.try_emplace(version_id);
  std::vector<Candidate>& candidates = entry->second;
  if (is_new) {
    candidates = list_candidates(version_id, fleet_.list_pairs(version_id));
    if (!candidates.empty()) {  // Clients break ties differently.
      std::rotate(candidates.begin(), candidates.begin() + ptrdiff_t(random_.generate_uint64() % candidates.size()),
                  candidates.end());
      queues_.at(version_id).reference_load = std::ranges::max(candidates, {}, [](const Candidate& candidate) {
                                                return std::pair(candidate.lists_version, candidate.load.target);
                                              }).load;
    }
  }
  return candidates;
}

Router::Selection Router::select_pair(RequestKey key, const AttemptClass& attempt, Requirement requirement) {
  const Request& request = requests_.at(key);
  const auto get_rank = [](const Candidate& candidate) {
    return std::tuple(!candidate.lists_version, candidate.base_cost + candidate.load.backlog,
                      candidate.load.running_count);
  };
  Selection selection;
  const std::set<PairId> congested_ids = fleet_.list_congested_pairs(is_bulk_upload(request, attempt));
  Duration min_congested_cost = Duration::max();
  for (Candidate& candidate : get_candidates(request.version_id)) {
    if (congested_ids.contains(candidate.id)) {
      if (candidate.lists_version && is_admitted(decide_admission(candidate.load, attempt)) &&
          is_eligible(key, candidate.id) && !fleet_.has_stalled_upload(candidate.id)) {
        min_congested_cost = std::min(min_congested_cost, std::get<Duration>(get_rank(candidate)));
      }
      continue;
    }
    selection.has_capacity |= is_admitted(decide_admission(candidate.load, {.is_bulk = attempt.is_bulk}));
    if ((requirement == Requirement::kNone || is_admitted(decide_admission(candidate.load, attempt))) &&
        (requirement != Requirement::kAdmissionDespitePenalty ||
         (candidate.load.penalty <= candidate.load.get_slack() && count_spare_scans(candidate.load) > 0)) &&
        (selection.candidate == nullptr || get_rank(candidate) < get_rank(*selection.candidate)) &&
        is_eligible(key, candidate.id)) {
      selection.candidate = &candidate;
    }
  }
  // A window usually opens within a round trip, so a live scan waits for it instead of using a much slower pair.
  if (!attempt.is_bulk && selection.candidate != nullptr &&
      std::get<Duration>(get_rank(*selection.candidate)) - kLagLimit > min_congested_cost) {
    selection.candidate = nullptr;
  }
  return selection;
}

// A slowdown of the whole fleet gives every pair a penalty above its slack, and so starts no second attempt.
// A lagging attempt will still finish, so its duplicate takes only spare capacity, and no other scan's bundle.
void Router::start_second_attempts() {
  stalled_keys_.clear();
  for (const RequestKey key : running_keys_) {
    const Request& request = requests_.at(key);
    size_t lagging_count = 0;
    size_t normal_count = 0;
    for (const OpenAttempt& attempt : request.attempts) {
      const AttemptHealth health = fleet_.get_health(key, attempt.pair_id);
      lagging_count += health == AttemptHealth::kLagging ? 1 : 0;
      normal_count += health == AttemptHealth::kNormal ? 1 : 0;
    }
    if (normal_count > 0 || lagging_count > (request.is_bulk ? 0 : 1)) {
      continue;
    }
    const AttemptClass attempt = get_attempt_class(request);
    const auto requirement = lagging_count > 0 ? Requirement::kAdmissionDespitePenalty : Requirement::kAdmission;
    if (Candidate* candidate = select_pair(key, attempt, requirement).candidate) {
      start_attempt(key, *candidate, attempt);
    } else if (lagging_count == 0) {
      stalled_keys_.insert(key);
    }
  }
}

}  // namespace twinfer::admission
