#include "server/session/dealer_selector.h"

#include <gtest/gtest.h>

#include "base/testing/simulated_event_loop.h"

namespace twinfer::server {
namespace {

using namespace std::chrono_literals;

TEST(DealerSelectorTest, PacedDeliveryChangesTheTimeoutOnlyIfItIsLate) {
  twinfer::testing::SimulatedEventLoop loop;
  DealerSelector selector(loop, 100ms);
  const auto deliver_and_order = [&](Duration latency) {
    const TimePoint order_time = loop.get_time();
    loop.run_for(latency);
    selector.record_delivery("dealer", order_time, order_time + 3s);
    return selector.record_order("dealer");
  };
  const Duration initial_timeout = selector.record_order("dealer");
  EXPECT_EQ(deliver_and_order(3s), initial_timeout);
  EXPECT_GT(deliver_and_order(4s), initial_timeout);
}

}  // namespace
}  // namespace twinfer::server
