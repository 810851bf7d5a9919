// Selects the ports and cores of a local cluster, and writes its credentials and configuration files.
#pragma once

#include <asio/ip/tcp.hpp>

#include "local_cluster/local_cluster.h"

namespace twinfer::local_cluster {

// A bound socket that does not listen keeps the kernel from assigning its port, while a node can still listen there
// with SO_REUSEADDR. A port stays reserved while any process has its descriptor.
class PortReservations {
 public:
  uint16_t reserve_port();
  std::vector<int> get_descriptors();

 private:
  asio::io_context context_;
  std::vector<asio::ip::tcp::socket> sockets_;
};

Result<LocalCluster> write_cluster_layout(const std::filesystem::path& directory, const ClusterOptions& options,
                                          PortReservations& ports);
// Appends a dealer to `cluster.processes` and to the cluster file.
Status write_dealer_layout(LocalCluster& cluster, std::optional<int> region, const std::vector<std::string>& settings,
                           PortReservations& ports);

}  // namespace twinfer::local_cluster
