// What a server receives for Splines in wide rings, in whole scans. protocol/ot_gates/spline_gate_test.cc checks single
// gates exactly.
#include <gtest/gtest.h>

#include "model/testing/test_models.h"
#include "model/testing/wide_models.h"
#include "pipeline/testing/engine_pair.h"
#include "pipeline/testing/uniformity.h"
#include "ring/bit_packing.h"

namespace twinfer::pipeline::testing {
namespace {

// Two equal gates read one secret constant, whose shares are equal in all scans. So an OT that serves two gates or two
// scans repeats a message.
model::CompiledModel build_constant_splines() {
  model::testing::ModelBuilder builder(/*seed=*/1, {2, 2, 1});
  const model::TensorIndex input = builder.add_constant({16, 16, 8}, /*is_per_element=*/true);
  const model::TensorIndex first = builder.add_spline(input, /*is_rectifier=*/true);
  const model::TensorIndex second = builder.add_spline(input, /*is_rectifier=*/true);
  const model::TensorIndex output =
      builder.add_requantize(builder.add_convolution(builder.add_weighted_sum({first, second}, {1, 1}), 8, {}), 8);
  model::CompiledModel model =
      model::testing::widen_rings(std::move(builder).build_model("splines", {output}), /*max_ring_bits=*/38, 1);
  std::vector<model::Node>& nodes = model.manifest.program.nodes;
  std::get<model::Spline>(nodes[first].operation).input_bits = 38;
  nodes[second].operation = nodes[first].operation;
  return model;
}

class SplineScanPrivacyTest : public ::testing::TestWithParam<protocol::Mode> {};

TEST_P(SplineScanPrivacyTest, AllThatAServerSendsIsUniformAndNeverRepeats) {
  const model::CompiledModel model = build_constant_splines();
  EnginePair pair(model, {.mode = GetParam()});
  std::vector<Buffer> messages;
  for (const size_t party : {0, 1}) {
    pair.get_outgoing_link(party).set_frame_observer([&](const Frame& frame) {
      if (frame.payload.size() >= ring::kBlockBytesPerBit) {
        messages.push_back(Buffer::copy_from(frame.payload));
      }
    });
  }
  const WeightMask mask = pair.announce_weight_mask();
  pair.open_weight_mask(mask);
  pair.submit_batch(pair.generate_scans(mask, 3));
  ASSERT_TRUE(pair.run_until_idle());
  pair.expect_exact_outputs();
  EXPECT_GE(messages.size(), 3 * 2 * 4);
  for (const Buffer& message : messages) {
    EXPECT_TRUE(is_uniform(split_planes(message, 1)));
  }
  EXPECT_EQ(count_repeated_pieces({messages.begin(), messages.end()}), 0);
}

INSTANTIATE_TEST_SUITE_P(BothModes, SplineScanPrivacyTest,
                         ::testing::Values(protocol::Mode::kDealer, protocol::Mode::kPair));

}  // namespace
}  // namespace twinfer::pipeline::testing
