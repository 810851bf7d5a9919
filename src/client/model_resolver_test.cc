#include <gmock/gmock.h>

#include <deque>

#include "base/testing/seeded_random.h"
#include "base/testing/simulated_event_loop.h"
#include "client/client.h"
#include "client/testing/fake_pair.h"
#include "server/testing/pausable_event_loop.h"

namespace twinfer::client {
namespace {

using namespace std::chrono_literals;
using model::RecordKind;
using ::testing::HasSubstr;

// The second version is active. A test edits the answers of single servers in transit.
class ModelResolverTest : public ::testing::Test {
 protected:
  using AnswerEdit = std::function<void(wire::ModelAnswer&, Buffer& description)>;

  void start_fleet(uint32_t pair_count) {
    models_.push_back(testing::create_fake_model(1));
    models_.push_back(testing::create_fake_model(2));
    internet_.set_default_conditions({.delay = 15ms});
    for (uint32_t id = 0; id < pair_count; ++id) {
      pairs_.emplace_back(loop_, internet_, id, models_).activation_sequence = 2;
      entries_.push_back(pairs_.back().get_entry());
    }
    internet_.set_message_observer([this](const auto& sender, const auto&, transport::Message& message) {
      if (const auto edit = answer_edits_.find(sender.name); edit != answer_edits_.end()) {
        if (auto response = *message.parse_header<wire::ClientResponse>(); response.has_model_answer()) {
          edit->second(*response.mutable_model_answer(), message.payload);
          message.header = response.SerializeAsString();
        }
      }
    });
  }

  // The server also answers before all others.
  void edit_answers(const std::string& server_name, AnswerEdit edit) {
    answer_edits_[server_name] = std::move(edit);
    internet_.set_link_conditions("client", server_name, {});
  }
  void revert_activation(const std::string& server_name) {
    edit_answers(server_name, [this](wire::ModelAnswer& answer, Buffer& description) {
      *answer.mutable_records(0) = testing::sign_record(*models_[0].version, RecordKind::kActivation, 1);
      answer.set_version_id(models_[0].version->id.to_bytes());
      description = Buffer::copy_from(model::view_as_bytes(models_[0].version->description));
    });
  }
  void inject_error(const std::string& server_name, ErrorCode code, const std::vector<RecordKind>& record_kinds = {}) {
    edit_answers(server_name, [=, this](wire::ModelAnswer& answer, Buffer&) {
      answer.clear_records();
      for (const RecordKind kind : record_kinds) {
        *answer.add_records() = testing::sign_record(*models_[1].version, kind, 2);
      }
      answer.clear_version_id();
      answer.mutable_error()->set_code(static_cast<uint32_t>(code));
    });
  }

  void set_isolated(std::initializer_list<size_t> pair_indices, bool is_isolated) {
    for (const size_t index : pair_indices) {
      for (const config::Endpoint& server : entries_[index].servers) {
        internet_.set_isolated(server.address.host, is_isolated);
      }
    }
  }

  void start_client(const ClientOptions& options = {}) {
    client_ = *Client::create(loop_, *network_, random_, verifier_, entries_, options);
  }
  VersionResult resolve_with_new_client(Duration timeout, std::optional<ModelVersionId> version_id = std::nullopt) {
    start_client();
    VersionResult result = resolve_model(timeout, version_id);
    client_.reset();
    return result;
  }
  VersionResult resolve_model(Duration timeout = 7s, std::optional<ModelVersionId> version_id = std::nullopt) {
    std::optional<VersionResult> result;
    client_->resolve_model("tiny", version_id, [&](VersionResult version) { result = std::move(version); });
    loop_.run_until([&] { return result.has_value(); }, timeout);
    return result.value_or(make_error(ErrorCode::kDeadlineExceeded, "no result within {} s", to_seconds(timeout)));
  }
  void expect_active_version(const VersionResult& version) {
    ASSERT_TRUE(version.is_ok()) << version.get_error().message;
    EXPECT_EQ((*version)->id, models_[1].version->id);
  }
  static void expect_error(const VersionResult& version, ErrorCode expected_code) {
    ASSERT_FALSE(version.is_ok());
    EXPECT_EQ(version.get_error().code, expected_code) << version.get_error().message;
  }

  twinfer::testing::SimulatedEventLoop loop_;
  twinfer::testing::SeededRandom random_{1};
  identity::testing::FakeSignatureVerifier verifier_;
  transport::testing::SimulatedInternet internet_{loop_};
  std::unique_ptr<transport::Network> network_ =
      internet_.create_network("client", {identity::Role::kHospital, "hospital", "client"});
  std::vector<testing::FakeModel> models_;
  std::deque<testing::FakePair> pairs_;
  std::vector<config::PairEntry> entries_;
  std::map<std::string, AnswerEdit> answer_edits_;
  std::unique_ptr<Client> client_;
};

TEST_F(ModelResolverTest, TakesTheHighestSequenceAsSoonAsAllServersHaveAnswered) {
  start_fleet(2);
  for (const char* server_name : {"pair0-party0", "pair0-party1", "pair1-party0"}) {
    revert_activation(server_name);
  }
  expect_active_version(resolve_with_new_client(200ms));
}

TEST_F(ModelResolverTest, ARequestDuringACutWaitsForTheServers) {
  start_fleet(1);
  pairs_[0].activation_sequence = 1;
  start_client();
  ASSERT_TRUE(resolve_model().is_ok());
  set_isolated({0}, true);
  pairs_[0].activation_sequence = 2;
  loop_.run_for(ModelResolver::kCacheTimeout);
  loop_.post_after(3s, [this] { set_isolated({0}, false); });
  expect_active_version(resolve_model());
}

// A gateway then binds the scan later. See DispatcherTest.AScanLateInACutGetsTheVersionOfAConfirmedActivation.
TEST_F(ModelResolverTest, ANamesVersionIsMarkedAsExpiredUntilTheServersAnswerAgain) {
  start_fleet(1);
  pairs_[0].activation_sequence = 1;
  start_client();
  ASSERT_TRUE(resolve_model().is_ok());
  set_isolated({0}, true);
  pairs_[0].activation_sequence = 2;
  loop_.run_for(ModelResolver::kCacheTimeout);
  std::vector<std::pair<ModelVersionId, bool>> results;
  for (const bool is_isolated : {true, true, false}) {
    set_isolated({0}, is_isolated);
    loop_.run_for(10s);
    client_->resolve_expiring_model("tiny", std::nullopt, [&](const VersionResult& version, bool is_expired) {
      results.emplace_back((*version)->id, is_expired);
    });
    loop_.run_for(7s);
  }
  const std::pair expired_result(models_[0].version->id, true);
  EXPECT_EQ(results, std::vector({expired_result, expired_result, std::pair(models_[1].version->id, false)}));
}

TEST_F(ModelResolverTest, AnAnswerFromBeforeAPauseValidatesNothing) {
  start_fleet(1);
  server::testing::PausableEventLoop client_loop(loop_);
  const auto network =
      internet_.create_network("paused", {identity::Role::kHospital, "hospital", "paused"}, client_loop);
  for (Duration delay = 0ms; delay < 600ms; delay += 10ms) {
    pairs_[0].activation_sequence = 1;
    client_ = *Client::create(client_loop, *network, random_, verifier_, entries_);
    ASSERT_TRUE(resolve_model().is_ok());
    loop_.run_for(delay);
    client_loop.set_paused(true);
    loop_.run_for(1s);
    pairs_[0].activation_sequence = 2;
    loop_.run_for(3s);
    client_loop.set_paused(false);
    loop_.run_for(1ms);
    expect_active_version(resolve_model());
  }
  client_.reset();
}

TEST_F(ModelResolverTest, ARestrictionDuringACutAppliesToTheNextRequest) {
  start_fleet(1);
  start_client();
  ASSERT_TRUE(resolve_model().is_ok());
  set_isolated({0}, true);
  inject_error("pair0-party0", ErrorCode::kPermissionDenied);
  inject_error("pair0-party1", ErrorCode::kPermissionDenied);
  loop_.run_for(4s);
  loop_.post_after(1s, [this] { set_isolated({0}, false); });
  expect_error(resolve_model(), ErrorCode::kPermissionDenied);
}

TEST_F(ModelResolverTest, OnlyTheFirstRequestOfAnOutageWaitsAndItsEndAsksEveryServer) {
  start_fleet(2);
  pairs_[0].activation_sequence = pairs_[1].activation_sequence = 1;
  start_client();
  ASSERT_TRUE(resolve_model().is_ok());
  loop_.run_for(10s);
  EXPECT_TRUE(resolve_model(1ms).is_ok());
  set_isolated({0, 1}, true);
  loop_.run_for(3s);
  EXPECT_TRUE(resolve_model().is_ok());
  EXPECT_TRUE(resolve_model(1ms).is_ok());
  pairs_[1].activation_sequence = 2;
  set_isolated({0, 1}, false);
  loop_.run_for(200ms);
  expect_active_version(resolve_model());
}

TEST_F(ModelResolverTest, AMissingShareEndsNoExpiredPinnedVersionButARestrictionOrARetirementDoes) {
  start_fleet(1);
  const auto resolve_after_outage = [this](ErrorCode code, const std::vector<RecordKind>& record_kinds) {
    answer_edits_.clear();
    set_isolated({0}, false);
    start_client({.pinned_versions = {{"tiny", models_[1].version->id}}});
    EXPECT_TRUE(resolve_model().is_ok());
    set_isolated({0}, true);
    loop_.run_for(4s);
    inject_error("pair0-party0", code, record_kinds);
    loop_.post_after(1s, [this] { internet_.set_isolated(entries_[0].servers[0].address.host, false); });
    return resolve_model();
  };
  expect_active_version(resolve_after_outage(ErrorCode::kNotFound, {}));
  loop_.run_for(10s);
  expect_active_version(resolve_model());
  expect_error(resolve_after_outage(ErrorCode::kPermissionDenied, {}), ErrorCode::kPermissionDenied);
  expect_error(resolve_after_outage(ErrorCode::kNotFound, {RecordKind::kRetirement}), ErrorCode::kNotFound);
}

TEST_F(ModelResolverTest, SeveralExpiredQueriesWaitForOneTimeout) {
  start_fleet(1);
  start_client();
  const ModelVersionId version_id = models_[1].version->id;
  ASSERT_TRUE(resolve_model().is_ok() && resolve_model(1s, version_id).is_ok());
  set_isolated({0}, true);
  loop_.run_for(3s);
  expect_active_version(resolve_model());
  expect_active_version(resolve_model(100ms, version_id));
}

TEST_F(ModelResolverTest, WaitsForOtherServersThatAreStillLoadingTheirShares) {
  start_fleet(2);
  for (const size_t party_index : {0, 1}) {
    revert_activation(entries_[0].servers[party_index].identity.name);
    const std::string& server_name = entries_[1].servers[party_index].identity.name;
    inject_error(server_name, ErrorCode::kUnavailable);
    loop_.post_after(1500ms, [this, server_name] { answer_edits_.erase(server_name); });
  }
  pairs_[1].is_ready = false;
  expect_active_version(resolve_with_new_client(1700ms));
}

TEST_F(ModelResolverTest, DoesNotReturnAVersionThatAServerWithoutTheNewShareKnowsToBeReplaced) {
  start_fleet(1);
  revert_activation("pair0-party0");
  inject_error("pair0-party1", ErrorCode::kUnavailable, {RecordKind::kActivation});
  expect_error(resolve_with_new_client(6100ms), ErrorCode::kUnavailable);
  inject_error("pair0-party1", ErrorCode::kNotFound, {RecordKind::kActivation, RecordKind::kRetirement});
  expect_error(resolve_with_new_client(200ms), ErrorCode::kNotFound);
}

TEST_F(ModelResolverTest, AServerWithAnEmptyDiskDoesNotDenyAModelOfASlowerServer) {
  start_fleet(1);
  inject_error("pair0-party0", ErrorCode::kNotFound);
  internet_.set_link_conditions("client", "pair0-party1", {.delay = 150ms});
  expect_active_version(resolve_with_new_client(2s));
  expect_active_version(resolve_with_new_client(2s, models_[1].version->id));
}

TEST_F(ModelResolverTest, AnUnreachableServerCostsOnlyTheQuorumTimeout) {
  start_fleet(3);
  revert_activation("pair0-party0");
  revert_activation("pair0-party1");
  internet_.set_isolated("pair2-party0", true);
  expect_active_version(resolve_with_new_client(350ms));
}

TEST_F(ModelResolverTest, OneReachableServerResolvesANameAfterATimeoutAndAVersionIdAtOnce) {
  start_fleet(1);
  pairs_[0].is_ready = false;
  internet_.set_isolated("pair0-party1", true);
  expect_active_version(resolve_with_new_client(2200ms));
  expect_active_version(resolve_with_new_client(200ms, models_[1].version->id));
}

TEST_F(ModelResolverTest, DoesNotTrustASingleAnswerThatArrivesJustBeforeTheTimeout) {
  start_fleet(1);
  inject_error("pair0-party0", ErrorCode::kUnavailable);
  internet_.set_isolated("pair0-party1", true);
  loop_.post_after(5500ms, [this] { revert_activation("pair0-party0"); });
  expect_error(resolve_with_new_client(6100ms), ErrorCode::kUnavailable);
}

TEST_F(ModelResolverTest, IgnoresAnActivationWithoutAValidSignatureOfTheOwner) {
  start_fleet(2);
  const wire::SignedRecord valid = testing::sign_record(*models_[0].version, RecordKind::kActivation, 1000);
  std::vector<wire::SignedRecord> records = {valid, valid};
  records[0].clear_signature();
  records[1].set_signature(
      identity::testing::FakeSigner({identity::Role::kServer, "vendor", "a"}).sign_record(valid.record()));
  records.push_back(testing::sign_record(*models_[0].version, RecordKind::kActivation, 1000, "other-vendor"));
  start_client();
  expect_active_version(resolve_model());
  for (const wire::SignedRecord& record : records) {
    edit_answers("pair0-party0", [&](wire::ModelAnswer& answer, Buffer& description) {
      *answer.mutable_records(0) = record;
      answer.set_version_id(models_[0].version->id.to_bytes());
      description = Buffer::copy_from(model::view_as_bytes(models_[0].version->description));
    });
    loop_.run_for(20s);
    expect_active_version(resolve_model());
  }
  // A client without records cannot tell which of two vendors owns the name, unless the cluster file says so.
  EXPECT_THAT(resolve_with_new_client(1s).get_error().message, HasSubstr("the servers disagree"));
  verifier_.assigned_owners["tiny"] = "vendor";
  expect_active_version(resolve_with_new_client(1s));
}

TEST_F(ModelResolverTest, RestoredRecordsExcludeAnEarlierVersionAndReachTheStalePair) {
  start_fleet(1);
  pairs_[0].activation_sequence = 1;
  start_client();
  client_->restore_records({testing::sign_record(*models_[1].version, RecordKind::kActivation, 2),
                            testing::sign_record(*models_[0].version, RecordKind::kRetirement, 3)});
  loop_.run_for(2s);
  EXPECT_THAT(
      pairs_[0].received_records,
      ::testing::IsSupersetOf({model::LifecycleRecord{RecordKind::kActivation, "tiny", 2, models_[1].version->id},
                               model::LifecycleRecord{RecordKind::kRetirement, "tiny", 3, models_[0].version->id}}));
  expect_error(resolve_model(), ErrorCode::kUnavailable);
  EXPECT_THAT(resolve_model(1s, models_[0].version->id).get_error().message, HasSubstr("its vendor retired it"));
}

TEST_F(ModelResolverTest, ReturnsToALowerSequenceOnlyWhenTheSignerIsRevoked) {
  start_fleet(1);
  const identity::testing::FakeSigner stolen({identity::Role::kVendor, "vendor", "stolen"});
  start_client();
  client_->restore_records(
      {model::sign_lifecycle_record({RecordKind::kActivation, "tiny", 1000, models_[0].version->id}, stolen)});
  expect_error(resolve_model(), ErrorCode::kUnavailable);
  verifier_.revoked_names.insert("stolen");
  ASSERT_TRUE(client_->set_pairs(entries_).is_ok());
  expect_active_version(resolve_model());
}

TEST_F(ModelResolverTest, ACachedVersionStaysRetiredAfterTheRemovalOfTheRetirementsCa) {
  start_fleet(1);
  start_client();
  const ModelVersionId version_id = models_[0].version->id;
  edit_answers("pair0-party0", [this, version_id](wire::ModelAnswer& answer, Buffer& description) {
    answer.set_version_id(version_id.to_bytes());
    answer.clear_error();
    description = Buffer::copy_from(model::view_as_bytes(models_[0].version->description));
  });
  ASSERT_TRUE(resolve_model(1s, version_id).is_ok());
  const identity::testing::FakeSigner signer({identity::Role::kVendor, "vendor", "previous"});
  client_->restore_records({model::sign_lifecycle_record({RecordKind::kRetirement, "tiny", 1000, version_id}, signer)});
  verifier_.untrusted_names.insert("previous");
  ASSERT_TRUE(client_->set_pairs(entries_).is_ok());
  expect_error(resolve_model(1s, version_id), ErrorCode::kNotFound);
}

TEST_F(ModelResolverTest, RefusesTheCachedVersionWhileBothPartiesHaveALaterActivationThatItCannotVerify) {
  start_fleet(1);
  start_client();
  expect_active_version(resolve_model());
  for (const char* server_name : {"pair0-party0", "pair0-party1"}) {
    edit_answers(server_name, [this](wire::ModelAnswer& answer, Buffer&) {
      *answer.mutable_records(0) = testing::sign_record(*models_[0].version, RecordKind::kActivation, 3);
      answer.mutable_records(0)->clear_signature();
    });
  }
  loop_.run_for(10s);
  expect_error(resolve_model(), ErrorCode::kUnavailable);
  answer_edits_.clear();
  expect_active_version(resolve_model());
}

TEST_F(ModelResolverTest, FindsTheOnlyPairOfALargeFleetThatHasTheShare) {
  start_fleet(24);
  for (const ErrorCode code : {ErrorCode::kUnavailable, ErrorCode::kNotFound}) {
    for (size_t index = 2; index < 2 * entries_.size(); ++index) {
      inject_error(entries_[index / 2].servers[index % 2].identity.name, code, {RecordKind::kActivation});
    }
    const auto version_id = code == ErrorCode::kNotFound ? std::optional(models_[1].version->id) : std::nullopt;
    for (size_t run_index = 0; run_index < 4; ++run_index) {
      expect_active_version(resolve_with_new_client(3s, version_id));
    }
  }
}

TEST_F(ModelResolverTest, AModelIsUnavailableAndNotUnknownWhileUnreachablePairsCouldHaveConfirmedIt) {
  start_fleet(3);
  for (const char* server_name : {"pair1-party0", "pair1-party1", "pair2-party0", "pair2-party1"}) {
    inject_error(server_name, ErrorCode::kNotFound);
  }
  for (const auto version_id : {std::optional(models_[1].version->id), std::optional<ModelVersionId>()}) {
    set_isolated({0, 1}, true);
    expect_error(resolve_with_new_client(7s, version_id), ErrorCode::kUnavailable);
    set_isolated({1}, false);
    expect_error(resolve_with_new_client(7s, version_id), ErrorCode::kNotFound);
  }
}

TEST_F(ModelResolverTest, AServerThatHasJustBecomeSilentPreventsNoDenial) {
  start_fleet(3);
  for (size_t index = 0; index < 2 * entries_.size(); ++index) {
    inject_error(entries_[index / 2].servers[index % 2].identity.name, ErrorCode::kNotFound);
  }
  start_client();
  loop_.run_for(1s);
  internet_.set_isolated(entries_[2].servers[1].address.host, true);
  expect_error(resolve_model(), ErrorCode::kNotFound);
}

TEST_F(ModelResolverTest, OnlyAMajorityOfALargeFleetDeniesAName) {
  start_fleet(15);
  for (size_t index = 0; index < 2 * entries_.size(); ++index) {
    inject_error(entries_[index / 2].servers[index % 2].identity.name, ErrorCode::kNotFound);
  }
  expect_error(resolve_with_new_client(1s), ErrorCode::kNotFound);
  for (size_t index = 0; index < 8; ++index) {
    pairs_.pop_back();
  }
  for (size_t run_index = 0; run_index < 20; ++run_index) {
    expect_error(resolve_with_new_client(7s), ErrorCode::kUnavailable);
  }
}

TEST_F(ModelResolverTest, AnUnconfirmedActivationHoldsAgainstAStalePairUntilAServerSendsIt) {
  start_fleet(3);
  pairs_[2].activation_sequence = 1;
  set_isolated({0, 1}, true);
  start_client();
  client_->add_unconfirmed_record(testing::sign_record(*models_[1].version, RecordKind::kActivation, 2));
  expect_error(resolve_model(), ErrorCode::kUnavailable);
  EXPECT_TRUE(client_->list_records().empty());
  EXPECT_TRUE(pairs_[2].received_records.empty());
  set_isolated({0}, false);
  loop_.run_for(10s);
  expect_active_version(resolve_model());
  EXPECT_TRUE(client_->take_refuted_keys().empty());
}

TEST_F(ModelResolverTest, AMajorityOfServersRefutesTheUnconfirmedRecordsOfAnotherCluster) {
  start_fleet(3);
  for (const bool names_version : {false, true}) {
    const auto version_id = names_version ? std::optional(models_[1].version->id) : std::nullopt;
    set_isolated({0, 1}, true);
    start_client();
    client_->add_unconfirmed_record(testing::sign_record(*models_[0].version, RecordKind::kActivation, 3));
    client_->add_unconfirmed_record(testing::sign_record(*models_[1].version, RecordKind::kRetirement, 4));
    expect_error(resolve_model(7s, version_id), ErrorCode::kUnavailable);
    set_isolated({0}, false);
    loop_.run_for(10s);
    expect_active_version(resolve_model(7s, version_id));
    expect_active_version(resolve_model());
    EXPECT_EQ(client_->take_refuted_keys().size(), 2);
    client_.reset();
  }
  EXPECT_TRUE(pairs_[0].received_records.empty() && pairs_[2].received_records.empty());
}

TEST_F(ModelResolverTest, OnlyAMajorityOfALargeFleetRefutesAnUnconfirmedRecord) {
  start_fleet(11);
  for (size_t index = 0; index < 6; ++index) {
    pairs_.pop_back();
  }
  start_client();
  client_->add_unconfirmed_record(testing::sign_record(*models_[0].version, RecordKind::kActivation, 3));
  for (size_t index = 0; index < 20; ++index) {
    expect_error(resolve_model(), ErrorCode::kUnavailable);
    loop_.run_for(3s);
  }
  for (uint32_t id = 5; id < 11; ++id) {
    pairs_.emplace_back(loop_, internet_, id, models_).activation_sequence = 2;
  }
  start_client();
  client_->add_unconfirmed_record(testing::sign_record(*models_[0].version, RecordKind::kActivation, 3));
  expect_active_version(resolve_model(1s));
}

TEST_F(ModelResolverTest, ForwardsARecordWhoseTwoSignaturesTogetherExceed8KiB) {
  start_fleet(1);
  start_client();
  const wire::SignedRecord record = model::sign_lifecycle_record(
      {RecordKind::kActivation, "tiny", 3, models_[0].version->id},
      identity::testing::FakeSigner({identity::Role::kVendor, "vendor", std::string(8000, 'x')}));
  client_->restore_records({record});
  loop_.run_for(2s);
  EXPECT_FALSE(pairs_[0].received_records.empty());
}

TEST_F(ModelResolverTest, APinnedNameResolvesToNoOtherVersion) {
  start_fleet(1);
  pairs_[0].activation_sequence = 1;
  start_client({.pinned_versions = {{"tiny", models_[0].version->id}}});
  EXPECT_EQ((*resolve_model())->id, models_[0].version->id);
  pairs_[0].activation_sequence = 2;
  loop_.run_for(5s);
  EXPECT_EQ((*resolve_model())->id, models_[0].version->id);
  EXPECT_THAT(resolve_model(1s, models_[1].version->id).get_error().message, HasSubstr("is pinned to version"));
}

}  // namespace
}  // namespace twinfer::client
