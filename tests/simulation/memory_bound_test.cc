// The memory that the leader releases while a scan runs is really free on both servers.
#include <gtest/gtest.h>

#include "model/testing/test_models.h"
#include "pipeline/testing/engine_pair.h"
#include "simulation/memory_account.h"

namespace twinfer::simulation {
namespace {

using namespace std::chrono_literals;

// Returns the last bound of the working memory over the first.
double expect_allocations_within_bounds(const model::CompiledModel& model, Duration follower_task_duration) {
  pipeline::testing::EnginePair pair(model, {.engine = {.tile_element_count = 512, .scan_credit_percent = 100},
                                             .link = {.delay = 1ms},
                                             .task_durations = {10us, follower_task_duration}});
  const pipeline::testing::WeightMask mask = pair.announce_weight_mask();
  pair.open_weight_mask(mask);
  EXPECT_TRUE(pair.run_until_idle());

  MemoryAccount both_parties;
  const AccountScope scope(&both_parties);
  const BatchId batch = pair.submit_batch(pair.generate_scans(mask, 1));
  size_t working_bytes = SIZE_MAX;
  EXPECT_TRUE(pair.run_until([&] {
    const std::optional<pipeline::MemoryBound> bound = pair.get_engine(0).get_memory_bound({batch, 0});
    if (bound) {
      EXPECT_LE(bound->working_bytes, working_bytes);
      working_bytes = bound->working_bytes;
      EXPECT_LE(both_parties.allocated_bytes,
                2 * bound->working_bytes + bound->bundle_bytes[0] + bound->bundle_bytes[1]);
    }
    return !bound || ::testing::Test::HasFailure();
  }));
  pair.expect_exact_outputs();
  close_account(both_parties);
  return static_cast<double>(working_bytes) / static_cast<double>(pair.get_tiled_model(0)->scan_memory_bytes);
}

TEST(MemoryBoundTest, BoundFallsAndCoversAResidualNetwork) {
  for (const Duration duration : {1us, 10us, 1000us}) {
    EXPECT_LT(expect_allocations_within_bounds(
                  model::testing::set_clips(model::testing::build_residual_model(1, 64, 16), false), duration),
              0.75);
  }
}

TEST(MemoryBoundTest, BoundCoversRandomGraphs) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    expect_allocations_within_bounds(model::testing::build_random_model(seed), seed % 2 == 0 ? 1us : 1000us);
  }
}

TEST(MemoryBoundTest, BoundCoversGathersAndProducts) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    expect_allocations_within_bounds(
        model::testing::build_random_model(seed, {.has_gathers = true, .has_products = true}),
        seed % 2 == 0 ? 1us : 1000us);
  }
}

}  // namespace
}  // namespace twinfer::simulation
