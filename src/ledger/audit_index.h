// An auditor's persistent file of all uses that it has seen, so that an audit reads only the new ones.
#pragma once

#include "ledger/audit.h"

namespace twinfer::storage {
class SqliteDatabase;
}

namespace twinfer::ledger {

// Adds the merged sources, which are the tables of kUseTables in `merged`, in one transaction. Creates the index if it
// is absent. Returns the audit of all that it then holds. Adding a use again changes nothing.
Result<AuditReport> update_audit_index(const std::filesystem::path& path, storage::SqliteDatabase& merged);

}  // namespace twinfer::ledger
