// Identifiers, each with its own type.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/random.h"
#include "base/result.h"

namespace twinfer {

// 128 bits, random or a truncated hash.
template <typename Tag>
struct Id {
  std::array<uint8_t, 16> bytes{};

  static Id generate(RandomSource& random) {
    Id id;
    random.fill_bytes(id.bytes);
    return id;
  }
  // From a protobuf `bytes` field.
  static Result<Id> parse_bytes(std::string_view data) {
    Id id;
    if (data.size() != id.bytes.size()) {
      return make_error(ErrorCode::kInvalidArgument, "identifier has {} bytes, expected 16", data.size());
    }
    std::copy(data.begin(), data.end(), id.bytes.begin());
    return id;
  }
  static Result<Id> parse_hex(std::string_view text) {
    Id id;
    bool is_valid = text.size() == 2 * id.bytes.size();
    for (size_t index = 0; is_valid && index < id.bytes.size(); ++index) {
      const char* digits = text.data() + 2 * index;
      is_valid = std::from_chars(digits, digits + 2, id.bytes[index], 16).ptr == digits + 2;
    }
    if (!is_valid) {
      return make_error(ErrorCode::kInvalidArgument, "identifier '{}' is not 32 hexadecimal digits", text);
    }
    return id;
  }
  std::string to_bytes() const { return {bytes.begin(), bytes.end()}; }
  std::string to_hex() const { return fmt::format("{:02x}", fmt::join(bytes, "")); }

  auto operator<=>(const Id&) const = default;
};

using RequestId = Id<struct RequestTag>;
using AttemptId = Id<struct AttemptTag>;
using SessionId = Id<struct SessionTag>;
using BundleId = Id<struct BundleTag>;
using WeightMaskId = Id<struct WeightMaskTag>;
using ModelVersionId = Id<struct ModelVersionTag>;

// The leader numbers the batches of a session consecutively.
enum class BatchId : uint64_t {};

enum class Party : uint8_t { kLeader = 0, kFollower = 1 };

constexpr size_t get_party_index(Party party) { return static_cast<size_t>(party); }
constexpr Party get_partner(Party party) { return party == Party::kLeader ? Party::kFollower : Party::kLeader; }

}  // namespace twinfer
