// Random graphs with the operations that ReLU networks lack.
#include <gtest/gtest.h>

#include "model/testing/test_models.h"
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

INSTANTIATE_TEST_SUITE_P(BothModes, RandomOperationsTest, ::testing::Values(Mode::kDealer, Mode::kPair));

}  // namespace
}  // namespace twinfer::protocol
