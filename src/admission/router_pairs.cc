// The router's choice of a pair and its second attempts. router.cc has the order of the waiting requests.
#include <algorithm>

#include "admission/router.h"

namespace twinfer::admission {
namespace {

// By how much one more scan on each pair would be slower than on the fastest pair when idle. A pair without a current
// profile counts as the fastest, and so does one within the resolution of the reports. An empty pool adds as much as
// the backlog that bulk scans may cause, so that a pair's part of the scans falls to its rate of generation long before
// that (journal/falling-pools.md).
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
                    from_seconds(load.pool_deficit * to_seconds(load.get_spare_backlog())));
  }
  return costs;
}

// A stopped leader cannot report its delay, so the time by which its report is overdue counts as such.
std::vector<PairState> add_silence(std::vector<PairState> pairs, TimePoint now) {
  for (PairState& pair : pairs) {
    const Duration silence = now - pair.report_time - kReportInterval - kMinPingInterval;
    if (pair.load && silence > Duration::zero()) {
      const double ratio = to_seconds(std::min(silence, kLagLimit)) / to_seconds(kDelayAveragingTimes.front());
      pair.load->delay_ratio += ratio;
      pair.load->penalty += from_seconds(ratio * to_seconds(pair.load->idle_latency));
    }
  }
  return pairs;
}

// Of a scan that needs `idle_time` without a penalty, if the pair's delay ratio rises by `added_ratio`. One report
// interval is for the shares' way to the pair and back.
Duration estimate_latency(const PairLoad& load, Duration idle_time, double added_ratio) {
  const double fraction = std::min(to_seconds(idle_time) / to_seconds(std::max(load.idle_latency, Duration(1))), 1.0);
  return idle_time + kReportInterval +
         from_seconds(fraction * (to_seconds(load.penalty) + added_ratio * to_seconds(load.idle_latency)));
}

// A hedge must be timely also at the top of a noisy pair's variation. A pool that is refilled at full speed has no
// bundle for it.
bool can_hedge(const PairLoad& load, Duration max_latency) {
  const double variation = (kDelayVariationFactor - 1) * std::max(load.delay_ratio - kMinDelayRatio, 0.0);
  return estimate_latency(load, load.idle_latency + load.backlog, variation) <= max_latency &&
         load.pool_deficit <= kRefillFraction;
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
    candidates.push_back({pair.id, load, base_cost, pair.load.has_value(), pair.report_time});
  }
  return candidates;
}

std::vector<Router::Candidate>& Router::get_candidates(ModelVersionId version_id) {
  const auto [entry, is_new] = candidates_.try_emplace(version_id);
  std::vector<Candidate>& candidates = entry->second;
  if (is_new) {
    candidates = list_candidates(version_id, add_silence(fleet_.list_pairs(version_id), routing_time_));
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

Router::Selection Router::select_pair(RequestKey key, const AttemptClass& attempt, Requirement requirement,
                                      std::optional<Duration> hedge_latency) {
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
        (!hedge_latency || can_hedge(candidate.load, *hedge_latency)) &&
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

Duration Router::estimate_remaining_time(RequestKey key, const OpenAttempt& attempt) {
  const std::vector<Candidate>& candidates = get_candidates(requests_.at(key).version_id);
  const auto pair = std::ranges::find(candidates, attempt.pair_id, &Candidate::id);
  if (pair == candidates.end() || !pair->lists_version) {
    return Duration::zero();
  }
  Duration idle_time = pair->load.idle_latency + pair->load.backlog - pair->load.scan_time;
  if (const std::optional<Duration> reported_time = fleet_.find_remaining_time(key, attempt.pair_id)) {
    idle_time = *reported_time - std::min({routing_time_ - pair->report_time, kReportInterval, *reported_time});
  } else if (attempt.acceptance_time <= pair->report_time) {
    return Duration::zero();
  }
  // A delay that the best pair's noise does not explain may be the start of a much longer one.
  double best_ratio = pair->load.delay_ratio;
  for (const Candidate& candidate : candidates) {
    best_ratio = candidate.lists_version ? std::min(best_ratio, candidate.load.delay_ratio) : best_ratio;
  }
  const double unusual_ratio = pair->load.delay_ratio - kDelayVariationFactor * std::max(best_ratio, kMinDelayRatio);
  // While a hedge would have slack, the client can wait and see whether the delay lasts.
  const double slack_s = to_seconds(std::max(pair->load.target - pair->load.idle_latency, kReportInterval));
  const double urgency = std::min(to_seconds(routing_time_ - requests_.at(key).start_time) / slack_s, 1.0);
  return estimate_latency(pair->load, idle_time, kDelayRiskFactor * urgency * urgency * std::max(unusual_ratio, 0.0));
}

std::optional<Duration> Router::find_hedge_latency(RequestKey key) {
  const Request& request = requests_.at(key);
  const Duration age = routing_time_ - request.start_time;
  if (request.is_bulk || age >= queues_.at(request.version_id).reference_load.target) {
    return std::nullopt;
  }
  Duration remaining_time = Duration::max();
  for (const OpenAttempt& attempt : request.attempts) {
    if (fleet_.get_health(key, attempt.pair_id) == AttemptHealth::kNormal) {
      remaining_time = std::min(remaining_time, estimate_remaining_time(key, attempt));
    }
  }
  // A slow pair has raised its own target.
  Duration target = Duration::max();
  for (const Candidate& candidate : get_candidates(request.version_id)) {
    target = candidate.lists_version ? std::min(target, candidate.load.target) : target;
  }
  if (remaining_time <= target - age) {
    return std::nullopt;
  }
  // The estimates are pessimistic, and a hedge that is slightly late still shortens the tail.
  return std::min(target - age + 2 * kReportInterval, remaining_time - kLagLimit);
}

// Only a request whose attempts have all stalled may use a token or the reserve. Any other one will still finish, so
// its duplicate takes only spare capacity. A slowdown of the whole fleet leaves no pair that is timely despite its
// penalty, and so starts none. A hedge is a duplicate of an attempt that does not lag yet, but may miss the target.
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
    const std::optional<Duration> hedge_latency = normal_count > 0 ? find_hedge_latency(key) : std::nullopt;
    if (normal_count > 0 ? !hedge_latency : lagging_count > (request.is_bulk ? 0 : 1)) {
      continue;
    }
    const bool is_stalled = normal_count + lagging_count == 0;
    const AttemptClass attempt = get_attempt_class(request);
    const auto requirement = is_stalled ? Requirement::kAdmission : Requirement::kAdmissionDespitePenalty;
    if (Candidate* candidate = select_pair(key, attempt, requirement, hedge_latency).candidate) {
      start_attempt(key, *candidate, attempt);
    } else if (is_stalled) {
      stalled_keys_.insert(key);
    }
  }
}

}  // namespace twinfer::admission
