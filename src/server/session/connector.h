// The handshake that starts a session. The leader dials, with jitter between its tries, and the follower accepts.
#pragma once

#include <list>
#include <memory>

#include "model/digest.h"
#include "peer.pb.h"
#include "server/context.h"
#include "server/session/peer_connection.h"

namespace twinfer::server {

struct Handshake {
  SessionId session_id;               // A hash of both servers' fresh nonces.
  Seed output_mask_key;               // Another hash of the nonces. Unlike the session id, it never leaves the pair.
  std::array<std::string, 2> nonces;  // By party.
  size_t partner_memory_bytes = 0;
  size_t partner_worker_count = 0;  // 0 if it is unknown.
  const ot::Parameters* ot_parameters = nullptr;
  size_t data_connection_count = 0;
  // The lower of the two servers' values.
  Duration min_session_timeout = Duration::max();
  // By party, and as secret as the nonces. Absent if the partner cannot resume a session.
  std::optional<std::array<model::Digest, 2>> resumption_tokens;
  std::unique_ptr<PeerConnection> control_connection;
};

class Connector final : private PeerConnection::Receiver {
 public:
  // The first three give the connection a new receiver, or destroy it.
  struct Callbacks {
    Callback<void(Handshake)> on_handshake;
    Callback<void(const wire::PeerJoin&, std::unique_ptr<PeerConnection>)> on_join;
    // Leaves the connection to the caller if it fails.
    Callback<Status(const wire::PeerResumption&, std::unique_ptr<PeerConnection>&)> on_resumption;
    // Whether the server has a session whose partner is not silent.
    Callback<bool()> has_live_session;
  };

  Connector(ServerContext& server, Callbacks callbacks);

  // `connection` is from the partner. A leader only answers with its process id.
  void accept_connection(std::unique_ptr<transport::Connection> connection);
  // Notes why there is no session. The leader dials again.
  void handle_failure(const Error& error);
  // No further session starts. The current one still gets its data connections and resumptions.
  void start_draining();
  bool is_draining() const { return is_draining_; }
  const Error& get_last_failure() const { return last_failure_; }

 private:
  struct PendingConnection {
    std::unique_ptr<PeerConnection> connection;
    wire::PeerHello own_hello;
    Lifetime lifetime;
  };

  wire::PeerHello create_hello();
  Status check_leader(const wire::PeerHello& hello);
  // Asks the process at the leader's address in the cluster file for its id.
  void identify_listed_leader();
  void dial_partner();
  PendingConnection& add_pending_connection(std::unique_ptr<transport::Connection> connection);
  std::list<PendingConnection>::iterator find_pending_connection(const PeerConnection& connection);
  Status handle_first_message(std::unique_ptr<PeerConnection> connection, const wire::PeerHello& own_hello,
                              const transport::Message& first_message);

  void handle_message(PeerConnection& connection, transport::Message message) override;
  void handle_close(PeerConnection& connection, const Error& error) override;

  ServerContext& server_;
  Callbacks callbacks_;
  std::string process_id_ = SessionId::generate(server_.random).to_bytes();
  std::string partner_process_id_;  // Of the last handshake.
  std::string listed_process_id_;   // The last result of identify_listed_leader(), until the next handshake.
  std::unique_ptr<PeerConnection> identification_;
  std::list<PendingConnection> pending_connections_;
  Error last_failure_{ErrorCode::kUnavailable, "the partner has not connected yet"};
  TimePoint last_handshake_time_;
  Duration backoff_{};
  bool is_second_copy_ = false;  // The cause of the last refusal.
  bool is_draining_ = false;
  Lifetime lifetime_;
};

}  // namespace twinfer::server
