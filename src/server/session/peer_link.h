// The connections of one session. Control messages have a connection of their own, so they never queue behind frames.
// A StripedSender spreads the frames over the data connections. See docs/internals/pipeline.md.
#pragma once

#include <memory>
#include <vector>

#include "peer.pb.h"
#include "pipeline/frame.h"
#include "server/session/connector.h"
#include "transport/striped_sender.h"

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
  bool needs_several_dial_rounds() const;
  // Requires open connections.
  int get_protocol_version() const { return control_connection_->get_transport().get_protocol_version(); }

  void send_control_message(const wire::PeerMessage& message);
  bool can_send_frame(pipeline::TrafficClass traffic_class) const override;
  size_t get_max_payload_bytes() const override { return sender_->get_max_payload_bytes(); }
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
  };

  void dial_data_connection(size_t index);
  void attach_data_connection(size_t index, std::unique_ptr<PeerConnection> connection);
  void update_paths();
  Status dispatch_message(PeerConnection& connection, transport::Message message);

  void handle_message(PeerConnection& connection, transport::Message message) override;
  void handle_close(PeerConnection& connection, const Error& error) override;
  void handle_sent() override;

  ServerContext& server_;
  SessionId session_id_;
  Duration keep_alive_interval_;
  Callbacks callbacks_;
  std::unique_ptr<PeerConnection> control_connection_;
  TimePoint control_receive_time_;
  TimePoint receive_time_;
  std::vector<DataConnection> data_connections_;
  std::unique_ptr<transport::StripedSender> sender_;  // Null after close_connections().
  transport::ParityDecoder parity_decoder_{pipeline::kFrameHeaderBytes};
  Lifetime lifetime_;
};

}  // namespace twinfer::server
