// The table `summary` of an export, which dates it and shows any damage to its rows. See docs/reference/formats.md.
#pragma once

#include "storage/sqlite_database.h"

namespace twinfer::ledger {

// When the oldest and the newest ledger of an export were read. Both are 0 if its format has no summary.
struct ExportPeriod {
  uint64_t first_time_us = 0;
  uint64_t last_time_us = 0;
};

// Adds it to the export in the schema `temp`.
Status write_export_summary(storage::SqliteDatabase& database, uint64_t format_version, const ExportPeriod& period);

// For the export in the schema `ledger`. kDataLoss if it is damaged.
Result<ExportPeriod> verify_export_summary(storage::SqliteDatabase& database, uint64_t format_version);

}  // namespace twinfer::ledger
