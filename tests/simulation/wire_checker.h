// Checks the promises that are visible in messages and in ledger syncs. It reads no state of a production object.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <list>
#include <map>
#include <optional>
#include <set>

#include "base/event_loop.h"
#include "client.pb.h"
#include "identity/identity.h"
#include "ledger/testing/memory_ledger.h"
#include "peer.pb.h"
#include "server/testing/retransmission_filter.h"
#include "simulation/generation_checker.h"

namespace twinfer::simulation {

// The mutation tests in CMakeLists.txt match these names.
namespace promise {
inline constexpr std::string_view kExact = "exact";
inline constexpr std::string_view kSingleUse = "single use";
inline constexpr std::string_view kRecordedFirst = "recorded first";
inline constexpr std::string_view kCaughtUp = "caught up";
inline constexpr std::string_view kAnswered = "answered";
inline constexpr std::string_view kOneVersion = "one version";
inline constexpr std::string_view kFailClosed = "fail closed";
inline constexpr std::string_view kPrivate = "private";
inline constexpr std::string_view kBoundedMemory = "bounded memory";
inline constexpr std::string_view kRecovery = "recovery";
inline constexpr std::string_view kProgress = "progress";
inline constexpr std::string_view kIsolation = "isolation";
}  // namespace promise

struct WireCounters {
  size_t frame_count = 0;
  size_t received_frame_count = 0;
  size_t job_frame_count = 0;
  size_t retransmitted_count = 0;  // Frames and proposals.
  size_t resumption_count = 0;
  size_t weight_mask_count = 0;
  size_t consumed_bundle_count = 0;
  size_t failed_attempt_count = 0;
};

class WireChecker {
 public:
  // One end of a connection.
  struct ConnectionState {
    identity::Identity owner;
    identity::Identity peer;
    bool is_data_connection = false;
    uint64_t resumption_number = 0;
    std::map<std::string, std::string> open_attempts;  // The requested version id, by attempt id.
    std::map<std::string, TimePoint> acceptance_times;
  };
  using ConnectionHandle = std::list<ConnectionState>::iterator;

  struct ServerState {
    std::string partner_name;
    const ledger::testing::MemoryLedger* ledger = nullptr;
    // What the server has ever synced, even if its disk was replaced since.
    std::map<std::pair<SessionId, uint64_t>, ledger::LedgerRecord> synced_records;
    std::set<std::string> synced_attempts;
    std::set<AttemptId> refused_attempts;
    std::vector<ledger::Watermark> partner_watermarks;  // Of the current session.
    TimePoint last_finished_acceptance_time;            // The latest acceptance among the attempts that have an output.
    bool may_fail_attempts = false;                     // Set by a fault that may end a session.
  };

  explicit WireChecker(const EventLoop& loop) : loop_(loop) {}

  ServerState& get_server(const std::string& name) { return servers_[name]; }
  void set_scans_per_weight_mask(size_t scan_count) { scans_per_weight_mask_ = scan_count; }
  void add_public_description(const std::string& description) { descriptions_.insert(description); }
  // `bytes` must never be a message's payload.
  void add_plaintext(Bytes bytes);
  // The checker ignores what this hospital sends.
  void add_faulty_client(const std::string& name) { faulty_clients_.insert(name); }

  ConnectionHandle open_connection(const identity::Identity& owner, const identity::Identity& peer);
  void close_connection(ConnectionHandle connection) { connections_.erase(connection); }
  void observe_sent_message(ConnectionState& connection, const std::string& header, Bytes payload);
  void observe_received_message(ConnectionState& connection, const std::string& header);
  void observe_synced_record(const std::string& server_name, const ledger::LedgerRecord& record);

  // Attempts that a running server has received on an open connection and not answered.
  size_t count_open_attempts() const;
  // Those of them that this server has accepted.
  size_t count_accepted_attempts(const std::string& server_name) const;

  // Keeps the first violation.
  void report_violation(std::string_view promise, const std::string& message);
  const std::optional<std::string>& get_violation() const { return violation_; }
  const WireCounters& get_counters() const { return counters_; }
  // Covers the time, the endpoints and the bytes of every message.
  uint64_t get_transcript_hash() const { return transcript_hash_; }

 private:
  struct Bundle {
    std::string version_id;
    std::string weight_mask_id;
    size_t delivered_seed_count = 0;
    bool is_consumed = false;
  };
  struct WeightMask {
    ledger::LedgerRecord record;
    size_t consumed_count = 0;
    std::map<std::string, std::string> seeds;  // By server name.
  };

  void check_peer_message(ConnectionState& connection, const std::string& header, Bytes payload);
  bool check_retransmission(const ConnectionState& connection, const std::string& header, Bytes payload);
  void check_frame(const ConnectionState& connection, const std::string& header, Bytes payload);
  void check_proposal(const wire::PeerProposal& proposal);
  void check_catch_up(const std::string& server_name);
  void check_recorded(const std::string& server_name, const ledger::LedgerRecord& record, std::string_view use);
  void check_dealer_request(const ConnectionState& connection, const std::string& header, Bytes payload);
  void check_dealer_response(const std::string& header, Bytes payload);
  void check_client_request(const ConnectionState& connection, const std::string& header, Bytes payload);
  void check_attempt_update(ConnectionState& connection, const wire::AttemptUpdate& update, Bytes payload);
  void report_reuse(const std::optional<std::string>& message);
  void check_fresh_randomness(std::string_view bytes, std::string_view kind);

  const EventLoop& loop_;
  size_t scans_per_weight_mask_ = 1;
  std::set<std::string, std::less<>> descriptions_;
  std::set<std::string> faulty_clients_;
  absl::flat_hash_set<size_t> plaintext_hashes_;
  std::map<std::string, ServerState> servers_;
  std::list<ConnectionState> connections_;

  absl::flat_hash_set<size_t> random_hashes_;
  absl::flat_hash_set<size_t> frame_hashes_;
  server::testing::RetransmissionFilter retransmissions_;
  GenerationChecker generation_;
  std::map<std::string, Bundle> bundles_;
  std::map<std::string, WeightMask> weight_masks_;
  std::map<std::pair<SessionId, BatchId>, ledger::LedgerRecord> batches_;
  std::map<std::string, std::pair<std::string, std::string>> attempts_;  // The bundle id and the version id.
  std::set<std::pair<std::string, std::string>> share_holders_;          // An attempt id and an organisation.

  std::optional<std::string> violation_;
  WireCounters counters_;
  uint64_t transcript_hash_ = 0;
};

}  // namespace twinfer::simulation
