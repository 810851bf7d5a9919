// A SQLite file of usage counters: a server's usage.sqlite, or the archive of `twinfer usage`. See docs/formats.md.
#pragma once

#include <filesystem>
#include <memory>
#include <mutex>

#include "usage/counters.h"

namespace twinfer::storage {
class SqliteDatabase;
}  // namespace twinfer::storage

namespace twinfer::usage {

// Thread-safe. Every method blocks on the disk.
class CounterStore {
 public:
  static constexpr size_t kPageCounterCount = 2000;

  // Creates the file if it is absent. Once a hospital's clients have `max_daily_counter_count` counters for one day,
  // the store takes no further ones.
  static Result<std::shared_ptr<CounterStore>> open_file(const std::filesystem::path& path,
                                                         size_t max_daily_counter_count = SIZE_MAX);
  ~CounterStore();

  // Keeps the highest copy of each counter, durably.
  Status merge_counters(const std::vector<wire::UsageCounter>& counters);
  Result<wire::UsagePage> read_page(const wire::UsageQuery& query);

 private:
  CounterStore(std::unique_ptr<storage::SqliteDatabase> database, size_t max_daily_counter_count);

  std::mutex mutex_;
  const std::unique_ptr<storage::SqliteDatabase> database_;
  const size_t max_daily_counter_count_;
};

}  // namespace twinfer::usage
