#include <openssl/ssl.h>

#include "identity/openssl.h"
#include "transport/http_listener.h"

namespace twinfer::transport {

void disable_session_resumption(SSL_CTX* context) {
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  SSL_CTX_set_num_tickets(context, 0);
}

bool has_peer_chain_expired(const SSL* session) {
  const STACK_OF(X509)* chain = SSL_get0_verified_chain(session);
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    if (X509_cmp_current_time(X509_get0_notAfter(sk_X509_value(chain, index))) <= 0) {
      return true;
    }
  }
  return false;
}

Result<std::shared_ptr<SSL_CTX>> load_https_context(const std::optional<identity::CredentialFiles>& credentials,
                                                    const std::filesystem::path& client_ca_certificate) {
  if (!credentials) {
    return std::shared_ptr<SSL_CTX>();
  }
  std::shared_ptr<SSL_CTX> owner = identity::adopt_pointer(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX* context = owner.get();
  TWINFER_CHECK(SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION) == 1);
  SSL_CTX_set_options(context, SSL_OP_CLEANSE_PLAINTEXT);  // Asio frees a session's buffers between records.
  SSL_CTX_set_default_passwd_cb(context, identity::refuse_passphrase);
  const auto make_load_error = [](const char* keys) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load {}: {}", keys, identity::take_openssl_error());
  };
  if (SSL_CTX_use_certificate_chain_file(context, credentials->certificate.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context, credentials->private_key.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return make_load_error("http.certificate and http.private_key");
  }
  if (!client_ca_certificate.empty()) {
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
    identity::trust_intermediate_authorities(context);
    disable_session_resumption(context);
    if (SSL_CTX_load_verify_file(context, client_ca_certificate.c_str()) != 1) {
      return make_load_error("http.client_ca_certificate");
    }
  }
  return owner;
}

}  // namespace twinfer::transport
