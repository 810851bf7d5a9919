// The dealer-free gates equal their functions on their whole domains, and have the documented costs.
#include <gmock/gmock.h>

#include "protocol/material.h"
#include "protocol/ot_gates/carry_planner.h"
#include "protocol/ot_gates/catalog.h"
#include "protocol/ot_gates/digit_planner.h"
#include "protocol/testing/gate_exactness.h"
#include "protocol/testing/ot_gate_runner.h"
#include "ring/testing/targets.h"

namespace twinfer::protocol::testing {
namespace {

using ::testing::ElementsAre;

constexpr std::array kGuardBitCases{GuardBit::kAbsent, GuardBit::kPresent};

int64_t get_power(unsigned exponent) { return int64_t{1} << exponent; }

Specification specify_rectify(unsigned ring_bits) {
  return {"rectify", ring_bits, ring_bits, 1 - get_power(ring_bits - 1), get_power(ring_bits - 1) - 1, [](int64_t x) {
            return std::max<int64_t>(x, 0);
          }};
}

class OtGateExactnessTest : public GateExactnessTest {
 protected:
  // Covers every pair of shares up to 7 input bits, and samples wider inputs.
  void expect_exact(const OtGate& gate, const Specification& specification, size_t sample_count = 512) {
    const bool is_enumerated = specification.input_bits <= 7;
    const std::vector<int64_t> inputs =
        is_enumerated ? enumerate_inputs(specification) : sample_inputs(specification, sample_count);
    std::vector<uint64_t> expected(inputs.size());
    std::ranges::transform(inputs, expected.begin(), [&](int64_t x) {
      return specification.compute_expected(x) & (get_power(specification.output_bits) - 1);
    });
    ASSERT_TRUE(evaluate_ot_gate(gate, {inputs}, specification.input_bits, specification.output_bits, generator_) ==
                expected)
        << specification.description << " input_bits=" << specification.input_bits
        << " output_bits=" << specification.output_bits;
    for (Side side = 0; side < 2 && !gate.get_rings().is_wide(); ++side) {
      EXPECT_LE(gate.get_pad_bytes_per_block(side) * kMaxPieceBlockCount, kMaxChunkBytes);
    }
  }

  std::mt19937_64 generator_{2};
};

// The expected values follow from the widths, not from the planner's digits.
TEST_F(OtGateExactnessTest, RequantizeIsExactInFourFlightsForAllWidths) {
  // The gate's fields are independent, so each pair of widths gets only three values of input_bits.
  for (unsigned shift = 0; shift <= 28; ++shift) {
    for (unsigned activation_bits = 1; shift + activation_bits + 3 <= 32; ++activation_bits) {
      const unsigned min_input_bits = shift + activation_bits + 3;
      for (const unsigned input_bits : {min_input_bits, static_cast<unsigned>(draw_number(min_input_bits, 32)), 32U}) {
        const RequantizeWidths widths{input_bits, shift, activation_bits, static_cast<unsigned>(draw_number(1, 32))};
        for (const GuardBit guard_bit : kGuardBitCases) {
          const std::shared_ptr<const OtGate> gate = create_ot_requantize_gate(widths, guard_bit);
          ASSERT_NO_FATAL_FAILURE(expect_exact(*gate, specify_requantize(widths)));
          // With the narrowest fields, a short gate costs less even without its flight.
          ASSERT_LE(gate->get_cost().bits_per_flight.size(), 4U);
        }
      }
    }
  }
}

// A short gate that would exceed a pad or a chunk is not chosen.
TEST_F(OtGateExactnessTest, ShortRequantizeIsExactInThreeFlights) {
  for (unsigned shift = 0; shift <= 28; ++shift) {
    for (unsigned activation_bits = 1; shift + activation_bits + 3 <= 32; ++activation_bits) {
      const auto input_bits = static_cast<unsigned>(draw_number(shift + activation_bits + 3, 32));
      const RequantizeWidths widths{input_bits, shift, activation_bits, static_cast<unsigned>(draw_number(1, 32))};
      const auto gate = create_ot_requantize_gate(widths, kGuardBitCases[draw_number(0, 1)], kFewestFlights);
      ASSERT_NO_FATAL_FAILURE(expect_exact(*gate, specify_requantize(widths)));
      if (shift <= 16 && activation_bits <= 15 && input_bits <= shift + activation_bits + 8) {
        EXPECT_EQ(gate->get_cost().bits_per_flight.size(), 3U) << input_bits << " " << shift << " " << activation_bits;
      }
    }
  }
}

// Building a gate checks its masks and pad widths. This covers the 4,495 valid triples of widths.
TEST_F(OtGateExactnessTest, NoValidRequantizeWidthsFailTheBuildersChecks) {
  std::vector<CarryPlanner> planners(kWeightCases.begin(), kWeightCases.end());
  for (unsigned input_bits = 4; input_bits <= 32; ++input_bits) {
    for (unsigned shift = 0; shift + 4 <= input_bits; ++shift) {
      for (unsigned activation_bits = 1; shift + activation_bits + 3 <= input_bits; ++activation_bits) {
        for (const GuardBit guard_bit : kGuardBitCases) {
          for (const RangeCheck check : {RangeCheck::kNone, kRangeChecks[draw_number(0, 2)]}) {
            const auto case_index = static_cast<size_t>(draw_number(0, kWeightCases.size() - 1));
            const OtRequantizeDigits digits =
                choose_requantize_digits({input_bits, shift, activation_bits, 32, check}, guard_bit,
                                         CarryLevels::kTwoHalved, kWeightCases[case_index]);
            const auto low = planners[case_index].choose_network({count_guard_bits(guard_bit) + shift, 2});
            OtGateBuilder builder((input_bits + shift) % 2, 2);
            describe_requantize(builder, *low, digits, CarryLevels::kTwoHalved, 32, guard_bit, check);
            ASSERT_TRUE(builder.check_masks().is_ok()) << input_bits << " " << shift << " " << activation_bits;
            ASSERT_LE(std::ranges::max(builder.get_cost().stored_bits) * kPlaneBytes * kMaxPieceBlockCount,
                      kMaxChunkBytes);
          }
        }
      }
    }
  }
}

TEST_F(OtGateExactnessTest, RequantizeIsExactForDigitsThatThePlannerDoesNotChoose) {
  const std::pair<unsigned, OtRequantizeDigits> cases[] = {
      {0, {{1}, {2}}},       {1, {{1}, {1, 1}}},    {3, {{1}, {2}}},       {4, {{2}, {2}}},      {1, {{1, 2, 2}, {2}}},
      {0, {{1}, {3, 2, 2}}}, {4, {{1, 1}, {1, 1}}}, {1, {{1, 3}, {1, 2}}}, {9, {{2, 5}, {4, 6}}}};
  CarryPlanner planner(kFewestOnlineBits);
  for (const auto& test_case : cases) {
    const unsigned shift = test_case.first;
    const OtRequantizeDigits& digits = test_case.second;
    for (const unsigned output_bits : {1, 12, 32}) {
      const unsigned activation_bits = count_bits(digits.middle);
      const unsigned input_bits = shift + activation_bits + count_bits(digits.high) + 1;
      for (const CarryLevels levels : {CarryLevels::kTwoHalved, CarryLevels::kTwo, CarryLevels::kOne}) {
        expect_exact(*build_ot_gate([&](OtGateBuilder& builder) {
          return describe_requantize(builder, *planner.choose_network({shift, count_levels(levels)}), digits, levels,
                                     output_bits);
        }),
                     specify_requantize({input_bits, shift, activation_bits, output_bits}), 20'000);
      }
    }
  }
}

TEST_F(OtGateExactnessTest, TruncateIsExactForAllWidths) {
  for (const TruncateWidths& widths : list_truncate_widths()) {
    const Specification specification = specify_truncate(widths);
    for (const CostWeights& weights : {CostWeights(), kFewestFlights, kLongGates}) {
      for (const GuardBit guard_bit : kGuardBitCases) {
        expect_exact(*create_ot_truncate_gate(widths, guard_bit, weights), specification);
      }
    }
  }
}

TEST_F(OtGateExactnessTest, RequantizeAndTruncateAreExactInWideRings) {
  for (unsigned input_bits = 33; input_bits <= kMaxOtGateRingBits; ++input_bits) {
    for (const CostWeights& weights : kWeightCases) {
      const auto bits = static_cast<unsigned>(draw_number(1, 30));
      const auto output_bits = static_cast<unsigned>(draw_number(1, kMaxOtGateRingBits));
      const unsigned max_shift = input_bits - bits - 3;
      const GuardBit guard_bit = kGuardBitCases[draw_number(0, 1)];
      const RequantizeWidths widths{input_bits, static_cast<unsigned>(draw_number(0, max_shift)), bits, output_bits};
      expect_exact(*create_ot_requantize_gate(widths, guard_bit, weights), specify_requantize(widths), 2048);
      const TruncateWidths truncation{input_bits - bits - 1, bits + 1, std::max(bits + 1, output_bits)};
      expect_exact(*create_ot_truncate_gate(truncation, guard_bit, weights), specify_truncate(truncation), 2048);
    }
  }
}

// A program is untrusted, so no legal width may exceed a limit of the builder.
TEST_F(OtGateExactnessTest, RequantizeIsExactWithTheWidestFields) {
  for (const auto& [shift, activation_bits] : {std::pair{52U, 1U}, {0U, 1U}, {22U, 31U}, {1U, 31U}}) {
    for (const CostWeights& weights : kWeightCases) {
      const RequantizeWidths widths{kMaxOtGateRingBits, shift, activation_bits, kMaxOtGateRingBits, RangeCheck::kUpper};
      expect_exact(*create_ot_requantize_gate(widths, GuardBit::kPresent, weights), specify_requantize(widths));
    }
  }
}

TEST_F(OtGateExactnessTest, ReduceIsExactForAllWidths) {
  for (unsigned input_bits = 1; input_bits < 32; ++input_bits) {
    for (const unsigned output_bits : {input_bits + 1, 32U, 33 + input_bits % 24}) {
      const Specification specification = specify_reduce(input_bits, output_bits);
      for (const CostWeights& weights : kWeightCases) {
        expect_exact(*create_ot_reduce_gate(input_bits, output_bits, weights), specification);
      }
    }
  }
}

TEST_F(OtGateExactnessTest, RectifyIsExactForAllWidths) {
  for (unsigned ring_bits = 2; ring_bits <= 32; ++ring_bits) {
    for (const CostWeights& weights : kWeightCases) {
      expect_exact(*create_ot_rectify_gate(ring_bits, weights), specify_rectify(ring_bits), 8192);
    }
  }
}

TEST_F(OtGateExactnessTest, WideningRectifyGivesTheLargerOfTwoValuesForAllWidths) {
  for (unsigned input_bits = 2; input_bits < 32; ++input_bits) {
    const Specification values{.input_bits = input_bits, .maximum = get_power(input_bits - 1)};
    const std::vector<int64_t> rights = sample_inputs(values, 4096);
    std::vector<int64_t> differences = sample_inputs(values, rights.size());
    std::vector<uint64_t> expected;
    for (size_t index = 0; index < rights.size(); ++index) {
      differences[index] = std::clamp(differences[index] - rights[index], 1 - values.maximum, values.maximum - 1);
      expected.push_back(rights[index] + std::max<int64_t>(differences[index], 0));
    }
    for (const unsigned output_bits : {input_bits + 1, 32U, 33 + input_bits % 24}) {
      for (const CostWeights& weights : kWeightCases) {
        EXPECT_TRUE(evaluate_ot_gate(*create_ot_widening_rectify_gate(input_bits, output_bits, weights),
                                     {differences, rights}, input_bits, output_bits, generator_) == expected)
            << input_bits << " to " << output_bits;
      }
    }
  }
}

TEST_F(OtGateExactnessTest, ExtendIsExactForAllWidths) {
  for (unsigned input_bits = 1; input_bits < 32; ++input_bits) {
    for (unsigned output_bits = input_bits + 1; output_bits <= 32; ++output_bits) {
      expect_exact(*create_ot_extend_gate(input_bits, output_bits),
                   {"extend", input_bits, output_bits, -1, get_power(input_bits - 1) - 1, std::identity()});
    }
  }
}

TEST_F(OtGateExactnessTest, BitProductIsExactForAllWidths) {
  for (unsigned output_bits = 1; output_bits <= kMaxOtGateRingBits; ++output_bits) {
    const std::shared_ptr<const OtGate> gate = create_ot_bit_product_gate(output_bits);
    const BySide<Words> inputs{generate_words(512, generator_), generate_words(512, generator_)};
    const OtGateRun run = run_ot_gate(*gate, {{{inputs[0]}, {inputs[1]}}}, generate_ots(*gate, 512, generator_));
    for (size_t index = 0; index < 512; ++index) {
      ASSERT_EQ((run.outputs[0][index] + run.outputs[1][index]) & (get_power(output_bits) - 1),
                inputs[0][index] & inputs[1][index] & 1);
    }
    EXPECT_THAT(gate->get_cost().bits_per_flight, ElementsAre(1, output_bits));
  }
}

TEST_F(OtGateExactnessTest, MessagesAndSharesAreEqualForAllInstructionSets) {
  const std::shared_ptr<const OtGate> gate = create_ot_requantize_gate({28, 12, 10, 28});
  const BySide<std::vector<Words>> inputs{{{generate_words(1024, generator_)}, {generate_words(1024, generator_)}}};
  const std::vector<SlotOts> ots = generate_ots(*gate, 1024, generator_);
  const OtGateRun expected = run_ot_gate(*gate, inputs, ots);
  ring::testing::for_each_target([&] {
    const OtGateRun run = run_ot_gate(*gate, inputs, ots);
    EXPECT_TRUE(run.messages == expected.messages && run.outputs == expected.outputs);
  });
}

// The table in journal/ot-gates.md.
TEST(OtGateCostTest, GatesHaveTheDocumentedCosts) {
  const auto expect_cost = [](const std::shared_ptr<const OtGate>& gate, const std::vector<unsigned>& bits_per_flight,
                              unsigned ot_count, BySide<unsigned> stored_bits) {
    EXPECT_EQ(gate->get_cost().bits_per_flight, bits_per_flight);
    EXPECT_EQ(gate->get_cost().count_ots(), ot_count);
    EXPECT_EQ(gate->get_cost().stored_bits, stored_bits);
  };
  expect_cost(create_ot_requantize_gate({28, 12, 10, 28}), {24, 105, 74, 19}, 46, {325, 402});
  expect_cost(create_ot_requantize_gate({28, 12, 10, 28}, GuardBit::kPresent), {25, 111, 74, 19}, 47, {332, 414});
  expect_cost(create_ot_requantize_gate({28, 12, 10, 28}, GuardBit::kPresent, kFewestFlights), {40, 262, 19}, 36,
              {446, 598});
  expect_cost(create_ot_requantize_gate({28, 12, 10, 28}, GuardBit::kPresent, kSmallBundles), {21, 123, 83, 19}, 41,
              {360, 449});
  const auto create_checked_gate = [](const CostWeights& weights) {
    return create_ot_requantize_gate({28, 12, 10, 28, RangeCheck::kUpper}, GuardBit::kPresent, weights);
  };
  expect_cost(create_checked_gate({}), {26, 124, 85, 20}, 50, {367, 451});
  expect_cost(create_checked_gate(kFewestFlights), {41, 278, 35}, 41, {491, 642});
  expect_cost(create_checked_gate({.ot = 3 * kOnlineBitCost, .max_long_flight_count = 1}), {18, 95, 60, 60, 18}, 41,
              {340, 382});
  expect_cost(create_checked_gate({.ot = 3 * kOnlineBitCost, .max_long_flight_count = 2}), {18, 78, 28, 45, 38, 18}, 41,
              {285, 359});
  expect_cost(create_checked_gate(kLongGates), {17, 58, 24, 20, 40, 26, 18}, 49, {287, 275});
  expect_cost(create_ot_reduce_gate(8, 24, kFewestFlights), {8, 40, 15}, 9, {77, 94});
  expect_cost(create_ot_truncate_gate({8, 24, 27}), {6, 17, 12, 29}, 12, {70, 98});
  expect_cost(create_ot_truncate_gate({10, 15}), {8, 22, 17, 14}, 14, {72, 83});
  expect_cost(create_ot_rectify_gate(15), {10, 50, 38, 1}, 18, {129, 132});
  expect_cost(create_ot_widening_rectify_gate(12, 28), {8, 34, 31, 17}, 17, {128, 156});
  expect_cost(create_ot_extend_gate(9, 28), {1, 19}, 1, {20, 38});
  expect_cost(create_ot_bit_product_gate(28), {1, 28}, 1, {29, 56});
}

}  // namespace
}  // namespace twinfer::protocol::testing
