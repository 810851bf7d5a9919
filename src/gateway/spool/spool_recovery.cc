#include "gateway/spool/spool_recovery.h"

#include "base/file.h"
#include "storage/sqlite_salvage.h"

namespace twinfer::gateway {
namespace {

namespace fs = std::filesystem;

constexpr size_t kInsertionBatchSize = 256;

struct SalvagedRequest {
  RequestContents contents;
  uint64_t number = 0;  // 0 if no record is intact.
  bool has_no_report = false;

  // Never decreases during a request's life, so it tells the current copy of a row from an outdated one.
  auto get_progress() const {
    const wire::SpooledRequest& stored = contents.stored;
    return std::tuple(number != 0, RequestState(stored.state()) != RequestState::kPending, has_no_report,
                      stored.refused_correction_number(), stored.ByteSizeLong());
  }
};

struct SalvagedSpool {
  bool has_state = false;
  std::map<std::string, SalvagedRequest> requests;
  std::map<std::string, std::shared_ptr<const model::ModelVersion>> versions;
  SqlRows documents;
};

void add_request_row(const SqlRow& row, const std::string& serialized, SalvagedRequest& request) {
  SalvagedRequest copy = {.number = std::max<uint64_t>(row[1].integer, 1)};
  wire::SpooledRequest& stored = copy.contents.stored;
  if (!stored.ParseFromString(serialized)) {
    return;
  }
  copy.has_no_report = row[7].integer != 0 || stored.is_withdrawn() || !stored.superseding_id().empty();
  if (copy.get_progress() > request.get_progress()) {
    request.contents.stored = std::move(stored);
    request.number = copy.number;
    request.has_no_report = copy.has_no_report;
  }
}

// The column count narrows down a row's table, and the encrypted value proves it. See spool_format.cc.
void add_row(const SpoolKey& key, SqlRow row, SalvagedSpool& spool) {
  const std::string id = row[0].bytes;
  const auto open_column = [&](std::string_view table, size_t column_count, size_t index) {
    return row.size() == column_count ? key.open_value(table, id, row[index].bytes) : std::nullopt;
  };
  if (const auto record = open_column("requests", 10, 8)) {
    add_request_row(row, *record, spool.requests[id]);
  } else if (auto input = open_column("inputs", 2, 1)) {
    spool.requests[id].contents.encoded_input = *std::move(input);
  } else if (auto preview = open_column("previews", 2, 1)) {
    spool.requests[id].contents.preview = *std::move(preview);
  } else if (auto context = open_column("reports", 8, 6)) {
    RequestContents& contents = spool.requests[id].contents;
    contents.delivery_context = *std::move(context);
    contents.hold_cause = std::max(contents.hold_cause.value_or(HoldCause::kRestoredSpool), HoldCause(row[7].integer));
  } else if (const auto version_id = ModelVersionId::parse_bytes(id); row.size() == 2 && version_id.is_ok()) {
    if (const auto version = model::parse_version_for_client(row[1].bytes, *version_id); version.is_ok()) {
      spool.versions[id] = *version;
    }
  } else if (row.size() == 3 && key.open_value("documents", id + row[1].bytes, row[2].bytes)) {
    spool.documents.push_back(std::move(row));
  } else if (row.size() == 3 && open_spool_state(key, row[2].bytes)) {
    spool.has_state = true;
  }
}

// Returns the name of the request's first lost part, or null. Afterwards `request.contents` can be inserted.
const char* complete_request(const SalvagedSpool& spool, SalvagedRequest& request) {
  RequestContents& contents = request.contents;
  wire::SpooledRequest& stored = contents.stored;
  if (request.number == 0) {
    return "record";
  }
  stored.clear_refused_correction_number();
  if (request.has_no_report) {
    contents.delivery_context.clear();
    contents.hold_cause.reset();
  }
  const bool is_pending = RequestState(stored.state()) == RequestState::kPending;
  const bool expects_report = !request.has_no_report && (!is_pending || !stored.instance_digest().empty());
  const bool lacks_report = expects_report && contents.delivery_context.empty();
  stored.set_is_withdrawn(stored.is_withdrawn() || lacks_report);  // A resend then gets a report.
  const auto version = spool.versions.find(stored.version_id());
  if (version == spool.versions.end()) {
    return "model version";
  }
  contents.version = version->second;
  if (is_pending && contents.encoded_input.empty()) {
    return "input";
  }
  return lacks_report ? "report" : nullptr;
}

Status write_spool(SalvagedSpool& spool, const SpoolOptions& options, RecoverySummary& summary) {
  std::vector<const SalvagedRequest*> requests;
  for (auto& [id, request] : spool.requests) {
    RequestContents& contents = request.contents;
    contents.id = id;
    if (const char* lost_part = complete_request(spool, request)) {
      TWINFER_ASSIGN_OR_RETURN(const RequestId request_id, RequestId::parse_bytes(id));
      summary.incomplete_requests.push_back({request_id, lost_part, contents.delivery_context});
    }
    if (request.number != 0) {
      requests.push_back(&request);
      summary.recovered.count_request(contents);
    }
  }
  std::ranges::sort(requests, {}, &SalvagedRequest::number);
  TWINFER_ASSIGN_OR_RETURN(const std::shared_ptr<Spool> target, Spool::open_spool(options));
  SpoolDatabase& database = target->get_database();
  for (size_t start = 0; start < requests.size(); start += kInsertionBatchSize) {
    TWINFER_RETURN_IF_ERROR(database.run_write([&](Transaction& transaction) {
      for (size_t index = start; index < std::min(start + kInsertionBatchSize, requests.size()); ++index) {
        insert_request(transaction, requests[index]->contents, 0);
      }
      return Status();
    }));
  }
  TWINFER_RETURN_IF_ERROR(database.run_write([&](Transaction& transaction) {
    for (const SqlRow& row : spool.documents) {
      transaction.execute_statement("INSERT INTO documents VALUES (?1, ?2, ?3) ON CONFLICT (kind, name) DO NOTHING",
                                    {row[0].bytes, row[1].bytes, row[2].bytes});
    }
    return Status();
  }));
  return database.erase_deleted_rows();
}

// Excludes gateways, and moves the write-ahead log's commits into the file. Neither step reads a table.
Result<storage::SqliteDatabase> lock_damaged_file(const fs::path& path) {
  TWINFER_ASSIGN_OR_RETURN(auto database, storage::SqliteDatabase::open_file(path, SQLITE_OPEN_READWRITE));
  const Status status = database.run_script("PRAGMA locking_mode = EXCLUSIVE; PRAGMA user_version");
  if (!status.is_ok() && status.get_error().code != ErrorCode::kDataLoss) {
    return status.get_error();
  }
  const Status checkpoint_status = database.truncate_log();
  if (std::error_code error; fs::file_size(path.string() + "-wal", error) > 0 && !error) {
    return make_error(
        ErrorCode::kIoFailure, "cannot apply the write-ahead log: {}",
        checkpoint_status.is_ok() ? "SQLite has left it unchanged" : checkpoint_status.get_error().message);
  }
  return database;
}

Result<RecoverySummary> replace_spool_file(const SpoolOptions& options, const fs::path& path) {
  const fs::path work_directory = options.data_directory / "recovery";
  const fs::path key_file = options.key_file.empty() ? options.data_directory / kDefaultKeyFileName : options.key_file;
  TWINFER_ASSIGN_OR_RETURN(const SpoolKey key, SpoolKey::load_file(key_file));
  // Closing any descriptor of a file releases the process's locks on it. So the file is locked again after reading it.
  TWINFER_RETURN_IF_ERROR(lock_damaged_file(path));
  std::error_code error;
  const auto write_time = fs::last_write_time(path, error);
  SalvagedSpool spool;
  {
    TWINFER_ASSIGN_OR_RETURN(const std::string file_contents, read_file(path, SIZE_MAX));
    storage::salvage_rows(file_contents, kSpoolPageBytes, [&](SqlRow row) { add_row(key, std::move(row), spool); });
  }
  TWINFER_ASSIGN_OR_RETURN(const storage::SqliteDatabase lock, lock_damaged_file(path));
  if (fs::last_write_time(path, error) != write_time) {
    return Error{ErrorCode::kFailedPrecondition, "another process has written it; stop the gateway"};
  }
  if (!spool.has_state && spool.requests.empty()) {
    return make_error(ErrorCode::kDataLoss, "no row of format {} is intact under the key {}", kSpoolFormatVersion,
                      key_file.string());
  }
  RecoverySummary summary = {
      .damaged_file = fmt::format("{}.damaged-{}", path.string(), get_wall_time().time_since_epoch().count())};
  fs::remove_all(work_directory, error);
  TWINFER_RETURN_IF_ERROR(write_spool(
      spool, {.data_directory = work_directory, .key_file = key_file, .sqlite_clock = options.sqlite_clock}, summary));
  // `path` never lacks a file, since a gateway would create an empty spool there.
  fs::create_hard_link(path, summary.damaged_file, error);
  if (!error) {
    fs::rename(work_directory / kSpoolFileName, path, error);
  }
  if (error) {
    return make_error(ErrorCode::kIoFailure, "cannot replace it: {}", error.message());
  }
  fs::remove_all(work_directory, error);
  TWINFER_RETURN_IF_ERROR(sync_directory(options.data_directory));
  return summary;
}

}  // namespace

Result<RecoverySummary> recover_spool(const SpoolOptions& options) {
  if (options.data_directory.empty()) {
    return Error{ErrorCode::kFailedPrecondition, "only a SQLite spool can be recovered, and data_directory is not set"};
  }
  const fs::path path = options.data_directory / kSpoolFileName;
  Result<RecoverySummary> summary = replace_spool_file(get_sqlite_options(options), path);
  return summary.is_ok() ? summary : add_context(summary.get_error(), "spool " + path.string());
}

}  // namespace twinfer::gateway
