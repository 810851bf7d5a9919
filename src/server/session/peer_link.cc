#include "server/session/peer_link.h"

#include <openssl/crypto.h>
#include <spdlog/spdlog.h>

#include <cmath>

#include "model/digest.h"
#include "server/wire_format.h"

namespace twinfer::server {
namespace {

constexpr size_t kMaxControlQueueBytes = size_t{64} << 20;
// The loss is averaged over about this many segments: those of a few scans, and 20 losses at 0.01%.
constexpr double kLossSegmentCount = 200'000;
// On a host that lacks CPU time, more handshakes at once delay the heartbeats and each other until the session ends.
constexpr size_t kMaxConcurrentDialCount = 32;
// It exceeds the size of an acknowledgement, so those do not cause each other.
constexpr size_t kAcknowledgedBytes = 4 << 10;
// The leader dials after this part of the session timeout without a control message, since TCP's backoff can prolong a
// cut to twice its length. For the same reason, a dial does not wait for the previous one.
constexpr int kDialsPerSessionTimeout = 4;
constexpr Duration kResumptionDialInterval = std::chrono::milliseconds(500);

// Other errors, such as a revoked certificate or an oversized message, always end the session.
bool is_connection_loss(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kDeadlineExceeded;
}

std::span<const uint64_t> view_counts(const wire::PeerAcknowledgement& acknowledgement) {
  return {acknowledgement.received_counts().data(), static_cast<size_t>(acknowledgement.received_counts_size())};
}

}  // namespace

PeerLink::PeerLink(ServerContext& server, Handshake handshake, Callbacks callbacks)
    : server_(server),
      session_id_(handshake.session_id),
      keep_alive_interval_(handshake.min_session_timeout),
      callbacks_(std::move(callbacks)),
      receive_time_(server.loop.get_time()),
      data_connections_(handshake.data_connection_count),
      received_counts_(handshake.data_connection_count + 1),
      resumption_tokens_(handshake.resumption_tokens),
      retransmission_buffer_(received_counts_.size(),
                             can_resume() ? server.config.node.memory_limit_bytes / kMemoryPartCount : 0),
      sender_(std::make_unique<transport::StripedSender>(
          server.loop,
          transport::StripedSender::Options{.connection_count = data_connections_.size(),
                                            .link_bytes_per_s = server.config.link_rate_mbit_s * 1e6 / 8,
                                            .header_bytes = pipeline::kFrameHeaderBytes,
                                            .payload_unit_bytes = pipeline::kFragmentBytes,
                                            .retransmission_buffer = can_resume() ? &retransmission_buffer_ : nullptr},
          [this] { callbacks_.on_writable(); })) {
  start_connections(std::move(handshake.control_connection));
}

void PeerLink::start_connections(std::unique_ptr<PeerConnection> control_connection) {
  control_connection_ = std::move(control_connection);
  control_connection_->set_receiver(*this);
  control_receive_time_ = server_.loop.get_time();
  // No message was added since the buffer was created or prepared.
  TWINFER_CHECK(
      retransmission_buffer_.retransmit_messages(get_control_index(), control_connection_->get_transport()).is_ok());
  for (size_t index = 0; index < data_connections_.size(); ++index) {
    data_connections_[index] = {.connection = nullptr, .receive_time = control_receive_time_};
    if (server_.is_leader() && index < kMaxConcurrentDialCount) {
      dial_data_connection(index);
    }
  }
}

void PeerLink::dial_data_connection(size_t index) {
  auto on_connected = [this, index](Result<std::unique_ptr<transport::Connection>> connection) {
    if (is_suspended_) {
      return;
    }
    if (!connection.is_ok()) {
      handle_connection_failure(add_context(connection.get_error(), "cannot open a data connection"));
      return;
    }
    wire::PeerMessage message;
    message.mutable_join()->set_session_id(session_id_.to_bytes());
    message.mutable_join()->set_connection_index(static_cast<uint32_t>(index));
    message.mutable_join()->set_resumption_number(resumption_number_);
    (*connection)->send_message(message);
    attach_data_connection(index,
                           std::make_unique<PeerConnection>(*std::move(connection), static_cast<Receiver&>(*this)));
    if (index + kMaxConcurrentDialCount < data_connections_.size()) {
      dial_data_connection(index + kMaxConcurrentDialCount);
    }
  };
  server_.network.connect_to(server_.get_partner_endpoint(), lifetime_.bind_callback(on_connected));
}

void PeerLink::handle_join(const wire::PeerJoin& join, std::unique_ptr<PeerConnection> connection) {
  const size_t index = join.connection_index();
  if (join.session_id() == session_id_.to_bytes() && join.resumption_number() == resumption_number_ && !is_suspended_ &&
      index < data_connections_.size() && data_connections_[index].connection == nullptr) {
    attach_data_connection(index, std::move(connection));
  }
}

void PeerLink::attach_data_connection(size_t index, std::unique_ptr<PeerConnection> connection) {
  connection->set_receiver(*this);
  sender_->attach_connection(index, connection->get_transport());
  if (const Status status = retransmission_buffer_.retransmit_messages(index, connection->get_transport());
      !status.is_ok()) {
    callbacks_.on_failure(add_context(status.get_error(), "cannot resume the session"));
    return;
  }
  for (DataConnection& data : data_connections_) {
    if (data.connection == nullptr) {  // Missing connections time out only when no more arrive.
      data.receive_time = server_.loop.get_time();
    }
  }
  data_connections_[index].connection = std::move(connection);
  callbacks_.on_writable();
}

bool PeerLink::has_all_connections() const {
  return std::ranges::all_of(data_connections_, [](const DataConnection& data) { return data.connection != nullptr; });
}

bool PeerLink::needs_several_dial_rounds() const { return data_connections_.size() > kMaxConcurrentDialCount; }

void PeerLink::send_control_message(const wire::PeerMessage& message) {
  if (control_connection_ == nullptr) {
    return;
  }
  std::string header = message.SerializeAsString();
  retransmission_buffer_.add_message(get_control_index(), header, {});
  if (!is_suspended_) {
    control_connection_->get_transport().send_serialized(std::move(header), {});
  }
}

bool PeerLink::can_send_frame(pipeline::TrafficClass traffic_class) const {
  return sender_ != nullptr && !is_suspended_ &&
         sender_->can_send_message(traffic_class == pipeline::TrafficClass::kBackground);
}

void PeerLink::send_frame(pipeline::TrafficClass traffic_class, pipeline::Frame frame) {
  server_.metrics.peer_sent_bytes.Increment(static_cast<double>(frame.header.size() + frame.payload.size()));
  sender_->send_message(traffic_class == pipeline::TrafficClass::kBackground,
                        std::string(model::view_as_text(frame.header)), std::move(frame.payload));
}

Status PeerLink::check_connections() {
  if (get_silence() > std::max(kMaxSuspensionDuration, server_.config.session_timeout)) {
    return make_error(ErrorCode::kUnavailable, "the session was not resumed within {} s",
                      to_seconds(kMaxSuspensionDuration));
  }
  if (control_connection_->get_transport().get_queued_byte_count() > kMaxControlQueueBytes) {
    return make_error(ErrorCode::kUnavailable, "the partner does not read the control connection");
  }
  if (can_resume() && unacknowledged_bytes_ >= kAcknowledgedBytes) {
    unacknowledged_bytes_ = 0;
    wire::PeerMessage message;
    message.mutable_acknowledgement()->mutable_received_counts()->Add(received_counts_.begin(), received_counts_.end());
    send_control_message(message);
  }
  if (needs_resumption() && server_.loop.get_time() >= next_dial_time_) {
    dial_for_resumption();
  }
  update_paths();
  return {};
}

Status PeerLink::check_silence() const {
  const Duration timeout = server_.config.session_timeout;
  const TimePoint now = server_.loop.get_time();
  if (now - control_receive_time_ > timeout) {
    return make_error(ErrorCode::kUnavailable, "the partner was silent for {} s", to_seconds(timeout));
  }
  for (const DataConnection& data : data_connections_) {
    // A large frame can take much longer to arrive than a heartbeat.
    if (now - data.receive_time > 2 * timeout) {
      return make_error(ErrorCode::kUnavailable, "a data connection was silent for {} s", to_seconds(2 * timeout));
    }
  }
  return {};
}

void PeerLink::update_paths() {
  Metrics& metrics = server_.metrics;
  const auto [increase, round_trip, pacing_bytes_per_s, parity_bytes] = sender_->update_paths(keep_alive_interval_);
  const double sent_count = increase.sent_segment_count;
  const double lost_count = increase.retransmitted_segment_count;
  metrics.link_sent_segments.Increment(sent_count);
  metrics.link_retransmitted_segments.Increment(lost_count);
  metrics.link_loss_fraction.Set(metrics.link_loss_fraction.Value() * std::exp(-sent_count / kLossSegmentCount) +
                                 lost_count / kLossSegmentCount);
  metrics.link_parity_bytes.Increment(static_cast<double>(parity_bytes));
  metrics.link_round_trip_seconds.Set(to_seconds(round_trip));
  metrics.link_pacing_bytes_per_second.Set(pacing_bytes_per_s);
}

// A connection that fails while the partner is heard shows that its process or its session has ended.
void PeerLink::handle_connection_failure(const Error& error) {
  if (can_resume() && is_partner_silent() && is_connection_loss(error)) {
    suspend_connections(error);
  } else {
    callbacks_.on_failure(error);
  }
}

void PeerLink::handle_timeout(const Error& reason) {
  if (!is_suspended_) {
    wire::PeerMessage message;
    *message.mutable_suspension() = encode_error(reason);
    control_connection_->get_transport().send_message(message);
  }
  suspend_connections(reason);
}

// The connections stay open, because their closing would end the session of a partner that has not suspended it.
void PeerLink::suspend_connections(const Error& reason) {
  if (!std::exchange(is_suspended_, true)) {
    spdlog::warn("session {} is suspended: {}", session_id_.to_hex(), reason.message);
    sender_->detach_connections();
  }
}

// Connections that may still recover are not given up for a resumption that may fail.
bool PeerLink::needs_resumption() const {
  const Duration silence = server_.loop.get_time() - control_receive_time_;
  return can_resume() && server_.is_leader() &&
         (is_suspended_ ||
          (silence > server_.config.session_timeout / kDialsPerSessionTimeout && retransmission_buffer_.is_complete()));
}

void PeerLink::dial_for_resumption() {
  request_connection_.reset();
  next_dial_time_ = server_.loop.get_time() + kResumptionDialInterval;
  auto on_connected = [this](Result<std::unique_ptr<transport::Connection>> connection) {
    if (request_connection_ != nullptr || !needs_resumption()) {
      return;
    }
    if (!connection.is_ok()) {
      if (!is_connection_loss(connection.get_error())) {
        callbacks_.on_failure(add_context(connection.get_error(), "cannot resume the session"));
      }
      return;
    }
    suspend_connections(make_error(ErrorCode::kUnavailable, "only a new connection reaches the partner"));
    request_connection_ = std::make_unique<PeerConnection>(*std::move(connection), static_cast<Receiver&>(*this));
    send_resumption(*request_connection_, ++request_count_);
    next_dial_time_ = server_.loop.get_time() + server_.config.session_timeout;
  };
  server_.network.connect_to(server_.get_partner_endpoint(), lifetime_.bind_callback(on_connected));
}

void PeerLink::send_resumption(PeerConnection& connection, uint64_t resumption_number) {
  wire::PeerMessage message;
  wire::PeerResumption& resumption = *message.mutable_resumption();
  const model::Digest& token = resumption_tokens_.value()[get_party_index(server_.config.location.party)];
  resumption.set_token(token.data(), token.size());
  resumption.set_resumption_number(resumption_number);
  resumption.mutable_acknowledgement()->mutable_received_counts()->Add(received_counts_.begin(),
                                                                       received_counts_.end());
  connection.get_transport().send_message(message);
}

bool PeerLink::has_partner_token(const wire::PeerResumption& resumption) const {
  if (!resumption_tokens_ || resumption.token().size() != sizeof(model::Digest)) {
    return false;
  }
  const model::Digest& token = (*resumption_tokens_)[get_party_index(get_partner(server_.config.location.party))];
  return CRYPTO_memcmp(token.data(), resumption.token().data(), token.size()) == 0;
}

Status PeerLink::handle_resumption(const wire::PeerResumption& request, std::unique_ptr<PeerConnection>& connection) {
  if (!has_partner_token(request) || request.resumption_number() <= resumption_number_) {
    return make_error(ErrorCode::kUnavailable, "the follower has another session, or a later resumption than {}",
                      request.resumption_number());
  }
  suspend_connections(make_error(ErrorCode::kUnavailable, "the leader replaces the connections"));
  if (Status status = retransmission_buffer_.prepare_retransmission(view_counts(request.acknowledgement()));
      !status.is_ok()) {
    callbacks_.on_failure(add_context(status.get_error(), "cannot resume the session"));
    return status;
  }
  send_resumption(*connection, request.resumption_number());
  resume_connections(std::move(connection), request.resumption_number());
  return {};
}

Status PeerLink::handle_resumption_answer(const transport::Message& message) {
  TWINFER_ASSIGN_OR_RETURN(const auto answer, message.parse_header<wire::PeerMessage>());
  if (answer.has_session_error()) {
    return decode_error(answer.session_error());
  }
  if (!has_partner_token(answer.resumption()) || answer.resumption().resumption_number() != request_count_) {
    return make_error(ErrorCode::kUnavailable, "the answer belongs to another session or request");
  }
  TWINFER_RETURN_IF_ERROR(
      retransmission_buffer_.prepare_retransmission(view_counts(answer.resumption().acknowledgement())));
  resume_connections(std::move(request_connection_), request_count_);
  return {};
}

void PeerLink::resume_connections(std::unique_ptr<PeerConnection> control_connection, uint64_t resumption_number) {
  spdlog::info("session {} is resumed after {:.1f} s, with {} bytes to retransmit", session_id_.to_hex(),
               to_seconds(get_silence()), retransmission_buffer_.get_byte_count());
  lifetime_.cancel_callbacks();
  is_suspended_ = false;
  resumption_number_ = resumption_number;
  next_dial_time_ = {};
  start_connections(std::move(control_connection));
  callbacks_.on_resumed();
}

void PeerLink::close_connections() {
  lifetime_.cancel_callbacks();
  resumption_tokens_.reset();
  request_connection_.reset();
  sender_.reset();
  control_connection_.reset();
  data_connections_.clear();
}

void PeerLink::count_message(size_t stream_index, const transport::Message& message) {
  ++received_counts_[stream_index];
  unacknowledged_bytes_ += message.header.size() + message.payload.size();
}

Status PeerLink::dispatch_message(PeerConnection& connection, transport::Message message) {
  if (&connection == request_connection_.get()) {
    const Status status = handle_resumption_answer(message);
    return status.is_ok() ? status : add_context(status.get_error(), "cannot resume the session");
  }
  if (is_suspended_) {  // The partner retransmits the message.
    return {};
  }
  receive_time_ = server_.loop.get_time();
  if (&connection == control_connection_.get()) {
    control_receive_time_ = receive_time_;
    TWINFER_ASSIGN_OR_RETURN(const auto parsed, message.parse_header<wire::PeerMessage>());
    if (parsed.has_suspension()) {
      callbacks_.on_partner_timeout(add_context(decode_error(parsed.suspension()), "the partner has timed out"));
      return {};
    }
    count_message(get_control_index(), message);
    return parsed.has_acknowledgement() ? retransmission_buffer_.release_messages(view_counts(parsed.acknowledgement()))
                                        : callbacks_.on_control_message(parsed);
  }
  const auto data = std::ranges::find(data_connections_, &connection,
                                      [](const DataConnection& entry) { return entry.connection.get(); });
  data->receive_time = receive_time_;
  if (message.header.empty()) {
    return {};
  }
  count_message(data - data_connections_.begin(), message);
  TWINFER_ASSIGN_OR_RETURN(auto frames, parity_decoder_.decode_message(std::move(message)));
  for (transport::Message& frame : frames) {
    server_.metrics.peer_received_bytes.Increment(static_cast<double>(frame.header.size() + frame.payload.size()));
    TWINFER_RETURN_IF_ERROR(callbacks_.on_frame(model::view_as_bytes(frame.header), std::move(frame.payload)));
    if (sender_ == nullptr) {  // The callback has closed the link.
      break;
    }
  }
  return {};
}

void PeerLink::handle_message(PeerConnection& connection, transport::Message message) {
  if (const Status status = dispatch_message(connection, std::move(message)); !status.is_ok()) {
    callbacks_.on_failure(status.get_error());
  }
}

void PeerLink::handle_close(PeerConnection& connection, const Error& error) {
  if (&connection == request_connection_.get()) {
    next_dial_time_ = server_.loop.get_time() + kResumptionDialInterval;
  }
  handle_connection_failure(add_context(error, "lost the connection to the partner"));
}

void PeerLink::handle_sent() { callbacks_.on_writable(); }

}  // namespace twinfer::server
