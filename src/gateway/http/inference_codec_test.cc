#include "gateway/http/inference_codec.h"

#include <gtest/gtest.h>

#include "model/testing/test_models.h"

namespace twinfer::gateway {
namespace {

TEST(InferenceCodecTest, AnUncheckedResultHasItsScoresAndANoticeButNoRangeParameter) {
  const model::Manifest manifest = model::testing::build_tiny_model(1).manifest;
  RequestRecord record = {
      .version = std::make_shared<model::ModelVersion>(model::ModelVersion{.manifest = manifest}),
      .state = RequestState::kSucceeded,
      .logits_fixed_point = std::vector<int64_t>(model::get_output_element_count(manifest.program))};
  const InferenceRequest request = {.outputs = {{.name = "scores"}}};
  const Json checked = Json::parse(encode_inference_response(request, record).body);
  EXPECT_EQ(checked.at("parameters").at("is_out_of_range"), false);
  EXPECT_FALSE(checked.at("parameters").contains("notice"));

  record.is_range_unchecked = true;
  const Json unchecked = Json::parse(encode_inference_response(request, record).body);
  EXPECT_FALSE(unchecked.at("parameters").contains("is_out_of_range"));
  EXPECT_EQ(unchecked.at("parameters").at("notice").get<std::string>(), kUncheckedRangeNotice);
  EXPECT_EQ(unchecked.at("outputs").size(), 1);
  EXPECT_EQ(unchecked.at("outputs"), checked.at("outputs"));
}

}  // namespace
}  // namespace twinfer::gateway
