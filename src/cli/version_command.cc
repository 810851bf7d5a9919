#include "cli/command.h"
#include "cli/field_output.h"
#include "config/table_reader.h"
#include "gateway/spool/spool_format.h"
#include "ledger/audit.h"
#include "ledger/sqlite_ledger.h"
#include "model/model_file.h"
#include "wire/protocol_versions.h"

namespace twinfer::cli {

void add_version_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("version", "Show the protocol and storage versions of this release");
  command.footer("Example:\n  twinfer version --json");
  const auto prints_json = std::make_shared<bool>();
  command.add_flag("--json", *prints_json, "Print one JSON object");
  set_action(command, [prints_json] {
    const wire::ProtocolVersions versions;
    print_fields({{"software_version", TWINFER_VERSION},
                  {"min_protocol_version", versions.client.minimum},
                  {"max_protocol_version", versions.client.maximum},
                  {"min_peer_protocol_version", versions.peer.minimum},
                  {"max_peer_protocol_version", versions.peer.maximum},
                  {"min_dealer_protocol_version", versions.dealer.minimum},
                  {"max_dealer_protocol_version", versions.dealer.maximum},
                  {"evaluation_version", wire::kEvaluationVersion},
                  {"configuration_format_version", config::kFormatVersion},
                  {"model_format_version", model::kModelFormatVersion},
                  {"ledger_format_version", ledger::kLedgerFormatVersion},
                  {"ledger_export_format_version", ledger::kLedgerExportFormatVersion},
                  {"spool_format_version", gateway::kSpoolFormatVersion}},
                 *prints_json);
    return Status();
  });
}

}  // namespace twinfer::cli
