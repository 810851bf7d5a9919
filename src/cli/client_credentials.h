// The credentials of a command that connects to a cluster.
#pragma once

#include <CLI/CLI.hpp>

#include "config/cluster_config.h"

namespace twinfer::cli {

// Adds --certificate and --private-key.
void add_credential_options(CLI::App& command, identity::CredentialFiles& files, identity::Role role);

// Fails if `files` is empty, or unless the cluster file authenticates them with `role`.
Result<identity::Credentials> load_client_credentials(const std::filesystem::path& cluster_path,
                                                      const config::ClusterConfig& cluster,
                                                      const std::optional<identity::CredentialFiles>& files,
                                                      identity::Role role);

}  // namespace twinfer::cli
