// Copies usage counters from the other servers of this server's replica group. The partner's copies travel in the
// session: see session/partner_usage_copier.h.
#pragma once

#include <list>

#include "config/node_config.h"
#include "server/usage_recorder.h"
#include "transport/model_store_link.h"

namespace twinfer::server {

// An operator's servers form groups of three to five in the order of the cluster file, so that the size of a usage file
// does not grow with the fleet. Returns the other members of the group of `config.identity`.
std::vector<config::Endpoint> list_usage_replicas(const config::NodeConfig& config);

// Used on the server's event loop. The references outlive it.
class UsageReplicator {
 public:
  UsageReplicator(EventLoop& loop, transport::Network& network, const config::NodeConfig& config,
                  UsageRecorder& recorder);

  // Called after `config` has changed.
  void update_sources();

 private:
  struct Source {
    config::Endpoint endpoint;
    std::unique_ptr<transport::ModelStoreLink> link;
    Lifetime lifetime;  // Ends with `link`.
  };

  void connect_source(Source& source);
  void request_changes(Source& source);

  EventLoop& loop_;
  transport::Network& network_;
  const config::NodeConfig& config_;
  UsageRecorder& recorder_;
  std::list<Source> sources_;
};

}  // namespace twinfer::server
