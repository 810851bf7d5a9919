// Ownership and PEM encoding of OpenSSL objects.
#pragma once

#include <openssl/x509.h>

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"

namespace twinfer::identity {

using Certificate = std::shared_ptr<X509>;
using CertificateChain = std::vector<Certificate>;  // The subject's certificate comes first.
using PrivateKey = std::shared_ptr<EVP_PKEY>;

template <typename T>
std::unique_ptr<T, void (*)(T*)> adopt_pointer(T* pointer, void (*free_function)(T*)) {
  TWINFER_CHECK(pointer != nullptr);
  return {pointer, free_function};
}

// Fails unless `pem` holds at least one certificate.
Result<CertificateChain> parse_certificates(std::string_view pem);
Result<PrivateKey> parse_private_key(std::string_view pem);
Result<std::shared_ptr<X509_REQ>> parse_request(std::string_view pem);
std::string encode_request(const X509_REQ& request);
std::string encode_certificates(const CertificateChain& chain);
std::string encode_private_key(const PrivateKey& key);

// Applies `parse_pem` to a file. Errors name the file.
template <typename T>
Result<T> load_pem_file(const std::filesystem::path& path, Result<T> (*parse_pem)(std::string_view)) {
  constexpr size_t kMaxPemBytes = 1 << 20;
  TWINFER_ASSIGN_OR_RETURN(const std::string pem, read_file(path, kMaxPemBytes));
  Result<T> parsed = parse_pem(pem);
  return parsed.is_ok() ? std::move(parsed) : add_context(parsed.get_error(), path.string());
}

// A pem_password_cb that replaces OpenSSL's prompt on the terminal.
int refuse_passphrase(char*, int, int, void*);

// By default, OpenSSL trusts a listed CA only if it is self-signed or its root is listed too.
void trust_intermediate_authorities(SSL_CTX* context);

// SSL_free(), which alone would leave the last decrypted record in freed memory.
void wipe_and_free_session(SSL* session);

// Returns the first reason in this thread's OpenSSL error queue, and clears the queue.
std::string take_openssl_error();

}  // namespace twinfer::identity
