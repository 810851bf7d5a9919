#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <csignal>
#include <filesystem>

#include "base/snapshot_detector.h"
#include "cli/command.h"
#include "ring/instruction_set.h"

namespace {

// DCMTK reads its data dictionary from a system directory, and the relocatable archive brings its own.
void select_bundled_dicom_dictionary() {
  std::error_code error;
  const auto path = std::filesystem::read_symlink("/proc/self/exe", error).parent_path() / "../lib/twinfer/dicom.dic";
  if (!error && std::filesystem::exists(path, error)) {
    setenv("DCMDICTPATH", path.c_str(), 1);
  }
}

int run_program(int argument_count, char** arguments) {
  using namespace twinfer::cli;

  // Memory holds shares, seeds and scans, so no process writes a core dump.
  const rlimit no_core_dump{0, 0};
  TWINFER_CHECK(setrlimit(RLIMIT_CORE, &no_core_dump) == 0);
  TWINFER_CHECK(prctl(PR_SET_DUMPABLE, 0) == 0);  // The kernel ignores the limit if core_pattern names a program.
  // A write to a closed pipe or beyond RLIMIT_FSIZE then fails like any other.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  twinfer::get_snapshot_detector();  // Reads the generation before any secret is drawn.
  select_bundled_dicom_dictionary();
  spdlog::set_default_logger(spdlog::stderr_color_mt("twinfer"));

  CLI::App application("Private inference on two servers that see neither the scan nor the weights.", "twinfer");
  application.set_version_flag("--version", TWINFER_VERSION);
  application.require_subcommand(1);

  CLI::App& model = *application.add_subcommand("model", "Compile, publish and manage models");
  model.require_subcommand(1);
  model.footer("Example:\n  twinfer model publish chest.twm --cluster cluster.toml --activate");
  add_compile_command(model);
  add_audit_command(application);
  add_certificate_command(application);
  add_config_command(application);
  add_plan_command(application);
  add_version_command(application);
  add_status_command(application);
  add_usage_command(application);
  add_cluster_command(application);
  add_compare_command(model);
  add_inspect_command(model);
  add_lifecycle_commands(model);
  add_server_command(application);
  add_dealer_command(application);
  add_gateway_command(application);
  add_spool_command(application);
  add_decoder_command(application);
  add_shaper_command(application);
  add_reference_command(application);
  add_infer_command(application);
  add_load_command(application);
  add_requests_command(application);
  add_study_command(application);

  application.footer(
      "Example:\n  twinfer infer scan.png --cluster cluster.toml --model chest\n\n"
      "Environment:\n  TWINFER_INSTRUCTION_SET  The best instruction set to use: avx512 (default), avx2 or portable");
  try {
    if (const twinfer::Status status = twinfer::ring::restrict_instruction_set_from_environment(); !status.is_ok()) {
      throw CommandFailure{status.get_error()};
    }
    application.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    // CLI11 reports a mistyped subcommand as a missing one, and lists none.
    if (std::string_view(error.what()) == CLI::RequiredError::Subcommand(1).what()) {
      fmt::print(stderr, "{}\nerror: expected one of the subcommands above\n", application.help());
      return error.get_exit_code();
    }
    return application.exit(error);
  } catch (const CommandFailure& failure) {
    fmt::print(stderr, "error: {}\n", failure.error.message);
    return 1;
  }
  return 0;
}

}  // namespace

// A command whose results did not reach stdout has failed. fmt::print() throws if a write fails, and a failed flush
// sets the stream's error flag.
int main(int argument_count, char** arguments) {
  int exit_code = 1;
  try {
    exit_code = run_program(argument_count, arguments);
  } catch (const std::system_error&) {
    if (std::ferror(stdout) == 0) {
      throw;
    }
  }
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    std::fputs("error: cannot write to stdout (a full disk or a closed pipe), so the output is incomplete\n", stderr);
    return 1;
  }
  return exit_code;
}
