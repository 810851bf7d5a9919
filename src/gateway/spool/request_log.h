// The ids and states that a gateway has confirmed, in a file that a restore of the spool leaves as it is. It holds no
// patient data. See journal/request-log.md.
#pragma once

#include <condition_variable>
#include <thread>

#include "gateway/core/request.h"
#include "storage/sqlite_database.h"

namespace twinfer::gateway {

struct RequestLogEntry {
  RequestId id;
  RequestState state = RequestState::kPending;
  WallTime time;  // Of the acceptance or the end, by the database's clock.
  // The spool keeps the request until then, unless the retention is lowered.
  WallTime expiry_time;
};

// Beside `tombstone_file`.
std::filesystem::path get_request_log_path(const std::filesystem::path& tombstone_file);

// Thread-safe. It writes on a thread of its own, so a stalled volume blocks no caller for longer than a timeout.
class RequestLog {
 public:
  // Creates the file if it is missing.
  static Result<std::unique_ptr<RequestLog>> open_file(const std::filesystem::path& path, Duration retention);

  // Does not block. An entry keeps its first state other than kPending.
  void add_record(const RequestRecord& record);
  // Returns once the file durably has every record that was added before. Fails as get_health() does.
  Status sync_records();
  // kUnavailable while writes fail or stall. Does not block.
  Status get_health() const;

  // These four block on the file. Entries are listed newest first, from the one that precedes `last_entry`.
  Result<std::vector<RequestLogEntry>> list_entries(const std::optional<RequestLogEntry>& last_entry, size_t max_count);
  Status delete_expired_entries(WallTime now);
  // The last SpoolState::timeline_id to which the entries were applied, or 0.
  Result<uint64_t> read_timeline_id();
  Status store_timeline_id(uint64_t timeline_id);

  Duration get_retention() const { return retention_; }

 private:
  RequestLog(storage::SqliteDatabase database, Duration retention);

  void run_writer(const std::stop_token& stop_token);
  Status write_entries(std::span<const RequestLogEntry> entries);
  // Requires `mutex_`.
  Status check_writes() const;

  const Duration retention_;
  std::mutex database_mutex_;
  storage::SqliteDatabase database_;

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  std::vector<RequestLogEntry> unwritten_entries_;
  uint64_t written_count_ = 0;
  std::optional<TimePoint> write_start_time_;
  Status last_write_status_;
  std::jthread writer_;
};

}  // namespace twinfer::gateway
