#include "client/client.h"

#include <algorithm>

namespace twinfer::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCheckInterval = 25ms;
// The time after the deadline in which a server's own refusal, which names the cause, can still arrive.
constexpr Duration kRefusalTimeout = 1s;
// Lets the load report of a pair that has just failed an attempt arrive before the next attempt on that pair.
constexpr Duration kFailureRetryDelay = 200ms;

bool is_capacity_error(ErrorCode code) {
  return code == ErrorCode::kResourceExhausted || code == ErrorCode::kUnavailable ||
         code == ErrorCode::kDeadlineExceeded;
}

}  // namespace

Result<std::unique_ptr<Client>> Client::create(EventLoop& loop, transport::Network& network, RandomSource& random,
                                               std::vector<config::PairEntry> pairs, const ClientOptions& options) {
  std::unique_ptr<Client> client(new Client(loop, network, random, options));
  TWINFER_RETURN_IF_ERROR(client->set_pairs(std::move(pairs)));
  client->run_periodic_checks();
  return client;
}

Client::Client(EventLoop& loop, transport::Network& network, RandomSource& random, const ClientOptions& options)
    : loop_(loop),
      random_(random),
      options_(options),
      pool_(loop, network, random, *this),
      resolver_(loop, random, pool_),
      retry_token_count_(options.max_retry_token_count) {}

void Client::submit_request(Request request, ResponseCallback on_done) {
  const RequestIndex index = next_request_index_++;
  PendingRequest& pending = requests_[index];
  pending.index = index;
  pending.id = request.id ? *request.id : RequestId::generate(random_);
  pending.deadline = loop_.get_time() + request.deadline;
  pending.request = std::move(request);
  pending.on_done = std::move(on_done);
  retry_token_count_ = std::min(retry_token_count_ + options_.retry_tokens_per_request, options_.max_retry_token_count);

  const size_t element_count = model::get_input_shape(pending.request.version->manifest).get_element_count();
  if (pending.request.input.size() != element_count) {
    finish_request(pending, make_error(ErrorCode::kInvalidArgument, "the input has {} elements, expected {}",
                                       pending.request.input.size(), element_count));
  } else if (requests_.size() > options_.max_request_count) {
    finish_request(pending, make_error(ErrorCode::kResourceExhausted, "the client has its limit of {} open requests",
                                       options_.max_request_count));
  } else {
    advance_request(pending);
  }
}

void Client::handle_response(PairChannel& channel, Party party, const wire::ClientResponse& response, Buffer payload) {
  if (response.has_model_answer()) {
    resolver_.handle_answer(response.model_answer(), payload);
  }
  if (!response.has_update()) {
    return;
  }
  const Result<AttemptId> attempt_id = AttemptId::parse_bytes(response.update().attempt_id());
  const auto owner = attempt_id.is_ok() ? attempt_owners_.find(*attempt_id) : attempt_owners_.end();
  if (owner == attempt_owners_.end()) {
    return;  // The attempt has already ended.
  }
  PendingRequest& pending = requests_.at(owner->second);
  if (&pending.attempt->get_channel() == &channel) {
    handle_update(pending, party, response.update(), payload);
  }
}

void Client::handle_disconnection(PairChannel& channel, const Error& error) {
  const Error cause = {ErrorCode::kUnavailable, error.message};
  for (auto next = requests_.begin(); next != requests_.end();) {
    PendingRequest& pending = next++->second;
    if (pending.attempt && &pending.attempt->get_channel() == &channel) {
      retry_request(pending, cause, loop_.get_time() + kFailureRetryDelay);
    }
  }
}

void Client::handle_update(PendingRequest& pending, Party party, const wire::AttemptUpdate& update, Bytes payload) {
  const std::string& server = pending.attempt->get_channel().get_pair().servers[get_party_index(party)].identity.name;
  const TimePoint failure_retry_time = loop_.get_time() + kFailureRetryDelay;
  if (update.has_accepted()) {
    pending.attempt->mark_accepted();
  } else if (update.has_refused()) {
    handle_refusal(pending, add_context(decode_error(update.refused().error()), server),
                   std::chrono::milliseconds(update.refused().retry_delay_ms()));
  } else if (update.has_failed()) {
    pending.attempt->mark_accepted();
    retry_request(pending, add_context(decode_error(update.failed()), server), failure_retry_time);
  } else if (update.has_output()) {
    Result<std::optional<AttemptResult>> result = pending.attempt->add_output_share(party, update.output(), payload);
    if (!result.is_ok()) {
      retry_request(pending, add_context(result.get_error(), server), TimePoint::max());
    } else if (std::optional<AttemptResult>& complete_result = *result) {
      finish_request(pending, std::move(*complete_result));
    }
  }
}

void Client::handle_refusal(PendingRequest& pending, const Error& error, Duration retry_delay) {
  if (error.code == ErrorCode::kInvalidArgument) {
    finish_request(pending, error);
    return;
  }
  if (error.code == ErrorCode::kResourceExhausted || error.code == ErrorCode::kDeadlineExceeded) {
    pool_.report_overload();
    if (retry_token_count_ < 1) {
      finish_request(pending, error);
      return;
    }
    retry_token_count_ -= 1;
  }
  const Duration jittered_delay = from_seconds(to_seconds(retry_delay) * (1 + random_.generate_fraction() / 4));
  retry_request(pending, error, retry_delay == Duration::zero() ? TimePoint::max() : loop_.get_time() + jittered_delay);
}

void Client::run_periodic_checks() {
  pool_.update_channels(requests_.size());
  resolver_.advance_queries();
  advance_requests();
  loop_.post_after(kCheckInterval, lifetime_.bind_callback([this] { run_periodic_checks(); }));
}

void Client::advance_requests() {
  for (auto next = requests_.begin(); next != requests_.end();) {
    advance_request(next++->second);
  }
}

void Client::advance_request(PendingRequest& pending) {
  const TimePoint now = loop_.get_time();
  if (!pending.attempt) {
    if (now >= pending.deadline) {
      finish_request(pending, pending.last_error.value_or(pool_.describe_unavailability()));
    } else if (PairChannel* channel = select_pair(pending)) {
      start_attempt(pending, *channel);
    }
    return;
  }

  const bool is_accepted = pending.attempt->is_accepted();
  const PairChannel& current_channel = pending.attempt->get_channel();
  // A server cannot refuse an attempt that waits for its ledger record, and holds it until the session ends.
  const bool is_blocked = current_channel.is_stalled() || (!is_accepted && current_channel.has_unready_report());
  const Duration timeout = pending.request.deadline + (is_accepted ? options_.completion_timeout : kRefusalTimeout);
  if (now >= pending.deadline - pending.request.deadline + timeout) {
    finish_request(pending,
                   make_error(ErrorCode::kDeadlineExceeded, "pair {} did not {} the scan within {} s",
                              current_channel.get_pair().id, is_accepted ? "finish" : "accept", to_seconds(timeout)));
  } else if (is_blocked && now < pending.deadline && pending.attempt_count < options_.max_attempt_count) {
    // Without another pair the attempt stays open, since a short pause resumes.
    if (PairChannel* channel = select_pair(pending)) {
      close_attempt(pending);
      start_attempt(pending, *channel);
    }
  }
}

PairChannel* Client::select_pair(const PendingRequest& pending) {
  return pool_.select_pair(pending.request.version->id, [&](PairId pair_id) {
    const auto retry_time = pending.earliest_retry_times.find(pair_id);
    return retry_time == pending.earliest_retry_times.end() || retry_time->second <= loop_.get_time();
  });
}

void Client::start_attempt(PendingRequest& pending, PairChannel& channel) {
  const Request& request = pending.request;
  pending.attempt = std::make_unique<Attempt>(channel, random_, *request.version, request.input,
                                              pending.deadline - loop_.get_time(), request.priority_class);
  attempt_owners_.emplace(pending.attempt->get_id(), pending.index);
  ++pending.attempt_count;
  pending.last_pair_id = channel.get_pair().id;
}

void Client::close_attempt(PendingRequest& pending) {
  if (pending.attempt) {
    pending.was_accepted |= pending.attempt->is_accepted();
    attempt_owners_.erase(pending.attempt->get_id());
    pending.attempt.reset();
  }
}

void Client::retry_request(PendingRequest& pending, const Error& error, TimePoint earliest_retry_time) {
  pending.earliest_retry_times[pending.attempt->get_channel().get_pair().id] = earliest_retry_time;
  pending.last_error = error;
  close_attempt(pending);
  const size_t excluded_pair_count = std::ranges::count_if(
      pending.earliest_retry_times, [&](const auto& retry_time) { return retry_time.second >= pending.deadline; });
  if (pending.attempt_count >= options_.max_attempt_count || excluded_pair_count >= pool_.get_fleet_size()) {
    finish_request(pending, error);
  } else {
    advance_request(pending);
  }
}

void Client::finish_request(PendingRequest& pending, Result<AttemptResult> result) {
  close_attempt(pending);
  RequestStatus status = RequestStatus::kSucceeded;
  if (!result.is_ok()) {
    const bool is_refused = !pending.was_accepted && is_capacity_error(result.get_error().code);
    status = is_refused ? RequestStatus::kRefused : RequestStatus::kFailed;
  }
  Response response = {pending.id,        pending.request.version->id, status,
                       std::move(result), pending.attempt_count,       pending.last_pair_id};
  loop_.post(lifetime_.bind_callback([on_done = std::move(pending.on_done), response = std::move(response)]() mutable {
    on_done(std::move(response));
  }));
  requests_.erase(RequestIndex{pending.index});
}

}  // namespace twinfer::client
