#include "admission/delay_estimator.h"

#include <gtest/gtest.h>

namespace twinfer::admission {
namespace {

using namespace std::chrono_literals;

class DelayEstimatorTest : public ::testing::Test {
 protected:
  DelayEstimatorTest() { run_pings(30ms, 1s); }

  void run_pings(Duration interval, Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      estimator_.record_ping(now_ += interval);
    }
  }

  DelayEstimator estimator_;
  TimePoint now_;
};

TEST_F(DelayEstimatorTest, NoDelayIsKnownBeforeAPingHasReturned) {
  DelayEstimator estimator;
  EXPECT_EQ(estimator.get_delay_ratio(now_), 0);
  estimator.record_ping(now_);
  EXPECT_EQ(estimator.get_delay_ratio(now_ + 1h), 0);
  EXPECT_EQ(estimator.get_total_delay(now_ + 1h), 0s);
}

TEST_F(DelayEstimatorTest, RatioFollowsTheRoundTripUpWithinASecondAndDownWithinSeconds) {
  EXPECT_EQ(estimator_.get_delay_ratio(now_), 0);
  run_pings(45ms, 900ms);
  EXPECT_NEAR(estimator_.get_delay_ratio(now_), 0.5, 0.05);
  EXPECT_EQ(estimator_.get_total_delay(now_), 300ms);
  run_pings(45ms, 1min);
  run_pings(30ms, 1s);
  EXPECT_GT(estimator_.get_delay_ratio(now_), 0.15);
  run_pings(30ms, 4s);
  EXPECT_LT(estimator_.get_delay_ratio(now_), 0.02);
}

TEST_F(DelayEstimatorTest, PingCountsBeforeItReturns) {
  EXPECT_EQ(estimator_.get_delay_ratio(now_ + 30ms), 0);
  EXPECT_GT(estimator_.get_delay_ratio(now_ + 130ms), 0.5);
  EXPECT_GT(estimator_.get_delay_ratio(now_ + 1h), 3);
}

TEST_F(DelayEstimatorTest, LongStopIsForgottenAsSoonAsAShortOne) {
  run_pings(1min, 1min);
  run_pings(30ms, 3s);
  EXPECT_LT(estimator_.get_delay_ratio(now_), 0.03);
}

}  // namespace
}  // namespace twinfer::admission
