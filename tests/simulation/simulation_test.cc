// Written scenarios: the three failures that need scale, and regressions. CMakeLists.txt runs some of them again with a
// protection removed, and expects the name of the violated promise.
#include "simulation/simulation_fixture.h"

namespace twinfer::simulation {
namespace {

using namespace std::chrono_literals;
using client::RequestStatus;

TEST_F(SimulationTest, ASeedGivesTheSameTranscriptEveryTime) {
  std::set<uint64_t> hashes;
  constexpr uint64_t kSeedCount = 40;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    const Outcome first = run_scenario(generate_scenario(seed));
    const std::vector<std::string> allocations(seed * 7, std::string(seed + 20, ' '));  // Moves the heap's addresses.
    EXPECT_EQ(run_scenario(generate_scenario(seed)).transcript_hash, first.transcript_hash) << "seed " << seed;
    hashes.insert(first.transcript_hash);
  }
  EXPECT_EQ(hashes.size(), kSeedCount);
}

// In these scenarios a pair has memory for the bundles of only one of two versions, and gets no probe for the new one.
TEST_F(SimulationTest, ActiveVersionTakesTheMemoryOfTheVersionThatItReplaced) {
  for (const uint64_t seed : {6429, 12487, 36883, 85069}) {
    EXPECT_EQ(run_scenario(generate_scenario(seed)).violation, std::nullopt) << "seed " << seed;
  }
}

// Odd seeds have no dealers.
TEST_F(SimulationTest, ModelWithGathersAndProductsKeepsThePromisesUnderRandomFaults) {
  size_t result_count = 0;
  for (uint64_t seed = 0; seed < 24; ++seed) {
    Scenario scenario = generate_scenario(seed);
    scenario.model_kind = ModelKind::kProducts;
    // The drawn limits and links suit only smaller models.
    scenario.server = scenario_.server;
    scenario.server.pool_triple_count = seed / 2 % 2 * scenario.server.pool_bundle_count;
    scenario.peer_link = {.delay = 1ms};
    scenario.contention.reset();
    const Outcome outcome = run_scenario(scenario);
    EXPECT_EQ(outcome.violation, std::nullopt) << "seed " << seed;
    result_count += outcome.succeeded_count;
  }
  EXPECT_GT(result_count, 24);
}

class ShortSupplyTest : public SimulationTest {
 protected:
  void expect_refusal_of_excess_load() {
    for (const size_t scans_per_weight_mask : {1, 4096}) {
      scenario_.server.scans_per_weight_mask = scans_per_weight_mask;
      scenario_.dealer_supply_bundles_per_s = 5;
      start_simulation();
      offer_load(20, 20s);
      simulation_->run_for(4s);
      for (const RequestRecord& record : get_history()) {
        const bool is_refused = record.status == RequestStatus::kRefused &&
                                record.error_message.find("the triple pool is empty") != std::string::npos;
        const bool is_queue_full = record.error_message.find("queue is full") != std::string::npos;
        require_promise(promise::kFailClosed, record.status == RequestStatus::kSucceeded || is_refused || is_queue_full,
                        "a request ended with: " + record.error_message);
      }
      EXPECT_THAT(count_successes(), ::testing::AllOf(::testing::Ge(195), ::testing::Le(250)));
      EXPECT_EQ(get_checker().get_counters().consumed_bundle_count, count_successes());
      finish_simulation();
    }
  }
};

TEST_F(ShortSupplyTest, EmptyPoolDelaysAndThenRefusesBeforeAnyComputation) { expect_refusal_of_excess_load(); }

TEST_F(ShortSupplyTest, DeadlineRefusesRequestsThatNeverBecomeLate) {
  scenario_.server.latency_target = 60s;
  expect_refusal_of_excess_load();
}

TEST_F(SimulationTest, SupplyOutageIsTheCauseOfEveryRefusal) {
  start_simulation();
  simulation_->start_fault({.kind = FaultKind::kSupplyOutage, .duration = 20s});
  offer_load(5, 8s);
  simulation_->run_for(5s);
  for (const RequestRecord& record : get_history()) {
    const bool is_refused = record.status == RequestStatus::kRefused &&
                            record.error_message.find("no dealer is connected") != std::string::npos;
    require_promise(promise::kFailClosed, record.status == RequestStatus::kSucceeded || is_refused,
                    "a request ended with: " + record.error_message);
  }
  EXPECT_EQ(count_successes(), scenario_.server.pool_bundle_count);
  finish_simulation();
}

TEST_F(SimulationTest, BundleThatReachesOnlyOneServerIsNeverAdmitted) {
  scenario_.server.pool_bundle_count = 2;
  for (const size_t server_index : {0, 1}) {
    start_simulation();
    simulation_->start_fault({.kind = FaultKind::kDealerPartition, .duration = 60s, .server_index = server_index});
    // The pool is reordered before the dealer's silence closes its connection.
    offer_load(20, 2s);
    offer_load(2, 18s);
    const TimePoint start_time = get_time();
    offer_load(2, 20s, 10s);
    simulation_->run_for(10s);
    require_promise(promise::kRecovery, count_successes(start_time) == 40,
                    fmt::format("the other dealer served {} of 40 scans", count_successes(start_time)));
    // The follower ends the session if the leader proposes a bundle that it lacks.
    require_promise(promise::kIsolation, get_node(0).ledger->get_watermarks()->size() == 1,
                    "a dealer's fault ended a session");
    EXPECT_EQ(finish_simulation().wire.failed_attempt_count, 0);
  }
}

// The dealer's heartbeats continue, so only each order's timeout frees its slot.
TEST_F(SimulationTest, DealerWithStalledWorkersIsReplacedByTheOther) {
  scenario_.server.pool_bundle_count = 2;
  start_simulation();
  simulation_->get_cluster().find_dealer(0)->workers.set_stalled(true);
  offer_load(20, 2s);
  simulation_->run_for(20s);
  require_promise(promise::kRecovery, get_load(0).versions(0).bundle_count() == 2, "the pool has not refilled");
  simulation_->get_cluster().find_dealer(0)->workers.set_stalled(false);
  finish_simulation();
}

class PausedPartnerTest : public SimulationTest {
 protected:
  PausedPartnerTest() {
    scenario_.model_kind = ModelKind::kLargeResidual;
    scenario_.server.tile_element_count = 1;
    scenario_.server.node.memory_limit_bytes = 32 << 20;
    scenario_.peer_link = {.delay = 5ms, .jitter = 5ms};
    scenario_.max_task_duration = 20us;
  }

  // Saturates the pair, and pauses one server with at least 200 tiles in flight.
  void pause_under_load(size_t server_index, Duration duration) {
    start_simulation();
    offer_load(40, 1500ms);
    const WireCounters& counters = get_checker().get_counters();
    for (size_t index = 0; index < 24; ++index) {
      simulation_->get_hospital(0).submit_scan(3s);
    }
    EXPECT_TRUE(
        simulation_->run_until([&] { return counters.frame_count - counters.received_frame_count >= 200; }, 3s));
    if (duration > 0s) {
      simulation_->start_fault({.kind = FaultKind::kServerPause, .duration = duration, .server_index = server_index});
    }
    offer_load(40, 1s);
    require_promise(promise::kFailClosed, get_load(server_index ^ 1).is_ready() == (duration == 0s),
                    "the server admits scans 1 s after its partner's pause began");
  }
};

TEST_F(PausedPartnerTest, ShortPauseResumesWithinTheFaultFreeMemory) {
  for (const size_t server_index : {0, 1}) {
    scenario_.server.scans_per_weight_mask = server_index == 0 ? 1 : 4096;
    pause_under_load(server_index, 0s);
    const size_t fault_free_bytes = finish_simulation().peak_memory_bytes;
    pause_under_load(server_index, 3s);
    const Outcome outcome = finish_simulation();
    fmt::print("peak memory: {} bytes with the pause, {} without\n", outcome.peak_memory_bytes, fault_free_bytes);
    EXPECT_LE(outcome.peak_memory_bytes, fault_free_bytes * 5 / 4);
    EXPECT_EQ(get_node(0).ledger->get_watermarks()->size(), 1);
  }
}

// The limit is below what the running scan limit alone would allow.
TEST_F(PausedPartnerTest, MemoryLimitHoldsUnderOverload) {
  scenario_.server.node.memory_limit_bytes = 10 << 20;
  scenario_.hospital_count = 3;
  start_simulation();
  offer_load(60, 1s);
  simulation_->start_fault({.kind = FaultKind::kServerPause, .duration = 2s, .server_index = 1});
  offer_load(20, 2s);
  EXPECT_GT(finish_simulation().succeeded_count, 8);
}

TEST_F(PausedPartnerTest, LongPauseFailsAcceptedAttemptsAndLaterFreesTheSessionsMemory) {
  for (const size_t server_index : {0, 1}) {
    pause_under_load(server_index, server::PeerLink::kMaxSuspensionDuration + 15s);
    simulation_->run_for(5s);
    require_promise(promise::kAnswered,
                    get_checker().count_accepted_attempts(get_node(server_index ^ 1).get_name()) == 0,
                    "the server has not answered an accepted attempt 6 s after its partner's pause began");
    // A request that has the running server's output share waits until the client disconnects the paused one.
    simulation_->run_for(client::PairChannel::kDisconnectTimeout - 5s);
    EXPECT_EQ(simulation_->get_hospital(0).get_open_request_count(), 0);
    simulation_->run_for(server::PeerLink::kMaxSuspensionDuration - client::PairChannel::kDisconnectTimeout);
    const MemoryAccount& memory = get_node(server_index ^ 1).process->loop.memory;
    require_promise(promise::kAnswered, get_load(server_index ^ 1).running_scan_count() == 0,
                    "the server holds scans 1 s after the longest suspension");
    EXPECT_LT(memory.allocated_bytes, memory.peak_bytes / 4);
    EXPECT_GT(finish_simulation().wire.failed_attempt_count, 0);
  }
}

TEST_F(SimulationTest, ActivationUnderLoadLosesNoRequest) {
  scenario_.pair_count = 2;
  scenario_.server.scans_per_weight_mask = 9;
  start_simulation();
  offer_load(20, 1s);
  simulation_->get_vendor().release_version(false);
  offer_load(20, 4s);
  simulation_->run_for(1s);
  EXPECT_EQ(count_successes(), 100);
  EXPECT_NE(get_history().front().version_id, get_history().back().version_id);
  finish_simulation();
}

TEST_F(SimulationTest, ScanThatBarelyFitsInMemorySucceedsWithinTheLimit) {
  scenario_.model_kind = ModelKind::kLargeResidual;
  // The plan and its tile graphs take about 1 MiB of the limit, and are not in the measured peak.
  scenario_.server.node.memory_limit_bytes = 3 << 20;
  start_simulation();
  simulation_->get_hospital(0).submit_scan(600s);
  simulation_->run_for(4s);
  EXPECT_EQ(count_successes(), 1);
  EXPECT_LE(finish_simulation().peak_memory_bytes, size_t{2} << 20);
}

TEST_F(SimulationTest, ScanThatCannotFitInMemoryIsRefusedWithoutWaitingForItsDeadline) {
  scenario_.model_kind = ModelKind::kLargeResidual;
  start_simulation();
  // The model is already stored, so no publication can refuse it.
  for (const size_t index : {0, 1}) {
    get_node(index).config.node.memory_limit_bytes = 1 << 20;
    simulation_->start_fault({.kind = FaultKind::kServerCrash, .server_index = index});
  }
  simulation_->run_for(2s);
  simulation_->get_hospital(0).submit_scan(600s);
  simulation_->run_for(4s);
  EXPECT_THAT(get_history()[0].error_message, ::testing::HasSubstr("the memory limit leaves 0.9 MiB"));
}

TEST_F(SimulationTest, WaitingRequestOfARetiredVersionIsRefusedWithoutWaitingForItsDeadline) {
  start_simulation();
  // The new session cannot load the first version before its retirement.
  simulation_->start_fault({.kind = FaultKind::kWorkerStall, .duration = 3s});
  simulation_->start_fault({.kind = FaultKind::kConnectionReset});
  simulation_->run_for(1s);
  simulation_->get_hospital(0).submit_scan(600s);
  simulation_->run_for(500ms);
  ASSERT_EQ(simulation_->get_hospital(0).get_open_request_count(), 1);
  simulation_->get_vendor().release_version(true);
  simulation_->run_for(4s);
  EXPECT_EQ(get_load(0).queued_scan_count(), 0);
  EXPECT_EQ(simulation_->get_hospital(0).get_open_request_count(), 0);
  finish_simulation();
}

TEST_F(SimulationTest, PauseDoesNotLowerTheEstimatedRate) {
  scenario_.model_kind = ModelKind::kResidual;
  scenario_.server.pool_bundle_count = 32;
  start_simulation();
  offer_load(8, 4s);
  const uint32_t scan_time_us = get_load(0).versions(0).scan_time_us();
  simulation_->start_fault({.kind = FaultKind::kServerPause, .duration = 4s, .server_index = 1});
  simulation_->run_for(5500ms);
  EXPECT_LE(get_load(0).versions(0).scan_time_us(), scan_time_us);
  // Only the pings' delay remains, which ends without a further scan.
  const wire::VersionLoad load = get_load(0).versions(0);
  EXPECT_LE(load.penalty_us(), (load.delay_ratio_per_mille() + 1) / 1000.0 * load.idle_latency_us());
  EXPECT_LT(load.delay_ratio_per_mille(), 150);
  const TimePoint start_time = get_time();
  offer_load(8, 4s);
  simulation_->run_for(4s);
  EXPECT_EQ(count_successes(start_time), 32);
  finish_simulation();
}

TEST_F(SimulationTest, PenaltyOfAPauseEndsWithoutAFurtherScan) {
  scenario_.model_kind = ModelKind::kResidual;
  scenario_.server.pool_bundle_count = 32;
  start_simulation();
  offer_load(8, 4s);
  simulation_->start_fault({.kind = FaultKind::kServerPause, .duration = 4s, .server_index = 1});
  simulation_->run_for(4s + 10s);
  EXPECT_LT(get_load(0).versions(0).penalty_us(), 10'000);
  finish_simulation();
}

}  // namespace
}  // namespace twinfer::simulation
