// Keeps the client's signed lifecycle records and pair update in the spool, so that no restart and no stale pair takes
// a gateway back to an earlier version or to earlier pairs. Gateways that share a spool learn each other's records.
// A stored record applies only if it came from a server of the present cluster. If that is unknown, the client gets it
// as an unconfirmed record, and it is deleted once the servers refute it.
#pragma once

#include "client/client.h"
#include "gateway/spool/spool.h"

namespace twinfer::gateway {

// Applies the stored pair update, unless the cluster file is as new or refuses it. Blocks on the spool.
Status restore_pair_update(Spool& spool, config::ClusterOwner& cluster_owner);

// Used on the event loop's thread. The references outlive it.
class RecordStorage {
 public:
  RecordStorage(EventLoop& loop, Executor& disk_executor, client::Client& client, config::ClusterOwner& cluster_owner,
                std::shared_ptr<Spool> spool)
      : loop_(loop),
        disk_executor_(disk_executor),
        client_(client),
        cluster_owner_(cluster_owner),
        spool_(std::move(spool)) {}

  // Blocks until the client has the stored records, and then keeps both up to date.
  Status start_synchronization();
  // If the cluster file may now describe another cluster, the client's records lose their effect.
  void handle_cluster_change();

 private:
  using Documents = std::map<std::string, std::string>;

  void adopt_documents(Documents documents);
  void synchronize_records();

  EventLoop& loop_;
  Executor& disk_executor_;
  client::Client& client_;
  config::ClusterOwner& cluster_owner_;
  const std::shared_ptr<Spool> spool_;
  wire::ClusterScope scope_;
  std::string written_scope_;           // `scope_` of the last round, serialized.
  Documents stored_documents_;          // As last read.
  std::set<std::string> refuted_keys_;  // Still in the spool.
  TimePoint next_read_time_;
  Lifetime lifetime_;
};

}  // namespace twinfer::gateway
