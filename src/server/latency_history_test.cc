#include "server/latency_history.h"

#include <gtest/gtest.h>

namespace twinfer::server {
namespace {

using namespace std::chrono_literals;

class LatencyHistoryTest : public ::testing::Test {
 protected:
  void run_batches(int count, Duration latency) {
    for (int index = 0; index < count; ++index) {
      history_.start_batch();
      now_ += latency;
      history_.finish_batch(now_ - latency, now_);
    }
  }

  LatencyHistory history_;
  TimePoint now_;
};

TEST_F(LatencyHistoryTest, EstimateLastsAsLongAsItsHistoryAndAtMostTwoMinutes) {
  EXPECT_EQ(history_.estimate_latency(now_), std::nullopt);
  run_batches(3, 3s);
  EXPECT_EQ(history_.estimate_latency(now_ + 6s), 3s);
  EXPECT_EQ(history_.estimate_latency(now_ + 7s), std::nullopt);
  run_batches(100, 3s);
  EXPECT_EQ(history_.estimate_latency(now_ + 120s), 3s);
  EXPECT_EQ(history_.estimate_latency(now_ + 121s), std::nullopt);
}

TEST_F(LatencyHistoryTest, BriefSlowdownIsDilutedWhileThePairIsIdle) {
  run_batches(100, 1s);
  run_batches(2, 3s);
  EXPECT_EQ(history_.estimate_latency(now_), 3s);
  EXPECT_EQ(history_.estimate_latency(now_ + 18s), 1200ms);
}

TEST_F(LatencyHistoryTest, OneScanReplacesAnExpiredEstimate) {
  run_batches(10, 3s);
  now_ += 60s;
  history_.start_batch();
  EXPECT_EQ(history_.estimate_latency(now_), 3s);
  history_.finish_batch(now_, now_ + 1s);
  EXPECT_EQ(history_.estimate_latency(now_ + 1s), 1s);
}

}  // namespace
}  // namespace twinfer::server
