// Open bugs of the servers. CTest expects each test to fail.
#include "simulation/simulation_fixture.h"

namespace twinfer::simulation {
namespace {

using namespace std::chrono_literals;
using KnownIssueTest = SimulationTest;

// Without another reachable server of the operator.
TEST(FailedCheckTest, DISABLED_FailedCheckSurvivesACrashWithAFailingDisk) {
  twinfer::testing::SimulatedEventLoop loop;
  twinfer::testing::SimulatedExecutor executor(loop);
  const auto directory = std::make_shared<model_store::testing::SimulatedModelDisk>();
  server::FailedCheckLog log(loop, executor, directory, 0);
  directory->is_failing = true;
  log.record_failure({{1}});
  directory->lose_power();
  EXPECT_EQ(directory->list_files()->size(), 1);
}

TEST_F(KnownIssueTest, DISABLED_PairWithSlowGenerationRecoversWithinTenSeconds) {
  scenario_.dealer_count = 0;
  scenario_.model_kind = ModelKind::kResidual;
  start_simulation();
  simulation_->get_environment().internet.set_link_conditions("pair0-party0", "pair0-party1",
                                                              {.bandwidth_mbit_s = 0.2});
  simulation_->start_fault({.kind = FaultKind::kPairCrash});
  simulation_->run_load();
  EXPECT_EQ(simulation_->finish_run().violation.value_or(""), "");
}

TEST_F(KnownIssueTest, ModelStaysServableWhileEachBundleTakesThirtySeconds) {
  scenario_.dealer_count = 1;
  scenario_.dealer_supply_bundles_per_s = 1.0 / 30;
  scenario_.server.pool_bundle_count = 1;
  start_simulation();
  offer_load(1, 2s, 60s);
  const auto is_unservable = [this] {
    wire::NodeStatus status;
    get_node(0).process->server->describe_evaluation(status);
    return status.unservable_model_names_size() > 0;
  };
  EXPECT_FALSE(simulation_->run_until(is_unservable, 60s));
}

}  // namespace
}  // namespace twinfer::simulation
