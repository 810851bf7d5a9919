// Several models compete for a pair's memory and supply, and its two servers have unequal settings or dealers.
#include "simulation/simulation_fixture.h"

namespace twinfer::simulation {
namespace {

using namespace std::chrono_literals;
using admission::Priority;

// The parameter is the number of dealers.
class MemoryContentionTest : public SimulationTest, public ::testing::WithParamInterface<size_t> {
 protected:
  static constexpr size_t kLimitBytes = 2 << 20;

  void run_contention(const Contention& contention) {
    scenario_.dealer_count = GetParam();
    scenario_.server.pool_bundle_count = 100;
    scenario_.server.node.memory_limit_bytes = kLimitBytes;
    scenario_.contention = contention;
    start_simulation();
    finish_simulation();
  }
};

TEST_P(MemoryContentionTest, PublicationsLeaveTheActiveVersionInService) {
  run_contention({.memory_limit_bytes = {kLimitBytes, kLimitBytes}, .inactive_version_count = 200});
}

TEST_P(MemoryContentionTest, PublicationThatOnlyOneServerStoresLeavesTheActiveVersionInService) {
  run_contention({.memory_limit_bytes = {2 * kLimitBytes, kLimitBytes}, .inactive_version_count = 200});
  run_contention({.memory_limit_bytes = {kLimitBytes, 2 * kLimitBytes}, .inactive_version_count = 200});
}

TEST_P(MemoryContentionTest, FollowerIsNotChargedForTheLeadersWorkers) {
  run_contention({.memory_limit_bytes = {4 * kLimitBytes, kLimitBytes},
                  .worker_thread_counts = {16, 1},
                  .inactive_version_count = 200});
}

TEST_P(MemoryContentionTest, ModelsAlternateDuringAFloodIfOnlyOneFits) {
  for (const size_t scans_per_weight_mask : {1, 4096}) {
    scenario_.server.scans_per_weight_mask = scans_per_weight_mask;
    run_contention({.memory_limit_bytes = {kLimitBytes, kLimitBytes},
                    .active_model_kinds = {ModelKind::kTiny, ModelKind::kTiny},
                    .inactive_version_count = 200,
                    .flood_priority = Priority::kLive});
  }
}

INSTANTIATE_TEST_SUITE_P(DealerCount, MemoryContentionTest, ::testing::Values(0, 2),
                         ::testing::PrintToStringParamName());

class SupplyContentionTest : public SimulationTest {
 protected:
  void start_two_models(ModelKind other_kind) {
    scenario_.hospital_count = 2;
    start_simulation();
    ASSERT_TRUE(simulation_->publish_model("other", other_kind, true));
    simulation_->run_for(3s);
  }
  void submit_other_scans(size_t scan_count, Priority priority) {
    for (size_t index = 0; index < scan_count; ++index) {
      simulation_->get_hospital(1).submit_model_scan("other", 20s, priority);
    }
  }
  void expect_timely_results(size_t rate_scans_per_s) {
    for (size_t index = 0; index < 20 * rate_scans_per_s; ++index) {
      simulation_->get_hospital(0).submit_scan(3s, Priority::kLive);
      simulation_->run_for(1000ms / rate_scans_per_s);
    }
    simulation_->run_for(3s);
    EXPECT_EQ(count_successes(), get_history().size());
  }
};

TEST_F(SupplyContentionTest, BackfillOfAnotherModelGetsOnlyTheSpareSupply) {
  scenario_.dealer_count = 1;
  scenario_.dealer_supply_bundles_per_s = 5;
  scenario_.server.pool_bundle_count = 8;
  start_two_models(ModelKind::kTiny);
  submit_other_scans(100, Priority::kBackfill);
  expect_timely_results(4);
  EXPECT_EQ(simulation_->get_hospital(1).get_history()[10].status, client::RequestStatus::kSucceeded);
  finish_simulation();
}

TEST_F(SupplyContentionTest, ModelThatTheDealersRefuseDelaysNoOther) {
  for (scenario_.seed = 0; scenario_.seed < 3; ++scenario_.seed) {  // The order of the version ids differs.
    start_two_models(ModelKind::kLargeResidual);
    Cluster& cluster = simulation_->get_cluster();
    cluster.set_dealer_memory_limit(
        2 * get_node(0).process->server->get_catalog().find_active_version("tiny")->plan->weights_memory_bytes);
    for (size_t index = 0; index < 2; ++index) {
      cluster.kill_dealer(index);
      cluster.start_dealer(index);
    }
    simulation_->start_fault({.kind = FaultKind::kServerCrash});  // Empties the pools.
    simulation_->run_for(3s);
    submit_other_scans(1, Priority::kLive);
    expect_timely_results(5);
    EXPECT_THAT(simulation_->get_hospital(1).get_history()[0].error_message,
                ::testing::HasSubstr("the dealers refuse the model version"));
    finish_simulation();
  }
}

TEST_F(SupplyContentionTest, PairReplacesDealersThatOnlyTheFollowerCannotReach) {
  scenario_.dealer_count = 6;
  start_simulation();
  for (size_t index = 0; index < 4; ++index) {
    simulation_->start_fault(
        {.kind = FaultKind::kDealerPartition, .duration = 35s, .server_index = 1, .other_index = index});
  }
  simulation_->run_for(7s);
  expect_timely_results(5);
  finish_simulation();
}

TEST_F(SimulationTest, SeedsWithLittleMemoryServeTheSecondVersion) {
  for (const uint64_t seed : {75951, 87641}) {
    EXPECT_EQ(run_scenario(generate_scenario(seed)).violation.value_or(""), "");
  }
}

TEST_F(SimulationTest, UnequalSessionTimeoutsEndNoSession) {
  for (const size_t server_index : {0, 1}) {
    start_simulation();
    get_node(server_index).config.session_timeout = 15s;
    simulation_->start_fault({.kind = FaultKind::kServerCrash, .server_index = server_index});
    simulation_->run_for(40s);
    EXPECT_EQ(get_node(0).ledger->get_watermarks()->size(), 2);
    finish_simulation();
  }
}

}  // namespace
}  // namespace twinfer::simulation
