#include "gateway/core/request_body.h"

#include <gtest/gtest.h>

#include "base/buffer_cache.h"

namespace twinfer::gateway {
namespace {

TEST(RequestBodyTest, KeepsItsContentsWhateverTheExpectedSize) {
  for (const size_t expected_byte_count : {0, 1, 4'999'999, 5'000'000, 100'000'000}) {
    ResourceQuota quota(10'000'000);
    RequestBody body(quota, {Priority::kBackfill}, expected_byte_count);
    std::string expected;
    for (char value = 0; value < 100; ++value) {
      const std::string chunk(50'000, value);
      expected += chunk;
      EXPECT_TRUE(body.append_data(chunk));
    }
    EXPECT_FALSE(body.append_data("x"));
    EXPECT_TRUE(body.get_contents() == expected) << expected_byte_count;
    body.release_contents();
    EXPECT_TRUE(quota.try_reserve({Priority::kBackfill}, 5'000'000));
    EXPECT_TRUE(body.get_contents().empty());
  }
}

TEST(RequestBodyTest, EmptyContentsHaveANonNullPointer) {
  const RequestBody body;
  EXPECT_NE(body.get_contents().data(), nullptr);
}

TEST(RequestBodyTest, AllocatesFromTheBufferCacheInProportionToTheReceivedData) {
  ResourceQuota quota(size_t{1} << 30);
  const size_t initial_bytes = get_buffer_cache().get_usage().allocated_bytes;
  RequestBody body(quota, {}, size_t{128} << 20);
  const std::string chunk(size_t{1} << 20, 'x');
  for (int index = 0; index < 4; ++index) {
    ASSERT_TRUE(body.append_data(chunk));
    const size_t buffered_bytes = body.get_contents().size();
    const size_t allocated_bytes = get_buffer_cache().get_usage().allocated_bytes - initial_bytes;
    EXPECT_GE(allocated_bytes, buffered_bytes);
    EXPECT_LE(allocated_bytes, 8 * buffered_bytes);
  }
}

}  // namespace
}  // namespace twinfer::gateway
