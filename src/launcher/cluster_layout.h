// Selects the ports and cores of a local cluster, and writes its credentials and configuration files.
#pragma once

#include <asio/ip/tcp.hpp>

#include "launcher/local_cluster.h"

namespace twinfer::launcher {

// A bound socket that does not listen keeps the kernel from assigning its port, while a node can still listen there
// with SO_REUSEADDR. The ports stay reserved until destruction.
class PortReservations {
 public:
  uint16_t reserve_port();

 private:
  asio::io_context context_;
  std::vector<asio::ip::tcp::socket> sockets_;
};

Result<LocalCluster> write_cluster_layout(const std::filesystem::path& directory, const ClusterOptions& options,
                                          PortReservations& ports);

}  // namespace twinfer::launcher
