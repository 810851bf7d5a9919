#include "usage/counter_store.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/testing/error_matcher.h"
#include "storage/sqlite_database.h"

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

TEST_F(CounterStoreTest, ACheckpointSkipsOnlyClosedDaysOfTheSameFileAndView) {
  const auto write_days = [&](std::initializer_list<uint32_t> days) {
    for (const uint32_t day : days) {
      LocalCounters client(UsageCounter::SOURCE_CLIENT);
      ASSERT_TRUE(open_store()->merge_counters({increment_counter(client, {day, "north", "chest"})}).is_ok());
    }
  };
  write_days({80, 81, 95, 82});
  wire::UsageQuery query;
  query.set_last_day(UINT32_MAX);
  const auto count_rows = [&](uint64_t view_digest) {
    return open_store()->read_page(query, view_digest, 100)->counters_size();
  };
  const auto archive = *CounterStore::open_file(directory_ / "archive.sqlite");
  ASSERT_TRUE(archive->merge_page("server", *open_store()->read_page(query, 7, 100)).is_ok());
  *query.mutable_checkpoint() = *archive->read_checkpoint("server");
  EXPECT_EQ(count_rows(7), 2);
  EXPECT_EQ(count_rows(8), 4);
  std::filesystem::remove(directory_ / "usage.sqlite");
  write_days({80, 81, 95});
  EXPECT_EQ(count_rows(7), 3);
}

TEST_F(CounterStoreTest, ACheckpointPassesNoOpenRowOfAnEarlierPage) {
  std::vector<UsageCounter> copies;
  for (size_t index = 0; index < CounterStore::kPageCounterCount + 5; ++index) {
    LocalCounters client(UsageCounter::SOURCE_CLIENT);
    copies.push_back(increment_counter(client, {index == 3 ? 100U : 80U, "north", "chest"}));
  }
  ASSERT_TRUE(open_store()->merge_counters(copies).is_ok());
  wire::UsageQuery query;
  do {
    const wire::UsagePage page = *open_store()->read_page(query, 0, 100);
    query.set_cursor(page.next_cursor());
    *query.mutable_checkpoint() = page.checkpoint();
  } while (query.cursor() != 0);
  EXPECT_EQ(query.checkpoint().row_index(), 3);
}

TEST_F(CounterStoreTest, TotalsNameTheVersionUnlessAServersCounterLacksIt) {
  LocalCounters leader(UsageCounter::SOURCE_PARTY0, 7);
  LocalCounters follower(UsageCounter::SOURCE_PARTY1, 7);
  const std::string first_id(16, 'a');
  const std::string second_id(16, 'b');
  ASSERT_TRUE(open_store()
                  ->merge_counters({increment_counter(leader, {100, "north", "chest", first_id}),
                                    increment_counter(leader, {100, "north", "chest", second_id}),
                                    increment_counter(leader, {101, "north", "chest", second_id}),
                                    increment_counter(follower, {101, "north", "chest"})})
                  .is_ok());
  const auto list_totals = [&](bool is_by_version) {
    std::vector<std::pair<std::string, uint64_t>> totals;
    const auto add_total = [&](const Key& key, const Total& total) {
      totals.emplace_back(key.version_id, total.attempt_count);
    };
    EXPECT_TRUE(open_store()->visit_totals(is_by_version, add_total).is_ok());
    return totals;
  };
  using ::testing::Pair;
  EXPECT_THAT(list_totals(true), ::testing::ElementsAre(Pair(first_id, 1), Pair(second_id, 1), Pair("", 1)));
  EXPECT_THAT(list_totals(false), ::testing::ElementsAre(Pair("", 2), Pair("", 1)));
}

TEST_F(CounterStoreTest, ADamagedRowFailsEveryQuery) {
  for (const std::string assignment : {"count = 16385", "day = 228", "source = 1", "model = 'chesu'",
                                       "hospital = 'norti'", "vendor = 'other'", "version = x'00'"}) {
    std::filesystem::remove(directory_ / "usage.sqlite");
    LocalCounters client(UsageCounter::SOURCE_CLIENT);
    ASSERT_TRUE(open_store()->merge_counters({increment_counter(client, key_)}).is_ok());
    ASSERT_TRUE(storage::SqliteDatabase::open_file(directory_ / "usage.sqlite", SQLITE_OPEN_READWRITE)
                    ->run_script("UPDATE counters SET " + assignment)
                    .is_ok());
    wire::UsageQuery query;
    query.set_last_day(key_.day);
    EXPECT_THAT(open_store()->read_page(query), IsError(ErrorCode::kDataLoss, "checksum")) << assignment;
  }
}

TEST_F(CounterStoreTest, AFileWhosePageHasLostARowIsRefused) {
  LocalCounters client(UsageCounter::SOURCE_CLIENT);
  ASSERT_TRUE(open_store()->merge_counters({increment_counter(client, key_)}).is_ok());
  const std::filesystem::path path = directory_ / "usage.sqlite";
  constexpr int kCellCountOffset = 4096 + 4;  // Its low byte, in the page of the table `counters`.
  std::fstream(path, std::ios::in | std::ios::out | std::ios::binary).seekp(kCellCountOffset).put(0);
  EXPECT_THAT(CounterStore::open_file(path), IsError(ErrorCode::kDataLoss, "usage.sqlite"));
}

TEST_F(CounterStoreTest, ACounterNamesAVendorOnlyIfAllOfItsCountsAreFromThatVendorsTime) {
  LocalCounters earlier_client(UsageCounter::SOURCE_CLIENT);
  LocalCounters client(UsageCounter::SOURCE_CLIENT);
  const auto count_request = [&](LocalCounters& counters, uint32_t day, const std::string& owner,
                                 uint32_t current_day) {
    const UsageCounter counter = increment_counter(counters, {day, "north", "chest"});
    ASSERT_TRUE(open_store()->merge_counters({counter}, {{"chest", owner}}, current_day).is_ok());
  };
  count_request(client, 99, "first", 100);  // Before the file existed.
  count_request(client, 100, "first", 100);
  count_request(earlier_client, 101, "first", 101);
  count_request(client, 101, "first", 101);
  count_request(client, 101, "second", 101);
  count_request(client, 102, "second", 102);
  // A client repeats its counters at each connection.
  ASSERT_TRUE(open_store()
                  ->merge_counters({earlier_client.get_counters().begin()->second}, {{"chest", "second"}}, 102)
                  .is_ok());

  wire::UsageQuery query;
  query.set_last_day(UINT32_MAX);
  const wire::UsagePage page = *open_store()->read_page(query);
  std::vector<std::string> vendor_names;
  std::ranges::transform(page.counters(), std::back_inserter(vendor_names), &UsageCounter::vendor_name);
  EXPECT_THAT(vendor_names, ::testing::ElementsAre("", "first", "first", "", "second"));
}

TEST_F(CounterStoreTest, ANewFileGivesTheNewOwnerNoCountFromBeforeTheTransfer) {
  LocalCounters client(UsageCounter::SOURCE_CLIENT);
  std::vector<UsageCounter> copies;
  for (const char* vendor_name : {"first", "first", "second"}) {
    copies.push_back(client.increment_counter(key_, AttemptId::generate(get_system_random()), vendor_name));
  }
  ASSERT_TRUE(open_store()->merge_counters(copies, {{"chest", "second"}}, key_.day).is_ok());

  wire::UsageQuery query;
  query.set_last_day(key_.day);
  const wire::UsagePage page = *open_store()->read_page(query);
  std::map<std::string, uint32_t> counts;
  for (const UsageCounter& counter : page.counters()) {
    counts[counter.vendor_name()] += counter.count();
  }
  EXPECT_EQ(counts, (std::map<std::string, uint32_t>{{"", 2}, {"second", 1}}));
}

TEST_F(CounterStoreTest, ACopyGetsAllRowsThenOnlyTheChangesAndKeepsTheirVendor) {
  const std::shared_ptr<CounterStore> source = *CounterStore::create_temporary();
  const std::shared_ptr<CounterStore> target = open_store();
  LocalCounters counters(UsageCounter::SOURCE_CLIENT);
  const auto count_request = [&](size_t index) {
    const UsageCounter counter = increment_counter(counters, {5, fmt::format("hospital{}", index), "chest"});
    EXPECT_TRUE(source->merge_counters({counter}, {{"chest", "vendor"}}, 5).is_ok());
    return counter;
  };
  wire::UsageCursor cursor;
  const auto copy_changes = [&](uint64_t process_id) {
    size_t count = 0;
    for (bool has_more = true; has_more;) {
      const wire::UsageChanges changes = *source->read_changes(cursor, process_id);
      EXPECT_TRUE(target->merge_copies({changes.counters().begin(), changes.counters().end()}).is_ok());
      count += changes.counters_size();
      cursor = changes.next_cursor();
      has_more = changes.has_more();
    }
    return count;
  };
  constexpr size_t kRowCount = 3 * CounterStore::kChangePageCounterCount;
  for (size_t index = 0; index < kRowCount; ++index) {
    // The new disk gets the client's counter first, and does not know that day's owner.
    ASSERT_TRUE(target->merge_counters({count_request(index)}, {{"chest", "vendor"}}, 6).is_ok());
  }
  EXPECT_EQ(copy_changes(1), kRowCount);
  EXPECT_EQ(copy_changes(1), 0);
  count_request(0);
  count_request(0);
  count_request(kRowCount);
  EXPECT_EQ(copy_changes(1), 2);
  EXPECT_EQ(read_totals().at({5, "hospital0", "chest"}).request_count, 3);
  EXPECT_EQ(copy_changes(2), kRowCount + 1);
  wire::UsageQuery query;
  query.set_last_day(5);
  const Result<wire::UsagePage> page = target->read_page(query);
  EXPECT_EQ(std::ranges::count(page->counters(), "vendor", &UsageCounter::vendor_name), kRowCount + 1);
}

}  // namespace
}  // namespace twinfer::usage
