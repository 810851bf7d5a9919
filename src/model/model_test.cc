#include <gmock/gmock.h>

#include <set>

#include "base/testing/error_matcher.h"
#include "model/bounds.h"
#include "model/evaluator.h"
#include "model/model_file.h"
#include "model/sharing.h"
#include "model/testing/test_models.h"

namespace twinfer::model::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

TEST(BoundsTest, ContainEveryValueOfRandomGraphs) {
  std::set<size_t> operation_kinds;
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    const bool has_extra_operations = seed >= 500;
    const CompiledModel model = build_random_model(
        seed, {has_extra_operations, has_extra_operations, has_extra_operations, has_extra_operations});
    const Program& program = model.manifest.program;
    ASSERT_TRUE(verify_bit_widths(program, model.parameters).is_ok()) << seed;
    const auto bounds = *compute_bounds(program, model.parameters);
    const auto tensors = *Evaluator::create(program, model.parameters)->evaluate_tensors(generate_input(program, seed));
    for (size_t node = 0; node < tensors.size(); ++node) {
      operation_kinds.insert(program.nodes[node].operation.index());
      for (size_t index = 0; index < tensors[node].size(); ++index) {
        const auto value = static_cast<int32_t>(tensors[node][index]);
        ASSERT_TRUE(bounds[node][index % bounds[node].size()].contains_interval({value, value})) << seed;
      }
    }
  }
  EXPECT_EQ(operation_kinds.size(), std::variant_size_v<Operation>);
}

TEST(BoundsTest, OverflowingProductIsRefusedByName) {
  Program program{{{"x", Input{0, 1231234}}, {"gemm", Convolution{}, {0}}}, {{1}}};
  Parameters parameters(2);
  parameters[1] = {RingArray::copy_from(std::array{1231235U}), RingArray::create_zeroed(1)};
  EXPECT_THAT(Evaluator::create(program, parameters).get_error().message, HasSubstr("'gemm'"));
  EXPECT_THAT(assign_bit_widths(program, parameters).get_error().message,
              HasSubstr("'gemm' (convolution) needs a ring of 42"));
}

TEST(EvaluatorTest, ReportsViolatedWidth) {
  const Program program{{{"x", Input{-1000, 1000}}, {"relu", Requantize{8, 2, 2, 0}, {0}}}, {{1}}};
  const Evaluator evaluator = *Evaluator::create(program, Parameters(2));
  EXPECT_THAT(*evaluator.evaluate_scan(std::array{111U}), ElementsAre(4));
  EXPECT_THAT(*evaluator.evaluate_scan(std::array{0U - 96}), ElementsAre(0));
  EXPECT_THAT(evaluator.evaluate_scan(std::array{112U}).get_error().message, HasSubstr("'relu'"));
  EXPECT_THAT(evaluator.evaluate_scan(std::array{0U - 97}),
              IsError(ErrorCode::kInvalidArgument, "outside the declared range"));
  EXPECT_THAT(verify_bit_widths(program, Parameters(2)), IsError(ErrorCode::kInvalidArgument, "can overflow"));
}

TEST(BoundsTest, EnforcedInputRangeNeedsWiderRings) {
  EXPECT_EQ(get_enforced_range({0, 255}), (Interval{-256, 510}));
  EXPECT_EQ(get_enforced_range({-255, 1}), (Interval{-767, 767}));
  Program program{{{"x", Input{0, 255}}, {"gemm", Convolution{}, {0}}}, {{1}}};
  Parameters parameters(2);
  parameters[1] = {RingArray::copy_from(std::array{4U}), RingArray::create_zeroed(1)};
  ASSERT_TRUE(assign_bit_widths(program, parameters).is_ok());
  EXPECT_EQ(program.outputs[0].ring_bits, 11);
  EXPECT_THAT(verify_bit_widths(program, parameters, InputRange::kEnforced).get_error().message, HasSubstr("'gemm'"));
  ASSERT_TRUE(assign_bit_widths(program, parameters, InputRange::kEnforced).is_ok());
  EXPECT_EQ(program.outputs[0].ring_bits, 12);
}

TEST(EvaluatorTest, CountsOnlyClampsThatTheFloatModelLacks) {
  const auto count_clamps = [](Requantize requantize) {
    const ring::Shape shape{1, 1, 7};
    const Program program{{{"x", Input{-90, 90}, {}, shape}, {"gate", requantize, {0}, shape}}, {{1}}};
    const std::array input{0U - 9, 0U - 8, 7U, 8U, 15U, 16U, 20U};
    return Evaluator::create(program, Parameters(2))->evaluate_with_clamp_count(input)->clamped_count;
  };
  EXPECT_EQ(count_clamps({10, 2, 2, 0}), 2);
  EXPECT_EQ(count_clamps({10, 2, 2, 0, /*is_clip=*/true}), 0);
  EXPECT_EQ(count_clamps({10, 2, 2, -2}), 5);
  EXPECT_EQ(count_clamps({10, 2, 2, -2, /*is_clip=*/true}), 0);
}

TEST(ManifestTest, GrayProgramUndoesEachChannelsNormalisation) {
  Manifest manifest = build_tiny_model(0).manifest;
  manifest.input = {.black_value = -2,
                    .white_value = 3,
                    .channel_black_values = {-2, -1, 0},
                    .channel_white_values = {2, 1, 3},
                    .encoding = InputEncoding::kPixelLevels};
  ASSERT_TRUE(validate_manifest(manifest).is_ok());
  EXPECT_THAT(get_onnx_input_shape(manifest), ElementsAre(1, 3, 8, 8));
  std::vector<float> tensor;
  tensor.reserve(192);
  for (size_t index = 0; index < 192; ++index) {
    tensor.push_back(std::lerp(manifest.input.channel_black_values[index / 64],
                               manifest.input.channel_white_values[index / 64], 4.0 * (index % 64) / 255));
  }
  const RingArray input = *quantize_onnx_tensor(manifest, tensor);
  ASSERT_EQ(input.size(), 64);
  for (size_t index = 0; index < input.size(); ++index) {
    EXPECT_EQ(input[index], 4 * index);
  }
  tensor[64 + 10] += 2.0F / 255;
  EXPECT_THAT(quantize_onnx_tensor(manifest, tensor).get_error().message, HasSubstr("row 1, column 2 differ"));
  tensor[64 + 10] = 1.5;
  EXPECT_THAT(quantize_onnx_tensor(manifest, tensor).get_error().message,
              HasSubstr("channel 1 of the input spans [-1, 1.5], but the model expects [-1, 1]"));
}

TEST(ManifestTest, TensorOutsideInputRangeNamesBothRanges) {
  std::vector<float> tensor(64);
  tensor[5] = 255;
  EXPECT_THAT(quantize_onnx_tensor(build_tiny_model(0).manifest, tensor).get_error().message,
              HasSubstr("spans [0, 255], but the model expects [0, 1]"));
}

TEST(SharingTest, SharesSumToParametersAndSeedDecidesVersion) {
  const CompiledModel model = *parse_model(*serialize_model(build_residual_model(1)));
  const auto shares = *share_model(model, Seed{});
  const ModelShare leader = *parse_share(serialize_share(shares[0]));
  const ModelShare follower = *parse_share(serialize_share(shares[1]));
  for (size_t node = 0; node < model.parameters.size(); ++node) {
    for (const auto member : {&NodeParameters::weights, &NodeParameters::bias}) {
      for (size_t index = 0; index < (model.parameters[node].*member).size(); ++index) {
        ASSERT_EQ((leader.parameters[node].*member)[index] + (follower.parameters[node].*member)[index],
                  (model.parameters[node].*member)[index]);
      }
    }
  }
  EXPECT_EQ((*share_model(model, Seed{}))[0].version->id, leader.version->id);
  const ModelVersionId other_id = (*share_model(model, Seed{{1}}))[0].version->id;
  EXPECT_THAT(parse_version(leader.version->description, other_id),
              IsError(ErrorCode::kInvalidArgument, "the description belongs to version"));
  EXPECT_NE((*share_model(build_residual_model(2), Seed{}))[0].parameters[1].weights[0],
            leader.parameters[1].weights[0]);
}

TEST(FormatTest, ValidationRecordIsStoredAndChangesNoVersion) {
  CompiledModel model = build_tiny_model(0);
  const std::string description = (*share_model(model, Seed{}))[0].version->description;
  model.validation = {.calibration_image_count = 128, .expected_score_image_count = 20};
  model = *parse_model(*serialize_model(model));
  EXPECT_EQ(model.validation.calibration_image_count, 128);
  EXPECT_EQ(model.validation.expected_score_image_count, 20);
  EXPECT_EQ((*share_model(model, Seed{}))[0].version->description, description);
}

TEST(FormatTest, EveryTruncationAndChangedByteIsDetected) {
  const CompiledModel model = build_tiny_model(0);
  const auto shares = *share_model(model, Seed{});
  Buffer model_file = *serialize_model(model);
  for (size_t index = 0; index < model_file.size(); ++index) {
    ASSERT_THAT(parse_model(Bytes(model_file).first(index)),
                ::testing::AnyOf(IsError(ErrorCode::kInvalidArgument, "does not begin with"),
                                 IsError(ErrorCode::kDataLoss, "truncated")));
    model_file[index] ^= 1;
    ASSERT_THAT(parse_model(model_file), ::testing::AnyOf(IsError(ErrorCode::kInvalidArgument, "does not begin with"),
                                                          IsError(ErrorCode::kFailedPrecondition, "format version"),
                                                          IsError(ErrorCode::kInvalidArgument, "above the limit"),
                                                          IsError(ErrorCode::kDataLoss, "truncated")));
    model_file[index] ^= 1;
  }
  Buffer share_file = serialize_share(shares[1]);
  for (size_t index = 0; index < share_file.size(); ++index) {
    ASSERT_THAT(parse_share(Bytes(share_file).first(index)),
                ::testing::AnyOf(IsError(ErrorCode::kInvalidArgument, "does not begin with"),
                                 IsError(ErrorCode::kDataLoss, "truncated")));
    share_file[index] ^= 1;
    const Result<ModelShare> share = parse_share(share_file);
    ASSERT_TRUE(!share.is_ok() || share->version->id != shares[1].version->id);
    share_file[index] ^= 1;
  }
}

}  // namespace
}  // namespace twinfer::model::testing
