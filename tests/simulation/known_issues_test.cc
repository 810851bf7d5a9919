// Open bugs of the servers. CTest expects each test to fail.
#include "simulation/simulation_fixture.h"

namespace twinfer::simulation {
namespace {

using namespace std::chrono_literals;
using KnownIssueTest = SimulationTest;

TEST(FailedCheckTest, DISABLED_FailedCheckSurvivesACrashWithAFullDisk) {
  twinfer::testing::SimulatedEventLoop loop;
  twinfer::testing::SimulatedExecutor executor(loop);
  const auto directory = std::make_shared<model_store::testing::SimulatedModelDisk>();
  server::FailedCheckLog log(loop, executor, directory, 0);
  directory->is_full = true;
  log.record_failure({{1}});
  directory->lose_power();
  EXPECT_EQ(directory->list_files()->size(), 1);
}

TEST_F(KnownIssueTest, DISABLED_RecoveredPairGetsAScanWithinThirtySeconds) {
  scenario_.pair_count = 2;
  start_simulation();
  offer_load(4, 5s);
  simulation_->start_fault({.kind = FaultKind::kWorkerStall, .duration = 10s});
  offer_load(4, 10s);
  const TimePoint recovery_time = get_time();
  offer_load(1, 30s);
  EXPECT_TRUE(std::ranges::any_of(get_history(), [&](const RequestRecord& record) {
    return record.submission_time >= recovery_time && record.pair_id == 0U;
  }));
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

TEST_F(KnownIssueTest, DISABLED_ModelStaysServableWhileEachBundleTakesThirtySeconds) {
  scenario_.dealer_count = 1;
  scenario_.dealer_supply_bundles_per_s = 1.0 / 30;
  scenario_.server.pool_bundle_count = 1;
  start_simulation();
  offer_load(1, 2s, 60s);
  simulation_->run_for(22s);
  wire::NodeStatus status;
  get_node(0).process->server->describe_evaluation(status);
  EXPECT_EQ(status.unservable_model_names_size(), 0);
}

TEST_F(KnownIssueTest, DISABLED_WatermarksOfPastSessionsAreBounded) {
  start_simulation();
  for (size_t index = 0; index < 100; ++index) {
    simulation_->start_fault({.kind = FaultKind::kPairCrash});
    simulation_->run_for(2s);
  }
  EXPECT_LT(get_node(0).ledger->get_watermarks()->size(), 100);
}

}  // namespace
}  // namespace twinfer::simulation
