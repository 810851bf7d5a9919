#include "server/peer_link.h"

#include "model/digest.h"

namespace twinfer::server {
namespace {

// Frames beyond this wait in the engine, where an urgent one can still overtake them.
constexpr size_t kConnectionQueueBytes = size_t{16} << 10;
constexpr size_t kMaxControlQueueBytes = size_t{64} << 20;
constexpr size_t kForegroundConnectionsPerBackgroundConnection = 4;

}  // namespace

PeerLink::PeerLink(ServerContext& server, Handshake handshake, Callbacks callbacks)
    : server_(server),
      session_id_(handshake.session_id),
      callbacks_(std::move(callbacks)),
      control_connection_(std::move(handshake.control_connection)),
      control_receive_time_(server.loop.get_time()),
      receive_time_(control_receive_time_),
      foreground_connection_count_(handshake.data_connection_count),
      data_connections_(
          foreground_connection_count_ +
          ring::divide_rounding_up(foreground_connection_count_, kForegroundConnectionsPerBackgroundConnection)) {
  control_connection_->set_receiver(*this);
  for (size_t index = 0; index < data_connections_.size(); ++index) {
    data_connections_[index].receive_time = control_receive_time_;
    if (server_.is_leader()) {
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
  connection->get_transport().minimize_kernel_queue();
  const TimePoint now = server_.loop.get_time();
  data_connections_[index] = {.connection = std::move(connection), .receive_time = now, .send_time = now};
  callbacks_.on_writable();
}

bool PeerLink::has_all_connections() const {
  return std::ranges::all_of(data_connections_, [](const DataConnection& data) { return data.connection != nullptr; });
}

void PeerLink::send_control_message(const wire::PeerMessage& message) {
  if (control_connection_ != nullptr) {
    control_connection_->get_transport().send_message(message);
  }
}

// Until the session's first scan, weight masks also use the foreground connections, which opens their TCP windows.
bool PeerLink::carries_class(size_t connection_index, pipeline::TrafficClass traffic_class) const {
  const bool is_foreground_connection = connection_index < foreground_connection_count_;
  return traffic_class == pipeline::TrafficClass::kForeground
             ? is_foreground_connection
             : !is_foreground_connection || !has_sent_foreground_payload_;
}

// The shortest queue wins, and ties rotate, so that every connection keeps its congestion window open.
std::optional<size_t> PeerLink::find_writable_connection(pipeline::TrafficClass traffic_class) const {
  std::optional<size_t> best_index;
  size_t best_byte_count = kConnectionQueueBytes;
  for (size_t offset = 0; offset < data_connections_.size(); ++offset) {
    const size_t index =
        (next_connection_indices_[static_cast<size_t>(traffic_class)] + offset) % data_connections_.size();
    const auto& connection = data_connections_[index].connection;
    if (connection != nullptr && carries_class(index, traffic_class)) {
      const size_t byte_count = connection->get_transport().get_queued_byte_count();
      if (byte_count < best_byte_count) {
        best_index = index;
        best_byte_count = byte_count;
      }
    }
  }
  return best_index;
}

bool PeerLink::can_send_frame(pipeline::TrafficClass traffic_class) const {
  return find_writable_connection(traffic_class).has_value();
}

void PeerLink::send_frame(pipeline::TrafficClass traffic_class, pipeline::Frame frame) {
  const std::optional<size_t> index = find_writable_connection(traffic_class);
  TWINFER_CHECK(index.has_value());
  next_connection_indices_[static_cast<size_t>(traffic_class)] = *index + 1;
  has_sent_foreground_payload_ |= traffic_class == pipeline::TrafficClass::kForeground && !frame.payload.empty();
  DataConnection& data = data_connections_[*index];
  data.send_time = server_.loop.get_time();
  server_.metrics.peer_sent_bytes.Increment(static_cast<double>(frame.header.size() + frame.payload.size()));
  data.connection->get_transport().send_serialized(std::string(model::view_as_text(frame.header)),
                                                   std::move(frame.payload));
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
  for (DataConnection& data : data_connections_) {
    // A large frame can take much longer to arrive than a heartbeat.
    if (now - data.receive_time > 2 * timeout) {
      return make_error(ErrorCode::kUnavailable, "a data connection was silent for {} s", to_seconds(2 * timeout));
    }
    if (data.connection != nullptr && now - data.send_time > timeout / 4) {
      data.send_time = now;
      data.connection->get_transport().send_serialized({}, {});
    }
  }
  return {};
}

void PeerLink::close_connections() {
  lifetime_.cancel_callbacks();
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
  server_.metrics.peer_received_bytes.Increment(static_cast<double>(message.header.size() + message.payload.size()));
  return callbacks_.on_frame(model::view_as_bytes(message.header), std::move(message.payload));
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
