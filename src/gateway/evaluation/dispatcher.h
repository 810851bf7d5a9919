// Leases pending requests from the spool, takes them to the pairs, and stores each outcome.
//
// A request that gets no result returns to the spool, from which any gateway evaluates it again, always under its bound
// version and with fresh shares. An unbound request first returns with its name's active version. Only an outcome that
// the spool has stored is ever reported.
#pragma once

#include "client/client.h"
#include "gateway/spool/spool.h"

namespace twinfer::gateway {

// Every method is called, and every callback runs, on the event loop's thread.
class Dispatcher {
 public:
  static constexpr size_t kMaxPairCount = 16;

  // Called after each successful exchange with the spool.
  // It may move the records.
  using AssignmentCallback = std::function<void(WorkAssignment&)>;

  // Returns the requests whose end at any gateway an assignment must report.
  using WatchedIdsCallback = std::function<std::vector<RequestId>()>;

  // The references outlive the dispatcher.
  Dispatcher(EventLoop& loop, Executor& disk_executor, RandomSource& random, client::Client& client,
             std::shared_ptr<Spool> spool, AssignmentCallback on_assignment,
             WatchedIdsCallback list_watched_ids = nullptr);

  // This gateway has added a request to the spool. Other changes are found by polling.
  void notify_acceptance(Priority priority);
  // From now on, only the urgent and live requests that this gateway has accepted are started.
  void start_draining() { is_draining_ = true; }
  // No request is running, can start, or waits for its outcome to be stored.
  bool is_drained() const;

  // Fails while an exchange with the spool stalls. The other gateways then take over the running requests.
  Status check_progress() const;

  // Of all gateways of the spool.
  size_t get_pending_count(Priority priority) const;

 private:
  struct VersionFailure {
    std::string cause;
    uint32_t invalid_count = 0;
  };

  // One that the client has.
  struct RunningRequest {
    Priority priority = Priority::kLive;
    bool is_raised = false;
    bool is_withdrawn = false;
  };

  void poll_spool();
  // Returns to the spool the requests that would end sooner under their new priority, or on another gateway.
  void withdraw_requests();
  void skip_request_briefly(const std::string& id);
  void end_lease(const QueueKey& queue, EndedLease ended);
  void request_exchange();
  void handle_assignment(WorkAssignment& assignment);
  void resolve_version(const LeasedRequest& request);
  void schedule_retry(const Lease& lease, const QueueKey& queue, wire::EvaluationHistory history);
  void submit_request(const LeasedRequest& request);
  void handle_response(const Lease& lease, const QueueKey& queue, client::Response response,
                       wire::EvaluationHistory history);

  EventLoop& loop_;
  Executor& disk_executor_;
  RandomSource& random_;
  client::Client& client_;
  const std::shared_ptr<Spool> spool_;
  const AssignmentCallback on_assignment_;
  const WatchedIdsCallback list_watched_ids_;

  SlotTable slots_;
  std::map<std::string, Duration> latency_targets_;  // Of the pending versions.
  std::map<std::string, VersionFailure> failures_;   // By version id, since that version's last result.
  std::vector<EndedLease> unsaved_leases_;
  std::vector<wire::StoredUsageCounter> unsaved_canary_usage_;
  std::map<RequestId, RunningRequest> running_requests_;
  std::set<std::string> recently_released_ids_;
  // Since a pair was last ready. Counted in polls, since after a pause of this process the pairs' messages are unread.
  Duration isolation_duration_{};
  Duration exchange_duration_{};  // Of the present exchange, also counted in polls.
  // When the exchanges last began to succeed after a failure. The maximum during the failure.
  TimePoint spool_recovery_time_ = TimePoint::min();
  ByPriority<size_t> pending_counts_{};
  ByPriority<size_t> uncounted_acceptances_{};  // Those that `pending_counts_` may lack.
  bool has_assignment_ = false;
  bool is_poll_due_ = false;
  bool is_exchanging_ = false;
  bool is_exchange_due_ = false;
  bool is_draining_ = false;
  Lifetime lifetime_;
};

}  // namespace twinfer::gateway
