#include "gateway/evaluation/canary_service.h"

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
                     client::CanaryMonitor::kDefaultFraction,
                     list_verdict_copy_files(directory_ / "tombstones", directory_));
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
  void stop_gateway(Duration downtime) {
    service_.reset();
    loop_.run_for(1s);
    database_time_ = database_time_.load() + std::chrono::duration_cast<std::chrono::seconds>(downtime);
    reopen_spool();
  }
  // The first pair contradicts its earlier result once.
  void cause_verdict() {
    restart_gateway();
    ASSERT_TRUE(run_scan());
    first_.edit_logits = [](const auto& /*input*/, std::vector<int64_t>& logits) { ++logits[0]; };
    restart_gateway();
    run_scan();
    first_.edit_logits = nullptr;
    ASSERT_TRUE(list_verdicts(*spool_)->contains(0));
  }
  void execute_statements(std::initializer_list<const char*> statements) {
    const auto execute_all = [&](Transaction& transaction) {
      for (const char* statement : statements) {
        transaction.execute_statement(statement, {});
      }
      return Status();
    };
    ASSERT_TRUE(spool_->get_database().run_write(execute_all).is_ok());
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
  EXPECT_FALSE(readmit_pair(*spool_, 0, {0, 1}).is_ok());
  ASSERT_TRUE(spool_->get_database().declare_restored("the test says so").is_ok());
  for (size_t start_count = 0; start_count < 2; ++start_count) {
    restart_gateway();
    EXPECT_FALSE(run_scan());
  }
  EXPECT_FALSE(readmit_pair(*spool_, 999, {0, 1}).is_ok());
  ASSERT_TRUE(readmit_pair(*spool_, 0, {0, 1}).is_ok());
  EXPECT_TRUE(run_scan());
  EXPECT_FALSE(readmit_pair(*spool_, 0, {0, 1}).is_ok());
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

TEST_F(CanaryServiceTest, ARestoreUnderAnEarlierReleaseNeedsNoSecondPair) {
  second_.is_ready = false;
  const auto mark_restored = [](Transaction& transaction) {
    transaction.get_mutable_state().set_restored_event_count(transaction.allocate_event_number());
    return Status();
  };
  ASSERT_TRUE(spool_->get_database().run_write(mark_restored).is_ok());
  restart_gateway();
  EXPECT_TRUE(run_scan());
}

TEST_F(CanaryServiceTest, ACopiedVerdictReplacesAnEarlierReadmission) {
  cause_verdict();
  std::filesystem::create_directories(directory_ / "target");
  const std::shared_ptr<Spool> target = *Spool::open_spool({.data_directory = directory_ / "target"});
  const auto is_newer = [](std::string_view /*key*/, const std::string& value, const std::string& own_value) {
    return overrides_readmission(value, own_value);
  };
  for (size_t copy_count = 0; copy_count < 2; ++copy_count) {
    ASSERT_TRUE(target->get_documents().copy_documents(spool_->get_documents(), is_newer).is_ok());
    EXPECT_TRUE(readmit_pair(*target, 0, {0, 1}).is_ok());
  }
}

TEST_F(CanaryServiceTest, ASpoolThatMayBeASnapshotGivesAChangedPairNoScan) {
  second_.is_ready = false;
  for (const bool is_faulty : {false, false, true}) {
    if (is_faulty) {
      first_.edit_logits = [](const auto& /*input*/, std::vector<int64_t>& logits) { ++logits[0]; };
    }
    restart_gateway();
    EXPECT_EQ(run_scan(), !is_faulty);
    stop_gateway(1h);
  }
}

TEST_F(CanaryServiceTest, TheCheckAfterALongDowntimeOutlastsARestart) {
  second_.is_ready = false;
  restart_gateway();
  ASSERT_TRUE(run_scan());
  first_.edit_logits = [](const auto& /*input*/, std::vector<int64_t>& logits) { ++logits[0]; };
  stop_gateway(1h);
  reopen_spool();
  restart_gateway();
  EXPECT_FALSE(run_scan());
}

TEST_F(CanaryServiceTest, ADowntimeAfterARestoreNeedsASecondPairOnlyUntilThePairHasPassedOnce) {
  ASSERT_TRUE(spool_->get_database().declare_restored("the test says so").is_ok());
  for (const bool has_second_pair : {false, true}) {
    stop_gateway(1h);
    second_.is_ready = has_second_pair;
    restart_gateway();
    EXPECT_EQ(run_scan(), has_second_pair);
    EXPECT_EQ(service_->check_comparison(0).is_ok(), has_second_pair);
  }
  stop_gateway(1h);
  execute_statements({"DELETE FROM documents WHERE CAST(kind AS TEXT) = 'canary baseline'"});
  second_.is_ready = false;
  restart_gateway();
  EXPECT_TRUE(run_scan());
}

TEST_F(CanaryServiceTest, NoRestoreEndsAVerdictEvenIfTheBackupHasAnEarlierReadmission) {
  second_.is_ready = false;
  for (size_t readmission_count = 0; readmission_count < 3; ++readmission_count) {
    execute_statements({"CREATE TABLE backup AS SELECT * FROM documents"});
    cause_verdict();
    const bool keeps_running = readmission_count == 2;
    if (!keeps_running) {
      stop_gateway(0s);
    }
    execute_statements({"DELETE FROM documents", "INSERT INTO documents SELECT * FROM backup", "DROP TABLE backup"});
    if (!keeps_running) {
      restart_gateway();
    }
    EXPECT_FALSE(run_scan()) << readmission_count;
    // As through another gateway of the spool.
    stop_gateway(0s);
    EXPECT_TRUE(readmit_pair(*spool_, 0, {0, 1}).is_ok()) << readmission_count;
    restart_gateway();
    EXPECT_TRUE(run_scan()) << readmission_count;
  }
}

}  // namespace
}  // namespace twinfer::gateway
