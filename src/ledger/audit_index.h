// An auditor's persistent file of all uses that it has seen, so that an audit reads only the new ones.
#pragma once

#include <array>
#include <optional>

#include "ledger/audit.h"
#include "ledger/export_digest.h"

namespace twinfer::ledger {

// By party: that of all its exports among an audit's sources, if it has one.
using ExportPeriods = std::array<std::optional<ExportPeriod>, 2>;

// Adds the merged sources, which are the tables of kUseTables in `merged`, in one transaction. Creates the index if it
// is absent. Returns the audit of all that it then holds. Adding a use again changes nothing.
Result<AuditReport> update_audit_index(const std::filesystem::path& path, storage::SqliteDatabase& merged,
                                       const ExportPeriods& export_periods);

}  // namespace twinfer::ledger
