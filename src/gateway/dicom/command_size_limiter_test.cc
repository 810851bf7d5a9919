#include "gateway/dicom/command_size_limiter.h"

#include <gtest/gtest.h>

#include "model/digest.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kLimit = CommandSizeLimiter::kMaxCommandBytes;

std::string prefix_length(const std::string& value) {
  return std::string{0, 0, char(value.size() >> 8), char(value.size())} + value;
}
std::string encode_pdu(char type, const std::string& value) { return std::string{type, 0} + prefix_length(value); }
std::string encode_pdv(char flags, size_t size) { return prefix_length(std::string{1, flags} + std::string(size, 4)); }

bool check_in_chunks(const std::string& input, size_t chunk_size) {
  CommandSizeLimiter limiter;
  bool is_valid = true;
  for (size_t offset = 0; offset < input.size(); offset += chunk_size) {
    is_valid = limiter.check_input(model::view_as_bytes(input.substr(offset, chunk_size)));
  }
  return is_valid;
}

TEST(CommandSizeLimiterTest, LimitsOnlyEachCommandHoweverTheInputIsSplit) {
  const std::string message = encode_pdu(4, encode_pdv(1, kLimit) + encode_pdv(3, 0) + encode_pdv(2, 3 * kLimit));
  const std::string valid = encode_pdu(1, std::string(2 * kLimit, 1)) + message + message;
  const std::string oversized = valid + encode_pdu(4, encode_pdv(1, kLimit)) + encode_pdu(4, encode_pdv(3, 1)) + valid;
  const std::string truncated = encode_pdu(4, encode_pdv(2, 9).substr(0, 8)) + valid;
  for (const size_t chunk_size : {1, 5, 6, 7, 1 << 20}) {
    EXPECT_TRUE(check_in_chunks(valid, chunk_size));
    EXPECT_FALSE(check_in_chunks(oversized, chunk_size));
    EXPECT_FALSE(check_in_chunks(truncated, chunk_size));
  }
}

}  // namespace
}  // namespace twinfer::gateway
