// The DICOM port: accepts connections, and serves each association on its own thread.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <future>
#include <list>
#include <thread>

#include "gateway/dicom/association.h"

namespace twinfer::gateway {

class DicomListener {
 public:
  DicomListener(const DicomConfig& config, DicomIntake& intake, prometheus::Registry& metrics);
  // Answers the instances that were received whole, and ends the associations.
  ~DicomListener();

  Status start_listening(const config::Address& address);

 private:
  struct Connection {
    explicit Connection(std::shared_ptr<DcmTLSTransportLayer> tls_layer) : layer(std::move(tls_layer)) {}

    SocketLayer layer;
    std::future<void> thread;
  };

  void accept_connections(const std::stop_token& stop_token);

  AssociationContext context_;
  std::shared_ptr<DcmTLSTransportLayer> tls_layer_;
  asio::io_context io_context_;
  asio::ip::tcp::acceptor acceptor_;
  std::list<Connection> connections_;
  std::jthread accept_thread_;
};

}  // namespace twinfer::gateway
