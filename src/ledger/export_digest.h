// The table `summary` of an export, which dates it and shows any damage to its rows. See docs/reference/formats.md.
#pragma once

#include "storage/sqlite_database.h"

namespace twinfer::ledger {

// Adds it to the export in the schema `temp`.
Status write_export_summary(storage::SqliteDatabase& database, uint64_t format_version, uint64_t time_us);

// For the export in the schema `ledger`. Returns its time, or 0 if its format has no summary. kDataLoss if it is
// damaged.
Result<uint64_t> verify_export_summary(storage::SqliteDatabase& database, uint64_t format_version);

}  // namespace twinfer::ledger
