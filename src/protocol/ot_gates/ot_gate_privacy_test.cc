// What one side receives is uniform, given its own OT outputs and both input shares. Exact results do not show that:
// every mutant here is exact.
#include <gmock/gmock.h>

#include "base/testing/failed_check.h"
#include "protocol/ot_gates/carry_planner.h"
#include "protocol/ot_gates/catalog.h"
#include "protocol/ot_gates/descriptions.h"
#include "protocol/ot_gates/formula.h"
#include "protocol/tensor_store.h"
#include "protocol/testing/gate_runner.h"
#include "protocol/testing/view_check.h"

namespace twinfer::protocol::testing {
namespace {

using ::testing::HasSubstr;

// The parameter is the observer.
class OtGatePrivacyTest : public ::testing::TestWithParam<Side> {
 protected:
  static constexpr RequantizeWidths kMutatedWidths{28, 12, 10, 28, RangeCheck::kUpper};

  // The mutant must be exact, and the check of the view must fail.
  void expect_detection(const OtMutation& mutate) {
    std::vector<int64_t> inputs(512);
    std::vector<uint64_t> expected;
    for (int64_t& x : inputs) {
      x = static_cast<int64_t>(generator_() % (1 << 24)) - (1 << 22);
      expected.push_back(std::clamp<int64_t>(x >> kMutatedWidths.shift, 0, 1 << kMutatedWidths.activation_bits));
    }
    EXPECT_TRUE(evaluate_ot_gate(*gate_, {inputs}, 28, 28, generator_, mutate) == expected);
    EXPECT_FALSE(ViewCheck(*gate_, GetParam(), mutate).has_own_masks_for_all_seeds());
  }

  static void expect_uniform_views(std::span<const std::shared_ptr<const OtGate>> gates) {
    for (size_t index = 0; index < gates.size(); ++index) {
      const ViewCheck check(*gates[index], GetParam());
      EXPECT_TRUE(check.has_own_masks_for_all_seeds()) << "gate " << index;
      for (uint64_t seed = 0; seed < 8; ++seed) {
        EXPECT_TRUE(check.has_full_rank(seed)) << "gate " << index << ", seed " << seed;
      }
    }
  }

  const std::shared_ptr<const OtGate> gate_ = create_ot_requantize_gate(kMutatedWidths, GuardBit::kPresent);
  std::mt19937_64 generator_{1};
};

TEST_P(OtGatePrivacyTest, EachReceivedBitHasItsOwnMaskAndTheViewHasFullRank) {
  const std::shared_ptr<const OtGate> gates[] = {
      gate_,
      create_ot_requantize_gate(kMutatedWidths),
      create_ot_requantize_gate({28, 12, 10, 28}),
      create_ot_requantize_gate({28, 12, 10, 28}, GuardBit::kPresent),
      create_ot_requantize_gate({28, 12, 10, 28}, GuardBit::kPresent, kFewestFlights),
      create_ot_requantize_gate({28, 12, 10, 28}, GuardBit::kPresent, kSmallBundles),
      create_ot_requantize_gate({28, 12, 10, 28, RangeCheck::kLower}, GuardBit::kPresent),
      create_ot_requantize_gate({28, 12, 10, 28, RangeCheck::kBoth}, GuardBit::kPresent),
      create_ot_requantize_gate({28, 12, 10, 28, RangeCheck::kBoth}, GuardBit::kPresent, kFewestFlights),
      create_ot_requantize_gate({14, 0, 11, 28, RangeCheck::kUpper}),
      create_ot_requantize_gate({32, 28, 1, 32}, GuardBit::kPresent),
      create_ot_requantize_gate({14, 0, 11, 28}, GuardBit::kPresent),
      create_ot_truncate_gate({10, 15}, GuardBit::kPresent),
      create_ot_requantize_gate({32, 14, 11, 32}),
      create_ot_requantize_gate({14, 0, 11, 28}),
      create_ot_requantize_gate({20, 1, 1, 2}),
      create_ot_truncate_gate({10, 15}),
      create_ot_rectify_gate(15),
      create_ot_sign_gate(12),
      create_ot_sign_gate(9, kFewestFlights),
      create_ot_conjunction_gate(12, 7),
      create_ot_widening_rectify_gate(12, 28),
      create_ot_extend_gate(9, 28),
      create_ot_bit_product_gate(32),
      create_ot_requantize_gate(kMutatedWidths, GuardBit::kPresent, kFewestFlights),
      create_ot_requantize_gate(kMutatedWidths, GuardBit::kPresent, kSmallBundles),
      create_ot_requantize_gate({14, 0, 11, 28}, GuardBit::kAbsent, kFewestFlights),
      create_ot_truncate_gate({8, 24, 27}, GuardBit::kPresent),
      create_ot_truncate_gate({5, 27, 32}, GuardBit::kPresent, kFewestFlights),
      create_ot_reduce_gate(8, 24),
      create_ot_reduce_gate(8, 24, kFewestFlights),
      create_ot_widening_rectify_gate(12, 28, kFewestFlights),
      create_ot_requantize_gate({38, 20, 12, 38, RangeCheck::kUpper}, GuardBit::kPresent),
      create_ot_truncate_gate({20, 16, 56}, GuardBit::kPresent),
      create_ot_bit_product_gate(38)};
  expect_uniform_views(gates);
}

TEST_P(OtGatePrivacyTest, EachReceivedBitOfALongGateHasItsOwnMask) {
  const std::shared_ptr<const OtGate> gates[] = {
      create_ot_requantize_gate(kMutatedWidths, GuardBit::kPresent, kLongGates),
      create_ot_requantize_gate(kMutatedWidths, GuardBit::kPresent,
                                {.ot = 8 * kOnlineBitCost, .max_long_flight_count = 1}),
      create_ot_requantize_gate({32, 10, 10, 32, RangeCheck::kLower}, GuardBit::kPresent, kLongGates),
      create_ot_truncate_gate({10, 15}, GuardBit::kPresent, kLongGates),
      create_ot_requantize_gate({38, 16, 17, 38, RangeCheck::kBoth}, GuardBit::kPresent, kLongGates)};
  expect_uniform_views(gates);
}

TEST_P(OtGatePrivacyTest, EachReceivedBitOfAThresholdGateHasItsOwnMask) {
  const std::shared_ptr<const OtGate> gates[] = {create_ot_threshold_gate(12, 28),
                                                 create_ot_threshold_gate(12, 28, kFewestFlights),
                                                 create_ot_threshold_gate(14, 28, kLongGates)};
  expect_uniform_views(gates);
}

TEST_P(OtGatePrivacyTest, ViewsOfSmallGatesAreExactlyUniform) {
  CarryPlanner planner(kFewestOnlineBits);
  const auto one_bit = planner.choose_network({1});
  const auto halved_digit = std::make_shared<const CarryNetwork>(
      CarryNetwork{.kind = CarryNetwork::Kind::kHalvedDigit, .committed_bit_count = 2});
  // Its low carry is selected, or joins the word.
  const auto build_chained_gate = [&](size_t level_count) {
    CarryNetwork middle = *planner.choose_network({1, 2, 1, 1});
    middle.level_number = level_count;
    const RequantizeChain chain{one_bit, std::make_shared<const CarryNetwork>(middle), {2}};
    return build_ot_gate([&](OtGateBuilder& builder) { return describe_chained_requantize(builder, chain, 1); });
  };
  const std::shared_ptr<const OtGate> gates[] = {
      create_ot_requantize_gate({4, 0, 1, 3}),
      create_ot_requantize_gate({5, 1, 1, 2}),
      create_ot_requantize_gate({4, 0, 1, 2, RangeCheck::kUpper}),
      create_ot_truncate_gate({4, 3}),
      create_ot_rectify_gate(5),
      create_ot_sign_gate(5),
      create_ot_conjunction_gate(3, 3),
      create_ot_widening_rectify_gate(4, 6),
      create_ot_extend_gate(9, 20),
      create_ot_threshold_gate(4, 6),
      create_ot_bit_product_gate(12),
      create_ot_requantize_gate({4, 0, 1, 2}, GuardBit::kPresent),
      create_ot_truncate_gate({3, 3}, GuardBit::kPresent),
      create_ot_requantize_gate({4, 0, 1, 2}, GuardBit::kPresent, kFewestFlights),
      create_ot_truncate_gate({2, 2, 4}, GuardBit::kPresent),
      create_ot_reduce_gate(3, 6, kFewestFlights),
      build_chained_gate(2),
      build_chained_gate(3),
      build_ot_gate([](OtGateBuilder& builder) {  // Two equal words and a bit on one OT.
        const Commitment commitment = builder.commit_bit(builder.start_level(), extract_plane(builder.get_input(), 0));
        const Word first = builder.multiply_word(commitment, builder.get_input(), 5);
        builder.multiply_bit(commitment, commitment.bit);
        return first + builder.multiply_word(commitment, builder.get_input(), 5);
      }),
      build_ot_gate([&](OtGateBuilder& builder) {
        return describe_requantize(builder, *one_bit, {{1}, {2}}, CarryLevels::kTwoHalved, 2);
      }),
      build_ot_gate([&](OtGateBuilder& builder) {
        return describe_truncate(
            builder, {.level_number = 2, .lower = planner.choose_network({2}), .digits = {halved_digit}}, 3, 3);
      }),
      build_ot_gate(
          [&](OtGateBuilder& builder) { return describe_truncate(builder, *planner.choose_network({4}), 3, 3); })};
  for (size_t index = 0; index < std::size(gates); ++index) {
    const ViewCheck check(*gates[index], GetParam());
    ASSERT_TRUE(check.is_enumerable()) << "gate " << index;
    for (uint64_t seed = 0; seed < 4; ++seed) {
      EXPECT_TRUE(check.is_exactly_uniform(seed)) << "gate " << index << ", seed " << seed;
    }
  }
}

// Includes the extension's four candidates on one OT.
TEST_P(OtGatePrivacyTest, DetectsEachReusedChoiceBit) {
  const std::vector<size_t>& slots = gate_->get_slot_indexes(1 - GetParam());
  for (size_t index = 1; index < slots.size(); ++index) {
    SCOPED_TRACE(slots[index]);
    expect_detection([&](std::vector<SlotOts>& ots) { ots[slots[index]].choices = ots[slots[index - 1]].choices; });
  }
}

TEST_P(OtGatePrivacyTest, DetectsEachZeroedChoiceBit) {
  for (const size_t slot : gate_->get_slot_indexes(1 - GetParam())) {
    SCOPED_TRACE(slot);
    expect_detection([&](std::vector<SlotOts>& ots) { std::ranges::fill(ots[slot].choices, 0); });
  }
}

TEST_P(OtGatePrivacyTest, DetectsEachZeroedAndEachReusedPadBit) {
  for (const size_t slot : gate_->get_slot_indexes(GetParam())) {
    for (unsigned bit = 0; bit < gate_->get_slots(0)[slot].pad_bits; ++bit) {
      for (const bool is_reused : {false, true}) {
        if (is_reused && bit == 0) {
          continue;
        }
        SCOPED_TRACE(fmt::format("slot {}, bit {}, is_reused {}", slot, bit, is_reused));
        expect_detection([&](std::vector<SlotOts>& ots) {
          for (Pads& pads : ots[slot].pads) {
            for (Pad& pad : pads) {
              pad = (pad & ~(Pad{1} << bit)) | (is_reused ? (pad << 1) & (Pad{1} << bit) : 0);
            }
          }
        });
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(BothSides, OtGatePrivacyTest, ::testing::Values(0, 1));

TEST(OtGateBuilderTest, RefusesAPlaintextThatDependsOnItsOwnChoiceThroughAnotherMessage) {
  for (const bool is_cyclic : {false, true}) {
    OtGateBuilder builder(0, 1);
    const Bit bit = extract_plane(builder.get_input(), 0);
    const std::array ots{builder.start_ot(0), builder.start_ot(0)};
    builder.open_choice(ots[0], builder.get_choice(ots[1]));
    builder.open_choice(ots[1], is_cyclic ? bit ^ builder.get_choice(ots[0]) : bit);
    const Status status = builder.check_masks();
    ASSERT_EQ(status.is_ok(), !is_cyclic);
    if (is_cyclic) {
      EXPECT_THAT(status.get_error().message, HasSubstr("a plaintext of side 0 depends on its own mask"));
    }
  }
}

// Side 1 opens a bit that depends on the pad of a correction whose factor depends on that opening's choice.
TEST(OtGateBuilderTest, RefusesACycleThroughAPad) {
  OtGateBuilder builder(1, 1);
  const Commitment commitment = builder.commit_bit(0, builder.get_constant_bit(false));
  const OtIndex own_ot = builder.start_ot(1);
  builder.open_choice(own_ot, builder.multiply_bit(commitment, builder.get_choice(own_ot)));
  const Status status = builder.check_masks();
  ASSERT_FALSE(status.is_ok());
  EXPECT_THAT(status.get_error().message, HasSubstr("a plaintext of side 1 depends on its own mask"));
}

TEST(OtGateBuilderTest, RefusesMorePadBitsThanTheHashGives) {
  OtGateBuilder builder(1, 1);
  const Bit bit = extract_plane(builder.get_input(), 0);
  const Commitment commitment = builder.commit_bit(0, bit);
  for (unsigned count = 0; count <= kMaxPadBits; ++count) {
    EXPECT_TRUE(builder.check_masks().is_ok());
    builder.multiply_bit(commitment, bit);
  }
  const Status status = builder.check_masks();
  ASSERT_FALSE(status.is_ok());
  EXPECT_THAT(status.get_error().message, HasSubstr("needs 129 pad bits"));
}

TEST(OtGateBuilderDeathTest, AbortsOnASecondOpeningAndALateInput) {
  OtGateBuilder builder(0, 1);
  Formula formula(builder);
  const Bit bit = extract_plane(builder.get_input(), 0);
  formula.share_form(formula.add_input(bit));
  const Commitment commitment = builder.commit_bit(0, bit);
  builder.multiply_word(commitment, builder.get_input(), 8);
  TWINFER_EXPECT_FAILED_CHECK(builder.open_choice(commitment.ot_index, bit), "opening_message_index");
  TWINFER_EXPECT_FAILED_CHECK(formula.add_input(bit), "shares_.empty");
}

}  // namespace
}  // namespace twinfer::protocol::testing
