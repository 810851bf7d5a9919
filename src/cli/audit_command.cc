// twinfer audit and twinfer ledger export.
#include "cli/command.h"
#include "cli/field_output.h"
#include "ledger/audit.h"
#include "local_cluster/local_cluster.h"

namespace twinfer::cli {
namespace {

struct AuditOptions {
  std::vector<std::filesystem::path> sources;
  std::string cluster_directory;
  std::filesystem::path export_path;
  std::filesystem::path previous_export_path;
  std::filesystem::path index_path;
  double max_unmatched_fraction = 0;
  bool prints_json = false;
};

Status print_report(const ledger::AuditReport& report, size_t source_count, bool prints_json) {
  nlohmann::ordered_json fields = {{"ledger_count", source_count},
                                   {"consumed_bundle_count", report.consumed_bundle_count},
                                   {"reused_bundle_count", report.reused_bundle_count},
                                   {"opened_weight_mask_count", report.opened_weight_mask_count},
                                   {"reused_weight_mask_count", report.reused_weight_mask_count},
                                   {"refused_reuse_count", report.refused_reuse_count},
                                   {"repeated_seed_count", report.repeated_seed_count},
                                   {"unmatched_record_count", report.unmatched_record_count}};
  if (report.lost_record_count > 0) {
    fields["lost_record_count"] = report.lost_record_count;
    fields["lost_session_ids"] = report.lost_session_ids;
  }
  print_fields(fields, prints_json);
  if (report.reused_bundle_count + report.reused_weight_mask_count + report.refused_reuse_count +
          report.repeated_seed_count >
      0) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the ledgers show {} reused bundles, {} reused weight masks, {} refused reuses and {} repeated seeds",
        report.reused_bundle_count, report.reused_weight_mask_count, report.refused_reuse_count,
        report.repeated_seed_count);
  }
  return {};
}

Status check_both_parties(const ledger::AuditReport& report, size_t source_count) {
  const uint64_t record_count = report.consumed_bundle_count + report.opened_weight_mask_count;
  if (source_count == 1 || (record_count > 0 && report.unmatched_record_count >= record_count)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} of {} records are in only one source; the audit needs the ledgers of both parties",
                      report.unmatched_record_count, record_count);
  }
  return {};
}

Status check_completeness(const ledger::AuditReport& report, double max_unmatched_fraction) {
  if (report.skipped_record_count > 0) {
    return make_error(
        ErrorCode::kDataLoss,
        "a source lacks {} records although it has later ones of their sessions, so it is damaged or edited",
        report.skipped_record_count);
  }
  const uint64_t record_count = report.consumed_bundle_count + report.opened_weight_mask_count;
  if (static_cast<double>(report.unmatched_record_count) > max_unmatched_fraction * static_cast<double>(record_count)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} of {} records are in only one source, above --max-unmatched-fraction {}, and {} sessions are "
                      "in only one source; an operator's export is missing, incomplete or old",
                      report.unmatched_record_count, record_count, max_unmatched_fraction,
                      report.unmatched_session_count);
  }
  return {};
}

Status run_audit(const AuditOptions& options) {
  std::vector<std::filesystem::path> sources = options.sources;
  if (!options.cluster_directory.empty()) {
    TWINFER_ASSIGN_OR_RETURN(const auto cluster, local_cluster::load_local_cluster(options.cluster_directory));
    for (const local_cluster::LocalProcess& process : cluster.processes) {
      if (process.role == "server") {
        sources.emplace_back(process.data_directory);
      }
    }
  }
  if (sources.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "expected exports, data directories or --directory");
  }
  TWINFER_ASSIGN_OR_RETURN(const ledger::AuditReport report, ledger::audit_ledgers(sources, options.index_path));
  TWINFER_RETURN_IF_ERROR(print_report(report, sources.size(), options.prints_json));
  if (report.unattributed_export_count > 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} exports do not show one party, as those of release 0.1.0, so they may all come from one "
                      "operator. Have each operator merge its own with a current export",
                      report.unattributed_export_count);
  }
  if (report.newly_lost_record_count > 0) {
    return make_error(ErrorCode::kDataLoss,
                      "a party's newer exports still lack {} records of an earlier audit; an export is omitted, or a "
                      "disk is lost. Later audits list them as lost, until an export has them",
                      report.newly_lost_record_count);
  }
  if (report.missing_record_count > 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the index lacks {} records although it has later ones of their sessions; add the omitted "
                      "exports, or complete ones",
                      report.missing_record_count);
  }
  TWINFER_RETURN_IF_ERROR(check_both_parties(report, sources.size()));
  // The directory of a stopped server may lag until it catches up.
  const bool compares_exports = std::ranges::any_of(sources, [](const std::filesystem::path& source) {
    std::error_code ignored;  // The audit has read each source.
    return std::filesystem::is_regular_file(source, ignored);
  });
  return compares_exports ? check_completeness(report, options.max_unmatched_fraction) : Status();
}

Status run_export(const AuditOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(const auto report,
                           ledger::export_ledgers(options.sources, options.export_path, options.previous_export_path));
  return print_report(report, options.sources.size(), options.prints_json);
}

}  // namespace

void add_audit_command(CLI::App& parent) {
  const auto options = std::make_shared<AuditOptions>();
  CLI::App& audit = *parent.add_subcommand("audit", "Join ledgers, and check them for reused triples and masks");
  audit.footer(
      "The servers may be running. The exit code is 1 if a reuse was recorded or refused, if a seed repeats,\n"
      "if the sources are of only one party, if one operator's export lacks the other's records,\n"
      "or if an export does not show its party.\n\n"
      "Examples:\n  twinfer audit operator0.export operator1.export\n  twinfer audit --directory /tmp/cluster --json");
  audit.add_option("--directory", options->cluster_directory, "The directory given to `cluster up`");
  audit.add_option("--index", options->index_path,
                   "A file that keeps the records of all audits, so that each needs only the new ones");
  audit
      .add_option("--max-unmatched-fraction", options->max_unmatched_fraction,
                  "The records that may be in only one export, such as those between the two exports' times. "
                  "Default: 0")
      ->check(create_range_validator(0.0, 1.0));
  set_action(audit, [options] { return run_audit(*options); });

  const char* example = "Example:\n  twinfer ledger export /var/lib/twinfer/server --output pair0-party0.export";
  CLI::App& ledger = *parent.add_subcommand("ledger", "Work with ledgers")->require_subcommand(1)->footer(example);
  CLI::App& exporter = *ledger.add_subcommand("export", "Merge ledgers into one file for `audit`")->footer(example);
  exporter.add_option("--output", options->export_path, "A new file. It holds no secret")->required();
  exporter.add_option("--after", options->previous_export_path,
                      "The previous export. The new one omits its records, and needs `audit --index`");
  set_action(exporter, [options] { return run_export(*options); });

  for (CLI::App* command : {&audit, &exporter}) {
    command
        ->add_option("sources", options->sources,
                     command == &exporter
                         ? "Servers' data directories, their ledger.sqlite.NAME.copy files, and exports"
                         : "Servers' data directories, and exports")
        ->required(command == &exporter);
    command->add_flag("--json", options->prints_json, "Print one JSON object");
  }
}

}  // namespace twinfer::cli
