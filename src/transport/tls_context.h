// The TLS 1.3 settings of one identity: mutual authentication by the trust store, AES-128-GCM, the protocol version as
// the ALPN name, and no session resumption.
#pragma once

#include <memory>
#include <optional>

#include "identity/credentials.h"
#include "identity/trust_store.h"

namespace twinfer::transport {

// The state of one handshake's certificate check.
struct PeerVerification {
  std::optional<identity::Identity> expected_peer;  // Set on the connecting side only.
  std::optional<Result<identity::Identity>> result;
};

using TlsSession = std::unique_ptr<SSL, void (*)(SSL*)>;

// Thread-safe. Must outlive its sessions.
class TlsContext {
 public:
  static Result<std::shared_ptr<const TlsContext>> create_context(const identity::Credentials& credentials,
                                                                  const identity::TrustStore& trust_store);

  // A session on a non-blocking socket that batches many records per system call. Output needs a BIO_flush().
  TlsSession create_session(int socket_descriptor, PeerVerification& verification) const;

 private:
  identity::TrustStore trust_store_;
  std::shared_ptr<SSL_CTX> context_;
};

// Fails unless the completed handshake of `session` selected kProtocolVersion.
Status check_protocol_version(const SSL* session);
// Describes and clears the failure of an SSL_* call for which SSL_get_error() returned `ssl_error`.
Error take_tls_error(int ssl_error);

}  // namespace twinfer::transport
