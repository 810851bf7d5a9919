#include "model/weight_norms.h"

#include <gmock/gmock.h>

#include <cmath>

#include "model/model_file.h"
#include "model/sharing.h"
#include "model/testing/test_models.h"

namespace twinfer::model {
namespace {

CompiledModel build_model_with_norms() {
  CompiledModel model = testing::build_residual_model(1, 16, 16);
  declare_weight_norms(model.manifest.program, model.parameters);
  return model;
}

TEST(WeightNormsTest, TheLargestOutputChannelSetsTheBitLength) {
  Program program{.nodes = {{"input", Input{}, {}, {1, 1, 2}}, {"layer", Convolution{}, {0}, {1, 1, 2}}}};
  const auto declare = [&](std::array<int32_t, 4> weights) {
    Parameters parameters(2);
    parameters[1].weights = RingArray::copy_from(std::bit_cast<std::array<uint32_t, 4>>(weights));
    declare_weight_norms(program, parameters);
    return std::get<Convolution>(program.nodes[1].operation).squared_norm_bits;
  };
  EXPECT_EQ(declare({0, 0, 0, 0}), 1U);
  EXPECT_EQ(declare({5, -4, 0, 3}), 5U);
  EXPECT_EQ(declare({5, -4, 0, 4}), 6U);
  EXPECT_EQ(declare({INT32_MIN, 0, INT32_MIN, 0}), 64U);
}

TEST(WeightNormsTest, SharingRefusesAnUnderstatedNorm) {
  CompiledModel model = build_model_with_norms();
  ASSERT_TRUE(share_model(model, {}).is_ok());
  const auto node = std::ranges::find_if(model.manifest.program.nodes, [](const Node& candidate) {
    return std::holds_alternative<Convolution>(candidate.operation);
  });
  --std::get<Convolution>(node->operation).squared_norm_bits;
  const auto shares = share_model(model, {});
  ASSERT_FALSE(shares.is_ok());
  EXPECT_THAT(shares.get_error().message, ::testing::HasSubstr("exceed its declared squared_norm_bits"));
}

TEST(WeightNormsTest, StoredSharesAddUpModulo2To64AndHaveUniformHighWords) {
  const CompiledModel model = *parse_model(*serialize_model(build_model_with_norms()));
  const std::array<ModelShare, 2> written = *share_model(model, {});
  const std::array shares{*parse_share(serialize_share(written[0])), *parse_share(serialize_share(written[1]))};
  size_t weight_count = 0;
  std::array<double, 2> one_counts{};
  for (size_t node = 0; node < model.parameters.size(); ++node) {
    EXPECT_TRUE(model.parameters[node].high_weights.empty() && shares[0].parameters[node].high_bias.empty());
    for (size_t index = 0; index < model.parameters[node].weights.size(); ++index, ++weight_count) {
      uint64_t sum = 0;
      for (const size_t party : {0, 1}) {
        const NodeParameters& share = shares[party].parameters[node];
        sum += static_cast<uint64_t>(join_words(share.weights, share.high_weights, index));
        one_counts[party] +=
            std::popcount(share.high_weights[index] ^ share.weights[index]) + std::popcount(share.high_weights[index]);
      }
      ASSERT_EQ(static_cast<int64_t>(sum), static_cast<int32_t>(model.parameters[node].weights[index]));
    }
  }
  ASSERT_GT(weight_count, 1000U);
  const auto bit_count = static_cast<double>(64 * weight_count);
  EXPECT_THAT(one_counts, ::testing::Each(::testing::DoubleNear(bit_count / 2, 3 * std::sqrt(bit_count))));
}

// Otherwise the two files of one party would combine to weights.
TEST(WeightNormsTest, OneSeedGivesUnrelatedSharesWithAndWithoutNorms) {
  const std::array sharings{*share_model(build_model_with_norms(), {}),
                            *share_model(testing::build_residual_model(1, 16, 16), {})};
  EXPECT_NE(sharings[0][0].version->id, sharings[1][0].version->id);
  for (size_t node = 0; node < sharings[0][0].parameters.size(); ++node) {
    const NodeParameters& wide = sharings[0][0].parameters[node];
    const NodeParameters& narrow = sharings[1][0].parameters[node];
    EXPECT_TRUE(narrow.high_weights.empty());
    for (size_t index = 0; index < narrow.weights.size(); ++index) {
      ASSERT_NE(narrow.weights[index], wide.weights[index]);
      ASSERT_NE(narrow.weights[index], wide.high_weights[index]);
    }
  }
}

}  // namespace
}  // namespace twinfer::model
