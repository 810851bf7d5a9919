// Spreads the newest signed list of pairs among one operator's servers, whichever cluster file each has loaded. So a
// server that was removed, but keeps its former file, learns of that from any server that lists it or that it lists.
//
// Both sides of a connection send their newest update, which needs no trust in its sender. See
// identity::Role::kPairUpdatePeer.
#pragma once

#include <list>

#include "base/event_loop.h"
#include "config/node_config.h"
#include "transport/network.h"

namespace twinfer::node {

// Used on the server's event loop. The references outlive it.
class PairUpdateExchanger {
 public:
  // The file at `path` keeps a received update. `on_update` is called after each newer one.
  PairUpdateExchanger(EventLoop& loop, Executor& disk_executor, transport::Network& network,
                      const config::NodeConfig& config, std::filesystem::path path, Callback<void()> on_update);

  void accept_connection(std::unique_ptr<transport::Connection> connection);
  // Ignores an update that is invalid or not newer.
  void offer_update(const std::string& signed_update);
  bool has_received_update() const { return !received_update_.empty(); }
  // Fails if the newest update omits this server.
  Status check_membership() const;
  // The cluster file's contents, with the newest update for the clients. If that omits this server, its pair drains.
  config::ClusterConfig get_served_cluster() const;

 private:
  struct Exchange {
    std::unique_ptr<transport::Connection> connection;
    Lifetime lifetime;
  };

  config::ClusterConfig get_newest_cluster() const;
  void contact_next_server();
  void store_update();

  EventLoop& loop_;
  Executor& disk_executor_;
  transport::Network& network_;
  const config::NodeConfig& config_;
  const std::filesystem::path path_;
  Callback<void()> on_update_;
  std::string received_update_;  // Verified at each use, since a reload may revoke its signer.
  size_t next_server_index_ = 0;
  std::list<Exchange> exchanges_;
  Lifetime lifetime_;
};

}  // namespace twinfer::node
