// Latency and goodput under overload and faults.
#include "simulation/load_fixture.h"

namespace twinfer::simulation {
namespace {

void schedule_link_change(Simulation& simulation, Duration delay, const transport::testing::LinkConditions& link) {
  Environment& environment = simulation.get_environment();
  environment.loop.post_after(
      delay, [&environment, link] { environment.internet.set_link_conditions("pair0-party0", "pair0-party1", link); });
}

// Keeps one thread of `workers` busy for the rest of the simulation.
void occupy_worker(Executor& workers) {
  workers.submit(0, [&workers] { occupy_worker(workers); });
}

TEST_P(SimulatedLoadTest, CapacityIsServedWithoutRefusals) {
  start_simulation();
  schedule_load(get_capacity_scans_per_s(), 0s, 60s);
  run_until_time(70s);
  EXPECT_EQ(summarize_requests(0s, 60s).get_miss_count(), 0);
}

TEST_P(SimulatedLoadTest, ThreeTimesCapacityKeepsResultsTimelyAndMemoryFlat) {
  const double capacity = get_capacity_scans_per_s();
  start_simulation();
  schedule_load(2.5 * capacity, 0s, 60s, kFirstHospital);
  schedule_load(0.5 * capacity, 0s, 60s, kOtherHospitals);
  schedule_load(3 * capacity, 60s, 120s);
  const wire::LoadReport flood_peak = run_until_time(60s);
  const wire::LoadReport peak = run_until_time(130s);
  EXPECT_LE(peak.versions(0).bundle_count(), scenario_.server.pool_bundle_count);
  EXPECT_LE(std::max(flood_peak.running_scan_count(), peak.running_scan_count()), 21);

  const Summary others = summarize_requests(0s, 57s, kOtherHospitals);
  EXPECT_EQ(others.get_miss_count(), 0);
  EXPECT_LE(get_quantile(others.succeeded_s, 0.99), 3);
  for (const Duration begin_time : {15s, 75s}) {
    const Summary summary = summarize_requests(begin_time, begin_time + 45s);
    EXPECT_GE(summary.timely_scans_per_s, 0.9 * capacity);
    EXPECT_LE(get_quantile(summary.refused_s, 1), 10.2);  // The deadline, and the last attempt's refusal.
    EXPECT_THAT(summary.refused_s, ::testing::Each(::testing::Ge(9.9)));  // A leader's retry delay is 0.1 s.
  }
  const Summary quietest = summarize_requests(75s, 120s, {30, kHospitalCount});
  EXPECT_GE(quietest.succeeded_s.size(), 2 * quietest.get_miss_count());
}

// The flood's arrivals are evenly spaced, so it drains the pool without a burst and while the latency is still low.
TEST_P(SimulatedLoadTest, StartOfAFloodLeavesOpenWeightMasksToOtherHospitals) {
  start_simulation();
  const Duration interval = from_seconds(1 / (1.7 * get_capacity_scans_per_s()));
  for (size_t index = 1; get_time() < start_time_ + 60s; ++index) {
    submit_scan(index % 5 == 0 ? 1 + index % (kHospitalCount - 1) : 0, 10s);
    simulation_->run_for(interval);
  }
  run_until_time(70s);
  const Summary others = summarize_requests(0s, 60s, kOtherHospitals);
  EXPECT_EQ(others.get_miss_count(), 0);
  EXPECT_LE(get_quantile(others.succeeded_s, 1), 3);
}

TEST_P(SimulatedLoadTest, BurstIsDelayedAndNotRefused) {
  start_simulation();
  schedule_load(0.4 * get_capacity_scans_per_s(), 0s, 20s, kOtherHospitals);
  run_until_time(5s);
  const size_t burst_count = has_mask_per_scan() ? 18 : 30;  // More than the pool.
  for (size_t index = 0; index < burst_count; ++index) {
    submit_scan(0);
    simulation_->run_for(1000ms / burst_count);
  }
  run_until_time(30s);
  const Summary summary = summarize_requests(0s, 20s);
  EXPECT_EQ(summary.get_miss_count(), 0);
  EXPECT_GT(get_quantile(summary.succeeded_s, 1), 3);  // The burst was large enough to queue.
}

TEST_P(SimulatedLoadTest, PublicationAndActivationMakeNoScanLate) {
  start_simulation();
  const Duration interval = from_seconds(2 / get_capacity_scans_per_s());
  for (size_t index = 0; get_time() < start_time_ + 30s; ++index) {
    if (index == 8) {
      simulation_->get_vendor().release_version(/*retires_first_version=*/false);
    }
    submit_scan(index % 4);
    simulation_->run_for(interval);
  }
  run_until_time(35s);
  const Summary summary = summarize_requests(0s, 30s);
  EXPECT_EQ(summary.get_miss_count(), 0);
  EXPECT_LE(get_quantile(summary.succeeded_s, 1), 2);
  const auto& history = simulation_->get_hospital(0).get_history();
  EXPECT_NE(history.front().version_id, history.back().version_id);
}

TEST_P(SimulatedLoadTest, LongerRoundTripCausesNoRefusals) {
  start_simulation();
  schedule_load(0.7 * get_capacity_scans_per_s(), 0s, 70s);
  scenario_.peer_link.delay = 35ms;
  schedule_link_change(*simulation_, 10s, scenario_.peer_link);
  run_until_time(80s);
  EXPECT_EQ(summarize_requests(10s, 70s).get_miss_count(), 0);
}

TEST_P(SimulatedLoadTest, FluctuatingJitterCausesNoRefusals) {
  start_simulation();
  schedule_load(0.86 * get_capacity_scans_per_s(), 0s, 60s);
  Generator generator(scenario_.seed);
  for (Duration time = 10s; time < 60s; time += 2s + generator.draw_duration(6s)) {
    scenario_.peer_link.jitter = 4ms + generator.draw_duration(18ms);
    schedule_link_change(*simulation_, time, scenario_.peer_link);
  }
  run_until_time(70s);
  const Summary summary = summarize_requests(10s, 60s);
  EXPECT_EQ(summary.get_miss_count(), 0);
  EXPECT_LE(get_quantile(summary.succeeded_s, 0.99), 5);
}

TEST_P(SimulatedLoadTest, ShortPausesOfBothServersCauseNoRefusals) {
  start_simulation();
  schedule_load(0.7 * get_capacity_scans_per_s(), 0s, 60s);
  Generator generator(scenario_.seed);
  for (const size_t server_index : {0, 1}) {
    for (Duration time = 10s; time < 60s; time += 1ms + generator.draw_duration(200ms)) {
      const Fault pause = {
          .kind = FaultKind::kServerPause, .duration = generator.draw_duration(60ms), .server_index = server_index};
      simulation_->get_environment().loop.post_after(time, [this, pause] { simulation_->start_fault(pause); });
      time += pause.duration;
    }
  }
  run_until_time(70s);
  const Summary summary = summarize_requests(10s, 60s);
  EXPECT_EQ(summary.get_miss_count(), 0);
  EXPECT_LE(get_quantile(summary.succeeded_s, 0.99), 5);
}

// The leader sees no congestion in this test and the next.
TEST_P(SimulatedLoadTest, OverloadOfASlowFollowerKeepsMostResultsTimely) {
  start_simulation();
  schedule_load(3 * get_capacity_scans_per_s(), 0s, 50s);
  run_until_time(10s);
  for (size_t index = 1; index < scenario_.worker_thread_count; ++index) {
    occupy_worker(simulation_->get_cluster().get_servers()[1].process->workers);
  }
  run_until_time(60s);
  EXPECT_GE(summarize_requests(20s, 50s).timely_scans_per_s, 0.6 * get_capacity_scans_per_s());
}

TEST_P(SimulatedLoadTest, FluctuatingBandwidthBehindLongQueuesKeepsTheRunningScansBounded) {
  scenario_.server.peer_connection_count = 16;
  start_simulation();
  schedule_load(1.2 * get_capacity_scans_per_s(), 0s, 90s);
  Generator generator(scenario_.seed);
  for (Duration time = 0s; time < 90s; time += 2s) {
    scenario_.peer_link.bandwidth_mbit_s = static_cast<double>(10 + generator.draw_index(7));
    schedule_link_change(*simulation_, time, scenario_.peer_link);
  }
  EXPECT_LE(run_until_time(90s).running_scan_count(), 36);
}

using SharedInterfaceTest = SimulatedLoadTest;

// The interface carries half of the configured rate. Its queues delay all scans alike, and the leader cannot order
// them.
TEST_P(SharedInterfaceTest, FloodThatSaturatesAnInterfaceLeavesOtherHospitalsTimely) {
  scenario_.server.peer_connection_count = 16;
  start_simulation();
  simulation_->get_environment().internet.set_access_link("pair0-party1", 8, 1000);
  schedule_load(0.15 * get_capacity_scans_per_s(), 0s, 60s, kOtherHospitals);
  schedule_load(2.5 * get_capacity_scans_per_s(), 10s, 60s, kFirstHospital);
  run_until_time(70s);
  summarize_requests(10s, 60s, kFirstHospital);
  const Summary others = summarize_requests(10s, 60s, kOtherHospitals);
  EXPECT_EQ(others.get_miss_count(), 0);
  EXPECT_LE(get_quantile(others.succeeded_s, 0.99), 3);
}

class FastLinkTest : public SimulatedLoadTest {
 protected:
  FastLinkTest() {
    scenario_.peer_link.bandwidth_mbit_s *= 10;
    scenario_.worker_thread_count = 32;
    // A weight mask's credit window is not scaled down, so one mask per scan would reserve too much.
    scenario_.server.node.memory_limit_bytes /= has_mask_per_scan() ? 1 : 64;
    omitted_draw_count_ = scenario_.seed == 2 && has_mask_per_scan() ? 1 : 0;
  }

  void expect_timely_results(HospitalRange hospitals) {
    run_until_time(20s);
    const Summary summary = summarize_requests(0s, 10s, hospitals);
    EXPECT_EQ(summary.get_miss_count(), 0);
    EXPECT_LE(get_quantile(summary.succeeded_s, 0.99), 3);
  }
};

TEST_P(FastLinkTest, FastLinkIsUsedFromAColdStartWithScaledMemory) {
  start_simulation();
  schedule_load(8 * get_capacity_scans_per_s(), 0s, 10s);
  expect_timely_results({});
}

using FastLinkFloodTest = FastLinkTest;

// Such a pair keeps no reserve for live scans.
TEST_P(FastLinkFloodTest, FloodThatFillsTheMemoryLeavesOtherHospitalsTimely) {
  start_simulation();
  schedule_load(12 * get_capacity_scans_per_s(), 0s, 10s, kFirstHospital);
  schedule_load(4 * get_capacity_scans_per_s(), 0s, 10s, kOtherHospitals);
  expect_timely_results(kOtherHospitals);
}

TEST_P(SimulatedLoadTest, CutBetweenRegionsOnlyDelaysRequestsWithALongerDeadline) {
  scenario_.pair_count = 4;
  start_simulation();
  schedule_load(0.6 * 4 * get_capacity_scans_per_s(), 0s, 50s, {}, 30s);
  cut_regions(5s, 20s);
  run_until_time(80s);
  EXPECT_EQ(summarize_requests(0s, 50s).get_miss_count(), 0);
  EXPECT_LE(get_quantile(summarize_requests(40s, 50s).succeeded_s, 0.99), 3);
}

TEST_P(SimulatedLoadTest, BacklogAboveTheSpareCapacityDelaysNewRequestsInsteadOfExpiring) {
  start_simulation();
  schedule_load(0.9 * get_capacity_scans_per_s(), 0s, 60s, {}, 30s);
  cut_regions(5s, 20s);
  run_until_time(90s);
  EXPECT_EQ(summarize_requests(0s, 60s).get_miss_count(), 0);
}

using PartialOutageTest = SimulatedLoadTest;

// The third pair has about half of the needed capacity.
TEST_P(PartialOutageTest, NoRequestExpiresWhileTwoOfThreePairsAreDown) {
  scenario_.pair_count = 3;
  start_simulation();
  schedule_load(2.2 * get_capacity_scans_per_s(), 0s, 55s, {}, 30s);
  run_until_time(5s);
  for (const size_t server_index : {0, 2}) {
    simulation_->start_fault({.kind = FaultKind::kServerCrash, .duration = 35s, .server_index = server_index});
  }
  run_until_time(85s);
  EXPECT_EQ(summarize_requests(0s, 55s).get_miss_count(), 0);
}

// The same backlog is far from its deadline.
TEST_P(SimulatedLoadTest, BacklogAboveTheSpareCapacityWaitsBehindNewRequests) {
  start_simulation();
  schedule_load(0.9 * get_capacity_scans_per_s(), 0s, 60s, {}, 150s);
  cut_regions(5s, 20s);
  run_until_time(90s);
  EXPECT_EQ(summarize_requests(0s, 60s).get_miss_count(), 0);
  EXPECT_LE(get_quantile(summarize_requests(30s, 60s).succeeded_s, 0.9), 3);
}

// Scans that awaited different weight masks together would share the link, and all finish as late as the last.
TEST_P(SimulatedLoadTest, RestartedPairStartsExpiringBacklogOneWeightMaskAtATime) {
  start_simulation();
  simulation_->start_fault({.kind = FaultKind::kServerCrash, .duration = 20s});
  run_until_time(1s);
  for (size_t index = 0; index < 16; ++index) {
    submit_scan(index, 20s);
  }
  run_until_time(20100ms);
  const server::Server& leader = *simulation_->get_cluster().get_servers()[0].process->server;
  ASSERT_TRUE(simulation_->run_until([&] { return leader.report_load().is_ready(); }, 2s));
  // The link opens 4 weight masks in this time.
  simulation_->run_for(1300ms);
  EXPECT_LE(leader.report_load().running_scan_count(), 5 * GetParam().scans_per_weight_mask);
  run_until_time(30s);
  EXPECT_GE(summarize_requests(0s, 2s).succeeded_s.size(), 6);
}

TEST_P(SimulatedLoadTest, CutBetweenRegionsEndsShorterDeadlinesWithACauseAndARetryDelay) {
  start_simulation();
  schedule_load(0.8 * get_capacity_scans_per_s(), 0s, 15s, kFirstHospital);
  run_until_time(4500ms);
  submit_scan(0, 10s);
  cut_regions(5s, 20s);
  run_until_time(30s);
  const Summary summary = summarize_requests(0s, 15s);
  EXPECT_FALSE(summary.failed_s.empty() || summary.refused_s.empty());
  for (const RequestRecord& record : simulation_->get_hospital(0).get_history()) {
    if (record.status != RequestStatus::kSucceeded) {
      EXPECT_TRUE(record.status == RequestStatus::kRefused || record.submission_time < start_time_ + 5s);
      EXPECT_THAT(record.error_message, ::testing::HasSubstr("no pair is available"));
      EXPECT_GT(record.retry_delay, 0s);
    }
  }
}

TEST_P(SimulatedLoadTest, FailoversTakeAtMostFiveSeconds) {
  scenario_.pair_count = 4;
  start_simulation();
  schedule_load(0.6 * 4 * get_capacity_scans_per_s(), 0s, 25s);
  for (size_t index = 0; index < 3; ++index) {
    simulation_->run_for(6s);
    simulation_->start_fault({.kind = index % 3 == 0 ? FaultKind::kServerCrash : FaultKind::kServerPause,
                              .duration = index % 3 == 2 ? 7s : 1500ms,
                              .server_index = 3 * index});
  }
  run_until_time(35s);
  EXPECT_EQ(summarize_requests(0s, 25s).get_miss_count(), 0);
  const Summary retried = summarize_requests(0s, 25s, {}, 2);
  EXPECT_THAT(get_quantile(retried.succeeded_s, 1), ::testing::AllOf(::testing::Gt(2), ::testing::Le(5)));
}

INSTANTIATE_TEST_SUITE_P(ScansPerWeightMask, SimulatedLoadTest, list_load_parameters(), format_load_parameters);
INSTANTIATE_TEST_SUITE_P(ScansPerWeightMask, PartialOutageTest, ::testing::Values(LoadParameters{4096, 0}),
                         format_load_parameters);
INSTANTIATE_TEST_SUITE_P(ScansPerWeightMask, SharedInterfaceTest, ::testing::Values(LoadParameters{4096, 0}),
                         format_load_parameters);
INSTANTIATE_TEST_SUITE_P(ScansPerWeightMask, FastLinkFloodTest, ::testing::Values(LoadParameters{4096, 1}),
                         format_load_parameters);
INSTANTIATE_TEST_SUITE_P(ScansPerWeightMask, FastLinkTest, list_load_parameters(), format_load_parameters);

}  // namespace
}  // namespace twinfer::simulation
