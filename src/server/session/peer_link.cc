#include "server/session/peer_link.h"

#include <cmath>

#include "model/digest.h"

namespace twinfer::server {
namespace {

constexpr size_t kMaxControlQueueBytes = size_t{64} << 20;
// The loss is averaged over about this many segments: those of a few scans, and 20 losses at 0.01%.
constexpr double kLossSegmentCount = 200'000;
// On a host that lacks CPU time, more handshakes at once delay the heartbeats and each other until the session ends.
constexpr size_t kMaxConcurrentDialCount = 32;

}  // namespace

PeerLink::PeerLink(ServerContext& server, Handshake handshake, Callbacks callbacks)
    : server_(server),
      session_id_(handshake.session_id),
      keep_alive_interval_(handshake.min_session_timeout),
      callbacks_(std::move(callbacks)),
      control_connection_(std::move(handshake.control_connection)),
      control_receive_time_(server.loop.get_time()),
      receive_time_(control_receive_time_),
      data_connections_(handshake.data_connection_count),
      sender_(std::make_unique<transport::StripedSender>(
          server.loop,
          transport::StripedSender::Options{.connection_count = data_connections_.size(),
                                            .link_bytes_per_s = server.config.link_rate_mbit_s * 1e6 / 8,
                                            .header_bytes = pipeline::kFrameHeaderBytes,
                                            .payload_unit_bytes = pipeline::kFragmentBytes},
          [this] { callbacks_.on_writable(); })) {
  control_connection_->set_receiver(*this);
  for (size_t index = 0; index < data_connections_.size(); ++index) {
    data_connections_[index].receive_time = control_receive_time_;
    if (server_.is_leader() && index < kMaxConcurrentDialCount) {
      dial_data_connection(index);
    }
  }
}

void PeerLink::dial_data_connection(size_t index) {
  auto on_connected = [this, index](Result<std::unique_ptr<transport::Connection>> connection) {
    if (!connection.is_ok()) {
      callbacks_.on_failure(add_context(connection.get_error(), "cannot open a data connection"));
      return;
    }
    wire::PeerMessage message;
    message.mutable_join()->set_session_id(session_id_.to_bytes());
    message.mutable_join()->set_connection_index(static_cast<uint32_t>(index));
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
  if (join.session_id() == session_id_.to_bytes() && index < data_connections_.size() &&
      data_connections_[index].connection == nullptr) {
    attach_data_connection(index, std::move(connection));
  }
}

void PeerLink::attach_data_connection(size_t index, std::unique_ptr<PeerConnection> connection) {
  connection->set_receiver(*this);
  sender_->attach_connection(index, connection->get_transport());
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
  if (control_connection_ != nullptr) {
    control_connection_->get_transport().send_message(message);
  }
}

bool PeerLink::can_send_frame(pipeline::TrafficClass traffic_class) const {
  return sender_ != nullptr && sender_->can_send_message(traffic_class == pipeline::TrafficClass::kBackground);
}

void PeerLink::send_frame(pipeline::TrafficClass traffic_class, pipeline::Frame frame) {
  server_.metrics.peer_sent_bytes.Increment(static_cast<double>(frame.header.size() + frame.payload.size()));
  sender_->send_message(traffic_class == pipeline::TrafficClass::kBackground,
                        std::string(model::view_as_text(frame.header)), std::move(frame.payload));
}

Status PeerLink::check_connections() {
  const Duration timeout = server_.config.session_timeout;
  const TimePoint now = server_.loop.get_time();
  if (now - control_receive_time_ > timeout) {
    return make_error(ErrorCode::kUnavailable, "the partner was silent for {} s", to_seconds(timeout));
  }
  if (control_connection_->get_transport().get_queued_byte_count() > kMaxControlQueueBytes) {
    return make_error(ErrorCode::kUnavailable, "the partner does not read the control connection");
  }
  for (const DataConnection& data : data_connections_) {
    // A large frame can take much longer to arrive than a heartbeat.
    if (now - data.receive_time > 2 * timeout) {
      return make_error(ErrorCode::kUnavailable, "a data connection was silent for {} s", to_seconds(2 * timeout));
    }
  }
  update_paths();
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

void PeerLink::close_connections() {
  lifetime_.cancel_callbacks();
  sender_.reset();
  control_connection_.reset();
  data_connections_.clear();
}

Status PeerLink::dispatch_message(PeerConnection& connection, transport::Message message) {
  receive_time_ = server_.loop.get_time();
  if (&connection == control_connection_.get()) {
    control_receive_time_ = receive_time_;
    TWINFER_ASSIGN_OR_RETURN(const auto parsed, message.parse_header<wire::PeerMessage>());
    return callbacks_.on_control_message(parsed);
  }
  std::ranges::find(data_connections_, &connection, [](const DataConnection& data) {
    return data.connection.get();
  })->receive_time = receive_time_;
  if (message.header.empty()) {
    return {};
  }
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

void PeerLink::handle_close(PeerConnection& /*connection*/, const Error& error) {
  callbacks_.on_failure(add_context(error, "lost the connection to the partner"));
}

void PeerLink::handle_sent() { callbacks_.on_writable(); }

}  // namespace twinfer::server
