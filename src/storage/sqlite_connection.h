// The SqlConnection to a SQLite file that this process has locked.
#pragma once

#include "storage/sql_connection.h"
#include "storage/sqlite_database.h"

namespace twinfer::storage {

// Of the empty file beside the database whose "INODE:CTIME_S.CTIME_NS" is the storage identity.
constexpr const char* kAnchorExtension = ".anchor";
constexpr mode_t kAnchorMode = 0600;

using UnixClock = std::function<std::chrono::microseconds()>;

// `database` is the file `path`. Small files with the same stem and other extensions are created beside it.
std::unique_ptr<SqlConnection> create_sqlite_connection(SqliteDatabase database, std::filesystem::path path,
                                                        UnixClock clock);

}  // namespace twinfer::storage
