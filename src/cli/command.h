// The subcommands. Each is defined in its own *_command.cc file.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "base/result.h"

namespace twinfer::cli {

// Thrown by a command's callback to end the program with exit code 1.
struct CommandFailure {
  Error error;
};

// Runs `action` if `command` is selected.
void set_action(CLI::App& command, std::function<Status()> action);

// As CLI::Range, but refuses NaN.
CLI::Validator create_range_validator(double minimum, double maximum);

// Each function adds its subcommands to `parent`.
// twinfer model ...
void add_inspect_command(CLI::App& parent);
void add_lifecycle_commands(CLI::App& parent);
void add_compare_command(CLI::App& parent);
void add_compile_command(CLI::App& parent);

// twinfer ...
void add_audit_command(CLI::App& parent);
void add_certificate_command(CLI::App& parent);
void add_config_command(CLI::App& parent);
void add_plan_command(CLI::App& parent);
void add_version_command(CLI::App& parent);
void add_status_command(CLI::App& parent);
void add_usage_command(CLI::App& parent);
void add_cluster_command(CLI::App& parent);
void add_server_command(CLI::App& parent);
void add_dealer_command(CLI::App& parent);
void add_gateway_command(CLI::App& parent);
void add_spool_command(CLI::App& parent);
void add_decoder_command(CLI::App& parent);
void add_shaper_command(CLI::App& parent);
void add_reference_command(CLI::App& parent);
void add_infer_command(CLI::App& parent);
void add_load_command(CLI::App& parent);
void add_requests_command(CLI::App& parent);
void add_study_command(CLI::App& parent);

}  // namespace twinfer::cli
