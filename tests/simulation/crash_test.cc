// A crash at every step, with each kind of disk loss.
#include <numeric>

#include "simulation/simulation_fixture.h"

namespace twinfer::simulation {
namespace {

using namespace std::chrono_literals;

class CrashTest : public SimulationTest {
 protected:
  CrashTest() {
    scenario_.server.pool_bundle_count = 2;
    scenario_.server.peer_connection_count = 2;
    scenario_.load_duration = 0s;
  }

  // For each variant and each step from `start_work()` until two scans have succeeded, runs a simulation with a crash.
  void crash_at_every_step(const std::vector<size_t>& variants, const std::function<void()>& start_work) {
    size_t run_count = 0;
    size_t failed_attempt_count = 0;
    for (const size_t variant : variants) {
      scenario_.server.scans_per_weight_mask = variant < 16 ? 1 : 4096;
      const Fault fault = {.kind = variant % 2 == 0 ? FaultKind::kServerCrash : FaultKind::kPairCrash,
                           .duration = 10ms,
                           .server_index = variant / 2 % 2,
                           .other_index = static_cast<size_t>(DiskLoss::kUnsyncedWrites),
                           .disk_loss = static_cast<DiskLoss>(variant / 4 % 4)};
      bool is_batch_finished = false;
      for (uint64_t step_count = 0; !is_batch_finished && !HasFailure(); ++step_count, ++run_count) {
        simulation_.emplace(scenario_);
        simulation_->run_for(scenario_.dealer_count == 0 ? 1s : 400ms);
        start_work();
        simulation_->get_hospital(0).submit_scan(3s);
        simulation_->get_hospital(0).submit_scan(3s);
        const ProcessLoop& loop = get_node(fault.server_index).process->loop;
        simulation_->run_until([&, end_step = loop.step_count + step_count] { return loop.step_count >= end_step; },
                               5s);
        is_batch_finished = count_successes() == 2;
        simulation_->start_fault(fault);
        failed_attempt_count += finish_simulation().wire.failed_attempt_count;
      }
    }
    fmt::print("{} crash points, {} failed attempts\n", run_count, failed_attempt_count);
    EXPECT_GT(failed_attempt_count, 100);
  }
};

// From before the first share's arrival to after the last output share.
TEST_F(CrashTest, CrashAtEveryStepOfABatchReusesNothing) {
  std::vector<size_t> variants(32);
  std::iota(variants.begin(), variants.end(), 0);
  crash_at_every_step(variants, [] {});
}

using EarlyRefillTest = CrashTest;

// A new session with this many connections fills its pool before it is ready.
TEST_F(EarlyRefillTest, ACrashBeforeReadinessReusesNothing) {
  scenario_.server.peer_connection_count = 100;
  size_t early_crash_count = 0;
  for (size_t index = 0; index < 64 && !HasFailure(); ++index) {
    scenario_.dealer_count = index % 2 * 2;
    simulation_.emplace(scenario_);
    simulation_->run_for(2s);
    simulation_->start_fault({.kind = FaultKind::kConnectionReset});
    simulation_->get_hospital(0).submit_scan(3s);
    simulation_->run_for(index * 10ms);
    const wire::LoadReport report = get_node(0).process->server->report_load();
    early_crash_count += !report.is_ready() && report.versions_size() > 0 ? 1 : 0;
    simulation_->start_fault({.kind = index % 3 == 0 ? FaultKind::kPairCrash : FaultKind::kServerCrash,
                              .duration = 10ms,
                              .server_index = index / 2 % 2,
                              .other_index = static_cast<size_t>(DiskLoss::kUnsyncedWrites),
                              .disk_loss = static_cast<DiskLoss>(index / 4 % 4)});
    finish_simulation();
  }
  EXPECT_GE(early_crash_count, 8);
}

class GenerationCrashTest : public CrashTest, public ::testing::WithParamInterface<std::vector<size_t>> {};

// The leader, the follower and both crash, with each kind of disk loss and both values of scans_per_weight_mask.
INSTANTIATE_TEST_SUITE_P(Variants, GenerationCrashTest,
                         ::testing::Values(std::vector<size_t>{12, 18}, std::vector<size_t>{21, 26}));

// The new session's bootstrap, digests and first bundles, the batch, and the bundles that replace the batch's.
TEST_P(GenerationCrashTest, CrashInEveryGenerationStepReusesNothing) {
  scenario_.dealer_count = 0;
  crash_at_every_step(GetParam(), [this] { simulation_->start_fault({.kind = FaultKind::kConnectionReset}); });
}

}  // namespace
}  // namespace twinfer::simulation
