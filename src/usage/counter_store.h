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

// The vendor organisation of each model name.
using ModelOwners = std::map<std::string, std::string>;

// Thread-safe. Every method blocks on the disk.
class CounterStore {
 public:
  static constexpr size_t kPageCounterCount = 2000;

  // Creates the file if it is absent. Once a hospital's clients have `max_daily_counter_count` counters for one day,
  // the store takes no further ones.
  static Result<std::shared_ptr<CounterStore>> open_file(const std::filesystem::path& path,
                                                         size_t max_daily_counter_count = SIZE_MAX);
  ~CounterStore();

  // Keeps the highest copy of each counter, durably. A counter gets the `vendor_name` of its model's owner, unless it
  // grows while it may hold counts from the time of another owner: those of the day of a transfer, or of an earlier
  // one.
  Status merge_counters(const std::vector<wire::UsageCounter>& counters, const ModelOwners& owners = {},
                        uint32_t current_day = get_current_day());
  // kDataLoss if a row does not match its checksum. A page before the last may be empty.
  Result<wire::UsagePage> read_page(const wire::UsageQuery& query);

 private:
  CounterStore(std::unique_ptr<storage::SqliteDatabase> database, size_t max_daily_counter_count);

  Status add_missing_checksums();
  Status record_owner(const std::string& model_name, const std::string& vendor_name, uint32_t current_day);

  std::mutex mutex_;
  const std::unique_ptr<storage::SqliteDatabase> database_;
  const size_t max_daily_counter_count_;
};

}  // namespace twinfer::usage
