// Random graphs with the operations that ReLU networks lack.
#include <gtest/gtest.h>

#include "base/testing/error_matcher.h"
#include "model/testing/test_models.h"
#include "model/testing/wide_models.h"
#include "protocol/testing/lazy_evaluation.h"

namespace twinfer::protocol {
namespace {

class RandomOperationsTest : public ::testing::TestWithParam<Mode> {};

TEST_P(RandomOperationsTest, GathersAreExact) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    testing::expect_exact_result(model::testing::build_random_model(seed, {.has_gathers = true}), GetParam(), seed);
  }
  testing::expect_exact_result(model::testing::build_segmentation_model(1, 64, /*has_scores=*/true), GetParam(), 1);
}

TEST_P(RandomOperationsTest, ProductsAreExactInNarrowAndWideRings) {
  for (uint64_t seed = 0; seed < 80; ++seed) {
    model::CompiledModel model = model::testing::build_random_model(seed, {.has_products = true});
    if (seed % 2 == 1) {
      model = model::testing::widen_rings(std::move(model), 38, seed);
    }
    testing::expect_exact_result(model, GetParam(), seed);
  }
}

TEST_P(RandomOperationsTest, ProductsOfSeveralChunksAreExact) {
  testing::expect_exact_result(model::testing::build_product_model(1, 48), GetParam(), 1);
}

TEST(MatrixProductTest, RingAboveTheLatticeLimitNeedsADealer) {
  const model::CompiledModel model = model::testing::widen_rings(model::testing::build_product_model(1), 39, 1);
  testing::expect_exact_result(model, Mode::kDealer, 1);
  EXPECT_THAT(create_plan(model.manifest.program, Mode::kPair),
              IsError(ErrorCode::kInvalidArgument, "needs a ring of 39 bits, above the limit of 38"));
}

TEST_P(RandomOperationsTest, SplinesAndTheirRangeBitsAreExactInNarrowAndWideRings) {
  for (uint64_t seed = 0; seed < 90; ++seed) {
    model::CompiledModel model = model::testing::build_random_model(seed, {.has_splines = true});
    for (model::Node& node : model.manifest.program.nodes) {
      if (auto* spline = std::get_if<model::Spline>(&node.operation)) {
        spline->checks_lower = seed % 5 == 1;
        spline->checks_upper = seed % 5 == 2;
      }
    }
    model = model::testing::set_clips(std::move(model), true);
    if (seed % 2 == 1) {
      model = model::testing::widen_rings(std::move(model), 38, seed);
    }
    testing::expect_exact_result(model, GetParam(), seed, {.round_trip_ms = seed % 3 == 0 ? 30U : 0U});
  }
}

// A chunk holds fewer blocks of a spline's pads than a piece has.
TEST_P(RandomOperationsTest, SplinesOfSeveralChunksAreExact) {
  model::testing::ModelBuilder builder(1, {40, 40, 1});
  const model::TensorIndex output = builder.add_spline(builder.add_convolution(0, 20, {}), true);
  model::CompiledModel model = std::move(builder).build_model("spline", {output});
  model.manifest.program.outputs[0].ring_bits = 32;
  testing::expect_exact_result(model::testing::widen_rings(std::move(model), 38, 1), GetParam(), 1,
                               {.round_trip_ms = UINT32_MAX, .bandwidth_mbit_s = UINT32_MAX});
}

INSTANTIATE_TEST_SUITE_P(BothModes, RandomOperationsTest, ::testing::Values(Mode::kDealer, Mode::kPair));

}  // namespace
}  // namespace twinfer::protocol
