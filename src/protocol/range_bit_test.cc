// The out-of-range bit: of each gate, of a plan, and its folding.
#include <gmock/gmock.h>

#include <set>

#include "base/testing/seeded_random.h"
#include "model/bounds.h"
#include "model/testing/test_models.h"
#include "protocol/gates/adder_gates.h"
#include "protocol/gates/requantize_gate.h"
#include "protocol/ot_gates/carry_planner.h"
#include "protocol/ot_gates/catalog.h"
#include "protocol/ot_gates/digit_planner.h"
#include "protocol/range_sum.h"
#include "protocol/tensor_store.h"
#include "protocol/testing/gate_exactness.h"
#include "protocol/testing/lazy_evaluation.h"
#include "protocol/testing/ot_gate_runner.h"
#include "ring/testing/targets.h"

namespace twinfer::protocol::testing {
namespace {

using ring::kBlockElementCount;

class RangeBitGateTest : public GateExactnessTest {
 protected:
  // Half of the inputs have a quotient next to a limit.
  std::vector<int64_t> sample_limits(const RequantizeWidths& widths) {
    std::vector<int64_t> inputs = sample_inputs(specify_requantize(widths), kBlockElementCount);
    for (size_t index = 0; index < inputs.size(); index += 2) {
      const int64_t radius = int64_t{1} << widths.shift;
      inputs[index] = (draw_number(0, 1) << (widths.shift + widths.activation_bits)) + draw_number(-radius, radius - 1);
    }
    return inputs;
  }

  // Bit 0 of each of `first_shares` is side 0's guard bit, and bit 1 that of side 1. The share follows.
  void expect_exact_shares(const OtGate& gate, const RequantizeWidths& widths, std::vector<int64_t> inputs,
                           Words first_shares) {
    const size_t count = count_blocks(inputs.size()) * kBlockElementCount;
    inputs.resize(count);
    first_shares.resize(count);
    const bool has_guard_bit = gate.get_input_count() == 2;
    BySide<std::vector<Words>> shares{std::vector<Words>(2), std::vector<Words>(2)};
    for (size_t index = 0; index < count; ++index) {
      const uint32_t word = first_shares[index];
      const uint32_t share = std::rotr(word, 2);
      shares[0][0].push_back(share);
      shares[1][0].push_back(inputs[index] - share - (has_guard_bit && word % 4 == 3 ? 1 : 0));
      shares[0][1].push_back(word);
      shares[1][1].push_back(word >> 1);
    }
    for (std::vector<Words>& side_shares : shares) {
      side_shares.resize(gate.get_input_count());
    }
    OtGateRun run = run_ot_gate(gate, shares, generate_ots(gate, count, generator_));
    const Specification specification = specify_requantize(widths);
    for (size_t index = 0; index < count; ++index) {
      const uint32_t error =
          run.outputs[0][index] + run.outputs[1][index] - specification.compute_expected(inputs[index]);
      ASSERT_EQ(error << (32 - widths.output_bits), 0) << specification.description << " x=" << inputs[index];
    }
    std::ranges::transform(run.range_bits[0], run.range_bits[1], run.range_bits[0].begin(), std::bit_xor());
    expect_range_bits(specification, inputs, run.range_bits[0]);
  }

  void expect_exact_for_all_shares(const OtGate& gate, const RequantizeWidths& widths) {
    const Specification specification = specify_requantize(widths);
    std::vector<int64_t> inputs;
    Words first_shares;
    for (int64_t x = specification.minimum; x <= specification.maximum; ++x) {
      for (uint32_t word = 0; word < 4U << widths.input_bits; word += gate.get_input_count() == 2 ? 1 : 4) {
        inputs.push_back(x);
        first_shares.push_back(word);
      }
    }
    expect_exact_shares(gate, widths, inputs, first_shares);
  }

  std::mt19937_64 generator_{3};
};

std::vector<RequantizeWidths> list_checked_widths(unsigned max_input_bits) {
  std::vector<RequantizeWidths> widths;
  for (unsigned input_bits = 4; input_bits <= max_input_bits; ++input_bits) {
    for (unsigned shift = 0; shift + 4 <= input_bits; ++shift) {
      for (unsigned activation_bits = 1; shift + activation_bits + 3 <= input_bits; ++activation_bits) {
        for (const RangeCheck check : kRangeChecks) {
          widths.push_back(
              {input_bits, shift, activation_bits, 1 + static_cast<unsigned>(widths.size() * 5 % 13), check});
        }
      }
    }
  }
  return widths;
}

TEST_F(RangeBitGateTest, DealerAndAdderGatesAreExactForEveryInputAndMaskAtSmallWidths) {
  for (const RequantizeWidths& widths : list_checked_widths(7)) {
    const Specification specification = specify_requantize(widths);
    expect_exact(*create_requantize_gate(widths), specification, enumerate_inputs(specification));
    expect_exact(*create_adder_requantize_gate(widths), specification, enumerate_inputs(specification));
  }
  for (const RangeCheck check : kRangeChecks) {
    const RequantizeWidths widths{8, 2, 2, 9, check};
    const Specification specification = specify_requantize(widths);
    expect_exact(*create_requantize_gate(widths, RequantizeDigits{{1, 1}, {1, 1}, {2, 2}}), specification,
                 enumerate_inputs(specification));
  }
}

TEST_F(RangeBitGateTest, OtGatesAreExactForEveryPairOfSharesAtSmallWidths) {
  for (const RequantizeWidths& widths : list_checked_widths(6)) {
    for (const GuardBit guard_bit : {GuardBit::kAbsent, GuardBit::kPresent}) {
      expect_exact_for_all_shares(*create_ot_requantize_gate(widths, guard_bit), widths);
    }
  }
  const std::pair<unsigned, OtRequantizeDigits> cases[] = {
      {2, {{1, 2}, {2}}}, {1, {{1, 1, 1, 1}, {2}}}, {1, {{4}, {1, 1}}}, {0, {{2, 2}, {3}}}, {1, {{1}, {4, 3}}}};
  CarryPlanner planner(kFewestOnlineBits);
  for (const auto& test_case : cases) {
    const unsigned shift = test_case.first;
    const OtRequantizeDigits& digits = test_case.second;
    const unsigned activation_bits = count_bits(digits.middle);
    for (const RangeCheck check : kRangeChecks) {
      const RequantizeWidths widths{shift + activation_bits + count_bits(digits.high) + 1, shift, activation_bits, 9,
                                    check};
      for (const CarryLevels levels : {CarryLevels::kTwoHalved, CarryLevels::kTwo, CarryLevels::kOne}) {
        const auto gate = build_ot_gate([&](OtGateBuilder& builder) {
          return describe_requantize(builder, *planner.choose_network({shift, count_levels(levels)}), digits, levels,
                                     widths.output_bits, GuardBit::kAbsent, check);
        });
        ASSERT_NO_FATAL_FAILURE(widths.input_bits <= 8
                                    ? expect_exact_for_all_shares(*gate, widths)
                                    : expect_exact_shares(*gate, widths, sample_limits(widths),
                                                          generate_words(kBlockElementCount, generator_)));
        EXPECT_EQ(gate->get_cost().bits_per_flight.size(), levels == CarryLevels::kOne ? 3 : 4);
      }
    }
  }
}

// The low carry is absent, is selected, or joins the word in either side's flight. A wide high field takes two levels.
TEST_F(RangeBitGateTest, ChainedGatesAreExactForEveryPairOfSharesAtSmallWidths) {
  const std::tuple<unsigned, unsigned, CarryDigits> cases[] = {{1, 1, {2}}, {2, 2, {2}},    {1, 3, {1, 1}},
                                                               {0, 4, {2}}, {4, 1, {2}},    {1, 4, {2}},
                                                               {2, 1, {3}}, {1, 1, {4, 3}}, {9, 11, {4, 4}}};
  CarryPlanner planner(kFewestOnlineBits);
  for (unsigned case_index = 0; const auto& [low_bits, bits, high] : cases) {
    const size_t top_level_number = get_top_level_number(high);
    for (size_t level_count = top_level_number + 1; level_count <= 4; ++level_count) {
      for (size_t low_level_count = 1; low_level_count < level_count; ++low_level_count) {
        const RequantizeChain chain{
            low_bits > 0 ? planner.choose_network({low_bits, low_level_count}) : nullptr,
            planner.choose_network({bits, level_count, low_bits > 0 ? low_level_count : 0, top_level_number}), high};
        for (const RangeCheck check : kRangeChecks) {
          const GuardBit guard_bit = ++case_index % 2 == 0 || low_bits == 0 ? GuardBit::kAbsent : GuardBit::kPresent;
          const unsigned shift = low_bits - count_guard_bits(guard_bit);
          const RequantizeWidths widths{shift + bits + count_bits(high) + 1, shift, bits, 1 + case_index % 7, check};
          const auto describe = [&](OtGateBuilder& builder) {
            return describe_chained_requantize(builder, chain, widths.output_bits, guard_bit, check);
          };
          const auto gate = build_ot_gate(describe, 1 + count_guard_bits(guard_bit));
          ASSERT_NO_FATAL_FAILURE(widths.input_bits <= 8
                                      ? expect_exact_for_all_shares(*gate, widths)
                                      : expect_exact_shares(*gate, widths, sample_limits(widths),
                                                            generate_words(kBlockElementCount, generator_)));
          EXPECT_LE(gate->get_cost().bits_per_flight.size(), level_count + 2);
        }
      }
    }
  }
}

TEST_F(RangeBitGateTest, AllGatesAreExactAtTheLimitsOfEachShiftAndActivationWidth) {
  for (unsigned shift = 0; shift <= 28; ++shift) {
    for (unsigned activation_bits = 1; shift + activation_bits + 3 <= 32; ++activation_bits) {
      const RequantizeWidths widths{static_cast<unsigned>(draw_number(shift + activation_bits + 3, 32)), shift,
                                    activation_bits, static_cast<unsigned>(draw_number(1, 32)),
                                    kRangeChecks[draw_number(0, 2)]};
      const std::vector<int64_t> inputs = sample_limits(widths);
      const auto dealer_gate = create_requantize_gate(widths);
      expect_exact(*dealer_gate, specify_requantize(widths), inputs);
      EXPECT_EQ(dealer_gate->get_cost().online_bits_per_flight.size(), 3);
      expect_exact(*create_adder_requantize_gate(widths), specify_requantize(widths), inputs);
      const bool is_short = draw_number(0, 1) == 0;
      const auto gate =
          create_ot_requantize_gate(widths, draw_number(0, 1) == 0 ? GuardBit::kAbsent : GuardBit::kPresent,
                                    is_short ? kFewestFlights : CostWeights());
      expect_exact_shares(*gate, widths, inputs, generate_words(inputs.size(), generator_));
      const bool fits_short_gate =
          shift <= 16 && activation_bits <= 15 && widths.input_bits <= shift + activation_bits + 8;
      EXPECT_LE(gate->get_cost().bits_per_flight.size(), is_short && fits_short_gate ? 3 : 4);
      expect_exact_shares(*create_ot_requantize_gate(widths, GuardBit::kPresent, kLongGates), widths, inputs,
                          generate_words(inputs.size(), generator_));
    }
  }
}

class RangeBitPlanTest : public ::testing::TestWithParam<Mode> {
 protected:
  // Returns the bit.
  bool expect_exact_scan(const model::CompiledModel& model, const RingArray& input) {
    const ScanResult expected = evaluate_plaintext(model, input);
    EXPECT_EQ(evaluate_shares(model, GetParam(), share_values(input, random_), random_.generate_uint64()), expected);
    return expected.is_out_of_range;
  }

  twinfer::testing::SeededRandom random_{1};
};

INSTANTIATE_TEST_SUITE_P(BothModes, RangeBitPlanTest, ::testing::Values(Mode::kDealer, Mode::kPair));

// Most nodes of a random model clamp, so only one at a time is no Clip.
TEST_P(RangeBitPlanTest, EachRequantizeOfARandomModelGivesTheBitOfThePlaintextEvaluator) {
  std::array<size_t, 2> counts{};
  for (uint64_t seed = 0; seed < 60; ++seed) {
    model::CompiledModel model = model::testing::set_clips(model::testing::build_random_model(seed), true);
    model.manifest.program.conversion = seed % 4 == 0 ? model::Conversion::kAdder : model::Conversion::kTable;
    for (model::Node& node : model.manifest.program.nodes) {
      if (auto* requantize = std::get_if<model::Requantize>(&node.operation)) {
        SCOPED_TRACE(fmt::format("seed {}, node {}", seed, node.name));
        requantize->is_clip = false;
        ++counts[expect_exact_scan(model, model::testing::generate_input(model.manifest.program, seed)) ? 1 : 0];
        requantize->is_clip = true;
      }
    }
  }
  EXPECT_THAT(counts, ::testing::Each(::testing::Ge(5)));
}

struct LimitCase {
  model::Requantize requantize;
  std::optional<uint32_t> pool_padding;  // Without padding, the last row and column are in no window.
  bool is_reordered = false;
};

// The Requantize reads the input, of 64 elements from -64 to 63.
model::CompiledModel build_limit_model(const LimitCase& limit_case) {
  model::testing::ModelBuilder builder(1, {8, 8, 1}, {-64, 63});
  const model::TensorIndex activation =
      builder.add_requantize(0, limit_case.requantize.activation_bits, limit_case.requantize.minimum);
  const model::TensorIndex output =
      limit_case.pool_padding
          ? builder.add_max_pool(activation, model::testing::make_window(3, 2, *limit_case.pool_padding))
          : activation;
  model::CompiledModel model = std::move(builder).build_model("limit", {output});
  model.manifest.program.nodes[activation].operation = limit_case.requantize;
  TWINFER_CHECK(model::assign_bit_widths(model.manifest.program, model.parameters).is_ok());
  return model;
}

TEST_P(RangeBitPlanTest, OneElementAtALimitDecidesTheBitWithAndWithoutAPool) {
  constexpr model::Requantize kRelu{.shift = 2, .activation_bits = 3};
  constexpr model::Requantize kSigned{.shift = 2, .activation_bits = 3, .minimum = -4};
  constexpr model::Requantize kNarrow{.shift = 2, .activation_bits = 6, .has_narrow_input = true};
  constexpr model::Requantize kSignedNarrow{.shift = 2, .activation_bits = 6, .minimum = -4, .has_narrow_input = true};
  const LimitCase limit_cases[] = {{kRelu},      {kRelu, 1, true},   {kRelu, 0},      {kSigned},
                                   {kSigned, 1}, {kNarrow, 1, true}, {kSignedNarrow}, {kSignedNarrow, 1}};
  for (const LimitCase& limit_case : limit_cases) {
    const model::Requantize& requantize = limit_case.requantize;
    const model::CompiledModel model = build_limit_model(limit_case);
    const std::shared_ptr<const Plan> plan = *create_plan(model.manifest.program, GetParam());
    EXPECT_EQ(
        std::ranges::any_of(plan->stages, [](const Stage& stage) { return stage.name.ends_with("truncate round 0"); }),
        limit_case.is_reordered);
    const int32_t lowest = requantize.minimum * 4;
    const int32_t limit = std::min(lowest + (4 << requantize.activation_bits), 63);
    for (const size_t index : {0, 27, 63}) {
      for (const int32_t value : {lowest - 1, lowest, limit - 1, limit}) {
        SCOPED_TRACE(fmt::format("case {}, index {}, value {}", &limit_case - limit_cases, index, value));
        RingArray input = RingArray::create_zeroed(64);
        input[index] = value;
        EXPECT_EQ(expect_exact_scan(model, input),
                  (value < lowest && lowest != 0) || (value == limit && !requantize.has_narrow_input));
      }
    }
  }
}

// A padding element is 0 before the gate, which is below this minimum.
TEST_P(RangeBitPlanTest, PaddingSetsNoBit) {
  RingArray input(64);
  std::ranges::fill(input, 20);
  EXPECT_FALSE(expect_exact_scan(build_limit_model({{.shift = 2, .activation_bits = 3, .minimum = 4}}), input));
}

TEST_P(RangeBitPlanTest, ANodeThatReachesNoOutputSetsNoBit) {
  model::CompiledModel model = build_limit_model({{.shift = 2, .activation_bits = 3}});
  RingArray input(64);
  std::ranges::fill(input, 63);
  EXPECT_TRUE(expect_exact_scan(model, input));
  model.manifest.program.outputs = {{0, 8}};
  EXPECT_FALSE(expect_exact_scan(model, input));
}

constexpr size_t kSumBlockCount = 3;

// With the bits of `set_elements`, in tiles of `tile_block_count`.
uint64_t fold_bits(const std::vector<size_t>& set_elements, size_t element_count, uint32_t gate_index = 0,
                   size_t tile_block_count = kSumBlockCount, uint8_t key_byte = 1) {
  RingArray bits = RingArray::create_zeroed(kSumBlockCount * kBlockElementCount);
  for (const size_t element : set_elements) {
    bits[element] = 1;
  }
  Buffer planes(kSumBlockCount * kPlaneBytes);
  ring::pack_bits(bits, 1, planes);
  RangeSum sum(Seed{{key_byte}});
  for (size_t end = kSumBlockCount; end > 0; end -= tile_block_count) {
    const ring::Range blocks{end - tile_block_count, end};
    sum.add_planes(gate_index, blocks, element_count, select_units(Bytes(planes), blocks, kPlaneBytes));
  }
  std::array<uint32_t, kRangeSumWordCount> words{};
  sum.write_words(words);
  EXPECT_FALSE(sum.has_mismatch());
  return read_range_sum(words);
}

TEST(RangeSumTest, EachElementOfEachGateHasAnotherKeyAndThePaddingHasNone) {
  constexpr size_t kElementCount = 2 * kBlockElementCount + 77;
  std::set<uint64_t> sums{0};
  for (size_t element = 0; element < kSumBlockCount * kBlockElementCount; ++element) {
    for (const uint32_t gate_index : {0, 1}) {
      const uint64_t sum = fold_bits({element}, kElementCount, gate_index, 1);
      ASSERT_EQ(sums.insert(sum).second, element < kElementCount) << element;
      ASSERT_EQ(sum != 0, element < kElementCount) << element;
      ASSERT_EQ(sum, fold_bits({element}, kElementCount, gate_index)) << element;
    }
  }
  EXPECT_NE(fold_bits({5}, kElementCount), fold_bits({5}, kElementCount, 0, kSumBlockCount, 2));
}

TEST(RangeSumTest, DetectsEachFlippedBitOfTheRunningSum) {
  const std::vector<uint8_t> plane(kPlaneBytes, 1);
  for (size_t bit_index = 0; bit_index < 64; ++bit_index) {
    RangeSum sum(Seed{{1}});
    sum.add_planes(0, {0, 1}, kBlockElementCount, plane);
    std::array<uint32_t, kRangeSumWordCount> words{};
    sum.write_words(words);
    ASSERT_FALSE(sum.has_mismatch());
    const std::span<std::byte> memory = std::as_writable_bytes(std::span(&sum, 1));
    const auto sum_bytes = std::as_bytes(std::span(words));
    const auto stored_sum = std::search(memory.begin(), memory.end(), sum_bytes.begin(), sum_bytes.end());
    ASSERT_NE(stored_sum, memory.end());
    stored_sum[ptrdiff_t(bit_index / 8)] ^= std::byte{1} << bit_index % 8;
    sum.add_planes(1, {0, 1}, kBlockElementCount, plane);
    sum.write_words(words);
    EXPECT_TRUE(sum.has_mismatch()) << "bit_index " << bit_index;
  }
}

// The first field element of a plane has the elements 16 * j in its bits j, and 16 * j + 1 in its bits 32 + j.
TEST(RangeSumTest, MultipliesInTheFieldOnEveryInstructionSet) {
  ring::testing::for_each_target([] {
    constexpr size_t kElementCount = kSumBlockCount * kBlockElementCount;
    uint64_t expected = fold_bits({0}, kElementCount);
    uint64_t total = 0;
    std::vector<size_t> elements;
    for (size_t bit_index = 0; bit_index < 64; ++bit_index) {
      elements.push_back(bit_index % 32 * 16 + bit_index / 32);
      total ^= expected;
      ASSERT_EQ(fold_bits(elements, kElementCount), total) << bit_index;
      expected = expected << 1 ^ (expected >> 63) * 0x1B;
    }
  });
}

}  // namespace
}  // namespace twinfer::protocol::testing
