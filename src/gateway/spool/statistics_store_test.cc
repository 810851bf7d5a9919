#include "gateway/spool/statistics_store.h"

#include "gateway/recovery/spool_transfer.h"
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

TEST_F(StatisticsStoreTest, CountsEachStoredOutcomeOnceAfterACrash) {
  for (size_t index = 0; index < 3; ++index) {
    add_request();
  }
  end_pending_requests();
  reopen_spool();
  for (size_t repetition = 0; repetition < 2; ++repetition) {
    ASSERT_TRUE(spool_->store_statistics().is_ok());
    const auto groups = *read_statistics(spool_->get_database(), get_day_number(WallTime(database_time_.load())));
    ASSERT_EQ(groups.size(), 1);
    EXPECT_THAT(groups[0].outcome_counts(), ::testing::ElementsAre(3, 0, 0));
  }
}

TEST_F(StatisticsStoreTest, MovesAddTheCountsOfSpoolsWithOneKeyOnce) {
  count_devices(kFirstDay, kMaxDeviceCount);
  const std::shared_ptr<Spool> target = spool_;
  for (const char* name : {"first", "second"}) {
    spool_ = *Spool::open_spool({.data_directory = directory_ / name, .key_file = get_key_path(options_)});
    count_devices(kFirstDay, kMaxDeviceCount);
    ASSERT_TRUE(copy_spool(*spool_, *target).is_ok());
    ASSERT_TRUE(copy_spool(*spool_, *target).is_ok());
  }
  spool_ = target;
  const std::vector<wire::StatisticsGroup> groups = read_groups();
  EXPECT_EQ(groups.size(), kMaxDeviceCount);
  for (const wire::StatisticsGroup& group : groups) {
    ASSERT_EQ(group.skip_counts(0), 3);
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
