// A client's shares may add up to anything. The protocol reduces them to model::get_enforced_range(), so that no ring
// wraps around and the outputs are not periodic in the weights.
#include <gtest/gtest.h>

#include "base/testing/seeded_random.h"
#include "model/bounds.h"
#include "model/evaluator.h"
#include "model/model_file.h"
#include "model/testing/test_models.h"
#include "protocol/testing/dealing.h"
#include "protocol/testing/lazy_evaluation.h"

namespace twinfer::protocol::testing {
namespace {

class InputBoundTest : public ::testing::TestWithParam<Mode> {
 protected:
  std::vector<int64_t> evaluate_arbitrary_shares(const model::CompiledModel& model, uint64_t seed) {
    const RingArray zeros = RingArray::create_zeroed(model.manifest.program.nodes[0].shape.get_element_count());
    return evaluate_shares(model, GetParam(),
                           {std::move(share_values(zeros, random_)[0]), std::move(share_values(zeros, random_)[0])},
                           seed)
        .outputs;
  }

  twinfer::testing::SeededRandom random_{1};
};

TEST_P(InputBoundTest, ArbitrarySharesGiveExactlyTheEnforcedRange) {
  for (const model::Input input :
       {model::Input{0, 15}, {-8, 7}, {3, 12}, {-5, -4}, {0, 255, true}, {3, 12, true}, {-5, -4, true}}) {
    model::CompiledModel model = model::testing::ModelBuilder(1, {128, 128, 1}, input).build_model("identity", {0});
    model.manifest.program.outputs[0].ring_bits = 32;
    const std::vector<int64_t> outputs = evaluate_arbitrary_shares(model, 1);
    const auto [minimum, maximum] = std::ranges::minmax(outputs);
    EXPECT_EQ((model::Interval{minimum, maximum}), model::get_enforced_range(input));
  }
}

// These are the ranges of release 0.1.0 for the inputs 0 to 1, -1 to 1, and two normalised ones.
TEST_P(InputBoundTest, ModelWithoutProofForTheWiderRangeGetsOnlyItsDeclaredRange) {
  for (const model::Input input : {model::Input{0, 255}, {-255, 255}, {-908, 1132}, {-2000, 2335}}) {
    for (const model::Conversion conversion : {model::Conversion::kTable, model::Conversion::kAdder}) {
      model::CompiledModel model = model::testing::ModelBuilder(1, {64, 128, 1}, input).build_model("identity", {0});
      model.manifest.input = {};
      model.manifest.program.outputs[0].ring_bits = 32;
      model.manifest.program.conversion = conversion;
      const Buffer file = *model::serialize_model(model);
      model = *model::parse_model(file);
      const auto [minimum, maximum] = std::ranges::minmax(evaluate_arbitrary_shares(model, 1));
      EXPECT_GE(minimum, input.minimum);
      EXPECT_LE(maximum, input.maximum);

      RingArray levels(model.manifest.program.nodes[0].shape.get_element_count());
      std::vector<int64_t> expected;
      for (uint32_t& level : levels) {
        level = expected.emplace_back(input.minimum + std::ssize(expected) % (input.maximum - input.minimum + 1));
      }
      EXPECT_EQ(evaluate_shares(model, GetParam(), share_values(levels, random_), 2).outputs, expected);
    }
  }
}

TEST_P(InputBoundTest, OutputsForArbitrarySharesAreThoseOfAnInputInTheEnforcedRange) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    model::testing::ModelBuilder builder(seed, {16, 16, 1});
    const model::TensorIndex features = builder.add_convolution(0, 4, model::testing::make_window(3, 1, 1));
    const model::TensorIndex activation = builder.add_requantize(features, 8);
    model::CompiledModel model = std::move(builder).build_model("stem", {0, activation});
    model::Program& program = model.manifest.program;
    ASSERT_TRUE(model::assign_bit_widths(program, model.parameters, model::InputRange::kEnforced).is_ok());

    const std::vector<int64_t> outputs = evaluate_arbitrary_shares(model, seed);
    RingArray input(program.nodes[0].shape.get_element_count());
    std::copy_n(outputs.begin(), input.size(), input.begin());
    EXPECT_GT(std::ranges::count_if(input, [](uint32_t value) { return value > 255; }), 100);
    // The plaintext evaluator refuses inputs outside the declared range.
    program.nodes[0].operation = model::Input{-256, 510};
    EXPECT_EQ(outputs, *model::Evaluator::create(program, model.parameters)->evaluate_scan(input));
  }
}

INSTANTIATE_TEST_SUITE_P(BothModes, InputBoundTest, ::testing::Values(Mode::kDealer, Mode::kPair));

}  // namespace
}  // namespace twinfer::protocol::testing
