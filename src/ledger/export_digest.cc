#include "ledger/export_digest.h"

#include "ledger/use_tables.h"
#include "model/digest.h"

namespace twinfer::ledger {
namespace {

constexpr uint64_t kFirstVersionWithSummary = 5;

// Each step hashes the previous digest and one row, so the memory is constant.
Result<model::Digest> compute_export_digest(storage::SqliteDatabase& database, std::string_view schema_name,
                                            uint64_t format_version, const ExportPeriod& period) {
  model::Digest digest = model::compute_digest(
      {model::view_as_bytes(fmt::format("{} {} {}", format_version, period.first_time_us, period.last_time_us))});
  for (const UseTable& table : kUseTables) {
    std::string text;
    TWINFER_RETURN_IF_ERROR(database.run_statement(
        fmt::format("SELECT {0} FROM {1}.{2} ORDER BY {0}", table.columns, schema_name, table.name), {},
        [&](const storage::SqliteDatabase::Row& row) {
          text = table.name;
          for (int column = 0; column < row.get_column_count(); ++column) {
            const char type = row.is_integer(column) ? 'i' : 'b';
            const std::string_view value = row.get_bytes(column);
            fmt::format_to(std::back_inserter(text), " {}{}:{}", type, value.size(), value);
          }
          digest = model::compute_digest({digest, model::view_as_bytes(text)});
          return Status();
        }));
  }
  return digest;
}

}  // namespace

Status write_export_summary(storage::SqliteDatabase& database, uint64_t format_version, const ExportPeriod& period) {
  TWINFER_ASSIGN_OR_RETURN(const model::Digest digest, compute_export_digest(database, "temp", format_version, period));
  TWINFER_RETURN_IF_ERROR(database.run_script("CREATE TEMP TABLE summary (first_time_us, last_time_us, digest)"));
  return database.run_statement("INSERT INTO temp.summary VALUES (?, ?, ?)",
                                {period.first_time_us, period.last_time_us, Bytes(digest)});
}

Result<ExportPeriod> verify_export_summary(storage::SqliteDatabase& database, uint64_t format_version) {
  // The version may be the damaged part.
  TWINFER_ASSIGN_OR_RETURN(const uint64_t table_count,
                           database.query_integer("SELECT count(*) FROM ledger.sqlite_schema WHERE name = 'summary'"));
  if (table_count == 0 && format_version < kFirstVersionWithSummary) {
    return ExportPeriod();
  }
  ExportPeriod period;
  TWINFER_ASSIGN_OR_RETURN(period.first_time_us, database.query_integer("SELECT first_time_us FROM ledger.summary"));
  TWINFER_ASSIGN_OR_RETURN(period.last_time_us, database.query_integer("SELECT last_time_us FROM ledger.summary"));
  TWINFER_ASSIGN_OR_RETURN(const model::Digest digest,
                           compute_export_digest(database, "ledger", format_version, period));
  TWINFER_ASSIGN_OR_RETURN(
      const uint64_t match_count,
      database.query_integer("SELECT count(*) FROM ledger.summary WHERE digest = ?", {Bytes(digest)}));
  if (match_count != 1) {
    return Error{ErrorCode::kDataLoss, "its rows differ from its digest, so it is damaged or edited; copy it again"};
  }
  return period;
}

}  // namespace twinfer::ledger
