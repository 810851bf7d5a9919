#include "transport/rate_controller.h"

#include <gtest/gtest.h>

#include <cmath>

namespace twinfer::transport {
namespace {

using namespace std::chrono_literals;

constexpr double kConfiguredBytesPerS = 125e6;

// A sender that always has data, behind a bottleneck with a drop-tail queue.
struct PathModel {
  // Returns the mean rate as a fraction of the configured one.
  double run_for(Duration duration) {
    constexpr Duration kInterval = 25ms;
    double total_bytes = 0;
    for (const TimePoint end_time = time + duration; time < end_time;) {
      const double sent_bytes =
          std::min(load_fraction * controller.get_bytes_per_s() * to_seconds(kInterval), window_bytes - queued_bytes);
      const double lost_bytes = loss_fraction * sent_bytes;
      queued_bytes += sent_bytes - lost_bytes;
      const double delivered_bytes =
          std::min(queued_bytes, rate_fraction * kConfiguredBytesPerS * to_seconds(kInterval));
      const double dropped_bytes = std::max(0.0, queued_bytes - delivered_bytes - max_queued_bytes);
      queued_bytes -= delivered_bytes + dropped_bytes;
      queued_byte_seconds += queued_bytes * to_seconds(kInterval);
      peak_queued_bytes = std::max(peak_queued_bytes, queued_bytes);
      time += kInterval;
      total_bytes += sent_bytes;
      controller.add_sample(
          time,
          {.sent_segment_count = static_cast<uint32_t>(sent_bytes / 1500),
           .retransmitted_segment_count = static_cast<uint32_t>((lost_bytes + dropped_bytes) / 1500),
           .sent_bytes = static_cast<int64_t>(sent_bytes),
           .delivered_bytes = static_cast<int64_t>(delivered_bytes)},
          static_cast<size_t>(queued_bytes + delivered_bytes * to_seconds(round_trip) / to_seconds(kInterval)),
          round_trip + from_seconds(queued_bytes / (std::max(rate_fraction, 0.01) * kConfiguredBytesPerS)), 30ms);
    }
    return total_bytes / to_seconds(duration) / kConfiguredBytesPerS;
  }

  double rate_fraction = 1;
  double max_queued_bytes = 50e3;
  double loss_fraction = 0;
  double load_fraction = 1;
  double window_bytes = HUGE_VAL;
  Duration round_trip = 30ms;
  double queued_bytes = 0;
  double queued_byte_seconds = 0;
  double peak_queued_bytes = 0;
  TimePoint time;
  RateController controller{kConfiguredBytesPerS, time};
};

TEST(RateControllerTest, IgnoresRandomLoss) { EXPECT_NEAR(PathModel{.loss_fraction = 0.02}.run_for(60s), 1, 1e-9); }

TEST(RateControllerTest, LosesLittleToAnOutage) {
  for (const Duration outage : {25ms, 75ms, 400ms, 3000ms}) {
    PathModel path;
    path.run_for(1s);
    path.loss_fraction = 1;
    path.run_for(outage);
    path.loss_fraction = 0;
    EXPECT_GE(path.run_for(1s), outage < 100ms ? 0.999 : 0.9);
  }
}

TEST(RateControllerTest, FollowsASlowerPathAndRecoversAfterIt) {
  for (const double rate_fraction : {0.05, 0.3, 0.5, 0.9}) {
    PathModel path{.rate_fraction = rate_fraction};
    path.run_for(2s);
    EXPECT_NEAR(path.run_for(60s) / rate_fraction, 1, 0.1) << rate_fraction;
    path.rate_fraction = 1;
    path.run_for(20s);
    EXPECT_EQ(path.controller.get_bytes_per_s(), kConfiguredBytesPerS);
  }
}

// Runs a path whose queue only the windows limit, and checks its throughput. Its queue statistics cover the last 60 s.
PathModel run_lossless_path(double rate_fraction, bool clears_initial_queue = false) {
  PathModel path{.rate_fraction = rate_fraction,
                 .max_queued_bytes = HUGE_VAL,
                 .window_bytes = 0.3 * (rate_fraction * kConfiguredBytesPerS)};
  path.run_for(2s);
  path.queued_bytes = clears_initial_queue ? 0 : path.queued_bytes;
  path.queued_byte_seconds = path.peak_queued_bytes = 0;
  EXPECT_NEAR(path.run_for(60s) / rate_fraction, 1, 0.1) << rate_fraction;
  return path;
}

// The windows alone would leave a delay of 0.275 s.
void expect_short_mean_delay(double rate_fraction) {
  EXPECT_LT(run_lossless_path(rate_fraction).queued_byte_seconds / 60 / (rate_fraction * kConfiguredBytesPerS), 0.1)
      << rate_fraction;
}

TEST(RateControllerTest, FollowsASlowerPathWhoseQueueNeverOverflows) {
  for (const double rate_fraction : {0.05, 0.3, 0.5, 0.8}) {
    expect_short_mean_delay(rate_fraction);
  }
}

TEST(RateControllerTest, RecoversAfterASlowerPathWhoseQueueNeverOverflows) {
  for (const double rate_fraction : {0.04, 0.3, 0.8}) {
    PathModel path = run_lossless_path(rate_fraction);
    path.rate_fraction = 1;
    path.window_bytes = HUGE_VAL;
    path.run_for(20s);
    EXPECT_EQ(path.controller.get_bytes_per_s(), kConfiguredBytesPerS) << rate_fraction;
  }
}

TEST(RateControllerTest, DISABLED_FollowsALosslessPathOfNinetyPercentOfTheRate) { expect_short_mean_delay(0.9); }

TEST(RateControllerTest, DISABLED_BoundsThePeakDelayOfASlowerPath) {
  for (const double rate_fraction : {0.05, 0.3, 0.5, 0.9}) {
    const PathModel path = run_lossless_path(rate_fraction, /*clears_initial_queue=*/true);
    EXPECT_LT(path.peak_queued_bytes / (rate_fraction * kConfiguredBytesPerS), 0.1) << rate_fraction;
  }
}

TEST(RateControllerTest, IgnoresALongerRoundTrip) {
  for (const double load_fraction : {0.05, 1.0}) {
    PathModel path{.load_fraction = load_fraction, .round_trip = 150ms};
    EXPECT_NEAR(path.run_for(60s), load_fraction, 1e-9);
  }
}

// As with scans, the sender's bursts are too short to sustain its rate.
TEST(RateControllerTest, RestoresTheRateAfterAChangeToALongerRoundTrip) {
  RateController controller(kConfiguredBytesPerS, TimePoint());
  constexpr Duration kInterval = 25ms;
  for (Duration time = kInterval; time < 60s; time += kInterval) {
    const Duration round_trip = time < 10s ? 30ms : 100ms;
    const double bytes_per_s = std::min(0.2 * kConfiguredBytesPerS, 0.8 * controller.get_bytes_per_s());
    const auto byte_count = static_cast<int64_t>(bytes_per_s * to_seconds(kInterval));
    controller.add_sample(TimePoint() + time, {.sent_bytes = byte_count, .delivered_bytes = byte_count},
                          static_cast<size_t>(bytes_per_s * to_seconds(round_trip)), round_trip, 30ms);
    if (time < 10s || time > 14s) {
      ASSERT_EQ(controller.get_bytes_per_s(), kConfiguredBytesPerS) << to_seconds(time);
    }
  }
}

TEST(RateControllerTest, IgnoresAStallThatLosesNothing) {
  for (const double earlier_load_fraction : {0.01, 1.0}) {
    PathModel path{.max_queued_bytes = HUGE_VAL, .load_fraction = earlier_load_fraction};
    path.run_for(5s);
    path.load_fraction = 1;
    path.rate_fraction = 0;
    path.run_for(100ms);
    path.rate_fraction = 1;
    EXPECT_NEAR(path.run_for(5s), 1, 1e-9) << earlier_load_fraction;
  }
}

}  // namespace
}  // namespace twinfer::transport
