// The checks of a node's files that `config check` and a running node's reload share.
#pragma once

#include "config/node_config.h"
#include "gateway/config.h"
#include "transport/tls_context.h"

namespace twinfer::cli {

// Loads a file as its starting node would, without opening a port or the data directory.
template <auto kLoadConfig>
Result<config::NodeConfig> load_node_file(const std::filesystem::path& path) {
  TWINFER_ASSIGN_OR_RETURN(const auto config, kLoadConfig(path));
  TWINFER_ASSIGN_OR_RETURN(const auto credentials, config::load_node_credentials(config.node));
  TWINFER_RETURN_IF_ERROR(transport::TlsContext::create_context(credentials, config.node.cluster.trust_store, {}));
  if constexpr (std::is_same_v<decltype(config), const gateway::GatewayConfig>) {
    TWINFER_RETURN_IF_ERROR(gateway::check_tls_files(config));
  }
  return config.node;
}

}  // namespace twinfer::cli
