#include "ledger/sqlite_ledger.h"

#include <spdlog/spdlog.h>

#include <map>
#include <optional>

#include "storage/sqlite_format.h"

namespace twinfer::ledger {
namespace {

using storage::SqliteDatabase;
using storage::SqliteFormat;

constexpr std::string_view kSessionSchema =
    "CREATE TABLE sessions (session_id BLOB PRIMARY KEY, record_count INTEGER NOT NULL) STRICT, WITHOUT ROWID;";

// The unique indices enforce single use. `kind` is a RecordKind.
constexpr std::string_view kVersion1Schema = R"(
  CREATE TABLE records (
    session_id BLOB, sequence_number INTEGER, kind INTEGER NOT NULL, version_id BLOB NOT NULL,
    weight_mask_id BLOB NOT NULL, PRIMARY KEY (session_id, sequence_number)) STRICT, WITHOUT ROWID;
  CREATE UNIQUE INDEX opened_weight_masks ON records (weight_mask_id) WHERE kind = 1;
  CREATE TABLE consumed_bundles (
    session_id BLOB, sequence_number INTEGER, bundle_index INTEGER, attempt_id BLOB NOT NULL,
    bundle_id BLOB NOT NULL UNIQUE, PRIMARY KEY (session_id, sequence_number, bundle_index)) STRICT, WITHOUT ROWID;
  CREATE TABLE refused_reuses (
    session_id BLOB, sequence_number INTEGER, reused_id BLOB,
    PRIMARY KEY (session_id, sequence_number, reused_id)) STRICT, WITHOUT ROWID;
)";

// It has no index, so that an append writes one page. Only the audit compares its rows.
constexpr std::string_view kSeedSchema = R"(
  CREATE TABLE seed_uses (
    use_index INTEGER PRIMARY KEY, session_id BLOB NOT NULL, party INTEGER NOT NULL, fingerprint BLOB NOT NULL) STRICT;
)";

constexpr SqliteFormat kFormat = {"twinfer ledger", 0x54574c47 /* "TWLG" */, kLedgerFormatVersion, {}, kSeedSchema};

// Bundle ids are random, so a large append changes most pages of their index. With a cache that holds those, it writes
// each page once.
constexpr size_t kLargeAppendRecordCount = 1024;
constexpr const char* kLargeCachePragma = "PRAGMA cache_size = -65536";
constexpr const char* kDefaultCachePragma = "PRAGMA cache_size = -2000";

struct RefusedReuse {
  const LedgerRecord* record = nullptr;
  Bytes reused_id;
};

class SqliteLedger final : public Ledger {
 public:
  SqliteLedger(SqliteDatabase database, const std::filesystem::path& path)
      : database_(std::move(database)), context_(fmt::format("ledger {}", path.string())) {}

  Status append_records(const std::vector<LedgerRecord>& records) override {
    const Status status = commit_records(records);
    return status.is_ok() ? status : add_context(status.get_error(), context_);
  }

  void buffer_seed_uses(const std::vector<SeedUse>& uses) override {
    seed_uses_.insert(seed_uses_.end(), uses.begin(), uses.end());
  }

  Result<std::vector<Watermark>> read_watermarks(std::optional<SessionId> previous_id, size_t max_count) override {
    const SessionId start_id = previous_id.value_or(SessionId());
    std::vector<Watermark> watermarks;
    const Status status = database_.run_statement(
        "SELECT session_id, record_count FROM sessions WHERE session_id >= ?1 AND (session_id > ?1 OR ?2) "
        "ORDER BY session_id LIMIT ?3",
        {start_id.bytes, uint64_t{previous_id ? 0U : 1U}, max_count}, [&](const SqliteDatabase::Row& row) {
          watermarks.push_back({.record_count = row.get_integer(1)});
          return row.read_id(0, watermarks.back().session_id);
        });
    if (!status.is_ok()) {
      return add_context(status.get_error(), context_);
    }
    return watermarks;
  }

  Result<std::vector<LedgerRecord>> read_records(Watermark start, size_t max_record_count) override {
    // SQLite's integers are signed.
    const uint64_t begin = std::min<uint64_t>(start.record_count, INT64_MAX);
    const uint64_t end = begin + std::min<uint64_t>(max_record_count, INT64_MAX - begin);
    std::vector<LedgerRecord> records;
    const auto read_row = [&](const SqliteDatabase::Row& row) -> Status {
      if (records.empty() || records.back().sequence_number != row.get_integer(0)) {
        records.push_back({start.session_id, row.get_integer(0), static_cast<RecordKind>(row.get_integer(1))});
        TWINFER_RETURN_IF_ERROR(row.read_id(2, records.back().version_id));
        TWINFER_RETURN_IF_ERROR(row.read_id(3, records.back().weight_mask_id));
      }
      if (row.is_null(4)) {
        return {};
      }
      ConsumedBundle& bundle = records.back().bundles.emplace_back();
      TWINFER_RETURN_IF_ERROR(row.read_id(4, bundle.attempt_id));
      return row.read_id(5, bundle.bundle_id);
    };
    const Status status = database_.run_statement(
        "SELECT sequence_number, kind, version_id, weight_mask_id, attempt_id, bundle_id "
        "FROM records LEFT JOIN consumed_bundles USING (session_id, sequence_number) "
        "WHERE session_id = ? AND sequence_number >= ? AND sequence_number < ? ORDER BY sequence_number, bundle_index",
        {start.session_id.bytes, begin, end}, read_row);
    if (!status.is_ok()) {
      return add_context(status.get_error(), context_);
    }
    return records;
  }

 private:
  Status commit_records(const std::vector<LedgerRecord>& records) {
    std::optional<RefusedReuse> reuse;
    TWINFER_RETURN_IF_ERROR(
        database_.run_script(records.size() >= kLargeAppendRecordCount ? kLargeCachePragma : kDefaultCachePragma));
    const Status status = database_.run_transaction([&]() -> Status {
      std::map<SessionId, uint64_t> record_counts;
      for (const LedgerRecord& record : records) {
        if (const Status appended = append_record(record, record_counts, reuse); !appended.is_ok()) {
          return add_context(appended.get_error(), fmt::format("record {} of session {}", record.sequence_number,
                                                               record.session_id.to_hex()));
        }
      }
      for (const auto& [session_id, record_count] : record_counts) {
        TWINFER_RETURN_IF_ERROR(
            database_.run_statement("INSERT OR REPLACE INTO sessions VALUES (?, ?)", {session_id.bytes, record_count}));
      }
      for (const SeedUse& use : seed_uses_) {
        TWINFER_RETURN_IF_ERROR(
            database_.run_statement("INSERT INTO seed_uses VALUES (NULL, ?, ?, ?)",
                                    {use.session_id.bytes, get_party_index(use.party), use.fingerprint.bytes}));
      }
      // This write forces a sync even if nothing is new, since an empty call must test the disk.
      return database_.run_script(fmt::format("PRAGMA user_version = {}", kFormat.version));
    });
    if (status.is_ok()) {
      seed_uses_.clear();
    }
    if (reuse.has_value()) {
      const Status stored =
          database_.run_statement("INSERT OR IGNORE INTO refused_reuses VALUES (?, ?, ?)",
                                  {reuse->record->session_id.bytes, reuse->record->sequence_number, reuse->reused_id});
      if (!stored.is_ok()) {
        return make_error(ErrorCode::kFailedPrecondition, "{}; storing the refusal failed: {}",
                          status.get_error().message, stored.get_error().message);
      }
    }
    return status.is_ok() ? database_.check_file_exists() : status;
  }

  // `record_counts` holds the sessions that the transaction has read or extended.
  Status append_record(const LedgerRecord& record, std::map<SessionId, uint64_t>& record_counts,
                       std::optional<RefusedReuse>& reuse) {
    const auto [entry, is_new] = record_counts.try_emplace(record.session_id);
    uint64_t& record_count = entry->second;
    if (is_new) {
      TWINFER_ASSIGN_OR_RETURN(
          record_count,
          database_.query_integer("SELECT record_count FROM sessions WHERE session_id = ?", {record.session_id.bytes}));
    }
    if (record.sequence_number > record_count) {
      return make_error(ErrorCode::kFailedPrecondition, "the next sequence number is {}", record_count);
    }
    if (record.sequence_number == record_count) {
      ++record_count;
      return insert_record(record, reuse);
    }
    TWINFER_ASSIGN_OR_RETURN(const auto stored, read_records({record.session_id, record.sequence_number}, 1));
    if (stored.empty() || stored.front() != record) {
      return make_error(ErrorCode::kFailedPrecondition, "a different record is stored at this sequence number");
    }
    return {};
  }

  Status insert_record(const LedgerRecord& record, std::optional<RefusedReuse>& reuse) {
    const auto check_single_use = [&](const Status& inserted, std::string_view noun, const auto& id) -> Status {
      if (inserted.is_ok() || inserted.get_error().code != ErrorCode::kFailedPrecondition) {
        return inserted;
      }
      reuse = RefusedReuse{&record, id.bytes};
      return make_error(ErrorCode::kFailedPrecondition, "{} {} has already been used", noun, id.to_hex());
    };
    const Bytes session_id = record.session_id.bytes;
    Status inserted = database_.run_statement("INSERT INTO records VALUES (?, ?, ?, ?, ?)",
                                              {session_id, record.sequence_number, static_cast<uint64_t>(record.kind),
                                               record.version_id.bytes, record.weight_mask_id.bytes});
    TWINFER_RETURN_IF_ERROR(check_single_use(inserted, "weight mask", record.weight_mask_id));
    for (uint64_t index = 0; index < record.bundles.size(); ++index) {
      const ConsumedBundle& bundle = record.bundles[index];
      inserted = database_.run_statement(
          "INSERT INTO consumed_bundles VALUES (?, ?, ?, ?, ?)",
          {session_id, record.sequence_number, index, bundle.attempt_id.bytes, bundle.bundle_id.bytes});
      TWINFER_RETURN_IF_ERROR(check_single_use(inserted, "bundle", bundle.bundle_id));
    }
    return {};
  }

  SqliteDatabase database_;
  std::string context_;
  std::vector<SeedUse> seed_uses_;
};

// `sessions` only summarises `records`. A wrong row would fail every handshake, so the table is then built again.
Status repair_sessions(SqliteDatabase& database) {
  // The recursion finds the sessions of `records` with one index lookup each.
  constexpr const char* kCountWrongRows = R"(
    WITH RECURSIVE recorded (id) AS (
      SELECT min(session_id) FROM records
      UNION ALL SELECT (SELECT min(session_id) FROM records WHERE session_id > id) FROM recorded WHERE id IS NOT NULL)
    SELECT count(*) FROM (SELECT id FROM recorded UNION SELECT session_id FROM sessions)
    WHERE (SELECT record_count FROM sessions WHERE session_id = id)
      IS NOT (SELECT max(sequence_number) + 1 FROM records WHERE session_id = id))";
  return database.run_transaction([&]() -> Status {
    TWINFER_ASSIGN_OR_RETURN(const uint64_t wrong_row_count, database.query_integer(kCountWrongRows));
    if (wrong_row_count == 0) {
      return {};
    }
    spdlog::warn("{} rows of the ledger's table of sessions are damaged; rebuilding it", wrong_row_count);
    TWINFER_RETURN_IF_ERROR(
        database.run_script("DROP TABLE sessions;" + std::string(kSessionSchema) +
                            "INSERT INTO sessions SELECT session_id, count(*) FROM records GROUP BY session_id"));
    TWINFER_ASSIGN_OR_RETURN(const uint64_t damaged_session_count, database.query_integer(kCountWrongRows));
    if (damaged_session_count > 0) {
      return make_error(ErrorCode::kDataLoss,
                        "the records of {} sessions are damaged; move ledger.sqlite* away, and the server copies its "
                        "partner's ledger",
                        damaged_session_count);
    }
    return {};
  });
}

Result<SqliteDatabase> open_database(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path.parent_path(), error);
  if (error) {
    return make_error(ErrorCode::kIoFailure, "cannot create the data directory: {}", error.message());
  }
  const std::string schema = fmt::format("{}{}{}", kSessionSchema, kVersion1Schema, kSeedSchema);
  SqliteFormat format = kFormat;
  format.schema = schema;
  format.has_slow_readers = true;  // Exports and audits.
  TWINFER_ASSIGN_OR_RETURN(SqliteDatabase database,
                           storage::open_durable_database(path, format, "PRAGMA journal_size_limit = 8388608"));
  TWINFER_RETURN_IF_ERROR(repair_sessions(database));
  return database;
}

Result<std::unique_ptr<Ledger>> open_ledger_file(const std::filesystem::path& path) {
  Result<SqliteDatabase> database = open_database(path);
  if (!database.is_ok()) {
    return add_context(database.get_error(), fmt::format("ledger {}", path.string()));
  }
  std::unique_ptr<Ledger> ledger = std::make_unique<SqliteLedger>(*std::move(database), path);
  // Tests the disk, and takes the extra sync of a new log's header out of the first batch.
  TWINFER_RETURN_IF_ERROR(ledger->append_records({}));
  return ledger;
}

}  // namespace

std::filesystem::path get_ledger_path(const std::filesystem::path& data_directory) {
  return data_directory / "ledger.sqlite";
}

Result<std::unique_ptr<Ledger>> open_sqlite_ledger(const std::filesystem::path& data_directory) {
  return open_ledger_file(get_ledger_path(data_directory));
}

Result<std::unique_ptr<Ledger>> open_ledger_copy(const std::filesystem::path& data_directory,
                                                 const std::string& server_name) {
  return open_ledger_file(fmt::format("{}.{}.copy", get_ledger_path(data_directory).string(), server_name));
}

bool is_ledger_copy(const std::filesystem::path& path) {
  return path.extension() == ".copy" && path.stem().string().starts_with(get_ledger_path("").string() + ".");
}

std::set<std::string> list_ledger_copies(const std::filesystem::path& data_directory) {
  const size_t prefix_length = get_ledger_path("").string().size() + 1;
  std::set<std::string> names;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(data_directory, error)) {
    if (is_ledger_copy(entry.path())) {
      names.insert(entry.path().stem().string().substr(prefix_length));
    }
  }
  return names;
}

Result<uint64_t> read_ledger_version(SqliteDatabase& database, std::string_view schema_name) {
  return read_format_version(database, schema_name, kFormat);
}

}  // namespace twinfer::ledger
