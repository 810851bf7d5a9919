#include "ring/bit_packing.h"

#include <gtest/gtest.h>

#include "ring/testing/convolution_shapes.h"
#include "ring/testing/targets.h"

namespace twinfer::ring {
namespace {

std::vector<uint8_t> pack_bit_by_bit(const RingArray& values, unsigned bit_count) {
  std::vector<uint8_t> packed(values.size() / 8 * bit_count);
  for (size_t index = 0; index < values.size(); ++index) {
    for (unsigned bit = 0; bit < bit_count; ++bit) {
      const size_t lane_bit = index / 16 * bit_count + bit;
      const size_t word = lane_bit / 32 * 16 + index % 16;
      packed[word * 4 + lane_bit % 32 / 8] |= ((values[index] >> bit) & 1) << (lane_bit % 8);
    }
  }
  return packed;
}

TEST(BitPackingTest, MatchesTheDocumentedLayoutAndDropsHighBits) {
  twinfer::testing::SeededRandom random(1);
  const RingArray values = testing::generate_words(3 * kBlockElementCount, random);
  testing::for_each_target([&] {
    for (unsigned bit_count = 1; bit_count <= 32; ++bit_count) {
      SCOPED_TRACE(bit_count);
      const std::vector<uint8_t> expected = pack_bit_by_bit(values, bit_count);
      std::vector<uint8_t> storage(expected.size() + 1, 0xff);
      const MutableBytes unaligned = std::span(storage).subspan(1);
      pack_bits(values, bit_count, unaligned);
      ASSERT_TRUE(std::ranges::equal(unaligned, expected));

      std::vector<uint32_t> unpacked(values.size(), ~0U);
      unpack_bits(unaligned, bit_count, unpacked);
      for (size_t index = 0; index < values.size(); ++index) {
        ASSERT_EQ(unpacked[index], values[index] % (uint64_t{1} << bit_count));
      }
    }
  });
}

TEST(BitPackingTest, WideWordsArePackedAsTwoNarrowBlocks) {
  twinfer::testing::SeededRandom random(1);
  const auto values = testing::generate_words<uint64_t>(3 * kBlockElementCount, random);
  testing::for_each_target([&] {
    for (unsigned bit_count = 1; bit_count <= 64; ++bit_count) {
      SCOPED_TRACE(bit_count);
      std::vector<uint8_t> expected;
      for (size_t block = 0; block < values.size(); block += kBlockElementCount) {
        for (unsigned shift = 0; shift < bit_count; shift += 32) {
          RingArray halves(kBlockElementCount);
          for (size_t index = 0; index < halves.size(); ++index) {
            halves[index] = static_cast<uint32_t>(values[block + index] >> shift);
          }
          std::ranges::copy(pack_bit_by_bit(halves, std::min(bit_count - shift, 32U)), std::back_inserter(expected));
        }
      }
      std::vector<uint8_t> packed(expected.size(), 0xff);
      pack_bits(values, bit_count, packed);
      ASSERT_EQ(packed, expected);

      std::vector<uint64_t> unpacked(values.size(), ~uint64_t{0});
      unpack_bits(packed, bit_count, unpacked);
      for (size_t index = 0; index < values.size(); ++index) {
        ASSERT_EQ(unpacked[index], values[index] << (64 - bit_count) >> (64 - bit_count));
      }
    }
  });
}

}  // namespace
}  // namespace twinfer::ring
