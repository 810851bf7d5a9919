#include "storage/sqlite_format.h"

#include "base/file.h"

namespace twinfer::storage {
namespace {

Status create_or_check_schema(SqliteDatabase& database, const SqliteFormat& format) {
  if (format.checks_pages) {
    TWINFER_RETURN_IF_ERROR(database.check_pages());
  }
  TWINFER_ASSIGN_OR_RETURN(const uint64_t object_count, database.query_integer("SELECT count(*) FROM sqlite_schema"));
  const auto set_format = [&](std::string_view script) {
    return database.run_script(
        fmt::format("{} PRAGMA application_id = {}; PRAGMA user_version = {}", script, format.magic, format.version));
  };
  for (uint64_t version = format.oldest_version; !format.upgrade_script.empty() && version < format.version;
       ++version) {
    if (check_format(database, "main", {format.name, format.magic, version}).is_ok()) {
      return set_format(version == format.oldest_version ? format.upgrade_script : "");
    }
  }
  return object_count > 0 ? check_format(database, "main", format) : set_format(format.schema);
}

// SQLite reports a failed change only in the result. With a rollback journal, FULL does not make a commit durable.
Status enable_write_ahead_log(SqliteDatabase& database) {
  return database.run_statement("PRAGMA journal_mode = WAL", {}, [](const SqliteDatabase::Row& row) {
    const std::string_view mode = row.get_bytes(0);
    return mode == "wal" ? Status() : make_error(ErrorCode::kIoFailure, "journal_mode is '{}', expected 'wal'", mode);
  });
}

}  // namespace

Status check_format(SqliteDatabase& database, std::string_view schema_name, const SqliteFormat& format) {
  TWINFER_ASSIGN_OR_RETURN(const uint64_t magic,
                           database.query_integer(fmt::format("PRAGMA {}.application_id", schema_name)));
  if (magic != format.magic) {
    return make_error(ErrorCode::kDataLoss, "the file is not a {}", format.name);
  }
  TWINFER_ASSIGN_OR_RETURN(const uint64_t version,
                           database.query_integer(fmt::format("PRAGMA {}.user_version", schema_name)));
  if (version != format.version) {
    return make_error(ErrorCode::kFailedPrecondition, "format version is {}, expected {}", version, format.version);
  }
  return {};
}

Result<uint64_t> read_format_version(SqliteDatabase& database, std::string_view schema_name,
                                     const SqliteFormat& format) {
  for (uint64_t version = format.oldest_version; version < format.version; ++version) {
    if (check_format(database, schema_name, {format.name, format.magic, version}).is_ok()) {
      return version;
    }
  }
  TWINFER_RETURN_IF_ERROR(check_format(database, schema_name, format));
  return format.version;
}

Result<SqliteDatabase> open_durable_database(const std::filesystem::path& path, const SqliteFormat& format,
                                             const std::string& pragmas) {
  TWINFER_ASSIGN_OR_RETURN(SqliteDatabase database,
                           SqliteDatabase::open_file(path, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE));
  TWINFER_RETURN_IF_ERROR(database.run_script(pragmas + "; PRAGMA synchronous = FULL"));
  TWINFER_RETURN_IF_ERROR(database.run_transaction([&] { return create_or_check_schema(database, format); }));
  TWINFER_RETURN_IF_ERROR(enable_write_ahead_log(database));
  // The log may end in a commit that is only in the page cache. If its sync has failed, no later sync writes it, and
  // a power loss would break the checksum chain of every commit after it. See journal/library-assumptions.md.
  TWINFER_RETURN_IF_ERROR(format.has_slow_readers ? database.truncate_or_rewrite_log() : database.truncate_log());
  TWINFER_RETURN_IF_ERROR(sync_directory(path.parent_path()));
  TWINFER_RETURN_IF_ERROR(sync_directory(path.parent_path() / ".."));
  return database;
}

}  // namespace twinfer::storage
