// A SQLite file of usage counters: a server's usage.sqlite, or the archive of `twinfer usage`. See
// docs/reference/formats.md.
#pragma once

#include <deque>
#include <filesystem>
#include <functional>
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
  // A page of changes shares the control connection of a session.
  static constexpr size_t kChangePageCounterCount = 64;
  static constexpr size_t kMaxLoggedChangeCount = 100'000;

  // Creates the file if it is absent. Once a hospital's clients have `max_daily_counter_count` counters for one day,
  // the store takes no further ones.
  static Result<std::shared_ptr<CounterStore>> open_file(const std::filesystem::path& path,
                                                         size_t max_daily_counter_count = SIZE_MAX);
  // In a file without a name, which SQLite creates once its cache is full.
  static Result<std::shared_ptr<CounterStore>> create_temporary();
  ~CounterStore();

  // Keeps the highest copy of each counter, durably. A counter gets the `vendor_name` of its model's owner, unless it
  // grows while it may hold counts from the time of another owner: those of the day of a transfer, or of an earlier
  // one.
  Status merge_counters(const std::vector<wire::UsageCounter>& counters, const ModelOwners& owners = {},
                        uint32_t current_day = get_current_day());
  // kDataLoss if a row does not match its checksum. A page before the last may be empty.
  // A checkpoint is valid only for the `view_digest` with which it was read.
  Result<wire::UsagePage> read_page(const wire::UsageQuery& query, uint64_t view_digest = 0,
                                    uint32_t current_day = get_current_day());

  // For another server. Returns the intact counters that have changed since `cursor`. If that is from another
  // `process_id` or too old, the pages have all counters again, the newest first.
  Result<wire::UsageChanges> read_changes(wire::UsageCursor cursor, uint64_t process_id);
  // As merge_counters(), but each copy keeps the `vendor_name` that its source has stored.
  Status merge_copies(const std::vector<wire::UsageCounter>& counters);

  // For an archive. Merges the page's counters, and then stores its checkpoint.
  Status merge_page(const std::string& server_name, const wire::UsagePage& page);
  Result<wire::UsageCheckpoint> read_checkpoint(const std::string& server_name);
  // Calls `visit` for each day, hospital and model in turn, so its memory is that of one such row's counters. kDataLoss
  // if a row does not match its checksum.
  Status visit_totals(bool is_by_version, const std::function<void(const Key&, const Total&)>& visit);

 private:
  CounterStore(std::unique_ptr<storage::SqliteDatabase> database, size_t max_daily_counter_count);

  Status upgrade_tables();
  Status add_missing_checksums();
  Status record_owner(const std::string& model_name, const std::string& vendor_name, uint32_t current_day);
  // Within a transaction. Adds the row to `changed_rows` if it changes.
  Status write_counter(const wire::UsageCounter& counter, bool is_copy, std::vector<uint64_t>& changed_rows);
  // Runs `write` in a transaction, and logs the rows that it has changed.
  Status change_counters(const std::function<Status(std::vector<uint64_t>& changed_rows)>& write);

  std::mutex mutex_;
  const std::unique_ptr<storage::SqliteDatabase> database_;
  const size_t max_daily_counter_count_;
  std::deque<uint64_t> change_log_;  // The row indexes of the last changes.
  uint64_t change_count_ = 0;        // Since the file was opened.
};

}  // namespace twinfer::usage
