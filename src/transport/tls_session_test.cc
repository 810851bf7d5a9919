// Inspects the memory that OpenSSL frees.
#include <gtest/gtest.h>
#include <malloc.h>

#include <atomic>

#include "transport/testing/tls_fixture.h"

namespace {

constexpr std::string_view kPlaintext = "a message that stands for a share or a seed";
constexpr size_t kMinRecordBufferBytes = 16 << 10;
std::atomic<size_t> inspected_buffer_count = 0;
std::atomic<size_t> plaintext_buffer_count = 0;

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" void CRYPTO_free(void* block, const char* /*file*/, int /*line*/) {
  if (const size_t byte_count = malloc_usable_size(block); byte_count >= kMinRecordBufferBytes) {
    ++inspected_buffer_count;
    plaintext_buffer_count += memmem(block, byte_count, kPlaintext.data(), kPlaintext.size()) != nullptr ? 1 : 0;
  }
  free(block);
}

namespace twinfer::transport {
namespace {

TEST(TlsSessionTest, WipesTheLastDecryptedRecordWhenItIsFreed) {
  const size_t initial_buffer_count = inspected_buffer_count;
  {
    testing::TlsFixture fixture;
    const auto client = fixture.create_client(fixture.hospital_authority);
    const auto connection = *fixture.connect_and_wait(*client, fixture.get_endpoint());
    bool is_received = false;
    fixture.accepted.at(0)->start_receiving(
        {.max_payload_bytes = kPlaintext.size()},
        {.on_message = [&](Message) { is_received = true; }, .on_closed = [](const Error&) {}});
    connection->send_serialized(
        "", Buffer::copy_from({reinterpret_cast<const uint8_t*>(kPlaintext.data()), kPlaintext.size()}));
    ASSERT_TRUE(fixture.run_until([&] { return is_received; }));
  }
  EXPECT_GT(inspected_buffer_count, initial_buffer_count);
  EXPECT_EQ(plaintext_buffer_count, 0);
}

}  // namespace
}  // namespace twinfer::transport
