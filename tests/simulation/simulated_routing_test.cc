// The clients' choice among pairs of unequal speed.
#include "simulation/load_fixture.h"

namespace twinfer::simulation {
namespace {

class SimulatedRoutingTest : public SimulatedLoadTest {
 protected:
  void set_peer_delay(size_t pair_index, Duration delay) {
    transport::testing::LinkConditions conditions = scenario_.peer_link;
    conditions.delay = delay;
    simulation_->get_environment().internet.set_link_conditions(fmt::format("pair{}-party0", pair_index),
                                                                fmt::format("pair{}-party1", pair_index), conditions);
  }

  size_t count_results(client::PairId pair_id, Duration begin_time, Duration end_time) {
    size_t count = 0;
    for (size_t index = 0; index < kHospitalCount; ++index) {
      count += std::ranges::count_if(simulation_->get_hospital(index).get_history(), [&](const RequestRecord& record) {
        return record.pair_id == pair_id && record.submission_time >= start_time_ + begin_time &&
               record.response_time < start_time_ + end_time;
      });
    }
    return count;
  }
};

TEST_P(SimulatedRoutingTest, SlowPairIsAvoidedUntilItRecovers) {
  scenario_.pair_count = 4;
  start_simulation();
  set_peer_delay(0, 38ms);
  schedule_load(2, 0s, 180s);
  run_until_time(90s);
  set_peer_delay(0, scenario_.peer_link.delay);
  run_until_time(185s);
  EXPECT_EQ(summarize_requests(0s, 180s).get_miss_count(), 0);
  EXPECT_LE(count_results(0, 0s, 90s), 8);  // An equal share is 45.
  EXPECT_GE(count_results(0, 150s, 185s), 8);
}

TEST_P(SimulatedRoutingTest, IdlePairThatBecomesSlowGetsNoScanAndReturnsWithinSeconds) {
  scenario_.pair_count = 4;
  start_simulation();
  set_peer_delay(0, 38ms);
  schedule_load(2, 1s, 60s);
  run_until_time(30s);
  set_peer_delay(0, scenario_.peer_link.delay);
  run_until_time(65s);
  EXPECT_EQ(count_results(0, 0s, 30s), 0);
  EXPECT_GT(count_results(0, 35s, 65s), 0);
  EXPECT_LE(get_quantile(summarize_requests(0s, 60s).succeeded_s, 1), 3);
}

TEST_P(SimulatedRoutingTest, ScanGetsATimelySecondAttemptWhenItsPairBecomesSlow) {
  scenario_.pair_count = 2;
  start_simulation();
  schedule_load(1, 0s, 20s);
  run_until_time(30s);
  submit_scan(0);
  run_until_time(30s + 400ms);
  const auto& servers = simulation_->get_cluster().get_servers();
  set_peer_delay(servers[0].process->server->report_load().running_scan_count() > 0 ? 0 : 1, 38ms);
  run_until_time(40s);
  EXPECT_THAT(summarize_requests(30s, 31s, {}, 2).succeeded_s, ::testing::ElementsAre(::testing::Le(3)));
}

TEST_P(SimulatedRoutingTest, PairWithStalledWorkersHasAPenalty) {
  start_simulation();
  for (const size_t server_index : {0, 1}) {
    const server::Server& leader = *simulation_->get_cluster().get_servers()[0].process->server;
    EXPECT_LT(leader.report_load().penalty_us(), 100'000);
    simulation_->start_fault({.kind = FaultKind::kWorkerStall, .duration = 1s, .server_index = server_index});
    simulation_->run_for(300ms);
    EXPECT_GT(leader.report_load().penalty_us(), 1'000'000);
    simulation_->run_for(6s);
  }
}

TEST_P(SimulatedRoutingTest, PausedPairIsNotMistakenForASlowOne) {
  scenario_.pair_count = 2;
  start_simulation();
  schedule_load(1, 0s, 60s);
  run_until_time(39s);
  for (size_t index = 0; index < 4; ++index) {
    submit_scan(0, 10s);
  }
  run_until_time(40s);
  simulation_->start_fault({.kind = FaultKind::kServerPause, .duration = 4s});
  run_until_time(47s);
  // Clients ignore a penalty of up to one report interval. Single scans on two idle pairs could then all go to the
  // other.
  const wire::LoadReport report = simulation_->get_cluster().get_servers()[0].process->server->report_load();
  EXPECT_LE(std::chrono::microseconds(report.versions(0).penalty_us()), admission::kReportInterval);
  for (size_t index = 0; index < admission::kStudyScanCount; ++index) {
    submit_scan(0, 10s);
  }
  run_until_time(65s);
  EXPECT_GT(count_results(0, 47s, 54s), 0);
}

INSTANTIATE_TEST_SUITE_P(ScansPerWeightMask, SimulatedRoutingTest, list_load_parameters(), format_load_parameters);

}  // namespace
}  // namespace twinfer::simulation
