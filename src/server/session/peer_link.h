// The connections of one session. Control messages have a connection of their own, so they never queue behind frames.
// Small frames are striped over the data connections, each of which is paced at its part of the link's rate, so that
// the link's queue stays empty. See docs/network.md.
#pragma once

#include <memory>
#include <vector>

#include "base/wakeup_timer.h"
#include "peer.pb.h"
#include "pipeline/frame.h"
#include "server/session/connector.h"

namespace twinfer::server {

class PeerLink final : public pipeline::FrameLink, private PeerConnection::Receiver {
 public:
  // A callback may close the link, but not destroy it.
  struct Callbacks {
    Callback<Status(const wire::PeerMessage&)> on_control_message;
    Callback<Status(Bytes header, Buffer payload)> on_frame;
    Callback<void()> on_writable;
    // A connection has failed, or a callback above has.
    Callback<void(const Error&)> on_failure;
  };

  // The leader dials the data connections.
  PeerLink(ServerContext& server, Handshake handshake, Callbacks callbacks);

  // Follower only. Ignores a connection of another session.
  void handle_join(const wire::PeerJoin& join, std::unique_ptr<PeerConnection> connection);
  bool has_all_connections() const;

  void send_control_message(const wire::PeerMessage& message);
  bool can_send_frame(pipeline::TrafficClass traffic_class) const override;
  size_t get_max_payload_bytes() const override { return max_payload_bytes_; }
  void send_frame(pipeline::TrafficClass traffic_class, pipeline::Frame frame) override;

  // The time since the last message on any connection.
  Duration get_silence() const { return server_.loop.get_time() - receive_time_; }
  // Sends keep-alives on idle data connections, and updates the link's metrics. Fails if any connection has been silent
  // beyond its timeout.
  Status check_connections();
  // Later messages are discarded, and no callback follows.
  void close_connections();

 private:
  struct DataConnection {
    std::unique_ptr<PeerConnection> connection;
    TimePoint receive_time;
    TimePoint send_time;
    transport::PathStatistics statistics;
  };

  void dial_data_connection(size_t index);
  void attach_data_connection(size_t index, std::unique_ptr<PeerConnection> connection);
  void advance_drain_time(size_t byte_count);
  void update_paths();
  std::optional<size_t> find_writable_connection(pipeline::TrafficClass traffic_class) const;
  Status dispatch_message(PeerConnection& connection, transport::Message message);

  void handle_message(PeerConnection& connection, transport::Message message) override;
  void handle_close(PeerConnection& connection, const Error& error) override;
  void handle_sent() override;

  ServerContext& server_;
  SessionId session_id_;
  Callbacks callbacks_;
  std::unique_ptr<PeerConnection> control_connection_;
  TimePoint control_receive_time_;
  TimePoint receive_time_;
  std::vector<DataConnection> data_connections_;
  transport::PathOptions path_options_;
  size_t max_payload_bytes_;
  Duration keep_alive_interval_;
  size_t next_connection_index_ = 0;
  TimePoint drain_time_;  // When the frames sent so far will have left, at the link's rate.
  mutable WakeupTimer drain_timer_{server_.loop, [this] { callbacks_.on_writable(); }};
  Lifetime lifetime_;
};

}  // namespace twinfer::server
