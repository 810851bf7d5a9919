// Creates or opens the spool's file. See docs/formats.md.
#pragma once

#include <filesystem>

#include "server/sqlite_database.h"

namespace twinfer::gateway {

constexpr uint64_t kSpoolFormatVersion = 1;

// Restricts `data_directory` to its owner. Fails if another process has the spool open.
Result<server::SqliteDatabase> open_spool_database(const std::filesystem::path& data_directory);

// Syncs the write-ahead log into the main file and empties it, so that deleted rows remain in neither.
Status truncate_log(server::SqliteDatabase& database);

}  // namespace twinfer::gateway
