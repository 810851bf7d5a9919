#include "protocol/gates/block_program.h"

#include <gtest/gtest.h>

#include <random>

#include "ring/elementwise.h"
#include "ring/testing/targets.h"

namespace twinfer::protocol {
namespace {

TEST(BlockProgramTest, ScatterPlanesWritesOnlyTheListedPlanesAndReturnsTheirChecksum) {
  RingArray words(ring::kBlockElementCount);
  std::ranges::generate(words, std::mt19937(1));  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<uint16_t> plane_indexes;
  std::vector<uint32_t> expected(size_t{2} * ring::kBlockElementCount);
  for (unsigned bit = 0; bit < kPlanesPerWord; ++bit) {
    plane_indexes.push_back(2 * (kPlanesPerWord - bit) - 1);
    for (size_t index = 0; index < words.size(); ++index) {
      expected[plane_indexes.back() * kLanesPerPlane + index % kLanesPerPlane] |= (words[index] >> bit & 1)
                                                                                  << index / kLanesPerPlane;
    }
    ring::testing::for_each_target([&] {
      RingArray planes = RingArray::create_zeroed(expected.size());
      const uint64_t checksum =
          scatter_planes(std::span(words).first<ring::kBlockElementCount>(), plane_indexes, view_mutable_bytes(planes));
      EXPECT_TRUE(std::ranges::equal(planes, expected)) << "bit=" << bit;
      EXPECT_EQ(checksum, ring::compute_array_checksum(expected)) << "bit=" << bit;
    });
  }
}

}  // namespace
}  // namespace twinfer::protocol
