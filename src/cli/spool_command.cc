#include "cli/command.h"
#include "gateway/config.h"
#include "gateway/recovery/spool_recovery.h"
#include "gateway/recovery/spool_transfer.h"
#include "gateway/rendering/instance_header.h"
#include "gateway/spool/gateway_registry.h"

namespace twinfer::cli {
namespace {

void print_summary(std::string_view verb, const gateway::TransferSummary& summary) {
  fmt::print("{} {} requests, of which {} are pending and {} have an undelivered report\n", verb, summary.request_count,
             summary.pending_count, summary.report_count);
}

Status move_spool(const gateway::GatewayConfig& config) {
  TWINFER_ASSIGN_OR_RETURN(const gateway::TransferSummary summary,
                           gateway::move_spool_to_database(config.spool, config.service.access_log_file));
  print_summary("moved", summary);
  fmt::print("the old spool is now {}.moved; delete it once the gateway runs\n",
             (config.spool.data_directory / gateway::kSpoolFileName).string());
  if (summary.conflict_count > 0) {
    fmt::print("the database has another version of {} images, so their undelivered reports are held\n",
               summary.conflict_count);
  }
  if (summary.damaged_count > 0) {
    return make_error(ErrorCode::kDataLoss, "{} damaged requests, exclusions or documents could not be moved",
                      summary.damaged_count);
  }
  return {};
}

Status recover_spool(const gateway::GatewayConfig& config) {
  TWINFER_ASSIGN_OR_RETURN(const gateway::RecoverySummary summary, gateway::recover_spool(config.spool));
  print_summary("recovered", summary.recovered);
  fmt::print("the reports are held; the damaged file is now {}\n", summary.damaged_file.string());
  for (const auto& [id, lost_part, delivery_context] : summary.incomplete_requests) {
    const Result<imaging::DicomAttributes> image = gateway::decode_delivery_context(delivery_context);
    fmt::print(
        "request {} has lost its {}{}\n", id.to_hex(), lost_part,
        image.is_ok() ? fmt::format(": study {}, image {}", image->study_instance_uid, image->sop_instance_uid) : "");
  }
  if (summary.lacks_documents) {
    fmt::print(
        "the pair update and the canaries' verdicts may be lost; get a current cluster file if the pairs have "
        "changed\n");
  }
  if (summary.has_unlisted_loss) {
    return make_error(ErrorCode::kDataLoss,
                      "the gateway can start, but {} requests have lost a part, and further ones may be lost; send "
                      "every scan that lacks its result or report again",
                      summary.incomplete_requests.size());
  }
  if (!summary.incomplete_requests.empty()) {
    return make_error(ErrorCode::kDataLoss, "the gateway can start, but the scans of {} requests must be sent again",
                      summary.incomplete_requests.size());
  }
  return {};
}

// Returns the number of held reports.
Result<size_t> declare_restore(gateway::SpoolOptions options, bool keeps_move) {
  options.must_exist = true;
  TWINFER_ASSIGN_OR_RETURN(const auto spool, gateway::Spool::open_spool(options));
  constexpr std::string_view kEvidence = "`twinfer spool mark-restored` has declared it";
  TWINFER_RETURN_IF_ERROR(spool->get_database().declare_restored(kEvidence, /*abandons_move=*/!keeps_move));
  TWINFER_ASSIGN_OR_RETURN(const gateway::SpoolUsage usage, spool->run_maintenance());
  return usage.held_count;
}

Status mark_spool_restored(const gateway::GatewayConfig& config) {
  gateway::SpoolOptions options = config.spool;
  size_t unmoved_count = 0;
  // A backup from before a move has the SQLite spool. The database may have been restored too.
  const bool is_unmoved = !gateway::check_spool_is_moved(options).is_ok();
  if (is_unmoved) {
    TWINFER_ASSIGN_OR_RETURN(unmoved_count, declare_restore(gateway::get_sqlite_options(options), /*keeps_move=*/true));
    options.data_directory.clear();  // Its watermark is the SQLite spool's.
  }
  const Result<size_t> held_count = declare_restore(options, /*keeps_move=*/false);
  if (!held_count.is_ok() && !(is_unmoved && held_count.get_error().message.ends_with(gateway::kMissingSpoolMessage))) {
    return held_count.get_error();
  }
  fmt::print("{} reports are held\n", unmoved_count + (held_count.is_ok() ? *held_count : 0));
  return {};
}

Status remove_lost_gateway(gateway::SpoolOptions options, const std::string& gateway_name) {
  if (options.database_url.empty()) {
    return Error{ErrorCode::kFailedPrecondition, "only a shared spool waits for gateways, and database_url is not set"};
  }
  options.must_exist = true;
  options.data_directory.clear();  // The running gateway writes its watermark.
  TWINFER_ASSIGN_OR_RETURN(const auto spool, gateway::Spool::open_spool(options));
  TWINFER_RETURN_IF_ERROR(gateway::remove_gateways(spool->get_database(), gateway_name));
  fmt::print("no restore waits for {} until it runs again\n", gateway_name);
  return {};
}

std::string format_example(std::string_view name) {
  return fmt::format("Example:\n  twinfer spool {} --config /etc/twinfer/gateway.toml", name);
}

CLI::App& add_subcommand(CLI::App& group, const char* name, const char* description,
                         const std::function<Status(const gateway::GatewayConfig&)>& run_command) {
  CLI::App& command = *group.add_subcommand(name, description)->footer(format_example(name));
  const auto config_path = std::make_shared<std::string>();
  command.add_option("--config", *config_path, "The gateway's node file")->required();
  set_action(command, [config_path, run_command]() -> Status {
    TWINFER_ASSIGN_OR_RETURN(const gateway::GatewayConfig config, gateway::load_gateway_config(*config_path));
    return run_command(config);
  });
  return command;
}

}  // namespace

void add_spool_command(CLI::App& parent) {
  CLI::App& group = *parent.add_subcommand("spool", "Manage a gateway's spool")
                         ->require_subcommand(1)
                         ->footer(format_example("move"));
  add_subcommand(group, "move", "Move a stopped gateway's spool from data_directory to database_url", move_spool);
  add_subcommand(group, "mark-restored", "Hold the reports of a restored spool, before a gateway starts on it",
                 mark_spool_restored);
  add_subcommand(group, "recover", "Rebuild a stopped gateway's damaged SQLite spool from its intact rows",
                 recover_spool);
  const auto gateway_name = std::make_shared<std::string>();
  add_subcommand(
      group, "remove-gateway", "Let a restored spool continue without a lost gateway's files",
      [gateway_name](const gateway::GatewayConfig& config) { return remove_lost_gateway(config.spool, *gateway_name); })
      .footer(format_example("remove-gateway --name gateway1"))
      ->add_option("--name", *gateway_name, "The lost gateway's NAME/ID, or the NAME of all with that certificate")
      ->required();
}

}  // namespace twinfer::cli
