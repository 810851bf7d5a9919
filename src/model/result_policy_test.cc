#include "model/result_policy.h"

#include <gmock/gmock.h>

#include "model/result_json.h"
#include "model/testing/test_models.h"

namespace twinfer::model {
namespace {

// One score, and the two maps "left" and "right" with 16 cells each. Every scale is 1.
Manifest create_map_manifest(const std::string& map_name, OutputActivation activation, std::vector<double> floors) {
  testing::ModelBuilder builder(/*seed=*/1, {4, 4, 1});
  const TensorIndex score = builder.add_fully_connected(0, 1);
  const TensorIndex maps = builder.add_convolution(0, 2, testing::make_window(1));
  Manifest manifest = std::move(builder).build_model("chest", {score, maps}).manifest;
  manifest.labels.resize(1);
  manifest.outputs = {
      {.name = "logits"},
      {.name = map_name, .activation = activation, .map_labels = {"left", "right"}, .map_floors = std::move(floors)}};
  return manifest;
}

// The first cell of "left" has `left_peak`, and its others are 0.
nlohmann::ordered_json describe_maps(const Manifest& manifest, int64_t left_peak, int64_t right_value) {
  std::vector<int64_t> outputs(1 + 2 * 16);
  outputs[1] = left_peak;
  for (size_t index = 2; index < outputs.size(); index += 2) {
    outputs[index] = right_value;
  }
  return describe_result(manifest, outputs, /*is_out_of_range=*/false);
}

TEST(ResultPolicyTest, AMapIsEmptyOnlyIfItsPeakAndItsOutputAreBelowTheFloor) {
  const Manifest manifest = create_map_manifest("mask", OutputActivation::kNone, {100, 100});
  EXPECT_EQ(describe_maps(manifest, 99, 1)["empty_heat_maps"].dump(), R"(["left","right"])");
  EXPECT_EQ(describe_maps(manifest, 99, 1)["heat_maps"].dump(), R"({"left":[],"right":[]})");
  // One small lesion has a low RMS value.
  for (const int64_t peak : {100, -100}) {
    EXPECT_EQ(describe_maps(manifest, peak, 1)["empty_heat_maps"].dump(), R"(["right"])");
    EXPECT_EQ(describe_maps(manifest, peak, 1)["heat_maps"]["left"][0][0], peak);
  }
  EXPECT_FALSE(describe_maps(manifest, 1, 200).contains("empty_heat_maps"));
}

TEST(ResultPolicyTest, AMapWithoutAFloorIsWithheldUnlessItCannotBeNearlyEmpty) {
  for (const auto& [name, activation, is_withheld] : {std::tuple("mask", OutputActivation::kNone, true),
                                                      {"mask", OutputActivation::kSigmoid, true},
                                                      {"mask/map", OutputActivation::kNone, true},
                                                      {"mask", OutputActivation::kSoftmax, false},
                                                      {"logits/map", OutputActivation::kNone, false}}) {
    const Manifest manifest = create_map_manifest(name, activation, {});
    const nlohmann::ordered_json result = describe_maps(manifest, 500, 500);
    EXPECT_EQ(result["heat_maps"].size(), is_withheld ? 0 : 2) << name;
    EXPECT_EQ(result.contains("notice"), is_withheld) << name;
    EXPECT_EQ(describe_compilation_advice(manifest).empty(), !is_withheld) << name;
    EXPECT_TRUE(result.contains("scores"));
  }
}

TEST(ResultPolicyTest, WithholdsAMapThatMayBeInverted) {
  for (const std::vector<double>& floors : {std::vector<double>(), {1, 1}}) {
    Manifest manifest = create_map_manifest("logits/map", OutputActivation::kNone, floors);
    manifest.outputs[0].activation = OutputActivation::kSigmoid;
    manifest.outputs[0].score_functions = {{{}, {ScalarOperation::kNegate, {0}}}};
    const nlohmann::ordered_json result = describe_maps(manifest, 500, 500);
    EXPECT_EQ(result["heat_maps"].size(), floors.size());
    EXPECT_EQ(result.contains("notice"), floors.empty());
  }
}

}  // namespace
}  // namespace twinfer::model
