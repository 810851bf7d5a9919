#include "compiler/weightless_lowering.h"

#include <gtest/gtest.h>

namespace twinfer::compiler {
namespace {

// The public operation that divides `bias` + 3 * (an input from -1024 to 1023) by 4.
model::Requantize lower_biased_truncation(double bias) {
  const GraphNode node{.name = "truncation", .shape = {1, 1, 1}};
  ProgramBuilder builder(32);
  const model::TensorIndex input = builder.add_node(node, model::Input{-1024, 1023, true}, {});
  const model::TensorIndex sum =
      builder.add_node(node, model::Convolution{}, {input}, builder.encode_parameters(std::array{3.0}, {&bias, 1}));
  const model::TensorIndex result = *lower_truncation(builder, node, sum, /*shift=*/2, std::nullopt);
  model::Program& program = builder.get_program();
  program.outputs = {{result}};
  EXPECT_TRUE(model::assign_bit_widths(program, builder.get_parameters(), model::InputRange::kEnforced).is_ok());
  return std::get<model::Requantize>(program.nodes[result].operation);
}

TEST(WeightlessLoweringTest, TruncationPublishesOnlyBitCountsOfItsBounds) {
  for (const double bias : {-900, -7, 0, 13, 800}) {
    const model::Requantize requantize = lower_biased_truncation(bias);
    EXPECT_EQ(requantize.minimum, -1024) << bias;
    EXPECT_EQ(requantize.activation_bits, 11) << bias;
  }
  EXPECT_EQ(lower_biased_truncation(-1100).minimum, -2048);
  EXPECT_EQ(lower_biased_truncation(5000).minimum, 0);
}

}  // namespace
}  // namespace twinfer::compiler
