#include "ring/elementwise.h"

#include <gtest/gtest.h>

#include <numeric>

#include "ring/testing/convolution_shapes.h"
#include "ring/testing/targets.h"
#include "ring/word.h"

namespace twinfer::ring {
namespace {

template <typename Word>
class ElementwiseTest : public ::testing::Test {};
using Words = ::testing::Types<uint32_t, uint64_t>;
TYPED_TEST_SUITE(ElementwiseTest, Words);

TYPED_TEST(ElementwiseTest, MatchesScalarArithmetic) {
  twinfer::testing::SeededRandom random(1);
  const auto values = testing::generate_words<TypeParam>(37, random);
  const auto initial_sums = testing::generate_words<TypeParam>(values.size(), random);
  const auto multiplier = static_cast<TypeParam>(random.generate_uint64());
  testing::for_each_target([&] {
    for (unsigned ring_bits = 1; ring_bits <= kWordBits<TypeParam>; ++ring_bits) {
      auto sums = SecretArray<TypeParam>::copy_from(initial_sums);
      multiply_add(values, multiplier, sums);
      subtract_in_ring(values, ring_bits, sums);
      const unsigned unused_bits = kWordBits<TypeParam> - ring_bits;
      for (size_t index = 0; index < values.size(); ++index) {
        const TypeParam expected = initial_sums[index] + (multiplier - 1) * values[index];
        ASSERT_EQ(sums[index], expected << unused_bits >> unused_bits) << ring_bits << " bits, index " << index;
      }
    }
  });
}

TYPED_TEST(ElementwiseTest, ChecksumIsTheSumAtEachLengthAndAlignment) {
  twinfer::testing::SeededRandom random(1);
  const auto values = testing::generate_words<TypeParam>(100, random);
  testing::for_each_target([&] {
    for (size_t offset = 0; offset < values.size(); ++offset) {
      const auto part = std::span(values).subspan(offset);
      ASSERT_EQ(compute_checksum(part), std::accumulate(part.begin(), part.end(), uint64_t{0})) << offset;
      const auto bytes = std::as_bytes(std::span(values)).subspan(offset);
      uint64_t expected = 0;
      for (size_t index = 0; index < bytes.size(); ++index) {
        expected += std::to_integer<uint64_t>(bytes[index]) << (index % 8 * 8);
      }
      ASSERT_EQ(compute_byte_checksum(bytes), expected) << offset;
    }
  });
}

TYPED_TEST(ElementwiseTest, EachFlippedBitChangesTheChecksum) {
  twinfer::testing::SeededRandom random(1);
  auto values = testing::generate_words<TypeParam>(37, random);
  const uint64_t checksum = compute_checksum(values);
  for (TypeParam& value : values) {
    for (unsigned bit = 0; bit < kWordBits<TypeParam>; ++bit) {
      value ^= TypeParam{1} << bit;
      ASSERT_NE(compute_checksum(values), checksum);
      value ^= TypeParam{1} << bit;
    }
  }
}

}  // namespace
}  // namespace twinfer::ring
