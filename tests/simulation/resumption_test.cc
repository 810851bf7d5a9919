// Cuts after which only new connections work, under the wire checker. See journal/session-resumption.md.
#include "simulation/simulation_fixture.h"

namespace twinfer::simulation {
namespace {

using namespace std::chrono_literals;

class ResumedSessionTest : public SimulationTest {
 protected:
  // For each mode, runs one simulation for every third step until two scans have succeeded, with a cut at that step.
  void cut_at_many_steps(Duration duration, const std::function<void(size_t run_index)>& finish_cut) {
    scenario_.server.pool_bundle_count = 2;
    scenario_.server.scans_per_weight_mask = 2;
    scenario_.load_duration = 0s;
    for (const size_t dealer_count : {0, 2}) {
      scenario_.dealer_count = dealer_count;
      bool is_batch_finished = false;
      for (size_t index = 0; !is_batch_finished && !HasFailure(); ++index, ++run_count_) {
        start_simulation();
        simulation_->get_hospital(0).submit_scan(30s);
        simulation_->get_hospital(0).submit_scan(30s);
        const ProcessLoop& loop = get_node(0).process->loop;
        simulation_->run_until([&, end_step = loop.step_count + 3 * index] { return loop.step_count >= end_step; }, 5s);
        is_batch_finished = count_successes() == 2;
        simulation_->start_fault(
            {.kind = FaultKind::kOneWayPartition, .duration = duration, .stalls_connections = true});
        simulation_->run_for(duration);
        finish_cut(index);
        const WireCounters counters = finish_simulation().wire;
        retransmitted_count_ += counters.retransmitted_count;
        resumption_count_ += counters.resumption_count;
      }
    }
    fmt::print("{} runs, {} resumptions, {} retransmissions\n", run_count_, resumption_count_, retransmitted_count_);
  }

  size_t run_count_ = 0;
  size_t resumption_count_ = 0;
  size_t retransmitted_count_ = 0;
};

TEST_F(ResumedSessionTest, ShortCutFailsNoAttempt) {
  cut_at_many_steps(2500ms, [](size_t /*run_index*/) {});
  EXPECT_EQ(resumption_count_, run_count_);
  EXPECT_GT(retransmitted_count_, run_count_);
}

// The checker forbids a failed attempt in a cut of up to session_timeout minus 500 ms.
TEST_F(ResumedSessionTest, StalledCutNearTheSessionTimeoutFailsNoAttempt) {
  for (const Duration duration : {3500ms, 4500ms}) {
    cut_at_many_steps(duration, [](size_t /*run_index*/) {});
  }
  EXPECT_EQ(resumption_count_, run_count_);
}

TEST_F(ResumedSessionTest, DISABLED_StalledCutJustBelowTheSessionTimeoutFailsNoAttempt) {
  cut_at_many_steps(scenario_.server.session_timeout - 100ms, [this](size_t run_index) {
    simulation_->run_for(10s);
    for (const RequestRecord& record : get_history()) {
      EXPECT_EQ(record.accepted_attempt_count, 1) << run_index;
    }
  });
}

TEST_F(ResumedSessionTest, LongCutReusesNothing) {
  cut_at_many_steps(7s, [](size_t /*run_index*/) {});
  EXPECT_EQ(resumption_count_, run_count_);
  EXPECT_GT(retransmitted_count_, run_count_);
}

TEST_F(ResumedSessionTest, CrashDuringTheResumptionReusesNothing) {
  cut_at_many_steps(7s, [this](size_t run_index) {
    simulation_->run_for(run_index % 7 * 60ms);
    simulation_->start_fault({.kind = FaultKind::kServerCrash,
                              .duration = 10ms,
                              .server_index = run_index % 2,
                              .disk_loss = static_cast<DiskLoss>(run_index / 2 % 4)});
  });
  EXPECT_GT(resumption_count_, 0);
}

}  // namespace
}  // namespace twinfer::simulation
