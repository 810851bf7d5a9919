#include "server/audit.h"

#include "server/sqlite_database.h"
#include "server/sqlite_ledger.h"

namespace twinfer::server {
namespace {

// Each primary key spans the whole row, so equal rows of two ledgers merge.
constexpr const char* kCreateTables = R"(
  CREATE TEMP TABLE bundle_uses (id, session_id, sequence_number, bundle_index, attempt_id,
    PRIMARY KEY (id, session_id, sequence_number, bundle_index, attempt_id)) WITHOUT ROWID;
  CREATE TEMP TABLE mask_uses (id, session_id, sequence_number, version_id,
    PRIMARY KEY (id, session_id, sequence_number, version_id)) WITHOUT ROWID;
  CREATE TEMP TABLE refusals (id, session_id, sequence_number,
    PRIMARY KEY (id, session_id, sequence_number)) WITHOUT ROWID;
)";

constexpr const char* kMergeLedger = R"(
  BEGIN;
  INSERT OR IGNORE INTO bundle_uses
    SELECT bundle_id, session_id, sequence_number, bundle_index, attempt_id FROM ledger.consumed_bundles;
  INSERT OR IGNORE INTO mask_uses
    SELECT weight_mask_id, session_id, sequence_number, version_id FROM ledger.records WHERE kind = 1;
  INSERT OR IGNORE INTO refusals SELECT reused_id, session_id, sequence_number FROM ledger.refused_reuses;
  COMMIT;
  DETACH ledger;
)";

Status merge_ledger(SqliteDatabase& database, const std::filesystem::path& path) {
  TWINFER_RETURN_IF_ERROR(database.run_statement("ATTACH ? AS ledger", {std::string_view(path.native())}));
  TWINFER_RETURN_IF_ERROR(check_ledger_format(database, "ledger"));
  return database.run_script(kMergeLedger);
}

Result<uint64_t> count_ids(SqliteDatabase& database, std::string_view table, uint64_t min_use_count) {
  return database.query_integer(
      fmt::format("SELECT count(*) FROM (SELECT id FROM {} GROUP BY id HAVING count(*) >= ?)", table), {min_use_count});
}

}  // namespace

Result<AuditReport> audit_ledgers(const std::vector<std::filesystem::path>& data_directories) {
  // Attached files inherit the read-only flag, and temporary tables stay writable.
  TWINFER_ASSIGN_OR_RETURN(SqliteDatabase database, SqliteDatabase::open_file(":memory:", SQLITE_OPEN_READONLY));
  TWINFER_RETURN_IF_ERROR(database.run_script(kCreateTables));
  for (const std::filesystem::path& data_directory : data_directories) {
    const std::filesystem::path path = get_ledger_path(data_directory);
    if (const Status status = merge_ledger(database, path); !status.is_ok()) {
      return add_context(status.get_error(), fmt::format("ledger {}", path.string()));
    }
  }
  AuditReport report;
  TWINFER_ASSIGN_OR_RETURN(report.consumed_bundle_count, count_ids(database, "bundle_uses", 1));
  TWINFER_ASSIGN_OR_RETURN(report.reused_bundle_count, count_ids(database, "bundle_uses", 2));
  TWINFER_ASSIGN_OR_RETURN(report.opened_weight_mask_count, count_ids(database, "mask_uses", 1));
  TWINFER_ASSIGN_OR_RETURN(report.reused_weight_mask_count, count_ids(database, "mask_uses", 2));
  TWINFER_ASSIGN_OR_RETURN(report.refused_reuse_count, database.query_integer("SELECT count(*) FROM refusals"));
  return report;
}

}  // namespace twinfer::server
