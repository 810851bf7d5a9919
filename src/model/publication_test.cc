#include "model/publication.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "base/file.h"
#include "base/testing/seeded_random.h"
#include "model/model_file.h"
#include "model/testing/test_models.h"

namespace twinfer::model {
namespace {

class PublicationTest : public ::testing::Test {
 protected:
  ~PublicationTest() override { std::filesystem::remove(get_publication_path(path_)); }

  // Each party has one organisation with these keys.
  ModelVersionId publish_to(const AuthorityKeys& party0_keys, const AuthorityKeys& party1_keys,
                            const std::set<ModelVersionId>& stored_version_ids = {}) {
    return publish_to_target({{std::vector{party0_keys}, std::vector{party1_keys}}, stored_version_ids});
  }
  ModelVersionId publish_to_target(const PublicationTarget& target, bool needs_new_version = false) {
    return (*prepare_publication(path_, model_, target, needs_new_version, random_))[0].version->id;
  }
  // Returns whether the operators get the shares of `version_id`.
  bool restore_to(const AuthorityKeys& party0_keys, const AuthorityKeys& party1_keys, ModelVersionId version_id,
                  bool is_served = true) {
    const PublicationTarget target = {
        .operator_keys = {std::vector{party0_keys}, std::vector{party1_keys}},
        .served_version_ids = is_served ? std::set{version_id} : std::set<ModelVersionId>()};
    const auto shares = *prepare_restoration(path_, model_, target, version_id);
    return shares && (*shares)[0].version->id == version_id;
  }

  const std::filesystem::path path_ = fmt::format("{}publication_{}.twm", ::testing::TempDir(), getpid());
  const CompiledModel model_ = testing::build_tiny_model(1);
  twinfer::testing::SeededRandom random_{1};
};

TEST_F(PublicationTest, EachPairOfOperatorsGetsItsOwnSharing) {
  const ModelVersionId first_id = publish_to({"a"}, {"b"});
  const std::set version_ids = {first_id,
                                publish_to({"c"}, {"d"}),
                                publish_to({"b"}, {"a"}),
                                publish_to({"a"}, {"e"}),
                                publish_to({"f"}, {"b"}),
                                publish_to_target({{std::vector<AuthorityKeys>{{"a"}, {"g"}}, {{"b"}}}})};
  EXPECT_EQ(version_ids.size(), 6);
  EXPECT_EQ(*read_published_versions(path_, model_), version_ids);
}

TEST_F(PublicationTest, ASharingFollowsAnOverlappingReplacementOfACa) {
  const ModelVersionId version_id = publish_to({"a"}, {"b"});
  publish_to({"c"}, {"d"});
  EXPECT_EQ(publish_to({"a"}, {"b"}), version_id);
  EXPECT_EQ(publish_to_target({.operator_keys = {std::vector<AuthorityKeys>{{"a", "new"}}, {{"b"}}},
                               .stored_version_ids = {version_id},
                               .endorsed_keys = {{"a", {"a", "new"}}}}),
            version_id);
  EXPECT_EQ(publish_to({"new"}, {"b"}, {version_id}), version_id);
  // The removed key gets neither share again.
  EXPECT_NE(publish_to({"a"}, {"b"}), version_id);
  EXPECT_NE(publish_to({"new"}, {"b", "a"}), version_id);
}

TEST_F(PublicationTest, APublicationRestoresALostShareAfterTheReplacementOfACa) {
  const ModelVersionId version_id = publish_to({"a"}, {"b"});
  EXPECT_TRUE(restore_to({"a"}, {"new"}, version_id));
  EXPECT_EQ(publish_to({"a"}, {"new"}), version_id);
}

TEST_F(PublicationTest, DISABLED_APublicationRestoresALostShareAfterTheReplacementOfBothCas) {
  EXPECT_TRUE(restore_to({"c"}, {"d"}, publish_to({"a"}, {"b"})));
}

TEST_F(PublicationTest, NoSequenceOfRestorationsGivesAnOperatorBothShares) {
  const ModelVersionId version_id = publish_to({"a"}, {"b"});
  EXPECT_FALSE(restore_to({"a"}, {"c"}, version_id, /*is_served=*/false));
  EXPECT_FALSE(restore_to({"b"}, {"a"}, version_id));
  EXPECT_FALSE(restore_to({"c"}, {"d"}, version_id));
  EXPECT_FALSE(restore_to({"a", "d"}, {"c"}, version_id));
  EXPECT_FALSE(restore_to({"a"}, {"a", "c"}, version_id));
  ASSERT_TRUE(restore_to({"a"}, {"c"}, version_id));
  // The operator of "d" may be that of "b" or of "c".
  for (const AuthorityKeys& keys : {AuthorityKeys{"b"}, AuthorityKeys{"c"}, AuthorityKeys{"b", "c"}}) {
    EXPECT_FALSE(restore_to({"d"}, keys, version_id));
  }
}

TEST_F(PublicationTest, ARestorationKeepsTheLatestVersionForTheNextPublication) {
  const ModelVersionId first_id = publish_to({"a"}, {"b"});
  const ModelVersionId second_id = publish_to_target({{std::vector<AuthorityKeys>{{"a"}}, {{"b"}}}}, true);
  EXPECT_TRUE(restore_to({"a"}, {"b"}, first_id, /*is_served=*/false));
  EXPECT_EQ(publish_to({"a"}, {"b"}), second_id);
}

TEST_F(PublicationTest, OnlyAModelThatTheClusterServesNeedsNoValidation) {
  const ModelVersionId trial_id = publish_to({"a"}, {"b"});
  PublicationTarget target = {{std::vector<AuthorityKeys>{{"c"}}, {{"d"}}}, {}, /*requires_validation=*/true};
  for (const bool needs_new_version : {false, true}) {
    EXPECT_THAT(prepare_publication(path_, model_, target, needs_new_version, random_).get_error().message,
                ::testing::HasSubstr("--expected-scores"));
  }
  EXPECT_EQ(*read_published_versions(path_, model_), std::set{trial_id});
  // As after the replacement of both CAs.
  target.served_version_ids = {trial_id};
  EXPECT_NE(publish_to_target(target), trial_id);
}

TEST_F(PublicationTest, AClusterThatOnlyListsTheOperatorsCasGetsAnotherSharing) {
  const ModelVersionId version_id = publish_to({"a"}, {"b"});
  EXPECT_NE(publish_to({"a", "c"}, {"b"}), version_id);
  EXPECT_NE(publish_to({"a", "d"}, {"b", "e"}), version_id);
  EXPECT_EQ(publish_to({"a"}, {"b"}), version_id);
}

TEST_F(PublicationTest, ServersThatClaimTheVersionUnderAnotherCaGetAnotherSharing) {
  const ModelVersionId version_id = publish_to({"a"}, {"b"});
  EXPECT_NE(publish_to_target({.operator_keys = {std::vector<AuthorityKeys>{{"a", "c"}}, {{"b"}}},
                               .stored_version_ids = {version_id},
                               .endorsed_keys = {{"a", {"a"}}, {"b", {"b", "c"}}, {"c", {"a", "c"}}}}),
            version_id);
}

TEST_F(PublicationTest, ANewVersionReplacesTheOperatorsSharing) {
  const ModelVersionId first_id = publish_to({"a"}, {"b"});
  const ModelVersionId second_id = publish_to_target({{std::vector<AuthorityKeys>{{"a"}}, {{"b"}}}}, true);
  EXPECT_NE(second_id, first_id);
  EXPECT_EQ(publish_to({"a"}, {"b"}), second_id);
}

TEST_F(PublicationTest, ARecordOfFormat1IsBoundToTheFirstClusterThatAlreadyHoldsItsVersion) {
  const ModelVersionId version_id = (*share_model(model_, Seed{}))[0].version->id;
  const std::string text = fmt::format(
      R"({{"format": "twinfer publication 1", "model_version": "{}", "model_checksum": "{:02x}", "sharing_seed": "{:032}"}})",
      version_id.to_hex(), fmt::join(compute_model_checksum(model_), ""), 0);
  ASSERT_TRUE(write_file_durably(get_publication_path(path_), text).is_ok());
  EXPECT_EQ(*read_published_versions(path_, model_), std::set{version_id});
  EXPECT_NE(publish_to({"c"}, {"d"}), version_id);
  EXPECT_EQ(publish_to({"a"}, {"b"}, {version_id}), version_id);
  EXPECT_EQ(publish_to({"a"}, {"b"}), version_id);
  EXPECT_NE(publish_to({"e"}, {"f"}, {version_id}), version_id);
}

}  // namespace
}  // namespace twinfer::model
