// twinfer config check: loads a file as its node would, without opening a port or changing a file. It also
// queries the PACS and the spool of a gateway.
// twinfer config reload: makes a running node reread it, and reports the outcome.
// twinfer config sign-pairs: adds an operator's signature of the pairs to a cluster file.
#include <csignal>
#include <map>

#include "cli/command.h"
#include "cli/field_output.h"
#include "cli/node_file.h"
#include "config/node_config.h"
#include "config/pair_update.h"
#include "gateway/delivery/connection_check.h"
#include "gateway/deployment_checks.h"
#include "gateway/storage_check.h"
#include "node/node_http_client.h"

namespace twinfer::cli {
namespace {

struct ConfigOptions {
  std::string kind;
  std::filesystem::path path;
  identity::CredentialFiles authority;
  int pid = 0;
  bool prints_json = false;
  bool allows_unknown_keys = false;
  bool is_offline = false;
  bool connects = false;
  bool needs_new_serial_number = false;
};

Status report_cluster(nlohmann::ordered_json fields, const config::ClusterConfig& cluster,
                      const ConfigOptions& options) {
  if (!cluster.unknown_keys.empty() && !options.allows_unknown_keys) {
    std::string message = "correct each misspelt key, or pass --allow-unknown-keys for those of a later release:";
    for (const Error& unknown_key : cluster.unknown_keys) {
      message += "\n  " + unknown_key.message;
    }
    return Error{ErrorCode::kInvalidArgument, message};
  }
  const Status& validity = cluster.pair_update.validity;
  fields.update({{"pair_count", cluster.pairs.size()},
                 {"draining_pair_count", std::ranges::count_if(cluster.pairs, &config::PairEntry::is_draining)},
                 {"dealer_count", cluster.dealers.size()},
                 {"draining_dealer_count", std::ranges::count_if(cluster.dealers, &config::DealerEntry::is_draining)},
                 {"pairs_serial_number", cluster.pair_update.serial_number},
                 {"pair_update", validity.is_ok() ? "signed by both operators" : validity.get_error().message},
                 {"cluster_file_digest", cluster.digest}});
  print_fields(fields, options.prints_json);
  return {};
}

const std::map<std::string, Result<config::NodeConfig> (*)(const std::filesystem::path&)> kNodeFileLoaders = {
    {"server", load_node_file<config::load_server_config>},
    {"dealer", load_node_file<config::load_dealer_config>},
    {"gateway", load_node_file<gateway::load_gateway_config>}};

// Prints the fields if a peer fails, so that the others' outcomes are not lost.
Status add_connection_fields(const gateway::DicomConfig& dicom, const ConfigOptions& options,
                             nlohmann::ordered_json& fields) {
  TWINFER_ASSIGN_OR_RETURN(const auto checks, gateway::check_connections(dicom));
  std::vector<std::string> failed_tables;
  for (const auto& [table_name, outcome] : checks) {
    fields[table_name] = outcome.is_ok() ? *outcome : "failed: " + outcome.get_error().message;
    failed_tables.insert(failed_tables.end(), outcome.is_ok() ? 0 : 1, table_name);
  }
  if (failed_tables.empty()) {
    return {};
  }
  print_fields(fields, options.prints_json);
  return make_error(ErrorCode::kUnavailable, "the connection test fails for {}", fmt::join(failed_tables, ", "));
}

void add_priority_notices(const gateway::DicomConfig& dicom, nlohmann::ordered_json& fields) {
  for (const auto& [model_name, findings] : dicom.findings) {
    for (const auto& [label, finding] : findings) {
      if (finding.priority == gateway::WorklistPriority::kAsap) {
        fields[fmt::format("findings.{}.{}", model_name, label)] =
            "an HL7 message has ASAP only in the observation min-priority, so the receiver must read that";
      }
    }
  }
}

Status run_check(const ConfigOptions& options) {
  if (options.connects && options.kind != "gateway") {
    return make_error(ErrorCode::kInvalidArgument, "--connect needs the kind gateway, got {}", options.kind);
  }
  if (options.kind == "cluster") {
    TWINFER_ASSIGN_OR_RETURN(const auto cluster, config::load_cluster_config(options.path));
    return report_cluster(nlohmann::ordered_json::object(), cluster, options);
  }
  TWINFER_ASSIGN_OR_RETURN(const auto node, kNodeFileLoaders.at(options.kind)(options.path));
  nlohmann::ordered_json fields = {{"identity", node.identity.to_string()}};
  if (options.kind == "gateway") {
    TWINFER_ASSIGN_OR_RETURN(const auto gateway, gateway::load_gateway_config(options.path));
    TWINFER_RETURN_IF_ERROR(gateway::check_deployment(gateway));
    TWINFER_RETURN_IF_ERROR(gateway::check_storage(gateway, options.is_offline));
    add_priority_notices(gateway.dicom, fields);
    TWINFER_RETURN_IF_ERROR(options.connects ? add_connection_fields(gateway.dicom, options, fields) : Status());
    TWINFER_ASSIGN_OR_RETURN(const std::string warning,
                             options.is_offline ? std::string() : gateway::check_query_access(gateway.dicom));
    if (!warning.empty()) {
      fields["retrieval"] = warning;
    }
  }
  return report_cluster(fields, node.cluster, options);
}

Status run_reload(const ConfigOptions& options) {
  const Result<config::NodeConfig> node = kNodeFileLoaders.at(options.kind)(options.path);
  if (!node.is_ok()) {
    // The node repeats the check, and shows its refusal in its log, its status and its metrics.
    return kill(options.pid, SIGHUP) == 0
               ? add_context(node.get_error(), "sent SIGHUP, whose outcome is in the node's log, but the check fails")
               : node.get_error();
  }
  TWINFER_RETURN_IF_ERROR(node::reload_node(node->identity.name, options.pid, node->metrics_address));
  if (options.kind != "gateway") {
    return {};
  }
  // These keys take effect only at the next start, and must not delay a reload that revokes a certificate.
  TWINFER_ASSIGN_OR_RETURN(const auto gateway, gateway::load_gateway_config(options.path));
  const Status status = gateway::check_storage(gateway, /*is_offline=*/false);
  return status.is_ok() ? status : add_context(status.get_error(), "the gateway has reloaded, but could not restart");
}

Status run_signing(ConfigOptions options) {
  TWINFER_ASSIGN_OR_RETURN(const auto authority, identity::Credentials::load_files(options.authority));
  TWINFER_ASSIGN_OR_RETURN(const auto previous, config::load_cluster_config(options.path));
  // The file may be an earlier copy, and gateways may already have the numbers that follow its own.
  TWINFER_ASSIGN_OR_RETURN(const auto cluster, config::sign_pairs(options.path, authority, std::time(nullptr),
                                                                  options.needs_new_serial_number));
  if (previous.pair_update.validity.is_ok() && !options.needs_new_serial_number) {
    fmt::print(stderr,
               "warning: both operators had signed these pairs, so serial number {} is unchanged; to return to them "
               "after a later update, pass --new-serial-number\n",
               cluster.pair_update.serial_number);
  }
  options.allows_unknown_keys = true;
  return report_cluster(nlohmann::ordered_json::object(), cluster, options);
}

}  // namespace

void add_config_command(CLI::App& parent) {
  const char* example = "Example:\n  twinfer config check server /etc/twinfer/server.toml";
  CLI::App& group = *parent.add_subcommand("config", "Check, sign and reload configuration files")
                         ->require_subcommand(1)
                         ->footer(example);
  const auto options = std::make_shared<ConfigOptions>();

  CLI::App& check = *group.add_subcommand("check", "Check a file, and the cluster file and credentials that it names");
  check.add_option("kind", options->kind, "The kind of file")
      ->required()
      ->check(CLI::IsMember({"cluster", "dealer", "gateway", "server"}));
  check.add_option("file", options->path, "A TOML file")->required();
  check.add_flag("--json", options->prints_json, "Print one JSON object");
  check.add_flag("--allow-unknown-keys", options->allows_unknown_keys,
                 "Ignore unknown keys of the cluster file, as nodes and clients do");
  CLI::Option* offline = check.add_flag("--offline", options->is_offline, "Do not query a gateway's PACS or database");
  check
      .add_flag("--connect", options->connects,
                "Also test each peer of a gateway, and print the SOP classes that it accepts")
      ->excludes(offline);
  check.footer(example);
  set_action(check, [options] { return run_check(*options); });

  CLI::App& reload = *group.add_subcommand("reload", "Check a running node's file, send SIGHUP, and await the outcome");
  reload.add_option("kind", options->kind, "The kind of node")->required()->check(CLI::IsMember(kNodeFileLoaders));
  reload.add_option("file", options->path, "The node's TOML file")->required()->check(CLI::ExistingFile);
  reload.add_option("--pid", options->pid, "The node's process id")->required()->check(CLI::PositiveNumber);
  reload.footer("Example:\n  twinfer config reload server /etc/twinfer/server.toml --pid 4211");
  set_action(reload, [options] { return run_reload(*options); });

  CLI::App& sign = *group.add_subcommand(
      "sign-pairs",
      "Sign a cluster file's pairs as one operator. With both signatures, the servers forward the pairs to hospitals");
  sign.add_option("file", options->path, "The cluster file, whose table pair_update is rewritten")->required();
  sign.add_option("--ca-certificate", options->authority.certificate, "The operator's PEM CA certificate")->required();
  sign.add_option("--ca-private-key", options->authority.private_key, "Its PEM key")->required();
  sign.add_flag("--new-serial-number", options->needs_new_serial_number,
                "Return to a file that both operators have signed before. The other one then signs again");
  sign.add_flag("--json", options->prints_json, "Print one JSON object");
  sign.footer("Example:\n  twinfer config sign-pairs cluster.toml --ca-certificate ca.crt --ca-private-key ca.key");
  set_action(sign, [options] { return run_signing(*options); });
}

}  // namespace twinfer::cli
