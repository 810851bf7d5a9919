#include "digit_tree_gate.h"
#include "point_function_gate.h"
#include "protocol/testing/gate_exactness.h"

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

}  // namespace
}  // namespace twinfer::protocol::testing
