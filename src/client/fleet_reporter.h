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
  FleetReporter(const PairPool& pool, uint32_t (*get_day)()) : pool_(pool), get_day_(get_day) {}

  // `owner` outlives the reporter. `gateway_name` is empty for a command.
  void follow_pair_updates(config::ClusterOwner& owner, const std::string& gateway_name);
  // Called after the owner's cluster has changed.
  void handle_cluster_change();
  void handle_connection(PairChannel& channel, Party party) const;
  void handle_pair_update(const std::string& signed_update);
  // Called once per request, a canary too, when an attempt on `channel` has both output shares.
  void count_request(PairChannel& channel, const model::ModelVersion& version, const std::string& vendor_name,
                     AttemptId attempt_id);

 private:
  void broadcast_description();

  const PairPool& pool_;
  uint32_t (*get_day_)();
  config::ClusterOwner* owner_ = nullptr;
  wire::ClientRequest description_;
  wire::ClusterScope counted_scope_;  // Of the cluster that has evaluated the requests in `counters_`.
  usage::LocalCounters counters_{wire::UsageCounter::SOURCE_CLIENT};
};

}  // namespace twinfer::client
