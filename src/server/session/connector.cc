#include "server/session/connector.h"

#include <spdlog/spdlog.h>

#include "config/link_table.h"
#include "model/digest.h"
#include "server/wire_format.h"
#include "wire/evaluation.h"

namespace twinfer::server {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinBackoff = 100ms;
constexpr Duration kMaxBackoff = 1s;
// A second copy of the leader dials rarely, so that the first one also gets the next session.
constexpr Duration kMaxSecondCopyBackoff = 60s;
constexpr ErrorCode kSecondCopyCode = ErrorCode::kResourceExhausted;
constexpr size_t kNonceBytes = 32;

void send_hello(PeerConnection& connection, const wire::PeerHello& hello) {
  wire::PeerMessage message;
  *message.mutable_hello() = hello;
  connection.get_transport().send_message(message);
}

Status send_refusal(PeerConnection& connection, const Error& error) {
  wire::PeerMessage refusal;
  *refusal.mutable_session_error() = encode_error(error);
  connection.get_transport().send_message(refusal);
  return error;
}

Status check_hello(const wire::PeerHello& own_hello, const wire::PeerHello& partner_hello) {
  if (partner_hello.nonce().size() != kNonceBytes || partner_hello.data_connection_count() == 0 ||
      partner_hello.data_connection_count() > config::kMaxPeerConnectionCount) {
    return make_error(ErrorCode::kProtocolViolation, "the partner's hello has {} nonce bytes and {} data connections",
                      partner_hello.nonce().size(), partner_hello.data_connection_count());
  }
  // Another evaluation version may list other options, and the known answer depends on the option `dealers`.
  if (own_hello.evaluation().version() == partner_hello.evaluation().version() &&
      own_hello.shared_options() != partner_hello.shared_options()) {
    return make_error(ErrorCode::kFailedPrecondition, "the pair's options differ: '{}' here, '{}' at the partner",
                      own_hello.shared_options(), partner_hello.shared_options());
  }
  if (const Status status = wire::compare_evaluations(own_hello.evaluation(), partner_hello.evaluation());
      !status.is_ok()) {
    return add_context(status.get_error(), "the partner is incompatible");
  }
  if (partner_hello.lpn_table_mib() != 0 && ot::find_published_parameters(partner_hello.lpn_table_mib()) == nullptr) {
    return make_error(ErrorCode::kProtocolViolation, "the partner asks for an unknown LPN table of {} MiB",
                      partner_hello.lpn_table_mib());
  }
  return {};
}

Status check_health(const ServerContext& server) {
  TWINFER_RETURN_IF_ERROR(server.ledger_writer.check_health());
  return server.has_dealers() ? Status() : server.failed_checks.check_partner();
}

SessionId derive_session_id(const wire::PeerHello& leader_hello, const wire::PeerHello& follower_hello) {
  const model::Digest digest =
      model::compute_digest({model::view_as_bytes("twinfer session 1"), model::view_as_bytes(leader_hello.nonce()),
                             model::view_as_bytes(follower_hello.nonce())});
  SessionId session_id;
  std::copy_n(digest.begin(), session_id.bytes.size(), session_id.bytes.begin());
  return session_id;
}

std::array<model::Digest, 2> derive_resumption_tokens(const wire::PeerHello& leader_hello,
                                                      const wire::PeerHello& follower_hello) {
  const auto derive_token = [&](std::string_view label) {
    return model::compute_digest({model::view_as_bytes(label), model::view_as_bytes(leader_hello.nonce()),
                                  model::view_as_bytes(follower_hello.nonce())});
  };
  return {derive_token("twinfer leader resumption 1"), derive_token("twinfer follower resumption 1")};
}

// All sets have the same security target, so a partner gains nothing by its choice.
const ot::Parameters* select_ot_parameters(const ServerContext& server, const wire::PeerHello& own_hello,
                                           const wire::PeerHello& partner_hello) {
  const ot::Parameters* selected = server.generation_parameters.ot;
  for (const ot::Parameters& parameters : ot::list_published_parameters()) {
    if (parameters.get_table_mib() == own_hello.lpn_table_mib() ||
        parameters.get_table_mib() == partner_hello.lpn_table_mib()) {
      selected = &parameters;
    }
  }
  return selected;
}

// A partner with protocol version 1 reports no timeout.
Duration select_lower_timeout(Duration own_timeout, uint64_t partner_timeout_us) {
  return partner_timeout_us > 0 && std::cmp_less(partner_timeout_us, own_timeout / 1us)
             ? std::chrono::microseconds(partner_timeout_us)
             : own_timeout;
}

}  // namespace

Connector::Connector(ServerContext& server, Callbacks callbacks) : server_(server), callbacks_(std::move(callbacks)) {
  if (server_.is_leader()) {
    server_.loop.post(lifetime_.bind_callback([this] { dial_partner(); }));
  }
}

void Connector::accept_connection(std::unique_ptr<transport::Connection> connection) {
  if (server_.is_leader()) {
    wire::PeerMessage message;
    message.mutable_hello()->set_process_id(process_id_);
    connection->send_message(message);
    return;
  }
  if (pending_connections_.size() > 2 * config::kMaxPeerConnectionCount) {
    pending_connections_.pop_front();
  }
  add_pending_connection(std::move(connection));
}

void Connector::start_draining() {
  is_draining_ = true;
  lifetime_.cancel_callbacks();
  if (server_.is_leader()) {
    pending_connections_.clear();
  }
}

void Connector::handle_failure(const Error& error) {
  if (is_draining_) {
    return;
  }
  if (error.message != last_failure_.message) {
    spdlog::warn("no session: {}", error.message);
  }
  last_failure_ = error;
  if (server_.is_leader()) {
    backoff_ = std::clamp(2 * backoff_, kMinBackoff,
                          std::exchange(is_second_copy_, false) ? kMaxSecondCopyBackoff : kMaxBackoff);
    const Duration delay = from_seconds(to_seconds(backoff_) * (1 + server_.random.generate_fraction()) / 2);
    server_.loop.post_after(delay, lifetime_.bind_callback([this] { dial_partner(); }));
  }
}

wire::PeerHello Connector::create_hello() {
  wire::PeerHello hello;
  std::array<uint8_t, kNonceBytes> nonce{};
  server_.random.fill_bytes(nonce);
  hello.set_nonce(nonce.data(), nonce.size());
  hello.set_shared_options(fmt::format("dealers={} scans_per_weight_mask={} {} {}", server_.has_dealers(),
                                       server_.config.scans_per_weight_mask,

                                       pipeline::format_options(server_.pipeline_options),
                                       config::format_link_profile(server_.config.node.cluster.link)));
  hello.set_memory_limit_bytes(server_.get_session_memory_bytes());
  hello.set_data_connection_count(static_cast<uint32_t>(server_.config.peer_connection_count));
  *hello.mutable_evaluation() = server_.evaluation;
  hello.set_lpn_table_mib(static_cast<uint32_t>(server_.config.lpn_table_mib));
  hello.set_process_id(process_id_);
  hello.set_worker_count(static_cast<uint32_t>(server_.workers.get_thread_count()));
  hello.set_session_timeout_us(server_.config.session_timeout / 1us);
  hello.set_can_resume_session(true);
  return hello;
}

// A restarted leader waits until its former process is silent. A second copy of the leader is refused for as long as
// the first one runs, unless it has the listed address, at which alone clients reach a leader.
Status Connector::check_leader(const wire::PeerHello& hello) {
  const bool is_listed = !listed_process_id_.empty() && hello.process_id() == listed_process_id_;
  if (hello.process_id() != partner_process_id_ && !is_listed && callbacks_.has_live_session()) {
    identify_listed_leader();
    return make_error(kSecondCopyCode, "another process with the name {} holds the session",
                      server_.get_partner_endpoint().identity.name);
  }
  return check_health(server_);
}

void Connector::identify_listed_leader() {
  auto on_connected = [this](Result<std::unique_ptr<transport::Connection>> connection) {
    if (connection.is_ok()) {
      identification_ = std::make_unique<PeerConnection>(*std::move(connection), static_cast<Receiver&>(*this));
    }
  };
  server_.network.connect_to(server_.get_partner_endpoint(), lifetime_.bind_callback(on_connected));
}

void Connector::dial_partner() {
  if (const Status health = check_health(server_); !health.is_ok()) {
    handle_failure(health.get_error());
    return;
  }
  auto on_connected = [this](Result<std::unique_ptr<transport::Connection>> connection) {
    if (!connection.is_ok()) {
      handle_failure(add_context(connection.get_error(), "cannot reach the partner"));
      return;
    }
    const PendingConnection& pending = add_pending_connection(*std::move(connection));
    send_hello(*pending.connection, pending.own_hello);
  };
  server_.network.connect_to(server_.get_partner_endpoint(), lifetime_.bind_callback(on_connected));
}

Connector::PendingConnection& Connector::add_pending_connection(std::unique_ptr<transport::Connection> connection) {
  PendingConnection& pending = pending_connections_.emplace_back();
  pending.connection = std::make_unique<PeerConnection>(std::move(connection), static_cast<Receiver&>(*this));
  pending.own_hello = create_hello();
  server_.loop.post_after(server_.config.session_timeout, pending.lifetime.bind_callback([this, &pending] {
    handle_close(*pending.connection, make_error(ErrorCode::kDeadlineExceeded, "the partner sent no hello"));
  }));
  return pending;
}

std::list<Connector::PendingConnection>::iterator Connector::find_pending_connection(const PeerConnection& connection) {
  return std::ranges::find(pending_connections_, &connection,
                           [](const PendingConnection& pending) { return pending.connection.get(); });
}

void Connector::handle_message(PeerConnection& connection, transport::Message message) {
  if (&connection == identification_.get()) {
    const auto answer = message.parse_header<wire::PeerMessage>();
    listed_process_id_ = answer.is_ok() ? answer->hello().process_id() : "";
    identification_.reset();
    return;
  }
  const auto pending = find_pending_connection(connection);
  std::unique_ptr<PeerConnection> owned_connection = std::move(pending->connection);
  const wire::PeerHello own_hello = std::move(pending->own_hello);
  pending_connections_.erase(pending);
  if (const Status status = handle_first_message(std::move(owned_connection), own_hello, message); !status.is_ok()) {
    handle_failure(status.get_error());
  }
}

void Connector::handle_close(PeerConnection& connection, const Error& error) {
  if (&connection == identification_.get()) {
    identification_.reset();
    return;
  }
  const Error failure = add_context(error, "handshake failed");
  pending_connections_.erase(find_pending_connection(connection));
  handle_failure(failure);
}

Status Connector::handle_first_message(std::unique_ptr<PeerConnection> connection, const wire::PeerHello& own_hello,
                                       const transport::Message& first_message) {
  TWINFER_ASSIGN_OR_RETURN(const auto message, first_message.parse_header<wire::PeerMessage>());
  if (message.has_join() && !server_.is_leader()) {
    callbacks_.on_join(message.join(), std::move(connection));
    return {};
  }
  if (message.has_resumption() && !server_.is_leader()) {
    const Status status = callbacks_.on_resumption(message.resumption(), connection);
    return status.is_ok() ? status : send_refusal(*connection, status.get_error());
  }
  if (is_draining_) {
    return send_refusal(*connection, make_error(ErrorCode::kUnavailable, "the server is shutting down"));
  }
  if (message.has_session_error()) {
    const Error error = decode_error(message.session_error());
    is_second_copy_ = error.code == kSecondCopyCode;
    return add_context(error, "the partner refused the session");
  }
  if (!server_.is_leader()) {
    if (const Status health = check_leader(message.hello()); !health.is_ok()) {
      return send_refusal(*connection, health.get_error());
    }
    send_hello(*connection, own_hello);
  }
  TWINFER_RETURN_IF_ERROR(check_hello(own_hello, message.hello()));

  // A session that ends at once does not reset the backoff.
  if (server_.loop.get_time() - last_handshake_time_ > server_.config.session_timeout) {
    backoff_ = {};
  }
  last_handshake_time_ = server_.loop.get_time();
  partner_process_id_ = message.hello().process_id();
  listed_process_id_.clear();
  const wire::PeerHello& leader_hello = server_.is_leader() ? own_hello : message.hello();
  const wire::PeerHello& follower_hello = server_.is_leader() ? message.hello() : own_hello;
  callbacks_.on_handshake(
      {.session_id = derive_session_id(leader_hello, follower_hello),
       .output_mask_key = model::compute_seed({model::view_as_bytes("twinfer output mask 1"),
                                               model::view_as_bytes(leader_hello.nonce()),
                                               model::view_as_bytes(follower_hello.nonce())}),
       .nonces = {leader_hello.nonce(), follower_hello.nonce()},
       .partner_memory_bytes = message.hello().memory_limit_bytes(),
       .partner_worker_count = message.hello().worker_count(),
       .ot_parameters = select_ot_parameters(server_, own_hello, message.hello()),
       .data_connection_count = std::max(leader_hello.data_connection_count(), follower_hello.data_connection_count()),
       .min_session_timeout =
           select_lower_timeout(server_.config.session_timeout, message.hello().session_timeout_us()),
       .resumption_tokens = message.hello().can_resume_session()
                                ? std::optional(derive_resumption_tokens(leader_hello, follower_hello))
                                : std::nullopt,
       .control_connection = std::move(connection)});
  return {};
}

}  // namespace twinfer::server
