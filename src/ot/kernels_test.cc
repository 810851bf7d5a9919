#include "ot/kernels.h"

#include <gtest/gtest.h>

#include <map>

#include "base/testing/seeded_random.h"
#include "ot/testing/reference_sender.h"
#include "ring/testing/targets.h"

namespace twinfer::ot {
namespace {

using ring::testing::for_each_target;

// Every other test also passes with a reducible modulus, which would reveal delta.
TEST(KernelsTest, FieldProductsHaveTheKnownAnswers) {
  constexpr Block kHighest{0, uint64_t{1} << 63};
  EXPECT_EQ(kHighest.multiply_by_x(), (Block{0x87, 0}));
  for_each_target([&] {
    EXPECT_EQ(multiply_blocks(kHighest, {2, 0}), (Block{0x87, 0}));
    EXPECT_EQ(multiply_blocks(kHighest, kHighest), (Block{0x1067, 0xc000000000000000}));
  });
}

// x^(2^64) != x and x^(2^128) = x leave only a factor of degree 128.
TEST(KernelsTest, TheModulusIsIrreducible) {
  constexpr Block kX{2, 0};
  Block power = kX;
  for (size_t exponent = 1; exponent <= kBlockBits; ++exponent) {
    power = multiply_blocks(power, power);
    EXPECT_EQ(power == kX, exponent == kBlockBits);
  }
}

TEST(KernelsTest, SumsOfProductsEqualBitwiseProducts) {
  twinfer::testing::SeededRandom random(1);
  for (size_t size = 1; size < 20; ++size) {
    BlockArray left(size);
    BlockArray right(size);
    random.fill_bytes(get_array_bytes(left));
    random.fill_bytes(get_array_bytes(right));
    Block expected{};
    for (size_t index = 0; index < size; ++index) {
      expected ^= testing::multiply_bitwise(left[index], right[index]);
    }
    for_each_target([&] { EXPECT_EQ(get_kernels().sum_products(left, right), expected); });
  }
}

TEST(KernelsTest, KeyStreamsAreAes128InCounterMode) {
  // FIPS 197, appendix C.1.
  constexpr KeyStream kStream{{0x0706050403020100, 0x0f0e0d0c0b0a0908}, {0x7766554433221100, 0xffeeddccbbaa9988}};
  for_each_target([&] {
    for (const size_t size : {1, 7, 32, 77}) {
      std::vector<Block> blocks(size);
      get_kernels().generate_blocks(kStream, blocks);
      EXPECT_EQ(blocks[0], (Block{0x30047b6ad8e0c469, 0x5ac5b47080b7cdd8}));
      for (size_t index = 0; index < size; ++index) {
        EXPECT_EQ(blocks[index],
                  testing::encrypt_block(kStream.key, {kStream.first_counter.low + index, kStream.first_counter.high}));
      }
    }
  });
}

// One group of small trees.
struct SmallGroup {
  static constexpr size_t kDepth = 7;
  static constexpr KeyStream kMatrix{{7, 8}, {9, 10}};
  using Levels = std::array<Block, kDepth * kTreesPerGroup>;

  // Level 0 of `corrections` is the root offsets.
  CheckSums expand_trees(const Block* delta, const Levels& cots, Levels& corrections) {
    const TreeBlocks keys = {Block{1, 0}, Block{2, 0}, Block{3, 0}, Block{4, 0}};
    std::vector<Block> step_sums(leaves.size());
    std::vector<Block> syndromes(get_syndrome_count(kDepth) * kTreesPerGroup);
    std::vector<Block> choices(syndromes.size());
    const TreeGroup trees{.depth = kDepth,
                          .delta = delta,
                          .keys = keys.data(),
                          .root_offsets = corrections.data(),
                          .cots = cots.data(),
                          .corrections = &corrections[kTreesPerGroup],
                          .leaves = leaves.data(),
                          .step_sums = step_sums.data(),
                          .syndromes = syndromes.data(),
                          .syndrome_choices = choices.data()};
    get_kernels().expand_group(trees, {log_dimension, kMatrix, table.data(), prefetch_level}, nullptr);
    return get_kernels().sum_syndromes(syndromes, delta == nullptr ? choices.data() : nullptr, {5, 6});
  }

  size_t log_dimension = 8;
  std::optional<PrefetchLevel> prefetch_level;
  std::vector<Block> table = std::vector<Block>(kTreesPerGroup << log_dimension);
  std::vector<Block> leaves = std::vector<Block>(kTreesPerGroup << kDepth);
};

// Taps that missed a part of the table would weaken the LPN instance, and leave every OT valid.
TEST(KernelsTest, RowsHaveTheReferenceTapsInEveryPublishedDimension) {
  constexpr Block kDelta{1, 0};
  SmallGroup::Levels corrections{};
  SmallGroup zero_group;
  zero_group.expand_trees(&kDelta, {}, corrections);
  for (const Parameters& parameters : list_published_parameters()) {
    SmallGroup group{.log_dimension = parameters.log_dimension};
    std::vector<Block> expected = zero_group.leaves;
    for (size_t index = 0; index < expected.size(); ++index) {
      for (const size_t tap : testing::derive_taps(SmallGroup::kMatrix, index / kTreesPerGroup, group.log_dimension)) {
        const size_t entry_index = tap * kTreesPerGroup + index % kTreesPerGroup;
        group.table[entry_index] = testing::encrypt_block({}, {entry_index, 0});
        expected[index] ^= group.table[entry_index];
      }
    }
    for_each_target([&] {
      for (const PrefetchLevel level : {PrefetchLevel::kL1, PrefetchLevel::kL2}) {
        group.prefetch_level = level;
        group.expand_trees(&kDelta, {}, corrections);
        EXPECT_TRUE(group.leaves == expected) << parameters.name;
      }
    });
  }
}

// The check must hold the sender to one tree, whatever the punctured position is. Each trial changes some corrections
// of one tree, and tries every position.
TEST(KernelsTest, PositionsThatPassWithOneAnswerHaveEqualOutputs) {
  twinfer::testing::SeededRandom random(1);
  for_each_target([&] {
    size_t lane = 0;
    for (const size_t wrong_levels : {0, 2, 4, 8, 16, 32, 64, 66, 96, 126}) {
      lane = (lane + 1) % kTreesPerGroup;
      Block delta;
      SmallGroup::Levels cots;
      SmallGroup::Levels corrections;
      for (const MutableBytes bytes :
           {get_mutable_bytes(delta), get_mutable_bytes(cots), get_mutable_bytes(corrections)}) {
        random.fill_bytes(bytes);
      }
      delta.low |= 1;
      for (Block& cot : cots) {
        cot.low &= ~uint64_t{1};
      }
      SmallGroup group;
      group.expand_trees(&delta, cots, corrections);
      for (size_t level = 0; level < SmallGroup::kDepth; ++level) {
        corrections[level * kTreesPerGroup + lane].high ^= (wrong_levels >> level) & 1;
      }

      std::map<std::pair<uint64_t, uint64_t>, std::vector<Block>> outputs_by_answer;
      for (size_t choices = 0; choices < 1U << SmallGroup::kDepth; ++choices) {
        SmallGroup::Levels receiver_cots = cots;
        for (size_t level = 0; level < SmallGroup::kDepth; ++level) {
          receiver_cots[level * kTreesPerGroup + lane] ^= delta.multiply_by_bit((choices >> level) & 1);
        }
        const CheckSums sums = group.expand_trees(nullptr, receiver_cots, corrections);
        for (Block& leaf : group.leaves) {
          leaf ^= delta.multiply_by_bit(leaf.get_bit(0));
        }
        const Block answer = sums.cot_sum ^ multiply_blocks(sums.choice_sum, delta);
        ASSERT_TRUE(outputs_by_answer.try_emplace({answer.low, answer.high}, group.leaves).first->second ==
                    group.leaves);
      }
      // After a wrong correction, the answer depends on each bit of the last level's punctured parent.
      EXPECT_EQ(outputs_by_answer.size(), wrong_levels == 0 ? 1 : 1U << (SmallGroup::kDepth - 1));
    }
  });
}

}  // namespace
}  // namespace twinfer::ot
