#include "pipeline/phase_clock.h"

#include <gtest/gtest.h>

#include "model/testing/test_models.h"
#include "pipeline/testing/engine_pair.h"

namespace twinfer::pipeline::testing {
namespace {

using namespace std::chrono_literals;

TEST(PhaseClockTest, CountsEachInstantForTheFirstPhaseThatApplies) {
  const TimePoint start_time{100s};
  PhaseClock clock(start_time);
  for (int index = 0; index < 3; ++index) {
    clock.record_submission();
  }
  clock.update_state(start_time, /*has_ready_task=*/false, /*has_ready_message=*/false);
  clock.record_result(start_time + 2ms, start_time + 3ms, start_time + 3ms);
  clock.record_result(start_time + 5ms, start_time + 6ms, start_time + 6ms);
  clock.update_state(start_time + 6ms, /*has_ready_task=*/false, /*has_ready_message=*/true);
  clock.record_result(start_time + 1ms, start_time + 7ms, start_time + 9ms);  // It covers both earlier tasks.
  clock.update_state(start_time + 9ms, /*has_ready_task=*/false, /*has_ready_message=*/true);
  clock.update_state(start_time + 13ms, /*has_ready_task=*/false, /*has_ready_message=*/false);
  clock.update_state(start_time + 43ms, /*has_ready_task=*/true, /*has_ready_message=*/true);
  clock.update_state(start_time + 53ms, /*has_ready_task=*/false, /*has_ready_message=*/false);

  const ScanPhases phases = clock.get_phases();
  EXPECT_EQ(phases.compute, 6ms);
  EXPECT_EQ(phases.loop_wait, 2ms);
  EXPECT_EQ(phases.worker_wait, 11ms);
  EXPECT_EQ(phases.send_wait, 4ms);
  EXPECT_EQ(phases.partner_wait, 30ms);
  EXPECT_EQ(phases.task_time, 8ms);
}

TEST(PhaseClockTest, TheEnginesPhasesAddUpToTheScansDuration) {
  const model::CompiledModel model = model::testing::build_residual_model(1);
  EnginePair pair(model, {.link = {.delay = 15ms}, .task_durations = {100us, 100us}});
  const WeightMask mask = pair.announce_weight_mask();
  pair.open_weight_mask(mask);
  ASSERT_TRUE(pair.run_until_idle());
  const TimePoint start_time = pair.get_loop().get_time();
  std::vector<ScanPhases> reports;
  pair.get_engine(0).set_phase_hook([&](const ScanId&, const ScanPhases& phases) {
    EXPECT_EQ(phases.compute + phases.loop_wait + phases.worker_wait + phases.send_wait + phases.partner_wait,
              pair.get_loop().get_time() - start_time);
    reports.push_back(phases);
  });
  const Duration earlier_busy_time = pair.get_engine(0).get_counters().busy_time;
  pair.submit_batch(pair.generate_scans(mask, 2));
  pair.expect_exact_outputs();

  ASSERT_EQ(reports.size(), 2);
  EXPECT_EQ(reports[0].task_time + reports[1].task_time,
            pair.get_engine(0).get_counters().busy_time - earlier_busy_time);
  EXPECT_GT(reports[0].partner_wait, 30ms);
  EXPECT_GE(reports[0].worker_wait, 0ms);
}

}  // namespace
}  // namespace twinfer::pipeline::testing
