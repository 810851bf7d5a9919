// Compares the provider with OpenSSL's own AES-128-GCM.
#include "transport/aes_gcm_provider.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <optional>
#include <vector>

#include "base/random.h"
#include "identity/openssl.h"

namespace twinfer::transport {
namespace {

using ByteVector = std::vector<uint8_t>;

constexpr int kTagBytes = 16;
constexpr const char* kDefaultQuery = "provider=default";

ByteVector generate_bytes(size_t byte_count) {
  ByteVector bytes(byte_count);
  get_system_random().fill_bytes(bytes);
  return bytes;
}

class AesGcmProviderTest : public ::testing::Test {
 protected:
  void SetUp() override {
    const auto cipher = identity::adopt_pointer(EVP_CIPHER_fetch(nullptr, "id-aes128-GCM", query_), EVP_CIPHER_free);
    const std::string_view provider_name = OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher.get()));
    if (!__builtin_cpu_supports("avx512vbmi2") || !__builtin_cpu_supports("vpclmulqdq")) {
      GTEST_SKIP() << "this CPU has no AVX-512 with VAES";
    }
    ASSERT_EQ(provider_name, "twinfer");
  }

  // Works in place and in the order of OpenSSL's TLS 1.3 records. A ciphertext ends with its tag.
  std::optional<ByteVector> apply_cipher(const char* query, bool is_encrypting, ByteVector text) const {
    const auto cipher = identity::adopt_pointer(EVP_CIPHER_fetch(nullptr, "id-aes128-GCM", query), EVP_CIPHER_free);
    const auto owner = identity::adopt_pointer(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
    EVP_CIPHER_CTX* context = owner.get();
    const int text_size = static_cast<int>(text.size()) - (is_encrypting ? 0 : kTagBytes);
    text.resize(text_size + kTagBytes);
    uint8_t* tag = &text[text_size];
    int size = 0;
    const bool is_ok =
        EVP_CipherInit_ex(context, cipher.get(), nullptr, key_.data(), nullptr, is_encrypting) == 1 &&
        EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce_.data(), is_encrypting) == 1 &&
        (is_encrypting || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1) &&
        EVP_CipherUpdate(context, nullptr, &size, header_.data(), static_cast<int>(header_.size())) == 1 &&
        EVP_CipherUpdate(context, text.data(), &size, text.data(), text_size) == 1 &&
        EVP_CipherFinal_ex(context, tag, &size) == 1 &&
        (!is_encrypting || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
    text.resize(text_size + (is_encrypting ? kTagBytes : 0));
    return is_ok ? std::optional(text) : std::nullopt;
  }

  const char* query_ = load_aes_gcm_provider();
  ByteVector key_ = generate_bytes(16);
  ByteVector nonce_ = generate_bytes(12);
  ByteVector header_ = generate_bytes(5);
};

TEST_F(AesGcmProviderTest, EqualsTheDefaultProvider) {
  for (size_t size = 1; size <= 16'640; size += size < 1100 ? 1 : 61) {
    const ByteVector plaintext = generate_bytes(size);
    const ByteVector expected = apply_cipher(kDefaultQuery, true, plaintext).value_or(ByteVector(kTagBytes));
    ASSERT_EQ(apply_cipher(query_, true, plaintext), expected) << "size " << size;
    ASSERT_EQ(apply_cipher(query_, false, expected), plaintext) << "size " << size;
  }
}

// The gateway's TLS 1.2 fetches the cipher without a query, and this provider cannot process its records.
TEST_F(AesGcmProviderTest, IsNotSelectedWithoutItsQuery) {
  const auto cipher = identity::adopt_pointer(EVP_CIPHER_fetch(nullptr, "id-aes128-GCM", nullptr), EVP_CIPHER_free);
  EXPECT_STREQ(OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher.get())), "default");
}

TEST_F(AesGcmProviderTest, EncryptsNoSecondMessageUntilANonceIsSet) {
  const auto cipher = identity::adopt_pointer(EVP_CIPHER_fetch(nullptr, "id-aes128-GCM", query_), EVP_CIPHER_free);
  const auto context = identity::adopt_pointer(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  ByteVector text = generate_bytes(32);
  int size = 0;
  const auto add_header = [&] {
    return EVP_EncryptUpdate(context.get(), nullptr, &size, header_.data(), static_cast<int>(header_.size())) == 1;
  };
  const auto add_text = [&] {
    return EVP_EncryptUpdate(context.get(), text.data(), &size, text.data(), static_cast<int>(text.size())) == 1;
  };
  ASSERT_EQ(EVP_EncryptInit_ex2(context.get(), cipher.get(), key_.data(), nonce_.data(), nullptr), 1);
  ASSERT_TRUE(add_header() && add_text() && EVP_EncryptFinal_ex(context.get(), text.data(), &size) == 1);
  EXPECT_FALSE(add_header() || add_text());
  ASSERT_EQ(EVP_EncryptInit_ex2(context.get(), nullptr, key_.data(), nullptr, nullptr), 1);
  EXPECT_FALSE(add_header() || add_text());
  ASSERT_EQ(EVP_EncryptInit_ex2(context.get(), nullptr, nullptr, generate_bytes(12).data(), nullptr), 1);
  EXPECT_TRUE(add_header() && add_text());
}

TEST_F(AesGcmProviderTest, RejectsAnyChangedByte) {
  ByteVector ciphertext = apply_cipher(kDefaultQuery, true, generate_bytes(300)).value_or(ByteVector(kTagBytes));
  for (ByteVector* bytes : {&ciphertext, &header_, &nonce_, &key_}) {
    for (uint8_t& byte : *bytes) {
      byte ^= 1;
      EXPECT_EQ(apply_cipher(query_, false, ciphertext), std::nullopt);
      byte ^= 1;
    }
  }
  EXPECT_NE(apply_cipher(query_, false, ciphertext), std::nullopt);
}

}  // namespace
}  // namespace twinfer::transport
