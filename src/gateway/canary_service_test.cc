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

}  // namespace
}  // namespace twinfer::gateway
