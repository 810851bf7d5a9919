#include "base/deadline_pacer.h"

#include <gtest/gtest.h>

#include <vector>

namespace twinfer {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime{10s};

double get_interval_s(const std::vector<DeadlinePacer::Transfer>& transfers) {
  DeadlinePacer pacer;
  pacer.record_transmission(kStartTime, 100);
  return to_seconds(pacer.get_next_time(transfers) - kStartTime);
}

TEST(DeadlinePacerTest, FirstTransmissionIsNotDelayed) {
  EXPECT_LE(DeadlinePacer().get_next_time(std::vector<DeadlinePacer::Transfer>{{1000, kStartTime + 1s}}), kStartTime);
}

TEST(DeadlinePacerTest, TransferThatNeedsTheHighestRateSetsTheInterval) {
  EXPECT_NEAR(get_interval_s({{900, kStartTime + 1s}}), 0.1, 1e-6);
  EXPECT_NEAR(get_interval_s({{900, kStartTime + 1s}, {1000, kStartTime + 9s}}), 0.1, 1e-6);
  EXPECT_NEAR(get_interval_s({{900, kStartTime + 9s}, {1000, kStartTime + 1s}}), 0.05, 1e-6);
}

TEST(DeadlinePacerTest, OverdueTransferEndsThePacing) {
  EXPECT_EQ(get_interval_s({{900, kStartTime + 9s}, {1000, kStartTime - 1s}}), 0);
}

}  // namespace
}  // namespace twinfer
