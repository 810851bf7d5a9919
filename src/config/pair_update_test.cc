#include "config/pair_update.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "config/testing/signed_cluster.h"
#include "fleet.pb.h"

namespace twinfer::config {
namespace {

using identity::Role;
using ::testing::HasSubstr;

class PairUpdateTest : public ::testing::Test {
 protected:
  PairUpdateTest() {
    files_.add_pair(1);
    newer_ = files_.sign_as_both_operators();
    TWINFER_CHECK(update_.ParseFromString(newer_.pair_update.signed_update));
  }
  ~PairUpdateTest() override { std::filesystem::remove(path_); }

  std::string get_refusal() const { return apply_pair_update(older_, update_.SerializeAsString()).get_error().message; }
  void replace_text(const std::string& original, const std::string& replacement) const {
    files_.write_text(absl::StrReplaceAll(files_.read_text(), {{original, replacement}}));
  }

  const std::filesystem::path path_ = fmt::format("{}/pair-update-{}.toml", ::testing::TempDir(), getpid());
  const testing::SignedClusterFiles files_{path_};
  ClusterConfig older_ = files_.sign_as_both_operators();
  ClusterConfig newer_;
  wire::SignedPairUpdate update_;
};

TEST_F(PairUpdateTest, ReplacesThePairsAndTheTrustedServersAndNothingElse) {
  replace_text("'a0'", "'renamed'");
  replace_text("name = 'dealer'", "name = 'other-dealer'");
  replace_text("['vendor']", "['vendor', 'hospital']");
  older_.address_overrides["b1"] = {"proxy.example", 9};
  const ClusterConfig updated = *apply_pair_update(older_, files_.sign_as_both_operators().pair_update.signed_update);

  EXPECT_EQ(updated.pair_update.serial_number, 3);
  ASSERT_EQ(updated.pairs.size(), 2);
  EXPECT_EQ(updated.pairs[1].servers[0], (Endpoint{{"a.example", 1}, {Role::kServer, "first", "a1"}}));
  EXPECT_EQ(updated.pairs[1].servers[1], (Endpoint{{"proxy.example", 9}, {Role::kServer, "second", "b1"}}));
  const auto is_trusted = [&](const char* organisation, Role role, const char* name) {
    const auto credentials = files_.authorities.at(organisation).issue_credentials(role, name);
    return updated.trust_store.authenticate_chain(credentials.get_chain()).is_ok();
  };
  EXPECT_TRUE(is_trusted("first", Role::kServer, "renamed"));
  EXPECT_FALSE(is_trusted("first", Role::kServer, "a0"));
  EXPECT_FALSE(is_trusted("first", Role::kServer, "b1"));
  EXPECT_TRUE(is_trusted("third", Role::kDealer, "dealer"));
  EXPECT_FALSE(is_trusted("third", Role::kDealer, "other-dealer"));
  EXPECT_FALSE(is_trusted("vendor", Role::kHospital, "ward"));
}

TEST_F(PairUpdateTest, RefusesAnUpdateUnlessACaOfEachOperatorSignedIt) {
  const auto sign_record = [&](const identity::Credentials& signer) { return signer.sign_record(update_.record()); };
  for (const auto& [signature, expected] : std::vector<std::pair<std::string, std::string>>{
           {"", "the signature of second is missing"},
           {update_.signatures(0), "it is from first"},
           {sign_record(files_.authorities.at("vendor")), "it is from vendor"},
           {sign_record(files_.authorities.at("second").issue_credentials(Role::kServer, "b0")), "is not a CA"},
           {sign_record(identity::Credentials::create_authority("second")), "invalid certificate"},
           {files_.authorities.at("second").sign_record("another record"), "does not match"}}) {
    update_.set_signatures(1, signature);
    EXPECT_THAT(get_refusal(), HasSubstr(expected));
  }
  update_.mutable_signatures()->RemoveLast();
  EXPECT_THAT(get_refusal(), HasSubstr("the signature of second is missing"));
}

TEST_F(PairUpdateTest, RefusesAnOldSerialNumber) {
  for (const ClusterConfig* source : {&older_, &newer_}) {
    EXPECT_THAT(apply_pair_update(newer_, source->pair_update.signed_update).get_error().message,
                HasSubstr("expected more than 2"));
  }
}

TEST_F(PairUpdateTest, RefusesTheUpdateOfAnotherClusterOfTheSameOperators) {
  replace_text(older_.pair_update.cluster_id, "staging");
  ASSERT_TRUE(update_.ParseFromString(files_.sign_as_both_operators().pair_update.signed_update));
  EXPECT_THAT(get_refusal(), HasSubstr("another cluster"));
  older_.pair_update = {};
  EXPECT_THAT(get_refusal(), HasSubstr("has no table pair_update"));
}

TEST_F(PairUpdateTest, RefusesSignedPairsThatNoClusterFileCouldHold) {
  const std::string record = update_.record();
  for (const auto& [original, replacement, expected] :
       std::vector<std::array<std::string, 3>>{{"\2b1", "\2a1", "two nodes have the name a1"},
                                               {"\2b1", "\2b/", "a name must have"},
                                               {"b.example:1", "b.example/1", "is not host:port"}}) {
    update_.set_record(absl::StrReplaceAll(record, {{original, replacement}}));
    update_.set_signatures(0, files_.authorities.at("first").sign_record(update_.record()));
    update_.set_signatures(1, files_.authorities.at("second").sign_record(update_.record()));
    EXPECT_THAT(get_refusal(), HasSubstr(expected));
  }
}

TEST_F(PairUpdateTest, ADrainKeepsTheSignaturesAndAChangedPairNeedsBothAgain) {
  replace_text("id = 0\n", "id = 0\ndraining = true  # Maintenance.\n");
  EXPECT_TRUE(load_cluster_config(path_)->pair_update.validity.is_ok());
  replace_text("a.example:1", "a.example:2");
  EXPECT_THAT(load_cluster_config(path_)->pair_update.validity.get_error().message, HasSubstr("does not match"));
  EXPECT_THAT(files_.sign_as("vendor").get_error().message, HasSubstr("expected first or second"));
  for (int repetition = 0; repetition < 2; ++repetition) {
    const PairUpdate update = files_.sign_as("first")->pair_update;
    EXPECT_EQ(update.serial_number, 3);
    EXPECT_THAT(update.validity.get_error().message, HasSubstr("the signature of second is missing"));
  }
  EXPECT_THAT(files_.read_text(), HasSubstr("# Maintenance."));
}

TEST_F(PairUpdateTest, ARepeatedSignatureKeepsTheOtherSignatureAndTheSerialNumber) {
  for (const char* organisation : {"first", "second"}) {
    const PairUpdate update = files_.sign_as(organisation)->pair_update;
    EXPECT_EQ(update.serial_number, newer_.pair_update.serial_number);
    EXPECT_TRUE(update.validity.is_ok());
  }
}

TEST_F(PairUpdateTest, ARequestedSerialNumberIsNewAlsoInAFileWithOneSignature) {
  for (const uint64_t min_serial_number : {10, 20}) {
    const auto cluster =
        sign_pairs(path_, files_.authorities.at("first"), min_serial_number, /*needs_new_serial_number=*/true);
    EXPECT_EQ(cluster->pair_update.serial_number, min_serial_number);
  }
}

TEST_F(PairUpdateTest, ARevokedCaCannotSign) {
  const std::string serial_number = identity::get_serial_number(files_.authorities.at("first").get_chain().front());
  replace_text("name = 'first'\n", fmt::format("name = 'first'\nrevoked_serial_numbers = ['{}']\n", serial_number));
  EXPECT_THAT(load_cluster_config(path_)->pair_update.validity.get_error().message, HasSubstr("is revoked"));
}

}  // namespace
}  // namespace twinfer::config
