#include "server/session/session.h"

#include <spdlog/spdlog.h>

#include "server/session/follower.h"
#include "server/session/leader.h"
#include "server/wire_format.h"
#include "supply/dealer_source/dealer_source.h"
#include "supply/two_party_source/two_party_source.h"

namespace twinfer::server {
namespace {

constexpr Duration kUpdateInterval = std::chrono::milliseconds(25);
constexpr int kHeartbeatsPerSilenceTimeout = 5;
// Running scans or jobs without any task or frame for this many session timeouts end the session.
constexpr int kProgressTimeoutFactor = 6;

// Both servers report the error, and their ledgers usually have the same path.
Error explain_catch_up_failure(const ServerContext& server, const Error& error) {
  return error.code == ErrorCode::kDataLoss
             ? add_context(error, fmt::format("the ledger of {} is damaged", server.config.node.identity.name))
             : error;
}

}  // namespace

Session::Session(ServerContext& server, UsageRecorder& usage, Handshake handshake,
                 Callback<void(const Error&)> on_ended)
    : server_(server),
      on_ended_(std::move(on_ended)),
      id_(handshake.session_id),
      output_mask_key_(handshake.output_mask_key),
      nonces_(handshake.nonces),
      partner_memory_bytes_(handshake.partner_memory_bytes),
      partner_worker_count_(handshake.partner_worker_count > 0 ? handshake.partner_worker_count
                                                               : server.workers.get_thread_count()),
      generation_parameters_{handshake.ot_parameters, server.generation_parameters.lattice},
      link_(server, std::move(handshake), create_link_callbacks()),
      engine_(server.loop, server.workers, link_, id_, server.pipeline_options),
      weight_verifier_(server, link_, engine_, [this](const Error& error) { end_session(error); }),
      source_(create_source()),
      catch_up_(server.ledger_writer, link_,
                [this](const Error& error) { end_session(explain_catch_up_failure(server_, error)); }),
      lifecycle_catch_up_(server.model_store, link_, [this](const Error& error) { end_session(error); }),
      usage_copier_(usage, link_, server.get_partner_endpoint().identity.name),
      record_log_(server, id_, link_, [this](const Error& error) { end_session(error); }),
      batch_runner_(engine_, weight_verifier_, server.config.location.party, output_mask_key_) {
  SessionContext context{server,
                         id_,
                         link_,
                         engine_,
                         weight_verifier_,
                         *source_,
                         record_log_,
                         batch_runner_,
                         [this] { request_update(); },
                         generation_parameters_,
                         partner_worker_count_};
  if (server.is_leader()) {
    role_ = std::make_unique<Leader>(std::move(context), partner_memory_bytes_);
  } else {
    role_ = std::make_unique<Follower>(std::move(context));
  }
  engine_.set_failure_hook([this](const Error& error) {
    spdlog::error("{}", error.message);
    end_session(error);
  });
  engine_.set_trace_hook([&server](const pipeline::TraceEvent& event) {
    if (const auto trace = server.trace.lock()) {
      trace->add_event(event);
    }
  });
  spdlog::info("session {} started", id_.to_hex());
  server_.metrics.sessions.Increment();
  server_.loop.post(lifetime_.bind_callback([this] { run_periodic_update(); }));
}

std::unique_ptr<supply::BundleSource> Session::create_source() {
  const Party party = server_.config.location.party;
  if (server_.has_dealers()) {
    return supply::create_dealer_source(server_.dealer_client, id_, party, server_.get_weight_use());
  }
  return supply::create_two_party_source(
      {.loop = server_.loop,
       .workers = server_.workers,
       .random = seed_recorder_,
       .engine = engine_,
       .options = server_.pipeline_options,
       .parameters = generation_parameters_,
       .common_worker_count = std::min(server_.workers.get_thread_count(), partner_worker_count_),
       .party = party,
       .session_id = id_,
       .nonces = nonces_,
       .on_failure = [this](const Error& error) { end_session(error); },
       .on_failed_check = [&log = server_.failed_checks, id = id_] { log.record_failure(id); }});
}

PeerLink::Callbacks Session::create_link_callbacks() {
  return {
      .on_control_message = [this](const wire::PeerMessage& message) { return handle_control_message(message); },
      .on_frame = [this](Bytes header, Buffer payload) { return engine_.receive_frame(header, std::move(payload)); },
      .on_writable = [this] { engine_.resume_sending(); },
      .on_partner_timeout = [this](const Error& error) { handle_timeout(error); },
      .on_resumed = [this] { handle_resumed_link(); },
      .on_failure = [this](const Error& error) { end_session(error); },
  };
}

void Session::handle_join(const wire::PeerJoin& join, std::unique_ptr<PeerConnection> connection) {
  link_.handle_join(join, std::move(connection));
}

// Clients need not wait for a resumption, and a draining server has no use for one after their attempts have failed.
void Session::handle_timeout(const Error& reason) {
  if (drain_reason_ || !link_.can_resume()) {
    end_session(reason);
    return;
  }
  has_timed_out_ = true;
  link_.handle_timeout(reason);
  const Error error = add_context(reason, "the session is suspended");
  batch_runner_.abort_attempts(error);
  role_->abort_attempts(error);
}

// An alert counts the sessions, and must also see a link that times out repeatedly.
void Session::handle_resumed_link() {
  if (std::exchange(has_timed_out_, false)) {
    server_.metrics.sessions.Increment();
  }
  lifecycle_catch_up_.send_records();
}

Status Session::handle_control_message(const wire::PeerMessage& message) {
  if (message.has_ping()) {
    return ping_relay_.handle_ping();
  }
  request_update();
  if (message.has_heartbeat()) {
    partner_heartbeat_ = message.heartbeat();
    const auto& dealer_names = message.heartbeat().failed_dealer_names();
    server_.dealer_client.set_partner_failures({dealer_names.begin(), dealer_names.end()});
    role_->handle_heartbeat(message.heartbeat());
    return {};
  }
  if (message.has_catch_up()) {
    return catch_up_.handle_message(message.catch_up());
  }
  if (message.has_lifecycle_record()) {
    lifecycle_catch_up_.handle_message(message);
    return {};
  }
  if (message.has_usage_cursor() || message.has_usage_changes()) {
    return usage_copier_.handle_message(message);
  }
  if (message.has_session_error()) {
    return add_context(decode_error(message.session_error()), "the partner ended the session");
  }
  if (!catch_up_.is_complete()) {
    return make_error(ErrorCode::kProtocolViolation, "the partner sent a message of kind {} during the ledger catch-up",
                      static_cast<int>(message.kind_case()));
  }
  if (message.has_weight_digest()) {
    return weight_verifier_.handle_digest(message.weight_digest());
  }
  if (message.has_version_outcome() && !message.version_outcome().has_error()) {
    if (const Status status = check_partner_plan(message.version_outcome()); !status.is_ok()) {
      wire::PeerMessage failure = message;
      *failure.mutable_version_outcome()->mutable_error() = encode_error(status.get_error());
      return role_->handle_message(failure);
    }
  }
  return role_->handle_message(message);
}

Status Session::check_partner_plan(const wire::PeerOutcome& outcome) const {
  TWINFER_ASSIGN_OR_RETURN(const ModelVersionId version_id, ModelVersionId::parse_bytes(outcome.id()));
  const auto served = server_.catalog.find_version(version_id);
  if (served == nullptr) {
    return make_error(ErrorCode::kUnavailable, "the leader does not serve model version {}", version_id.to_hex());
  }
  if (outcome.plan_digest() != model::view_as_text(served->plan->digest)) {
    return make_error(ErrorCode::kUnavailable, "the builds of the pair's servers derive different plans for version {}",
                      version_id.to_hex());
  }
  return {};
}

Status Session::check_own_health() const {
  if (end_reason_) {
    return *end_reason_;
  }
  if (drain_reason_) {
    return *drain_reason_;
  }
  if (is_partner_silent()) {
    return make_error(ErrorCode::kUnavailable, "the partner is silent");
  }
  TWINFER_RETURN_IF_ERROR(server_.ledger_writer.check_health());
  if (ping_relay_.get_worker_delay() > server_.config.session_timeout) {
    return make_error(ErrorCode::kUnavailable, "no worker has taken a task for {} s",
                      to_seconds(server_.config.session_timeout));
  }
  if (!catch_up_.is_complete() || !lifecycle_catch_up_.is_complete() || !partner_heartbeat_) {
    return make_error(ErrorCode::kUnavailable, "the session is starting");
  }
  return {};
}

Status Session::check_own_readiness() const {
  TWINFER_RETURN_IF_ERROR(check_own_health());
  return link_.has_all_connections() ? source_->check_readiness()
                                     : make_error(ErrorCode::kUnavailable, "the session is starting");
}

bool Session::can_refill_early() const { return link_.needs_several_dial_rounds() && check_own_health().is_ok(); }

bool Session::can_refill_pool() const {
  return can_refill_early() && (partner_heartbeat_->unready_reason().empty() || partner_heartbeat_->is_connecting());
}

Status Session::check_readiness() const {
  if (const Status status = check_own_readiness(); !status.is_ok()) {
    return Error{ErrorCode::kUnavailable, status.get_error().message};
  }
  if (partner_heartbeat_ && !partner_heartbeat_->unready_reason().empty()) {
    return make_error(ErrorCode::kUnavailable, "the partner is not ready: {}", partner_heartbeat_->unready_reason());
  }
  return {};
}

void Session::submit_attempt(std::unique_ptr<Attempt> attempt) {
  role_->submit_attempt(std::move(attempt));
  request_update();
}

wire::LoadReport Session::report_load() const {
  wire::LoadReport report;
  report.set_is_partner_silent(is_partner_silent() || link_.get_silence() > admission::kLagLimit);
  report.set_running_scan_count(static_cast<uint32_t>(batch_runner_.get_scan_count()));
  role_->report_load(report);
  return report;
}

void Session::start_draining(std::string reason) {
  drain_reason_ = Error{ErrorCode::kUnavailable, std::move(reason)};
  request_update();
}

// A leader that is drained proposes nothing more, and all its proposals precede its heartbeat.
bool Session::is_drained() const {
  return (drain_reason_ || (partner_heartbeat_ && partner_heartbeat_->is_draining())) &&
         batch_runner_.get_scan_count() == 0;
}

void Session::end_session(const Error& reason) {
  if (end_reason_) {
    return;
  }
  end_reason_ = reason;
  wire::PeerMessage message;
  *message.mutable_session_error() = encode_error(*end_reason_);
  link_.send_control_message(message);
  link_.close_connections();
  lifetime_.cancel_callbacks();
  server_.loop.post(lifetime_.bind_callback(
      [on_ended = std::move(on_ended_), reason = *end_reason_]() mutable { on_ended(reason); }));
}

void Session::request_update() {
  if (!std::exchange(is_update_requested_, true)) {
    server_.loop.post(lifetime_.bind_callback([this] {
      is_update_requested_ = false;
      update_session();
    }));
  }
}

void Session::run_periodic_update() {
  server_.loop.post_after(kUpdateInterval, lifetime_.bind_callback([this] { run_periodic_update(); }));
  if (const Status status = check_progress(); !status.is_ok()) {
    end_session(status.get_error());
  } else if (const Status silence = link_.check_silence(); !silence.is_ok()) {
    handle_timeout(silence.get_error());
  }
  if (server_.is_leader() && check_readiness().is_ok()) {
    ping_relay_.start_pings();
  }
  count_generation();
  update_session();
}

void Session::count_generation() {
  const pipeline::Counters& counters = engine_.get_counters();
  const pipeline::Counters previous = std::exchange(exported_counters_, counters);
  server_.metrics.generation_sent_bytes.Increment(
      static_cast<double>(counters.sent.job_payload_bytes - previous.sent.job_payload_bytes));
  server_.metrics.generation_seconds.Increment(to_seconds(counters.job_busy_time - previous.job_busy_time));
}

void Session::update_session() {
  if (end_reason_) {
    return;
  }
  // The heartbeat goes first, so that the follower is ready when the leader's first decisions arrive.
  send_heartbeat();
  if (const Status status = role_->update_state(check_readiness(), can_refill_pool()); !status.is_ok()) {
    end_session(status.get_error());
  } else if (drain_reason_ && is_drained() && partner_heartbeat_ && partner_heartbeat_->is_drained()) {
    end_session(*drain_reason_);
  }
}

Status Session::check_progress() {
  const Duration timeout = server_.config.session_timeout;
  TWINFER_RETURN_IF_ERROR(link_.check_connections());
  if (server_.ledger_writer.get_busy_duration() > timeout) {
    return make_error(ErrorCode::kUnavailable, "the ledger was unavailable for {} s", to_seconds(timeout));
  }
  const TimePoint now = server_.loop.get_time();
  const uint64_t count = engine_.get_counters().task_count + engine_.get_counters().received.frame_count;
  if (std::exchange(progress_count_, count) != count || link_.is_suspended() ||
      batch_runner_.get_scan_count() + engine_.get_job_count() == 0) {
    progress_time_ = now;
  }
  if (now - progress_time_ > kProgressTimeoutFactor * timeout) {
    return make_error(ErrorCode::kDeadlineExceeded, "the running scans and jobs made no progress for {} s",
                      to_seconds(kProgressTimeoutFactor * timeout));
  }
  return {};
}

void Session::send_heartbeat() {
  wire::PeerMessage message;
  wire::PeerHeartbeat& heartbeat = *message.mutable_heartbeat();
  if (const Status readiness = check_own_readiness(); !readiness.is_ok()) {
    heartbeat.set_unready_reason(readiness.get_error().message);
    heartbeat.set_is_connecting(can_refill_early());
  }
  heartbeat.set_is_draining(drain_reason_.has_value());
  heartbeat.set_is_drained(is_drained());
  for (const std::string& name : server_.dealer_client.list_failed_dealers()) {
    heartbeat.add_failed_dealer_names(name);
  }
  role_->extend_heartbeat(heartbeat);
  std::string serialized = message.SerializeAsString();
  const TimePoint now = server_.loop.get_time();
  if (serialized != sent_heartbeat_ ||
      now - heartbeat_time_ >=
          std::min(admission::kReportInterval, server_.config.partner_silence_timeout / kHeartbeatsPerSilenceTimeout)) {
    link_.send_control_message(message);
    sent_heartbeat_ = std::move(serialized);
    heartbeat_time_ = now;
  }
}

}  // namespace twinfer::server
