#include "cli/command.h"
#include "cli/study/study_run.h"

namespace twinfer::cli {

void add_study_command(CLI::App& parent) {
  const auto options = std::make_shared<StudyOptions>();
  CLI::App& command = *parent.add_subcommand("study", "Score an archive through a gateway into a CSV file, resumably");
  command.add_option("scans", options->paths, "Image files, or directories of them")->required();
  command.add_option("--output", options->output_path, "The CSV file. An existing one is resumed")->required();
  command.add_option("--model", options->model_name, "The model's name")->required();
  command.add_option_function<std::string>(
      "--version", [options](const std::string& text) { options->version = text; },
      "Any published version (default: that of the existing rows, or the active one)");
  add_gateway_options(command, options->gateway);
  command.add_option("--concurrency", options->concurrency, "Scans in flight (default: 32)")->check(CLI::Range(1, 256));
  command
      .add_option("--outage-timeout-s", options->outage_timeout_s,
                  "Stop once the gateway is unavailable for this long (default: 600)")
      ->check(CLI::Range(0, 1'000'000));
  command.footer("Example:\n  twinfer study archive/ --model chest --output chest.csv");
  set_action(command, [options] { return run_study(*options); });
}

}  // namespace twinfer::cli
