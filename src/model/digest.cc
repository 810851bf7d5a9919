#include "model/digest.h"

#include <openssl/evp.h>

#include "identity/openssl.h"

namespace twinfer::model {

Digest compute_digest(std::span<const Bytes> parts) {
  const auto context = identity::adopt_pointer(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  TWINFER_CHECK(EVP_DigestInit_ex(context.get(), EVP_sha256(), nullptr) == 1);
  for (const Bytes part : parts) {
    TWINFER_CHECK(EVP_DigestUpdate(context.get(), part.data(), part.size()) == 1);
  }
  Digest digest;
  TWINFER_CHECK(EVP_DigestFinal_ex(context.get(), digest.data(), nullptr) == 1);
  return digest;
}

}  // namespace twinfer::model
