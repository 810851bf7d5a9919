#include "transport/tls_record_writer.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <array>

#include "identity/openssl.h"
#include "transport/aes_gcm_provider.h"

namespace twinfer::transport {
namespace {

constexpr size_t kOutputBufferBytes = 256 << 10;
constexpr size_t kSecretBytes = 32;
constexpr size_t kKeyBytes = 16;
constexpr size_t kNonceBytes = 12;
constexpr size_t kTagBytes = 16;
constexpr size_t kRecordOverheadBytes = SSL3_RT_HEADER_LENGTH + 1 + kTagBytes;
constexpr std::array<uint8_t, 5> kKeyUpdateMessage = {SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_NOT_REQUESTED};

// HKDF-Expand-Label with an empty context.
Buffer expand_label(Buffer& secret, std::string label, size_t byte_count) {
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest = "SHA256";
  std::string prefix = "tls13 ";
  const std::array parameters = {OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
                                 OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
                                 OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
                                 OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
                                 OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
                                 OSSL_PARAM_construct_end()};
  const auto function =
      identity::adopt_pointer(EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr), EVP_KDF_free);
  const auto context = identity::adopt_pointer(EVP_KDF_CTX_new(function.get()), EVP_KDF_CTX_free);
  Buffer output(byte_count);
  TWINFER_CHECK(EVP_KDF_derive(context.get(), output.data(), output.size(), parameters.data()) == 1);
  return output;
}

}  // namespace

TlsRecordWriter::TlsRecordWriter(Buffer traffic_secret, size_t key_update_interval_bytes)
    : traffic_secret_(std::move(traffic_secret)),
      key_update_interval_bytes_(key_update_interval_bytes),
      cipher_(identity::adopt_pointer(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free)),
      output_(std::make_unique_for_overwrite<uint8_t[]>(kOutputBufferBytes)) {
  TWINFER_CHECK(traffic_secret_.size() == kSecretBytes);
  derive_key();
}

void TlsRecordWriter::derive_key() {
  const auto algorithm =
      identity::adopt_pointer(EVP_CIPHER_fetch(nullptr, "AES-128-GCM", load_aes_gcm_provider()), EVP_CIPHER_free);
  const Buffer key = expand_label(traffic_secret_, "key", kKeyBytes);
  TWINFER_CHECK(EVP_EncryptInit_ex2(cipher_.get(), algorithm.get(), key.data(), nullptr, nullptr) == 1);
  initialization_vector_ = expand_label(traffic_secret_, "iv", kNonceBytes);
  sequence_number_ = 0;
  bytes_since_key_update_ = 0;
}

bool TlsRecordWriter::can_append_record() const {
  return kOutputBufferBytes - output_end_ >=
         SSL3_RT_MAX_PLAIN_LENGTH + kKeyUpdateMessage.size() + 2 * kRecordOverheadBytes;
}

size_t TlsRecordWriter::append_record(Bytes head, Bytes tail) {
  TWINFER_CHECK(can_append_record());
  const size_t byte_count = std::min<size_t>(head.size() + tail.size(), SSL3_RT_MAX_PLAIN_LENGTH);
  head = head.first(std::min(head.size(), byte_count));
  encrypt_record(SSL3_RT_APPLICATION_DATA, head, tail.first(byte_count - head.size()));
  bytes_since_key_update_ += byte_count;
  if (bytes_since_key_update_ >= key_update_interval_bytes_) {
    encrypt_record(SSL3_RT_HANDSHAKE, kKeyUpdateMessage, {});
    traffic_secret_ = expand_label(traffic_secret_, "traffic upd", kSecretBytes);
    derive_key();
  }
  return byte_count;
}

void TlsRecordWriter::encrypt_record(uint8_t content_type, Bytes head, Bytes tail) {
  std::array<uint8_t, kNonceBytes> nonce{};
  std::ranges::copy_n(initialization_vector_.begin(), kNonceBytes, nonce.begin());
  for (size_t index = 0; index < sizeof(sequence_number_); ++index) {
    nonce[kNonceBytes - 1 - index] ^= static_cast<uint8_t>(sequence_number_ >> (8 * index));
  }
  ++sequence_number_;
  const size_t length = head.size() + tail.size() + sizeof(content_type) + kTagBytes;
  const std::array<uint8_t, SSL3_RT_HEADER_LENGTH> header = {SSL3_RT_APPLICATION_DATA, TLS1_2_VERSION_MAJOR,
                                                             TLS1_2_VERSION_MINOR, static_cast<uint8_t>(length >> 8),
                                                             static_cast<uint8_t>(length)};

  EVP_CIPHER_CTX* cipher = cipher_.get();
  uint8_t* position = std::ranges::copy(header, output_.get() + output_end_).out;
  int byte_count = 0;
  TWINFER_CHECK(EVP_EncryptInit_ex2(cipher, nullptr, nullptr, nonce.data(), nullptr) == 1 &&
                EVP_EncryptUpdate(cipher, nullptr, &byte_count, header.data(), header.size()) == 1);
  for (const Bytes part : {head, tail, Bytes(&content_type, 1)}) {
    if (!part.empty()) {
      TWINFER_CHECK(EVP_EncryptUpdate(cipher, position, &byte_count, part.data(), static_cast<int>(part.size())) == 1);
      position += byte_count;
    }
  }
  TWINFER_CHECK(EVP_EncryptFinal_ex(cipher, position, &byte_count) == 1 &&
                EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_GET_TAG, kTagBytes, position) == 1);
  output_end_ += header.size() + length;
}

void TlsRecordWriter::consume_output(size_t byte_count) {
  output_begin_ += byte_count;
  if (output_begin_ == output_end_) {
    output_begin_ = output_end_ = 0;
  }
}

}  // namespace twinfer::transport
