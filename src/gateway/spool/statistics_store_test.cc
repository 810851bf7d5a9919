#include "gateway/spool/statistics_store.h"

#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

class StatisticsStoreTest : public testing::SpoolFixture {
 protected:
  static constexpr uint32_t kFirstDay = 20'000;

  // One skipped image for each device.
  void count_devices(uint32_t day, size_t device_count) {
    StatisticsRecorder recorder;
    for (size_t index = 0; index < device_count; ++index) {
      recorder.count_skip(WallTime(std::chrono::days(day)), Priority::kLive, "model", {std::to_string(index)}, {});
    }
    ASSERT_TRUE(add_statistics(spool_->get_database(), recorder.take_groups()).is_ok());
  }
  std::vector<wire::StatisticsGroup> read_groups() { return *read_statistics(spool_->get_database(), kFirstDay); }
};

TEST_F(StatisticsStoreTest, AddsCountsAndLimitsTheDevicesOfADay) {
  count_devices(kFirstDay, kMaxDeviceCount + 10);
  reopen_spool();
  count_devices(kFirstDay, kMaxDeviceCount + 10);
  const std::vector<wire::StatisticsGroup> groups = read_groups();
  EXPECT_EQ(groups.size(), kMaxDeviceCount + 1);
  for (const wire::StatisticsGroup& group : groups) {
    EXPECT_EQ(group.skip_counts(0), group.key().device_name() == kOtherDevices ? 20 : 2);
  }
}

TEST_F(StatisticsStoreTest, DeletesADayOnceItHasExpired) {
  count_devices(kFirstDay, 1);
  count_devices(kFirstDay + kStatisticsDayCount - 1, 1);
  EXPECT_EQ(read_groups().at(0).key().day(), kFirstDay);
  count_devices(kFirstDay + kStatisticsDayCount, 1);
  EXPECT_EQ(read_groups().at(0).key().day(), kFirstDay + kStatisticsDayCount - 1);
}

}  // namespace
}  // namespace twinfer::gateway
