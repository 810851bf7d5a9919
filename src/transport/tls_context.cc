#include "transport/tls_context.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <system_error>

namespace twinfer::transport {
namespace {

// The bytes per read system call.
constexpr size_t kInputBufferBytes = 128 << 10;

std::string format_protocol_name(wire::Protocol protocol, int version) {
  constexpr std::array kNames{"twinfer", "twinfer-peer", "twinfer-dealer", "twinfer-pairs"};
  return fmt::format("{}/{}", kNames.at(static_cast<size_t>(protocol)), version);
}

int select_protocol_name(SSL*, const uint8_t** selected, uint8_t* selected_size, const uint8_t* offered,
                         unsigned offered_size, void* protocol_list) {
  const std::string& supported = *static_cast<const std::string*>(protocol_list);
  const int outcome = SSL_select_next_proto(const_cast<uint8_t**>(selected), selected_size,
                                            reinterpret_cast<const uint8_t*>(supported.data()), supported.size(),
                                            offered, offered_size);
  return outcome == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
}

int verify_peer(X509_STORE_CTX* store_context, void* context) {
  identity::CertificateChain chain;
  const auto* presented = X509_STORE_CTX_get0_untrusted(store_context);  // Begins with the peer's certificate.
  for (int index = 0; index < sk_X509_num(presented); ++index) {
    X509* certificate = sk_X509_value(presented, index);
    X509_up_ref(certificate);
    chain.emplace_back(certificate, X509_free);
  }
  auto* session = static_cast<SSL*>(X509_STORE_CTX_get_ex_data(store_context, SSL_get_ex_data_X509_STORE_CTX_idx()));
  auto& handshake = *static_cast<HandshakeState*>(SSL_get_app_data(session));
  auto peer = static_cast<const TlsContext*>(context)->authenticate_peer(session, chain, &handshake.authority_key);
  if (peer.is_ok() && handshake.expected_peer && *peer != *handshake.expected_peer) {
    peer = make_error(ErrorCode::kPermissionDenied, "the peer is {}, expected {}", peer->to_string(),
                      handshake.expected_peer->to_string());
  }
  handshake.result = peer;
  handshake.chain = std::move(chain);
  X509_STORE_CTX_set_error(store_context, peer.is_ok() ? X509_V_OK : X509_V_ERR_CERT_REJECTED);
  return peer.is_ok() ? 1 : 0;
}

}  // namespace

Result<std::shared_ptr<const TlsContext>> TlsContext::create_context(const identity::Credentials& credentials,
                                                                     const identity::TrustStore& trust_store,
                                                                     ProtocolVersions versions) {
  const auto own_identity = trust_store.authenticate_chain(credentials.get_chain());
  if (!own_identity.is_ok()) {
    return add_context(own_identity.get_error(), "the local credentials do not belong to this cluster");
  }
  const auto result = std::make_shared<TlsContext>();
  result->trust_store_ = trust_store;
  result->credentials_ = credentials;
  result->versions_ = versions;
  result->identity_ = *own_identity;
  TWINFER_RETURN_IF_ERROR(result->create_openssl_context());
  TWINFER_RETURN_IF_ERROR(result->check_handshake(*own_identity));
  return std::shared_ptr<const TlsContext>(result);
}

std::shared_ptr<const TlsContext> TlsContext::replace_trust_store(const identity::TrustStore& trust_store) const {
  const auto result = std::make_shared<TlsContext>(*this);
  result->trust_store_ = trust_store;
  TWINFER_CHECK(result->create_openssl_context().is_ok());
  return result;
}

Status TlsContext::create_openssl_context() {
  const identity::CertificateChain& chain = credentials_->get_chain();
  context_ = identity::adopt_pointer(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = context_.get();
  TWINFER_CHECK(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
  TWINFER_CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
  TWINFER_CHECK(SSL_CTX_set_num_tickets(context, 0) == 1);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_KTLS);  // TlsStream writes encrypted records to the socket.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);  // Messages carry their sizes, so truncation is detected.
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(context, verify_peer, this);
  protocol_list_.clear();
  for (const wire::Protocol protocol : {wire::Protocol::kClient, wire::Protocol::kPeer, wire::Protocol::kDealer}) {
    protocol_list_ += list_versions(protocol);
  }
  if (identity_.role == identity::Role::kServer) {
    protocol_list_ += list_versions(wire::Protocol::kPairUpdate);
  }
  SSL_CTX_set_alpn_select_cb(context, select_protocol_name, &protocol_list_);

  bool is_usable = SSL_CTX_use_certificate(context, chain.front().get()) == 1 &&
                   SSL_CTX_use_PrivateKey(context, credentials_->get_private_key().get()) == 1;
  for (size_t index = 1; is_usable && index < chain.size(); ++index) {
    is_usable = SSL_CTX_add1_chain_cert(context, chain[index].get()) == 1;
  }
  if (!is_usable) {
    return make_error(ErrorCode::kInvalidArgument, "TLS cannot use the credentials: {}",
                      identity::take_openssl_error());
  }
  return {};
}

Status TlsContext::check_handshake(const identity::Identity& own_identity) const {
  HandshakeState client_state{.expected_peer = own_identity};
  HandshakeState server_state;
  const std::array sessions = {create_session(-1, client_state), create_session(-1, server_state)};
  std::array<BIO*, 2> ends{};
  TWINFER_CHECK(BIO_new_bio_pair(&ends[0], 0, &ends[1], 0) == 1);
  for (const size_t index : {0, 1}) {
    SSL_set_bio(sessions[index].get(), ends[index], ends[index]);
  }
  ERR_clear_error();
  while (SSL_is_init_finished(sessions[1].get()) != 1) {
    for (const TlsSession& session : sessions) {
      const int error = SSL_get_error(session.get(), SSL_do_handshake(session.get()));
      if (error != SSL_ERROR_NONE && error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) {
        return make_error(ErrorCode::kInvalidArgument,
                          "TLS 1.3 cannot use the credentials of {} ({}); use a key of the type P-256, P-384, P-521, "
                          "Ed25519 or RSA",
                          own_identity.to_string(), identity::take_openssl_error());
      }
    }
  }
  return {};
}

TlsSession TlsContext::create_session(int socket_descriptor, HandshakeState& handshake) const {
  TlsSession session = identity::adopt_pointer(SSL_new(context_.get()), identity::wipe_and_free_session);
  // OpenSSL's own read-ahead would move the rest of its buffer to the front after each record.
  BIO* input_buffer = BIO_new(BIO_f_buffer());
  TWINFER_CHECK(input_buffer != nullptr && BIO_set_read_buffer_size(input_buffer, kInputBufferBytes) == 1);
  SSL_set_bio(session.get(), BIO_push(input_buffer, BIO_new_socket(socket_descriptor, BIO_NOCLOSE)),
              BIO_new_socket(socket_descriptor, BIO_NOCLOSE));
  SSL_set_app_data(session.get(), &handshake);
  if (handshake.expected_peer) {
    const std::string names = list_versions(select_protocol(handshake.expected_peer->role));
    TWINFER_CHECK(SSL_set_alpn_protos(session.get(), reinterpret_cast<const uint8_t*>(names.data()), names.size()) ==
                  0);
    SSL_set_connect_state(session.get());
  } else {
    SSL_set_accept_state(session.get());
  }
  return session;
}

Result<identity::Identity> TlsContext::authenticate_peer(const SSL* session, const identity::CertificateChain& chain,
                                                         std::string* authority_key) const {
  // TLS 1.3 selects the protocol before either side sends its certificate.
  return get_protocol_version(session, identity::Role::kPairUpdatePeer).is_ok()
             ? trust_store_.authenticate_pair_update_peer(chain, identity_.organisation)
             : trust_store_.authenticate_chain(chain, authority_key);
}

wire::Protocol TlsContext::select_protocol(identity::Role peer_role) const {
  using identity::Role;
  const auto is_node = [](Role role) { return role == Role::kServer || role == Role::kDealer; };
  if (peer_role == Role::kPairUpdatePeer) {
    return wire::Protocol::kPairUpdate;
  }
  if (!is_node(identity_.role) || !is_node(peer_role)) {
    return wire::Protocol::kClient;
  }
  return identity_.role == Role::kServer && peer_role == Role::kServer ? wire::Protocol::kPeer
                                                                       : wire::Protocol::kDealer;
}

std::string TlsContext::list_versions(wire::Protocol protocol) const {
  const wire::VersionRange range = versions_.get_range(protocol);
  std::string names;
  for (int version = range.maximum; version >= range.minimum; --version) {
    const std::string name = format_protocol_name(protocol, version);
    names += static_cast<char>(name.size()) + name;
  }
  return names;
}

Result<int> TlsContext::get_protocol_version(const SSL* session, identity::Role peer_role) const {
  const uint8_t* name = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(session, &name, &size);
  const wire::Protocol protocol = select_protocol(peer_role);
  const wire::VersionRange range = versions_.get_range(protocol);
  for (int version = range.minimum; version <= range.maximum; ++version) {
    if (std::string_view(reinterpret_cast<const char*>(name), size) == format_protocol_name(protocol, version)) {
      return version;
    }
  }
  return make_version_error();
}

Error TlsContext::make_version_error() const {
  const auto& [client, peer, dealer] = versions_;
  return make_error(
      ErrorCode::kFailedPrecondition,
      "the peer supports none of the protocol versions {} to {} (clients), {} to {} (servers) or {} to {} "
      "(dealers) that apply to this connection; upgrade the older side",
      client.minimum, client.maximum, peer.minimum, peer.maximum, dealer.minimum, dealer.maximum);
}

Error TlsContext::take_tls_error(int ssl_error) const {
  const int system_error = errno;
  const int reason = ERR_GET_REASON(ERR_peek_error());
  const std::string description = identity::take_openssl_error();
  if (ssl_error == SSL_ERROR_ZERO_RETURN || (ssl_error == SSL_ERROR_SYSCALL && system_error == 0)) {
    return make_error(ErrorCode::kUnavailable, "the peer closed the connection");
  }
  if (ssl_error == SSL_ERROR_SYSCALL) {
    return {ErrorCode::kUnavailable, std::generic_category().message(system_error)};
  }
  if (reason == SSL_R_SSLV3_ALERT_BAD_CERTIFICATE) {
    return make_error(ErrorCode::kPermissionDenied, "the peer rejected the local certificate; its log names the cause");
  }
  if (reason == SSL_R_TLSV1_ALERT_NO_APPLICATION_PROTOCOL || reason == SSL_R_NO_APPLICATION_PROTOCOL) {
    return make_version_error();
  }
  return make_error(ErrorCode::kProtocolViolation, "TLS failure: {}", description);
}

}  // namespace twinfer::transport
