// twinfer config check: loads a file as its node would, without opening a port or the data directory.
#include <map>

#include "cli/command.h"
#include "cli/scan_output.h"
#include "config/node_config.h"
#include "gateway/config.h"

namespace twinfer::cli {
namespace {

struct CheckOptions {
  std::string kind;
  std::filesystem::path path;
  bool prints_json = false;
};

void print_summary(nlohmann::ordered_json fields, const config::ClusterConfig& cluster, const CheckOptions& options) {
  fields.update({{"pair_count", cluster.pairs.size()},
                 {"draining_pair_count", std::ranges::count_if(cluster.pairs, &config::PairEntry::is_draining)},
                 {"dealer_count", cluster.dealers.size()},
                 {"draining_dealer_count", std::ranges::count_if(cluster.dealers, &config::DealerEntry::is_draining)},
                 {"cluster_file_digest", cluster.digest}});
  print_fields(fields, options.prints_json);
}

Status check_cluster_file(const CheckOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(const auto cluster, config::load_cluster_config(options.path));
  print_summary(nlohmann::ordered_json::object(), cluster, options);
  return {};
}

template <auto kLoadConfig>
Status check_node_file(const CheckOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(const auto config, kLoadConfig(options.path));
  TWINFER_RETURN_IF_ERROR(config::load_node_credentials(config.node));
  print_summary({{"identity", config.node.identity.to_string()}}, config.node.cluster, options);
  return {};
}

}  // namespace

void add_config_command(CLI::App& parent) {
  const char* example = "Example:\n  twinfer config check server /etc/twinfer/server.toml";
  CLI::App& group =
      *parent.add_subcommand("config", "Work with configuration files")->require_subcommand(1)->footer(example);
  CLI::App& command =
      *group.add_subcommand("check", "Check a file, and the cluster file and credentials that it names");
  const std::map<std::string, Status (*)(const CheckOptions&)> checks = {
      {"cluster", check_cluster_file},
      {"server", check_node_file<config::load_server_config>},
      {"dealer", check_node_file<config::load_dealer_config>},
      {"gateway", check_node_file<gateway::load_gateway_config>}};
  const auto options = std::make_shared<CheckOptions>();
  command.add_option("kind", options->kind, "The kind of file")->required()->check(CLI::IsMember(checks));
  command.add_option("file", options->path, "A TOML file")->required();
  command.add_flag("--json", options->prints_json, "Print one JSON object");
  command.footer(example);
  set_action(command, [options, checks] { return checks.at(options->kind)(*options); });
}

}  // namespace twinfer::cli
