// An auditor's persistent file of all uses that it has seen, so that an audit reads only the new ones.
#pragma once

#include <array>

#include "ledger/audit.h"

namespace twinfer::storage {
class SqliteDatabase;
}

namespace twinfer::ledger {

// By party: the time of its newest export among an audit's sources, or 0.
using ExportTimes = std::array<uint64_t, 2>;

// Adds the merged sources, which are the tables of kUseTables in `merged`, in one transaction. Creates the index if it
// is absent. Returns the audit of all that it then holds. Adding a use again changes nothing.
Result<AuditReport> update_audit_index(const std::filesystem::path& path, storage::SqliteDatabase& merged,
                                       const ExportTimes& export_times_us);

}  // namespace twinfer::ledger
