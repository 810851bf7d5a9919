// The DICOM port: accepts connections, and serves each association on its own thread.
#pragma once

#include <future>
#include <list>

#include "gateway/dicom/association.h"
#include "transport/socket_acceptor.h"

namespace twinfer::gateway {

class DicomListener {
 public:
  DicomListener(const DicomConfig& config, InstanceReceiver& intake, prometheus::Registry& metrics);
  // Answers the instances that were received whole, and ends the associations.
  ~DicomListener();

  Status start_listening(const config::Address& address);

 private:
  struct Connection : IncomingConnection {
    Connection(std::shared_ptr<DcmTLSTransportLayer> tls_layer, std::string address)
        : IncomingConnection{SocketLayer(std::move(tls_layer)), std::move(address)} {}

    std::future<void> thread;
  };

  void start_association(int socket, const std::string& peer_address);

  AssociationContext context_;
  std::shared_ptr<DcmTLSTransportLayer> tls_layer_;
  std::list<Connection> connections_;
  transport::SocketAcceptor acceptor_;
};

}  // namespace twinfer::gateway
