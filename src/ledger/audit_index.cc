#include "ledger/audit_index.h"

#include "ledger/use_tables.h"
#include "storage/sqlite_format.h"

namespace twinfer::ledger {
namespace {

using storage::SqliteDatabase;

// Half the interval of the daily audit.
constexpr uint64_t kMaxLateExportDelayUs = uint64_t{12} * 3600 * 1'000'000;

// `parties` has one bit for each party whose sources hold the use. Triggers keep the totals, so no query scans a table.
constexpr std::string_view kIndexSchema = R"(
  CREATE TABLE totals (table_name PRIMARY KEY, id_count, repeated_id_count);
  CREATE TABLE sessions (session_id PRIMARY KEY, record_count, last_number, last_matched_number) WITHOUT ROWID;)";

// Added by format 2. `newest_export` has one row.
constexpr std::string_view kLossSchema = R"(
  CREATE TABLE lost_records (session_id, sequence_number, PRIMARY KEY (session_id, sequence_number)) WITHOUT ROWID;
  CREATE TABLE newest_export (time_us);
  INSERT INTO newest_export VALUES (0);)";

// {0} is the table's name, and {1} its columns.
constexpr std::string_view kUseSchema = R"(
  CREATE TABLE {0} ({1}, parties, PRIMARY KEY ({1})) WITHOUT ROWID;
  INSERT INTO totals VALUES ('{0}', 0, 0);
  CREATE TRIGGER count_{0} AFTER INSERT ON {0} BEGIN
    UPDATE totals SET (id_count, repeated_id_count) =
      (SELECT id_count + (count(*) = 1), repeated_id_count + (count(*) = 2) FROM {0} WHERE id = new.id)
    WHERE table_name = '{0}';
  END;)";

// {1} is 1 for the row that stands for its record.
constexpr std::string_view kRecordSchema = R"(
  CREATE INDEX unmatched_{0} ON {0} (session_id, sequence_number) WHERE parties != 3;
  CREATE TRIGGER add_{0} AFTER INSERT ON {0} BEGIN
    INSERT INTO sessions VALUES (new.session_id, {1}, new.sequence_number, iif(new.parties = 3, new.sequence_number, -1))
    ON CONFLICT DO UPDATE SET record_count = record_count + excluded.record_count,
      last_number = max(last_number, excluded.last_number),
      last_matched_number = max(last_matched_number, excluded.last_matched_number);
  END;
  CREATE TRIGGER match_{0} AFTER UPDATE ON {0} WHEN new.parties = 3 BEGIN
    UPDATE sessions SET last_matched_number = max(last_matched_number, new.sequence_number)
    WHERE session_id = new.session_id;
  END;)";

constexpr std::string_view kUnmatchedUses = R"(
  (SELECT session_id, sequence_number, parties FROM bundle_uses WHERE parties != 3
   UNION ALL SELECT session_id, sequence_number, parties FROM mask_uses WHERE parties != 3))";

Result<SqliteDatabase> open_index(const std::filesystem::path& path) {
  std::string schema = std::string(kIndexSchema).append(kLossSchema);
  for (const UseTable& table : kUseTables) {
    schema += fmt::format(kUseSchema, table.name, table.columns);
  }
  schema +=
      fmt::format(kRecordSchema, "bundle_uses", "new.bundle_index = 0") + fmt::format(kRecordSchema, "mask_uses", 1);
  return storage::open_durable_database(std::filesystem::absolute(path),
                                        {"twinfer audit index", 0x54574149 /* TWAI */, 2, schema, kLossSchema},
                                        "PRAGMA cache_size = -65536");
}

// The rows come in the order of their key, so each page of the index is written once.
Status copy_uses(const UseTable& table, SqliteDatabase& merged, SqliteDatabase& index) {
  std::string placeholders = "?";
  for (auto count = std::ranges::count(table.columns, ',') + 1; count > 0; --count) {
    placeholders += ", ?";
  }
  const std::string insertion = fmt::format(
      "INSERT INTO {} VALUES ({}) ON CONFLICT DO UPDATE SET parties = parties | excluded.parties "
      "WHERE excluded.parties & ~parties != 0",
      table.name, placeholders);
  std::vector<SqliteDatabase::Parameter> values;
  const auto insert_row = [&](const SqliteDatabase::Row& row) {
    values.clear();
    for (int column = 0; column < row.get_column_count(); ++column) {
      if (row.is_integer(column)) {
        values.emplace_back(row.get_integer(column));
      } else {
        const std::string_view bytes = row.get_bytes(column);
        values.emplace_back(Bytes(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()));
      }
    }
    return index.run_statement_with(insertion, values, {});
  };
  return merged.run_statement(
      fmt::format("SELECT {0}, iif(source_count > 1, 3, coalesce(1 << first_party, 0)) FROM temp.{1} ORDER BY {0}",
                  table.columns, table.name),
      {}, insert_row);
}

// Lists the unmatched records that this audit's exports must match, since a party's are its next ones. They are if all
// are newer than any before. Beside a repeated one, a newer one could be a late addition to the previous audit instead,
// but not if all of the other party's are newer too, or after kMaxLateExportDelayUs.
Status select_due_records(SqliteDatabase& index, const ExportPeriods& export_periods) {
  TWINFER_ASSIGN_OR_RETURN(const uint64_t previous_time_us, index.query_integer("SELECT time_us FROM newest_export"));
  unsigned newer_parties = 0;
  uint64_t newest_time_us = previous_time_us;
  for (size_t party = 0; party < export_periods.size(); ++party) {
    const ExportPeriod period = export_periods[party].value_or(ExportPeriod());
    const bool is_other_newer = export_periods[1 - party].value_or(ExportPeriod()).first_time_us > previous_time_us;
    const bool is_next = period.first_time_us > previous_time_us ||
                         period.last_time_us > previous_time_us + (is_other_newer ? 0 : kMaxLateExportDelayUs);
    newer_parties |= unsigned{is_next} << party;
    newest_time_us = std::max(newest_time_us, period.last_time_us);
  }
  TWINFER_RETURN_IF_ERROR(index.run_script(
      fmt::format("CREATE TEMP TABLE due_records AS SELECT session_id, sequence_number FROM {} WHERE parties | {} = 3 "
                  "EXCEPT SELECT * FROM lost_records",
                  kUnmatchedUses, newer_parties)));
  return index.run_statement("UPDATE newest_export SET time_us = ?", {newest_time_us});
}

Status add_lost_records(SqliteDatabase& index) {
  return index.run_script(fmt::format(
      "INSERT INTO lost_records SELECT * FROM due_records INTERSECT SELECT session_id, sequence_number FROM {}",
      kUnmatchedUses));
}

Result<AuditReport> read_totals(SqliteDatabase& index) {
  AuditReport report;
  const auto select_total = [](std::string_view column, std::string_view table) {
    return fmt::format("SELECT {} FROM totals WHERE table_name = '{}'", column, table);
  };
  const auto select_unmatched = [](std::string_view result, std::string_view condition) {
    return fmt::format("SELECT {} FROM {} WHERE (session_id, sequence_number) {}", result, kUnmatchedUses, condition);
  };
  const std::vector<std::pair<uint64_t*, std::string>> queries = {
      {&report.consumed_bundle_count, select_total("id_count", "bundle_uses")},
      {&report.reused_bundle_count, select_total("repeated_id_count", "bundle_uses")},
      {&report.opened_weight_mask_count, select_total("id_count", "mask_uses")},
      {&report.reused_weight_mask_count, select_total("repeated_id_count", "mask_uses")},
      {&report.refused_reuse_count, "SELECT count(*) FROM refusals"},
      {&report.repeated_seed_count, select_total("repeated_id_count", "seed_uses")},
      {&report.unmatched_record_count, select_unmatched("count(*)", "NOT IN lost_records")},
      {&report.lost_record_count, select_unmatched("count(*)", "IN lost_records")},
      {&report.newly_lost_record_count, select_unmatched("count(*)", "IN due_records")},
      {&report.skipped_record_count, fmt::format("SELECT count(*) FROM {} CROSS JOIN sessions USING (session_id) "
                                                 "WHERE sequence_number <= last_matched_number",
                                                 kUnmatchedUses)},
      {&report.unmatched_session_count, "SELECT count(*) FROM sessions WHERE last_matched_number < 0"},
      {&report.missing_record_count, "SELECT coalesce(sum(max(last_number + 1 - record_count, 0)), 0) FROM sessions"}};
  for (const auto& [count, query] : queries) {
    TWINFER_ASSIGN_OR_RETURN(*count, index.query_integer(query));
  }
  TWINFER_RETURN_IF_ERROR(index.run_statement(select_unmatched("DISTINCT lower(hex(session_id))", "IN lost_records"),
                                              {}, [&](const SqliteDatabase::Row& row) {
                                                report.lost_session_ids.emplace_back(row.get_bytes(0));
                                                return Status();
                                              }));
  return report;
}

}  // namespace

Result<AuditReport> update_audit_index(const std::filesystem::path& path, SqliteDatabase& merged,
                                       const ExportPeriods& export_periods) {
  TWINFER_ASSIGN_OR_RETURN(SqliteDatabase index, open_index(path));
  TWINFER_RETURN_IF_ERROR(index.run_transaction([&]() -> Status {
    TWINFER_RETURN_IF_ERROR(select_due_records(index, export_periods));
    for (const UseTable& table : kUseTables) {
      TWINFER_RETURN_IF_ERROR(copy_uses(table, merged, index));
    }
    return add_lost_records(index);
  }));
  return read_totals(index);
}

}  // namespace twinfer::ledger
