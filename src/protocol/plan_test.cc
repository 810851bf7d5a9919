#include "protocol/plan.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <set>

#include "base/testing/error_matcher.h"
#include "model/bounds.h"
#include "model/model_file.h"
#include "model/testing/test_models.h"
#include "model/testing/wide_models.h"
#include "protocol/pair_bundle.h"
#include "protocol/testing/lazy_evaluation.h"

namespace twinfer::protocol {
namespace {

using ::testing::ElementsAre;

class PlanModeTest : public ::testing::TestWithParam<Mode> {
 protected:
  static void expect_exact_result(const model::CompiledModel& model, uint64_t seed) {
    testing::expect_exact_result(model, GetParam(), seed);
  }

  static bool has_stage(const model::CompiledModel& model, std::string_view name) {
    const std::shared_ptr<const Plan> plan = *create_plan(model.manifest.program, GetParam());
    return std::ranges::any_of(plan->stages, [&](const Stage& stage) { return stage.name.ends_with(name); });
  }
};

INSTANTIATE_TEST_SUITE_P(BothModes, PlanModeTest, ::testing::Values(Mode::kDealer, Mode::kPair));

TEST_P(PlanModeTest, ResidualModelEqualsThePlaintextEvaluation) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    expect_exact_result(model::testing::set_clips(model::testing::build_residual_model(seed), seed % 2 == 0), seed);
  }
}

TEST_P(PlanModeTest, TensorsOfSeveralChunksEqualThePlaintextEvaluation) {
  expect_exact_result(model::testing::set_clips(model::testing::build_residual_model(1, 112, 48), false), 1);
}

TEST_P(PlanModeTest, RandomGraphsEqualThePlaintextEvaluation) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    expect_exact_result(model::testing::build_random_model(seed), seed);
  }
}

// Has a Clip, since a pool keeps only some out-of-range bits. See range_bit_test.cc.
model::CompiledModel build_stem_model(uint64_t seed, bool has_second_consumer) {
  model::testing::ModelBuilder builder(seed, {static_cast<uint32_t>(20 + seed % 7), 22, 1}, {-128, 127});
  const model::TensorIndex activation = builder.add_requantize(
      builder.add_convolution(0, 5, model::testing::make_window(3, 1, 1)), 4 + seed % 5, seed % 3 == 0 ? -8 : 0);
  ring::Window window = model::testing::make_window(3, 2, seed % 2);
  window.columns.size = 2 + seed / 2 % 3;
  std::vector<model::TensorIndex> outputs{builder.add_max_pool(activation, window)};
  if (has_second_consumer) {
    outputs.push_back(activation);
  }
  return model::testing::set_clips(std::move(builder).build_model("stem", outputs), true);
}

TEST_P(PlanModeTest, ClampAfterThePoolEqualsThePlaintextEvaluation) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    const model::CompiledModel model = build_stem_model(seed, false);
    EXPECT_TRUE(has_stage(model, "truncate round 0")) << seed;
    expect_exact_result(model, seed);
  }
}

TEST_P(PlanModeTest, ActivationWithASecondConsumerIsClampedBeforeThePool) {
  const model::CompiledModel model = build_stem_model(1, true);
  EXPECT_FALSE(has_stage(model, "truncate round 0"));
  expect_exact_result(model, 1);
}

// The pool has every stride, padding and dilation on every size modulo 4, and the widths go down to 1 bit.
model::CompiledModel build_narrow_pool_model(uint64_t seed) {
  std::mt19937_64 generator(seed);
  const auto draw = [&](uint32_t minimum, uint32_t maximum) {
    return minimum + static_cast<uint32_t>(generator() % (maximum - minimum + 1));
  };
  model::testing::ModelBuilder builder(seed, {draw(5, 24), draw(5, 24), 1}, {-128, 127});
  const model::TensorIndex product = builder.add_convolution(0, 5, model::testing::make_window(draw(1, 2)));
  const model::TensorIndex activation = builder.add_requantize(product, 4, seed % 3 == 0 ? -8 : 0);
  const ring::Window window{{3, draw(1, 3), draw(1, 2), draw(1, 2)}, {3, draw(1, 3), 1, draw(0, 2)}};
  const model::TensorIndex pool = builder.add_max_pool(activation, window);
  model::CompiledModel model = std::move(builder).build_model("stem", {pool});
  model::Program& program = model.manifest.program;
  auto& requantize = std::get<model::Requantize>(program.nodes[activation].operation);
  requantize.shift = draw(1, 16);
  requantize.activation_bits =
      model::get_narrow_activation_bits(requantize, (*model::compute_bounds(program, model.parameters))[product]);
  requantize.has_narrow_input = true;
  requantize.is_clip = requantize.minimum != 0;
  TWINFER_CHECK(model::assign_bit_widths(program, model.parameters).is_ok());
  program.outputs[0].ring_bits = draw(program.outputs[0].ring_bits, 32);
  return model;
}

TEST_P(PlanModeTest, NarrowPoolEqualsThePlaintextEvaluation) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    const model::CompiledModel model = build_narrow_pool_model(seed);
    ASSERT_TRUE(model::verify_bit_widths(model.manifest.program, model.parameters).is_ok());
    EXPECT_FALSE(has_stage(model, "requantize round 0")) << seed;
    expect_exact_result(model, seed);
  }
}

TEST_P(PlanModeTest, NarrowInputOfAnotherPoolOrOfAnOutputIsClampedFirst) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    model::CompiledModel model = build_narrow_pool_model(seed);
    model::Program& program = model.manifest.program;
    if (seed % 2 == 0) {
      std::get<model::MaxPool>(program.nodes[3].operation).window.columns.size = 4;
    } else {
      program.outputs.push_back({2, 32});
    }
    EXPECT_FALSE(has_stage(model, "truncate round 0")) << seed;
    expect_exact_result(model, seed);
  }
}

TEST_P(PlanModeTest, RandomGraphsWithWideRingsEqualThePlaintextEvaluation) {
  for (uint64_t seed = 0; seed < 120; ++seed) {
    expect_exact_result(
        model::testing::widen_rings(model::testing::build_random_model(seed, {.has_gathers = seed % 2 == 0}),
                                    33 + seed % 24, seed),
        seed);
  }
}

TEST_P(PlanModeTest, WideTensorsOfSeveralChunksEqualThePlaintextEvaluation) {
  model::CompiledModel model = model::testing::set_clips(model::testing::build_residual_model(1, 64, 32), false);
  expect_exact_result(model::testing::widen_rings(std::move(model), 38, 1), 1);
}

// The first output clamps. The second only shifts, and takes the accumulator's guard bits with OTs.
TEST_P(PlanModeTest, AccumulatorsAbove32BitsEqualThePlaintextEvaluation) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    model::CompiledModel model = model::testing::widen_words(model::testing::build_tiny_model(seed));
    model::Program& program = model.manifest.program;
    const ring::Shape shape = program.nodes[1].shape;
    program.nodes.resize(2);
    program.nodes.push_back({"scale", model::WeightedSum{{-(1 << 30) - 1}, -7}, {1}, shape});
    program.nodes.push_back({"clamp", model::Requantize{0, 33, 12, -2048}, {2}, shape});
    program.nodes.push_back({"shift", model::Requantize{55, 34, 20, -(1 << 19), false, false, true}, {2}, shape});
    program.outputs = {{3}, {4}};
    model.parameters.resize(2);
    model.parameters.resize(program.nodes.size());
    ASSERT_TRUE(model::assign_bit_widths(program, model.parameters).is_ok());
    EXPECT_EQ((*create_plan(program, GetParam()))->word_bits, 64U);
    expect_exact_result(model, seed);
  }
}

TEST_P(PlanModeTest, WideWordsChangeNoPlanWhoseRingsHave32Bits) {
  const model::CompiledModel wide = model::testing::widen_words(model::testing::build_residual_model(1));
  EXPECT_EQ((*create_plan(wide.manifest.program, GetParam()))->digest,
            (*create_plan(model::testing::build_residual_model(1).manifest.program, GetParam()))->digest);
  expect_exact_result(wide, 1);
}

TEST(PlanTest, AnInputOf32BitsIsRefusedBeforeAWideRing) {
  const model::Program program{
      {{"input", model::Input{-(1 << 30), 1 << 30}, {}, {}}, {"relu", model::Requantize{40, 20, 10}, {0}, {}}},
      {{1, 32}},
      model::Conversion::kTable,
      64};
  EXPECT_THAT(create_plan(program), IsError(ErrorCode::kInvalidArgument, "more than 2^31 values"));
}

TEST(PlanTest, ModelFileKeepsHasNarrowInputAndItsProofIsTight) {
  model::CompiledModel model = *model::parse_model(*model::serialize_model(build_narrow_pool_model(0)));
  auto& requantize = std::get<model::Requantize>(model.manifest.program.nodes[2].operation);
  EXPECT_TRUE(requantize.has_narrow_input);
  --requantize.activation_bits;
  EXPECT_THAT(model::verify_bit_widths(model.manifest.program, model.parameters).get_error().message,
              ::testing::HasSubstr("but has_narrow_input needs"));
}

// The declared range is the smallest that holds the proved one.
model::CompiledModel build_unclamped_model(uint64_t seed) {
  model::testing::ModelBuilder builder(seed, {16, 16, 1}, {-128, 127, true});
  const model::TensorIndex product = builder.add_convolution(0, 5, {});
  const model::TensorIndex shifted = builder.add_requantize(product, 4);
  model::CompiledModel model = std::move(builder).build_model("shift", {shifted});
  model::Program& program = model.manifest.program;
  const auto shift = static_cast<uint32_t>(1 + seed % 12);
  uint32_t bits = 1;
  do {
    ++bits;
    program.nodes[shifted].operation = model::Requantize{.input_bits = shift + bits + 1,
                                                         .shift = shift,
                                                         .activation_bits = bits,
                                                         .minimum = -(1 << (bits - 1)),
                                                         .is_unclamped = true};
    program.outputs[0].ring_bits = seed % 5 == 0 ? 32 : bits + seed % 5 - 1;
  } while (!model::verify_bit_widths(program, model.parameters).is_ok());
  return model;
}

TEST_P(PlanModeTest, UnclampedRequantizeEqualsThePlaintextEvaluation) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    const model::CompiledModel model = *model::parse_model(*model::serialize_model(build_unclamped_model(seed)));
    EXPECT_TRUE(has_stage(model, "reduce round 0") && has_stage(model, "truncate round 0")) << seed;
    for (const uint32_t round_trip_ms : {0, 1000}) {
      testing::expect_exact_result(model, GetParam(), seed, {round_trip_ms});
    }
  }
}

TEST(PlanTest, UnclampedRequantizeWithAnotherRingIsRefused) {
  model::Program program = build_unclamped_model(0).manifest.program;
  ++std::get<model::Requantize>(program.nodes[2].operation).input_bits;
  EXPECT_THAT(create_plan(program).get_error().message, ::testing::HasSubstr("is_unclamped requires"));
}

TEST_P(PlanModeTest, AdderConversionEqualsThePlaintextEvaluation) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    model::CompiledModel model = model::testing::build_random_model(seed);
    model.manifest.program.conversion = model::Conversion::kAdder;
    expect_exact_result(model, seed);
  }
}

TEST(PlanTest, AdderConversionTakesMoreFlights) {
  model::Program program = model::testing::build_residual_model(1).manifest.program;
  const uint32_t table_flight_count = (*create_plan(program))->cost.flight_count;
  program.conversion = model::Conversion::kAdder;
  EXPECT_GT((*create_plan(program))->cost.flight_count, 2 * table_flight_count);
}

TEST_P(PlanModeTest, ConvolutionsOfOneTensorShareOneOpening) {
  model::testing::ModelBuilder builder(1, {16, 16, 4});
  const model::TensorIndex wide = builder.add_convolution(0, 8, model::testing::make_window(3, 1, 1));
  const model::TensorIndex narrow = builder.add_convolution(0, 8, model::testing::make_window(1));
  const model::TensorIndex sum = builder.add_weighted_sum({wide, narrow}, {1, 1});
  const model::CompiledModel model = std::move(builder).build_model("branches", {sum});
  const std::shared_ptr<const Plan> plan = *create_plan(model.manifest.program, GetParam());
  EXPECT_EQ(plan->cost.flight_count - plan->node_costs[0].flight_count, 1U);
  EXPECT_EQ(plan->cost.peer_bytes - plan->node_costs[0].peer_bytes,
            16U * 16 * 4 * plan->program.outputs[0].ring_bits / 8);
  expect_exact_result(model, 1);
}

// Two convolutions, their sum and a Requantize. The first convolution is tensor 1, and the sum tensor 3.
model::CompiledModel build_sum_model(int32_t first_multiplier, std::vector<model::TensorIndex> outputs) {
  model::testing::ModelBuilder builder(1, {16, 16, 2});
  const model::TensorIndex first = builder.add_convolution(0, 8, {});
  const model::TensorIndex sum =
      builder.add_weighted_sum({first, builder.add_convolution(0, 8, {})}, {first_multiplier, 1});
  // With shift 0 and no clamped value, an error of 1 changes the output.
  outputs.push_back(builder.add_requantize(sum, 20, -(1 << 19)));
  return std::move(builder).build_model("sum", outputs);
}

TEST(PlanTest, OtsRemoveOnlyTheGuardBitsOfProductsThatHaveAnotherUseThanOneGate) {
  const auto list_removed_layers = [](const model::CompiledModel& model) {
    testing::expect_exact_result(model, Mode::kPair, 1);
    const std::shared_ptr<const Plan> plan = *create_plan(model.manifest.program, Mode::kPair);
    std::set<uint32_t> layers;
    for (const GuardRecord& guard : plan->pair_bundle->guards) {
      layers.insert(guard.weight_layer);
    }
    return layers;
  };
  EXPECT_THAT(list_removed_layers(build_sum_model(1, {})), ElementsAre());
  EXPECT_THAT(list_removed_layers(build_sum_model(3, {})), ElementsAre(0));
  EXPECT_THAT(list_removed_layers(build_sum_model(1, {1})), ElementsAre(0));
  EXPECT_THAT(list_removed_layers(build_sum_model(1, {3})), ElementsAre(0, 1));
  // Only the logits.
  EXPECT_THAT(list_removed_layers(model::testing::build_residual_model(1)), ElementsAre(6));
}

// The product has one more bit than the ring, and Winograd's algorithm takes two more. 32 bits take two products.
TEST_P(PlanModeTest, ConvolutionsInTheWidestRingsEqualThePlaintextEvaluation) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    model::testing::ModelBuilder builder(seed, {9, 9, 16});
    const ring::Window window = model::testing::make_window(3, 1, 1);
    const model::TensorIndex activation = builder.add_requantize(builder.add_convolution(0, 32, window), 6);
    const model::TensorIndex output = builder.add_convolution(builder.add_concatenation({0, activation}), 32, window);
    model::CompiledModel model = std::move(builder).build_model("wide", {output});
    model.manifest.program.outputs[0].ring_bits = 29 + seed / 4;
    expect_exact_result(model, seed);
  }
}

// A program is untrusted, so no legal width may exceed a limit of the gates or of a chunk.
TEST_P(PlanModeTest, WidestLegalGatesHaveAPlan) {
  for (const model::Conversion conversion : {model::Conversion::kTable, model::Conversion::kAdder}) {
    for (const auto& [input_bits, shift] : {std::pair{31U, 1U}, {32U, 0U}, {32U, 14U}, {32U, 28U}}) {
      for (uint32_t activation_bits = 1; shift + activation_bits + 3 <= input_bits; ++activation_bits) {
        const model::Program program{
            {{"input", model::Input{}, {}, {8, 8, 1}},
             {"relu", model::Requantize{input_bits, shift, activation_bits}, {0}, {8, 8, 1}},
             {"pool", model::MaxPool{model::testing::make_window(3, 2, 1), 0, activation_bits}, {1}, {4, 4, 1}}},
            {{2, 32}},
            conversion};
        EXPECT_TRUE(create_plan(program, GetParam()).is_ok()) << input_bits << " " << shift << " " << activation_bits;
      }
    }
  }
}

// The most convolutions on any path through both roles' stages.
size_t count_critical_convolutions(const Plan& plan) {
  std::vector<ByRole<size_t>> counts(plan.stages.size());
  for (size_t index = 0; index < counts.size(); ++index) {
    const Stage& stage = plan.stages[index];
    for (const Role role : kRoles) {
      size_t& count = counts[index][role];
      for (const Dependency& dependency : stage.dependencies) {
        count = std::max(count, counts[dependency.stage][role]);
      }
      if (stage.received_stage && plan.stages[*stage.received_stage].message_bytes_per_unit[get_other_role(role)] > 0) {
        count = std::max(count, counts[*stage.received_stage][get_other_role(role)]);
      }
      count += stage.kind == StageKind::kConvolution ? 1 : 0;
    }
  }
  return std::ranges::max(counts.back());
}

// The late role has its output shares one flight before the early role, which makes up for the gate's fourth flight.
// Both roles send E before their convolution, so that the two convolutions of a layer overlap.
TEST_P(PlanModeTest, EachResidualBlockAddsEightFlightsAndTwoConvolutionsToTheCriticalPath) {
  const auto create_residual_plan = [](const std::vector<uint32_t>& strides) {
    return *create_plan(model::testing::build_residual_model(1, 32, 8, strides).manifest.program, GetParam(), SIZE_MAX,
                        {.latency_target_ms = UINT32_MAX});
  };
  const std::shared_ptr<const Plan> shallow = create_residual_plan({1, 2});
  const std::shared_ptr<const Plan> deep = create_residual_plan({1, 1, 2, 1, 2, 1, 2, 1});
  EXPECT_EQ(deep->cost.flight_count - shallow->cost.flight_count, 6U * 8);
  EXPECT_EQ(count_critical_convolutions(*deep), 18U);
}

TEST(PlanTest, PairBundleHasTheDeclaredOtsAndCoversEachInputChannelOnce) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    const std::shared_ptr<const Plan> plan =
        *create_plan(model::testing::build_random_model(seed).manifest.program, Mode::kPair);
    const PairBundleLayout& layout = *plan->pair_bundle;
    for (const Role role : kRoles) {
      EXPECT_EQ(layout.count_ot_blocks(role) * ring::kBlockElementCount, plan->cost.ot_counts[role]);
    }
    std::vector<size_t> channel_counts(layout.products.size());
    for (const OpeningRecord& opening : layout.openings) {
      for (const OpeningUse& use : opening.uses) {
        channel_counts[use.weight_layer] += opening.shape.channel_count;
        EXPECT_GE(opening.ring_bits, layout.products[use.weight_layer].ring_bits);
      }
    }
    for (size_t index = 0; index < channel_counts.size(); ++index) {
      EXPECT_EQ(channel_counts[index], layout.products[index].shape.input.channel_count);
    }
  }
}

TEST(PlanTest, ModelFileKeepsTheConversion) {
  model::CompiledModel model = model::testing::build_tiny_model(1);
  model.manifest.program.conversion = model::Conversion::kAdder;
  EXPECT_EQ(model::parse_model(*model::serialize_model(model))->manifest.program.conversion, model::Conversion::kAdder);
}

TEST(PlanTest, ZeroActivationBitsAreRefused) {
  const model::Program program{{{"input", model::Input{}, {}, {}}, {"relu", model::Requantize{16, 4, 0}, {0}, {}}},
                               {{1, 32}}};
  EXPECT_THAT(create_plan(program), IsError(ErrorCode::kInvalidArgument, "activation_bits is 0"));
}

TEST(PlanTest, InvalidProgramIsRefused) {
  EXPECT_THAT(create_plan({}), IsError(ErrorCode::kInvalidArgument, "has 0 nodes"));
}

}  // namespace
}  // namespace twinfer::protocol
