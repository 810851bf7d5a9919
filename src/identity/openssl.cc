#include "identity/openssl.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>

#include <system_error>

namespace twinfer::identity {
namespace {

auto open_text(std::string_view text) {
  return adopt_pointer(BIO_new_mem_buf(text.empty() ? "" : text.data(), static_cast<int>(text.size())), BIO_free_all);
}

std::string get_written_text(BIO* output) {
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(output, &data);
  return {data, size};
}

}  // namespace

Result<CertificateChain> parse_certificates(std::string_view pem) {
  const auto input = open_text(pem);
  CertificateChain chain;
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, refuse_passphrase, nullptr)) {
    chain.emplace_back(certificate, X509_free);
  }
  const bool is_at_end = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  const std::string reason = take_openssl_error();
  if (chain.empty() || !is_at_end) {
    return make_error(ErrorCode::kInvalidArgument, "expected PEM certificates ({})", reason);
  }
  return chain;
}

Result<PrivateKey> parse_private_key(std::string_view pem) {
  EVP_PKEY* key = PEM_read_bio_PrivateKey(open_text(pem).get(), nullptr, refuse_passphrase, nullptr);
  if (key == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "expected an unencrypted PEM private key ({})",
                      take_openssl_error());
  }
  return PrivateKey(key, EVP_PKEY_free);
}

Result<std::shared_ptr<X509_REQ>> parse_request(std::string_view pem) {
  X509_REQ* request = PEM_read_bio_X509_REQ(open_text(pem).get(), nullptr, refuse_passphrase, nullptr);
  if (request == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "expected a PEM certificate request ({})", take_openssl_error());
  }
  return std::shared_ptr<X509_REQ>(request, X509_REQ_free);
}

std::string encode_request(const X509_REQ& request) {
  const auto output = adopt_pointer(BIO_new(BIO_s_mem()), BIO_free_all);
  TWINFER_CHECK(PEM_write_bio_X509_REQ(output.get(), &request) == 1);
  return get_written_text(output.get());
}

std::string encode_certificates(const CertificateChain& chain) {
  const auto output = adopt_pointer(BIO_new(BIO_s_mem()), BIO_free_all);
  for (const Certificate& certificate : chain) {
    TWINFER_CHECK(PEM_write_bio_X509(output.get(), certificate.get()) == 1);
  }
  return get_written_text(output.get());
}

std::string encode_private_key(const PrivateKey& key) {
  const auto output = adopt_pointer(BIO_new(BIO_s_mem()), BIO_free_all);
  TWINFER_CHECK(PEM_write_bio_PrivateKey(output.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) == 1);
  return get_written_text(output.get());
}

int refuse_passphrase(char*, int, int, void*) { return -1; }

void trust_intermediate_authorities(SSL_CTX* context) {
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_PARTIAL_CHAIN);
}

void wipe_and_free_session(SSL* session) {
  SSL_set_options(session, SSL_OP_CLEANSE_PLAINTEXT);  // Set earlier, it would also wipe each record after its read.
  SSL_free(session);
}

std::string take_openssl_error() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) {
    return std::generic_category().message(ERR_GET_REASON(code));
  }
  const char* reason = ERR_reason_error_string(code);
  return reason == nullptr ? "unknown OpenSSL error" : reason;
}

}  // namespace twinfer::identity
