// The ledger as one SQLite file with a write-ahead log that is synced at every commit.
#pragma once

#include <filesystem>
#include <memory>
#include <set>

#include "ledger/ledger.h"

namespace twinfer::storage {
class SqliteDatabase;
}

namespace twinfer::ledger {

constexpr uint64_t kLedgerFormatVersion = 2;  // Stored as SQLite's user_version.

std::filesystem::path get_ledger_path(const std::filesystem::path& data_directory);

// Creates the directory and the ledger if they are absent. Upgrades a file of version 1, and leaves one of another
// format or version unchanged and fails. Each refused reuse is also stored, for the audit.
Result<std::unique_ptr<Ledger>> open_sqlite_ledger(const std::filesystem::path& data_directory);
// The same for this server's copy of another's ledger. Its name is matched by the runbook's `ledger.sqlite*`.
Result<std::unique_ptr<Ledger>> open_ledger_copy(const std::filesystem::path& data_directory,
                                                 const std::string& server_name);
// Whether `path` has the name of such a copy.
bool is_ledger_copy(const std::filesystem::path& path);
// The servers whose copies are in `data_directory`.
std::set<std::string> list_ledger_copies(const std::filesystem::path& data_directory);

// Checks the magic of the attached database `schema_name`, and returns its format version if this release reads it.
Result<uint64_t> read_ledger_version(storage::SqliteDatabase& database, std::string_view schema_name);

}  // namespace twinfer::ledger
