#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "launcher/local_cluster.h"
#include "server/audit.h"

namespace twinfer::cli {
namespace {

struct AuditOptions {
  std::string directory;
  bool is_json = false;
};

Status run_audit(const AuditOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(const launcher::LocalCluster cluster, launcher::load_local_cluster(options.directory));
  std::vector<std::filesystem::path> data_directories;
  for (const launcher::LocalProcess& process : cluster.processes) {
    if (process.role == "server") {
      data_directories.emplace_back(process.data_directory);
    }
  }
  TWINFER_ASSIGN_OR_RETURN(const server::AuditReport report, server::audit_ledgers(data_directories));
  const nlohmann::ordered_json counts = {{"ledger_count", data_directories.size()},
                                         {"consumed_bundle_count", report.consumed_bundle_count},
                                         {"reused_bundle_count", report.reused_bundle_count},
                                         {"opened_weight_mask_count", report.opened_weight_mask_count},
                                         {"reused_weight_mask_count", report.reused_weight_mask_count},
                                         {"refused_reuse_count", report.refused_reuse_count}};
  if (options.is_json) {
    fmt::print("{}\n", counts.dump());
  } else {
    for (const auto& count : counts.items()) {
      fmt::print("{:<26}{}\n", count.key(), count.value().dump());
    }
  }
  if (report.reused_bundle_count + report.reused_weight_mask_count + report.refused_reuse_count > 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the ledgers show {} reused bundles, {} reused weight masks and {} refused reuses",
                      report.reused_bundle_count, report.reused_weight_mask_count, report.refused_reuse_count);
  }
  return {};
}

}  // namespace

void add_audit_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("audit", "Check a local cluster's ledgers for reused triples and masks");
  command.footer(
      "The cluster may be running. The exit code is 1 if a reuse was recorded or refused.\n\n"
      "Example:\n  twinfer audit --directory /tmp/cluster --json");
  const auto options = std::make_shared<AuditOptions>();
  command.add_option("--directory", options->directory, "The directory given to `cluster up`")->required();
  command.add_flag("--json", options->is_json, "Print one JSON object");
  set_action(command, [options] { return run_audit(*options); });
}

}  // namespace twinfer::cli
