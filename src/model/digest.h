#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <span>
#include <string_view>

#include "base/buffer.h"
#include "base/random.h"

namespace twinfer::model {

using Digest = std::array<uint8_t, 32>;

// SHA-256 of the concatenation of `parts`.
Digest compute_digest(std::span<const Bytes> parts);
inline Digest compute_digest(std::initializer_list<Bytes> parts) {
  return compute_digest(std::span(parts.begin(), parts.size()));
}

// Empty unless `bytes` has the size of a digest.
std::optional<Digest> parse_digest(std::string_view bytes);

// The first 128 bits of that digest, as a PRG key.
Seed compute_seed(std::initializer_list<Bytes> parts);

inline Bytes view_as_bytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}
inline std::string_view view_as_text(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace twinfer::model
