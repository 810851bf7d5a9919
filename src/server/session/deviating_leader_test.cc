// What a leader that breaks the protocol cannot do to a follower without dealers.
#include "base/testing/error_matcher.h"
#include "server/failed_check_log.h"
#include "server/testing/pair_fixture.h"

namespace twinfer::server::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

// The executor also writes the ledger, so the partner can keep it busy.
TEST(FailedCheckLogTest, AFailureIsDurableBeforeTheLoopHandlesAnotherMessage) {
  twinfer::testing::SimulatedEventLoop loop;
  twinfer::testing::SimulatedExecutor executor(loop);
  const auto directory = std::make_shared<model_store::testing::SimulatedModelDisk>();
  FailedCheckLog log(loop, executor, directory, 0);
  for (uint8_t count = 1; count <= kMaxFailedCheckCount; ++count) {
    EXPECT_TRUE(log.check_partner().is_ok());
    log.record_failure({{count}});
    EXPECT_EQ(directory->durable_files.size(), count);
    EXPECT_EQ(log.get_failure_count(), count);
  }
  loop.run_for(3s);
  EXPECT_EQ(log.get_failure_count(), kMaxFailedCheckCount);
  EXPECT_THAT(log.check_partner(), IsError(ErrorCode::kFailedPrecondition, "failed 3 OT checks"));
}

TEST(FailedCheckLogTest, FailedCheckSurvivesACrashWithAFullDisk) {
  twinfer::testing::SimulatedEventLoop loop;
  twinfer::testing::SimulatedExecutor executor(loop);
  const auto directory = std::make_shared<model_store::testing::SimulatedModelDisk>();
  FailedCheckLog log(loop, executor, directory, 0);
  directory->is_full = true;
  log.record_failure({{1}});
  directory->lose_power();
  EXPECT_EQ(directory->list_files()->size(), 1);
}

class DeviatingLeaderTest : public PairFixture {
 protected:
  std::string get_follower_error() { return harness_->get_server(Party::kFollower).report_load().unready_reason(); }

  // The follower has 1 MiB, and the leader plans for 3 GiB.
  void expect_memory_error(size_t scans_per_weight_mask, size_t pool_bundle_count) {
    const auto configure_server = [=](config::ServerConfig& config) {
      config.scans_per_weight_mask = scans_per_weight_mask;
      config.pool_bundle_count = pool_bundle_count;
      if (config.location.party == Party::kFollower) {
        config.node.memory_limit_bytes = 1 << 20;
      }
    };
    harness_.emplace(HarnessOptions{.dealer_count = 0, .configure_server = configure_server});
    harness_->get_internet().set_message_observer([](const auto&, const auto&, transport::Message& message) {
      if (wire::PeerMessage parsed; parsed.ParseFromString(message.header) && parsed.has_hello()) {
        parsed.mutable_hello()->set_memory_limit_bytes(size_t{3} << 30);
        message.header = parsed.SerializeAsString();
      }
    });
    harness_->publish_model(model_);
    EXPECT_TRUE(harness_->get_loop().run_until(
        [this] { return get_follower_error().find("over twice the follower's limit") != std::string::npos; }, 60s));
  }
};

// A new handshake passes its check of the count, and only then ends the previous session, which may add a failure.
TEST_F(DeviatingLeaderTest, ASessionEndsIfTheThirdFailedCheckIsCountedAfterItsHandshake) {
  start_pair({.dealer_count = 0});
  std::map<std::string, std::string>& files = harness_->get_failed_check_directory(Party::kFollower).files;
  files = {{"first", ""}, {"second", ""}};
  harness_->start_server(Party::kFollower);
  run_for(100ms);
  ASSERT_TRUE(harness_->wait_until_ready());
  files["third"] = "";
  run_for(2s);
  EXPECT_FALSE(harness_->is_ready());
  EXPECT_THAT(get_follower_error(), HasSubstr("the partner failed 3 OT checks"));
}

TEST_F(DeviatingLeaderTest, WeightMasksBeyondTheMemoryLimitEndTheSession) {
  expect_memory_error(1, 200);
  EXPECT_LT(count_records(Party::kFollower, RecordKind::kWeightMask), 200);
}

TEST_F(DeviatingLeaderTest, BundlesBeyondTheMemoryLimitEndTheSession) {
  expect_memory_error(4096, 200);
  EXPECT_EQ(count_records(Party::kFollower, RecordKind::kWeightMask), 1);
}

}  // namespace
}  // namespace twinfer::server::testing
