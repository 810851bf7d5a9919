// Ownership and PEM encoding of OpenSSL objects.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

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
std::string encode_certificates(const CertificateChain& chain);
std::string encode_private_key(const PrivateKey& key);

// Returns the first reason in this thread's OpenSSL error queue, and clears the queue.
std::string take_openssl_error();

}  // namespace twinfer::identity
