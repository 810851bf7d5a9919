// What every node process has: an event loop, workers, the network, signal handling, reloading, logging, an HTTP port
// (node/node_http_server.h) and answers to monitors.
#pragma once

#include <prometheus/registry.h>

#include <functional>
#include <memory>

#include "base/event_loop.h"
#include "config/node_config.h"
#include "config/pair_update.h"
#include "node_status.pb.h"
#include "pipeline/trace.h"
#include "transport/network.h"

namespace twinfer::node {

// All of these outlive the NodeService.
struct NodeResources {
  EventLoop& loop;
  Executor& workers;
  Executor& disk_executor;  // One thread, for calls that block on the disk.
  transport::Network& network;
  prometheus::Registry& metrics;
  const identity::SignatureVerifier& verifier;  // Follows reloads of the cluster file.
  config::ClusterOwner& cluster_owner;
};

// A server or dealer. Created, called and destroyed on the loop's thread. Tasks that are running on the executors may
// finish after its destruction.
class NodeService {
 public:
  virtual ~NodeService() = default;

  // The answer of /readyz: success, or the reason why the node cannot serve.
  virtual Status check_readiness() const = 0;
  // Called before each answer of /metrics.
  virtual void update_metrics() {}
  // Fills the fields of its kind of node for `twinfer status`.
  virtual void describe_load(wire::NodeStatus&) const {}
  // Called after SIGHUP has loaded a valid cluster file, and after a pair update. The network and the verifier already
  // use it.
  virtual void apply_cluster(const config::ClusterConfig&) {}
  // Called for /trace. Records into `trace` until it expires.
  virtual Status start_trace(const std::weak_ptr<pipeline::Trace>& /*trace*/) {
    return make_error(ErrorCode::kInvalidArgument, "only a server records traces");
  }
  // Called at the first SIGTERM or SIGINT. The process exits after `on_drained`, or at a second signal.
  virtual void start_draining(Task on_drained) { on_drained(); }
  // The longest time from start_draining() to `on_drained`.
  virtual Duration get_drain_timeout() const { return {}; }
};

using NodeServiceFactory = std::function<Result<std::unique_ptr<NodeService>>(const NodeResources&)>;
using NodeFileLoader = Result<config::NodeConfig> (*)(const std::filesystem::path&);

// Runs the node on the calling thread until it has drained. A reload is refused if `load_file` fails, since the node
// would not restart with those files. Only a server has a `pair_update_path`: see node/pair_update_exchanger.h.
Status run_node_process(const config::NodeConfig& config, NodeFileLoader load_file,
                        const NodeServiceFactory& create_service, const std::filesystem::path& pair_update_path = {});

}  // namespace twinfer::node
