// A cluster on one machine: one process per node and per link shaper, recorded in DIRECTORY/processes.json.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace twinfer::local_cluster {

struct LocalProcess {
  std::string name;
  std::string role;  // "server", "dealer", "gateway" or "shaper".
  int pair = -1;
  int party = -1;              // A dealer's region.
  std::string data_directory;  // Servers and gateways only.
  uint16_t metrics_port = 0;   // Nodes only.
  std::vector<std::string> arguments;
  std::vector<int> cores;
  int pid = 0;
  uint16_t http_port = 0;   // Gateways only.
  uint16_t dicom_port = 0;  // Gateways only.
  std::string ae_title;     // Gateways only.
  std::string start_stamp;  // The boot id and start time, which distinguish the process from a later one with its pid.
};

struct LocalCluster {
  std::filesystem::path directory;
  std::vector<LocalProcess> processes;
  // Idle processes that keep the ports bound, so that no other program gets the port of a stopped node.
  std::vector<LocalProcess> port_holders;
};

struct ClusterOptions {
  size_t pair_count = 1;
  size_t dealer_count = 0;
  size_t gateway_count = 0;
  size_t server_core_count = 0;  // 0 means no pinning.
  size_t dealer_core_count = 0;
  size_t gateway_core_count = 0;
  double round_trip_ms = 30;
  double jitter_ms = 0;
  double bandwidth_mbit_s = 1000;  // 0 means no limit.
  double dealer_bandwidth_mbit_s = 0;
  // KEY=VALUE lines for the node files.
  std::vector<std::string> server_settings;
  std::vector<std::string> dealer_settings;
  std::vector<std::string> gateway_settings;
};

struct NodeStatus {
  Status readiness;
  size_t pool_bundle_count = 0;
};

// Returns once every node is ready. Stops all processes on failure. Keeps the directory's CAs and data directories.
Status start_local_cluster(const std::filesystem::path& directory, const ClusterOptions& options);
Result<LocalCluster> load_local_cluster(const std::filesystem::path& directory);
// Starts a stopped process, and waits until it is healthy. If its partner responds, also waits for its readiness; a
// node that stays unready is no failure.
Result<NodeStatus> restart_process(const std::filesystem::path& directory, const std::string& name);
// Starts one more dealer, reloads all nodes, and returns the dealer's name. `region` defaults to the one in turn.
Result<std::string> add_local_dealer(const std::filesystem::path& directory, std::optional<int> region,
                                     const std::vector<std::string>& settings);
// Sends SIGHUP to each running node, and waits for those that respond. Fails if one refuses the reload.
Status reload_local_cluster(const LocalCluster& cluster);
Status stop_local_cluster(const LocalCluster& cluster);

bool is_process_running(const LocalProcess& process);
NodeStatus query_node_status(const LocalProcess& process);

}  // namespace twinfer::local_cluster
