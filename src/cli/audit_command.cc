// twinfer audit and twinfer ledger export.
#include "cli/command.h"
#include "cli/field_output.h"
#include "launcher/local_cluster.h"
#include "server/audit.h"

namespace twinfer::cli {
namespace {

struct AuditOptions {
  std::vector<std::filesystem::path> sources;
  std::string cluster_directory;
  std::filesystem::path export_path;
  bool prints_json = false;
};

Status print_report(const server::AuditReport& report, size_t source_count, bool prints_json) {
  print_fields({{"ledger_count", source_count},
                {"consumed_bundle_count", report.consumed_bundle_count},
                {"reused_bundle_count", report.reused_bundle_count},
                {"opened_weight_mask_count", report.opened_weight_mask_count},
                {"reused_weight_mask_count", report.reused_weight_mask_count},
                {"refused_reuse_count", report.refused_reuse_count}},
               prints_json);
  if (report.reused_bundle_count + report.reused_weight_mask_count + report.refused_reuse_count > 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the ledgers show {} reused bundles, {} reused weight masks and {} refused reuses",
                      report.reused_bundle_count, report.reused_weight_mask_count, report.refused_reuse_count);
  }
  return {};
}

Status run_audit(const AuditOptions& options) {
  std::vector<std::filesystem::path> sources = options.sources;
  if (!options.cluster_directory.empty()) {
    TWINFER_ASSIGN_OR_RETURN(const auto cluster, launcher::load_local_cluster(options.cluster_directory));
    for (const launcher::LocalProcess& process : cluster.processes) {
      if (process.role == "server") {
        sources.emplace_back(process.data_directory);
      }
    }
  }
  if (sources.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "expected exports, data directories or --directory");
  }
  TWINFER_ASSIGN_OR_RETURN(const server::AuditReport report, server::audit_ledgers(sources));
  return print_report(report, sources.size(), options.prints_json);
}

Status run_export(const AuditOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(const auto report, server::export_ledgers(options.sources, options.export_path));
  return print_report(report, options.sources.size(), options.prints_json);
}

}  // namespace

void add_audit_command(CLI::App& parent) {
  const auto options = std::make_shared<AuditOptions>();
  CLI::App& audit = *parent.add_subcommand("audit", "Join ledgers, and check them for reused triples and masks");
  audit.footer(
      "The servers may be running. The exit code is 1 if a reuse was recorded or refused.\n\n"
      "Examples:\n  twinfer audit operator0.export operator1.export\n  twinfer audit --directory /tmp/cluster --json");
  audit.add_option("--directory", options->cluster_directory, "The directory given to `cluster up`");
  set_action(audit, [options] { return run_audit(*options); });

  const char* example = "Example:\n  twinfer ledger export /var/lib/twinfer/server --output pair0-party0.export";
  CLI::App& ledger = *parent.add_subcommand("ledger", "Work with ledgers")->require_subcommand(1)->footer(example);
  CLI::App& exporter = *ledger.add_subcommand("export", "Merge ledgers into one file for `audit`")->footer(example);
  exporter.add_option("--output", options->export_path, "A new file. It holds only random ids")->required();
  set_action(exporter, [options] { return run_export(*options); });

  for (CLI::App* command : {&audit, &exporter}) {
    command->add_option("sources", options->sources, "Servers' data directories, and exports")
        ->required(command == &exporter);
    command->add_flag("--json", options->prints_json, "Print one JSON object");
  }
}

}  // namespace twinfer::cli
