// A client's side of proto/fleet.proto: it describes the client to the servers, follows their pair updates, and reports
// the client's usage.
#pragma once

#include "client/pair_pool.h"
#include "config/cluster_scope.h"
#include "config/pair_update.h"
#include "model/version.h"
#include "usage/counters.h"

namespace twinfer::client {

class FleetReporter {
 public:
  static constexpr Duration kFlushTimeout = std::chrono::seconds(3);
  using UsageListener = Callback<void(const wire::StoredUsageCounter&)>;

  FleetReporter(EventLoop& loop, const PairPool& pool, uint32_t (*get_day)())
      : loop_(loop), pool_(pool), get_day_(get_day) {}

  // `owner` outlives the reporter. `gateway_name` is empty for a command.
  void follow_pair_updates(config::ClusterOwner& owner, const std::string& gateway_name);
  // Called after the owner's cluster has changed.
  void handle_cluster_change();
  void handle_connection(PairChannel& channel, Party party);
  void handle_pair_update(const std::string& signed_update);
  // Called once per request, a canary too, when an attempt on `channel` has both output shares. Returns
  // the counter in which the request belongs, with the request's index in it as the count.
  wire::StoredUsageCounter count_request(PairChannel& channel, const model::ModelVersion& version,
                                         const std::string& vendor_name, AttemptId attempt_id, bool is_canary);

  // For a gateway, which counts in its spool. From then on, the servers get only the stored counters. `on_canary` gets
  // the result of count_request() for each canary.
  void defer_counts(UsageListener on_canary);
  void set_hospital_name(std::string name) { hospital_name_ = std::move(name); }
  // Replaces the stored counters, and sends those that have grown. Omits those of other clusters and hospitals.
  void report_stored_counters(const std::vector<wire::StoredUsageCounter>& counters);

  // Before an exit. Calls `on_done` once two servers, or the only reachable one, have synced all counters, and
  // otherwise after kFlushTimeout. It fails if none has.
  void flush_usage(Callback<void(Status)> on_done);
  void handle_stored_usage(const PairChannel& channel, Party party, uint64_t flush_id);

 private:
  struct Flush {
    Callback<void(Status)> on_done;
    size_t required_count = 0;
    std::set<std::pair<PairId, Party>> confirming_servers;
    Lifetime timer;
  };

  void broadcast_description();
  void send_counters(PairChannel& channel, Party party);
  void finish_flush();

  EventLoop& loop_;
  const PairPool& pool_;
  uint32_t (*get_day_)();
  config::ClusterOwner* owner_ = nullptr;
  wire::ClientRequest description_;
  wire::ClusterScope counted_scope_;  // Of the cluster that has evaluated the requests in `counters_`.
  usage::LocalCounters counters_{wire::UsageCounter::SOURCE_CLIENT};
  bool defers_counts_ = false;
  UsageListener on_canary_;
  std::string hospital_name_;
  std::map<std::string, wire::UsageCounter> stored_counters_;  // By id.
  uint64_t flush_id_ = 0;
  std::unique_ptr<Flush> flush_;
  Lifetime lifetime_;
};

}  // namespace twinfer::client
