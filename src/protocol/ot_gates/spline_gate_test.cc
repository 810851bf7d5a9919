// Every form of the spline gate equals model::evaluate_spline(), and each side's view is uniform.
#include "protocol/ot_gates/spline_gate.h"

#include <gmock/gmock.h>

#include <cmath>

#include "model/spline.h"
#include "protocol/ot_gates/spline_planner.h"
#include "protocol/testing/gate_runner.h"
#include "protocol/testing/view_check.h"

namespace twinfer::protocol::testing {
namespace {

using ::testing::ElementsAre;
using enum SplineRings;

// SiLU(-u) for 0 <= u < 8 in steps of 2^-10, in 64 segments.
model::Spline create_silu() {
  model::Spline spline{.input_bits = 35,
                       .shift = 13,
                       .fraction_bits = 7,
                       .range_bits = 18,
                       .limit = (1 << 18) - (1 << 13),
                       .is_rectifier = true,
                       .checks_upper = true};
  const auto evaluate_knot = [](int index) {
    return static_cast<int32_t>(std::lround(-128 * index / (1 + std::exp(index / 8.0))));
  };
  for (int index = 0; index < 64; ++index) {
    spline.intercepts.push_back(evaluate_knot(index));
    spline.slopes.push_back(evaluate_knot(index + 1) - evaluate_knot(index));
  }
  return spline;
}

SplineForm create_form(const SplineGateDescription& description, unsigned level_count, unsigned block_bits,
                       SplineRings rings) {
  return {choose_window_digits(description.get_fields(), level_count, {}).value(), block_bits, rings};
}

class SplineGateTest : public ::testing::Test {
 protected:
  // One element's u, and side 0's share of it. Bits 0 and 1 of `guard_bits` are the sides'.
  struct Element {
    int64_t input = 0;
    uint64_t first_share = 0;
    uint64_t guard_bits = 0;
  };

  unsigned draw_number(unsigned minimum, unsigned maximum) { return minimum + generator_() % (maximum - minimum + 1); }
  bool draw_flag() { return draw_number(0, 1) == 1; }

  // Of either sign, or of one. Any number of bits is as likely as any other, so some slopes are below 2^fraction_bits.
  std::vector<int32_t> draw_entries(size_t count, unsigned max_bits) {
    const int32_t magnitude = (1 << draw_number(0, max_bits)) - 1;
    const unsigned signs = draw_number(0, 3);
    const int32_t minimum = signs == 0 ? 0 : -magnitude - 1;
    const int32_t maximum = signs == 1 ? 0 : magnitude;
    std::vector<int32_t> entries(count);
    std::ranges::generate(entries, [&] { return minimum + static_cast<int32_t>(draw_number(0, maximum - minimum)); });
    return entries;
  }

  // Sets everything but the widths.
  model::Spline draw_function(model::Spline spline, unsigned index_bits, unsigned coefficient_bits) {
    spline.intercepts = draw_entries(size_t{1} << index_bits, coefficient_bits);
    spline.slopes = draw_entries(size_t{1} << index_bits, coefficient_bits);
    spline.limit = draw_entries(1, coefficient_bits + 2)[0];
    spline.checks_lower = draw_flag();
    spline.checks_upper = draw_flag();
    return spline;
  }

  model::Spline draw_wide_spline() {
    const unsigned index_bits = draw_number(1, model::kMaxSplineIndexBits);
    model::Spline spline{.fraction_bits = draw_number(0, model::kMaxSplineTableBits - index_bits),
                         .is_rectifier = draw_flag()};
    spline.range_bits =
        draw_number(index_bits + spline.fraction_bits + spline.is_rectifier, model::kMaxSplineRangeBits);
    spline.input_bits = draw_number(spline.range_bits + 2, kMaxOtGateRingBits);
    spline.shift = draw_number(0, spline.input_bits - spline.range_bits - 2);
    return draw_function(spline, index_bits, 28);
  }

  static std::vector<Element> enumerate_shares(const model::Spline& spline, GuardBit guard_bit) {
    const int64_t ring_size = int64_t{1} << spline.input_bits;
    std::vector<Element> elements;
    for (int64_t input = -ring_size / 2; input < ring_size / 2; ++input) {
      for (int64_t share = 0; share < ring_size; ++share) {
        for (uint64_t guard_bits = 0; guard_bits < (guard_bit == GuardBit::kPresent ? 4 : 1); ++guard_bits) {
          elements.push_back({input, static_cast<uint64_t>(share), guard_bits});
        }
      }
    }
    return elements;
  }

  // Log-uniform distances from the edges of the function and of the ring. Some shares make every position propagate.
  std::vector<Element> sample_shares(const model::Spline& spline, size_t count) {
    const int64_t half_ring = int64_t{1} << (spline.input_bits - 1);
    const int64_t table_size = int64_t{1} << (spline.shift + spline.get_table_bits());
    const std::array centers{int64_t{0}, table_size, 2 * table_size, int64_t{1} << (spline.shift + spline.range_bits),
                             half_ring,  -half_ring};
    std::vector<Element> elements(count);
    for (Element& element : elements) {
      const int64_t distance = static_cast<int64_t>(generator_()) >> draw_number(64 - spline.input_bits, 63);
      element = {std::clamp(centers[draw_number(0, centers.size() - 1)] + distance, -half_ring, half_ring - 1),
                 generator_(), generator_()};
    }
    return elements;
  }

  void expect_exact(const OtGate& gate, const model::Spline& spline, std::vector<Element> elements) {
    elements.resize(count_blocks(elements.size()) * ring::kBlockElementCount);
    EXPECT_TRUE(gate.get_cost().is_feasible());
    EXPECT_LE(gate.get_memory_bytes(), bound_spline_gate_bytes(spline));
    const bool has_guard_bit = gate.get_input_count() == 2;
    BySide<std::vector<std::vector<uint64_t>>> shares;
    shares.fill(std::vector<std::vector<uint64_t>>(gate.get_input_count()));
    for (const auto& [input, first_share, guard_bits] : elements) {
      shares[0][0].push_back(first_share);
      shares[1][0].push_back(input - first_share - (has_guard_bit && guard_bits % 4 == 3 ? 1 : 0) +
                             (generator_() << spline.input_bits));
      for (Side side = 0; side < 2 && has_guard_bit; ++side) {
        shares[side][1].push_back(guard_bits >> side);
      }
    }
    const OtGateRun run = run_ot_gate(gate, {split_inputs(gate, shares[0]), split_inputs(gate, shares[1])},
                                      generate_ots(gate, elements.size(), generator_));
    ASSERT_EQ(gate.has_range_bit(), spline.checks_lower || spline.checks_upper);
    for (size_t index = 0; index < elements.size(); ++index) {
      const int64_t offset = elements[index].input >> spline.shift;
      const uint64_t error = run.outputs[0][index] + run.outputs[1][index] -
                             model::evaluate_spline(spline, spline.get_first_input() + offset);
      ASSERT_EQ(error << (64 - gate.get_rings().output_bits), 0U) << "u " << elements[index].input;
      if (gate.has_range_bit()) {
        ASSERT_EQ((run.range_bits[0][index] ^ run.range_bits[1][index]) != 0,
                  offset < 0 ? spline.checks_lower : spline.checks_upper && offset >> spline.range_bits != 0)
            << "u " << elements[index].input;
      }
    }
  }

  std::mt19937_64 generator_{1};
};

// Each form meets each kind of function, with each field at its smallest width and above it.
TEST_F(SplineGateTest, IsExactForEveryPairOfSharesAtSmallWidths) {
  for (unsigned case_index = 0; case_index < 3 * 2 * 3 * 2 * 4; ++case_index) {
    SCOPED_TRACE(case_index);
    const unsigned block_bits = case_index / 3 % 2;
    model::Spline spline{.is_rectifier = case_index / 18 % 2 == 1};
    unsigned index_bits = 1 + block_bits;
    unsigned range_field_bits = 0;
    unsigned headroom_bits = 0;
    const std::array fields{&spline.shift, &spline.fraction_bits, &spline.fraction_bits,
                            &index_bits,   &range_field_bits,     &headroom_bits};
    spline.input_bits = case_index % 37 == 1 ? 8 : 7;
    for (unsigned bits = index_bits + spline.is_rectifier + 2; bits < spline.input_bits; ++bits) {
      ++*fields[draw_number(0, fields.size() - 1)];
    }
    spline.range_bits = index_bits + spline.fraction_bits + spline.is_rectifier + range_field_bits;
    spline = draw_function(spline, index_bits, 6);
    const GuardBit guard_bit = case_index % 5 == 0 ? GuardBit::kPresent : GuardBit::kAbsent;
    const SplineGateDescription description(spline, draw_number(1, draw_flag() ? 12 : kMaxOtGateRingBits), guard_bit);
    const WindowFields& widths = description.get_fields();
    const WindowDigits digits{1 + case_index % 3, split_into_digits(widths.low_bits, draw_number(1, 2)),
                              split_into_digits(widths.window_bits, draw_number(1, 4)), draw_flag()};
    ASSERT_NO_FATAL_FAILURE(
        expect_exact(*description.build_gate({digits, block_bits, static_cast<SplineRings>(case_index / 6 % 3)}),
                     spline, enumerate_shares(spline, guard_bit)));
  }
}

// A program is untrusted, so every valid spline needs a form under all weights.
TEST_F(SplineGateTest, ChosenFormsAreExactAtAllWidths) {
  for (size_t case_index = 0; case_index < 60; ++case_index) {
    SCOPED_TRACE(case_index);
    const model::Spline spline = draw_wide_spline();
    const std::shared_ptr<const OtGate> gate = create_ot_spline_gate(
        spline, draw_number(1, kMaxOtGateRingBits), draw_flag() ? GuardBit::kPresent : GuardBit::kAbsent,
        kWeightCases[case_index % kWeightCases.size()]);
    ASSERT_NO_FATAL_FAILURE(expect_exact(*gate, spline, sample_shares(spline, 2048)));
  }
}

TEST_F(SplineGateTest, TheLargestSplinesAreExact) {
  for (const unsigned index_bits : {1U, model::kMaxSplineIndexBits}) {
    for (const unsigned range_bits : {model::kMaxSplineTableBits + 1, model::kMaxSplineRangeBits}) {
      model::Spline spline{.input_bits = kMaxOtGateRingBits,
                           .shift = kMaxOtGateRingBits - 2 - range_bits,
                           .fraction_bits = model::kMaxSplineTableBits - index_bits,
                           .range_bits = range_bits,
                           .limit = INT32_MIN,
                           .is_rectifier = true};
      for (size_t index = 0; index < size_t{1} << index_bits; ++index) {
        spline.intercepts.push_back(index % 2 == 0 ? model::kMaxSplineCoefficient
                                                   : -1 - static_cast<int32_t>(draw_number(0, 1 << 20)));
        spline.slopes.push_back(
            index % 2 == 0 ? -1 : model::kMaxSplineCoefficient - static_cast<int32_t>(draw_number(0, 1 << 28)));
      }
      for (const CostWeights& weights : kWeightCases) {
        expect_exact(*create_ot_spline_gate(spline, kMaxOtGateRingBits, GuardBit::kPresent, weights), spline,
                     sample_shares(spline, 1024));
      }
    }
  }
}

// Only a slope above -2^fraction_bits shows whether its sign bit takes a floored term or a rounded one.
TEST_F(SplineGateTest, EachSmallNegativeSlopeIsExactAtEachFraction) {
  for (int32_t slope = -33; slope < 0; ++slope) {
    const model::Spline spline{
        .input_bits = 8, .fraction_bits = 5, .intercepts = {0, 0}, .slopes = {slope, -1}, .range_bits = 6};
    std::vector<Element> elements(64);
    for (int64_t input = 0; input < 64; ++input) {
      elements[input] = {input, generator_()};
    }
    expect_exact(*create_ot_spline_gate(spline, 20), spline, elements);
  }
}

// The table in journal/spline-gate.md.
TEST_F(SplineGateTest, EachFormOfASiluIsExactWithItsDocumentedCost) {
  const model::Spline spline = create_silu();
  const SplineGateDescription description(spline, 36, GuardBit::kPresent);
  const auto measure_form = [&](unsigned level_count, unsigned block_bits, SplineRings rings) {
    const auto gate = description.build_gate(create_form(description, level_count, block_bits, rings));
    expect_exact(*gate, spline, sample_shares(spline, 8192));
    const OtGateCost& cost = gate->get_cost();
    return std::array{static_cast<unsigned>(cost.bits_per_flight.size()), cost.count_message_bits(), cost.count_ots()};
  };
  EXPECT_THAT(measure_form(3, 2, kSplit), ElementsAre(8, 850, 129));
  EXPECT_THAT(measure_form(3, 0, kSplit), ElementsAre(7, 961, 121));
  EXPECT_THAT(measure_form(2, 0, kSplit), ElementsAre(6, 1044, 114));
  EXPECT_THAT(measure_form(1, 0, kSplit), ElementsAre(5, 1599, 91));
  EXPECT_THAT(measure_form(2, 0, kOutput), ElementsAre(5, 1882, 112));
  EXPECT_THAT(measure_form(1, 0, kOutput), ElementsAre(4, 2437, 89));
}

// The parameter is the observer.
class SplinePrivacyTest : public ::testing::TestWithParam<Side> {
 protected:
  static model::Spline create_small_spline(bool is_rectifier) {
    return {.input_bits = 13,
            .shift = 3,
            .fraction_bits = 2,
            .intercepts = {1, -2, 0, 1, 0, 1, -1, 0},
            .slopes = {3, -1, 0, 1, 2, -2, 0, 1},
            .range_bits = 7,
            .limit = 5,
            .is_rectifier = is_rectifier,
            .checks_lower = true,
            .checks_upper = true};
  }

  static void expect_uniform_view(const OtGate& gate, uint64_t seed_count) {
    const ViewCheck check(gate, GetParam());
    for (uint64_t seed = 0; seed < seed_count; ++seed) {
      EXPECT_TRUE(check.has_own_masks(seed)) << seed;
      EXPECT_TRUE(check.has_full_rank(seed)) << seed;
    }
  }
};

TEST_P(SplinePrivacyTest, EachReceivedBitOfEachFormHasItsOwnMask) {
  for (unsigned index = 0; index < 3 * 2 * 3 * 2; ++index) {
    SCOPED_TRACE(index);
    const SplineGateDescription description(create_small_spline(index / 18 == 1), 14, GuardBit::kPresent);
    expect_uniform_view(*description.build_gate(create_form(description, 1 + index % 3, index / 3 % 2 * 2,
                                                            static_cast<SplineRings>(index / 6 % 3))),
                        4);
  }
}

// These have pads of several words.
TEST_P(SplinePrivacyTest, EachReceivedBitOfASiluHasItsOwnMask) {
  const SplineGateDescription description(create_silu(), 36, GuardBit::kPresent);
  expect_uniform_view(*description.build_gate(create_form(description, 2, 0, kNarrow)), 2);
  expect_uniform_view(*description.build_gate(create_form(description, 3, 2, kSplit)), 2);
  expect_uniform_view(*description.build_gate(create_form(description, 1, 0, kOutput)), 2);
}

TEST_P(SplinePrivacyTest, DetectsEachReusedOt) {
  const SplineGateDescription description(create_small_spline(true), 14, GuardBit::kPresent);
  const std::shared_ptr<const OtGate> gate = description.build_gate(create_form(description, 2, 1, kNarrow));
  const std::vector<size_t>& slots = gate->get_slot_indexes(1 - GetParam());
  for (size_t index = 1; index < slots.size(); ++index) {
    const auto reuse_choices = [&](std::vector<SlotOts>& ots) {
      ots[slots[index]].choices = ots[slots[index - 1]].choices;
    };
    EXPECT_FALSE(ViewCheck(*gate, GetParam(), reuse_choices).has_own_masks_for_all_seeds()) << index;
  }
}

INSTANTIATE_TEST_SUITE_P(BothSides, SplinePrivacyTest, ::testing::Values(0, 1));

}  // namespace
}  // namespace twinfer::protocol::testing
