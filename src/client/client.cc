#include "client/client.h"

#include <algorithm>

#include "ring/elementwise.h"

namespace twinfer::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCheckInterval = 25ms;
// The time after the deadline in which a server's own refusal, which names the cause, can still arrive.
constexpr Duration kRefusalTimeout = 1s;
// Lets the load report of a pair that has just failed an attempt arrive before the next attempt on that pair.
constexpr Duration kFailureRetryDelay = 200ms;
// About the interval at which servers and clients reconnect.
constexpr Duration kOutageRetryDelay = 1s;
// Longer than a handshake. A client that reaches no server for this long tries all pairs, since a handshake with a
// silent one takes 5 s to fail.
constexpr Duration kSearchDelay = 2s;
// Well below the grace period in which a server of release 0.2.0 waits for a report.
constexpr Duration kPendingVersionReportInterval = 1s;

bool is_capacity_error(ErrorCode code) {
  return code == ErrorCode::kResourceExhausted || code == ErrorCode::kUnavailable ||
         code == ErrorCode::kDeadlineExceeded;
}

// A pair has at most one open attempt of a request.
AttemptSummary& get_last_summary(std::vector<AttemptSummary>& summaries, PairId pair_id) {
  return *std::ranges::find(summaries.rbegin(), summaries.rend(), pair_id, &AttemptSummary::pair_id);
}

}  // namespace

Result<std::unique_ptr<Client>> Client::create(EventLoop& loop, transport::Network& network, RandomSource& random,
                                               const identity::SignatureVerifier& verifier,
                                               std::vector<config::PairEntry> pairs, const ClientOptions& options) {
  std::unique_ptr<Client> client(new Client(loop, network, random, verifier, options));
  TWINFER_RETURN_IF_ERROR(client->set_pairs(std::move(pairs)));
  client->run_periodic_checks();
  return client;
}

Client::Client(EventLoop& loop, transport::Network& network, RandomSource& random,
               const identity::SignatureVerifier& verifier, const ClientOptions& options)
    : loop_(loop),
      random_(random),
      options_(options),
      pool_(loop, network, random, *this),
      resolver_(loop, random, pool_, verifier, options.pinned_versions),
      router_(*this, random) {}

Status Client::set_pairs(std::vector<config::PairEntry> pairs) {
  resolver_.verify_records();
  reporter_.handle_cluster_change();
  return pool_.set_pairs(std::move(pairs));
}

void Client::set_pending_versions(std::vector<std::shared_ptr<const model::ModelVersion>> versions) {
  pending_versions_ = std::move(versions);
}

void Client::report_pending_versions() {
  if (!pending_versions_ || loop_.get_time() < next_report_time_) {
    return;
  }
  next_report_time_ = loop_.get_time() + kPendingVersionReportInterval;
  wire::ClientRequest request;
  wire::PendingVersions& report = *request.mutable_pending_versions();
  std::set<ModelVersionId> retired_ids;
  for (const auto& version : *pending_versions_) {
    report.add_version_ids(version->id.to_bytes());
    resolver_.follow_version(version);
    if (is_retired(*version)) {
      retired_ids.insert(version->id);
    }
  }
  pool_.set_retained_versions(std::move(retired_ids));
  for (const auto& [channel, party] : pool_.list_reachable_servers()) {
    channel->send_request(party, request);
  }
}

void Client::submit_request(Request request, ResponseCallback on_done) {
  const RequestIndex index = next_request_index_++;
  PendingRequest& pending = requests_[index];
  pending.index = index;
  pending.id = request.id ? *request.id : RequestId::generate(random_);
  pending.submission_time = loop_.get_time();
  pending.deadline = pending.submission_time + request.deadline;
  pending.input_checksum = ring::compute_checksum(request.input);
  pending.request = std::move(request);
  pending.on_done = std::move(on_done);

  const size_t element_count = model::get_input_shape(pending.request.version->manifest).get_element_count();
  if (pending.request.input.size() != element_count) {
    finish_request(pending, make_error(ErrorCode::kInvalidArgument, "the input has {} elements, expected {}",
                                       pending.request.input.size(), element_count));
  } else if (requests_.size() > options_.max_request_count) {
    finish_request(pending, make_error(ErrorCode::kResourceExhausted, "the client has its limit of {} open requests",
                                       options_.max_request_count));
  } else {
    pool_.set_routed_version(pending.request.version->id);
    router_.add_request(index, pending.request.version->id, pending.request.priority,
                        pending.submission_time - pending.request.age,
                        std::max(pending.deadline, pending.submission_time + pending.request.final_deadline));
    request_routing();
    if (submission_listener_ && !pending.request.pair_id) {
      loop_.post(lifetime_.bind_callback([this, version = pending.request.version] {
        if (submission_listener_) {
          submission_listener_(version);
        }
      }));
    }
  }
}

std::vector<std::shared_ptr<const model::ModelVersion>> Client::list_requested_versions() const {
  std::vector<std::shared_ptr<const model::ModelVersion>> versions;
  versions.reserve(requests_.size());
  for (const auto& [index, pending] : requests_) {
    versions.push_back(pending.request.version);
  }
  return versions;
}

bool Client::withdraw_request(RequestId id, const Error& cause) {
  const auto position = std::ranges::find(requests_, id, [](const auto& entry) { return entry.second.id; });
  if (position == requests_.end() || std::ranges::any_of(position->second.attempts, [&](const auto& entry) {
        return entry.second->is_accepted() &&
               get_health(position->first, entry.first) != admission::AttemptHealth::kStalled;
      })) {
    return false;
  }
  finish_request(position->second, cause);
  return true;
}

void Client::handle_response(PairChannel& channel, Party party, const wire::ClientResponse& response, Buffer payload) {
  if (response.has_pair_update()) {
    reporter_.handle_pair_update(response.pair_update());
  }
  if (response.has_stored_usage_id()) {
    reporter_.handle_stored_usage(channel, party, response.stored_usage_id());
  }
  // A removed pair may belong to another cluster.
  if (response.has_model_answer() && pool_.is_listed(channel.get_pair())) {
    const wire::ModelAnswer& answer = response.model_answer();
    resolver_.handle_answer({&channel, party}, answer, payload);
    if (answer.has_placement() && resolver_.find_owner(answer.query().model_name())) {
      placements_.set_placement(answer.query().model_name(),
                                {answer.placement().pair_ids().begin(), answer.placement().pair_ids().end()});
    }
  }
  if (response.has_load() && !requests_.empty()) {
    request_routing();
  }
  if (!response.has_update()) {
    return;
  }
  const Result<AttemptId> attempt_id = AttemptId::parse_bytes(response.update().attempt_id());
  const auto owner = attempt_id.is_ok() ? open_attempts_.find(*attempt_id) : open_attempts_.end();
  if (owner == open_attempts_.end()) {
    return;  // The attempt has already ended.
  }
  PendingRequest& pending = requests_.at(owner->second.request_index);
  if (Attempt& attempt = *owner->second.attempt; &attempt.get_channel() == &channel) {
    handle_update(pending, attempt, party, response.update(), payload);
  }
}

void Client::handle_disconnection(PairChannel& channel, std::optional<Party> party, const Error& error) {
  const Error cause = {ErrorCode::kUnavailable, error.message};
  for (auto next = requests_.begin(); next != requests_.end();) {
    PendingRequest& pending = next++->second;
    const auto attempt = pending.attempts.find(channel.get_pair().id);
    if (attempt != pending.attempts.end() && &attempt->second->get_channel() == &channel &&
        !(party && attempt->second->has_output_share(*party))) {
      retry_request(pending, attempt->first, cause, loop_.get_time() + kFailureRetryDelay);
    }
  }
}

void Client::handle_update(PendingRequest& pending, Attempt& attempt, Party party, const wire::AttemptUpdate& update,
                           Bytes payload) {
  const config::PairEntry& pair = attempt.get_channel().get_pair();
  const std::string& server = pair.servers[get_party_index(party)].identity.name;
  if (update.has_accepted() || update.has_failed()) {
    if (!attempt.is_accepted()) {
      get_last_summary(pending.summaries, pair.id).acceptance_time = loop_.get_time();
    }
    attempt.mark_accepted();
    router_.record_acceptance(pending.index, pair.id, loop_.get_time());
  }
  Status status;
  if (update.has_refused() || update.has_failed()) {
    status = decode_error(update.has_refused() ? update.refused().error() : update.failed());
  } else if (update.has_output()) {
    status = attempt.add_output_share(party, update.output(), payload);
    if (status.is_ok() && attempt.has_output()) {
      if (ring::compute_checksum(pending.request.input) != pending.input_checksum) {
        finish_request(pending, make_error(ErrorCode::kUnavailable,
                                           "the scan has changed in this client's memory, which may be faulty"));
        return;
      }
      pending.last_pair_id = pair.id;
      const model::ModelVersion& version = *pending.request.version;
      pending.usage = reporter_.count_request(attempt.get_channel(), version,
                                              resolver_.find_owner(version.manifest.name).value_or(""),
                                              attempt.get_id(), /*is_canary=*/pending.request.pair_id.has_value());
      finish_request(pending, attempt.take_output());
    }
  }
  if (status.is_ok()) {
    return;
  }
  const Error error = add_context(status.get_error(), server);
  if (update.has_refused()) {
    handle_refusal(pending, attempt, party, error, std::chrono::milliseconds(update.refused().retry_delay_ms()));
  } else {
    retry_request(pending, pair.id, error,
                  update.has_failed() || error.code == ErrorCode::kUnavailable ? loop_.get_time() + kFailureRetryDelay
                                                                               : TimePoint::max());
  }
}

void Client::handle_refusal(PendingRequest& pending, Attempt& attempt, Party party, const Error& error,
                            Duration retry_delay) {
  PairChannel& channel = attempt.get_channel();
  // One pair's restriction may be outdated.
  const bool is_denied =
      error.code == ErrorCode::kPermissionDenied && ++pending.denial_count >= PairPool::kMinPairCount;
  if ((error.code == ErrorCode::kInvalidArgument || is_denied) && pending.attempts.size() == 1) {
    finish_request(pending, error);
    return;
  }
  if (error.code == ErrorCode::kNotFound) {
    resolver_.exchange_records({&channel, party}, *pending.request.version);
  }
  if (error.code == ErrorCode::kResourceExhausted) {
    capacity_errors_.insert_or_assign(pending.request.version->id, error);
  }
  retry_request(pending, channel.get_pair().id, error,
                retry_delay == Duration::zero() ? TimePoint::max() : loop_.get_time() + retry_delay,
                /*is_refused=*/true);
}

// A request that runs on a responsive pair does not wait.
Duration Client::get_wait_time(const PendingRequest& pending) const {
  const bool is_running = std::ranges::any_of(pending.attempts, [](const auto& entry) {
    return entry.second->is_accepted() && !entry.second->get_channel().is_stalled();
  });
  return is_running ? Duration::zero() : loop_.get_time() - pending.submission_time;
}

void Client::update_channels() {
  for (const auto& [index, pending] : requests_) {
    if (!pending.request.pair_id) {
      placements_.count_request(*pending.request.version, get_wait_time(pending));
    }
  }
  pool_.set_required_channels(placements_.take_required_channels());
  const TimePoint now = loop_.get_time();
  const bool has_demand =
      !requests_.empty() || resolver_.is_resolving() || (pending_versions_ && !pending_versions_->empty());
  if (pool_.has_ready_pair()) {
    ready_time_ = now;
  }
  if (!has_demand || ready_time_ == now || !pool_.list_reachable_servers().empty()) {
    search_time_ = now + kSearchDelay;
  }
  pool_.update_channels(requests_.size(), resolver_.needs_more_pairs() || now >= search_time_);
}

void Client::run_periodic_checks() {
  update_channels();
  report_pending_versions();
  resolver_.advance_queries();
  for (auto next = requests_.begin(); next != requests_.end();) {
    check_expiry(next++->second);
  }
  route_requests();
  // The clients of one process share each wake-up.
  loop_.post_after(kCheckInterval - loop_.get_time().time_since_epoch() % kCheckInterval,
                   lifetime_.bind_callback([this] { run_periodic_checks(); }));
}

void Client::request_routing() {
  if (!std::exchange(is_routing_requested_, true)) {
    loop_.post(lifetime_.bind_callback([this] {
      is_routing_requested_ = false;
      route_requests();
    }));
  }
}

void Client::route_requests() {
  router_.route_requests(loop_.get_time());
  const std::set<PairId> live_ids = list_congested_pairs(/*is_bulk=*/false);
  const std::set<PairId> bulk_ids = list_congested_pairs(/*is_bulk=*/true);
  for (PairChannel* channel : pool_.get_channels()) {
    const PairId pair_id = channel->get_pair().id;
    const admission::Congestion congestion{live_ids.contains(pair_id), bulk_ids.contains(pair_id)};
    channel->send_demands(channel->is_usable() ? router_.find_demands(pair_id, loop_.get_time(), congestion)
                                               : admission::Demands());
  }
}

// For how long a slow model's scan may yield to faster ones.
Duration Client::get_yield_duration(const PendingRequest& pending, const Attempt& attempt) {
  const admission::PairLoad load =
      attempt.get_channel().get_state(pending.request.version->id).load.value_or(admission::PairLoad());
  return admission::kYieldTargetRatio * std::max(load.target - admission::kDefaultLatencyTarget, Duration::zero());
}

Duration Client::get_timeout_extension() const {
  Duration extension{};
  for (const auto& [attempt_id, entry] : open_attempts_) {
    extension =
        std::max(extension, get_yield_duration(requests_.at(entry.request_index), *entry.attempt) +
                                std::min<Duration>(entry.attempt->get_transfer_duration(), wire::kMaxTransferDuration));
  }
  return extension;
}

void Client::check_expiry(PendingRequest& pending) {
  if (pending.attempts.empty()) {
    if (loop_.get_time() >= pending.deadline || is_version_deleted(pending)) {
      finish_request(pending, explain_expiry(pending));
    }
    return;
  }
  const auto& [pair_id, attempt] =
      *std::ranges::max_element(pending.attempts, {}, [](const auto& entry) { return entry.second->is_accepted(); });
  const bool is_accepted = attempt->is_accepted();
  Duration timeout = pending.request.deadline + (is_accepted ? options_.completion_timeout : kRefusalTimeout) +
                     std::min<Duration>(attempt->get_transfer_duration(), wire::kMaxTransferDuration);
  if (is_accepted && loop_.get_time() - pending.submission_time >= timeout) {
    timeout += get_yield_duration(pending, *attempt);
  }
  if (loop_.get_time() - pending.submission_time >= timeout) {
    finish_request(pending, make_error(ErrorCode::kDeadlineExceeded, "pair {} did not {} the scan within {} s", pair_id,
                                       is_accepted ? "finish" : "accept", to_seconds(timeout)));
  }
}

// A refusal proves no deletion, since a server with a new disk may still be copying a retained share.
bool Client::is_version_deleted(const PendingRequest& pending) const {
  const model::VerifiedRecord* retirement = resolver_.find_retirement(*pending.request.version);
  return retirement != nullptr && retirement->is_forced;
}

Error Client::explain_expiry(const PendingRequest& pending) const {
  if (!pool_.has_ready_pair()) {
    const Error error = pool_.describe_unavailability();
    return pending.last_error ? make_error(pending.last_error->code, "{}; at the deadline, {}",
                                           pending.last_error->message, error.message)
                              : error;
  }
  if (pending.last_error) {
    return *pending.last_error;
  }
  if (checked_pair_ids_ && std::ranges::none_of(pool_.get_channels(), [this](const PairChannel* channel) {
        return channel->is_ready() && checked_pair_ids_->contains(channel->get_pair().id);
      })) {
    return make_error(ErrorCode::kUnavailable,
                      "no ready pair has passed a canary since the spool's restore, which needs two pairs to compare");
  }
  if (const auto error = capacity_errors_.find(pending.request.version->id); error != capacity_errors_.end()) {
    return error->second;
  }
  const std::optional<admission::Decision> refusal = router_.predict_refusal(pending.index);
  return make_error(ErrorCode::kResourceExhausted, "no pair had capacity before the deadline{}",
                    refusal ? fmt::format(": {}", admission::describe_refusal(*refusal)) : "");
}

std::vector<admission::PairState> Client::list_pairs(ModelVersionId version_id) const {
  std::vector<admission::PairState> pairs;
  for (const PairChannel* channel : pool_.get_channels()) {
    if (channel->is_usable()) {
      pairs.push_back(channel->get_state(version_id));
    }
  }
  return pairs;
}

// Slow uploads may share the hospital's uplink, so bulk attempts use only a few of those pairs at a time.
std::set<PairId> Client::list_congested_pairs(bool is_bulk) const {
  const std::vector<PairChannel*> channels = pool_.get_channels();
  const size_t slow_pair_count = std::ranges::count_if(channels, [](PairChannel* channel) {
    const UploadWindow& window = channel->get_upload_window();
    return window.was_last_upload_slow() && window.exceeds_bulk_minimum() && channel->is_usable();
  });
  const bool must_skip_slow_pairs = is_bulk && slow_pair_count >= admission::kMinSubsetSize;
  size_t open_bytes = 0;
  size_t window_bytes = admission::kMinSubsetSize * UploadWindow::kMinLiveBytes;
  for (PairChannel* channel : channels) {
    open_bytes += channel->get_upload_window().get_open_bytes();
    window_bytes += channel->get_upload_window().get_accepted_bytes();
  }
  std::set<PairId> congested_ids;
  for (PairChannel* channel : channels) {
    const UploadWindow& window = channel->get_upload_window();
    if (window.is_full(is_bulk, open_bytes >= window_bytes) || channel->has_slow_download() ||
        (must_skip_slow_pairs && window.was_last_upload_slow())) {
      congested_ids.insert(channel->get_pair().id);
    }
  }
  return congested_ids;
}

// A slow uplink also delays the other pairs' shares, and a second attempt would only lengthen its queue.
bool Client::has_slow_path(PairChannel& channel) const {
  return channel.get_upload_window().is_path_slow() && !channel.is_downloading() &&
         std::ranges::all_of(pool_.get_channels(), [&](PairChannel* other) {
           return other == &channel || other->get_upload_window().is_idle_and_fast();
         });
}

bool Client::has_stalled_upload(PairId pair_id) const {
  PairChannel& channel = pool_.get_channel(pair_id);
  return channel.get_upload_window().is_stalled() || channel.has_slow_download();
}

// A second attempt is outside the budget, so that a stalled attempt cannot exclude it. Beside one that progresses,
// large shares would delay the result by more than a faster pair can gain.
bool Client::can_transfer_shares(const PendingRequest& pending) const {
  const model::ModelVersion& version = *pending.request.version;
  const size_t byte_count = get_upload_bytes(version) + get_download_bytes(version);
  if (pending.attempts.empty()) {
    return transfer_budget_.can_reserve(version.id, byte_count);
  }
  return std::ranges::all_of(pending.attempts, [&](const auto& entry) {
    const Attempt& attempt = *entry.second;
    return (transfer_budget_.is_duplicate_cheap(byte_count) &&
            attempt.get_transfer_duration() <= UploadWindow::kSlowUploadDuration) ||
           get_health(pending.index, entry.first) == admission::AttemptHealth::kStalled ||
           (!attempt.is_accepted() && has_slow_path(attempt.get_channel()));
  });
}

bool Client::is_eligible(RequestIndex index, PairId pair_id) const {
  const PendingRequest& pending = requests_.at(index);
  const TimePoint now = loop_.get_time();
  const auto retry_time = pending.earliest_retry_times.find(pair_id);
  const bool is_allowed = pending.request.pair_id
                              ? pending.request.pair_id == pair_id
                              : (!checked_pair_ids_ || checked_pair_ids_->contains(pair_id)) &&
                                    placements_.is_eligible(pair_id, *pending.request.version, get_wait_time(pending));
  return now < pending.deadline && is_allowed && can_transfer_shares(pending) &&
         (retry_time == pending.earliest_retry_times.end() || retry_time->second <= now);
}

admission::AttemptHealth Client::get_health(RequestIndex index, PairId pair_id) const {
  const Attempt& attempt = *requests_.at(index).attempts.at(pair_id);
  const PairChannel& channel = attempt.get_channel();
  // A server cannot refuse an attempt that waits for its ledger record, and holds it until the session ends.
  if (channel.is_stalled() || (!attempt.is_accepted() && channel.has_unready_report())) {
    return admission::AttemptHealth::kStalled;
  }
  return channel.is_lagging(attempt.get_id()) || (!attempt.is_accepted() && has_slow_path(attempt.get_channel()))
             ? admission::AttemptHealth::kLagging
             : admission::AttemptHealth::kNormal;
}

std::optional<Duration> Client::find_remaining_time(RequestIndex index, PairId pair_id) const {
  const Attempt& attempt = *requests_.at(index).attempts.at(pair_id);
  const wire::LoadReport* report = attempt.get_channel().find_leader_report();
  // Reports wait behind an output share, and their delay then says nothing about the pair.
  if (report == nullptr || attempt.get_channel().is_downloading()) {
    return Duration::zero();
  }
  const auto entry = std::ranges::find(report->running_attempts(), attempt.get_id().to_bytes(),
                                       &wire::LoadReport::RunningAttempt::attempt_id);
  if (entry == report->running_attempts().end()) {
    return std::nullopt;
  }
  return std::chrono::microseconds(entry->remaining_time_us());
}

void Client::start_attempt(RequestIndex index, PairId pair_id, const admission::AttemptClass& attempt_class) {
  PendingRequest& pending = requests_.at(index);
  for (const auto& [earlier_pair_id, attempt] : pending.attempts) {
    attempt->cancel_attempt();
  }
  const Request& request = pending.request;
  const auto& attempt = pending.attempts[pair_id] =
      std::make_unique<Attempt>(pool_.get_channel(pair_id), transfer_budget_, random_, *request.version, request.input,
                                attempt_class, request.priority == admission::Priority::kUrgent);
  open_attempts_.emplace(attempt->get_id(), OpenAttempt{index, attempt.get()});
  pending.summaries.push_back({.pair_id = pair_id, .start_time = loop_.get_time()});
  pending.last_pair_id = pair_id;
}

void Client::close_attempt(PendingRequest& pending, PairId pair_id, Status status) {
  AttemptSummary& summary = get_last_summary(pending.summaries, pair_id);
  summary.end_time = loop_.get_time();
  summary.status = std::move(status);
  const std::unique_ptr<Attempt> attempt = std::move(pending.attempts.extract(pair_id).mapped());
  pending.was_accepted |= attempt->is_accepted();
  open_attempts_.erase(attempt->get_id());
}

void Client::retry_request(PendingRequest& pending, PairId pair_id, const Error& error, TimePoint earliest_retry_time,
                           bool is_refused) {
  pending.earliest_retry_times[pair_id] = earliest_retry_time;
  pending.last_error = error;
  close_attempt(pending, pair_id, error);
  router_.end_attempt(pending.index, pair_id, is_refused, loop_.get_time());
  finish_if_no_pair_remains(pending, error);
  request_routing();
}

void Client::deny_waiting_requests(ModelVersionId version_id, PairId pair_id, const Error& denial) {
  for (auto next = requests_.begin(); next != requests_.end();) {
    PendingRequest& pending = next++->second;
    if (pending.request.version->id != version_id || pending.request.pair_id || !pending.attempts.empty() ||
        std::exchange(pending.earliest_retry_times[pair_id], TimePoint::max()) == TimePoint::max()) {
      continue;
    }
    pending.last_error = denial;
    if (++pending.denial_count >= PairPool::kMinPairCount) {
      finish_request(pending, denial);
    } else {
      finish_if_no_pair_remains(pending, denial);
    }
  }
}

void Client::finish_if_no_pair_remains(PendingRequest& pending, const Error& error) {
  const size_t excluded_pair_count = std::ranges::count_if(
      pending.earliest_retry_times, [&](const auto& retry_time) { return retry_time.second >= pending.deadline; });
  if (pending.attempts.empty() && excluded_pair_count >= (pending.request.pair_id ? 1 : pool_.get_fleet_size())) {
    const bool is_expired = pending.deadline < loop_.get_time() + admission::kLagLimit;
    finish_request(pending, is_expired ? explain_expiry(pending) : error);
  }
}

// The delay that the last pair named, if it has not passed.
std::optional<Duration> Client::get_retry_delay(const PendingRequest& pending) const {
  const auto entry = pending.last_pair_id ? pending.earliest_retry_times.find(*pending.last_pair_id)
                                          : pending.earliest_retry_times.end();
  if (entry == pending.earliest_retry_times.end()) {
    return kOutageRetryDelay;
  }
  if (entry->second == TimePoint::max()) {
    return std::nullopt;
  }
  return std::max(entry->second - loop_.get_time(), kOutageRetryDelay);
}

void Client::finish_request(PendingRequest& pending, Result<OutputShares> output) {
  while (!pending.attempts.empty()) {
    const PairId pair_id = pending.attempts.begin()->first;
    close_attempt(pending, pair_id,
                  !output.is_ok()                   ? output.get_error()
                  : pair_id == pending.last_pair_id ? Status()
                                                    : Error{ErrorCode::kUnavailable, "another attempt ended first"});
  }
  router_.remove_request(pending.index);
  const std::shared_ptr<const model::ModelVersion>& version = pending.request.version;
  if (requests_.size() == 1) {
    capacity_errors_.clear();
  }
  Response response = {.request_id = pending.id,
                       .version_id = version->id,
                       .status = RequestStatus::kSucceeded,
                       .result = AttemptResult(),
                       .attempt_count = uint32_t(pending.summaries.size()),
                       .attempts = std::move(pending.summaries),
                       .pair_id = pending.last_pair_id,
                       .had_ready_pair = ready_time_ >= pending.submission_time || pool_.has_ready_pair(),
                       .usage = std::move(pending.usage)};
  if (!output.is_ok()) {
    response.is_version_deleted = is_version_deleted(pending);
    response.result =
        !response.is_version_deleted
            ? output.get_error()
            : make_error(ErrorCode::kNotFound, "the vendor retired version {} of model {}, and its shares are deleted",
                         version->id.to_hex(), version->manifest.name);
    const bool is_temporary = is_capacity_error(response.result.get_error().code);
    response.status = is_temporary && !pending.was_accepted ? RequestStatus::kRefused : RequestStatus::kFailed;
    response.retry_delay = is_temporary ? get_retry_delay(pending) : std::nullopt;
  } else if (scan_listener_ && !pending.request.pair_id) {
    loop_.post(lifetime_.bind_callback([this, version, pair_id = *pending.last_pair_id] {
      if (scan_listener_) {
        scan_listener_(version, pair_id);
      }
    }));
  }
  // The shares are added only here, after every decision about the request, so that no server can observe a logit.
  loop_.post(lifetime_.bind_callback([on_done = std::move(pending.on_done), response = std::move(response), version,
                                      output = std::move(output)]() mutable {
    if (output.is_ok()) {
      response.result = reconstruct_result(*version, *output);
    }
    on_done(std::move(response));
  }));
  requests_.erase(RequestIndex{pending.index});
}

}  // namespace twinfer::client
