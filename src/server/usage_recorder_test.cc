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
  recorder.count_attempt("hospital", "model", {}, {}, [] {});
  loop.run_for(std::chrono::milliseconds(110));
  uint64_t attempt_count = 0;
  const auto add_total = [&](const usage::Key& /*key*/, const usage::Total& total) {
    attempt_count += total.attempt_count;
  };
  ASSERT_TRUE(store->visit_totals(/*is_by_version=*/false, add_total).is_ok());
  EXPECT_EQ(attempt_count, 1);
}

class StalledExecutor final : public Executor {
 public:
  void submit(uint64_t /*priority*/, Task /*task*/) override {}
  size_t get_thread_count() const override { return 1; }
};

TEST(UsageRecorderTest, AStalledWriteDelaysAnOutputByOneSecond) {
  twinfer::testing::SimulatedEventLoop loop;
  StalledExecutor executor;
  twinfer::testing::SeededRandom random(1);
  UsageRecorder recorder(loop, executor, random, *usage::CounterStore::create_temporary(), Party::kLeader, 0);
  recorder.count_attempt("hospital", "model", {}, {}, [] {});
  loop.run_for(std::chrono::milliseconds(999));
  EXPECT_TRUE(recorder.has_waiting_outputs());
  loop.run_for(std::chrono::milliseconds(2));
  EXPECT_FALSE(recorder.has_waiting_outputs());
}

// A crash of both servers then loses the count.
TEST(UsageRecorderTest, DISABLED_NoOutputLeavesWithoutItsDurableCount) {
  twinfer::testing::SimulatedEventLoop loop;
  StalledExecutor executor;
  twinfer::testing::SeededRandom random(1);
  UsageRecorder recorder(loop, executor, random, *usage::CounterStore::create_temporary(), Party::kLeader, 0);
  bool is_output_sent = false;
  recorder.count_attempt("hospital", "model", {}, {}, [&] { is_output_sent = true; });
  loop.run_for(std::chrono::minutes(1));
  ASSERT_EQ(recorder.get_write_count(), 0);
  EXPECT_FALSE(is_output_sent);
}

}  // namespace
}  // namespace twinfer::server
