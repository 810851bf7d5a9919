// The transport below DCMTK's associations: TCP without delays, optional TLS, and cancellation.
#pragma once

#include <dcmtk/dcmnet/assoc.h>
#include <dcmtk/dcmtls/tlslayer.h>

#include <atomic>
#include <memory>
#include <mutex>

#include "gateway/dicom/config.h"
#include "gateway/dicom/deadline_timer.h"

namespace twinfer::gateway {

// Null if `files` does not enable TLS. A requestor also checks that the peer's certificate names `peer_host`.
Result<std::shared_ptr<DcmTLSTransportLayer>> create_tls_layer(const DicomTlsFiles& files, T_ASC_NetworkRole role,
                                                               const std::string& peer_host = {});
// The caller owns the result. A requestor's session tells the server the host name that it verifies.
SSL* create_tls_session(DcmTLSTransportLayer& layer);
// Why a handshake has refused the peer's certificate, if it has.
std::optional<std::string> find_certificate_error(const SSL* session);

// Serves one association at a time.
class SocketLayer final : public DcmTransportLayer {
 public:
  explicit SocketLayer(std::shared_ptr<DcmTLSTransportLayer> tls_layer) : tls_layer_(std::move(tls_layer)) {}
  ~SocketLayer() override { release_socket(); }

  DcmTransportConnection* createConnection(DcmNativeSocketType socket, OFBool /*use_secure_layer*/) override;

  // Takes `socket` from the caller's own listener, since DCMTK's binds all addresses. Blocks for the TLS handshake and
  // the request. The caller frees `network` and `association`, after a failure too.
  OFCondition receive_association(int socket, T_ASC_Network*& network, T_ASC_Association*& association);
  // Call after the association has ended.
  void release_socket();
  // Whether the peer of the current association has closed its side of the connection. Thread-safe.
  bool has_peer_closed();
  // Calls shutdown(2) with `direction` for the current association. Thread-safe.
  void shut_down_socket(int direction);
  // Ends the connection after `timeout`, unless the result is destroyed before. DCMTK's own timeouts cover only the
  // wait for a PDU's header.
  [[nodiscard]] DeadlineTimer::Handle start_timer(std::chrono::seconds timeout);
  // Ends the current connection once the peer has not taken pending data for `timeout`.
  void set_send_timeout(std::chrono::milliseconds timeout);
  // Makes the reads of the current association and of all later ones fail. Thread-safe.
  void cancel_reads();

 private:
  const std::shared_ptr<DcmTLSTransportLayer> tls_layer_;
  DeadlineTimer& timer_ = DeadlineTimer::get_instance();
  std::unique_lock<std::mutex> handover_lock_;
  std::mutex mutex_;
  int duplicate_socket_ = -1;  // DCMTK closes its descriptor at any time.
  std::atomic<bool> is_cancelled_ = false;
};

}  // namespace twinfer::gateway
