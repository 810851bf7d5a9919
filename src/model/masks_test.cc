#include "model/masks.h"

#include <gmock/gmock.h>

#include "base/testing/error_matcher.h"
#include "model/manifest_codec.h"
#include "model/result_json.h"
#include "model/testing/test_models.h"

namespace twinfer::model {
namespace {

TEST(MasksTest, ResultHasProbabilitiesAreasAndIntegersWithOrWithoutScores) {
  for (const bool has_scores : {false, true}) {
    Manifest source = testing::build_segmentation_model(1, 2, has_scores).manifest;
    source.outputs.back().scales = {1, -0.5};
    const Manifest manifest = *decode_manifest(encode_manifest(source));
    std::vector<int64_t> outputs(has_scores ? 3 : 0);
    outputs.insert(outputs.end(), {0, 2, -1, 2, 30, 2, -30, -2});
    const nlohmann::ordered_json result = describe_result(manifest, outputs, /*is_out_of_range=*/false);
    EXPECT_EQ(result["masks"].dump(),
              R"({"lung":[[0.5,0.2689],[0.9999,0.0]],"heart":[[0.2689,0.2689],[0.2689,0.731]]})");
    EXPECT_EQ(result["mask_areas"].dump(), R"({"lung":0.5,"heart":0.25})");
    EXPECT_EQ(result["masks_fixed_point"].dump(), "[0,2,-1,2,30,2,-30,-2]");
    EXPECT_EQ(result["scores"].size(), has_scores ? 3 : 0);
    EXPECT_FALSE(result.contains("heat_maps") || result.contains("notice"));
    outputs.resize(manifest.labels.size());
    EXPECT_FALSE(describe_result(manifest, outputs, /*is_out_of_range=*/false).contains("masks"));
    EXPECT_FALSE(describe_result(manifest, {}, /*is_out_of_range=*/true).contains("masks"));
  }
}

TEST(MasksTest, ImageFractionOmitsPaddingAndIncludesCroppedParts) {
  HeatMap mask = {.height = 1, .width = 4, .values = {1, 1, 0, 0}};
  EXPECT_EQ(compute_image_fraction(mask, {}), compute_mask_area(mask));
  EXPECT_DOUBLE_EQ(compute_image_fraction(mask, {{0.25, 0.5}, {0.25, 0.5}}), 0.125);
  EXPECT_DOUBLE_EQ(compute_image_fraction(mask, {.columns = {-0.5, 2}}), 0.5);
  mask.values = {1, 0, 0, 1};
  EXPECT_DOUBLE_EQ(compute_image_fraction(mask, {.columns = {-0.5, 2}}), 0);
  EXPECT_NEAR(compute_image_fraction(mask, {.columns = {-1.0 / 6, 4.0 / 3}}), 1.0 / 3, 1e-12);
  mask.region.rows = {0.5, 0.5};
  EXPECT_DOUBLE_EQ(compute_image_fraction(mask, {}), 0.25);
  mask.region = {.columns = {-0.1, 1.2}};
  EXPECT_DOUBLE_EQ(compute_image_fraction(mask, {}), 0.5);
}

TEST(MasksTest, MasksMayHaveMoreCellsThanHeatMaps) {
  Manifest manifest = testing::build_segmentation_model(1, 725, /*has_scores=*/true).manifest;
  EXPECT_TRUE(validate_manifest(manifest).is_ok());
  manifest.outputs.back().is_mask = false;
  EXPECT_THAT(validate_manifest(manifest), IsError(ErrorCode::kInvalidArgument, "2 heat maps with 1051250 cells"));
  manifest.outputs.back().is_mask = true;
  manifest.program.nodes[manifest.program.outputs.back().tensor].shape = {2048, 1025, 2};
  EXPECT_THAT(validate_manifest(manifest), IsError(ErrorCode::kInvalidArgument, "2 masks with 4198400 cells"));
}

TEST(MasksTest, OnlyFewHeatMapsMayExceedTheLimitOfTheScores) {
  const auto is_valid = [](const OutputSizes& sizes) { return validate_output_sizes(sizes).is_ok(); };
  EXPECT_TRUE(is_valid({.score_count = 768, .heat_map_count = 1000, .heat_map_element_count = 32000}));
  EXPECT_FALSE(is_valid({.score_count = 769, .heat_map_count = 65, .heat_map_element_count = 32000}));
  EXPECT_TRUE(is_valid({.score_count = 32768, .heat_map_count = 64, .heat_map_element_count = 1 << 20}));
  EXPECT_FALSE(is_valid({.score_count = 32769}));
  EXPECT_TRUE(is_valid({3, 1, 49, 1, kMaxMaskElementCount}));
  EXPECT_FALSE(is_valid({3, 1, 65536, 1, kMaxMaskElementCount - 65535}));
}

TEST(MasksTest, InvalidDescriptionsAreRefused) {
  const std::vector<std::pair<void (*)(Manifest&), std::string>> cases = {
      {[](Manifest& manifest) { manifest.outputs[1].activation = OutputActivation::kNone; }, "a sigmoid or softmax"},
      {[](Manifest& manifest) {
         manifest.outputs[1].map_floors = {0, 0};
       },
       "no floors"},
      {[](Manifest& manifest) { manifest.outputs[1].map_labels.clear(); }, "needs labels"},
      {[](Manifest& manifest) { manifest.outputs[1].map_labels.pop_back(); }, "with 2 labels"},
      {[](Manifest& manifest) { std::swap(manifest.outputs[0], manifest.outputs[1]); }, "follows a mask"}};
  for (const auto& [modify_manifest, message] : cases) {
    Manifest manifest = testing::build_segmentation_model(1, 8, /*has_scores=*/true).manifest;
    modify_manifest(manifest);
    EXPECT_THAT(validate_manifest(manifest), IsError(ErrorCode::kInvalidArgument, message));
  }
}

}  // namespace
}  // namespace twinfer::model
