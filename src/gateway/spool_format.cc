#include "gateway/spool_format.h"

#include "base/file.h"

namespace twinfer::gateway {
namespace {

using server::SqliteDatabase;

constexpr uint64_t kMagic = 0x54575350;  // "TWSP"

constexpr const char* kSchema = R"(
  CREATE TABLE versions (id BLOB PRIMARY KEY, description BLOB NOT NULL);
  CREATE TABLE requests (
    number INTEGER PRIMARY KEY, id BLOB NOT NULL UNIQUE, version_id BLOB NOT NULL,
    priority INTEGER NOT NULL, interface INTEGER NOT NULL,
    acceptance_time_us INTEGER NOT NULL, timeout_ms INTEGER NOT NULL,
    key_digest BLOB UNIQUE, contents_digest BLOB,
    state INTEGER NOT NULL DEFAULT 0, end_time_us INTEGER, logits BLOB, error_code INTEGER, error_message TEXT);
  CREATE INDEX requests_by_end_time ON requests (end_time_us);
  CREATE TABLE inputs (request_id BLOB PRIMARY KEY, input BLOB NOT NULL);
  CREATE TABLE delivery_contexts (request_id BLOB PRIMARY KEY, context BLOB NOT NULL);
  CREATE TABLE deliveries (sequence_number INTEGER PRIMARY KEY AUTOINCREMENT, request_id BLOB NOT NULL UNIQUE);
)";

Status create_or_check_schema(SqliteDatabase& database) {
  TWINFER_ASSIGN_OR_RETURN(const uint64_t table_count, database.query_integer("SELECT count(*) FROM sqlite_schema"));
  if (table_count == 0) {
    return database.run_script(
        fmt::format("{} PRAGMA application_id = {}; PRAGMA user_version = {}", kSchema, kMagic, kSpoolFormatVersion));
  }
  TWINFER_ASSIGN_OR_RETURN(const uint64_t magic, database.query_integer("PRAGMA application_id"));
  if (magic != kMagic) {
    return make_error(ErrorCode::kDataLoss, "the file is not a twinfer spool");
  }
  TWINFER_ASSIGN_OR_RETURN(const uint64_t version, database.query_integer("PRAGMA user_version"));
  if (version != kSpoolFormatVersion) {
    return make_error(ErrorCode::kFailedPrecondition, "format version is {}, expected {}", version,
                      kSpoolFormatVersion);
  }
  return {};
}

Result<SqliteDatabase> open_database(const std::filesystem::path& path) {
  using std::filesystem::perms;
  std::error_code error;
  std::filesystem::create_directories(path.parent_path(), error);
  if (!error) {
    std::filesystem::permissions(path.parent_path(), perms::owner_all, error);
  }
  if (error) {
    return make_error(ErrorCode::kIoFailure, "cannot create a private data directory: {}", error.message());
  }
  if (!std::filesystem::exists(path, error)) {  // SQLite gives its log the mode of the main file.
    TWINFER_RETURN_IF_ERROR(write_file_durably(path, "", 0600));
  }
  TWINFER_ASSIGN_OR_RETURN(SqliteDatabase database, SqliteDatabase::open_file(path, SQLITE_OPEN_READWRITE));
  TWINFER_RETURN_IF_ERROR(
      database.run_script("PRAGMA locking_mode = EXCLUSIVE; PRAGMA synchronous = FULL; PRAGMA secure_delete = ON;"
                          "PRAGMA temp_store = MEMORY"));
  TWINFER_RETURN_IF_ERROR(database.run_transaction([&] { return create_or_check_schema(database); }));
  TWINFER_RETURN_IF_ERROR(database.run_script("PRAGMA journal_mode = WAL"));
  // A killed process can leave a commit that is written but not synced. It must not be reported before it is durable.
  TWINFER_RETURN_IF_ERROR(truncate_log(database));
  TWINFER_RETURN_IF_ERROR(sync_directory(path.parent_path()));
  TWINFER_RETURN_IF_ERROR(sync_directory(path.parent_path() / ".."));
  return database;
}

}  // namespace

Result<SqliteDatabase> open_spool_database(const std::filesystem::path& data_directory) {
  const std::filesystem::path path = data_directory / "spool.sqlite";
  Result<SqliteDatabase> database = open_database(path);
  if (!database.is_ok()) {
    return add_context(database.get_error(), "spool " + path.string());
  }
  return database;
}

Status truncate_log(SqliteDatabase& database) { return database.run_script("PRAGMA wal_checkpoint(TRUNCATE)"); }

}  // namespace twinfer::gateway
