#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "model/bounds.h"
#include "model/evaluator.h"
#include "model/testing/test_models.h"
#include "model/testing/wide_models.h"
#include "protocol/testing/lazy_evaluation.h"

namespace twinfer::protocol {
namespace {

// One channel for each threshold from -8 to 7 and each flip bit, on inputs in the same range.
model::CompiledModel build_threshold_model() {
  model::testing::ModelBuilder builder(/*seed=*/1, {16, 16, 1}, {-8, 7});
  const model::TensorIndex output =
      builder.add_threshold(builder.add_concatenation(std::vector<model::TensorIndex>(32)));
  model::CompiledModel model = std::move(builder).build_model("threshold", {output});
  for (uint32_t channel = 0; channel < 32; ++channel) {
    model.parameters[output].bias[channel] = channel / 2 - 8;
    model.parameters[output].bias[32 + channel] = channel % 2;
    model.parameters[output].bias[64 + channel] = 1;
  }
  TWINFER_CHECK(model::assign_bit_widths(model.manifest.program, model.parameters).is_ok());
  return model;
}

model::Threshold& get_threshold(model::CompiledModel& model) {
  return std::get<model::Threshold>(model.manifest.program.nodes.back().operation);
}

TEST(ThresholdTest, ReferenceKeepsTheSideThatTheFlipBitSelects) {
  const model::CompiledModel model = build_threshold_model();
  const RingArray input = model::testing::generate_input(model.manifest.program, 1);
  const auto logits = *model::Evaluator::create(model.manifest.program, model.parameters)->evaluate_scan(input);
  for (size_t index = 0; index < input.size() * 32; ++index) {
    const int difference = static_cast<int>(input[index / 32]) - (static_cast<int>(index % 32 / 2) - 8);
    ASSERT_EQ(logits[index], 1 + (index % 2 == 0 ? std::max(difference, 0) : std::min(difference, 0)));
  }
}

TEST(ThresholdTest, ProofRefusesAThresholdOrAFlipBitOutsideTheGatesDomain) {
  const auto verify_bias = [](size_t index, int32_t value) {
    model::CompiledModel model = build_threshold_model();
    EXPECT_EQ(get_threshold(model).value_bits, 4);
    model.parameters.back().bias[index] = value;
    model.manifest.program.outputs[0].ring_bits = 32;
    const Status status = model::verify_bit_widths(model.manifest.program, model.parameters);
    return status.is_ok() ? "" : status.get_error().message;
  };
  EXPECT_EQ(verify_bias(0, -8), "");
  EXPECT_THAT(verify_bias(0, -9), ::testing::HasSubstr("its thresholds need 5"));
  EXPECT_THAT(verify_bias(0, 8), ::testing::HasSubstr("its thresholds need 5"));
  EXPECT_THAT(verify_bias(32, 2), ::testing::HasSubstr("flip bit"));
}

TEST(ThresholdTest, WidthDoesNotDependOnTheFlipBits) {
  model::CompiledModel model = build_threshold_model();
  for (const uint32_t flip_bit : {0, 1}) {
    std::ranges::fill(std::span(model.parameters.back().bias).subspan(32, 32), flip_bit);
    ASSERT_TRUE(model::assign_bit_widths(model.manifest.program, model.parameters).is_ok());
    EXPECT_EQ(get_threshold(model).value_bits, 4);
  }
}

class ThresholdModeTest : public ::testing::TestWithParam<Mode> {};

// Each seed shares the flip bits anew, so all four pairs of their shares' lowest bits occur.
TEST_P(ThresholdModeTest, IsExactForEachThresholdAndOutputRing) {
  model::CompiledModel model = build_threshold_model();
  for (uint32_t ring_bits = 6; ring_bits <= 32; ++ring_bits) {
    model.manifest.program.outputs[0].ring_bits = ring_bits;
    testing::expect_exact_result(model, GetParam(), ring_bits);
  }
}

TEST_P(ThresholdModeTest, RandomGraphsAreExact) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    model::CompiledModel model = model::testing::build_random_model(seed, {.has_thresholds = true});
    if (seed % 4 == 0) {
      model = model::testing::widen_rings(std::move(model), 38, seed);
    }
    testing::expect_exact_result(model, GetParam(), seed);
  }
}

INSTANTIATE_TEST_SUITE_P(BothModes, ThresholdModeTest, ::testing::Values(Mode::kDealer, Mode::kPair));

}  // namespace
}  // namespace twinfer::protocol
