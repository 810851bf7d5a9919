#include "server/usage_recorder.h"

#include <gtest/gtest.h>

#include "base/testing/seeded_random.h"
#include "base/testing/simulated_event_loop.h"

namespace twinfer::server {
namespace {

TEST(UsageRecorderTest, ACountIsDurableAfterATenthOfASecond) {
  twinfer::testing::SimulatedEventLoop loop;
  twinfer::testing::SimulatedExecutor executor(loop);
  const std::shared_ptr<usage::CounterStore> store = *usage::CounterStore::create_temporary();
  twinfer::testing::SeededRandom random(1);
  UsageRecorder recorder(loop, executor, random, store, Party::kLeader, 0);
  recorder.count_attempt("hospital", "model", {}, {});
  loop.run_for(std::chrono::milliseconds(110));
  uint64_t attempt_count = 0;
  const auto add_total = [&](const usage::Key& /*key*/, const usage::Total& total) {
    attempt_count += total.attempt_count;
  };
  ASSERT_TRUE(store->visit_totals(/*is_by_version=*/false, add_total).is_ok());
  EXPECT_EQ(attempt_count, 1);
}

}  // namespace
}  // namespace twinfer::server
