#include "server/testing/pair_fixture.h"

namespace twinfer::server::testing {
namespace {

using namespace std::chrono_literals;

class VersionPoolTest : public PairFixture {
 protected:
  // From the admission of `scan_count` simultaneous scans until the pool is full again.
  Duration measure_refill_duration(size_t scan_count) {
    const size_t full_count = harness_->get_pool_bundle_count();
    submit_scans(scan_count, 0s);
    auto& loop = harness_->get_loop();
    EXPECT_TRUE(loop.run_until([&] { return harness_->get_pool_bundle_count() < full_count; }, 1s));
    const TimePoint start_time = loop.get_time();
    EXPECT_TRUE(loop.run_until([&] { return harness_->get_pool_bundle_count() == full_count; }, 5s));
    return loop.get_time() - start_time;
  }
};

TEST_F(VersionPoolTest, RefillIsSlowWhileThePoolIsNearlyFullAndFastOnceItDrains) {
  model_ = model::testing::build_residual_model(1, 128, 64);
  start_pair({.configure_server = [](config::ServerConfig& config) { config.pool_bundle_count = 4; }});
  const Duration nearly_full_duration = measure_refill_duration(1);
  EXPECT_LT(2 * measure_refill_duration(3), nearly_full_duration);
  ASSERT_TRUE(hospital_->wait_for_answers());
  EXPECT_EQ(count_exact_results(), 4);
}

}  // namespace
}  // namespace twinfer::server::testing
