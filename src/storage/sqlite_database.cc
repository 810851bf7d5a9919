#include "storage/sqlite_database.h"

namespace twinfer::storage {
namespace {

constexpr int kLockTimeoutMs = 2000;
constexpr int kCheckpointTimeoutMs = 60'000;
constexpr int kLogBlockBytes = 64 << 10;  // SQLite's largest page, and so the most that its VFS must write at once.

int bind_parameter(sqlite3_stmt* statement, int index, const SqliteDatabase::Parameter& parameter) {
  if (const auto* bytes = std::get_if<Bytes>(&parameter)) {
    return sqlite3_bind_blob64(statement, index, bytes->data(), bytes->size(), SQLITE_STATIC);
  }
  if (const auto* text = std::get_if<std::string_view>(&parameter)) {
    return sqlite3_bind_text64(statement, index, text->data(), text->size(), SQLITE_STATIC, SQLITE_UTF8);
  }
  return sqlite3_bind_int64(statement, index, static_cast<int64_t>(std::get<uint64_t>(parameter)));
}

}  // namespace

Result<SqliteDatabase> SqliteDatabase::open_file(const std::filesystem::path& path, int flags) {
  sqlite3* connection = nullptr;
  const int code = sqlite3_open_v2(path.c_str(), &connection, flags, nullptr);
  SqliteDatabase database;
  database.connection_.reset(connection);
  if (code != SQLITE_OK) {
    return database.get_last_error();
  }
  sqlite3_busy_timeout(connection, kLockTimeoutMs);
  return database;
}

Status SqliteDatabase::run_script(const std::string& sql) {
  if (sqlite3_exec(connection_.get(), sql.c_str(), nullptr, nullptr, nullptr) != SQLITE_OK) {
    return get_last_error();
  }
  return {};
}

Status SqliteDatabase::run_statement_with(const std::string& sql, std::span<const Parameter> parameters,
                                          const std::function<Status(const Row&)>& read_row) {
  auto& cached = statements_.try_emplace(sql, nullptr, sqlite3_finalize).first->second;
  if (cached == nullptr) {
    sqlite3_stmt* prepared = nullptr;
    if (sqlite3_prepare_v2(connection_.get(), sql.c_str(), -1, &prepared, nullptr) != SQLITE_OK) {
      return get_last_error();
    }
    cached.reset(prepared);
  }
  // A statement holds its locks until it is reset.
  const std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement(cached.get(), sqlite3_reset);
  int parameter_index = 0;
  for (const Parameter& parameter : parameters) {
    TWINFER_CHECK(bind_parameter(statement.get(), ++parameter_index, parameter) == SQLITE_OK);
  }
  int code = SQLITE_OK;
  while ((code = sqlite3_step(statement.get())) == SQLITE_ROW) {
    TWINFER_RETURN_IF_ERROR(read_row(Row(statement.get())));
  }
  return code == SQLITE_DONE ? Status() : get_last_error();
}

Result<uint64_t> SqliteDatabase::query_integer(const std::string& sql, std::initializer_list<Parameter> parameters) {
  uint64_t value = 0;
  const Status status = run_statement(sql, parameters, [&](const Row& row) {
    value = row.get_integer(0);
    return Status();
  });
  TWINFER_RETURN_IF_ERROR(status);
  return value;
}

Status SqliteDatabase::run_transaction(const std::function<Status()>& body) {
  Status status = run_statement("BEGIN IMMEDIATE");
  status = status.is_ok() ? body() : status;
  status = status.is_ok() ? run_statement("COMMIT") : status;
  // After some errors, SQLite has already rolled back.
  if (sqlite3_get_autocommit(connection_.get()) == 0) {
    TWINFER_RETURN_IF_ERROR(run_statement("ROLLBACK"));
  }
  return status;
}

Status SqliteDatabase::truncate_log() {
  sqlite3_busy_timeout(connection_.get(), kCheckpointTimeoutMs);
  const int code = sqlite3_wal_checkpoint_v2(connection_.get(), "main", SQLITE_CHECKPOINT_TRUNCATE, nullptr, nullptr);
  Status status = code == SQLITE_OK ? Status() : get_last_error();
  sqlite3_busy_timeout(connection_.get(), kLockTimeoutMs);
  return status;
}

Status SqliteDatabase::truncate_or_rewrite_log() {
  sqlite3_busy_timeout(connection_.get(), 0);
  int code = sqlite3_wal_checkpoint_v2(connection_.get(), "main", SQLITE_CHECKPOINT_TRUNCATE, nullptr, nullptr);
  Status status = code == SQLITE_OK ? Status() : get_last_error();
  sqlite3_busy_timeout(connection_.get(), kLockTimeoutMs);
  if (code != SQLITE_BUSY) {
    return status;
  }
  // The transaction only excludes other writers.
  return run_transaction([&]() -> Status {
    sqlite3_file* file = nullptr;
    TWINFER_CHECK(sqlite3_file_control(connection_.get(), "main", SQLITE_FCNTL_JOURNAL_POINTER, &file) == SQLITE_OK);
    sqlite3_int64 byte_count = 0;
    code = file->pMethods->xFileSize(file, &byte_count);
    std::vector<uint8_t> block(kLogBlockBytes);
    for (int64_t offset = 0; offset < byte_count && code == SQLITE_OK; offset += kLogBlockBytes) {
      const auto block_bytes = static_cast<int>(std::min<int64_t>(kLogBlockBytes, byte_count - offset));
      code = file->pMethods->xRead(file, block.data(), block_bytes, offset);
      code = code == SQLITE_OK ? file->pMethods->xWrite(file, block.data(), block_bytes, offset) : code;
    }
    code = code == SQLITE_OK ? file->pMethods->xSync(file, SQLITE_SYNC_NORMAL) : code;
    return code == SQLITE_OK ? Status() : Error{ErrorCode::kIoFailure, sqlite3_errstr(code)};
  });
}

Status SqliteDatabase::check_pages(bool checks_indexes) {
  sqlite3_db_release_memory(connection_.get());
  return run_statement(checks_indexes ? "PRAGMA integrity_check(1)" : "PRAGMA quick_check(1)", {}, [](const Row& row) {
    std::string finding(row.get_bytes(0));
    std::ranges::replace(finding, '\n', ' ');
    return finding == "ok" ? Status() : make_error(ErrorCode::kDataLoss, "a page is damaged ({})", finding);
  });
}

Status SqliteDatabase::copy_to_file(const std::string& schema_name, const std::filesystem::path& path) {
  TWINFER_ASSIGN_OR_RETURN(const SqliteDatabase copy, open_file(path, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE));
  sqlite3_backup* backup = sqlite3_backup_init(copy.connection_.get(), "main", connection_.get(), schema_name.c_str());
  const bool is_complete = backup != nullptr && sqlite3_backup_step(backup, -1) == SQLITE_DONE;
  if (sqlite3_backup_finish(backup) != SQLITE_OK || !is_complete) {
    return copy.get_last_error();
  }
  return {};
}

Status SqliteDatabase::check_file_exists() {
  int has_moved = 0;
  sqlite3_file_control(connection_.get(), "main", SQLITE_FCNTL_HAS_MOVED, &has_moved);
  return has_moved == 0 ? Status() : make_error(ErrorCode::kIoFailure, "the file was moved or deleted while open");
}

Error SqliteDatabase::get_last_error() const {
  const char* message = sqlite3_errmsg(connection_.get());
  switch (sqlite3_errcode(connection_.get())) {
    case SQLITE_CONSTRAINT:
      return {ErrorCode::kFailedPrecondition, message};
    case SQLITE_CORRUPT:
    case SQLITE_NOTADB:
      return {ErrorCode::kDataLoss, message};
    default:
      return {ErrorCode::kIoFailure, message};
  }
}

}  // namespace twinfer::storage
