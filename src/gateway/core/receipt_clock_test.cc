#include "gateway/core/receipt_clock.h"

#include <gtest/gtest.h>

namespace twinfer::gateway {
namespace {

using namespace std::chrono_literals;

TEST(ReceiptClockTest, KeepsThePositionFromBeforeAPauseUntilTheBacklogIsRead) {
  for (const auto& [own_step, spool_step_us] : {std::pair<Duration, uint64_t>(3s, 3'000'000), {100ms, 60'000'000}}) {
    ReceiptClock clock;
    TimePoint now;
    SpoolPosition position = {1, 50'000'000};
    const auto advance_clocks = [&](Duration step, uint64_t step_us) {
      position = {position.event_count + 1, position.clock_us + step_us};
      return clock.get_receipt_position(now += step, position).event_count;
    };
    EXPECT_EQ(advance_clocks(1h, 0), 2);
    EXPECT_EQ(advance_clocks(1s, 1'000'000), 3);
    EXPECT_EQ(advance_clocks(own_step, spool_step_us), 3);
    EXPECT_EQ(advance_clocks(1h, 0), 3);  // A second pause.
    for (int second = 1; second < 5; ++second) {
      EXPECT_EQ(advance_clocks(1s, 1'000'000), 3);
    }
    EXPECT_EQ(advance_clocks(1s, 1'000'000), 10);
  }
}

}  // namespace
}  // namespace twinfer::gateway
