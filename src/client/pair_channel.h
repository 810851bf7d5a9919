// A client's connections to the two servers of one pair, and what it knows about the pair's health and load.
#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>

#include "admission/router.h"
#include "base/event_loop.h"
#include "base/ids.h"
#include "client.pb.h"
#include "client/upload_window.h"
#include "config/cluster_config.h"
#include "transport/network.h"
#include "wire/error_codec.h"

namespace twinfer::client {

using admission::PairId;

struct SharePayload {
  uint64_t checksum = 0;  // Of the share, also if `payload` is its seed.
  Buffer payload;
};

class PairChannel {
 public:
  // A server is silent while no byte arrives from it. It reports its load at least every 500 ms, unless an output share
  // occupies the connection. Routing avoids a silent leader sooner: see is_stalled().
  static constexpr Duration kStallTimeout = std::chrono::milliseconds(1200);
  static constexpr Duration kDisconnectTimeout = std::chrono::seconds(10);

  // Must not destroy the channel during a call.
  class Observer {
   public:
    virtual ~Observer() = default;

    // Every message except a connection error. The channel has already applied a load report.
    virtual void handle_response(PairChannel& channel, Party party, const wire::ClientResponse& response,
                                 Buffer payload) = 0;
    virtual void handle_connection(PairChannel& channel, Party party) = 0;
    // No further output share arrives from `party`, or from either server if it is empty.
    virtual void handle_disconnection(PairChannel& channel, std::optional<Party> party, const Error& error) = 0;
  };

  // Starts to connect.
  PairChannel(EventLoop& loop, transport::Network& network, RandomSource& random, config::PairEntry pair,
              Observer& observer);

  const config::PairEntry& get_pair() const { return pair_; }
  // Closes a connection that is silent for kDisconnectTimeout, and reconnects with backoff. Called periodically.
  void maintain_connections();

  // Both servers are responsive and take attempts.
  bool is_ready() const;
  // The server is connected and responsive, whether or not it has a partner.
  bool is_reachable(Party party) const;
  // A server or its partner is silent beyond admission::kLagLimit, so open attempts make no progress.
  bool is_stalled() const;
  // An output share is incomplete, and neither server is silent. The load reports are then late, and prove no stall.
  bool is_downloading() const;
  // The servers' further responses wait behind an output share that has taken over UploadWindow::kSlowUploadDuration.
  bool has_slow_download() const;
  // The total time in which bytes of an incomplete input or output share have moved.
  Duration get_transfer_duration() const { return transfer_duration_; }
  bool is_usable() const { return is_ready() && !is_stalled(); }
  // A server reports that it admits no attempt, for example because its ledger cannot be written.
  bool has_unready_report() const;
  // A server has refused or closed its connection, and has not answered since.
  bool has_failed() const;
  // Neither server has failed, and a first connection attempt is still running.
  bool is_handshaking() const;
  TimePoint get_last_ready_time() const { return last_ready_time_; }
  // Requires !is_ready().
  Error describe_unavailability() const;

  // From the leader's last report.
  admission::PairState get_state(ModelVersionId version_id) const;
  bool is_lagging(AttemptId attempt_id) const;
  // Null without a report.
  const wire::LoadReport* find_leader_report() const {
    return get_link(Party::kLeader).load ? &*get_link(Party::kLeader).load : nullptr;
  }
  // Zero without a report.
  size_t get_running_scan_count() const;
  // The pair has a weight mask for the version.
  bool has_loaded_version(ModelVersionId version_id) const;
  // Those that both servers can serve. Empty unless the pair is ready, and the client has sent its description.
  std::vector<ModelVersionId> list_servable_versions() const;
  // Does nothing if the record exceeds the server's limit.
  void send_record(Party party, const wire::SignedRecord& record);

  // Sends the first demand and the end of all demands at once, and otherwise one update per admission::kReportInterval.
  void send_demands(const admission::Demands& demands);

  // The server that gets its share as a seed: the one with the longer handshake, which takes a fixed number of round
  // trips.
  Party select_seed_party() const;
  // Sends each server its share. Requires is_ready().
  void open_attempt(const wire::Attempt& attempt, std::array<SharePayload, 2> shares, Party seed_party);
  // Tells the servers to free the attempt's shares.
  void cancel_attempt(AttemptId attempt_id);
  // Called once per open attempt.
  void close_attempt() { --attempt_count_; }
  size_t get_attempt_count() const { return attempt_count_; }
  UploadWindow& get_upload_window() { return upload_window_; }

  // Of the client protocol. 0 if the server is not connected.
  int get_protocol_version(Party party) const {
    return get_link(party).connection ? get_link(party).connection->get_protocol_version() : 0;
  }
  // Discards the request if the server is not connected.
  void send_request(Party party, const wire::ClientRequest& request, transport::Payload payload = {});

 private:
  struct UndeliveredShare {
    std::string attempt_id;
    uint64_t end_offset = 0;  // See Connection::get_sent_byte_count().
    TimePoint report_time;    // Of its start, or of the last report of its progress.
  };
  struct Link {
    std::unique_ptr<transport::Connection> connection;
    bool is_connecting = false;
    TimePoint reconnect_time;
    TimePoint connect_time;
    Duration handshake_duration{};
    uint32_t failure_count = 0;
    std::optional<Error> last_error;
    std::optional<wire::LoadReport> load;
    wire::ServableVersions servable_versions;
    TimePoint load_time;
    TimePoint last_message_time;  // Or of the last bytes of an incomplete one.
    TimePoint last_complete_message_time;
    transport::ReceiveProgress receive_progress;
    uint64_t delivered_byte_count = 0;
    std::deque<UndeliveredShare> undelivered_shares;
  };

  Link& get_link(Party party) { return links_[get_party_index(party)]; }
  const Link& get_link(Party party) const { return links_[get_party_index(party)]; }
  bool is_silent(const Link& link) const { return loop_.get_time() - link.last_message_time >= kStallTimeout; }
  std::optional<std::string_view> find_unready_reason(const Link& link) const;
  void update_transfers();
  // Returns whether bytes of a share have arrived since the last call.
  bool update_upload(Party party);
  void connect_link(Party party);
  void handle_connection(Party party, Result<std::unique_ptr<transport::Connection>> connection);
  void handle_message(Party party, transport::Message message);
  void fail_link(Party party, const Error& error);

  EventLoop& loop_;
  transport::Network& network_;
  RandomSource& random_;
  const config::PairEntry pair_;
  Observer& observer_;
  std::array<Link, 2> links_;
  size_t attempt_count_ = 0;
  UploadWindow upload_window_{loop_};
  Duration transfer_duration_{};
  // Of the last progress of an incomplete share. Empty if there is no such share.
  std::optional<TimePoint> transfer_time_;
  TimePoint last_ready_time_;
  std::optional<TimePoint> demand_time_;  // Empty if the leader knows of no demand.
  Lifetime lifetime_;
};

}  // namespace twinfer::client
