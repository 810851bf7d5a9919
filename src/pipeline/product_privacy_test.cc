// What a server receives for Products in whole scans. protocol/triples/triple_exchange_test.cc covers their triples.
#include <gtest/gtest.h>

#include "model/testing/test_models.h"
#include "model/testing/wide_models.h"
#include "pipeline/testing/engine_pair.h"
#include "pipeline/testing/uniformity.h"

namespace twinfer::pipeline::testing {
namespace {

using Kind = model::Product::Kind;

// Every factor is one secret constant, whose shares are equal in all scans. So a mask that serves two factors, two
// Products or two scans repeats a message.
model::CompiledModel build_constant_products() {
  model::testing::ModelBuilder builder(/*seed=*/1, {2, 2, 1});
  const model::TensorIndex factor = builder.add_constant({3, 20, 20}, /*is_per_element=*/true);
  const model::TensorIndex scalars = builder.add_constant({1, 1, 20}, /*is_per_element=*/true);
  const std::vector<model::TensorIndex> outputs = {builder.add_product(Kind::kBroadcast, {factor, factor}),
                                                   builder.add_product(Kind::kBroadcast, {factor, scalars}),
                                                   builder.add_product(Kind::kSumOfSquares, {factor})};
  model::CompiledModel model = std::move(builder).build_model("products", outputs);
  for (model::Output& output : model.manifest.program.outputs) {
    output.ring_bits = 32;
  }
  return model;
}

// The same for one Product of `kind`, in a ring of 38 bits.
model::CompiledModel build_wide_constant_product(Kind kind) {
  model::testing::ModelBuilder builder(/*seed=*/1, {2, 2, 1});
  const model::TensorIndex factor = builder.add_constant({3, 20, 20}, /*is_per_element=*/true);
  const model::TensorIndex output = builder.add_requantize(builder.add_product(kind, {factor, factor}), 8);
  return model::testing::widen_rings(std::move(builder).build_model("product", {output}), 38, /*seed=*/1);
}

void expect_fresh_masks(const model::CompiledModel& model, protocol::Mode mode, size_t min_message_count) {
  EnginePair pair(model, {.mode = mode});
  const WeightMask mask = pair.announce_weight_mask();
  pair.open_weight_mask(mask);
  ASSERT_TRUE(pair.run_until_idle());
  std::vector<Buffer> messages;
  for (const size_t party : {0, 1}) {
    pair.get_outgoing_link(party).set_frame_observer([&](const Frame& frame) {
      if (!frame.payload.empty()) {
        messages.push_back(Buffer::copy_from(frame.payload));
      }
    });
  }
  pair.submit_batch(pair.generate_scans(mask, 4));
  ASSERT_TRUE(pair.run_until_idle());
  pair.expect_exact_outputs();
  EXPECT_GE(messages.size(), min_message_count);
  for (const Buffer& message : messages) {
    EXPECT_TRUE(is_uniform(split_planes(message, 1)));
  }
  EXPECT_EQ(count_repeated_pieces({messages.begin(), messages.end()}), 0);
}

class ProductPrivacyTest : public ::testing::TestWithParam<protocol::Mode> {};

TEST_P(ProductPrivacyTest, FactorsLeaveOnlyUnderFreshMasks) {
  expect_fresh_masks(build_constant_products(), GetParam(), 2 * 4 * 5);
}

TEST_P(ProductPrivacyTest, FactorsOfMatricesAndOfWideRingsLeaveOnlyUnderFreshMasks) {
  for (const Kind kind : {Kind::kMatrix, Kind::kBroadcast}) {
    expect_fresh_masks(build_wide_constant_product(kind), GetParam(), 2 * 4 * 2);
  }
}

INSTANTIATE_TEST_SUITE_P(BothModes, ProductPrivacyTest,
                         ::testing::Values(protocol::Mode::kDealer, protocol::Mode::kPair));

}  // namespace
}  // namespace twinfer::pipeline::testing
