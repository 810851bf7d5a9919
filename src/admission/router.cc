#include "admission/router.h"

#include <algorithm>

namespace twinfer::admission {
namespace {

constexpr std::array kPriorities{Priority::kUrgent, Priority::kLive, Priority::kBackfill};
constexpr std::array kLivePriorities{Priority::kUrgent, Priority::kLive};

}  // namespace

Router::Position Router::get_bulk_position(RequestKey key, const Request& request) {
  return {request.priority, request.priority == Priority::kBackfill ? request.submission_time : request.deadline, key};
}

void Router::enqueue_request(RequestKey key) {
  const Request& request = requests_.at(key);
  Queue& queue = queues_.at(request.version_id);
  if (request.is_bulk) {
    queue.bulk.insert(get_bulk_position(key, request));
  }
  if (!request.is_bulk || (request.priority != Priority::kBackfill && request.submission_time >= queue.recent_time)) {
    (request.is_bulk ? queue.recent : queue.live).emplace(request.priority, request.submission_time, key);
  }
}

void Router::dequeue_request(RequestKey key) {
  const Request& request = requests_.at(key);
  Queue& queue = queues_.at(request.version_id);
  queue.bulk.erase(get_bulk_position(key, request));
  (request.is_bulk ? queue.recent : queue.live).erase({request.priority, request.submission_time, key});
}

void Router::add_request(RequestKey key, ModelVersionId version_id, Priority priority, TimePoint submission_time,
                         TimePoint deadline) {
  requests_[key] = {.version_id = version_id,
                    .priority = priority,
                    .submission_time = submission_time,
                    .deadline = deadline,
                    .start_time = submission_time,
                    .is_bulk = priority == Priority::kBackfill};
  ++queues_[version_id].request_count;
  enqueue_request(key);
}

void Router::remove_request(RequestKey key) {
  const auto entry = requests_.find(key);
  if (entry == requests_.end()) {
    return;
  }
  const Request& request = entry->second;
  Queue& queue = queues_.at(request.version_id);
  dequeue_request(key);
  if (--queue.request_count == 0) {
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
      request.retry_time = now + (is_due(request) ? std::min(request.backoff, kLagLimit) : request.backoff);
    }
  }
  request.attempts.erase(attempt);
  if (request.attempts.empty()) {
    // A failover keeps its class, and gets a new target.
    request.start_time = is_refused ? request.start_time : now;
    running_keys_.erase(key);
    enqueue_request(key);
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
  dequeue_request(key);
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
    update_queue(version_id, queue);
  }
  for (const Priority priority : kLivePriorities) {
    for (auto& [version_id, queue] : queues_) {
      route_due_requests(queue, priority, now);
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

bool Router::is_due(const Request& request) const {
  const Queue& queue = queues_.at(request.version_id);
  return request.priority != Priority::kBackfill && !queue.is_overloaded &&
         request.deadline <= routing_time_ + get_due_time(queue.reference_load.target);
}

bool Router::is_starved(const Request& request) const {
  const TimePoint wait_start_time = std::max(request.late_time, queues_.at(request.version_id).outage_time);
  return wait_start_time < routing_time_ - kMinBacklogAge;
}

void Router::update_queue(ModelVersionId version_id, Queue& queue) {
  queue.has_due_request = false;
  if (!queue.has_late_request()) {
    queue.late_requests = {};
    queue.summary_time = TimePoint::min();
  }
  if (!queue.has_waiting_request()) {
    return;
  }
  const std::vector<Candidate>& candidates = get_candidates(version_id);
  if (candidates.empty() && fleet_.list_pairs(version_id).empty()) {
    queue.outage_time = routing_time_;
  }
  if (!candidates.empty()) {
    queue.is_overloaded = std::ranges::all_of(candidates, &PairLoad::is_overloaded, &Candidate::load);
  }
  queue.recent_time =
      std::max(routing_time_ - std::max(kMinBacklogAge, 2 * queue.reference_load.target), queue.outage_time);
  for (const Priority priority : kLivePriorities) {
    queue.recent.erase(queue.recent.lower_bound({priority, TimePoint::min(), 0}),
                       queue.recent.lower_bound({priority, queue.recent_time, 0}));
    visit_requests(queue.bulk, priority, TimePoint::max(), [&](RequestKey key) {
      queue.has_due_request |= is_due(requests_.at(key));
      return false;
    });
  }
  queue.may_pass_backlog =
      !queue.has_due_request &&
      (candidates.empty() || !std::ranges::all_of(candidates, &PairLoad::must_yield, &Candidate::load));
  if (queue.has_late_request() && queue.summary_time <= routing_time_ - kReportInterval) {
    summarize_late_requests(queue, fleet_.list_pairs(version_id).size());
  }
}

void Router::summarize_late_requests(Queue& queue, size_t pair_count) const {
  queue.summary_time = routing_time_;
  LateRequests& summary = queue.late_requests;
  summary.deadlines.clear();
  summary.expiring_age = {};
  if (pair_count == 0) {
    return;
  }
  std::vector<TimePoint> deadlines;
  for (const auto& [priority, deadline, key] : queue.bulk) {
    if (priority == Priority::kBackfill) {
      break;
    }
    deadlines.push_back(deadline);
    if (deadline < routing_time_ + kLagLimit && !queue.has_seen_outage(requests_.at(key))) {
      summary.expiring_age = routing_time_ - requests_.at(key).submission_time;
    }
  }
  std::ranges::sort(deadlines);
  const size_t group_count = std::min(deadlines.size(), kMaxDeadlineGroupCount);
  for (size_t index = 0; index < group_count; ++index) {
    summary.deadlines.push_back(deadlines[index * deadlines.size() / group_count] - routing_time_);
  }
  summary.group_scan_count = static_cast<double>(deadlines.size()) / static_cast<double>(group_count * pair_count);
}

// A due request may use its hospital's tokens and the reserve, and an urgent one never waits behind it.
// Without an outage it may be part of a flood, so its age leaves the other scans their part of the slack.
AttemptClass Router::get_attempt_class(const Request& request) const {
  const Queue& queue = queues_.at(request.version_id);
  if (request.priority == Priority::kUrgent && queue.has_due_request) {
    return {};
  }
  if (request.is_bulk && is_due(request)) {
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
  bool has_capacity = true;
  for (auto next = queue.live.lower_bound({priority, TimePoint::min(), 0});
       next != queue.live.end() && std::get<Priority>(*next) == priority;) {
    const RequestKey key = std::get<RequestKey>(*next++);
    Request& request = requests_.at(key);
    const Duration age = now - request.start_time;
    const bool can_yield = priority != Priority::kUrgent && request.deadline > now + reference.target;
    if (age > max_age) {
      dequeue_request(key);
      request.is_bulk = true;
      request.late_time = now;
      enqueue_request(key);
    } else if (has_capacity && (queue.may_pass_backlog || !can_yield)) {
      has_capacity = try_attempt(key, {.age = has_late_requests ? age : Duration::zero(), .can_yield = can_yield});
    }
  }
}

void Router::visit_requests(const std::set<Position>& positions, Priority priority, TimePoint now,
                            const std::function<bool(RequestKey)>& visit) const {
  for (auto next = positions.lower_bound({priority, TimePoint::min(), 0});
       next != positions.end() && std::get<Priority>(*next) == priority;) {
    const RequestKey key = std::get<RequestKey>(*next++);
    if (now >= requests_.at(key).retry_time && !visit(key)) {
      return;
    }
  }
}

bool Router::try_attempt(RequestKey key, const AttemptClass& attempt) {
  const Selection selection = select_pair(key, attempt, Requirement::kAdmission);
  if (selection.candidate != nullptr) {
    start_attempt(key, *selection.candidate, attempt);
  }
  return selection.has_capacity;
}

// New scans can use all capacity for good, as in a closed loop, so a backlog without progress takes one of their tokens
// too.
void Router::route_due_requests(Queue& queue, Priority priority, TimePoint now) {
  visit_requests(queue.bulk, priority, now, [&](RequestKey key) {
    const Request& request = requests_.at(key);
    if (const AttemptClass attempt = get_attempt_class(request); !attempt.is_bulk) {
      return try_attempt(key, attempt);
    }
    if (!queue.live.empty() && queue.may_pass_backlog && now >= queue.next_starved_start_time && is_starved(request)) {
      try_attempt(key, {});
    }
    return false;
  });
}

void Router::route_bulk_requests(Queue& queue, Priority priority, TimePoint now) {
  if (queue.may_pass_backlog) {
    visit_requests(queue.recent, priority, now,
                   [this](RequestKey key) { return try_attempt(key, {.is_bulk = true, .can_yield = true}); });
  }
  visit_requests(queue.bulk, priority, now,
                 [this](RequestKey key) { return try_attempt(key, get_attempt_class(requests_.at(key))); });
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
    const bool is_recent = !request.is_bulk || queue.recent.contains({request.priority, request.submission_time, key});
    const auto first = demands.find(request.version_id);
    if (first == demands.end() || request.priority < first->second.priority) {
      demands[request.version_id] = {request.priority, is_recent ? Duration::zero() : now - request.submission_time,
                                     queue.late_requests};
    }
    return true;
  };
  std::ranges::for_each(stalled_keys_, add_demand);
  for (const auto& [version_id, queue] : queues_) {
    for (const Position& position : queue.live) {
      if (add_demand(std::get<RequestKey>(position))) {
        break;
      }
    }
    // The next report answers a demand. A retry without one would only race with the clients that have offers.
    for (const Priority priority : kPriorities) {
      visit_requests(queue.recent, priority, now + kReportInterval, std::not_fn(add_demand));
      visit_requests(queue.bulk, priority, now + kReportInterval, std::not_fn(add_demand));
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
