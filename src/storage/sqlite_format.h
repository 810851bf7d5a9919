// The identification, creation and durable opening of twinfer's SQLite files. See docs/reference/formats.md.
#pragma once

#include "storage/sqlite_database.h"

namespace twinfer::storage {

struct SqliteFormat {
  std::string_view name;  // Completes "the file is not a".
  uint64_t magic = 0;     // Stored as SQLite's application_id.
  uint64_t version = 0;   // Stored as SQLite's user_version.
  std::string_view schema;
  // If not empty, converts a file of `oldest_version` when it is opened for writing. A file of a version in between
  // only gets the new version number, and the caller converts its tables.
  std::string_view upgrade_script;
  uint64_t oldest_version = version - 1;
  bool checks_pages = false;      // Before any write, so that the release that wrote a refused file still opens it.
  bool has_slow_readers = false;  // In other processes. Opening the file then does not wait for them.
};

// Checks the magic and the version of the attached database `schema_name`.
Status check_format(SqliteDatabase& database, std::string_view schema_name, const SqliteFormat& format);

// As check_format(), but for a reader that also accepts the versions from `format.oldest_version`.
Result<uint64_t> read_format_version(SqliteDatabase& database, std::string_view schema_name,
                                     const SqliteFormat& format);

// Creates the file if it is absent, and leaves a file of another format unchanged. `pragmas` run first. Every commit
// that the connection can read or that it makes survives a power loss.
Result<SqliteDatabase> open_durable_database(const std::filesystem::path& path, const SqliteFormat& format,
                                             const std::string& pragmas = {});

}  // namespace twinfer::storage
