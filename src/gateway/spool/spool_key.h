// The secret with which a spool encrypts and authenticates its values, and keys its digests.
#pragma once

#include <filesystem>
#include <optional>

#include "base/result.h"
#include "model/digest.h"

namespace twinfer::gateway {

// Thread-safe.
class SpoolKey {
 public:
  // What seal_value() adds to a plaintext.
  static constexpr size_t kSealOverheadBytes = 28;
  static constexpr size_t kKeyedDigestBytes = 16;

  // The file holds 64 hexadecimal digits.
  static Result<SpoolKey> load_file(const std::filesystem::path& path);
  static Status create_file(const std::filesystem::path& path);

  // AES-256-GCM: a random nonce, the ciphertext and the tag. `table` and `row_key` are authenticated, so the result is
  // valid in no other row.
  std::string seal_value(std::string_view table, std::string_view row_key, std::string_view plaintext) const;
  // Absent if `sealed` is damaged, or belongs to another row or key.
  std::optional<std::string> open_value(std::string_view table, std::string_view row_key,
                                        std::string_view sealed) const;
  // The first 16 bytes of HMAC-SHA-256. Empty for empty `data`.
  static std::string compute_keyed_digest(Bytes key, std::string_view data);
  std::string compute_keyed_digest(std::string_view data) const { return compute_keyed_digest(digest_key_, data); }

 private:
  Buffer encryption_key_;
  Buffer digest_key_;
};

}  // namespace twinfer::gateway
