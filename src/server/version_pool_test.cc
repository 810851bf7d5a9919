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

  Duration measure_latency() {
    const AttemptId attempt_id = submit_scan(30s);
    EXPECT_TRUE(hospital_->wait_for_answers());
    EXPECT_EQ(count_exact_results(), 1);
    return hospital_->get_history(attempt_id).get_latency();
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

// With a pool of one bundle, the next weight mask is not paced, and it saturates the link during the whole scan.
TEST_F(VersionPoolTest, NextWeightMaskQueuesAtMostOneFrameAheadOfAFlight) {
  const auto measure_latency_s = [&](size_t scans_per_mask) {
    start_pair(
        {.peer_link = {.delay = 15ms, .bandwidth_mbit_s = 20}, .configure_server = [=](config::ServerConfig& config) {
           config.scans_per_weight_mask = scans_per_mask;
           config.pool_bundle_count = 1;
           config.tile_element_count = 4096;
         }});
    run_for(10s);
    return to_seconds(measure_latency());
  };
  model_ = model::testing::build_residual_model(1, 16, 128);
  constexpr double kFrameDurationS = 4096 * 32 / 20e6;
  const uint32_t flight_count = (*protocol::create_plan(model_.manifest.program))->cost.flight_count;
  EXPECT_LT(measure_latency_s(1) - measure_latency_s(4096), flight_count * kFrameDurationS);
}

}  // namespace
}  // namespace twinfer::server::testing
