// The private file of one server or dealer. See docs/reference/configuration.md. To add a key, add a field with its
// default here, one line in node_config.cc and one row in the manual.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>

#include "base/event_loop.h"
#include "config/cluster_config.h"

namespace twinfer::config {

// The keys of every node.
struct NodeConfig {
  std::filesystem::path path;   // Of the node file.
  identity::Identity identity;  // The key `name`, looked up in the cluster file.
  Address listen_address;
  Address metrics_address;
  identity::CredentialFiles credentials;
  ClusterConfig cluster;  // With the node's `address_overrides` applied.

  size_t worker_thread_count = 0;               // 0 selects one per available core.
  size_t io_thread_count = 0;                   // In addition to the workers, which also do I/O.
  size_t memory_limit_bytes = size_t{3} << 30;  // A file's default follows get_default_server_memory_bytes().
  size_t max_connection_count = 4096;
  Duration handshake_timeout = std::chrono::seconds(5);
  std::string log_level = "info";
};

class TableReader;

// Reports errors to `table`. A gateway has the role kHospital.
NodeConfig read_node_keys(TableReader& table, identity::Role role);

// Reads the keys that SIGHUP applies: cluster_file, address_overrides, certificate, private_key and log_level. The
// other fields stay those of `running`. Fails if the cluster file moves the node to another party or region, or
// changes a server's [link] or whether it has dealers.
Result<NodeConfig> reload_node_config(const NodeConfig& running);

// Fails unless the cluster file authenticates the node's certificate as the node's identity.
Result<identity::Credentials> load_node_credentials(const NodeConfig& config);

struct Overlaps {
  bool early_send = true;
  bool tiling = true;
  bool interleaving = true;
};

// A comma-separated subset of early_send, tiling and interleaving, or "none".
Result<Overlaps> parse_overlaps(std::string_view list);

inline constexpr double kDefaultLinkRateMbitS = 1000;
inline constexpr size_t kMaxPeerConnectionCount = 256;
// Without dealers, scans and generation share the cores and the link, so the pool must outlast a burst. See
// journal/deep-pool.md.
inline constexpr size_t kGeneratedPoolBundleCount = 48;
inline constexpr size_t kTriplesPerPoolBundle = 2;

// Two thirds of the available memory. The rest is for what the limit does not cover, and for the operating system.
size_t get_default_server_memory_bytes();

struct ServerConfig {
  NodeConfig node;
  ServerLocation location;
  std::filesystem::path data_directory;

  Overlaps overlaps;
  size_t tile_element_count = 32768;
  // Asks for the LPN parameter set with this table. With 0, `twinfer server` chooses it by a measurement.
  size_t lpn_table_mib = 0;
  size_t max_batch_scan_count = 4;
  size_t scans_per_weight_mask = 4096;
  size_t peer_connection_count = 4;  // load_server_config() raises it to what link_rate_mbit_s needs.
  // What the path to the partner carries, with packet headers. 0 turns pacing off.
  double link_rate_mbit_s = kDefaultLinkRateMbitS;
  // Without dealers, a server's file defaults to kGeneratedPoolBundleCount and to kTriplesPerPoolBundle times the
  // bundles.
  size_t pool_bundle_count = 16;
  size_t pool_triple_count = 0;
  size_t max_running_scan_count = 256;
  size_t max_queued_scans_per_hospital = 64;
  // The leader admits no more scans than it can finish within this time.
  Duration latency_target = std::chrono::seconds(3);
  std::map<std::string, Duration> model_latency_targets;  // By model name.

  // Silence of the partner after which the server stops admitting, and after which it ends the session.
  Duration partner_silence_timeout = std::chrono::milliseconds(500);
  Duration session_timeout = std::chrono::seconds(5);
  // The time for which an ordered bundle may stay incomplete. It grows for a dealer that is always slow.
  Duration bundle_timeout = std::chrono::seconds(5);
  // The time for which SIGTERM waits for accepted requests.
  Duration drain_timeout = std::chrono::seconds(10);
};

struct DealerConfig {
  NodeConfig node;
  Party region = Party::kLeader;

  double supply_limit_bundles_per_s = 0;  // 0 means no limit.
};

Result<ServerConfig> load_server_config(const std::filesystem::path& path);
Result<DealerConfig> load_dealer_config(const std::filesystem::path& path);

}  // namespace twinfer::config
