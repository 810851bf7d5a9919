#include "gateway/evaluation/record_storage.h"

#include <deque>

#include "base/testing/error_matcher.h"
#include "base/testing/simulated_event_loop.h"
#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

using namespace std::chrono_literals;
using model::RecordKind;

// Three pairs have activated the second version, with sequence 2.
class RecordStorageTest : public testing::SpoolFixture, private config::ClusterOwner {
 protected:
  RecordStorageTest() {
    for (uint32_t id = 0; id < 3; ++id) {
      pairs_.emplace_back(loop_, internet_, id, models_).activation_sequence = 2;
      cluster_.pairs.push_back(pairs_.back().get_entry());
    }
    cluster_.pair_update.validity = make_error(ErrorCode::kNotFound, "the pairs are not signed");
  }

  const config::ClusterConfig& get_cluster() const override { return cluster_; }
  Status apply_pair_update(const std::string& /*signed_update*/) override { return cluster_.pair_update.validity; }

  // Without a source, as release 0.2.0 did.
  void store_record(RecordKind kind, size_t model_index, uint64_t sequence) {
    const wire::SignedRecord record = client::testing::sign_record(*models_[model_index].version, kind, sequence);
    const std::string key = model::get_record_key(*model::parse_lifecycle_record(record));
    ASSERT_TRUE(spool_->get_documents().put_document("lifecycle", key, record.SerializeAsString()).is_ok());
  }
  void restart_gateway() {
    storage_.reset();
    client_ = *client::Client::create(loop_, *network_, random_, verifier_, cluster_.pairs);
    storage_.reset(new RecordStorage(loop_, disk_executor_, *client_, *this, spool_));
    ASSERT_TRUE(storage_->start_synchronization().is_ok());
  }
  void isolate_first_two_pairs(bool is_isolated) {
    for (size_t index = 0; index < 4; ++index) {
      internet_.set_isolated(fmt::format("pair{}-party{}", index / 2, index % 2), is_isolated);
    }
    loop_.run_for(10s);
  }
  Result<ModelVersionId> resolve_version() {
    std::optional<client::VersionResult> result;
    client_->resolve_model("tiny", std::nullopt, [&](client::VersionResult version) { result = std::move(version); });
    loop_.run_for(7s);
    TWINFER_ASSIGN_OR_RETURN(const auto version, *result);
    return version->id;
  }
  void expect_active_version() {
    const Result<ModelVersionId> version_id = resolve_version();
    ASSERT_TRUE(version_id.is_ok()) << version_id.get_error().message;
    EXPECT_EQ(*version_id, models_[1].version->id);
  }

  twinfer::testing::SimulatedEventLoop loop_;
  twinfer::testing::SimulatedExecutor disk_executor_{loop_, 1ms};
  transport::testing::SimulatedInternet internet_{loop_};
  std::unique_ptr<transport::Network> network_ =
      internet_.create_network("gateway", {identity::Role::kHospital, "hospital", "gateway"});
  std::deque<client::testing::FakePair> pairs_;
  config::ClusterConfig cluster_;
  identity::testing::FakeSignatureVerifier verifier_;
  std::unique_ptr<client::Client> client_;
  std::unique_ptr<RecordStorage> storage_;
};

TEST_F(RecordStorageTest, AnUpgradedGatewayDoesNotFollowAStalePair) {
  store_record(RecordKind::kActivation, 1, 2);
  pairs_[2].activation_sequence = 1;
  isolate_first_two_pairs(true);
  for (size_t start_count = 0; start_count < 2; ++start_count) {
    restart_gateway();
    EXPECT_THAT(resolve_version(), IsError(ErrorCode::kUnavailable, "too few servers"));
  }
  EXPECT_TRUE(pairs_[2].received_records.empty());
  isolate_first_two_pairs(false);
  expect_active_version();
}

TEST_F(RecordStorageTest, AGatewayDoesNotFollowAStalePairAfterAllLeadersAddressesHaveChanged) {
  restart_gateway();
  expect_active_version();
  pairs_[2].activation_sequence = 1;
  isolate_first_two_pairs(true);
  for (const config::PairEntry& pair : cluster_.pairs) {
    cluster_.overridden_addresses[pair.servers[0].identity.name] = {"new-" + pair.servers[0].address.host, 1};
  }
  storage_->handle_cluster_change();
  EXPECT_THAT(resolve_version(), IsError(ErrorCode::kUnavailable, "too few servers"));
  restart_gateway();
  EXPECT_THAT(resolve_version(), IsError(ErrorCode::kUnavailable, "too few servers"));
  isolate_first_two_pairs(false);
  expect_active_version();
}

TEST_F(RecordStorageTest, TheRecordsThatTheServersRefuteHaveNoEffectAfterARestart) {
  store_record(RecordKind::kActivation, 0, 3);
  store_record(RecordKind::kRetirement, 1, 4);
  restart_gateway();
  expect_active_version();
  isolate_first_two_pairs(true);
  restart_gateway();
  expect_active_version();
  for (const client::testing::FakePair& pair : pairs_) {
    EXPECT_TRUE(pair.received_records.empty());
  }
}

}  // namespace
}  // namespace twinfer::gateway
