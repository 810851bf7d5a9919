#include "ledger/audit.h"

#include "base/file.h"
#include "ledger/audit_index.h"
#include "ledger/export_digest.h"
#include "ledger/sqlite_ledger.h"
#include "ledger/use_tables.h"
#include "storage/sqlite_format.h"

namespace twinfer::ledger {
namespace {

using storage::SqliteDatabase;

constexpr storage::SqliteFormat kExportFormat = {.name = "ledger export",
                                                 .magic = 0x54574c58 /* "TWLX" */,
                                                 .version = kLedgerExportFormatVersion,
                                                 .oldest_version = 1};

struct MergedSources {
  SqliteDatabase database;
  bool is_incremental = false;
  std::optional<ExportPeriod> period;  // Of all sources.
  ExportPeriods export_periods;
};

struct SourceSummary {
  uint64_t format_version = 0;
  ExportPeriod period;  // The current time for a ledger.
};

void extend_period(const ExportPeriod& addition, std::optional<ExportPeriod>& period) {
  const ExportPeriod current = period.value_or(addition);
  period = {std::min(current.first_time_us, addition.first_time_us),
            std::max(current.last_time_us, addition.last_time_us)};
}

bool is_incremental_export(uint64_t format_version) {
  return format_version == 4 || format_version == kLedgerExportFormatVersion;
}

// A session that has lost its last rows would otherwise look like that of an earlier export.
Status check_row_counts(SqliteDatabase& database) {
  for (const UseTable& table : kUseTables) {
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

// As the schema `ledger`.
Result<SourceSummary> attach_source(SqliteDatabase& database, const std::filesystem::path& path, bool is_ledger) {
  TWINFER_RETURN_IF_ERROR(database.run_statement("ATTACH ? AS ledger", {std::string_view(path.native())}));
  TWINFER_ASSIGN_OR_RETURN(const uint64_t magic, database.query_integer("PRAGMA ledger.application_id"));
  if (!is_ledger && magic != kExportFormat.magic) {
    return make_error(ErrorCode::kDataLoss, "expected a data directory or a file from 'twinfer ledger export'");
  }
  TWINFER_ASSIGN_OR_RETURN(const uint64_t version, is_ledger ? read_ledger_version(database, "ledger")
                                                             : read_format_version(database, "ledger", kExportFormat));
  if (is_ledger) {
    const auto now = std::chrono::floor<std::chrono::microseconds>(std::chrono::system_clock::now());
    const auto now_us = uint64_t(now.time_since_epoch().count());
    return SourceSummary{version, {now_us, now_us}};
  }
  if (version >= 3) {
    TWINFER_RETURN_IF_ERROR(check_row_counts(database));
  }
  TWINFER_ASSIGN_OR_RETURN(const ExportPeriod period, verify_export_summary(database, version));
  return SourceSummary{version, period};
}

Status read_previous_export(SqliteDatabase& database, const std::filesystem::path& path) {
  TWINFER_ASSIGN_OR_RETURN(const SourceSummary source, attach_source(database, path, /*is_ledger=*/false));
  const uint64_t version = source.format_version;
  return database.run_script(
      fmt::format(R"(
    CREATE TEMP TABLE previous_sessions (session_id PRIMARY KEY, last_number);
    INSERT INTO previous_sessions SELECT session_id, max(sequence_number) FROM (
      SELECT session_id, sequence_number FROM ledger.bundle_uses
      UNION ALL SELECT session_id, sequence_number FROM ledger.mask_uses) GROUP BY session_id;
    CREATE TEMP TABLE previous_seeds (id, use_index);
    CREATE TEMP TABLE session_cursors (session_id, first_number);
    CREATE TEMP TABLE seed_cursor (first_index);
    {}; DETACH ledger)",
                  version >= 2 ? "INSERT INTO previous_seeds SELECT id, use_index FROM ledger.seed_uses" : ""));
}

// A restored ledger reuses the indexes of the seeds that it has lost, so a seed is a cursor only with its fingerprint.
std::string create_cursor_script(uint64_t ledger_version) {
  return std::string(R"(
    DELETE FROM session_cursors;
    DELETE FROM seed_cursor;
    INSERT INTO session_cursors SELECT session_id, coalesce(last_number, 0)
      FROM ledger.sessions LEFT JOIN previous_sessions USING (session_id);)") +
         (ledger_version < 2 ? "" : R"(
    INSERT INTO seed_cursor SELECT coalesce(max(use_index), 0)
      FROM previous_seeds CROSS JOIN ledger.seed_uses USING (use_index) WHERE fingerprint = id;)");
}

Status merge_source(MergedSources& merged, const std::filesystem::path& path, bool is_ledger, bool has_cursors) {
  SqliteDatabase& database = merged.database;
  TWINFER_ASSIGN_OR_RETURN(const SourceSummary source, attach_source(database, path, is_ledger));
  const uint64_t version = source.format_version;
  merged.is_incremental |= is_ledger ? has_cursors : is_incremental_export(version);
  extend_period(source.period, merged.period);
  const auto select_uses = [&](const UseTable& table) {
    return !is_ledger ? fmt::format("SELECT {} FROM ledger.{}", table.columns, table.name)
                      : std::string(has_cursors ? table.incremental_query : table.ledger_query);
  };
  // A server records only its own seeds. The party is NULL for a source without seeds, or with those of both parties.
  const std::string party_query =
      version >= 2
          ? fmt::format("SELECT min(party) FROM ({}) HAVING min(party) = max(party)", select_uses(kUseTables.back()))
          : "NULL";
  std::string script = "BEGIN;" + (is_ledger && has_cursors ? create_cursor_script(version) : "");
  for (const UseTable& table : kUseTables) {
    if (version >= table.first_format_version) {
      // Without the WHERE clause, SQLite parses ON as part of a join.
      script += fmt::format(
          "INSERT INTO temp.{} SELECT *, 1, ({}) FROM ({}) WHERE true ON CONFLICT DO UPDATE SET "
          "source_count = source_count + coalesce(first_party != excluded.first_party, 1);",
          table.name, party_query, select_uses(table));
    }
  }
  if (!is_ledger) {
    script += fmt::format(
        "INSERT INTO temp.unattributed_exports SELECT 1 WHERE ({}) IS NULL AND "
        "EXISTS (SELECT id FROM ledger.bundle_uses UNION ALL SELECT id FROM ledger.mask_uses);",
        party_query);
    TWINFER_ASSIGN_OR_RETURN(const uint64_t party,
                             database.query_integer(fmt::format("SELECT coalesce(({}), -1)", party_query)));
    if (party < merged.export_periods.size()) {
      extend_period(source.period, merged.export_periods[party]);
    }
  }
  return database.run_script(script + "COMMIT; DETACH ledger");
}

Result<uint64_t> count_ids(SqliteDatabase& database, std::string_view table, uint64_t min_use_count) {
  return database.query_integer(
      fmt::format("SELECT count(*) FROM (SELECT id FROM {} GROUP BY id HAVING count(*) >= ?)", table), {min_use_count});
}

Result<MergedSources> merge_sources(const std::vector<std::filesystem::path>& sources,
                                    const std::filesystem::path& previous_path = {}) {
  // Attached files inherit the read-only flag, and temporary tables stay writable.
  TWINFER_ASSIGN_OR_RETURN(SqliteDatabase database, SqliteDatabase::open_file(":memory:", SQLITE_OPEN_READONLY));
  for (const UseTable& table : kUseTables) {
    TWINFER_RETURN_IF_ERROR(database.run_script(
        fmt::format("CREATE TEMP TABLE {0} ({1}, source_count, first_party, PRIMARY KEY ({1})) WITHOUT ROWID",
                    table.name, table.columns)));
  }
  TWINFER_RETURN_IF_ERROR(database.run_script("CREATE TEMP TABLE unattributed_exports (marker)"));
  if (const Status status = previous_path.empty() ? Status() : read_previous_export(database, previous_path);
      !status.is_ok()) {
    return add_context(status.get_error(), fmt::format("previous export {}", previous_path.string()));
  }
  MergedSources merged{std::move(database)};
  for (const std::filesystem::path& source : sources) {
    std::error_code ignored;  // Attaching reports the failure.
    const bool is_directory = std::filesystem::is_directory(source, ignored);
    const std::filesystem::path path = is_directory ? get_ledger_path(source) : source;
    const bool is_ledger = is_directory || is_ledger_copy(source);
    if (const Status status = merge_source(merged, path, is_ledger, !previous_path.empty()); !status.is_ok()) {
      return add_context(status.get_error(), fmt::format("ledger {}", path.string()));
    }
  }
  return merged;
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

Status write_export(MergedSources& merged, const std::filesystem::path& path) {
  SqliteDatabase& database = merged.database;
  for (const char* table : {"previous_sessions", "previous_seeds", "session_cursors", "seed_cursor"}) {
    TWINFER_RETURN_IF_ERROR(database.run_script(fmt::format("DROP TABLE IF EXISTS temp.{}", table)));
  }
  TWINFER_RETURN_IF_ERROR(
      database.run_script("DROP TABLE unattributed_exports; CREATE TEMP TABLE row_counts (table_name, row_count)"));
  for (const UseTable& table : kUseTables) {
    TWINFER_RETURN_IF_ERROR(database.run_script(fmt::format(
        "ALTER TABLE temp.{0} DROP first_party; INSERT INTO row_counts SELECT '{0}', count(*) FROM temp.{0}",
        table.name)));
  }
  const uint64_t version = kExportFormat.version - (merged.is_incremental ? 0 : 1);
  TWINFER_RETURN_IF_ERROR(write_export_summary(database, version, merged.period.value_or(ExportPeriod())));
  TWINFER_RETURN_IF_ERROR(database.run_script(
      fmt::format("PRAGMA temp.application_id = {}; PRAGMA temp.user_version = {}", kExportFormat.magic, version)));
  // A failed or interrupted export leaves no file that a merge would read.
  const std::filesystem::path partial_path = path.string() + ".partial";
  std::error_code error;
  std::filesystem::remove(partial_path, error);
  if (Status status = database.copy_to_file("temp", partial_path); !status.is_ok()) {
    std::filesystem::remove(partial_path, error);
    return status;
  }
  std::filesystem::rename(partial_path, path, error);
  if (error) {
    return make_error(ErrorCode::kIoFailure, "cannot rename {}: {}", partial_path.string(), error.message());
  }
  return sync_directory(path.parent_path());
}

}  // namespace

Result<AuditReport> audit_ledgers(const std::vector<std::filesystem::path>& sources,
                                  const std::filesystem::path& index_path) {
  // A copy has no seeds, which show a source's party, so it would match its own operator's records.
  if (const auto copy = std::ranges::find_if(sources, is_ledger_copy); copy != sources.end()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} shows no party; merge it with its server's data directory by 'twinfer ledger export'",
                      copy->string());
  }
  TWINFER_ASSIGN_OR_RETURN(MergedSources merged, merge_sources(sources));
  if (index_path.empty() && merged.is_incremental) {
    return make_error(ErrorCode::kFailedPrecondition, "an export from `ledger export --after` needs --index");
  }
  TWINFER_ASSIGN_OR_RETURN(const uint64_t unattributed_count,
                           merged.database.query_integer("SELECT count(*) FROM unattributed_exports"));
  // Such exports fail the audit, and would match each other in the index for good.
  if (index_path.empty() || unattributed_count > 0) {
    return count_uses(merged.database);
  }
  const Result<AuditReport> report = update_audit_index(index_path, merged.database, merged.export_periods);
  return report.is_ok() ? report : add_context(report.get_error(), fmt::format("index {}", index_path.string()));
}

Result<AuditReport> export_ledgers(const std::vector<std::filesystem::path>& sources, const std::filesystem::path& path,
                                   const std::filesystem::path& previous_path) {
  if (std::error_code ignored; path.empty() || std::filesystem::exists(path, ignored)) {
    return make_error(ErrorCode::kFailedPrecondition, "'{}' is not the name of a new file", path.string());
  }
  TWINFER_ASSIGN_OR_RETURN(MergedSources merged, merge_sources(sources, previous_path));
  TWINFER_ASSIGN_OR_RETURN(const AuditReport report, count_uses(merged.database));
  if (const Status status = write_export(merged, std::filesystem::absolute(path)); !status.is_ok()) {
    return add_context(status.get_error(), path.string());
  }
  return report;
}

}  // namespace twinfer::ledger
