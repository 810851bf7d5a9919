#include "gateway/evaluation/dispatcher.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "gateway/core/input_codec.h"

namespace twinfer::gateway {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 250ms;
// The deadline of one submission to the client, within which the client retries on other pairs by itself.
constexpr Duration kMaxSubmissionDeadline = 30s;
// A request without a result keeps its slot for this long, which bounds the rate of retries.
constexpr Duration kMeanRetryDelay = 500ms;
// After this time without a ready pair, a gateway leaves its running requests to the others.
constexpr Duration kIsolationTimeout = 2s;
// Above the timeouts of a database that does not answer, which the spool's health reports with their cause.
constexpr Duration kExchangeStallTimeout = 10s;
// After an outage of the database, the other gateways have this time to renew their leases.
constexpr Duration kTakeoverDelay = 2s;
// Bounds the space that one transaction needs in the write-ahead log, to which it writes the erased inputs.
constexpr ptrdiff_t kMaxOutcomeCountPerExchange = 128;
// For this time, only the other gateways claim a request that got no result. They may reach other pairs.
constexpr Duration kReclaimDelay = 1s;
// After this many invalid requests in a row, the servers are taken to refuse the version.
constexpr uint32_t kMaxInvalidCount = 10;
constexpr ByPriority<admission::Priority> kClientPriorities = {admission::Priority::kUrgent, admission::Priority::kLive,
                                                               admission::Priority::kBackfill};
// A server chooses these texts.
constexpr size_t kMaxStoredErrorBytes = 240;

// Reads no logit, and only the spool gets what it returns.
wire::EvaluationHistory create_history(const client::Response& response, TimePoint acceptance_time, Duration age) {
  const auto get_offset_us = [&](TimePoint time) { return int64_t(to_microseconds(time - acceptance_time)); };
  wire::EvaluationHistory history;
  history.set_dispatch_us(int64_t(to_microseconds(age)));
  history.set_attempt_count(response.attempt_count);
  if (!response.result.is_ok()) {
    history.set_last_error_message(response.result.get_error().message.substr(0, kMaxStoredErrorBytes));
  }
  for (const client::AttemptSummary& summary : response.attempts) {
    wire::EvaluationHistory::Attempt& attempt = *history.add_attempts();
    attempt.set_pair_id(summary.pair_id);
    attempt.set_start_us(get_offset_us(summary.start_time));
    attempt.set_end_us(get_offset_us(summary.end_time));
    if (summary.acceptance_time) {
      attempt.set_acceptance_us(get_offset_us(*summary.acceptance_time));
    }
    if (!summary.status.is_ok()) {
      attempt.set_error_message(summary.status.get_error().message.substr(0, kMaxStoredErrorBytes));
    }
  }
  return history;
}

}  // namespace

Dispatcher::Dispatcher(EventLoop& loop, Executor& disk_executor, RandomSource& random, client::Client& client,
                       std::shared_ptr<Spool> spool, AssignmentCallback on_assignment,
                       WatchedIdsCallback list_watched_ids)
    : loop_(loop),
      disk_executor_(disk_executor),
      random_(random),
      client_(client),
      spool_(std::move(spool)),
      on_assignment_(std::move(on_assignment)),
      list_watched_ids_(std::move(list_watched_ids)) {
  slots_.set_limit_bytes(int64_t(spool_->get_options().running_limit_bytes));
  // As promptly as a request's, so that the time of a count does not identify a canary.
  client_.get_fleet_reporter().defer_counts(lifetime_.bind_callback([this](const wire::StoredUsageCounter& usage) {
    unsaved_canary_usage_.push_back(usage);
    request_exchange();
  }));
  poll_spool();
}

void Dispatcher::notify_acceptance(Priority priority) {
  ++uncounted_acceptances_[size_t(priority)];
  request_exchange();
}

bool Dispatcher::is_drained() const {
  return slots_.is_empty() && unsaved_leases_.empty() && !is_exchanging_ && !is_exchange_due_;
}

Status Dispatcher::check_progress() const {
  if (exchange_duration_ >= kExchangeStallTimeout) {
    return make_error(ErrorCode::kUnavailable, "no exchange with the spool has ended within {:g} s",
                      to_seconds(kExchangeStallTimeout));
  }
  return {};
}

size_t Dispatcher::get_pending_count(Priority priority) const {
  return pending_counts_[size_t(priority)] + uncounted_acceptances_[size_t(priority)];
}

void Dispatcher::poll_spool() {
  isolation_duration_ = client_.get_pair_pool().has_ready_pair() ? Duration() : isolation_duration_ + kPollInterval;
  // During an outage, an exchange waits behind the timeouts of other transactions, and no gateway can take over.
  const Status health = spool_->get_database().get_health();
  const bool is_in_outage = !health.is_ok() && health.get_error().code == ErrorCode::kUnavailable;
  exchange_duration_ += is_exchanging_ && !is_in_outage ? kPollInterval : Duration();
  spool_->get_database().set_dispatcher_stalled(spool_->is_shared() && !check_progress().is_ok());
  withdraw_requests();
  is_poll_due_ = true;
  request_exchange();
  loop_.post_after(kPollInterval, lifetime_.bind_callback([this] { poll_spool(); }));
}

void Dispatcher::withdraw_requests() {
  const client::PairPool& pool = client_.get_pair_pool();
  const bool is_isolated = spool_->is_shared() && !pool.has_ready_pair() && isolation_duration_ >= kIsolationTimeout;
  for (auto& [id, request] : running_requests_) {
    if (!request.is_withdrawn && (is_isolated || request.is_raised)) {
      request.is_withdrawn = client_.withdraw_request(
          id, is_isolated ? pool.describe_unavailability()
                          : Error{ErrorCode::kUnavailable, "a resend has raised the request's priority"});
    }
  }
}

void Dispatcher::request_exchange() {
  is_exchange_due_ = is_exchanging_;
  if (is_exchanging_) {
    return;
  }
  is_exchanging_ = true;
  const ptrdiff_t outcome_count = std::min(std::ssize(unsaved_leases_), kMaxOutcomeCountPerExchange);
  is_exchange_due_ = outcome_count < std::ssize(unsaved_leases_);
  // The outcomes are moved, since the time of a copy would show the servers which ones are out of range.
  const auto first_lease = std::make_move_iterator(unsaved_leases_.begin());
  WorkReport report = {
      .ended_leases = {first_lease, first_lease + outcome_count},
      .canary_usage = unsaved_canary_usage_,
      .is_draining = is_draining_,
      .defers_takeover = spool_->is_shared() && loop_.get_time() - kTakeoverDelay < spool_recovery_time_,
      .skipped_ids = recently_released_ids_};
  if (std::exchange(is_poll_due_, false)) {
    report.watched_ids = list_watched_ids_ ? list_watched_ids_() : std::vector<RequestId>();
    for (const auto& [id, request] : running_requests_) {
      report.running_requests.emplace_back(id, request.priority);
    }
  }
  // A gateway that reaches no pair leaves the requests to the others.
  if (const client::PairPool& pool = client_.get_pair_pool(); pool.has_ready_pair()) {
    slots_.set_pair_count(std::clamp<size_t>(pool.get_fleet_size(), 1, kMaxPairCount));
    report.slots = slots_;
  } else {
    report.failure_causes[""] = pool.describe_unavailability().message;
  }
  for (const auto& [version_id, failure] : failures_) {
    report.failure_causes[version_id] =
        report.slots ? failure.cause : fmt::format("{}; before that: {}", report.failure_causes[""], failure.cause);
  }
  report.latency_targets = latency_targets_;
  const auto shared_report = std::make_shared<WorkReport>(std::move(report));
  run_in_background(
      disk_executor_, 0, loop_, [spool = spool_, shared_report] { return spool->exchange_work(*shared_report); },
      lifetime_.bind_callback([this, outcome_count, shared_report,
                               acceptances = uncounted_acceptances_](Result<WorkAssignment> assignment) {
        is_exchanging_ = false;
        exchange_duration_ = {};
        if (!assignment.is_ok()) {  // The next poll retries.
          std::ranges::move(shared_report->ended_leases, unsaved_leases_.begin());
          is_exchange_due_ = false;
          spool_recovery_time_ = TimePoint::max();
          return;
        }
        spool_recovery_time_ = std::min(spool_recovery_time_, loop_.get_time());
        unsaved_canary_usage_.erase(unsaved_canary_usage_.begin(),
                                    unsaved_canary_usage_.begin() + std::ssize(shared_report->canary_usage));
        unsaved_leases_.erase(unsaved_leases_.begin(), unsaved_leases_.begin() + outcome_count);
        std::ranges::transform(uncounted_acceptances_, acceptances, uncounted_acceptances_.begin(), std::minus());
        handle_assignment(*assignment);
      }));
}

void Dispatcher::handle_assignment(WorkAssignment& assignment) {
  pending_counts_ = assignment.pending_counts;
  latency_targets_.clear();
  for (const auto& version : assignment.pending_versions) {
    latency_targets_[version->id.to_bytes()] = client_.get_placements().get_target(*version);
  }
  client_.set_pending_versions(assignment.pending_versions);
  if (!std::exchange(has_assignment_, true)) {
    spdlog::info("resuming {} pending requests from the spool",
                 std::accumulate(pending_counts_.begin(), pending_counts_.end(), size_t{0}));
  }
  for (const RequestRecord& record : assignment.stored_records) {
    if (record.state == RequestState::kFailed) {
      spdlog::warn("request {} failed: {}", record.id.to_hex(), record.error.message);
    }
  }
  for (const RequestId& id : assignment.raised_ids) {
    if (const auto running = running_requests_.find(id); running != running_requests_.end()) {
      running->second.is_raised = true;
    }
  }
  if (!assignment.raised_ids.empty()) {
    withdraw_requests();
  }
  for (const LeasedRequest& request : assignment.requests) {
    slots_.occupy_slot(request.queue);
  }
  for (const LeasedRequest& request : assignment.requests) {
    request.record.is_unbound ? resolve_version(request) : submit_request(request);
  }
  on_assignment_(assignment);
  if (is_exchange_due_ || assignment.has_more) {
    request_exchange();
  }
}

// No change of the model fails the request: it keeps its version if the name has none, or if its time is running out.
void Dispatcher::resolve_version(const LeasedRequest& request) {
  if (request.record.has_lost_success) {
    end_lease(request.queue, {request.lease, Error{ErrorCode::kDataLoss, "a restore has lost the request's version"}});
    return;
  }
  auto on_resolved = [this, lease = request.lease, queue = request.queue, stored_version = request.record.version,
                      can_wait = request.remaining_time > kMaxSubmissionDeadline](const client::VersionResult& version,
                                                                                  bool is_expired) {
    if (is_expired || (can_wait && !version.is_ok() && version.get_error().code == ErrorCode::kUnavailable)) {
      wire::EvaluationHistory history;
      history.set_last_error_message(is_expired ? "no server has named the active version"
                                                : version.get_error().message.substr(0, kMaxStoredErrorBytes));
      schedule_retry(lease, queue, std::move(history));
    } else {
      end_lease(queue, {.lease = lease, .active_version = version.is_ok() ? *version : stored_version});
    }
  };
  client_.resolve_expiring_model(request.record.version->manifest.name, std::nullopt,
                                 lifetime_.bind_callback(std::move(on_resolved)));
}

void Dispatcher::submit_request(const LeasedRequest& request) {
  Result<RingArray> input = decode_input(request.record, model::view_as_bytes(request.encoded_input));
  if (!input.is_ok()) {
    end_lease(request.queue, {request.lease, input.get_error()});
    return;
  }
  running_requests_[request.record.id] = {request.queue.get_priority()};
  client_.submit_request(
      {.version = request.record.version,
       .input = *std::move(input),
       .deadline = std::clamp<Duration>(request.remaining_time, 100ms, kMaxSubmissionDeadline),
       .priority = kClientPriorities[size_t(request.record.priority)],
       .age = request.record.timeout - request.remaining_time,
       .id = request.record.id,
       .final_deadline = request.remaining_time},
      lifetime_.bind_callback([this, lease = request.lease, queue = request.queue, age = request.age,
                               acceptance_time = loop_.get_time() - request.age](client::Response response) {
        wire::EvaluationHistory history = create_history(response, acceptance_time, age);
        handle_response(lease, queue, std::move(response), std::move(history));
      }));
}

// A pair that does not know the version may be stale, so its answer is not final.
void Dispatcher::handle_response(const Lease& lease, const QueueKey& queue, client::Response response,
                                 wire::EvaluationHistory history) {
  if (const auto running = running_requests_.extract(response.request_id);
      !response.result.is_ok() && running && running.mapped().is_withdrawn) {
    end_lease(queue, {lease, std::nullopt, std::move(history)});
    return;
  }
  if (response.result.is_ok()) {
    failures_.erase(queue.version_id);
    slots_.set_failing(queue, false);
    end_lease(queue,
              {lease, std::move(response.result->logits_fixed_point), std::move(history), std::move(response.usage)});
    return;
  }
  const Error& error = response.result.get_error();
  VersionFailure& failure = failures_[queue.version_id];
  const bool is_invalid = error.code == ErrorCode::kInvalidArgument || error.code == ErrorCode::kPermissionDenied;
  failure = {error.message, is_invalid ? failure.invalid_count + 1 : 0};
  const bool is_final = response.is_version_deleted || failure.invalid_count >= kMaxInvalidCount;
  slots_.set_failing(queue, !is_final);
  if (is_final) {
    end_lease(queue, {lease, error, std::move(history)});
    return;
  }
  schedule_retry(lease, queue, std::move(history));
}

void Dispatcher::schedule_retry(const Lease& lease, const QueueKey& queue, wire::EvaluationHistory history) {
  loop_.post_after(from_seconds(to_seconds(kMeanRetryDelay) * (0.5 + random_.generate_fraction())),
                   lifetime_.bind_callback([this, lease, queue, history = std::move(history)] {
                     skip_request_briefly(lease->id);
                     end_lease(queue, {lease, std::nullopt, history});
                   }));
}

void Dispatcher::skip_request_briefly(const std::string& id) {
  if (spool_->is_shared()) {
    recently_released_ids_.insert(id);
    loop_.post_after(kReclaimDelay, lifetime_.bind_callback([this, id] { recently_released_ids_.erase(id); }));
  }
}

void Dispatcher::end_lease(const QueueKey& queue, EndedLease ended) {
  slots_.release_slot(queue);
  unsaved_leases_.push_back(std::move(ended));
  request_exchange();
}

}  // namespace twinfer::gateway
