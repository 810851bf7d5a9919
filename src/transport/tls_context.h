// The TLS 1.3 settings of one identity: mutual authentication by the trust store, AES-128-GCM, the protocol version as
// the ALPN name, and no session resumption.
#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "identity/credentials.h"
#include "identity/trust_store.h"
#include "transport/network.h"

namespace twinfer::transport {

// The input and the results of one handshake's callbacks.
struct HandshakeState {
  std::optional<identity::Identity> expected_peer;  // Set on the connecting side only.
  std::optional<Result<identity::Identity>> result;
  identity::CertificateChain chain;
  std::string authority_key;
};

using TlsSession = std::unique_ptr<SSL, void (*)(SSL*)>;

// Thread-safe. Must outlive its sessions.
class TlsContext {
 public:
  static Result<std::shared_ptr<const TlsContext>> create_context(const identity::Credentials& credentials,
                                                                  const identity::TrustStore& trust_store,
                                                                  ProtocolVersions versions);

  // A context with the same credentials, which `trust_store` may revoke.
  std::shared_ptr<const TlsContext> replace_trust_store(const identity::TrustStore& trust_store) const;

  // A session on a non-blocking socket that reads many records per system call.
  TlsSession create_session(int socket_descriptor, HandshakeState& handshake) const;

  // Only a connection with Protocol::kPairUpdate admits a server that the trust store does not list.
  Result<identity::Identity> authenticate_peer(const SSL* session, const identity::CertificateChain& chain,
                                               std::string* authority_key = nullptr) const;
  const identity::TrustStore& get_trust_store() const { return trust_store_; }
  // The version that the completed handshake of `session` selected. Fails unless it is of the protocol for `peer_role`.
  Result<int> get_protocol_version(const SSL* session, identity::Role peer_role) const;
  // Describes and clears the failure of an SSL_* call for which SSL_get_error() returned `ssl_error`.
  Error take_tls_error(int ssl_error) const;

 private:
  Status create_openssl_context();
  // Runs a handshake with itself in memory, since OpenSSL loads keys with which TLS 1.3 cannot sign.
  Status check_handshake(const identity::Identity& own_identity) const;
  wire::Protocol select_protocol(identity::Role peer_role) const;
  // In ALPN wire format, with the highest version first.
  std::string list_versions(wire::Protocol protocol) const;
  Error make_version_error() const;

  std::optional<identity::Credentials> credentials_;
  identity::TrustStore trust_store_;
  ProtocolVersions versions_;
  identity::Identity identity_;
  std::string protocol_list_;  // The versions of all protocols, since a listener learns its peer's role later.
  std::shared_ptr<SSL_CTX> context_;
};

// The current context of one network. Thread-safe.
class TlsContextHolder {
 public:
  std::shared_ptr<const TlsContext> get_context() const {
    const std::lock_guard lock(mutex_);
    return context_;
  }
  void set_context(std::shared_ptr<const TlsContext> context) {
    const std::lock_guard lock(mutex_);
    context_.swap(context);
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const TlsContext> context_;
};

}  // namespace twinfer::transport
