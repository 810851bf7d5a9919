#include "storage/stale_cell_eraser.h"

#include <endian.h>

namespace twinfer::storage {
namespace {

const int kCheckpointFrameCount = std::getenv("X_FRAMES") ? std::atoi(std::getenv("X_FRAMES")) : 1000;  // SQLite's default.
constexpr size_t kZeroingStepPageCount = 1024;
// See https://www.sqlite.org/fileformat2.html, section 4.1. Both headers consist of big-endian 32-bit words.
constexpr int64_t kLogHeaderByteCount = 32;
constexpr int64_t kLogPageSizeOffset = 8;
constexpr int64_t kFrameHeaderByteCount = 24;
// Overflow and freelist pages start with a page number. Below this one, its first byte is no B-tree page's type.
constexpr uint64_t kMaxZeroedPageCount = uint64_t{2} << 24;

// Between the cell pointers and the cells. Empty unless `page` is a B-tree page other than the first.
std::span<uint8_t> get_unallocated_space(std::span<uint8_t> page) {
  const bool is_interior = page[0] == 2 || page[0] == 5;
  const bool is_leaf = page[0] == 10 || page[0] == 13;
  const size_t start = (is_interior ? 12 : 8) + 2 * (size_t{page[3]} << 8 | page[4]);
  const size_t end = size_t{page[5]} << 8 | page[6];
  return (is_interior || is_leaf) && start < end && end <= page.size() ? page.subspan(start, end - start)
                                                                       : page.first(0);
}

sqlite3_file* get_open_file(sqlite3* connection, int file_control) {
  sqlite3_file* file = nullptr;
  TWINFER_CHECK(sqlite3_file_control(connection, "main", file_control, &file) == SQLITE_OK);
  return file;
}

}  // namespace

StaleCellEraser::StaleCellEraser(SqliteDatabase& database) : database_(database) {
  sqlite3_wal_hook(database_.connection_.get(), handle_commit, this);
  if (std::getenv("X_BUFFER")) {
    log_buffer_.emplace(get_open_file(database_.connection_.get(), SQLITE_FCNTL_JOURNAL_POINTER));
  }
}

StaleCellEraser::~StaleCellEraser() { sqlite3_wal_autocheckpoint(database_.connection_.get(), kCheckpointFrameCount); }

int StaleCellEraser::handle_commit(void* self, sqlite3* connection, const char* schema_name, int frame_count) {
  if (frame_count >= kCheckpointFrameCount) {
    static_cast<StaleCellEraser*>(self)->mark_logged_pages();
    sqlite3_wal_checkpoint(connection, schema_name);  // The next commit repeats a failed one.
  }
  return SQLITE_OK;
}

// A frame from before the last checkpoint only marks a page again.
void StaleCellEraser::mark_logged_pages() {
  sqlite3_file* log = get_open_file(database_.connection_.get(), SQLITE_FCNTL_JOURNAL_POINTER);
  int code = log != nullptr && log->pMethods != nullptr ? SQLITE_OK : SQLITE_IOERR_SHORT_READ;
  const auto read_word = [&](int64_t offset) {
    uint32_t word = 0;
    code = code == SQLITE_OK ? log->pMethods->xRead(log, &word, sizeof(word), offset) : code;
    return be32toh(word);
  };
  const int64_t frame_bytes = kFrameHeaderByteCount + read_word(kLogPageSizeOffset);
  int64_t offset = kLogHeaderByteCount;
  while (code == SQLITE_OK) {
    if (const uint64_t page_index = uint64_t{read_word(offset)} - 1; page_index < is_page_zeroed_.size()) {
      is_page_zeroed_[page_index] = false;
    }
    offset += frame_bytes;
  }
  if (code != SQLITE_IOERR_SHORT_READ) {  // Any page may be in the unread part.
    is_page_zeroed_.clear();
  }
}

Status StaleCellEraser::truncate_log() {
  mark_logged_pages();
  return database_.truncate_log();
}

// SQLite never reads these bytes, so the writes need no transaction.
Result<uint64_t> StaleCellEraser::zero_pages(uint64_t page_index) {
  TWINFER_ASSIGN_OR_RETURN(const uint64_t page_size, database_.query_integer("PRAGMA page_size"));
  TWINFER_ASSIGN_OR_RETURN(const uint64_t page_count, database_.query_integer("PRAGMA page_count"));
  if (page_count >= kMaxZeroedPageCount) {
    return make_error(ErrorCode::kUnavailable, "the file has {} pages, too many to zero their free space", page_count);
  }
  TWINFER_RETURN_IF_ERROR(truncate_log());
  is_page_zeroed_.resize(page_count);
  sqlite3_file* file = get_open_file(database_.connection_.get(), SQLITE_FCNTL_FILE_POINTER);
  std::vector<uint8_t> page(page_size);
  std::vector<uint64_t> visited_indexes;
  bool has_written = false;
  int code = SQLITE_OK;
  for (; page_index < page_count && visited_indexes.size() < kZeroingStepPageCount && code == SQLITE_OK; ++page_index) {
    if (is_page_zeroed_[page_index]) {
      continue;
    }
    const auto offset = int64_t(visited_indexes.emplace_back(page_index) * page_size);
    code = file->pMethods->xRead(file, page.data(), int(page_size), offset);
    const std::span<uint8_t> space = get_unallocated_space(page);
    if (code == SQLITE_OK && std::ranges::count(space, 0) != std::ssize(space)) {
      std::ranges::fill(space, 0);
      has_written = true;
      code = file->pMethods->xWrite(file, page.data(), int(page_size), offset);
    }
  }
  // The pages also need a sync if an earlier call has zeroed them, and then failed.
  is_sync_due_ |= has_written;
  if (has_written) {
    sqlite3_db_release_memory(
        database_.connection_.get());  // A cached page would restore the bytes with its next write.
  }
  code = code == SQLITE_OK && is_sync_due_ ? file->pMethods->xSync(file, SQLITE_SYNC_NORMAL) : code;
  if (code != SQLITE_OK) {
    return Error{ErrorCode::kIoFailure, sqlite3_errstr(code)};
  }
  is_sync_due_ = false;
  for (const uint64_t index : visited_indexes) {
    is_page_zeroed_[index] = true;
  }
  return page_index < page_count ? page_index : 0;
}

}  // namespace twinfer::storage
