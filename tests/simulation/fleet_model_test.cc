// The fleet's targets, on the product's policy code in admission/testing/fleet_model.h.
#include "admission/testing/fleet_model.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>

namespace twinfer::admission::testing {
namespace {

constexpr size_t kSeedCount = 20;

void expect_p99_within_target(const FleetOutcome& outcome) {
  EXPECT_EQ(outcome.refused_count, 0);
  EXPECT_LE(outcome.get_quantile(0.99), 3);
}

// The highest rate of 16 pairs with p99 <= 3 s, rounded up.
double find_capacity(const SupplyMode& mode) {
  double low = 0;
  double high = 16 * 125e6 / (mode.online_bytes + mode.bundle_bytes);
  for (int step = 0; step < 6; ++step) {
    const double rate = (low + high) / 2;
    const FleetOutcome outcome =
        simulate_fleet({.mode = mode, .pair_count = 16, .scans_per_s = rate, .duration_s = 140}, 4);
    (outcome.refused_count == 0 && outcome.get_quantile(0.99) <= 3 ? low : high) = rate;
  }
  return high;
}

// The parameter says whether the fleet has dealers.
class FleetModelTest : public ::testing::TestWithParam<bool> {
 protected:
  static SupplyMode get_mode() { return GetParam() ? kWithDealers : kWithoutDealers; }
  static FleetScenario create_fault_scenario() {
    return {.mode = get_mode(), .fault_interval_s = 20, .has_rollback = true};
  }
};

TEST_P(FleetModelTest, FaultEveryTwentySecondsKeepsTheTail) {
  const FleetOutcome outcome = simulate_fleet(create_fault_scenario(), kSeedCount);
  EXPECT_EQ(outcome.refused_count, 0);
  EXPECT_LE(outcome.get_quantile(0.999), 3);
  EXPECT_LE(outcome.get_quantile(1), 4.5);
}

TEST_P(FleetModelTest, FloodAtThreeTimesTheCapacityLeavesTheOtherHospitalsTimely) {
  const double capacity = find_capacity(get_mode());
  const FleetOutcome outcome = simulate_fleet({.mode = get_mode(),
                                               .pair_count = 16,
                                               .scans_per_s = capacity / 2,
                                               .duration_s = 140,
                                               .deadline_s = 10,
                                               .flood_scans_per_s = 2.5 * capacity},
                                              kSeedCount);
  expect_p99_within_target(outcome);
  EXPECT_GE(outcome.results_per_s, 0.95 * capacity);
}

// New scans count from 15 s after the cut, because a pair needs up to 10 s for a new session.
TEST_P(FleetModelTest, BacklogOfATenMinuteCutDrainsWithinFourMinutesBehindNewScans) {
  constexpr double kCutEndS = 620;
  const FleetOutcome outcome =
      simulate_fleet({.mode = get_mode(),
                      .duration_s = kCutEndS + 200,
                      .deadline_s = 3600,
                      .measure_start_s = kCutEndS + 15,
                      .faults = {{.kind = FaultKind::kPowerLoss, .start_s = kCutEndS - 600, .duration_s = 600}}},
                     kSeedCount);
  fmt::print("drained after {:.0f} s\n", outcome.drain_end_s - kCutEndS);
  expect_p99_within_target(outcome);
  EXPECT_LE(outcome.drain_end_s - kCutEndS, 240);
}

// These cases have no latency target. The test prints their tails.
TEST_P(FleetModelTest, OtherLinksAndFleetSizesLoseNoRequest) {
  std::vector<FleetScenario> scenarios(4, create_fault_scenario());
  scenarios[0].round_trip_s = 0.010;
  scenarios[1].round_trip_s = 0.080;
  scenarios[2].link_mbit_s = 200;
  scenarios[2].scans_per_s = GetParam() ? 20 : 8;
  scenarios[3].pair_count = 256;
  scenarios[3].scans_per_s = 80;
  scenarios.push_back(
      {.mode = get_mode(), .pair_count = 16, .scans_per_s = 1.03 * find_capacity(get_mode()), .deadline_s = 3600});
  for (const FleetScenario& scenario : scenarios) {
    EXPECT_EQ(simulate_fleet(scenario, 4).refused_count, 0);
  }
}

INSTANTIATE_TEST_SUITE_P(HasDealers, FleetModelTest, ::testing::Bool(), ::testing::PrintToStringParamName());

class FleetEventTest : public ::testing::Test {
 protected:
  FleetScenario scenario_{.duration_s = 140};
};

TEST_F(FleetEventTest, OneLinkDropsToFiftyMegabits) {
  scenario_.faults = {{.kind = FaultKind::kSlowLink, .start_s = 30, .duration_s = 100, .factor = 20, .pair_index = 0}};
  const FleetOutcome outcome = simulate_fleet(scenario_, kSeedCount);
  expect_p99_within_target(outcome);
  EXPECT_LE(outcome.get_quantile(1), 4.5);
}

TEST_F(FleetEventTest, FourPairsGetFortyMillisecondsMoreDelay) {
  for (size_t index = 0; index < 4; ++index) {
    scenario_.faults.push_back({FaultKind::kLongRoundTrip, 30, 100, 70.0 / 30, index});
  }
  expect_p99_within_target(simulate_fleet(scenario_, kSeedCount));
}

TEST_F(FleetEventTest, RestartedPairsRefill) {
  for (size_t index = 0; index < 8; ++index) {
    scenario_.faults.push_back({FaultKind::kKill, 30, 1, 1, index});
  }
  expect_p99_within_target(simulate_fleet(scenario_, kSeedCount));
}

// The spare capacity of 14 scans/s serves the 240 waiting scans in 17 s, but only in the order of their ages.
TEST_F(FleetEventTest, NoRequestExpiresAfterACutOfTwoThirdsOfItsDeadline) {
  expect_p99_within_target(
      simulate_fleet({.pair_count = 4,
                      .scans_per_s = 12,
                      .duration_s = 60,
                      .measure_start_s = 40,
                      .faults = {{.kind = FaultKind::kPowerLoss, .start_s = 15, .duration_s = 20}}},
                     kSeedCount));
}

// The third pair serves 6.5 of 12 scans/s, so the oldest request waits for 21 s only if no hospital's new scans pass
// it.
TEST_F(FleetEventTest, NoRequestExpiresWhileTwoOfThreePairsAreDownForOneAndAHalfDeadlines) {
  const FleetScenario scenario{.pair_count = 3,
                               .scans_per_s = 12,
                               .duration_s = 65,
                               .faults = {{FaultKind::kKill, 15, 45, 1, 0}, {FaultKind::kKill, 15, 45, 1, 1}}};
  EXPECT_EQ(simulate_fleet(scenario, kSeedCount).refused_count, 0);
}

// 8 requests also expire if the pair serves the oldest first from the end of the cut.
size_t count_refusals_after_cut_near_capacity() {
  const FleetScenario scenario{.pair_count = 1,
                               .scans_per_s = 5,
                               .duration_s = 70,
                               .faults = {{.kind = FaultKind::kPowerLoss, .start_s = 15, .duration_s = 20}}};
  return simulate_fleet(scenario, 2 * kSeedCount).refused_count;
}

TEST_F(FleetEventTest, NoRequestExpiresAvoidablyAfterACutNearTheCapacity) {
  EXPECT_LE(count_refusals_after_cut_near_capacity(), 8);
}

TEST_F(FleetEventTest, DISABLED_NoRequestExpiresAfterACutNearTheCapacity) {
  EXPECT_EQ(count_refusals_after_cut_near_capacity(), 0);
}

// The links limit these pairs. With the longer deadline, new scans yield to the backlog.
TEST_F(FleetEventTest, DISABLED_ABacklogDoesNotLowerTheRateOfAnOverload) {
  FleetScenario scenario{.mode = kWithDeepPool,
                         .pair_count = 4,
                         .noise_fraction = 0.25,
                         .scans_per_s = 14,
                         .duration_s = 500,
                         .measure_start_s = 300};
  scenario.mode.max_bundles_per_s = 3;
  const double expected_results_per_s = simulate_fleet(scenario, 1).results_per_s;
  scenario.deadline_s = 200;
  EXPECT_GE(simulate_fleet(scenario, 1).results_per_s, 0.95 * expected_results_per_s);
}

TEST_F(FleetEventTest, NoRequestExpiresAfterACutOfHalfOfAShortDeadline) {
  const FleetScenario scenario{.pair_count = 4,
                               .scans_per_s = 18,
                               .duration_s = 60,
                               .deadline_s = 14,
                               .faults = {{.kind = FaultKind::kPowerLoss, .start_s = 15, .duration_s = 7}}};
  EXPECT_EQ(simulate_fleet(scenario, 4).refused_count, 0);
}

// The links fall to 250 Mbit/s.
TEST_F(FleetEventTest, FloodOfSlowLinksLeavesTheOtherHospitalsTimely) {
  const FleetScenario scenario{
      .pair_count = 4,
      .scans_per_s = 1.6,
      .duration_s = 60,
      .flood_scans_per_s = 40,
      .faults = {{.kind = FaultKind::kSlowLink, .start_s = 20, .duration_s = 60, .factor = 4}}};
  expect_p99_within_target(simulate_fleet(scenario, 4));
}

// 70% of the surviving pairs' capacity.
TEST_F(FleetEventTest, AThirdOfThePairsIsLostAtThePeak) {
  for (const size_t pair_count : {3, 12}) {
    FleetScenario scenario{.mode = kWithDeepPool,
                           .pair_count = pair_count,
                           .noise_fraction = 0.1,
                           .scans_per_s = 0.7 * static_cast<double>(pair_count),
                           .duration_s = 300,
                           .measure_start_s = 0};
    for (size_t index = 0; index < pair_count / 3; ++index) {
      scenario.faults.push_back({FaultKind::kPowerLoss, 40, scenario.duration_s, 1, index});
    }
    const FleetOutcome outcome = simulate_fleet(scenario, 8);
    expect_p99_within_target(outcome);
    EXPECT_LE(outcome.get_quantile(1), 10);
  }
}

// 56% of the capacity. The pools are empty after the cut, and stay nearly so while the backlog lasts.
TEST_F(FleetEventTest, NewScansOfFewPairsAreTimelyBesideTheBacklogOfAMinutesCut) {
  const FleetOutcome outcome =
      simulate_fleet({.mode = kWithDeepPool,
                      .pair_count = 3,
                      .noise_fraction = 0.1,
                      .scans_per_s = 3 * 0.84,
                      .duration_s = 260,
                      .deadline_s = 200,
                      .measure_start_s = 115,
                      .faults = {{.kind = FaultKind::kPowerLoss, .start_s = 40, .duration_s = 60}}},
                     kSeedCount);
  fmt::print("drained after {:.0f} s\n", outcome.drain_end_s - 100);
  expect_p99_within_target(outcome);
  EXPECT_LE(outcome.get_quantile(1), 15);
}

// The same with the pools that a resumed session keeps.
TEST_F(FleetEventTest, BacklogOfAMinutesCutDrainsWithinTwoMinutesFromKeptPools) {
  const FleetOutcome outcome =
      simulate_fleet({.mode = kWithDeepPool,
                      .pair_count = 3,
                      .noise_fraction = 0.1,
                      .scans_per_s = 3 * 0.84,
                      .duration_s = 260,
                      .deadline_s = 200,
                      .measure_start_s = 115,
                      .faults = {{.kind = FaultKind::kPowerLoss, .start_s = 40, .duration_s = 60, .keeps_pool = true}}},
                     kSeedCount);
  fmt::print("drained after {:.0f} s\n", outcome.drain_end_s - 100);
  expect_p99_within_target(outcome);
  EXPECT_LE(outcome.drain_end_s - 100, 120);
}

TEST_F(FleetEventTest, LastingOverloadOfAllHospitalsKeepsMostResultsTimely) {
  const FleetOutcome outcome =
      simulate_fleet({.pair_count = 1, .scans_per_s = 8, .duration_s = 400, .measure_start_s = 200}, 2);
  EXPECT_GT(outcome.refused_count, 0);
  EXPECT_LE(outcome.get_quantile(0.5), 3);
}

// The model has no uploads. Every pair loses what they and the prefill may take: 32.5% of the link, and half the CPU.
TEST_F(FleetEventTest, LargerModelIsPublished) {
  for (const auto& [kind, factor] : {std::pair(FaultKind::kSlowLink, 1 / (1 - 0.325)), {FaultKind::kSlowCpu, 2}}) {
    scenario_.faults.push_back({.kind = kind, .start_s = 30, .duration_s = 60, .factor = factor});
  }
  expect_p99_within_target(simulate_fleet(scenario_, kSeedCount));
}

TEST_F(FleetEventTest, NoisyHostsCauseFewSecondAttempts) {
  scenario_.mode = kWithoutDealers;
  scenario_.noise_fraction = 0.4;
  const FleetOutcome outcome = simulate_fleet(scenario_, kSeedCount);
  expect_p99_within_target(outcome);
  EXPECT_LE(outcome.attempts_per_result, 1.01);
}

// The fleet of bench/fleet/slow_hosts.py. Without pings and hedges, each case has a p99 above 3.4 s.
class SlowHostTest : public ::testing::Test {
 protected:
  void expect_timely_scans(double max_attempts_per_result) const {
    const FleetOutcome outcome = simulate_fleet(scenario_, kSeedCount);
    expect_p99_within_target(outcome);
    EXPECT_LE(outcome.attempts_per_result, max_attempts_per_result);
  }

  // A scan takes 2 s at this round trip.
  FleetScenario scenario_{.mode = {0.74, 1e6, 0.4e6, 6, 4, 144},
                          .pair_count = 24,
                          .round_trip_s = 0.058,
                          .slowness = {.slow_fraction = 0.2},
                          .scans_per_s = 7.44,
                          .duration_s = 200,
                          .measure_start_s = 0};
};

TEST_F(SlowHostTest, ServersStallInEpisodes) { expect_timely_scans(1.1); }

TEST_F(SlowHostTest, OnlyWorkersStall) {
  scenario_.slowness.stops_event_loop = false;
  expect_timely_scans(1.1);
}

TEST_F(SlowHostTest, OnlyFollowersStall) {
  scenario_.slowness = {.slow_fraction = 0.35, .affects_leader = false};
  expect_timely_scans(1.1);
}

TEST_F(SlowHostTest, HostsStallRarelyAndForLong) {
  scenario_.slowness = {.slow_fraction = 0.2, .episode_s = 60, .stall_s = 0.4, .stopped_fractions = {0.3, 0.6}};
  expect_timely_scans(1.1);
}

// No ping shows these, and the pairs never have a fast profile.
TEST_F(SlowHostTest, AQuarterOfThePairsIsSlowFromTheStart) {
  for (const auto& [kind, factor] :
       {std::pair(FaultKind::kSlowCpu, 6.0), {FaultKind::kSlowLink, 10.0}, {FaultKind::kLongRoundTrip, 2.3}}) {
    scenario_ = {.mode = kWithDeepPool, .pair_count = 24, .scans_per_s = 7.44, .duration_s = 300, .measure_start_s = 0};
    for (size_t index = 0; index < 6; ++index) {
      scenario_.faults.push_back({kind, 0, scenario_.duration_s, factor, index});
    }
    expect_timely_scans(1.1);
  }
}

// 92% of the generation's capacity.
TEST_F(FleetEventTest, BusyPairsAreNotMistakenForSlowOnes) {
  scenario_ = {.mode = kWithDeepPool, .pair_count = 12, .noise_fraction = 0.15, .scans_per_s = 16.5, .duration_s = 300};
  const FleetOutcome outcome = simulate_fleet(scenario_, 8);
  expect_p99_within_target(outcome);
  EXPECT_LE(outcome.attempts_per_result, 1.02);
}

TEST_F(FleetEventTest, EveryPairServesAfterAFlood) {
  scenario_.flood_scans_per_s = 256;
  scenario_.flood_end_s = 70;
  const FleetOutcome outcome = simulate_fleet(scenario_, kSeedCount);
  expect_p99_within_target(outcome);
  EXPECT_EQ(outcome.unused_pair_count, 0);
}

TEST_F(FleetEventTest, HundredScansPerSecond) {
  scenario_.scans_per_s = 100;
  expect_p99_within_target(simulate_fleet(scenario_, kSeedCount));
}

TEST_F(FleetEventTest, NothingIsRefusedWhileATenthOfThePoolRemains) {
  scenario_.deadline_s = 10;
  scenario_.faults = {{.kind = FaultKind::kSupplyStop, .start_s = 30, .duration_s = 200, .factor = HUGE_VAL}};
  const FleetOutcome outcome = simulate_fleet(scenario_, kSeedCount);
  fmt::print("{:.1f}% of the pool remained\n", 100 * outcome.pool_fraction_at_refusal);
  EXPECT_GT(outcome.refused_count, 0);
  EXPECT_LT(outcome.pool_fraction_at_refusal, 0.1);
}

TEST_F(FleetEventTest, OneWeightMaskPerScan) {
  scenario_.mode = kWithDealersAndMaskPerScan;
  expect_p99_within_target(simulate_fleet(scenario_, kSeedCount));
}

}  // namespace
}  // namespace twinfer::admission::testing
