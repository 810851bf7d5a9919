#include "ring/prg.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include "base/testing/seeded_random.h"
#include "ring/testing/targets.h"

namespace twinfer::ring {
namespace {

std::vector<uint8_t> encrypt_with_openssl(const Seed& seed, StreamId stream, uint64_t byte_offset, size_t byte_count) {
  std::vector<uint8_t> bytes(byte_count);
  for (size_t offset = 0; offset < byte_count; offset += 16) {
    const uint64_t block_index = (byte_offset + offset) / 16;
    std::memcpy(&bytes[offset], &block_index, 8);
    std::memcpy(&bytes[offset + 8], &stream.gate_index, 4);
    std::memcpy(&bytes[offset + 12], &stream.stream_index, 4);
  }
  EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
  int written_count = 0;
  EXPECT_EQ(EVP_EncryptInit_ex(context, EVP_aes_128_ecb(), nullptr, seed.bytes.data(), nullptr), 1);
  EXPECT_EQ(EVP_EncryptUpdate(context, bytes.data(), &written_count, bytes.data(), bytes.size()), 1);
  EVP_CIPHER_CTX_free(context);
  return bytes;
}

TEST(PrgTest, MatchesOpenSslAtEverySizeAndAcrossCounterCarries) {
  twinfer::testing::SeededRandom random(1);
  testing::for_each_target([&] {
    for (const uint64_t byte_offset : {uint64_t{0}, uint64_t{4032}, (uint64_t{16} << 32) - 128}) {
      for (size_t byte_count = 64; byte_count < 40000; byte_count += byte_count < 1100 ? 64 : 16384) {
        const Seed seed = random.generate_seed();
        const StreamId stream{static_cast<uint32_t>(random.generate_uint64()),
                              static_cast<uint32_t>(random.generate_uint64())};
        // The output is unaligned, between two bytes that must not change.
        std::vector<uint8_t> actual(byte_count + 2);
        Prg(seed).fill_bytes(stream, byte_offset, std::span(actual).subspan(1, byte_count));
        std::vector<uint8_t> expected = encrypt_with_openssl(seed, stream, byte_offset, byte_count);
        expected.insert(expected.begin(), 0);
        expected.push_back(0);
        ASSERT_EQ(actual, expected) << byte_count << " bytes at " << byte_offset;
      }
    }
  });
}

TEST(PrgTest, AddressesWordsInTheSameStreamAsBytes) {
  const Seed seed;
  std::array<uint32_t, 16> words{};
  Prg(seed).fill_words({1, 2}, 32, words);
  EXPECT_EQ(std::memcmp(words.data(), encrypt_with_openssl(seed, {1, 2}, 128, 64).data(), 64), 0);
}

}  // namespace
}  // namespace twinfer::ring
