// A client's scheduling: which request is sent next, to which pair, and when it gets a second attempt. It is the only
// place in which a request waits for capacity. It sees that an attempt has ended, and never its result.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "admission/offers.h"
#include "base/ids.h"
#include "base/random.h"

namespace twinfer::admission {

using PairId = uint32_t;
using RequestKey = uint64_t;

enum class AttemptHealth {
  kNormal,
  kLagging,
  kStalled,  // A server is silent, or cannot start the attempt.
};

struct PairState {
  PairId id = 0;
  TimePoint report_time;         // Of its arrival.
  std::optional<PairLoad> load;  // Empty if the report does not list the version.
};

// Whether Fleet::list_congested_pairs() has a pair.
struct Congestion {
  bool blocks_live = false;
  bool blocks_bulk = false;
};

inline size_t get_subset_size(size_t request_count) { return kMinSubsetSize + request_count / kRequestsPerExtraPair; }
// The index of the pair that should leave the subset first: one that would admit no scan, or else the slowest.
std::optional<size_t> find_costliest_pair(const std::vector<PairState>& pairs,
                                          const std::function<bool(size_t index)>& is_removable, RandomSource& random);

class Router {
 public:
  // No method may call the router.
  class Fleet {
   public:
    virtual ~Fleet() = default;

    // The pairs of the client's subset that are ready and not silent.
    virtual std::vector<PairState> list_pairs(ModelVersionId version_id) const = 0;
    // Those to which the client's uplink cannot carry a further attempt yet.
    virtual std::set<PairId> list_congested_pairs(bool /*is_bulk*/) const { return {}; }
    // No request waits for such a congested pair if another pair admits it.
    virtual bool has_stalled_upload(PairId /*pair_id*/) const { return false; }
    virtual bool is_eligible(RequestKey key, PairId pair_id) const = 0;
    virtual AttemptHealth get_health(RequestKey key, PairId pair_id) const = 0;
    // LoadTracker::get_remaining_time(), if the pair's last report has it.
    virtual std::optional<Duration> find_remaining_time(RequestKey /*key*/, PairId /*pair_id*/) const { return {}; }
    virtual void start_attempt(RequestKey key, PairId pair_id, const AttemptClass& attempt) = 0;
  };

  Router(Fleet& fleet, RandomSource& random) : fleet_(fleet), random_(random) {}

  // Keys are never reused. The caller removes a request that has passed its deadline.
  void add_request(RequestKey key, ModelVersionId version_id, Priority priority, TimePoint submission_time,
                   TimePoint deadline);
  // Also ends its attempts.
  void remove_request(RequestKey key);
  void record_acceptance(RequestKey key, PairId pair_id, TimePoint now);
  // The attempt has ended without a result. The request waits again, unless it has another attempt.
  void end_attempt(RequestKey key, PairId pair_id, bool is_refused, TimePoint now);
  // Starts every attempt that is due. Call it after each change, and several times per kReportInterval.
  void route_requests(TimePoint now);

  // What the client tells the pair's leader once per kReportInterval, to get its offers.
  // A request that waits for the uplink has no demand, since it could not use an offer.
  Demands find_demands(PairId pair_id, TimePoint now, Congestion congestion = {}) const;
  // Why the cheapest pair would refuse the request, if it would.
  std::optional<Decision> predict_refusal(RequestKey key) const;

 private:
  struct OpenAttempt {
    PairId pair_id = 0;
    bool is_probe = false;
    TimePoint acceptance_time = TimePoint::max();
  };
  struct Request {
    ModelVersionId version_id;
    Priority priority = Priority::kLive;
    TimePoint submission_time;
    TimePoint deadline;
    TimePoint start_time;  // Of the latency target: the submission, or the last failover.
    Duration backoff{};    // After its last refusal as bulk.
    TimePoint retry_time;
    bool is_bulk = false;
    TimePoint late_time = TimePoint::max();  // At which it became bulk. Backfill never does.
    std::vector<OpenAttempt> attempts;
  };
  using Position = std::tuple<Priority, TimePoint, RequestKey>;
  // The requests of one version.
  struct Queue {
    size_t request_count = 0;
    // Those without an attempt.
    std::set<Position> live;    // By submission.
    std::set<Position> bulk;    // By deadline, and backfill by submission.
    std::set<Position> recent;  // The late ones of `bulk` that are not part of the backlog yet, by submission.
    std::map<PairId, TimePoint> refusal_times;
    std::optional<TimePoint> probe_time;
    PairLoad reference_load;                   // The last report with the highest target.
    TimePoint outage_time = TimePoint::min();  // The last one at which no pair was ready.
    TimePoint recent_time = TimePoint::min();  // Earlier submissions are part of the backlog.
    LateRequests late_requests;
    TimePoint summary_time = TimePoint::min();  // Of `late_requests`.
    bool is_overloaded = false;                 // At all pairs.
    bool has_due_request = false;
    bool may_pass_backlog = true;       // At some pair.
    TimePoint next_starved_start_time;  // From then on, a starved request goes before the live ones.

    bool has_late_request() const { return !bulk.empty() && std::get<Priority>(*bulk.begin()) != Priority::kBackfill; }
    bool has_seen_outage(const Request& request) const { return request.submission_time <= outage_time; }
    bool has_waiting_request() const { return !live.empty() || !bulk.empty(); }
  };
  struct Candidate {
    PairId id = 0;
    PairLoad load;
    Duration base_cost{};  // Without the backlog.
    bool lists_version = false;
    TimePoint report_time;
  };
  struct Selection {
    Candidate* candidate = nullptr;
    bool has_capacity = false;  // Some pair would admit such an attempt, perhaps of another request.
  };
  enum class Requirement { kNone, kAdmission, kAdmissionDespitePenalty };

  static Position get_bulk_position(RequestKey key, const Request& request);
  void enqueue_request(RequestKey key);
  void dequeue_request(RequestKey key);
  std::vector<Candidate> list_candidates(ModelVersionId version_id, const std::vector<PairState>& pairs) const;
  std::vector<Candidate>& get_candidates(ModelVersionId version_id);
  bool is_eligible(RequestKey key, PairId pair_id) const;
  bool is_bulk_upload(const Request& request, const AttemptClass& attempt) const;
  Selection select_pair(RequestKey key, const AttemptClass& attempt, Requirement requirement,
                        std::optional<Duration> hedge_latency = {});
  void start_attempt(RequestKey key, Candidate& candidate, const AttemptClass& attempt);
  // A pessimistic estimate of the time until the attempt's result. Zero if its pair gives none.
  Duration estimate_remaining_time(RequestKey key, const OpenAttempt& attempt);
  // The highest latency with which a further attempt would be timely, if the request may miss the target without one.
  std::optional<Duration> find_hedge_latency(RequestKey key);
  void start_second_attempts();
  void update_queue(ModelVersionId version_id, Queue& queue);
  void summarize_late_requests(Queue& queue, size_t pair_count) const;
  // See get_due_time(). No request of an overloaded queue is.
  bool is_due(const Request& request) const;
  bool is_starved(const Request& request) const;
  // Without a live request's own age.
  AttemptClass get_attempt_class(const Request& request) const;
  void route_live_requests(ModelVersionId version_id, Queue& queue, Priority priority, TimePoint now);
  // Calls `visit` for each request of `positions` that is not backing off, until it returns false.
  void visit_requests(const std::set<Position>& positions, Priority priority, TimePoint now,
                      const std::function<bool(RequestKey)>& visit) const;
  // Returns whether a further request could start.
  bool try_attempt(RequestKey key, const AttemptClass& attempt);
  void route_due_requests(Queue& queue, Priority priority, TimePoint now);
  void route_bulk_requests(Queue& queue, Priority priority, TimePoint now);
  void send_probe(Queue& queue, TimePoint now);

  Fleet& fleet_;
  RandomSource& random_;
  TimePoint routing_time_;  // Of the last route_requests().
  std::map<RequestKey, Request> requests_;
  std::set<RequestKey> running_keys_;  // The requests with an attempt.
  std::set<RequestKey> stalled_keys_;  // Those of them whose attempts have all stalled.
  std::map<ModelVersionId, Queue> queues_;
  std::map<ModelVersionId, std::vector<Candidate>> candidates_;  // Valid during route_requests().
};

}  // namespace twinfer::admission
