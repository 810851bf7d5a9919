#include "digit_tree_gate.h"
#include "point_function_gate.h"
#include "protocol/testing/gate_exactness.h"
#include "ring/bit_packing.h"
#include "three_way_gate.h"

namespace twinfer::protocol::testing {
namespace {

TEST_F(GateExactnessTest, RequantizeAlternativesMatchForEveryInputAtSmallWidths) {
  for (const RequantizeWidths& widths : {RequantizeWidths{5, 1, 1, 8}, {8, 2, 3, 12}, {8, 3, 1, 32}}) {
    const Specification specification = specify_requantize(widths);
    expect_exact(*create_point_function_gate(widths), specification, enumerate_inputs(specification));
    for (const unsigned digit_bits : {1, 2}) {
      expect_exact(*create_digit_tree_gate(widths, digit_bits), specification, enumerate_inputs(specification));
    }
  }
}

TEST_F(GateExactnessTest, RequantizeAlternativesMatchOnSamplesAtModelWidths) {
  for (const RequantizeWidths& widths : {RequantizeWidths{28, 12, 10, 28}, {24, 11, 9, 11}, {32, 14, 11, 32}}) {
    const Specification specification = specify_requantize(widths);
    expect_exact(*create_point_function_gate(widths), specification, sample_inputs(specification, 100'000));
    for (const unsigned digit_bits : {1, 2, 3, 4}) {
      expect_exact(*create_digit_tree_gate(widths, digit_bits), specification, sample_inputs(specification, 100'000));
    }
  }
}

// At 4 bits, the samples cover each of the 125 triples of values with each of the 256 pairs of masks.
TEST_F(GateExactnessTest, ThreeWayGateGivesTheMaximum) {
  constexpr size_t kBlock = ring::kBlockElementCount;
  for (const unsigned ring_bits : {4, 7, 11, 12, 20}) {
    std::vector<int64_t> inputs(2048 * kBlock);
    std::vector<uint32_t> expected(inputs.size() / 2);
    for (size_t index = 0; index < expected.size(); ++index) {
      const auto draw_value = [&] { return draw_number(0, int64_t{1} << (ring_bits - 2)); };
      const std::array values{draw_value(), draw_value(), draw_value()};
      inputs[index / kBlock * kBlock + index] = values[0] - values[2];
      inputs[index / kBlock * kBlock + index + kBlock] = values[1] - values[2];
      expected[index] = std::ranges::max(values) - values[2];
    }
    const auto gate = create_three_way_gate(ring_bits);
    GateRunner runner(*gate, inputs, ring_bits, {.input_count = 2});
    runner.run_protocol();
    EXPECT_TRUE(runner.reconstruct_outputs(ring_bits) == expected) << "ring_bits=" << ring_bits;
  }
}

}  // namespace
}  // namespace twinfer::protocol::testing
