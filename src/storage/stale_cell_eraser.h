// secure_delete leaves the old copy of a cell that a rebalancing has moved. This zeroes the unallocated space of a
// SQLite file's B-tree pages: of all pages once, and afterwards of those that have been written since.
#pragma once

#include <vector>

#include <optional>

#include "storage/log_write_buffer.h"
#include "storage/sqlite_database.h"

namespace twinfer::storage {

// Not thread-safe. Requires the only connection to the file, a write-ahead log, and no auto_vacuum.
class StaleCellEraser {
 public:
  // Replaces the automatic checkpoints of `database`, which outlives it and is not moved.
  explicit StaleCellEraser(SqliteDatabase& database);
  ~StaleCellEraser();
  StaleCellEraser(const StaleCellEraser&) = delete;
  StaleCellEraser& operator=(const StaleCellEraser&) = delete;

  // The next two require that no transaction is open. Use this one in place of SqliteDatabase::truncate_log().
  Status truncate_log();
  // Zeroes a few MiB of the pages from `page_index` on. Returns the next index, or 0 at the file's end.
  Result<uint64_t> zero_pages(uint64_t page_index);

 private:
  static int handle_commit(void* self, sqlite3* connection, const char* schema_name, int frame_count);
  // Precedes each checkpoint, after which SQLite may overwrite the log.
  void mark_logged_pages();

  SqliteDatabase& database_;
  std::optional<LogWriteBuffer> log_buffer_;
  std::vector<bool> is_page_zeroed_;  // By index. The pages beyond its end are not.
  bool is_sync_due_ = true;           // An earlier process may have zeroed pages without a sync.
};

}  // namespace twinfer::storage
