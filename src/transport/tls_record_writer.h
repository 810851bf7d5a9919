// Encrypts the outgoing records of a TLS 1.3 connection (RFC 8446, sections 5.2, 5.3, 7.2 and 7.3, with
// TLS_AES_128_GCM_SHA256) from a message straight into the output buffer. SSL_write() would copy each byte twice.
// OpenSSL does the handshake and parses everything that arrives. See journal/tls-copies.md.
#pragma once

#include <openssl/evp.h>

#include <memory>

#include "base/buffer.h"

namespace twinfer::transport {

class TlsRecordWriter {
 public:
  // No other record under `traffic_secret` may ever be sent, since it would repeat a nonce. The key is replaced once it
  // has encrypted `key_update_interval_bytes`.
  TlsRecordWriter(Buffer traffic_secret, size_t key_update_interval_bytes);

  bool can_append_record() const;
  // Appends one record with the first bytes of `head` followed by `tail`, and returns their count.
  size_t append_record(Bytes head, Bytes tail);

  Bytes get_output() const { return {output_.get() + output_begin_, output_end_ - output_begin_}; }
  void consume_output(size_t byte_count);

 private:
  void derive_key();
  void encrypt_record(uint8_t content_type, Bytes head, Bytes tail);

  Buffer traffic_secret_;
  size_t key_update_interval_bytes_;
  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> cipher_;
  Buffer initialization_vector_;
  uint64_t sequence_number_ = 0;
  size_t bytes_since_key_update_ = 0;

  std::unique_ptr<uint8_t[]> output_;  // Uninitialized, so that only its used part is resident.
  size_t output_begin_ = 0;
  size_t output_end_ = 0;
};

}  // namespace twinfer::transport
