// One hospital identity's view of the service: submit a scan, and get its logits or an explicit error.
//
// Every method is called, and every callback runs, on the event loop's thread. A callback never runs inside a call to
// the Client or after its destruction, and may call or destroy it.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/attempt.h"
#include "client/fleet_reporter.h"
#include "client/model_resolver.h"
#include "client/pair_pool.h"
#include "client/placement_tracker.h"

namespace twinfer::client {

struct ClientOptions {
  // Unanswered requests. More are refused at once.
  size_t max_request_count = 1024;
  // How long past the deadline an accepted attempt may run while its servers stay responsive. A model with a high
  // latency target gets more.
  Duration completion_timeout = std::chrono::seconds(120);
  // By model name: the only version that resolve_model() returns, whichever is active.
  std::map<std::string, ModelVersionId> pinned_versions;
  uint32_t (*get_day)() = usage::get_current_day;  // For the usage counts.
};

struct Request {
  // From resolve_model(). Every attempt uses this version.
  std::shared_ptr<const model::ModelVersion> version;
  // From model::quantize_pixels() or model::quantize_onnx_tensor().
  RingArray input;
  // From the submission. The request waits for capacity until then, and no attempt starts later. The time in
  // which an attempt's shares move is added to its timeouts.
  Duration deadline = std::chrono::seconds(10);
  admission::Priority priority = admission::Priority::kLive;
  // How long the scan has waited before the submission. It counts toward the latency target, and not the deadline.
  Duration age{};
  // Generated if absent. Never leaves this process.
  std::optional<RequestId> id;
  // Of a canary: the only pair that may evaluate it.
  std::optional<PairId> pair_id;
  // From the submission, if the caller submits the request again after `deadline`: when it finally fails. Only that
  // makes it expiring.
  Duration final_deadline{};
};

enum class RequestStatus {
  kSucceeded,
  kFailed,
  kRefused,  // The service had no capacity, and accepted no attempt.
};

// An attempt ends before its output shares are added, so nothing here depends on a result.
struct AttemptSummary {
  PairId pair_id = 0;
  TimePoint start_time;
  std::optional<TimePoint> acceptance_time;
  TimePoint end_time;
  Status status;  // Success if its output shares are the request's result.
};

struct Response {
  RequestId request_id;
  ModelVersionId version_id;
  RequestStatus status = RequestStatus::kFailed;
  Result<AttemptResult> result;  // An error unless the status is kSucceeded.
  uint32_t attempt_count = 0;
  std::vector<AttemptSummary> attempts;  // In the order of their starts.
  std::optional<PairId> pair_id;         // Of the result, or else of the last attempt.
  // Set if the error is temporary: the same request may succeed after this delay.
  std::optional<Duration> retry_delay;
  // The error is final: the vendor signed the version's forced retirement. Without this flag, kNotFound only means that
  // the pairs that were tried lack the version.
  bool is_version_deleted = false;
  bool had_ready_pair = false;  // At some time during the request, though perhaps without capacity for it.
  std::optional<wire::StoredUsageCounter> usage;  // Of a success. See FleetReporter::count_request().
};

using ResponseCallback = Callback<void(Response)>;
using ScanListener = Callback<void(const std::shared_ptr<const model::ModelVersion>&, PairId)>;
using SubmissionListener = Callback<void(const std::shared_ptr<const model::ModelVersion>&)>;

class Client final : private PairChannel::Observer, private admission::Router::Fleet {
 public:
  // Starts to connect. Fails if one operator runs both servers of a pair. The references outlive the client.
  static Result<std::unique_ptr<Client>> create(EventLoop& loop, transport::Network& network, RandomSource& random,
                                                const identity::SignatureVerifier& verifier,
                                                std::vector<config::PairEntry> pairs,
                                                const ClientOptions& options = {});

  // Applies a reloaded cluster file, which the verifier already uses.
  Status set_pairs(std::vector<config::PairEntry> pairs);
  // Describes this client to the servers, and passes their pair updates to `owner`, which then calls set_pairs().
  void follow_pair_updates(config::ClusterOwner& owner, const std::string& gateway_name = {}) {
    reporter_.follow_pair_updates(owner, gateway_name);
  }
  // Stops using these pairs. Their open attempts are repeated on other pairs.
  void set_excluded_pairs(std::set<PairId> pair_ids) { pool_.set_excluded_pairs(std::move(pair_ids)); }
  // From then on, a request that names no pair goes only to these.
  void set_checked_pairs(std::set<PairId> pair_ids) { checked_pair_ids_ = std::move(pair_ids); }
  // Applies the denial of a canary to the waiting requests of its version, as if that pair had denied each of them.
  void deny_waiting_requests(ModelVersionId version_id, PairId pair_id, const Error& denial);
  const PairPool& get_pair_pool() const { return pool_; }
  FleetReporter& get_fleet_reporter() { return reporter_; }
  const PlacementTracker& get_placements() const { return placements_; }

  // Finds `version_id`, or else the active version of `name`. Call it for each request: the answer comes from a cache
  // that follows activations.
  void resolve_model(const std::string& name, std::optional<ModelVersionId> version_id, VersionCallback on_done) {
    resolver_.resolve_model(name, version_id,
                            [on_done = std::move(on_done)](VersionResult version, bool /*is_expired*/) mutable {
                              on_done(std::move(version));
                            });
  }
  // The same, for a caller that can bind a request later if the result has expired.
  void resolve_expiring_model(const std::string& name, std::optional<ModelVersionId> version_id,
                              ExpiringVersionCallback on_done) {
    resolver_.resolve_model(name, version_id, std::move(on_done));
  }

  // For a gateway, which stores the signed lifecycle records so that it never returns to an earlier version.
  void restore_records(const std::vector<wire::SignedRecord>& records) { resolver_.restore_records(records); }
  void clear_records() { resolver_.clear_records(); }
  void add_unconfirmed_record(const wire::SignedRecord& record) { resolver_.add_unconfirmed_record(record); }
  std::set<std::string> take_refuted_keys() { return resolver_.take_refuted_keys(); }
  std::map<std::string, wire::SignedRecord> list_records() const { return resolver_.list_records(); }
  bool is_retired(const model::ModelVersion& version) const { return resolver_.find_retirement(version) != nullptr; }
  // The versions of a gateway's accepted requests that have no outcome. The client follows their retirements, keeps
  // the pairs that have them, and reports them to the servers.
  void set_pending_versions(std::vector<std::shared_ptr<const model::ModelVersion>> versions);

  // `listener` runs after each request that was not sent to a named pair has succeeded. It gets no logit.
  void set_scan_listener(ScanListener listener) { scan_listener_ = std::move(listener); }
  // `listener` runs after each submission of such a request.
  void set_submission_listener(SubmissionListener listener) { submission_listener_ = std::move(listener); }
  // One for each open request.
  std::vector<std::shared_ptr<const model::ModelVersion>> list_requested_versions() const;

  // The longest time that an open request may take beyond its deadline and ClientOptions::completion_timeout.
  Duration get_timeout_extension() const;

  // Calls `on_done` exactly once.
  void submit_request(Request request, ResponseCallback on_done);
  // Ends the request `id` with `cause`, unless it has ended or a responsive pair has accepted it. Returns whether it
  // did.
  bool withdraw_request(RequestId id, const Error& cause);

 private:
  using RequestIndex = admission::RequestKey;

  struct PendingRequest {
    RequestIndex index = 0;
    RequestId id;
    Request request;
    uint64_t input_checksum = 0;  // As secret as the scan.
    ResponseCallback on_done;
    TimePoint submission_time;
    TimePoint deadline;
    std::map<PairId, std::unique_ptr<Attempt>> attempts;  // The first result of any of them ends the request.
    std::vector<AttemptSummary> summaries;                // Of the open and the ended attempts.
    bool was_accepted = false;
    std::optional<PairId> last_pair_id;
    std::optional<Error> last_error;
    std::map<PairId, TimePoint> earliest_retry_times;
    size_t denial_count = 0;
    std::optional<wire::StoredUsageCounter> usage;
  };
  struct OpenAttempt {
    RequestIndex request_index = 0;
    Attempt* attempt = nullptr;
  };

  Client(EventLoop& loop, transport::Network& network, RandomSource& random,
         const identity::SignatureVerifier& verifier, const ClientOptions& options);

  void handle_response(PairChannel& channel, Party party, const wire::ClientResponse& response,
                       Buffer payload) override;
  void handle_connection(PairChannel& channel, Party party) override { reporter_.handle_connection(channel, party); }
  void handle_disconnection(PairChannel& channel, std::optional<Party> party, const Error& error) override;
  void handle_update(PendingRequest& pending, Attempt& attempt, Party party, const wire::AttemptUpdate& update,
                     Bytes payload);
  void handle_refusal(PendingRequest& pending, Attempt& attempt, Party party, const Error& error, Duration retry_delay);

  std::vector<admission::PairState> list_pairs(ModelVersionId version_id) const override;
  std::set<PairId> list_congested_pairs(bool is_bulk) const override;
  bool has_stalled_upload(PairId pair_id) const override;
  bool is_eligible(RequestIndex index, PairId pair_id) const override;
  admission::AttemptHealth get_health(RequestIndex index, PairId pair_id) const override;
  std::optional<Duration> find_remaining_time(RequestIndex index, PairId pair_id) const override;
  void start_attempt(RequestIndex index, PairId pair_id, const admission::AttemptClass& attempt_class) override;

  void run_periodic_checks();
  Duration get_wait_time(const PendingRequest& pending) const;
  void update_channels();
  void report_pending_versions();
  // Requests that are submitted in one task are routed together.
  void request_routing();
  void route_requests();
  static Duration get_yield_duration(const PendingRequest& pending, const Attempt& attempt);
  bool can_transfer_shares(const PendingRequest& pending) const;
  void check_expiry(PendingRequest& pending);
  bool is_version_deleted(const PendingRequest& pending) const;
  Error explain_expiry(const PendingRequest& pending) const;
  bool has_slow_path(PairChannel& channel) const;
  void close_attempt(PendingRequest& pending, PairId pair_id, Status status);
  // Ends the attempt, and excludes its pair until `earliest_retry_time`.
  void retry_request(PendingRequest& pending, PairId pair_id, const Error& error, TimePoint earliest_retry_time,
                     bool is_refused = false);
  // Ends the request if it has no attempt, and `error` leaves it no pair.
  void finish_if_no_pair_remains(PendingRequest& pending, const Error& error);
  std::optional<Duration> get_retry_delay(const PendingRequest& pending) const;
  void finish_request(PendingRequest& pending, Result<OutputShares> output);

  EventLoop& loop_;
  RandomSource& random_;
  const ClientOptions options_;
  PairPool pool_;
  PlacementTracker placements_{loop_, pool_};
  FleetReporter reporter_{loop_, pool_, options_.get_day};
  ModelResolver resolver_;
  admission::Router router_;
  TransferBudget transfer_budget_{loop_};
  std::map<RequestIndex, PendingRequest> requests_;
  std::map<AttemptId, OpenAttempt> open_attempts_;
  RequestIndex next_request_index_ = 0;
  bool is_routing_requested_ = false;
  // By version: the last refusal for lack of capacity while requests were open, for those that were never sent.
  std::map<ModelVersionId, Error> capacity_errors_;
  std::optional<std::vector<std::shared_ptr<const model::ModelVersion>>> pending_versions_;
  TimePoint next_report_time_;
  TimePoint ready_time_ = TimePoint::min();   // The last one at which a pair was ready.
  TimePoint search_time_ = TimePoint::max();  // From then on, the pool has all pairs.
  ScanListener scan_listener_;
  SubmissionListener submission_listener_;
  std::optional<std::set<PairId>> checked_pair_ids_;
  Lifetime lifetime_;
};

}  // namespace twinfer::client
