#include "gateway/canary_service.h"

#include <deque>

#include "base/testing/simulated_event_loop.h"
#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

using namespace std::chrono_literals;

class CanaryServiceTest : public testing::SpoolFixture {
 protected:
  void restart_gateway() {
    service_.reset();
    client_ = *client::Client::create(loop_, *network_, random_, verifier_, {first_.get_entry(), second_.get_entry()});
    service_.emplace(loop_, disk_executor_, *client_, spool_, metrics_.emplace_back(),
                     client::CanaryMonitor::kDefaultFraction);
    ASSERT_TRUE(service_->start_synchronization().is_ok());
  }
  bool run_scan() {
    bool has_succeeded = false;
    client_->submit_request(
        {models_[0].version, model::testing::generate_input(models_[0].version->manifest.program, 1)},
        [&](const client::Response& response) { has_succeeded = response.result.is_ok(); });
    loop_.run_for(12s);
    return has_succeeded;
  }

  twinfer::testing::SimulatedEventLoop loop_;
  twinfer::testing::SimulatedExecutor disk_executor_{loop_, 1ms};
  transport::testing::SimulatedInternet internet_{loop_};
  std::unique_ptr<transport::Network> network_ =
      internet_.create_network("gateway", {identity::Role::kHospital, "hospital", "gateway"});
  client::testing::FakePair first_{loop_, internet_, 0, models_};
  client::testing::FakePair second_{loop_, internet_, 1, models_};
  identity::testing::FakeSignatureVerifier verifier_;
  std::deque<prometheus::Registry> metrics_;
  std::unique_ptr<client::Client> client_;
  std::optional<CanaryService> service_;
};

TEST_F(CanaryServiceTest, ARestoreThatIsDeclaredAfterTheStartRequiresOneCheckOfEachPair) {
  second_.is_ready = false;
  restart_gateway();
  ASSERT_TRUE(spool_->get_database().declare_restored("the test says so").is_ok());
  loop_.run_for(1s);
  EXPECT_FALSE(run_scan());
  second_.is_ready = true;
  EXPECT_TRUE(run_scan());

  restart_gateway();
  first_.service_time = second_.service_time = 7s;  // A canary and then the scan would take too long.
  EXPECT_TRUE(run_scan());
}

TEST_F(CanaryServiceTest, OnlyAPersonAdmitsAPairWithoutAComparisonAlsoAfterARestart) {
  second_.is_ready = false;
  EXPECT_FALSE(readmit_pair(*spool_, 0).is_ok());
  ASSERT_TRUE(spool_->get_database().declare_restored("the test says so").is_ok());
  for (size_t start_count = 0; start_count < 2; ++start_count) {
    restart_gateway();
    EXPECT_FALSE(run_scan());
  }
  ASSERT_TRUE(readmit_pair(*spool_, 0).is_ok());
  EXPECT_TRUE(run_scan());
  EXPECT_FALSE(readmit_pair(*spool_, 0).is_ok());
}

TEST_F(CanaryServiceTest, TheDocumentsOfARestoredSpoolBringItsChecksAlong) {
  second_.is_ready = false;
  std::filesystem::create_directories(directory_ / "source");
  const std::shared_ptr<Spool> source = *Spool::open_spool({.data_directory = directory_ / "source"});
  ASSERT_TRUE(source->get_database().declare_restored("the test says so").is_ok());
  const auto is_newer = [](std::string_view /*key*/, const std::string& /*value*/, const std::string& /*own*/) {
    return false;
  };
  ASSERT_TRUE(spool_->get_documents().copy_documents(source->get_documents(), is_newer).is_ok());
  restart_gateway();
  EXPECT_FALSE(run_scan());
  second_.is_ready = true;
  EXPECT_TRUE(run_scan());
}

TEST_F(CanaryServiceTest, ASpoolThatMayBeASnapshotGivesAChangedPairNoScan) {
  second_.is_ready = false;
  for (const bool is_faulty : {false, false, true}) {
    if (is_faulty) {
      first_.edit_logits = [](const auto& /*input*/, std::vector<int64_t>& logits) { ++logits[0]; };
    }
    restart_gateway();
    EXPECT_EQ(run_scan(), !is_faulty);
    service_.reset();
    loop_.run_for(1s);
    database_time_ = database_time_.load() + 1h;
    reopen_spool();
  }
}

// Only the first process after the downtime knows of it.
TEST_F(CanaryServiceTest, DISABLED_TheCheckAfterALongDowntimeOutlastsARestart) {
  second_.is_ready = false;
  restart_gateway();
  ASSERT_TRUE(run_scan());
  first_.edit_logits = [](const auto& /*input*/, std::vector<int64_t>& logits) { ++logits[0]; };
  service_.reset();
  loop_.run_for(1s);
  database_time_ = database_time_.load() + 1h;
  reopen_spool();
  reopen_spool();
  restart_gateway();
  EXPECT_FALSE(run_scan());
}

}  // namespace
}  // namespace twinfer::gateway
