// Maps model names to versions.
//
// Any server may have missed an activation, so the first resolution asks every reachable server of the pool, in rounds,
// and takes the highest activation sequence. It ends with that version, or with a denial:
// - once every server of the pool has answered;
// - kQuorumTimeout after the first answer, if kQuorumPairCount ready pairs have answered;
// - kNoQuorumTimeout after the first answer otherwise.
// kUnavailable does not count as an answer. Later activations are followed by polling one random server at a time.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/pair_pool.h"
#include "model/version.h"

namespace twinfer::client {

using VersionResult = Result<std::shared_ptr<const model::ModelVersion>>;
using VersionCallback = Callback<void(VersionResult)>;

class ModelResolver {
 public:
  static constexpr Duration kResolveTimeout = std::chrono::seconds(6);
  static constexpr Duration kPollInterval = std::chrono::milliseconds(500);
  // The servers of a ready pair have exchanged their activations, but both may have been down during the last one.
  static constexpr size_t kQuorumPairCount = 2;
  // Longer than a handshake and a query between regions.
  static constexpr Duration kQuorumTimeout = std::chrono::milliseconds(250);
  // Longer than a channel's reconnection delay.
  static constexpr Duration kNoQuorumTimeout = std::chrono::seconds(2);

  ModelResolver(EventLoop& loop, RandomSource& random, const PairPool& pool)
      : loop_(loop), random_(random), pool_(pool) {}

  // Calls `on_done` once, within kResolveTimeout. kUnavailable means that no server can answer yet.
  void resolve_model(const std::string& name, std::optional<ModelVersionId> version_id, VersionCallback on_done);

  // Sends the queries that are due, and applies the timeouts. Called periodically.
  void advance_queries();
  void handle_answer(const wire::ModelAnswer& answer, Bytes description);

 private:
  // A model name, and the bytes of a version id or an empty string for the active version.
  using Query = std::pair<std::string, std::string>;
  using Server = std::pair<PairChannel*, Party>;

  // One query to each reachable server.
  struct Round {
    TimePoint start_time;
    size_t server_count = 0;
    bool includes_all_servers = false;
    bool includes_quorum = false;
    bool has_unavailable_server = false;
  };

  struct Resolution {
    TimePoint deadline;
    Round round;
    // Of all rounds. An answer does not name its round, so a round is complete only at 0.
    size_t pending_query_count = 0;
    std::optional<TimePoint> first_answer_time;
    Duration answer_timeout = kNoQuorumTimeout;  // From `first_answer_time`.
    uint64_t max_activation_sequence = 0;        // Also of servers that do not serve the activated version.
    std::optional<Error> denial;
    std::optional<Error> unavailability;  // Until a round is complete without kUnavailable.
  };

  struct Entry {
    std::shared_ptr<const model::ModelVersion> version;
    uint64_t activation_sequence = 0;
    std::optional<Resolution> resolution;    // While it is set, `version` is only a candidate.
    std::vector<VersionCallback> callbacks;  // Empty without `resolution`.
    TimePoint last_use_time;
    TimePoint next_poll_time;
  };

  static void record_answer(Resolution& resolution, uint64_t activation_sequence, const VersionResult& version,
                            TimePoint now);
  // Empty while `resolution` needs more answers.
  std::optional<VersionResult> select_result(const Query& query, const Entry& entry,
                                             const Resolution& resolution) const;
  // Posts the result if there is one, and otherwise sends the queries that are due. Returns false if `entry` has
  // failed.
  bool advance_entry(const Query& query, Entry& entry);
  void start_round_if_due(const Query& query, Resolution& resolution);
  std::vector<Server> list_reachable_servers() const;
  static void send_query(const Query& query, const Server& server);
  void post_result(Entry& entry, const VersionResult& result);

  EventLoop& loop_;
  RandomSource& random_;
  const PairPool& pool_;
  std::map<Query, Entry> entries_;
  Lifetime lifetime_;
};

}  // namespace twinfer::client
