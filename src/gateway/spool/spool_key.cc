#include "gateway/spool/spool_key.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include "base/file.h"

namespace twinfer::gateway {
namespace {

using model::view_as_bytes;

constexpr size_t kKeyBytes = 32;
constexpr size_t kNonceBytes = 12;
constexpr size_t kTagBytes = 16;
static_assert(kNonceBytes + kTagBytes == SpoolKey::kSealOverheadBytes);
constexpr size_t kMaxFileBytes = 4096;

Buffer compute_hmac(Bytes key, std::string_view data) {
  Buffer digest(kKeyBytes);
  TWINFER_CHECK(HMAC(EVP_sha256(), key.data(), int(key.size()), view_as_bytes(data).data(), data.size(), digest.data(),
                     nullptr) != nullptr);
  return digest;
}

// Writes `tag` when encrypting. When decrypting, returns whether `tag` matches.
bool run_cipher(bool is_encrypting, Bytes key, const uint8_t* nonce, const std::string& associated_data, Bytes input,
                uint8_t* output, uint8_t* tag) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* context = owner.get();
  int length = 0;
  TWINFER_CHECK(EVP_CipherInit_ex(context, EVP_aes_256_gcm(), nullptr, key.data(), nonce, is_encrypting) == 1);
  TWINFER_CHECK(EVP_CipherUpdate(context, nullptr, &length, view_as_bytes(associated_data).data(),
                                 int(associated_data.size())) == 1);
  TWINFER_CHECK(input.empty() || EVP_CipherUpdate(context, output, &length, input.data(), int(input.size())) == 1);
  TWINFER_CHECK(is_encrypting || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_SET_TAG, kTagBytes, tag) == 1);
  return EVP_CipherFinal_ex(context, output + input.size(), &length) == 1 &&
         (!is_encrypting || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, kTagBytes, tag) == 1);
}

}  // namespace

Result<SpoolKey> SpoolKey::load_file(const std::filesystem::path& path) {
  TWINFER_ASSIGN_OR_RETURN(std::string text, read_file(path, kMaxFileBytes));
  absl::StripAsciiWhitespace(&text);
  if (text.size() != 2 * kKeyBytes || !std::ranges::all_of(text, absl::ascii_isxdigit)) {
    return make_error(ErrorCode::kInvalidArgument, "{} must hold {} hexadecimal digits, as from `openssl rand -hex {}`",
                      path.string(), 2 * kKeyBytes, kKeyBytes);
  }
  const std::string secret = absl::HexStringToBytes(text);
  SpoolKey key;
  key.encryption_key_ = compute_hmac(view_as_bytes(secret), "twinfer spool encryption");
  key.digest_key_ = compute_hmac(view_as_bytes(secret), "twinfer spool digests");
  return key;
}

Status SpoolKey::create_file(const std::filesystem::path& path) {
  Buffer secret(kKeyBytes);
  get_system_random().fill_bytes(secret);
  return write_file_durably(path, absl::BytesToHexString(std::string(model::view_as_text(secret))) + "\n");
}

std::string SpoolKey::seal_value(std::string_view table, std::string_view row_key, std::string_view plaintext) const {
  std::string sealed(kNonceBytes + plaintext.size() + kTagBytes, '\0');
  auto* nonce = reinterpret_cast<uint8_t*>(sealed.data());
  get_system_random().fill_bytes({nonce, kNonceBytes});
  TWINFER_CHECK(run_cipher(true, encryption_key_, nonce, fmt::format("{}:{}", table, row_key), view_as_bytes(plaintext),
                           nonce + kNonceBytes, nonce + kNonceBytes + plaintext.size()));
  return sealed;
}

std::optional<std::string> SpoolKey::open_value(std::string_view table, std::string_view row_key,
                                                std::string_view sealed) const {
  if (sealed.size() < kNonceBytes + kTagBytes) {
    return std::nullopt;
  }
  const Bytes bytes = view_as_bytes(sealed);
  std::string plaintext(sealed.size() - kNonceBytes - kTagBytes, '\0');
  std::array<uint8_t, kTagBytes> tag{};
  std::ranges::copy(bytes.last(kTagBytes), tag.begin());
  if (!run_cipher(false, encryption_key_, bytes.data(), fmt::format("{}:{}", table, row_key),
                  bytes.subspan(kNonceBytes, plaintext.size()), reinterpret_cast<uint8_t*>(plaintext.data()),
                  tag.data())) {
    return std::nullopt;
  }
  return plaintext;
}

std::string SpoolKey::compute_keyed_digest(Bytes key, std::string_view data) {
  return data.empty() ? "" : std::string(model::view_as_text(compute_hmac(key, data)).substr(0, kKeyedDigestBytes));
}

}  // namespace twinfer::gateway
