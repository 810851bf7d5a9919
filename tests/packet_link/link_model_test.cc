#include "link_model.h"

#include <gtest/gtest.h>

#include <cmath>
#include <vector>

namespace twinfer::packet_link {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPacketBytes = 1500;
constexpr Duration kPacketDuration = 12us;
constexpr LinkOptions kLosslessLink{.delay = 15ms, .bandwidth_mbit_s = 1000, .max_queue_delay = 2ms};

// Sends one packet per `interval`.
std::vector<int> list_dropped_indices(LinkModel& link, int packet_count, Duration interval) {
  std::vector<int> indices;
  for (int index = 0; index < packet_count; ++index) {
    if (!link.transmit_packet(index * interval, kPacketBytes)) {
      indices.push_back(index);
    }
  }
  return indices;
}

TEST(LinkModelTest, ABurstArrivesAfterTheDelayAtTheRateAndIdleTimeGivesNoCredit) {
  LinkModel link(kLosslessLink);
  for (const Duration send_time : {1s, 2s}) {
    for (int count = 1; count <= 100; ++count) {
      const Duration expected_time = send_time + 15ms + count * kPacketDuration;
      // Each packet's duration is rounded to a nanosecond.
      EXPECT_NEAR(link.transmit_packet(send_time, kPacketBytes).value().count(), expected_time.count(), count);
    }
  }
}

TEST(LinkModelTest, TheQueueDropsTheTailOfABurst) {
  LinkModel link(kLosslessLink);
  const int accepted_count = 1 + 2ms / kPacketDuration;
  EXPECT_EQ(list_dropped_indices(link, 1000, 0s).front(), accepted_count);
  EXPECT_EQ(link.get_counters().overflow_count, 1000 - accepted_count);
  EXPECT_EQ(link.get_counters().lost_count, 0);
}

TEST(LinkModelTest, OnlyTheExcessOverTheRateOverflows) {
  LinkModel full_link(kLosslessLink);
  EXPECT_EQ(list_dropped_indices(full_link, 100'000, kPacketDuration).size(), 0);
  LinkModel overloaded_link(kLosslessLink);
  const int excess_count = 50'000 - 2ms / kPacketDuration;
  EXPECT_NEAR(list_dropped_indices(overloaded_link, 100'000, kPacketDuration / 2).size(), excess_count, 5);
}

TEST(LinkModelTest, LossHasItsProbabilityAndDependsOnlyOnTheSeed) {
  constexpr int kSeedCount = 20;
  LinkOptions options = kLosslessLink;
  options.loss_probability = 1e-4;
  std::vector<int> previous_indices;
  size_t lost_count = 0;
  for (options.seed = 0; options.seed < kSeedCount; ++options.seed) {
    LinkModel link(options);
    LinkModel slower_link(options);
    const std::vector<int> indices = list_dropped_indices(link, 500'000, kPacketDuration);
    EXPECT_EQ(indices, list_dropped_indices(slower_link, 500'000, 1ms));
    EXPECT_NE(indices, previous_indices);
    EXPECT_EQ(link.get_counters().lost_count, indices.size());
    lost_count += indices.size();
    previous_indices = indices;
  }
  EXPECT_NEAR(lost_count, 50 * kSeedCount, 4 * std::sqrt(50 * kSeedCount));
}

}  // namespace
}  // namespace twinfer::packet_link
