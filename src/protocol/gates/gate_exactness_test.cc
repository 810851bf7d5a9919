#include "protocol/testing/gate_exactness.h"

#include "protocol/gates/adder_gates.h"
#include "protocol/gates/rectify_gate.h"
#include "protocol/gates/requantize_gate.h"
#include "ring/bit_packing.h"

namespace twinfer::protocol::testing {
namespace {

Specification specify_rectify(unsigned input_bits, unsigned output_bits) {
  const int64_t half_ring = int64_t{1} << (input_bits - 1);
  const bool is_widening = output_bits > input_bits;
  return {"rectify",
          input_bits,
          output_bits,
          is_widening ? -(half_ring / 2) : 1 - half_ring,
          is_widening ? half_ring / 2 : half_ring - 1,
          [](int64_t x) { return std::max<int64_t>(x, 0); }};
}

Specification specify_extend(unsigned input_bits, unsigned output_bits) {
  return {"extend", input_bits, output_bits, 0, (int64_t{1} << (input_bits - 1)) - 1, [](int64_t x) { return x; }};
}

TEST_F(GateExactnessTest, RequantizeMatchesForEveryInputAtSmallWidths) {
  for (unsigned input_bits = 4; input_bits <= 8; ++input_bits) {
    for (unsigned shift = 0; shift + 4 <= input_bits; ++shift) {
      for (unsigned activation_bits = 1; shift + activation_bits + 3 <= input_bits; ++activation_bits) {
        const RequantizeWidths widths{input_bits, shift, activation_bits, 12};
        const Specification specification = specify_requantize(widths);
        expect_exact(*create_requantize_gate(widths), specification, enumerate_inputs(specification));
        expect_exact(*create_adder_requantize_gate(widths), specification, enumerate_inputs(specification));
      }
    }
  }
}

TEST_F(GateExactnessTest, RequantizeMatchesForEveryInputWithSeveralDigitsPerField) {
  const std::pair<RequantizeWidths, RequantizeDigits> cases[] = {
      {{9, 3, 3, 32}, {{1, 1, 1}, {1, 1, 1}, {2}}}, {{9, 2, 3, 9}, {{1, 1}, {2, 1}, {2, 2}}},
      {{8, 0, 1, 5}, {{}, {1}, {2, 2, 2, 2, 2}}},   {{9, 1, 1, 2}, {{1}, {1}, {3, 2, 3}}},
      {{8, 0, 2, 2}, {{}, {1, 1}, {2, 4}}},
  };
  for (const auto& [widths, digits] : cases) {
    const Specification specification = specify_requantize(widths);
    expect_exact(*create_requantize_gate(widths, digits), specification, enumerate_inputs(specification));
  }
}

TEST_F(GateExactnessTest, RequantizeMatchesOnSamplesAtEveryLegalWidth) {
  for (unsigned input_bits = 4; input_bits <= 32; ++input_bits) {
    for (unsigned shift = 0; shift + 4 <= input_bits; ++shift) {
      for (unsigned activation_bits = 1; shift + activation_bits + 3 <= input_bits; ++activation_bits) {
        const RequantizeWidths widths{input_bits, shift, activation_bits, static_cast<unsigned>(draw_number(1, 32))};
        const Specification specification = specify_requantize(widths);
        expect_exact(*create_requantize_gate(widths), specification, sample_inputs(specification, 4000));
        expect_exact(*create_adder_requantize_gate(widths), specification, sample_inputs(specification, 512));
      }
    }
  }
}

TEST_F(GateExactnessTest, RequantizeMatchesOnManySamplesAtModelWidths) {
  for (const RequantizeWidths& widths :
       {RequantizeWidths{28, 12, 10, 28}, {25, 12, 10, 12}, {30, 12, 10, 29}, {32, 14, 11, 32}, {32, 2, 10, 32}}) {
    const Specification specification = specify_requantize(widths);
    expect_exact(*create_requantize_gate(widths), specification, sample_inputs(specification, 1'000'000));
  }
}

TEST_F(GateExactnessTest, RectifyAndExtendMatchAtEveryWidth) {
  for (const InputOffset input_offset : {InputOffset::kAllowed, InputOffset::kAbsent, InputOffset::kPropagated}) {
    for (unsigned input_bits = 2; input_bits <= 32; ++input_bits) {
      for (unsigned output_bits = 1; output_bits <= 32; ++output_bits) {
        const auto check_gate = [&](const Gate& gate, const Specification& specification) {
          expect_exact(gate, specification,
                       input_bits <= 6 ? enumerate_inputs(specification) : sample_inputs(specification, 4000),
                       input_offset);
        };
        check_gate(*create_rectify_gate(input_bits, output_bits, input_offset),
                   specify_rectify(input_bits, output_bits));
        check_gate(*create_adder_rectify_gate(input_bits, output_bits, input_offset),
                   specify_rectify(input_bits, output_bits));
        if (output_bits > input_bits) {
          check_gate(*create_extend_gate(input_bits, output_bits, input_offset),
                     specify_extend(input_bits, output_bits));
        }
      }
    }
  }
}

TEST_F(GateExactnessTest, RectifyMatchesForEveryInputWithSeveralDigits) {
  for (const unsigned output_bits : {8, 9, 32}) {
    for (const DigitWidths& digits : {DigitWidths{2, 4}, {2, 3, 1}, {1, 2, 1, 1, 1}}) {
      const Specification specification = specify_rectify(8, output_bits);
      expect_exact(*create_rectify_gate(8, output_bits, InputOffset::kAbsent, digits), specification,
                   enumerate_inputs(specification), InputOffset::kAbsent);
    }
  }
}

TEST_F(GateExactnessTest, TruncateIsExactForAllWidths) {
  for (const TruncateWidths& widths : list_truncate_widths()) {
    const Specification specification = specify_truncate(widths);
    for (const CostWeights& weights : {CostWeights(), kFewestFlights}) {
      expect_exact(
          *create_truncate_gate(widths, weights), specification,
          specification.input_bits <= 7 ? enumerate_inputs(specification) : sample_inputs(specification, 4000));
    }
  }
}

TEST_F(GateExactnessTest, ReduceIsExactForAllWidths) {
  for (unsigned input_bits = 1; input_bits < 32; ++input_bits) {
    for (const unsigned output_bits : {input_bits + 1, 32U}) {
      const Specification specification = specify_reduce(input_bits, output_bits);
      for (const CostWeights& weights : kWeightCases) {
        expect_exact(*create_reduce_gate(input_bits, output_bits, weights), specification,
                     input_bits <= 7 ? enumerate_inputs(specification) : sample_inputs(specification, 4000),
                     InputOffset::kAbsent);
      }
    }
  }
}

// At 4 bits, each of the 512 triples of values meets each of the 256 pairs of masks 4 times on average.
TEST_F(GateExactnessTest, ThreeWayGateGivesTheMaximum) {
  constexpr size_t kBlock = ring::kBlockElementCount;
  for (const unsigned ring_bits : {4, 7, 12, 15, 20, 32}) {
    std::vector<int64_t> inputs(2048 * kBlock);
    std::vector<uint32_t> expected(inputs.size() / 2);
    for (size_t index = 0; index < expected.size(); ++index) {
      const auto draw_value = [&] { return draw_number(0, (int64_t{1} << (ring_bits - 1)) - 1); };
      const std::array values{draw_value(), draw_value(), draw_value()};
      inputs[index / kBlock * kBlock + index] = values[0] - values[2];
      inputs[index / kBlock * kBlock + index + kBlock] = values[1] - values[2];
      expected[index] = std::ranges::max(values) - values[2];
    }
    const auto gate = create_three_way_gate(ring_bits);
    GateRunner runner(*gate, inputs, ring_bits, {.has_input_offset = true, .input_count = 2});
    runner.run_protocol();
    EXPECT_TRUE(runner.reconstruct_outputs(ring_bits) == expected) << "ring_bits=" << ring_bits;
  }
}

}  // namespace
}  // namespace twinfer::protocol::testing
