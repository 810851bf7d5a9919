#include "server/concurrency_limiter.h"

#include <gtest/gtest.h>

#include "base/testing/simulated_event_loop.h"

namespace twinfer::server {
namespace {

using namespace std::chrono_literals;

class ConcurrencyLimiterTest : public ::testing::Test {
 protected:
  void run_batches(size_t batch_count, Duration latency) {
    for (size_t index = 0; index < batch_count; ++index) {
      const ConcurrencyLimiter::Ticket ticket = limiter_.start_batch(version_id_, 1, {});
      loop_.run_for(latency);
      limiter_.finish_batch(ticket, {}, /*is_overloaded=*/false);
    }
  }

  twinfer::testing::SimulatedEventLoop loop_;
  ConcurrencyLimiter limiter_{loop_, 3s, 64};
  ModelVersionId version_id_;
};

// The leader would otherwise start a new session's whole queue on weight masks that are not open.
TEST_F(ConcurrencyLimiterTest, SlowFirstBatchDoesNotCountAsUnloaded) {
  run_batches(1, 4s);
  EXPECT_FALSE(limiter_.is_latency_unloaded(version_id_));
}

TEST_F(ConcurrencyLimiterTest, SteadyLatencyCountsAsUnloadedUntilItRises) {
  run_batches(10, 1500ms);
  EXPECT_TRUE(limiter_.is_latency_unloaded(version_id_));
  run_batches(2, 2s);
  EXPECT_FALSE(limiter_.is_latency_unloaded(version_id_));
}

// The leader would otherwise refuse attempts whose deadlines are still 7 s away.
TEST_F(ConcurrencyLimiterTest, ConvoyOfSlowBatchesDoesNotInflateTheExpectedLatency) {
  const ConcurrencyLimiter::Ticket ticket = limiter_.start_batch(version_id_, limiter_.get_limit(), {});
  loop_.run_for(7s);
  limiter_.finish_batch(ticket, {}, /*is_overloaded=*/false);
  EXPECT_NEAR(to_seconds(limiter_.get_expected_latency(version_id_)), 3, 0.01);
}

TEST_F(ConcurrencyLimiterTest, ExpectedLatencyOfADeepModelExceedsTheLatencyTarget) {
  run_batches(2, 9s);
  EXPECT_EQ(limiter_.get_expected_latency(version_id_), 9s);
}

}  // namespace
}  // namespace twinfer::server
