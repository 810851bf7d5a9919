#include "config/node_config.h"

#include <absl/strings/str_split.h>

#include <bit>
#include <map>

#include "base/machine_resources.h"
#include "config/pair_update.h"
#include "config/table_reader.h"

namespace twinfer::config {
namespace {

using identity::Role;

Endpoint* find_endpoint(ClusterConfig& cluster, std::string_view name) {
  if (const auto location = cluster.find_server(name)) {
    return &cluster.pairs[location->pair_index].servers[get_party_index(location->party)];
  }
  const DealerEntry* dealer = cluster.find_dealer(name);
  return dealer == nullptr ? nullptr : &cluster.dealers[dealer - cluster.dealers.data()].endpoint;
}

void apply_address_overrides(TableReader overrides, ClusterConfig& cluster) {
  for (const std::string& name : overrides.get_keys()) {
    const Address address = overrides.read_address(name);
    if (Endpoint* endpoint = find_endpoint(cluster, name)) {
      cluster.overridden_addresses[name] = std::exchange(endpoint->address, address);
      cluster.address_overrides[name] = address;
    } else {
      overrides.report_error(name, "the cluster file has no node of this name");
    }
  }
}

void read_reloadable_keys(TableReader& table, NodeConfig& node) {
  node.path = table.get_path();
  node.credentials = table.read_credential_files();
  node.cluster = table.get_value_or_report("cluster_file", load_cluster_config(table.read_path("cluster_file")));
  apply_address_overrides(table.read_table("address_overrides"), node.cluster);
  node.log_level = table.has_key("log_level") ? table.read_string("log_level") : NodeConfig().log_level;
  if (!std::set<std::string>{"debug", "info", "warning", "error"}.contains(node.log_level)) {
    table.report_error("log_level", "expected debug, info, warning or error");
  }
}

// A server's party or a dealer's region.
std::optional<Party> find_party(const ClusterConfig& cluster, const identity::Identity& node) {
  if (const auto location = cluster.find_server(node.name); location && node.role == Role::kServer) {
    return location->party;
  }
  const DealerEntry* dealer = cluster.find_dealer(node.name);
  return dealer != nullptr && node.role == Role::kDealer ? std::optional(dealer->region) : std::nullopt;
}

std::optional<identity::Identity> find_partner(const ClusterConfig& cluster, const identity::Identity& node) {
  const auto location = cluster.find_server(node.name);
  if (!location || node.role != Role::kServer) {
    return std::nullopt;
  }
  return cluster.pairs[location->pair_index].servers[1 - get_party_index(location->party)].identity;
}

// The cluster file does not list hospitals' names, so the certificate gives the organisation.
Result<identity::Identity> identify_hospital(const NodeConfig& node, const std::string& name) {
  TWINFER_ASSIGN_OR_RETURN(const auto credentials, identity::Credentials::load_files(node.credentials));
  TWINFER_ASSIGN_OR_RETURN(const auto certified, node.cluster.trust_store.authenticate_chain(credentials.get_chain()));
  return identity::Identity{Role::kHospital, certified.organisation, name};
}

// A link without pacing gets the connections of the default rate.
size_t get_needed_connection_count(double link_rate_mbit_s) {
  // What one connection carries at 30 ms with a window of 20 segments, which TCP keeps up to a loss of 0.3%.
  constexpr double kConnectionRateMbitS = 8;
  const double rate_mbit_s = link_rate_mbit_s > 0 ? link_rate_mbit_s : kDefaultLinkRateMbitS;
  return std::min(static_cast<size_t>(rate_mbit_s / kConnectionRateMbitS), kMaxPeerConnectionCount);
}

size_t read_lpn_table_mib(TableReader& table) {
  size_t table_mib = 0;
  table.read_integer("lpn_table_mib", table_mib, 4, 32);
  if (table_mib != 0 && !std::has_single_bit(table_mib)) {
    table.report_error("lpn_table_mib", "must be 4, 8, 16 or 32");
  }
  if (table.has_key("small_lpn_table")) {
    bool is_small = false;
    table.read_boolean("small_lpn_table", is_small);
    if (std::exchange(table_mib, is_small ? 16 : 32) != 0) {
      table.report_error("small_lpn_table", "cannot be set beside lpn_table_mib");
    }
  }
  return table_mib;
}

}  // namespace

NodeConfig read_node_keys(TableReader& table, Role role) {
  NodeConfig node;
  const std::string name = table.read_name("name");
  node.listen_address = table.read_address("listen_address");
  node.metrics_address = table.read_address("metrics_address");
  read_reloadable_keys(table, node);
  if (role == Role::kHospital) {
    node.identity = table.get_value_or_report("certificate", identify_hospital(node, name));
  } else if (const Endpoint* endpoint = find_endpoint(node.cluster, name);
             endpoint && endpoint->identity.role == role) {
    node.identity = endpoint->identity;
  } else {
    table.report_error("name", fmt::format("the cluster file has no {} '{}'", identity::get_role_name(role), name));
  }
  table.read_integer("worker_thread_count", node.worker_thread_count, 0, 1024);
  table.read_integer("io_thread_count", node.io_thread_count, 0, 256);
  if (role == Role::kServer) {
    node.memory_limit_bytes = get_default_server_memory_bytes();
  } else if (role == Role::kDealer) {
    node.memory_limit_bytes = std::max(node.memory_limit_bytes, get_default_server_memory_bytes());
  }
  table.read_mebibytes("memory_limit_mib", node.memory_limit_bytes);
  table.read_integer("max_connection_count", node.max_connection_count, 1, 1 << 20);
  table.read_seconds("handshake_timeout_s", node.handshake_timeout);
  return node;
}

Result<NodeConfig> reload_node_config(const NodeConfig& running) {
  TWINFER_ASSIGN_OR_RETURN(TableReader table, TableReader::open_file(running.path));
  NodeConfig node = running;
  read_reloadable_keys(table, node);
  if (find_party(node.cluster, node.identity) != find_party(running.cluster, node.identity)) {
    table.report_error("cluster_file", fmt::format("the file omits {}, or moves it to another party or region",
                                                   node.identity.to_string()));
  }
  if (node.identity.role == Role::kServer && node.cluster.dealers.empty() != running.cluster.dealers.empty()) {
    table.report_error("cluster_file",
                       "a change between dealers and none changes whom a server trusts, and needs a restart");
  }
  if (node.identity.role == Role::kServer && node.cluster.link != running.cluster.link) {
    table.report_error("cluster_file", "a change of [link] changes the models' plans, and needs a restart");
  }
  if (find_partner(node.cluster, node.identity) != find_partner(running.cluster, node.identity)) {
    table.report_error("cluster_file", "a change of the server's partner needs a restart");
  }
  TWINFER_RETURN_IF_ERROR(table.get_status());
  // A gateway keeps the pairs of an update that is newer than the file.
  if (auto updated = apply_pair_update(node.cluster, running.cluster.pair_update.signed_update);
      updated.is_ok() && node.identity.role == Role::kHospital) {
    node.cluster = *std::move(updated);
  }
  return node;
}

Result<identity::Credentials> load_node_credentials(const NodeConfig& config) {
  TWINFER_ASSIGN_OR_RETURN(auto credentials, identity::Credentials::load_files(config.credentials));
  const auto certified = config.cluster.trust_store.authenticate_chain(credentials.get_chain());
  if (!certified.is_ok() || *certified != config.identity) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a certificate of {}: {}",
                      config.credentials.certificate.string(), config.identity.to_string(),
                      certified.is_ok() ? "it names " + certified->to_string() : certified.get_error().message);
  }
  return credentials;
}

Result<Overlaps> parse_overlaps(std::string_view list) {
  Overlaps overlaps{false, false, false};
  if (list == "none") {
    return overlaps;
  }
  const std::map<std::string, bool*> switches = {
      {"early_send", &overlaps.early_send}, {"tiling", &overlaps.tiling}, {"interleaving", &overlaps.interleaving}};
  const std::vector<std::string> names = absl::StrSplit(std::string(list), absl::ByAnyChar(", "), absl::SkipEmpty());
  const auto is_known = [&](const std::string& name) { return switches.contains(name); };
  if (names.empty() || !std::all_of(names.begin(), names.end(), is_known)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is neither 'none' nor a comma-separated list of early_send, tiling and interleaving", list);
  }
  for (const std::string& name : names) {
    *switches.at(name) = true;
  }
  return overlaps;
}

size_t get_default_server_memory_bytes() { return (get_available_memory_bytes() / 3 * 2) >> 20 << 20; }

Result<ServerConfig> load_server_config(const std::filesystem::path& path) {
  TWINFER_ASSIGN_OR_RETURN(TableReader table, TableReader::open_file(path));
  ServerConfig server{read_node_keys(table, Role::kServer)};
  server.location = server.node.cluster.find_server(server.node.identity.name).value_or(ServerLocation());
  server.data_directory = table.read_path("data_directory");
  if (table.has_key("overlap")) {
    server.overlaps = table.get_value_or_report("overlap", parse_overlaps(table.read_string("overlap")));
  }
  table.read_integer("tile_element_count", server.tile_element_count, 1, 1 << 30);
  server.lpn_table_mib = read_lpn_table_mib(table);
  table.read_integer("max_batch_scan_count", server.max_batch_scan_count, 1, 256);
  table.read_integer("scans_per_weight_mask", server.scans_per_weight_mask, 1, 1 << 30);
  table.read_integer("peer_connection_count", server.peer_connection_count, 1, kMaxPeerConnectionCount);
  table.read_number("link_rate_mbit_s", server.link_rate_mbit_s, 0, 1e6);
  server.peer_connection_count =
      std::max(server.peer_connection_count, get_needed_connection_count(server.link_rate_mbit_s));
  if (server.node.cluster.dealers.empty()) {
    server.pool_bundle_count = kGeneratedPoolBundleCount;
  }
  table.read_integer("pool_bundle_count", server.pool_bundle_count, 1, 1 << 16);
  server.pool_triple_count = kTriplesPerPoolBundle * server.pool_bundle_count;
  table.read_integer("pool_triple_count", server.pool_triple_count, 0, 1 << 17);
  table.read_integer("max_running_scan_count", server.max_running_scan_count, 1, 4096);
  table.read_integer("max_queued_scans_per_hospital", server.max_queued_scans_per_hospital, 1, 4096);
  table.read_seconds("latency_target_s", server.latency_target);
  TableReader targets = table.read_table("model_latency_targets_s");
  for (const std::string& model_name : targets.get_keys()) {
    targets.read_seconds(model_name, server.model_latency_targets[model_name]);
  }
  table.read_seconds("partner_silence_timeout_s", server.partner_silence_timeout);
  table.read_seconds("session_timeout_s", server.session_timeout);
  table.read_seconds("bundle_timeout_s", server.bundle_timeout);
  table.read_seconds("drain_timeout_s", server.drain_timeout);
  TWINFER_RETURN_IF_ERROR(table.finish_reading());
  return server;
}

Result<DealerConfig> load_dealer_config(const std::filesystem::path& path) {
  TWINFER_ASSIGN_OR_RETURN(TableReader table, TableReader::open_file(path));
  DealerConfig dealer{read_node_keys(table, Role::kDealer)};
  table.read_number("supply_limit_bundles_per_s", dealer.supply_limit_bundles_per_s, 0, 1e6);
  TWINFER_RETURN_IF_ERROR(table.finish_reading());
  dealer.region = dealer.node.cluster.find_dealer(dealer.node.identity.name)->region;
  return dealer;
}

}  // namespace twinfer::config
