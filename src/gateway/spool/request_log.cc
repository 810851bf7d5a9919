#include "gateway/spool/request_log.h"

#include "base/file.h"
#include "storage/sqlite_format.h"

namespace twinfer::gateway {
namespace {

constexpr storage::SqliteFormat kRequestLogFormat = {"twinfer request log", 0x5457524C /* "TWRL" */, 1, R"(
  CREATE TABLE entries (id BLOB PRIMARY KEY, state INTEGER NOT NULL, time_us INTEGER NOT NULL,
                        expiry_us INTEGER NOT NULL) WITHOUT ROWID;
  CREATE INDEX entries_by_time ON entries (time_us);
  CREATE TABLE timeline (id INTEGER NOT NULL);
  INSERT INTO timeline VALUES (0);
)"};
constexpr Duration kRequestLogStallTimeout = std::chrono::seconds(5);
constexpr Duration kRequestLogPollInterval = std::chrono::milliseconds(250);
// Bounds the time for which an expiry delays the writes.
constexpr uint64_t kMaxExpiredEntryCount = 2000;

uint64_t to_unix_microseconds(WallTime time) { return uint64_t(time.time_since_epoch().count()); }

Result<storage::SqliteDatabase> open_request_log_database(const std::filesystem::path& path) {
  if (std::error_code error; !std::filesystem::exists(path, error)) {  // SQLite gives its log the mode of this file.
    TWINFER_RETURN_IF_ERROR(write_file_durably(path, "", 0600));
  }
  return storage::open_durable_database(path, kRequestLogFormat);
}

Error add_request_log_context(Error error) {
  if (error.code == ErrorCode::kDataLoss) {
    error.message += "; stop the gateway and delete the file, after which a restore does not list the earlier requests";
  }
  return add_context(error, "the request log beside tombstone_file");
}

}  // namespace

std::filesystem::path get_request_log_path(const std::filesystem::path& tombstone_file) {
  return tombstone_file.string() + ".requests";
}

Result<std::unique_ptr<RequestLog>> RequestLog::open_file(const std::filesystem::path& path, Duration retention) {
  Result<storage::SqliteDatabase> database = open_request_log_database(path);
  if (!database.is_ok()) {
    return add_request_log_context(add_context(database.get_error(), path.string()));
  }
  return std::unique_ptr<RequestLog>(new RequestLog(*std::move(database), retention));
}

RequestLog::RequestLog(storage::SqliteDatabase database, Duration retention)
    : retention_(retention),
      database_(std::move(database)),
      writer_([this](const std::stop_token& stop_token) { run_writer(stop_token); }) {}

void RequestLog::add_record(const RequestRecord& record) {
  const WallTime time = record.state == RequestState::kPending ? record.acceptance_time : record.end_time;
  const std::lock_guard lock(mutex_);
  unwritten_entries_.push_back(
      {record.id, record.state, time, time + std::chrono::floor<WallTime::duration>(retention_)});
  changed_.notify_all();
}

// One failed check proves no stall, since the process may have been paused.
Status RequestLog::sync_records() {
  std::unique_lock lock(mutex_);
  const uint64_t expected_count = written_count_ + unwritten_entries_.size();
  for (Status previous_status;
       !changed_.wait_for(lock, kRequestLogPollInterval, [&] { return written_count_ >= expected_count; });) {
    Status status = check_writes();
    if (!status.is_ok() && !previous_status.is_ok()) {
      return status;
    }
    previous_status = std::move(status);
  }
  return {};
}

Status RequestLog::get_health() const {
  const std::lock_guard lock(mutex_);
  return check_writes();
}

Status RequestLog::check_writes() const {
  if (write_start_time_ && std::chrono::steady_clock::now() > *write_start_time_ + kRequestLogStallTimeout) {
    return add_request_log_context(make_error(ErrorCode::kUnavailable, "a write has not ended within {:g} s",
                                              to_seconds(kRequestLogStallTimeout)));
  }
  if (!last_write_status_.is_ok()) {
    return Error{ErrorCode::kUnavailable, add_request_log_context(last_write_status_.get_error()).message};
  }
  return {};
}

// After a stop request, it makes one more attempt for the unwritten entries.
void RequestLog::run_writer(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop_token, [this] { return !unwritten_entries_.empty(); })) {
    const std::vector<RequestLogEntry> entries = unwritten_entries_;
    write_start_time_ = std::chrono::steady_clock::now();
    lock.unlock();
    Status status = write_entries(entries);
    lock.lock();
    write_start_time_.reset();
    last_write_status_ = std::move(status);
    if (last_write_status_.is_ok()) {
      unwritten_entries_.erase(unwritten_entries_.begin(), unwritten_entries_.begin() + std::ssize(entries));
      written_count_ += entries.size();
      changed_.notify_all();
    } else if (stop_token.stop_requested()) {
      return;
    } else {
      changed_.wait_for(lock, stop_token, kRequestLogPollInterval, [] { return false; });
    }
  }
}

// A transaction that changes no entry needs no sync.
Status RequestLog::write_entries(std::span<const RequestLogEntry> entries) {
  const std::lock_guard lock(database_mutex_);
  return database_.run_transaction([&]() -> Status {
    for (const RequestLogEntry& entry : entries) {
      TWINFER_RETURN_IF_ERROR(database_.run_statement(
          "INSERT INTO entries VALUES (?1, ?2, ?3, ?4) ON CONFLICT (id) DO UPDATE SET state = ?2, time_us = ?3, "
          "expiry_us = ?4 WHERE state = 0 AND ?2 <> 0",
          {Bytes(entry.id.bytes), uint64_t(entry.state), to_unix_microseconds(entry.time),
           to_unix_microseconds(entry.expiry_time)}));
    }
    return {};
  });
}

Result<std::vector<RequestLogEntry>> RequestLog::list_entries(const std::optional<RequestLogEntry>& last_entry,
                                                              size_t max_count) {
  const RequestLogEntry end = last_entry.value_or(RequestLogEntry{.time = WallTime::max()});
  std::vector<RequestLogEntry> entries;
  const std::lock_guard lock(database_mutex_);
  const Status status = database_.run_statement(
      "SELECT id, state, time_us, expiry_us FROM entries WHERE (time_us, id) < (?1, ?2) AND state BETWEEN 0 AND 2 "
      "ORDER BY time_us DESC, id DESC LIMIT ?3",
      {to_unix_microseconds(end.time), Bytes(end.id.bytes), uint64_t{max_count}},
      [&](const storage::SqliteDatabase::Row& row) {
        entries.push_back({.state = RequestState(row.get_integer(1)),
                           .time = WallTime(WallTime::duration(row.get_integer(2))),
                           .expiry_time = WallTime(WallTime::duration(row.get_integer(3)))});
        return row.read_id(0, entries.back().id);
      });
  if (!status.is_ok()) {
    return add_request_log_context(status.get_error());
  }
  return entries;
}

Status RequestLog::delete_expired_entries(WallTime now) {
  const std::lock_guard lock(database_mutex_);
  return database_.run_statement(
      "DELETE FROM entries WHERE id IN (SELECT id FROM entries WHERE time_us < ?1 LIMIT ?2)",
      {to_unix_microseconds(now - std::chrono::floor<WallTime::duration>(retention_)), kMaxExpiredEntryCount});
}

Result<uint64_t> RequestLog::read_timeline_id() {
  const std::lock_guard lock(database_mutex_);
  const Result<uint64_t> timeline_id = database_.query_integer("SELECT id FROM timeline");
  return timeline_id.is_ok() ? timeline_id : add_request_log_context(timeline_id.get_error());
}

Status RequestLog::store_timeline_id(uint64_t timeline_id) {
  const std::lock_guard lock(database_mutex_);
  const Status status = database_.run_statement("UPDATE timeline SET id = ?1 WHERE id <> ?1", {timeline_id});
  return status.is_ok() ? status : add_request_log_context(status.get_error());
}

}  // namespace twinfer::gateway
