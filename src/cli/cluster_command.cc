#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "config/node_config.h"
#include "local_cluster/local_cluster.h"

namespace twinfer::cli {
namespace {

struct Arguments {
  std::string directory;
  local_cluster::ClusterOptions options;
  std::optional<std::string> overlap;
  size_t scans_per_weight_mask = 0;
  std::string node_name;
  std::string region;
  bool is_json = false;
};

Status start_cluster(Arguments arguments) {
  std::vector<std::string>& settings = arguments.options.server_settings;
  settings.insert(settings.begin(), fmt::format("link_rate_mbit_s={}", arguments.options.bandwidth_mbit_s));
  if (arguments.overlap) {
    TWINFER_RETURN_IF_ERROR(config::parse_overlaps(*arguments.overlap));
    settings.push_back("overlap=" + *arguments.overlap);
  }
  if (arguments.scans_per_weight_mask > 0) {
    settings.push_back(fmt::format("scans_per_weight_mask={}", arguments.scans_per_weight_mask));
  }
  TWINFER_RETURN_IF_ERROR(local_cluster::start_local_cluster(arguments.directory, arguments.options));
  fmt::print("{}\n", (std::filesystem::path(arguments.directory) / "cluster.toml").string());
  return {};
}

Status print_status(const Arguments& arguments) {
  using Json = nlohmann::ordered_json;
  TWINFER_ASSIGN_OR_RETURN(const auto cluster, local_cluster::load_local_cluster(arguments.directory));
  Json output{{"nodes", Json::array()}, {"shapers", Json::array()}};
  std::string table = fmt::format("{:<28} {:>8} {:>5}  state\n", "name", "pid", "pool");
  for (const local_cluster::LocalProcess& process : cluster.processes) {
    const bool is_running = local_cluster::is_process_running(process);
    const bool is_server = process.role == "server";
    Json entry{{"name", process.name},
               {"role", process.role},
               {"pair", process.pair < 0 ? Json() : Json(process.pair)},
               {"party", is_server ? Json(process.party) : Json()},
               {"pid", is_running ? Json(process.pid) : Json()}};
    std::string state = is_running ? "running" : "stopped";
    std::string pool = "-";
    if (process.role != "shaper") {
      const local_cluster::NodeStatus status = local_cluster::query_node_status(process);
      state = status.readiness.is_ok() ? "ready" : status.readiness.get_error().message;
      pool = is_server ? std::to_string(status.pool_bundle_count) : pool;
      entry.update({{"ready", status.readiness.is_ok()},
                    {"data_directory", process.data_directory.empty() ? Json() : Json(process.data_directory)},
                    {"metrics_url", fmt::format("http://127.0.0.1:{}/metrics", process.metrics_port)},
                    {"pool_bundle_count", is_server ? Json(status.pool_bundle_count) : Json()}});
    }
    if (process.role == "gateway") {
      const std::string http_url = fmt::format("http://127.0.0.1:{}", process.http_port);
      entry.update({{"http_url", http_url}, {"dicom_port", process.dicom_port}, {"ae_title", process.ae_title}});
      state += fmt::format(", {}, DICOM {} on port {}", http_url, process.ae_title, process.dicom_port);
    }
    output[process.role == "shaper" ? "shapers" : "nodes"].push_back(entry);
    table += fmt::format("{:<28} {:>8} {:>5}  {}\n", process.name, is_running ? std::to_string(process.pid) : "-", pool,
                         state);
  }
  fmt::print("{}", arguments.is_json ? output.dump() + "\n" : table);
  return {};
}

Status restart_node(const Arguments& arguments) {
  TWINFER_ASSIGN_OR_RETURN(const auto status, local_cluster::restart_process(arguments.directory, arguments.node_name));
  if (!status.readiness.is_ok()) {
    fmt::print(stderr, "{} has started but is not ready: {}\n", arguments.node_name,
               status.readiness.get_error().message);
  }
  return {};
}

Status add_dealer(const Arguments& arguments) {
  const auto region = arguments.region.empty() ? std::nullopt : std::optional(arguments.region == "party0" ? 0 : 1);
  TWINFER_ASSIGN_OR_RETURN(const std::string name, local_cluster::add_local_dealer(arguments.directory, region,
                                                                                   arguments.options.dealer_settings));
  fmt::print("{}\n", name);
  return {};
}

void add_up_options(CLI::App& up, Arguments& arguments) {
  local_cluster::ClusterOptions& options = arguments.options;
  const auto add_number = [&](const char* name, auto& value, double minimum, double maximum, const char* help) {
    up.add_option(name, value, help)->check(CLI::Range(minimum, maximum).description(""))->capture_default_str();
  };
  add_number("--pairs", options.pair_count, 1, 1024, "Pairs of servers");
  add_number("--dealers", options.dealer_count, 0, 1024,
             "Dealers, alternating between the two regions. With 0, each pair generates its bundles");
  add_number("--gateways", options.gateway_count, 0, 1024, "Gateways, each for one hospital");
  add_number("--server-cores", options.server_core_count, 0, 1024, "Cores of its own for each server; 0 shares all");
  add_number("--dealer-cores", options.dealer_core_count, 0, 1024, "Cores of its own for each dealer; 0 shares all");
  add_number("--gateway-cores", options.gateway_core_count, 0, 1024, "Cores of its own for each gateway; 0 shares all");
  add_number("--round-trip-ms", options.round_trip_ms, 0, 1e4, "Round trip between the servers of a pair");
  add_number("--jitter-ms", options.jitter_ms, 0, 1e4, "Largest random addition to the round trip");
  add_number("--bandwidth-mbit-s", options.bandwidth_mbit_s, 0, 1e6, "Rate each way within a pair; 0 is unlimited");
  add_number("--dealer-bandwidth-mbit-s", options.dealer_bandwidth_mbit_s, 0, 1e6,
             "Rate from all dealers to each server; 0 is unlimited");
  up.add_option("--overlap", arguments.overlap, "Any of early_send,tiling,interleaving (default: all), or none");
  up.add_option("--scans-per-weight-mask", arguments.scans_per_weight_mask, "Scans per weight mask (default: 4096)")
      ->check(CLI::Range(1, 1 << 30));
  up.add_option("--server-set", options.server_settings, "KEY=VALUE for each server's file; repeatable");
  up.add_option("--dealer-set", options.dealer_settings, "KEY=VALUE for each dealer's file; repeatable");
  up.add_option("--gateway-set", options.gateway_settings, "[TABLE.]KEY=VALUE for each gateway's file; repeatable");
}

}  // namespace

void add_cluster_command(CLI::App& parent) {
  CLI::App& cluster = *parent.add_subcommand("cluster", "Run a cluster on this machine")->require_subcommand(1);
  cluster.footer("Example:\n  twinfer cluster up --directory demo");
  const auto arguments = std::make_shared<Arguments>();
  const auto add_command = [&](const char* name, const char* help, const char* example_flags,
                               std::function<Status()> action) {
    CLI::App* command = cluster.add_subcommand(name, help);
    command->add_option("--directory", arguments->directory, "Holds the cluster's files, data and logs")->required();
    command->footer(fmt::format("Example:\n  twinfer cluster {} --directory demo{}", name, example_flags));
    set_action(*command, std::move(action));
    return command;
  };
  add_up_options(*add_command("up", "Start the nodes and wait until they are ready", " --pairs 2 --round-trip-ms 30",
                              [arguments] { return start_cluster(*arguments); }),
                 *arguments);
  add_command("status", "Show the state of each node", " --json", [arguments] {
    return print_status(*arguments);
  })->add_flag("--json", arguments->is_json, "Print JSON");
  add_command("restart", "Start a stopped node on its data directory", " --node pair0-party1",
              [arguments] { return restart_node(*arguments); })
      ->add_option("--node", arguments->node_name, "A name from 'cluster status'")
      ->required();
  CLI::App& add = *add_command("add-dealer", "Start one more dealer, and reload all nodes", " --region party1",
                               [arguments] { return add_dealer(*arguments); });
  add.add_option("--region", arguments->region, "The party that gets its corrections (default: alternating)")
      ->check(CLI::IsMember({"party0", "party1"}));
  add.add_option("--dealer-set", arguments->options.dealer_settings, "KEY=VALUE for the dealer's file; repeatable");
  add_command("reload", "Make all nodes reread cluster.toml and their credentials", "", [arguments]() -> Status {
    TWINFER_ASSIGN_OR_RETURN(const auto local_cluster, local_cluster::load_local_cluster(arguments->directory));
    return local_cluster::reload_local_cluster(local_cluster);
  });
  add_command("down", "Stop all processes and keep the data", "", [arguments]() -> Status {
    TWINFER_ASSIGN_OR_RETURN(const auto local_cluster, local_cluster::load_local_cluster(arguments->directory));
    return local_cluster::stop_local_cluster(local_cluster);
  });
}

}  // namespace twinfer::cli
