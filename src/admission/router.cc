#include "admission/router.h"

#include <algorithm>

namespace twinfer::admission {
namespace {

constexpr std::array kPriorities{Priority::kUrgent, Priority::kLive, Priority::kBackfill};
constexpr std::array kLivePriorities{Priority::kUrgent, Priority::kLive};

}  // namespace

std::set<Router::Position>& Router::get_waiting_set(const Request& request) {
  Queue& queue = queues_.at(request.version_id);
  return request.is_bulk ? queue.bulk : queue.live;
}

void Router::add_request(RequestKey key, ModelVersionId version_id, Priority priority, TimePoint submission_time,
                         TimePoint deadline) {
  const Request& request = requests_[key] = {.version_id = version_id,
                                             .priority = priority,
                                             .submission_time = submission_time,
                                             .deadline = deadline,
                                             .start_time = submission_time,
                                             .is_bulk = priority == Priority::kBackfill};
  ++queues_[version_id].request_count;
  get_waiting_set(request).emplace(priority, submission_time, key);
}

void Router::remove_request(RequestKey key) {
  const auto entry = requests_.find(key);
  if (entry == requests_.end()) {
    return;
  }
  const Request& request = entry->second;
  get_waiting_set(request).erase({request.priority, request.submission_time, key});
  if (--queues_.at(request.version_id).request_count == 0) {
    queues_.erase(request.version_id);
  }
  running_keys_.erase(key);
  stalled_keys_.erase(key);
  requests_.erase(entry);
}

void Router::record_acceptance(RequestKey key, PairId pair_id, TimePoint now) {
  OpenAttempt& attempt = *std::ranges::find(requests_.at(key).attempts, pair_id, &OpenAttempt::pair_id);
  attempt.acceptance_time = std::min(attempt.acceptance_time, now);
}

void Router::end_attempt(RequestKey key, PairId pair_id, bool is_refused, TimePoint now) {
  Request& request = requests_.at(key);
  const auto attempt = std::ranges::find(request.attempts, pair_id, &OpenAttempt::pair_id);
  if (is_refused && !attempt->is_probe) {
    Queue& queue = queues_.at(request.version_id);
    queue.refusal_times[pair_id] = now;
    queue.probe_time.reset();
    if (request.is_bulk) {
      request.backoff = std::clamp(2 * request.backoff, kReportInterval, 2 * kProbeInterval);
      request.retry_time = now + (is_expiring(request) ? std::min(request.backoff, kLagLimit) : request.backoff);
    }
  }
  request.attempts.erase(attempt);
  if (request.attempts.empty()) {
    // A failover keeps its class, and gets a new target.
    request.start_time = is_refused ? request.start_time : now;
    running_keys_.erase(key);
    get_waiting_set(request).emplace(request.priority, request.submission_time, key);
  }
}

bool Router::is_eligible(RequestKey key, PairId pair_id) const {
  return std::ranges::count(requests_.at(key).attempts, pair_id, &OpenAttempt::pair_id) == 0 &&
         fleet_.is_eligible(key, pair_id);
}

// A version without an open attempt counts as live, so that another version's backlog cannot keep it off the uplink.
bool Router::is_bulk_upload(const Request& request, const AttemptClass& attempt) const {
  const Queue& queue = queues_.at(request.version_id);
  const bool has_open_attempt = queue.request_count > queue.live.size() + queue.bulk.size();
  return attempt.is_bulk && request.priority != Priority::kUrgent && has_open_attempt;
}

void Router::start_attempt(RequestKey key, Candidate& candidate, const AttemptClass& attempt) {
  Request& request = requests_.at(key);
  get_waiting_set(request).erase({request.priority, request.submission_time, key});
  request.attempts.push_back({.pair_id = candidate.id, .is_probe = attempt.is_probe});
  running_keys_.insert(key);
  if (!attempt.is_probe && is_starved(request)) {
    queues_.at(request.version_id).next_starved_start_time = routing_time_ + kDefaultLatencyTarget;
  }
  candidate.load.add_scans(1);
  fleet_.start_attempt(key, candidate.id, attempt);
}

void Router::route_requests(TimePoint now) {
  routing_time_ = now;
  start_second_attempts();
  for (auto& [version_id, queue] : queues_) {
    if (queue.has_waiting_request() && get_candidates(version_id).empty() && fleet_.list_pairs(version_id).empty()) {
      queue.outage_time = now;
    }
    update_queue_order(version_id, queue);
  }
  for (const Priority priority : kLivePriorities) {
    for (auto& [version_id, queue] : queues_) {
      if (queue.is_oldest_first) {
        route_bulk_requests(queue, priority, now);
      } else if (!queue.live.empty()) {
        route_starved_request(queue, priority, now);
      }
    }
    for (auto& [version_id, queue] : queues_) {
      route_live_requests(version_id, queue, priority, now);
    }
  }
  for (const Priority priority : kPriorities) {
    for (auto& [version_id, queue] : queues_) {
      route_bulk_requests(queue, priority, now);
    }
  }
  for (auto& [version_id, queue] : queues_) {
    send_probe(queue, now);
  }
  candidates_.clear();
}

bool Router::is_near_deadline(const Request& request, double age_fraction) const {
  const Duration age = routing_time_ - request.submission_time;
  return request.priority != Priority::kBackfill && age > kMinBacklogAge &&
         to_seconds(age) > age_fraction * to_seconds(request.deadline - request.submission_time);
}

bool Router::is_expiring(const Request& request) const {
  const Queue& queue = queues_.at(request.version_id);
  return routing_time_ < queue.yield_end_time &&
         is_near_deadline(request,
                          queue.has_seen_outage(request) ? kExpiringAgeFraction : kOverloadExpiringAgeFraction);
}

bool Router::is_starved(const Request& request) const {
  const TimePoint wait_start_time = std::max(request.late_time, queues_.at(request.version_id).outage_time);
  return wait_start_time < routing_time_ - kMinBacklogAge;
}

void Router::update_queue_order(ModelVersionId version_id, Queue& queue) {
  if (!queue.has_late_request()) {
    queue.yield_end_time = TimePoint::max();
  }
  queue.is_oldest_first =
      queue.has_waiting_request() && routing_time_ < queue.yield_end_time &&
      std::ranges::any_of(get_candidates(version_id), &PairLoad::has_widespread_expiry, &Candidate::load);
  for (const Priority priority : kLivePriorities) {
    const auto oldest = queue.bulk.lower_bound({priority, TimePoint::min(), 0});
    if (oldest == queue.bulk.end() || routing_time_ >= queue.yield_end_time) {
      return;
    }
    // Another client's expiring requests hold no queue that is far from its own deadline.
    const Request& request = requests_.at(std::get<RequestKey>(*oldest));
    if (is_expiring(request) ||
        (is_near_deadline(request, kOverloadExpiringAgeFraction) &&
         std::ranges::any_of(get_candidates(version_id), &PairLoad::has_expiring_demand, &Candidate::load))) {
      queue.is_oldest_first = true;
      queue.yield_end_time = std::min(
          queue.yield_end_time, routing_time_ + kMaxYieldDeadlineCount * (request.deadline - request.submission_time));
    }
  }
}

// A promoted request may use its hospital's tokens and the reserve, and an urgent one never waits behind it.
// Without an outage it may be part of a flood, so its age leaves the other scans their part of the slack.
AttemptClass Router::get_attempt_class(const Request& request) const {
  const Queue& queue = queues_.at(request.version_id);
  if (request.priority == Priority::kUrgent && queue.is_oldest_first) {
    return {};
  }
  if (request.is_bulk && is_expiring(request) && is_near_deadline(request, kPromotionAgeFraction)) {
    return {.age = queue.has_seen_outage(request) ? Duration::zero() : queue.reference_load.get_spare_backlog()};
  }
  return {.is_bulk = request.is_bulk};
}

// While no late request waits, one that is slightly late is served late. Otherwise it must not make younger ones late.
void Router::route_live_requests(ModelVersionId version_id, Queue& queue, Priority priority, TimePoint now) {
  if (queue.live.empty()) {
    return;
  }
  get_candidates(version_id);
  const PairLoad& reference = queue.reference_load;
  const bool has_late_requests = queue.has_late_request();
  const Duration max_age =
      has_late_requests ? reference.target - reference.idle_latency - reference.get_spare_backlog() : reference.target;
  const bool is_held = priority != Priority::kUrgent && queue.is_oldest_first;
  bool has_capacity = true;
  for (auto next = queue.live.lower_bound({priority, TimePoint::min(), 0});
       next != queue.live.end() && std::get<Priority>(*next) == priority;) {
    const auto position = next++;
    const RequestKey key = std::get<RequestKey>(*position);
    Request& request = requests_.at(key);
    const Duration age = now - request.start_time;
    // A request that can never be expiring would wait behind the backlog until its deadline.
    const bool can_wait = request.deadline - request.submission_time > kMinBacklogAge;
    if (age > max_age) {
      request.is_bulk = true;
      request.late_time = now;
      queue.bulk.insert(queue.live.extract(position));
    } else if (has_capacity && !(is_held && can_wait)) {
      const AttemptClass attempt{.age = has_late_requests ? age : Duration::zero()};
      const Selection selection = select_pair(key, attempt, Requirement::kAdmission);
      has_capacity = selection.has_capacity;
      if (selection.candidate != nullptr) {
        start_attempt(key, *selection.candidate, attempt);
      }
    }
  }
}

// Requests that have just become late go before an outage's backlog. Within both groups the oldest is first.
void Router::visit_bulk_requests(const Queue& queue, Priority priority, TimePoint now,
                                 const std::function<bool(RequestKey)>& visit) const {
  const TimePoint boundary = priority == Priority::kBackfill ? TimePoint::min() : queue.get_recent_time(now);
  for (const auto& [begin_time, end_time] : {std::pair(boundary, TimePoint::max()), {TimePoint::min(), boundary}}) {
    for (auto next = queue.bulk.lower_bound({priority, begin_time, 0});
         next != queue.bulk.end() && *next < Position(priority, end_time, 0);) {
      const RequestKey key = std::get<RequestKey>(*next++);
      if (now >= requests_.at(key).retry_time && !visit(key)) {
        return;
      }
    }
  }
}

void Router::route_bulk_requests(Queue& queue, Priority priority, TimePoint now) {
  visit_bulk_requests(queue, priority, now, [this](RequestKey key) {
    const AttemptClass attempt = get_attempt_class(requests_.at(key));
    const Selection selection = select_pair(key, attempt, Requirement::kAdmission);
    if (selection.candidate != nullptr) {
      start_attempt(key, *selection.candidate, attempt);
    }
    return selection.has_capacity;
  });
}

// New scans can use all capacity for good, as in a closed loop, so a backlog without progress takes one of their
// tokens.
void Router::route_starved_request(Queue& queue, Priority priority, TimePoint now) {
  const auto oldest = queue.bulk.lower_bound({priority, TimePoint::min(), 0});
  if (now < queue.next_starved_start_time || oldest == queue.bulk.end() || std::get<Priority>(*oldest) != priority) {
    return;
  }
  const RequestKey key = std::get<RequestKey>(*oldest);
  const Request& request = requests_.at(key);
  if (is_starved(request) && now >= request.retry_time) {
    if (Candidate* candidate = select_pair(key, {}, Requirement::kAdmission).candidate) {
      start_attempt(key, *candidate, {});
    }
  }
}

// A client that has waited for kProbeInterval without a refusal asks a leader why, which also makes it reclaim memory.
void Router::send_probe(Queue& queue, TimePoint now) {
  if (!queue.has_waiting_request()) {
    queue.probe_time.reset();
  } else if (!queue.probe_time) {
    queue.probe_time = now + kProbeInterval;
  } else if (now >= *queue.probe_time) {
    constexpr AttemptClass kProbe{.is_bulk = true, .is_probe = true};
    const RequestKey key = std::get<RequestKey>(*(queue.bulk.empty() ? queue.live : queue.bulk).rbegin());
    if (Candidate* candidate = select_pair(key, kProbe, Requirement::kNone).candidate;
        candidate != nullptr && now >= requests_.at(key).retry_time) {
      start_attempt(key, *candidate, kProbe);
      queue.probe_time.reset();
    }
  }
}

Demands Router::find_demands(PairId pair_id, TimePoint now, Congestion congestion) const {
  Demands demands;
  // Returns false for a request that the pair cannot get.
  const auto add_demand = [&](RequestKey key) {
    if (!is_eligible(key, pair_id)) {
      return false;
    }
    const Request& request = requests_.at(key);
    if (is_bulk_upload(request, get_attempt_class(request)) ? congestion.blocks_bulk : congestion.blocks_live) {
      return true;
    }
    const Queue& queue = queues_.at(request.version_id);
    const bool is_recent = request.submission_time >= queue.get_recent_time(now);
    const Demand demand{request.priority, is_recent ? Duration::zero() : now - request.submission_time,
                        is_expiring(request), request.deadline - now < kMinBacklogAge};
    Demand& first = demands.try_emplace(request.version_id, demand).first->second;
    const bool is_older = queue.is_oldest_first && demand.priority == first.priority && demand.age > first.age;
    first = demand.priority < first.priority || is_older ? demand : first;
    return true;
  };
  std::ranges::for_each(stalled_keys_, add_demand);
  for (const auto& [version_id, queue] : queues_) {
    for (const Position& position : queue.live) {
      if (add_demand(std::get<RequestKey>(position))) {
        break;
      }
    }
    for (const Priority priority : kPriorities) {
      visit_bulk_requests(queue, priority, now, std::not_fn(add_demand));
    }
  }
  return demands;
}

std::optional<Decision> Router::predict_refusal(RequestKey key) const {
  const Request& request = requests_.at(key);
  std::vector<Candidate> candidates = list_candidates(request.version_id, fleet_.list_pairs(request.version_id));
  std::erase_if(candidates, [](const Candidate& candidate) { return !candidate.lists_version; });
  if (candidates.empty()) {
    return std::nullopt;
  }
  const Candidate cheapest = std::ranges::min(
      candidates, {}, [](const Candidate& candidate) { return candidate.base_cost + candidate.load.backlog; });
  const Decision decision = decide_admission(cheapest.load, get_attempt_class(request));
  return is_admitted(decision) ? std::nullopt : std::optional(decision);
}

}  // namespace twinfer::admission
