// SQLite writes each frame of its write-ahead log with two system calls, and a scan takes about 100 frames.
#pragma once

#include <sqlite3.h>

#include <string>

namespace twinfer::storage {

// Joins adjacent writes to an open log until its next read, sync, truncation or size query, which then also returns
// their error. Requires `synchronous = FULL`, under which a sync ends every commit.
class LogWriteBuffer : private sqlite3_io_methods {
 public:
  // `log` outlives it.
  explicit LogWriteBuffer(sqlite3_file* log);
  LogWriteBuffer(const LogWriteBuffer&) = delete;
  LogWriteBuffer& operator=(const LogWriteBuffer&) = delete;
  // Discards the frames of a rolled-back transaction.
  ~LogWriteBuffer() { log_->pMethods = file_methods_; }

 private:
  static LogWriteBuffer& get_buffer(sqlite3_file* log);
  static int append_bytes(sqlite3_file* log, const void* data, int byte_count, sqlite3_int64 offset);
  template <auto kMethod, typename... Arguments>
  static int flush_and_call(sqlite3_file* log, Arguments... arguments);
  int flush_bytes();

  sqlite3_file* const log_;
  const sqlite3_io_methods* const file_methods_;
  std::string bytes_;
  sqlite3_int64 offset_ = 0;
};

}  // namespace twinfer::storage
