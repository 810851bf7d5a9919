// Descriptions from a later compiler are made by adding fields that this build does not know.
#include "model/version.h"

#include <gmock/gmock.h>

#include "model/container.h"
#include "model/manifest_codec.h"
#include "model/testing/test_models.h"

namespace twinfer::model::testing {
namespace {

using ::testing::HasSubstr;
using ManifestEdit = std::function<void(wire::Manifest&)>;

void add_unknown_field(google::protobuf::Message& message, int number = 50) {
  message.GetReflection()->MutableUnknownFields(&message)->AddVarint(number, 1);
}

class VersionTest : public ::testing::Test {
 protected:
  void edit_description(const ManifestEdit& edit) {
    wire::VersionDescription message;
    *message.mutable_manifest() = encode_manifest(manifest_);
    edit(*message.mutable_manifest());
    for (int party = 0; party < 2; ++party) {
      message.add_share_digests(std::string(sizeof(Digest), '\0'));
    }
    description_ = encode_header({"version description", "TWINVERS"}, message.SerializeAsString());
    std::copy_n(compute_digest({view_as_bytes(description_)}).begin(), id_.bytes.size(), id_.bytes.begin());
  }

  const Manifest manifest_ = build_residual_model(1).manifest;
  std::string description_;
  ModelVersionId id_;
};

TEST_F(VersionTest, ClientAcceptsAProgramThatAServerOfItsBuildRefuses) {
  const std::vector<ManifestEdit> edits = {
      [](wire::Manifest& message) { add_unknown_field(*message.mutable_nodes(1)); },
      [](wire::Manifest& message) { add_unknown_field(*message.mutable_nodes(1)->mutable_convolution()); },
      [](wire::Manifest& message) {
        wire::ProgramNode& node = *message.mutable_nodes(static_cast<int>(message.outputs(0).tensor()));
        node.clear_operation();
        add_unknown_field(node);
      },
      [](wire::Manifest& message) { message.set_conversion(50); },
      [](wire::Manifest& message) { add_unknown_field(message, 100); }};
  const std::vector<uint32_t> ring_values(manifest_.labels.size(), 0x89abcdef);
  const std::vector<int64_t> logits = decode_outputs(manifest_.program, ring_values);
  const std::vector<float> pixels(get_input_shape(manifest_).get_element_count(), 0.7F);
  for (const ManifestEdit& edit : edits) {
    edit_description(edit);
    EXPECT_THAT(parse_version(description_, id_).get_error().message, HasSubstr("unknown to this version"));
    const auto version = *parse_version_for_client(description_, id_);
    EXPECT_EQ(version->id, id_);
    EXPECT_EQ(version->description, description_);
    EXPECT_TRUE(std::ranges::equal(*quantize_pixels(version->manifest, pixels), *quantize_pixels(manifest_, pixels)));
    EXPECT_EQ(decode_outputs(version->manifest.program, ring_values), logits);
    EXPECT_EQ(compute_prediction(version->manifest, logits).scores, compute_prediction(manifest_, logits).scores);
  }
}

TEST_F(VersionTest, ClientRefusesAContractThatItDoesNotKnow) {
  const std::vector<ManifestEdit> edits = {
      [](wire::Manifest& message) { add_unknown_field(message); },
      [](wire::Manifest& message) { add_unknown_field(*message.mutable_input()); },
      [](wire::Manifest& message) { add_unknown_field(*message.mutable_preprocessing()); },
      [](wire::Manifest& message) { add_unknown_field(*message.mutable_eligibility()); },
      [](wire::Manifest& message) { add_unknown_field(*message.mutable_outputs(0)); },
      [](wire::Manifest& message) { add_unknown_field(*message.mutable_outputs(0)->add_score_functions()); },
      [](wire::Manifest& message) {
        message.mutable_outputs(0)->add_score_functions()->add_steps()->set_operation(99);
      },
      [](wire::Manifest& message) { add_unknown_field(*message.mutable_nodes(0)->mutable_input()); },
      [](wire::Manifest& message) {
        add_unknown_field(*message.mutable_nodes(static_cast<int>(message.outputs(0).tensor()))->mutable_shape());
      },
      [](wire::Manifest& message) { message.mutable_input()->set_normalization(50); },
      [](wire::Manifest& message) { message.mutable_preprocessing()->set_resize_filter(50); },
      [](wire::Manifest& message) { message.mutable_outputs(0)->set_activation(50); }};
  for (const ManifestEdit& edit : edits) {
    edit_description(edit);
    EXPECT_THAT(parse_version_for_client(description_, id_).get_error().message, HasSubstr("unknown to this version"));
  }
}

TEST_F(VersionTest, ClientChecksTheIdOverThePartsThatItDoesNotRead) {
  edit_description([](wire::Manifest&) {});
  const ModelVersionId original_id = id_;
  edit_description([](wire::Manifest& message) { add_unknown_field(*message.mutable_nodes(1)); });
  EXPECT_THAT(parse_version_for_client(description_, original_id).get_error().message, HasSubstr("belongs to version"));
}

TEST_F(VersionTest, ClientRefusesAnInvalidInterface) {
  const std::vector<std::pair<ManifestEdit, std::string>> cases = {
      {[](wire::Manifest& message) { message.clear_nodes(); }, "does not exist"},
      {[](wire::Manifest& message) { message.mutable_outputs(0)->set_ring_bits(33); }, "ring_bits 33"},
      {[](wire::Manifest& message) { message.mutable_nodes(0)->mutable_shape()->set_height(0); }, "is empty"},
      {[](wire::Manifest& message) { message.mutable_eligibility(); }, "eligible modalities"}};
  for (const auto& [edit, expected_message] : cases) {
    edit_description(edit);
    EXPECT_THAT(parse_version_for_client(description_, id_).get_error().message, HasSubstr(expected_message));
  }
}

TEST_F(VersionTest, OnlyAManifestWithNewFieldsHasFormat2) {
  const auto get_format_version = [](const Manifest& manifest) {
    const auto version = *create_version(manifest, {});
    EXPECT_EQ(version->manifest.preprocessing, manifest.preprocessing);
    return version->description[8];
  };
  EXPECT_EQ(get_format_version(manifest_), 1);
  using imaging::Preprocessing;
  const std::vector<std::function<void(Preprocessing&)>> edits = {
      [](Preprocessing& preprocessing) { preprocessing.input_bits = 12; },
      [](Preprocessing& preprocessing) { preprocessing.is_transposed = true; },
      [](Preprocessing& preprocessing) { preprocessing.truncates_levels = true; },
      [](Preprocessing& preprocessing) { preprocessing.resize_mode = imaging::ResizeMode::kXrvCenterCrop; },
      [](Preprocessing& preprocessing) { preprocessing.resize_filter = imaging::ResizeFilter::kSkimage; },
      [](Preprocessing& preprocessing) { preprocessing.equalization = imaging::Equalization::kMinMax; }};
  for (const auto& edit : edits) {
    Manifest manifest = manifest_;
    edit(manifest.preprocessing);
    EXPECT_EQ(get_format_version(manifest), 2);
  }
}

// The encoding of a stored manifest must not change: its version's id and its publication record hash these bytes.
TEST_F(VersionTest, ManifestWithoutEligibilityIsForFrontalChestRadiographs) {
  wire::Manifest message = encode_manifest(manifest_);
  message.clear_eligibility();
  const Manifest decoded = *decode_manifest(message);
  EXPECT_EQ(decoded.eligibility, (imaging::Eligibility{{"CR", "DX"}, {"CHEST", "LUNG", "THORAX"}, {"AP", "PA"}}));
  EXPECT_EQ(encode_manifest(decoded).SerializeAsString(), message.SerializeAsString());
}

}  // namespace
}  // namespace twinfer::model::testing
