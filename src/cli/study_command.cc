#include <absl/strings/ascii.h>

#include "cli/command.h"
#include "cli/study/pacs_study.h"
#include "cli/study/study_run.h"

namespace twinfer::cli {
namespace {

// Returns --pacs.
CLI::Option* add_pacs_options(CLI::App& command, PacsStudyOptions& pacs) {
  CLI::Option* peer =
      command.add_option("--pacs", pacs.peer, "Retrieve the images from AE_TITLE@HOST:PORT, in place of files");
  CLI::Option* authority =
      command.add_option("--pacs-ca-certificate", pacs.ca_certificate, "The CA of the PACS. Turns on TLS");
  CLI::Option* certificate =
      command.add_option("--pacs-certificate", pacs.credentials.certificate, "This command's certificate for the PACS");
  CLI::Option* key =
      command.add_option("--pacs-private-key", pacs.credentials.private_key, "The key of --pacs-certificate");
  certificate->needs(authority, key);
  key->needs(certificate);
  for (CLI::Option* option :
       {command.add_option("--study-dates", pacs.study_dates, "The studies of YYYYMMDD-YYYYMMDD"),
        command.add_option("--accession-numbers", pacs.accession_file,
                           "The studies of a file with one number on each line"),
        command.add_option("--modalities", pacs.modalities, "Of the series to retrieve, or * (default: the model's)")
            ->delimiter(',')
            ->transform(
                [](const std::string& term) { return absl::AsciiStrToUpper(absl::StripAsciiWhitespace(term)); }),
        command.add_flag("--assume-study-times", pacs.assumes_study_times,
                         "Every study has a Study Time, so a day whose answer the PACS truncates can be complete"),
        command.add_option("--ae-title", pacs.ae_title, "This command's AE title (default: TWINFER_STUDY)"),
        command.add_option("--move-address", pacs.move_address,
                           "Use C-MOVE, and listen on this HOST:PORT (default: C-GET)"),
        command.add_option("--max-rate", pacs.max_rate, "Images per second (default: 5)")->check(CLI::Range(1e-3, 1e6)),
        command.add_option("--hours", pacs.hours, "Use the PACS only in these local hours, such as 20:00-06:00"),
        command.add_flag("--allow-cleartext", pacs.allows_cleartext, "Allow DICOM without TLS outside loopback"),
        authority}) {
    option->needs(peer);
  }
  return peer;
}

}  // namespace

void add_study_command(CLI::App& parent) {
  const auto options = std::make_shared<StudyOptions>();
  CLI::App& command = *parent.add_subcommand("study", "Score an archive through a gateway into a CSV file, resumably");
  CLI::Option* scans = command.add_option("scans", options->paths, "Image files, or directories of them");
  command.add_option("--output", options->output_path, "The CSV file. An existing one is resumed")->required();
  command.add_option("--model", options->model_name, "The model's name")->required();
  command.add_option_function<std::string>(
      "--version", [options](const std::string& text) { options->version = text; },
      "Any published version (default: that of the existing rows, or the active one)");
  add_gateway_options(command, options->gateway);
  command.add_option("--concurrency", options->concurrency, "Scans in flight (default: 32)")->check(CLI::Range(1, 256));
  command
      .add_option("--outage-timeout-s", options->outage_timeout_s,
                  "Stop once the gateway or the PACS is unavailable for this long (default: 600)")
      ->check(CLI::Range(0, 1'000'000));
  scans->excludes(add_pacs_options(command, options->pacs));
  command.parse_complete_callback([options] {
    if (options->paths.empty() && options->pacs.peer.empty()) {
      throw CLI::RequiredError("scans or --pacs");
    }
  });
  command.footer("Example:\n  twinfer study archive/ --model chest --output chest.csv");
  set_action(command,
             [options] { return options->pacs.peer.empty() ? run_study(*options) : run_pacs_study(*options); });
}

}  // namespace twinfer::cli
