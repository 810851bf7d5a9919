#include "usage/counter_store.h"

#include <gmock/gmock.h>

namespace twinfer::usage {
namespace {

using wire::UsageCounter;

class CounterStoreTest : public ::testing::Test {
 protected:
  CounterStoreTest() { std::filesystem::create_directories(directory_); }
  ~CounterStoreTest() override { std::filesystem::remove_all(directory_); }

  static UsageCounter increment_counter(LocalCounters& counters, const Key& key) {
    return counters.increment_counter(key, AttemptId::generate(get_system_random()));
  }
  std::shared_ptr<CounterStore> open_store(size_t max_daily_counter_count = SIZE_MAX) const {
    return *CounterStore::open_file(directory_ / "usage.sqlite", max_daily_counter_count);
  }
  std::map<Key, Total> read_totals(uint32_t last_day = UINT32_MAX) const {
    CounterSet counters;
    wire::UsageQuery query;
    query.set_last_day(last_day);
    do {
      const wire::UsagePage page = *open_store()->read_page(query);
      std::ranges::for_each(page.counters(), [&](const UsageCounter& counter) { counters.merge_counter(counter); });
      query.set_cursor(page.next_cursor());
    } while (query.cursor() != 0);
    return counters.compute_totals();
  }

  const std::filesystem::path directory_ = fmt::format("{}/usage-{}", ::testing::TempDir(), getpid());
  const Key key_{100, "north", "chest"};
};

TEST_F(CounterStoreTest, RepeatedAndReorderedCopiesCountOnceAndEachDayHasItsOwnTotal) {
  LocalCounters client(UsageCounter::SOURCE_CLIENT);
  LocalCounters restarted_client(UsageCounter::SOURCE_CLIENT);
  LocalCounters leader(UsageCounter::SOURCE_PARTY0);
  LocalCounters follower(UsageCounter::SOURCE_PARTY1);
  const Key next_day_key{101, "north", "chest"};
  std::vector<UsageCounter> copies = {increment_counter(client, next_day_key)};
  for (LocalCounters* counters : {&client, &client, &restarted_client, &leader, &leader, &leader, &leader, &follower}) {
    copies.push_back(increment_counter(*counters, key_));
  }
  ASSERT_TRUE(open_store()->merge_counters(copies).is_ok());
  ASSERT_TRUE(open_store()->merge_counters({copies.rbegin(), copies.rend()}).is_ok());

  EXPECT_THAT(read_totals().at(key_), ::testing::FieldsAre(3, 4));
  EXPECT_THAT(read_totals().at(next_day_key), ::testing::FieldsAre(1, 0));
  EXPECT_EQ(read_totals(100).size(), 1);
}

TEST_F(CounterStoreTest, AHospitalAtItsLimitStillRaisesItsCountersAndAffectsNoOther) {
  constexpr size_t kLimit = 2 * CounterStore::kPageCounterCount;
  std::vector<LocalCounters> clients(kLimit + 5, LocalCounters(UsageCounter::SOURCE_CLIENT));
  const Key other_key{100, "south", "chest"};
  std::vector<UsageCounter> copies;
  std::ranges::transform(clients, std::back_inserter(copies),
                         [&](auto& client) { return increment_counter(client, key_); });
  copies.push_back(increment_counter(clients[0], key_));
  copies.push_back(increment_counter(clients[0], other_key));
  ASSERT_TRUE(open_store(kLimit)->merge_counters(copies).is_ok());

  EXPECT_EQ(read_totals().at(key_).request_count, kLimit + 1);
  EXPECT_EQ(read_totals().at(other_key).request_count, 1);
}

TEST_F(CounterStoreTest, AttemptsCountOnceIfOnlyOneServerNamesItsPair) {
  LocalCounters leader(UsageCounter::SOURCE_PARTY0, 7);
  LocalCounters follower(UsageCounter::SOURCE_PARTY1);
  ASSERT_TRUE(
      open_store()->merge_counters({increment_counter(leader, key_), increment_counter(follower, key_)}).is_ok());
  EXPECT_EQ(read_totals().at(key_).attempt_count, 1);
}

}  // namespace
}  // namespace twinfer::usage
