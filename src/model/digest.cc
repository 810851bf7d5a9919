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

std::optional<Digest> parse_digest(std::string_view bytes) {
  Digest digest{};
  if (bytes.size() != digest.size()) {
    return std::nullopt;
  }
  std::ranges::copy(bytes, digest.begin());
  return digest;
}

Seed compute_seed(std::initializer_list<Bytes> parts) {
  Digest digest = compute_digest(parts);
  Seed seed;
  std::copy_n(digest.begin(), seed.bytes.size(), seed.bytes.begin());
  explicit_bzero(digest.data(), digest.size());
  return seed;
}

}  // namespace twinfer::model
