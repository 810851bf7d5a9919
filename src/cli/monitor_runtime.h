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
  std::vector<wire::MonitorResponse> responses;  // One per page.
  Status completion;                             // Fails if a response is missing.
};

// Sends `request` to each server that supports it, and follows the pages of a usage query. Returns one answer per node.
Result<std::vector<NodeAnswer>> query_nodes(const MonitorOptions& options, const config::ClusterConfig& cluster,
                                            const std::vector<config::Endpoint>& nodes,
                                            const wire::MonitorRequest& request);

}  // namespace twinfer::cli
