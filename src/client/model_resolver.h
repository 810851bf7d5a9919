// Maps model names to versions, according to the vendor's signed records. A server is trusted only to forward them.
//
// Any server may have missed an activation, so the first resolution asks every reachable server of the pool, in rounds.
// It ends with the version of the latest activation, or with a denial:
// - once every server of the pool has answered;
// - kQuorumTimeout after the first answer, if kQuorumPairCount ready pairs have answered;
// - kNoQuorumTimeout after the first answer otherwise.
// kUnavailable does not count as an answer. Later records are followed by polling one random server at a time. A server
// whose answer lacks a record gets it from this client. A name or a version is unavailable, and not unknown, while the
// unreachable servers could have confirmed it.
//
// A result expires once no poll was answered for kCacheTimeout, as after a pause or a cut, and is then resolved again.
// If the servers are unavailable until kResolveTimeout, it is returned as expired, without a wait, until one answers.
//
// A name is unavailable while servers of both parties have a later activation of another version that this client
// cannot verify, as after the replacement of the vendor's CA. One server alone could have forged it.
//
// An unconfirmed record is a stored one that may belong to another cluster. It selects no version and goes to no
// server. A query whose result it would change is unavailable until a server sends that record or a later one, or until
// a majority of the fleet's servers have answered without it.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/pair_pool.h"
#include "model/record_set.h"
#include "model/version.h"

namespace twinfer::client {

using VersionResult = Result<std::shared_ptr<const model::ModelVersion>>;
using VersionCallback = Callback<void(VersionResult)>;
// `is_expired`: no server has answered in time, so the name's active version may be another one.
using ExpiringVersionCallback = Callback<void(VersionResult, bool is_expired)>;

class ModelResolver {
 public:
  using Server = std::pair<PairChannel*, Party>;

  static constexpr Duration kResolveTimeout = std::chrono::seconds(6);
  static constexpr Duration kPollInterval = std::chrono::milliseconds(500);
  static constexpr Duration kCacheTimeout = std::chrono::seconds(2);
  // The servers of a ready pair have exchanged their activations, but both may have been down during the last one.
  static constexpr size_t kQuorumPairCount = 2;
  // Longer than a handshake and a query between regions.
  static constexpr Duration kQuorumTimeout = std::chrono::milliseconds(250);
  // Longer than a channel's reconnection delay.
  static constexpr Duration kNoQuorumTimeout = std::chrono::seconds(2);
  // Longer than the answers of all connected servers take.
  static constexpr Duration kSearchDelay = std::chrono::seconds(1);

  ModelResolver(EventLoop& loop, RandomSource& random, const PairPool& pool,
                const identity::SignatureVerifier& verifier, std::map<std::string, ModelVersionId> pinned_versions)
      : loop_(loop),
        start_time_(loop.get_time()),
        random_(random),
        pool_(pool),
        verifier_(verifier),
        pinned_versions_(std::move(pinned_versions)) {}

  // Calls `on_done` once, within kResolveTimeout. kUnavailable means that no server can answer yet.
  void resolve_model(const std::string& name, std::optional<ModelVersionId> version_id,
                     ExpiringVersionCallback on_done);

  // Sends the queries that are due, and applies the timeouts. Called periodically.
  void advance_queries();
  // Whether a resolution has waited for kSearchDelay because the connected servers lack the version's share, or
  // they are too few to refute an unconfirmed record or to deny a name.
  bool needs_more_pairs() const;
  bool is_resolving() const {
    return std::ranges::any_of(entries_, [](const auto& item) { return item.second.resolution.has_value(); });
  }
  void handle_answer(const Server& server, const wire::ModelAnswer& answer, Bytes description);
  // Exchanges the records of `version` with a server that does not hold it.
  void exchange_records(const Server& server, const model::ModelVersion& version) const;

  // Polls for the retirement of `version`, as if it had just been resolved.
  void follow_version(const std::shared_ptr<const model::ModelVersion>& version);
  void clear_records();
  void add_unconfirmed_record(const wire::SignedRecord& signed_record);
  // The keys of the unconfirmed records that a majority has refuted since the last call.
  std::set<std::string> take_refuted_keys() { return std::exchange(refuted_keys_, {}); }
  std::optional<std::string> find_owner(const std::string& model_name) const { return records_.find_owner(model_name); }
  // Adds records from the client's own storage. From then on, every name with a record is polled, used or not.
  void restore_records(const std::vector<wire::SignedRecord>& records);
  // Applies the verifier's new revocations and owners. Forgets revoked records, since the vendor cannot list a
  // client's.
  void verify_records();
  // The records in force, by key, except those of a name whose owner is still being resolved, and those that an
  // unconfirmed record may supersede.
  std::map<std::string, wire::SignedRecord> list_records() const;
  const model::VerifiedRecord* find_retirement(const model::ModelVersion& version) const {
    return records_.find_retirement(version.manifest.name, version.id);
  }

 private:
  // A model name, and a version id or nothing for the active version.
  using Query = std::pair<std::string, std::optional<ModelVersionId>>;

  // One query to each reachable server.
  struct Round {
    TimePoint start_time;
    size_t server_count = 0;
    size_t pair_count = 0;  // Includes the pairs that have failed.
    bool includes_all_servers = false;
    bool includes_quorum = false;
    bool has_unavailable_server = false;
  };

  struct Resolution {
    TimePoint deadline;
    bool is_owner_unknown = false;  // The client had no record of the name when the resolution started.
    std::shared_ptr<const model::ModelVersion> expired_version;  // The result if the servers are unavailable.
    Round round;
    // Of all rounds. An answer does not name its round, so a round is complete only at 0.
    size_t pending_query_count = 0;
    std::array<std::set<PairId>, 2> answered_pair_ids;  // By the party that answered.
    std::optional<TimePoint> first_answer_time;
    Duration answer_timeout = kNoQuorumTimeout;  // From `first_answer_time`.
    std::optional<Error> denial;
    bool is_share_missing = false;        // `denial` says only that one server lacks the version.
    size_t answered_pair_count = 0;       // Of the last complete round.
    std::optional<Error> rejection;       // Of a record in an answer.
    std::optional<Error> owner_conflict;  // Requires `is_owner_unknown`.
    std::optional<Error> unavailability;  // Until a round is complete without kUnavailable.
  };

  struct Entry {
    std::shared_ptr<const model::ModelVersion> version;  // A newer record may have replaced or retired it.
    bool is_resolved = false;                            // The last resolution succeeded.
    bool has_timed_out = false;                          // It returned the expired version.
    // When the last answered query was sent. Its answer may have waited in a socket during a pause.
    TimePoint validation_time;
    std::optional<Resolution> resolution;
    std::vector<ExpiringVersionCallback> callbacks;  // Empty without `resolution`.
    TimePoint last_use_time;
    TimePoint next_poll_time;
  };

  struct RejectedActivation {
    model::LifecycleRecord record;
    PairId pair_id = 0;  // Of the server that sent it last.
    std::string cause;
  };

  struct UnconfirmedRecord {
    wire::SignedRecord signed_record;
    model::LifecycleRecord record;
    std::set<std::pair<PairId, Party>> refuting_servers;
  };

  Entry& use_entry(const Query& query);
  void start_resolution(const Query& query, Entry& entry);
  // For an answer other than kUnavailable.
  void validate_entry(const Query& query, Entry& entry, const wire::ModelQuery& answered_query);
  // Whether `record` would change the result of `query`, in which case a server that has it lists it in its answer.
  bool changes_result(const model::LifecycleRecord& record, const Query& query) const;
  const model::LifecycleRecord* find_blocking_record(const Query& query) const;
  void refute_records(const Server& server, const Query& query, const wire::ModelAnswer& answer);
  // Returns the error of the last record that is rejected.
  Status add_records(const wire::ModelAnswer& answer);
  void track_rejected_activation(const Server& server, const wire::ModelAnswer& answer);
  Status check_rejected_activations(const model::VerifiedRecord& activation) const;
  void send_missing_records(const Server& server, const Query& query, const wire::ModelAnswer& answer) const;
  // The version that the records select for `query`.
  Result<ModelVersionId> select_version(const Query& query) const;
  bool is_current(const Query& query, const Entry& entry) const;
  bool can_prove_absence(const Query& query, const Resolution& resolution) const;
  static void record_answer(Resolution& resolution, const Server& server, const wire::ModelAnswer& answer,
                            TimePoint now);
  // Empty while `resolution` needs more answers.
  std::optional<VersionResult> select_result(const Query& query, const Entry& entry,
                                             const Resolution& resolution) const;
  // Posts the result if there is one, and otherwise sends the queries that are due. Returns false if `entry` has
  // failed.
  bool advance_entry(const Query& query, Entry& entry);
  void start_round_if_due(const Query& query, Resolution& resolution);
  void send_query(const Query& query, const Server& server, const model::ModelVersion* cached_version,
                  bool is_poll) const;
  void post_result(ExpiringVersionCallback callback, const VersionResult& result, bool is_expired = false);

  EventLoop& loop_;
  const TimePoint start_time_;
  RandomSource& random_;
  const PairPool& pool_;
  const identity::SignatureVerifier& verifier_;
  const std::map<std::string, ModelVersionId> pinned_versions_;
  model::RecordSet records_;
  std::map<std::string, std::array<RejectedActivation, 2>> rejected_activations_;  // The latest, by name and party.
  std::map<std::string, UnconfirmedRecord> unconfirmed_records_;                   // By key.
  std::set<std::string> refuted_keys_;
  // Until the next answer, all expired entries share one timeout, since a scan may need several models in turn.
  std::optional<TimePoint> outage_deadline_;
  bool follows_all_names_ = false;
  std::map<Query, Entry> entries_;
  Lifetime lifetime_;
};

}  // namespace twinfer::client
