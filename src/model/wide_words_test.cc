#include <gmock/gmock.h>

#include "base/testing/error_matcher.h"
#include "model/bounds.h"
#include "model/evaluator.h"
#include "model/model_file.h"
#include "model/sharing.h"
#include "model/testing/test_models.h"
#include "model/testing/wide_models.h"

namespace twinfer::model::testing {
namespace {

TEST(WideWordsTest, GiveTheResultsOfNarrowWordsAlsoFromAFile) {
  for (uint64_t seed = 0; seed < 400; ++seed) {
    const ExtraOperations extra_operations{seed >= 200, seed >= 200, seed >= 200, seed >= 200};
    const CompiledModel narrow = build_random_model(seed, extra_operations);
    const CompiledModel wide = *parse_model(*serialize_model(widen_words(build_random_model(seed, extra_operations))));
    ASSERT_EQ(wide.manifest.program.word_bits, 64);
    const RingArray input = generate_input(narrow.manifest.program, seed);
    const auto evaluate_model = [&](const CompiledModel& model) {
      const Evaluation evaluation =
          *Evaluator::create(model.manifest.program, model.parameters)->evaluate_with_clamp_count(input);
      return std::pair(evaluation.logits_fixed_point, evaluation.clamped_count);
    };
    ASSERT_EQ(evaluate_model(wide), evaluate_model(narrow)) << seed;
  }
}

TEST(WideWordsTest, AccumulatorAbove32BitsIsProvedAndExact) {
  constexpr int64_t kWeight = -1231235;
  constexpr int64_t kBias = 123456789012;
  constexpr int32_t kMinimum = -(1 << 20);
  Program program{
      {{"x", Input{-1231234, 1231234}}, {"gemm", Convolution{}, {0}}, {"gate", Requantize{0, 21, 21, kMinimum}, {1}}},
      {{2}},
      Conversion::kTable,
      64};
  const auto create_word = [](int64_t value) { return RingArray::copy_from(std::array{static_cast<uint32_t>(value)}); };
  Parameters parameters(3);
  parameters[1] = {create_word(kWeight), create_word(kBias), create_word(kWeight >> 32), create_word(kBias >> 32)};
  ASSERT_TRUE(assign_bit_widths(program, parameters).is_ok());
  EXPECT_EQ(std::get<Requantize>(program.nodes[2].operation).input_bits, 45);
  ASSERT_TRUE(verify_bit_widths(program, parameters).is_ok());
  const Evaluator evaluator = *Evaluator::create(program, parameters);
  for (const int32_t value : {-1231234, -1, 0, 100271, 1231234}) {
    EXPECT_THAT(*evaluator.evaluate_scan(create_word(value)), ::testing::ElementsAre((kWeight * value + kBias) >> 21));
  }
  parameters[1].high_weights[0] = 0;
  EXPECT_THAT(verify_bit_widths(program, parameters),
              IsError(ErrorCode::kInvalidArgument, "weight 0 has more than 32 bits"));
  program.word_bits = 32;
  EXPECT_THAT(validate_program(program), IsError(ErrorCode::kInvalidArgument, "input_bits 45 is outside"));
}

TEST(WideWordsTest, SharesAreUniformSumToTheParametersAndAreUnrelatedToNarrowOnes) {
  const CompiledModel model = widen_words(build_residual_model(1));
  const auto narrow_shares = *share_model(build_residual_model(1), Seed{});
  const auto shares = *share_model(model, Seed{});
  const std::array parsed = {*parse_share(serialize_share(shares[0])), *parse_share(serialize_share(shares[1]))};
  size_t weight_count = 0;
  size_t equal_count = 0;
  std::array<std::array<size_t, 64>, 2> one_counts{};
  for (size_t node = 0; node < model.parameters.size(); ++node) {
    const NodeParameters& values = model.parameters[node];
    for (size_t index = 0; index < values.bias.size(); ++index) {
      uint64_t sum = 0;
      for (const ModelShare& share : parsed) {
        sum += join_words(share.parameters[node].bias, share.parameters[node].high_bias, index);
      }
      ASSERT_EQ(static_cast<int64_t>(sum), join_words(values.bias, values.high_bias, index));
    }
    for (size_t index = 0; index < values.weights.size(); ++index, ++weight_count) {
      uint64_t sum = 0;
      for (const size_t party : {0, 1}) {
        const NodeParameters& share = parsed[party].parameters[node];
        const uint64_t word = join_words(share.weights, share.high_weights, index);
        sum += word;
        equal_count += share.weights[index] == narrow_shares[party].parameters[node].weights[index] ? 1 : 0;
        equal_count += share.weights[index] == share.high_weights[index] ? 1 : 0;
        for (size_t bit = 0; bit < 64; ++bit) {
          one_counts[party][bit] += word >> bit & 1;
        }
      }
      ASSERT_EQ(static_cast<int64_t>(sum), join_words(values.weights, values.high_weights, index));
    }
  }
  EXPECT_EQ(equal_count, 0);
  ASSERT_GT(weight_count, 4000);
  for (const std::array<size_t, 64>& counts : one_counts) {
    EXPECT_THAT(counts, ::testing::Each(::testing::AllOf(::testing::Gt(weight_count * 45 / 100),
                                                         ::testing::Lt(weight_count * 55 / 100))));
  }
}

}  // namespace
}  // namespace twinfer::model::testing
