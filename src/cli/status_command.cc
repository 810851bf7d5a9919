// twinfer status: asks every node of a cluster file for its state, over mutual TLS.
#include "cli/build_comparison.h"
#include "cli/command.h"
#include "cli/field_output.h"
#include "cli/monitor_runtime.h"
#include "server/context.h"
#include "supply/known_answer.h"
#include "wire/evaluation.h"

namespace twinfer::cli {
namespace {

using Json = nlohmann::ordered_json;
using identity::Role;

struct StatusOptions : MonitorOptions {
  std::optional<size_t> min_serving_pair_count;
  std::string excluded_server_name;
};

struct NodeQuery {
  config::Endpoint endpoint;
  bool is_draining = false;
  Result<wire::NodeStatus> status = wire::NodeStatus();
  BuildDifference difference;
  std::vector<std::string> missing_versions;  // Those of which only other servers have a share.
  bool lacks_active_version = false;          // One of those is active at another server.
};

std::vector<NodeQuery> list_nodes(const config::ClusterConfig& cluster) {
  std::vector<NodeQuery> nodes;
  for (const config::PairEntry& pair : cluster.pairs) {
    for (const config::Endpoint& server : pair.servers) {
      nodes.push_back({server, pair.is_draining});
    }
  }
  for (const config::DealerEntry& dealer : cluster.dealers) {
    nodes.push_back({dealer.endpoint, dealer.is_draining});
  }
  return nodes;
}

// A monitor's file need not list every hospital.
bool uses_unlisted_authority(const wire::ConnectedGateways::Gateway& gateway, const config::ClusterConfig& cluster) {
  const std::set<std::string> keys = cluster.trust_store.list_authority_keys(gateway.hospital_name());
  return !gateway.authority_key().empty() && !keys.empty() && !keys.contains(gateway.authority_key());
}

// Fills the statuses of `nodes`. Returns the gateways that are connected to any server.
Result<Json> query_fleet(const MonitorOptions& options, const config::ClusterConfig& cluster,
                         std::vector<NodeQuery>& nodes) {
  std::vector<config::Endpoint> endpoints;
  std::ranges::transform(nodes, std::back_inserter(endpoints), &NodeQuery::endpoint);
  wire::MonitorRequest request;
  request.set_list_gateways(true);
  std::vector<std::vector<wire::MonitorResponse>> responses(nodes.size());
  const auto store_response = [&](size_t index, const wire::MonitorResponse& response) {
    responses[index].push_back(response);
    return std::optional<wire::MonitorRequest>();
  };
  TWINFER_ASSIGN_OR_RETURN(
      const auto answers,
      query_nodes(options, cluster, endpoints, {[&](size_t /*index*/) { return request; }, store_response}));
  std::map<std::string, Json> gateways;  // By their text, since a gateway connects to several servers.
  for (size_t index = 0; index < nodes.size(); ++index) {
    nodes[index].status = answers[index].status;
    for (const wire::MonitorResponse& response : responses[index]) {
      for (const auto& gateway : response.gateways().gateways()) {
        Json fields = {{"hospital", gateway.hospital_name()},
                       {"name", gateway.description().gateway_name()},
                       {"software_version", gateway.description().software_version()},
                       {"pairs_serial_number", gateway.description().pairs_serial_number()},
                       {"pair_update_error", gateway.description().pair_update_error()}};
        if (uses_unlisted_authority(gateway, cluster)) {
          fields["uses_unlisted_ca"] = true;
        }
        gateways[format_json_line(fields)] = fields;
      }
    }
  }
  Json descriptions = Json::array();
  for (const auto& [text, fields] : gateways) {
    descriptions.push_back(fields);
  }
  return descriptions;
}

void find_build_differences(const config::ClusterConfig& cluster, std::vector<NodeQuery>& nodes) {
  std::vector<const wire::NodeStatus*> statuses;
  statuses.reserve(nodes.size());
  for (const NodeQuery& node : nodes) {
    statuses.push_back(node.status.is_ok() ? &*node.status : nullptr);
  }
  const std::vector<BuildDifference> differences = compare_builds(
      statuses, [&] { return wire::format_digest(supply::compute_known_answer(server::get_mode(cluster), {})); });
  for (size_t index = 0; index < nodes.size(); ++index) {
    nodes[index].difference = differences[index];
  }
}

std::set<std::string> list_stored_versions(const wire::NodeStatus& status) {
  std::set<std::string> versions(status.unplanned_versions().begin(), status.unplanned_versions().end());
  for (const auto& [version, digest] : status.plan_digests()) {
    versions.insert(version);
  }
  return versions;
}

// A server that cannot reach the others does not know what it lacks.
void find_missing_versions(std::vector<NodeQuery>& nodes) {
  const auto lists_versions = [](const NodeQuery& node) {
    return node.endpoint.identity.role == Role::kServer && node.status.is_ok();
  };
  std::map<std::string, bool> is_active_by_version;
  for (const NodeQuery& node : nodes) {
    if (lists_versions(node)) {
      const auto& inactive_versions = node.status->inactive_versions();
      for (const std::string& version : list_stored_versions(*node.status)) {
        is_active_by_version[version] |= std::count(inactive_versions.begin(), inactive_versions.end(), version) == 0;
      }
    }
  }
  for (NodeQuery& node : nodes) {
    if (!lists_versions(node)) {
      continue;
    }
    const std::set<std::string> stored_versions = list_stored_versions(*node.status);
    for (const auto& [version, is_active] : is_active_by_version) {
      if (!stored_versions.contains(version)) {
        node.missing_versions.push_back(version);
        node.lacks_active_version |= is_active;
      }
    }
  }
}

// Five times the loss that a pair is designed for, as in the alert TwinferLinkLossy.
constexpr double kMaxLossFraction = 5e-4;

bool is_ready(const NodeQuery& node) { return node.status.is_ok() && node.status->is_ready(); }

std::string describe_state(const NodeQuery& node, const config::ClusterConfig& cluster) {
  if (!node.status.is_ok()) {
    return node.status.get_error().message;
  }
  std::string state = is_ready(node) ? "ready" : node.status->unready_reason();
  if (!node.difference.description.empty()) {
    state += "; " + node.difference.description;
  }
  if (node.status->failed_check_count() > 0) {
    state += fmt::format("; its partner failed {} OT checks", node.status->failed_check_count());
  }
  if (node.status->link_loss_fraction() > kMaxLossFraction) {
    state +=
        fmt::format("; the link to its partner loses {:.2f}% of the packets", 100 * node.status->link_loss_fraction());
  }
  if (node.status->cluster_file_digest() != cluster.digest) {
    state += "; uses another cluster file";
  }
  for (const std::string& name : node.status->unserved_model_names()) {
    state += fmt::format(
        "; does not serve model {}, whose activation is revoked or rejected, or names a retired version", name);
  }
  if (is_ready(node) && !node.status->unservable_model_names().empty()) {
    state +=
        fmt::format("; lacks the share or the supply for {}", fmt::join(node.status->unservable_model_names(), ", "));
  }
  if (!node.missing_versions.empty()) {
    state += fmt::format("; lacks the share of version {}", fmt::join(node.missing_versions, ", "));
  }
  if (!node.status->pair_update_error().empty()) {
    state += "; forwards no pair update: " + node.status->pair_update_error();
  }
  if (!node.status->reload_error().empty()) {
    state += "; refused its last reload: " + node.status->reload_error();
  }
  return state;
}

Json describe_node(const NodeQuery& node, const config::ClusterConfig& cluster) {
  const identity::Identity& identity = node.endpoint.identity;
  Json fields{{"name", identity.name},
              {"role", identity::get_role_name(identity.role)},
              {"organisation", identity.organisation},
              {"address", node.endpoint.address.to_string()},
              {"draining", node.is_draining},
              {"reachable", node.status.is_ok()},
              {"ready", is_ready(node)},
              {"state", describe_state(node, cluster)}};
  if (node.status.is_ok()) {
    const wire::NodeStatus& status = *node.status;
    fields.update({{"software_version", status.software_version()},
                   {"min_protocol_version", status.min_protocol_version()},
                   {"max_protocol_version", status.max_protocol_version()},
                   {"evaluation_version", status.evaluation().version()},
                   {"known_answer", status.evaluation().known_answer()},
                   {"build_differs", !node.difference.description.empty()},
                   {"cluster_file_digest", status.cluster_file_digest()},
                   {"certificate_expiry_unix_time_s", status.certificate_expiry_unix_time_s()},
                   {"reload_count", status.reload_count()},
                   {"reload_error", status.reload_error()}});
    if (identity.role == Role::kServer) {
      fields.update({{"mode", status.has_dealers() ? "dealers" : "pair"},
                     {"pairs_serial_number", status.pairs_serial_number()},
                     {"failed_check_count", status.failed_check_count()},
                     {"link_loss_fraction", status.link_loss_fraction()},
                     {"pool_bundle_count", status.pool_bundle_count()},
                     {"queued_scan_count", status.queued_scan_count()},
                     {"running_scan_count", status.running_scan_count()}});
    }
  }
  return fields;
}

// A node's text can hold control characters, which JSON escapes.
std::string format_cell(const Json& node, const char* key) {
  const std::string text = node.contains(key) ? format_json_line(node[key]) : "-";
  return text.starts_with('"') ? text.substr(1, text.size() - 2) : text;
}

void print_table(const Json& nodes) {
  constexpr const char* kRow = "{:<24} {:<8} {:<7} {:>13} {:>5} {:>6} {:>7} {:>16}  {}\n";
  fmt::print(kRow, "name", "version", "mode", "failed checks", "pool", "queued", "running", "certificate days",
             "state");
  for (const Json& node : nodes) {
    const int64_t expiry_time_s = node.value("certificate_expiry_unix_time_s", int64_t{0});
    fmt::print(kRow, format_cell(node, "name"), format_cell(node, "software_version"), format_cell(node, "mode"),
               format_cell(node, "failed_check_count"), format_cell(node, "pool_bundle_count"),
               format_cell(node, "queued_scan_count"), format_cell(node, "running_scan_count"),
               expiry_time_s <= 0 ? "-" : std::to_string((expiry_time_s - std::time(nullptr)) / 86400),
               format_cell(node, "state"));
  }
}

void print_gateways(const Json& gateways) {
  constexpr const char* kRow = "{:<24} {:<24} {:<10} {:>11}  {}\n";
  if (!gateways.empty()) {
    fmt::print("\n{}", fmt::format(kRow, "hospital", "gateway", "version", "pair update", "refused update"));
  }
  for (const Json& gateway : gateways) {
    fmt::print(kRow, format_cell(gateway, "hospital"), format_cell(gateway, "name"),
               format_cell(gateway, "software_version"), format_cell(gateway, "pairs_serial_number"),
               format_cell(gateway, "pair_update_error"));
  }
}

bool may_serve_model(const wire::NodeStatus& status, const std::string& name) {
  const bool lists_active_models = !status.cluster_server_names().empty();
  return std::ranges::count(status.unserved_model_names(), name) == 0 &&
         (!lists_active_models || std::ranges::count(status.active_model_names(), name) > 0);
}

// `nodes` begins with both servers of each pair.
Status check_serving_pairs(const StatusOptions& options, const config::ClusterConfig& cluster,
                           const std::vector<NodeQuery>& nodes) {
  const std::string& excluded_name = options.excluded_server_name;
  if (!excluded_name.empty() && !cluster.find_server(excluded_name)) {
    return make_error(ErrorCode::kInvalidArgument, "--without-server: the cluster file has no server '{}'",
                      excluded_name);
  }
  // No restart can take a model out of service that no server serves.
  const auto is_unserved_everywhere = [&](const std::string& name) {
    return std::all_of(nodes.begin(), nodes.begin() + 2 * std::ssize(cluster.pairs), [&](const NodeQuery& server) {
      return !is_ready(server) || !may_serve_model(*server.status, name);
    });
  };
  const auto is_serving = [&](const NodeQuery& node) {
    return is_ready(node) && !node.lacks_active_version && node.status->unservable_model_names().empty() &&
           std::ranges::all_of(node.status->unserved_model_names(), is_unserved_everywhere) &&
           node.endpoint.identity.name != excluded_name;
  };
  size_t serving_count = 0;
  for (size_t pair_index = 0; pair_index < cluster.pairs.size(); ++pair_index) {
    serving_count += is_serving(nodes[2 * pair_index]) && is_serving(nodes[2 * pair_index + 1]) ? 1 : 0;
  }
  if (serving_count < *options.min_serving_pair_count) {
    return make_error(ErrorCode::kUnavailable, "{} pairs serve every active model{}, expected at least {}",
                      serving_count, excluded_name.empty() ? "" : " without " + excluded_name,
                      *options.min_serving_pair_count);
  }
  return {};
}

Status check_gateway_certificates(const Json& gateways) {
  std::set<std::string> names;
  for (const Json& gateway : gateways) {
    if (gateway.contains("uses_unlisted_ca")) {
      names.insert(fmt::format("{} of {}", format_cell(gateway, "name"), format_cell(gateway, "hospital")));
    }
  }
  if (!names.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "gateway {} is connected with an invalid certificate: no CA in this cluster file issued it",
                      fmt::join(names, ", "));
  }
  return {};
}

Status run_status(const StatusOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(const auto cluster, config::load_cluster_config(options.cluster_path));
  std::vector<NodeQuery> nodes = list_nodes(cluster);
  TWINFER_ASSIGN_OR_RETURN(const Json gateways, query_fleet(options, cluster, nodes));
  find_build_differences(cluster, nodes);
  find_missing_versions(nodes);
  std::vector<std::string> differing_names;
  Json descriptions = Json::array();
  size_t unready_count = 0;
  for (const NodeQuery& node : nodes) {
    descriptions.push_back(describe_node(node, cluster));
    if (!node.difference.description.empty() && !node.difference.is_other_version && !node.is_draining) {
      differing_names.push_back(node.endpoint.identity.name);
    }
    const bool is_healthy = is_ready(node) && node.status->unserved_model_names().empty();
    unready_count += is_healthy || node.is_draining ? 0 : 1;
  }
  if (options.prints_json) {
    fmt::print("{}\n", format_json_line(
                           {{"cluster_file_digest", cluster.digest}, {"nodes", descriptions}, {"gateways", gateways}}));
  } else {
    print_table(descriptions);
    print_gateways(gateways);
  }
  if (options.min_serving_pair_count) {
    return check_serving_pairs(options, cluster, nodes);
  }
  TWINFER_RETURN_IF_ERROR(check_gateway_certificates(gateways));  // First, since the tables show the other faults.
  if (!differing_names.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the build of {} computes another function than the other nodes' builds",
                      fmt::join(differing_names, ", "));
  }
  if (unready_count > 0) {
    return make_error(ErrorCode::kUnavailable, "{} of {} nodes are not ready", unready_count, nodes.size());
  }
  const auto lacks_share = [](const NodeQuery& node) { return !node.is_draining && !node.missing_versions.empty(); };
  if (const auto server_count = std::ranges::count_if(nodes, lacks_share); server_count > 0) {
    return make_error(ErrorCode::kUnavailable, "{} servers lack the share of a version that other servers have",
                      server_count);
  }
  const auto lacks_active_share = [](const NodeQuery& node) {
    return !node.is_draining && is_ready(node) &&
           std::ssize(list_stored_versions(*node.status)) - node.status->inactive_versions_size() <
               node.status->active_model_names_size();
  };
  if (const auto server_count = std::ranges::count_if(nodes, lacks_active_share); server_count > 0) {
    return make_error(ErrorCode::kUnavailable,
                      "{} servers lack the share of an active version; its vendor must publish it again", server_count);
  }
  return {};
}

}  // namespace

void add_status_command(CLI::App& parent) {
  CLI::App& command =
      *parent.add_subcommand("status", "Show the state of a cluster's servers and dealers, and its connected gateways");
  const auto options = std::make_shared<StatusOptions>();
  add_monitor_options(command, *options);
  CLI::Option* minimum = command
                             .add_option("--min-serving-pairs", options->min_serving_pair_count,
                                         "Fail only if fewer pairs than this serve every active model")
                             ->check(CLI::NonNegativeNumber);
  command
      .add_option("--without-server", options->excluded_server_name,
                  "Do not count this server's pair, as before its restart")
      ->needs(minimum);
  command.footer(
      "The exit code is 1 if a node is neither ready nor draining, lacks a share, or has a faulty build.\n\n"
      "Example:\n  twinfer status --cluster cluster.toml --certificate monitor.crt --private-key monitor.key");
  set_action(command, [options] { return run_status(*options); });
}

}  // namespace twinfer::cli
