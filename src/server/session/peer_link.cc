#include "server/session/peer_link.h"

#include <cmath>

#include "model/digest.h"

namespace twinfer::server {
namespace {

// Frames beyond this wait in the engine, where an urgent one can still overtake them.
constexpr size_t kConnectionQueueBytes = size_t{16} << 10;
constexpr size_t kMaxControlQueueBytes = size_t{64} << 20;
// Packet headers take the rest.
constexpr double kPayloadFraction = 0.96;
// A frame occupies its connection for about this long.
constexpr double kFrameDurationS = 1e-3;
// The loss is averaged over about this many segments: those of a few scans, and 20 losses at 0.01%.
constexpr double kLossSegmentCount = 200'000;

uint64_t get_connection_bytes_per_s(const config::ServerConfig& config, size_t connection_count) {
  return static_cast<uint64_t>(kPayloadFraction * config.link_rate_mbit_s * 1e6 / 8) / connection_count;
}

size_t select_payload_bytes(uint64_t bytes_per_s) {
  const auto byte_count = static_cast<size_t>(kFrameDurationS * static_cast<double>(bytes_per_s));
  return bytes_per_s == 0 ? pipeline::kMaxFramePayloadBytes
                          : std::clamp(byte_count - byte_count % pipeline::kFragmentBytes, pipeline::kFragmentBytes,
                                       pipeline::kMaxFramePayloadBytes);
}

}  // namespace

PeerLink::PeerLink(ServerContext& server, Handshake handshake, Callbacks callbacks)
    : server_(server),
      session_id_(handshake.session_id),
      callbacks_(std::move(callbacks)),
      control_connection_(std::move(handshake.control_connection)),
      control_receive_time_(server.loop.get_time()),
      receive_time_(control_receive_time_),
      data_connections_(handshake.data_connection_count),
      path_options_{server.config.congestion_control,
                    get_connection_bytes_per_s(server.config, data_connections_.size())},
      max_payload_bytes_(select_payload_bytes(path_options_.max_bytes_per_s)),
      // Other algorithms than BBR shrink their window after a pause of one retransmission timeout.
      keep_alive_interval_(server.has_bbr() ? server.config.session_timeout / 4 : Duration::zero()) {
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
  connection->get_transport().configure_path(path_options_);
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

// The shortest queue wins, and ties rotate, so that every connection keeps its congestion window open. A background
// frame needs an empty queue, so a scan's frame waits for at most one of them.
std::optional<size_t> PeerLink::find_writable_connection(pipeline::TrafficClass traffic_class) const {
  std::optional<size_t> best_index;
  size_t best_byte_count = traffic_class == pipeline::TrafficClass::kForeground ? kConnectionQueueBytes : 1;
  for (size_t offset = 0; offset < data_connections_.size(); ++offset) {
    const size_t index = (next_connection_index_ + offset) % data_connections_.size();
    if (const auto& connection = data_connections_[index].connection) {
      const size_t byte_count = connection->get_transport().get_queued_byte_count();
      if (byte_count < best_byte_count) {
        best_index = index;
        best_byte_count = byte_count;
      }
    }
  }
  return best_index;
}

// Background frames use only the link's idle time, including that for the bytes in the kernel.
bool PeerLink::can_send_frame(pipeline::TrafficClass traffic_class) const {
  return find_writable_connection(traffic_class).has_value() &&
         (traffic_class == pipeline::TrafficClass::kForeground ||
          drain_timer_.check_or_schedule(drain_time_ - from_seconds(kFrameDurationS)));
}

// The connections cannot hold more than their queues, whatever the estimate.
void PeerLink::advance_drain_time(size_t byte_count) {
  if (path_options_.max_bytes_per_s > 0) {
    const auto get_duration = [this](size_t bytes) {
      return from_seconds(static_cast<double>(bytes) / static_cast<double>(path_options_.max_bytes_per_s));
    };
    const TimePoint now = server_.loop.get_time();
    drain_time_ = std::min(std::max(drain_time_, now) + get_duration(byte_count) / std::ssize(data_connections_),
                           now + 2 * get_duration(kConnectionQueueBytes + max_payload_bytes_));
  }
}

void PeerLink::send_frame(pipeline::TrafficClass traffic_class, pipeline::Frame frame) {
  const std::optional<size_t> index = find_writable_connection(traffic_class);
  TWINFER_CHECK(index.has_value());
  next_connection_index_ = *index + 1;
  advance_drain_time(frame.header.size() + frame.payload.size());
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
    if (data.connection != nullptr && now - data.send_time > keep_alive_interval_) {
      data.send_time = now;
      data.connection->get_transport().send_serialized({}, {});
    }
  }
  update_paths();
  return {};
}

void PeerLink::update_paths() {
  Metrics& metrics = server_.metrics;
  Duration round_trip{};
  double pacing_bytes_per_s = 0;
  for (DataConnection& data : data_connections_) {
    if (data.connection == nullptr) {
      continue;
    }
    const transport::PathStatistics previous =
        std::exchange(data.statistics, data.connection->get_transport().update_path());
    const transport::PathStatistics& current = data.statistics;
    const double sent_count = current.sent_segment_count - previous.sent_segment_count;
    const double lost_count = current.retransmitted_segment_count - previous.retransmitted_segment_count;
    metrics.link_sent_segments.Increment(sent_count);
    metrics.link_retransmitted_segments.Increment(lost_count);
    metrics.link_loss_fraction.Set(metrics.link_loss_fraction.Value() * std::exp(-sent_count / kLossSegmentCount) +
                                   lost_count / kLossSegmentCount);
    metrics.link_restarts.Increment(current.restart_count - previous.restart_count);
    round_trip = std::max(round_trip, current.round_trip);
    pacing_bytes_per_s += static_cast<double>(current.pacing_bytes_per_s);
  }
  metrics.link_round_trip_seconds.Set(to_seconds(round_trip));
  metrics.link_pacing_bytes_per_second.Set(pacing_bytes_per_s);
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
