#include "ledger/audit.h"

#include <array>

#include "base/file.h"
#include "ledger/sqlite_ledger.h"
#include "storage/sqlite_format.h"

namespace twinfer::ledger {
namespace {

using storage::SqliteDatabase;

constexpr storage::SqliteFormat kExportFormat = {.name = "ledger export",
                                                 .magic = 0x54574c58 /* "TWLX" */,
                                                 .version = kLedgerExportFormatVersion,
                                                 .oldest_version = 1};

// A table of an export. Its primary key spans `columns`, so equal rows of two sources merge.
struct UseTable {
  std::string_view name;
  std::string_view columns;
  std::string_view ledger_query;  // Selects `columns` from a ledger.
  uint64_t first_format_version = 1;
};

constexpr std::array<UseTable, 4> kTables{{
    {"bundle_uses", "id, session_id, sequence_number, bundle_index, attempt_id",
     "SELECT bundle_id, session_id, sequence_number, bundle_index, attempt_id FROM ledger.consumed_bundles"},
    {"mask_uses", "id, session_id, sequence_number, version_id",
     "SELECT weight_mask_id, session_id, sequence_number, version_id FROM ledger.records WHERE kind = 1"},
    {"refusals", "id, session_id, sequence_number",
     "SELECT reused_id, session_id, sequence_number FROM ledger.refused_reuses"},
    {"seed_uses", "id, session_id, party, use_index",
     "SELECT fingerprint, session_id, party, use_index FROM ledger.seed_uses", 2},
}};

// A session that has lost its last rows would otherwise look like that of an earlier export.
Status check_row_counts(SqliteDatabase& database) {
  for (const UseTable& table : kTables) {
    TWINFER_ASSIGN_OR_RETURN(const uint64_t row_count,
                             database.query_integer(fmt::format("SELECT count(*) FROM ledger.{}", table.name)));
    TWINFER_ASSIGN_OR_RETURN(
        const uint64_t expected_count,
        database.query_integer("SELECT row_count FROM ledger.row_counts WHERE table_name = ?", {table.name}));
    if (row_count != expected_count) {
      return make_error(ErrorCode::kDataLoss, "table {} has {} rows, but was exported with {}", table.name, row_count,
                        expected_count);
    }
  }
  return {};
}

Status merge_source(SqliteDatabase& database, const std::filesystem::path& path, bool is_ledger) {
  TWINFER_RETURN_IF_ERROR(database.run_statement("ATTACH ? AS ledger", {std::string_view(path.native())}));
  TWINFER_ASSIGN_OR_RETURN(const uint64_t magic, database.query_integer("PRAGMA ledger.application_id"));
  if (!is_ledger && magic != kExportFormat.magic) {
    return make_error(ErrorCode::kDataLoss, "expected a data directory or a file from 'twinfer ledger export'");
  }
  TWINFER_ASSIGN_OR_RETURN(const uint64_t version, is_ledger ? read_ledger_version(database, "ledger")
                                                             : read_format_version(database, "ledger", kExportFormat));
  if (!is_ledger && version >= 3) {
    TWINFER_RETURN_IF_ERROR(check_row_counts(database));
  }
  // A server records only its own seeds. The party is NULL for a source without seeds, or with those of both parties.
  const char* party_query =
      version >= 2 ? "SELECT min(party) FROM ledger.seed_uses HAVING min(party) = max(party)" : "NULL";
  std::string script = "BEGIN;";
  for (const UseTable& table : kTables) {
    if (version >= table.first_format_version) {
      // Without the WHERE clause, SQLite parses ON as part of a join.
      script += fmt::format(
          "INSERT INTO temp.{} SELECT *, 1, ({}) FROM ({}) WHERE true ON CONFLICT DO UPDATE SET "
          "source_count = source_count + coalesce(first_party != excluded.first_party, 1);",
          table.name, party_query,
          is_ledger ? std::string(table.ledger_query)
                    : fmt::format("SELECT {} FROM ledger.{}", table.columns, table.name));
    }
  }
  if (!is_ledger) {
    script += fmt::format(
        "INSERT INTO temp.unattributed_exports SELECT 1 WHERE ({}) IS NULL AND "
        "EXISTS (SELECT id FROM ledger.bundle_uses UNION ALL SELECT id FROM ledger.mask_uses);",
        party_query);
  }
  return database.run_script(script + "COMMIT; DETACH ledger");
}

Result<uint64_t> count_ids(SqliteDatabase& database, std::string_view table, uint64_t min_use_count) {
  return database.query_integer(
      fmt::format("SELECT count(*) FROM (SELECT id FROM {} GROUP BY id HAVING count(*) >= ?)", table), {min_use_count});
}

Result<SqliteDatabase> merge_sources(const std::vector<std::filesystem::path>& sources) {
  // Attached files inherit the read-only flag, and temporary tables stay writable.
  TWINFER_ASSIGN_OR_RETURN(SqliteDatabase database, SqliteDatabase::open_file(":memory:", SQLITE_OPEN_READONLY));
  for (const UseTable& table : kTables) {
    TWINFER_RETURN_IF_ERROR(database.run_script(
        fmt::format("CREATE TEMP TABLE {0} ({1}, source_count, first_party, PRIMARY KEY ({1})) WITHOUT ROWID",
                    table.name, table.columns)));
  }
  TWINFER_RETURN_IF_ERROR(database.run_script("CREATE TEMP TABLE unattributed_exports (marker)"));
  for (const std::filesystem::path& source : sources) {
    std::error_code ignored;  // Attaching reports the failure.
    const bool is_directory = std::filesystem::is_directory(source, ignored);
    const std::filesystem::path path = is_directory ? get_ledger_path(source) : source;
    if (const Status status = merge_source(database, path, is_directory); !status.is_ok()) {
      return add_context(status.get_error(), fmt::format("ledger {}", path.string()));
    }
  }
  return database;
}

Result<AuditReport> count_uses(SqliteDatabase& database) {
  AuditReport report;
  TWINFER_ASSIGN_OR_RETURN(report.consumed_bundle_count, count_ids(database, "bundle_uses", 1));
  TWINFER_ASSIGN_OR_RETURN(report.reused_bundle_count, count_ids(database, "bundle_uses", 2));
  TWINFER_ASSIGN_OR_RETURN(report.opened_weight_mask_count, count_ids(database, "mask_uses", 1));
  TWINFER_ASSIGN_OR_RETURN(report.reused_weight_mask_count, count_ids(database, "mask_uses", 2));
  TWINFER_ASSIGN_OR_RETURN(report.refused_reuse_count, database.query_integer("SELECT count(*) FROM refusals"));
  TWINFER_ASSIGN_OR_RETURN(report.repeated_seed_count, count_ids(database, "seed_uses", 2));
  TWINFER_ASSIGN_OR_RETURN(report.unmatched_record_count,
                           database.query_integer("SELECT (SELECT count(*) FROM bundle_uses WHERE source_count = 1) + "
                                                  "(SELECT count(*) FROM mask_uses WHERE source_count = 1)"));
  const auto query_sessions = [&](std::string_view query) {
    return database.query_integer(fmt::format(R"(
      WITH uses AS (SELECT session_id, sequence_number, source_count FROM bundle_uses
                    UNION ALL SELECT session_id, sequence_number, source_count FROM mask_uses),
           sessions AS (SELECT session_id, max(sequence_number) FILTER (WHERE source_count > 1) AS last_matched_number
                        FROM uses GROUP BY session_id) {})",
                                              query));
  };
  TWINFER_ASSIGN_OR_RETURN(report.skipped_record_count,
                           query_sessions("SELECT count(*) FROM uses JOIN sessions USING (session_id) "
                                          "WHERE source_count = 1 AND sequence_number <= last_matched_number"));
  TWINFER_ASSIGN_OR_RETURN(report.unmatched_session_count,
                           query_sessions("SELECT count(*) FROM sessions WHERE last_matched_number IS NULL"));
  TWINFER_ASSIGN_OR_RETURN(report.unattributed_export_count,
                           database.query_integer("SELECT count(*) FROM unattributed_exports"));
  return report;
}

Status write_export(SqliteDatabase& database, const std::filesystem::path& path) {
  TWINFER_RETURN_IF_ERROR(
      database.run_script("DROP TABLE unattributed_exports; CREATE TEMP TABLE row_counts (table_name, row_count)"));
  for (const UseTable& table : kTables) {
    TWINFER_RETURN_IF_ERROR(database.run_script(fmt::format(
        "ALTER TABLE temp.{0} DROP first_party; INSERT INTO row_counts SELECT '{0}', count(*) FROM temp.{0}",
        table.name)));
  }
  TWINFER_RETURN_IF_ERROR(database.run_script(fmt::format(
      "PRAGMA temp.application_id = {}; PRAGMA temp.user_version = {}", kExportFormat.magic, kExportFormat.version)));
  TWINFER_RETURN_IF_ERROR(database.copy_to_file("temp", path));
  return sync_directory(path.parent_path());
}

}  // namespace

Result<AuditReport> audit_ledgers(const std::vector<std::filesystem::path>& sources) {
  TWINFER_ASSIGN_OR_RETURN(SqliteDatabase database, merge_sources(sources));
  return count_uses(database);
}

Result<AuditReport> export_ledgers(const std::vector<std::filesystem::path>& sources,
                                   const std::filesystem::path& path) {
  if (std::error_code ignored; path.empty() || std::filesystem::exists(path, ignored)) {
    return make_error(ErrorCode::kFailedPrecondition, "'{}' is not the name of a new file", path.string());
  }
  TWINFER_ASSIGN_OR_RETURN(SqliteDatabase database, merge_sources(sources));
  TWINFER_ASSIGN_OR_RETURN(const AuditReport report, count_uses(database));
  if (const Status status = write_export(database, std::filesystem::absolute(path)); !status.is_ok()) {
    return add_context(status.get_error(), path.string());
  }
  return report;
}

}  // namespace twinfer::ledger
