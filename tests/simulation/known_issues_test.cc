// Open bugs of the servers. CTest expects each test to fail.
#include <sys/wait.h>
#include <unistd.h>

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

// fork() copies the servers' memory and disks, as a snapshot does that no hypervisor reports.
TEST_F(KnownIssueTest, DISABLED_AnUnreportedSnapshotReusesNoBundle) {
  scenario_.hospital_count = 2;
  start_simulation();
  const auto consume_bundle = [this](size_t hospital_index) {
    Hospital& hospital = simulation_->get_hospital(hospital_index);
    hospital.submit_scan(3s, admission::Priority::kLive);
    simulation_->run_until([&] { return hospital.get_open_request_count() == 0; }, 10s);
    return get_node(0).ledger->contents.get_log().back().bundles.at(0);
  };
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const pid_t original_pid = fork();
  if (original_pid == 0) {
    const ledger::ConsumedBundle use = consume_bundle(0);
    _exit(write(descriptors[1], &use, sizeof(use)) == sizeof(use) ? 0 : 1);
  }
  close(descriptors[1]);
  ledger::ConsumedBundle original_use;
  ASSERT_EQ(read(descriptors[0], &original_use, sizeof(original_use)), sizeof(original_use));
  ASSERT_EQ(waitpid(original_pid, nullptr, 0), original_pid);
  close(descriptors[0]);
  const ledger::ConsumedBundle restored_use = consume_bundle(1);
  ASSERT_NE(restored_use.attempt_id, original_use.attempt_id);
  EXPECT_NE(restored_use.bundle_id, original_use.bundle_id);
}

TEST_F(KnownIssueTest, DISABLED_ADownloadDelaysNoOtherScanOfItsClient) {
  scenario_.server.node.memory_limit_bytes = size_t{2} << 30;
  start_simulation();
  ASSERT_TRUE(simulation_->publish_large_model({.mask_size = 832}));
  Hospital& hospital = simulation_->get_hospital(0);
  simulation_->get_environment().internet.set_access_link(hospital.get_name(), 5, 5);
  hospital.submit_scan(3s, admission::Priority::kLive);  // Resolves the small model's name.
  simulation_->run_for(5s);
  hospital.submit_model_scan("large", 30s, admission::Priority::kLive);  // Its output shares take 8.9 s.
  simulation_->run_for(2s);
  hospital.submit_scan(30s, admission::Priority::kLive);
  ASSERT_TRUE(simulation_->run_until([this] { return count_successes() == 3; }, 60s));
  const RequestRecord& small_scan = get_history().back();
  EXPECT_LE(to_seconds(*small_scan.response_time - small_scan.submission_time), 3);
}

TEST_F(KnownIssueTest, ABatchOnAnUplinkOfOneOrTwoMegabitsToFourPairsLosesNoScan) {
  scenario_.pair_count = 4;
  for (const double uplink_mbit_s : {1, 2}) {
    start_simulation();
    ASSERT_TRUE(simulation_->publish_large_model({.input_size = 256}));
    Hospital& hospital = simulation_->get_hospital(0);
    simulation_->get_environment().internet.set_access_link(hospital.get_name(), uplink_mbit_s, 100);
    simulation_->run_for(5s);
    const auto scan_count = static_cast<size_t>(20 * uplink_mbit_s);  // Their shares take 42 s.
    for (size_t index = 0; index < scan_count; ++index) {
      hospital.submit_model_scan("large", 60s, admission::Priority::kLive);
    }
    simulation_->run_until([&] { return hospital.get_open_request_count() == 0; }, 300s);
    EXPECT_EQ(count_successes(), scan_count) << uplink_mbit_s << " Mbit/s";
  }
}

TEST_F(KnownIssueTest, DISABLED_AStarvedFleetGetsNoFurtherAttempts) {
  scenario_.pair_count = 4;
  start_simulation();
  for (size_t round = 0; round < 10; ++round) {
    for (size_t index = 0; index < 2 * scenario_.pair_count; ++index) {
      simulation_->start_fault({.kind = FaultKind::kServerPause, .duration = 1500ms, .server_index = index});
    }
    simulation_->get_hospital(0).submit_scan(30s, admission::Priority::kLive);
    simulation_->run_for(3s);
  }
  ASSERT_TRUE(simulation_->run_until([this] { return count_successes() == 10; }, 60s));
  const uint32_t max_attempt_count = std::ranges::max(get_history(), {}, &RequestRecord::attempt_count).attempt_count;
  EXPECT_EQ(max_attempt_count, 1);
}

TEST_F(KnownIssueTest, DISABLED_ADealerStaysWithinItsMemoryLimit) {
  scenario_.dealer_count = 1;
  scenario_.model_kind = ModelKind::kLargeResidual;
  start_simulation();
  Cluster& cluster = simulation_->get_cluster();
  const size_t weight_bytes =
      get_node(0).process->server->get_catalog().get_versions().begin()->second->plan->weights_memory_bytes;
  const size_t limit_bytes = 2 * weight_bytes;
  cluster.set_dealer_memory_limit(limit_bytes);
  cluster.kill_dealer(0);
  cluster.start_dealer(0);
  simulation_->start_fault({.kind = FaultKind::kServerCrash});  // Empties the pools.
  simulation_->run_for(5s);
  offer_load(2, 2s);
  ASSERT_TRUE(simulation_->run_until([this] { return count_successes() == 4; }, 10s));
  EXPECT_LE(cluster.find_dealer(0)->loop.memory.peak_bytes, limit_bytes);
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
