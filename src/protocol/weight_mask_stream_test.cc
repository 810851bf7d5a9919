#include "protocol/weight_mask_stream.h"

#include <gtest/gtest.h>

#include "protocol/testing/view_check.h"

namespace twinfer::protocol {
namespace {

TEST(WeightMaskStreamTest, AllBitsOfWideMasksAreIndependent) {
  constexpr size_t kWeightCount = 512;
  const ring::Prg prg(Seed{});
  std::vector<testing::BitRow> rows;
  for (size_t layer_index = 0; layer_index < 2; ++layer_index) {
    for (const size_t first_index : {size_t{0}, kWeightCount}) {
      ring::WideRingArray mask(kWeightCount);
      expand_weight_mask(prg, layer_index, first_index, mask);
      for (unsigned bit = 0; bit < 64; ++bit) {
        std::ranges::transform(mask, std::back_inserter(rows.emplace_back()),
                               [bit](uint64_t word) { return (word >> bit & 1) != 0; });
      }
    }
  }
  EXPECT_EQ(testing::compute_binary_rank(rows), rows.size());
}

}  // namespace
}  // namespace twinfer::protocol
