// What `status` and `usage` have in common: a monitor's exchange with many nodes at once, over mutual TLS.
#pragma once

#include <CLI/CLI.hpp>

#include "config/cluster_config.h"
#include "fleet.pb.h"
#include "node_status.pb.h"

namespace twinfer::cli {

struct MonitorOptions {
  std::filesystem::path cluster_path;
  identity::CredentialFiles credentials;
  double timeout_s = 5;
  bool prints_json = false;
};

// Adds --cluster, --certificate, --private-key, --timeout-s and --json. `options` holds the defaults.
void add_monitor_options(CLI::App& command, MonitorOptions& options);

struct NodeAnswer {
  Result<wire::NodeStatus> status;
  Status completion;  // Fails if a response is missing or refused.
};

// By node index. `handle_response` returns the next request to that server, if there is one.
struct MonitorExchange {
  std::function<wire::MonitorRequest(size_t)> create_request;
  std::function<Result<std::optional<wire::MonitorRequest>>(size_t, const wire::MonitorResponse&)> handle_response;
};

// Runs `exchange` with each node that is a server. Returns one answer per node. The timeout starts again with each
// further request.
Result<std::vector<NodeAnswer>> query_nodes(const MonitorOptions& options, const config::ClusterConfig& cluster,
                                            const std::vector<config::Endpoint>& nodes,
                                            const MonitorExchange& exchange);

}  // namespace twinfer::cli
