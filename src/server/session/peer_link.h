// The connections of one session. Control messages have a connection of their own, so they never queue behind frames.
// A StripedSender spreads the frames over the data connections. See docs/internals/pipeline.md.
//
// The link outlasts its connections: after a cut it is suspended, and the leader resumes it on new ones. Its users see
// only a delay, since each message is delivered once. See docs/internals/sessions.md#resumption.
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
  // A link fails after this much silence, so that the session's secrets are wiped.
  static constexpr Duration kMaxSuspensionDuration = std::chrono::minutes(5);

  // A callback may close the link, but not destroy it.
  struct Callbacks {
    Callback<Status(const wire::PeerMessage&)> on_control_message;
    Callback<Status(Bytes header, Buffer payload)> on_frame;
    Callback<void()> on_writable;
    // The partner has called handle_timeout().
    Callback<void(const Error&)> on_partner_timeout;
    Callback<void()> on_resumed;
    // A connection has failed, or a callback above has.
    Callback<void(const Error&)> on_failure;
  };

  // The leader dials the data connections.
  PeerLink(ServerContext& server, Handshake handshake, Callbacks callbacks);

  // Follower only. Ignores a connection of another session.
  void handle_join(const wire::PeerJoin& join, std::unique_ptr<PeerConnection> connection);
  // Follower only. Takes `connection` as the control connection, and answers on it, unless it fails.
  Status handle_resumption(const wire::PeerResumption& request, std::unique_ptr<PeerConnection>& connection);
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
  bool is_partner_silent() const { return is_suspended_ || get_silence() > server_.config.partner_silence_timeout; }
  // Sends keep-alives and acknowledgements, dials for a resumption, and updates the link's metrics. An error is fatal.
  Status check_connections();
  // Fails if any connection has been silent beyond its timeout.
  Status check_silence() const;

  bool can_resume() const { return resumption_tokens_.has_value(); }
  bool is_suspended() const { return is_suspended_; }
  // Of the current connections. 0 for the first ones.
  uint64_t get_resumption_number() const { return resumption_number_; }
  // Suspends the link, and tells a partner that still hears this server. Requires can_resume().
  void handle_timeout(const Error& reason);
  // Later messages are discarded, and no callback follows.
  void close_connections();

 private:
  struct DataConnection {
    std::unique_ptr<PeerConnection> connection;
    TimePoint receive_time;
  };

  size_t get_control_index() const { return received_counts_.size() - 1; }
  void start_connections(std::unique_ptr<PeerConnection> control_connection);
  void dial_data_connection(size_t index);
  void attach_data_connection(size_t index, std::unique_ptr<PeerConnection> connection);
  void update_paths();
  void handle_connection_failure(const Error& error);

  // Sends and delivers nothing until a resumption.
  void suspend_connections(const Error& reason);
  bool needs_resumption() const;
  void dial_for_resumption();
  void send_resumption(PeerConnection& connection, uint64_t resumption_number);
  bool has_partner_token(const wire::PeerResumption& resumption) const;
  Status handle_resumption_answer(const transport::Message& message);
  void resume_connections(std::unique_ptr<PeerConnection> control_connection, uint64_t resumption_number);

  void count_message(size_t stream_index, const transport::Message& message);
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
  // The streams are the data connections, and then the control connection.
  std::vector<uint64_t> received_counts_;
  size_t unacknowledged_bytes_ = 0;  // Of the received messages.
  std::optional<std::array<model::Digest, 2>> resumption_tokens_;
  transport::RetransmissionBuffer retransmission_buffer_;
  std::unique_ptr<transport::StripedSender> sender_;  // Null after close_connections().
  transport::ParityDecoder parity_decoder_{pipeline::kFrameHeaderBytes};
  bool is_suspended_ = false;
  uint64_t resumption_number_ = 0;
  // Leader only.
  uint64_t request_count_ = 0;
  std::unique_ptr<PeerConnection> request_connection_;  // Awaits the answer to the last request for a resumption.
  TimePoint next_dial_time_;
  Lifetime lifetime_;  // Of the dials.
};

}  // namespace twinfer::server
