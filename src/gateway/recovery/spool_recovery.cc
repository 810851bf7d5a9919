#include "gateway/recovery/spool_recovery.h"

#include "base/file.h"
#include "gateway/core/input_codec.h"
#include "gateway/rendering/report.h"
#include "gateway/spool/exclusion_table.h"
#include "gateway/spool/format1_conversion.h"
#include "storage/sqlite_log.h"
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
                      stored.last_submission_number(), stored.ByteSizeLong());
  }
};

struct SalvagedSpool {
  std::optional<wire::SpoolState> state;
  bool is_encrypted = false;  // It has a state row, under whichever key.
  std::map<std::string, SalvagedRequest> requests;
  std::map<std::string, std::shared_ptr<const model::ModelVersion>> versions;
  SqlRows documents;
  std::map<uint64_t, wire::Exclusion> exclusions;  // By number.
  std::set<std::string> exclusion_ids;
  // By request id. A value is an input or a delivery context.
  std::map<std::string, SqlRow> format1_rows;
  std::map<std::string, std::vector<std::string>> format1_values;
};

int64_t count_open_deliveries(const wire::SpooledRequest& stored) {
  return std::ranges::count(stored.deliveries(), wire::REPORT_OUTCOME_UNSPECIFIED, &wire::Delivery::outcome);
}

void add_request_row(const SqlRow& row, const std::string& serialized, SalvagedRequest& request) {
  SalvagedRequest copy = {.number = std::max<uint64_t>(row[1].integer, 1)};
  wire::SpooledRequest& stored = copy.contents.stored;
  if (!stored.ParseFromString(serialized)) {
    return;
  }
  // A retraction at one destination withdraws a request whose other reports may be undelivered.
  copy.has_no_report = row[7].integer != 0 || (stored.is_withdrawn() && count_open_deliveries(stored) == 0) ||
                       !stored.superseding_id().empty();
  if (copy.get_progress() > request.get_progress()) {
    request.contents.stored = std::move(stored);
    request.number = copy.number;
    request.has_no_report = copy.has_no_report;
  }
}

bool has_state_columns(const SqlRow& row) {
  constexpr size_t kKeyCheckBytes = 16;
  return (row.size() == 3 || row.size() == 4) && row[0].integer >= kOldestEncryptedFormatVersion &&
         row[1].bytes.size() == kKeyCheckBytes && row[2].bytes.size() > SpoolKey::kSealOverheadBytes &&
         row[0].integer <= UINT8_MAX;
}

// Nothing authenticates a row of format 1, so this trusts it as far as the conversion does.
void add_unencrypted_row(SqlRow row, SalvagedSpool& spool) {
  spool.is_encrypted |= has_state_columns(row);
  // A request's id has the size of a version's.
  if (const auto version_id = ModelVersionId::parse_bytes(row[0].bytes); row.size() == 2 && version_id.is_ok()) {
    if (const auto version = model::parse_version_for_client(row[1].bytes, *version_id); version.is_ok()) {
      spool.versions[row[0].bytes] = *version;
    } else {
      spool.format1_values[row[0].bytes].push_back(std::move(row[1].bytes));
    }
  } else if (row.size() == format1::kInput && RequestId::parse_bytes(row[format1::kId].bytes).is_ok() &&
             ModelVersionId::parse_bytes(row[format1::kVersionId].bytes).is_ok()) {
    SqlRow& copy = spool.format1_rows[row[format1::kId].bytes];
    if (copy.empty() || RequestState(copy[format1::kState].integer) == RequestState::kPending) {
      copy = std::move(row);
    }
  }
}

// Those that a conversion has not reached. They follow the others, in the order of their acceptance.
void add_format1_requests(SalvagedSpool& spool) {
  for (auto& [id, row] : spool.format1_rows) {
    SalvagedRequest& request = spool.requests[id];
    const auto version = spool.versions.find(row[format1::kVersionId].bytes);
    if (request.number != 0 || version == spool.versions.end()) {
      continue;
    }
    row.resize(format1::kContext + 1);
    const RequestRecord record = {.id = *RequestId::parse_bytes(id), .version = version->second};
    for (std::string& value : spool.format1_values[id]) {
      if (decode_input(record, model::view_as_bytes(value)).is_ok()) {
        row[format1::kInput].bytes = std::move(value);
      } else if (decode_delivery_context(value).is_ok()) {
        row[format1::kContext].bytes = std::move(value);
      }
    }
    if (Result<RequestContents> contents = convert_format1_row(row, version->second); contents.is_ok()) {
      contents->hold_cause = HoldCause::kRestoredSpool;
      request = {*std::move(contents), row[format1::kAcceptanceTime].integer, row[format1::kContext].bytes.empty()};
    }
    row.clear();
  }
}

// The column count narrows down a row's table, and the encrypted value proves it. See migrations.cc.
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
  } else if (auto context = open_column("reports", row.size() == 8 ? 8 : 9, 6)) {  // 8 before format 5.
    RequestContents& contents = spool.requests[id].contents;
    contents.delivery_context = *std::move(context);
    contents.hold_cause = std::max(contents.hold_cause.value_or(HoldCause::kRestoredSpool), HoldCause(row[7].integer));
  } else if (const auto excluded = open_column("exclusions", 4, 3)) {
    spool.exclusion_ids.insert(id);
    if (wire::Exclusion copy; copy.ParseFromString(*excluded) &&
                              copy.submission_count() > spool.exclusions[row[1].integer].submission_count()) {
      spool.exclusions[row[1].integer] = std::move(copy);
    }
  } else if (row.size() == 3 && key.open_value("documents", id + row[1].bytes, row[2].bytes)) {
    spool.documents.push_back(std::move(row));
  } else if (const auto serialized =
                 row.size() == 3 || row.size() == 4 ? open_spool_state(key, row[2].bytes) : std::nullopt) {
    if (wire::SpoolState state;
        state.ParseFromString(*serialized) && (!spool.state || state.clock_us() > spool.state->clock_us())) {
      spool.state = std::move(state);
    }
  } else if (row.size() == 10 && is_lost_record(key, id, row[8].bytes)) {
    spool.requests.try_emplace(id);
  } else {
    add_unencrypted_row(std::move(row), spool);
  }
}

// The primary key's index has the ids of lost records. Returns whether all of it can be read.
bool add_indexed_ids(storage::SqliteDatabase& database, SalvagedSpool& spool) {
  const auto add_id = [&](const storage::SqliteDatabase::Row& row) -> Status {
    TWINFER_ASSIGN_OR_RETURN(const RequestId id, RequestId::parse_bytes(row.get_bytes(0)));
    spool.requests.try_emplace(id.to_bytes());
    return {};
  };
  return database.run_statement("SELECT id FROM requests ORDER BY id", {}, add_id).is_ok();
}

// The table and its primary key's index each list every document. Without a readable schema, nothing shows a loss.
bool has_lost_documents(storage::SqliteDatabase& database, const SalvagedSpool& spool) {
  std::set<std::pair<std::string_view, std::string_view>> keys;
  for (const SqlRow& document : spool.documents) {
    keys.emplace(document[0].bytes, document[1].bytes);
  }
  const auto check_document = [&](const storage::SqliteDatabase::Row& row) -> Status {
    return keys.contains({row.get_bytes(0), row.get_bytes(1)}) ? Status()
                                                               : Error{ErrorCode::kDataLoss, "a document is lost"};
  };
  const auto is_complete = [&](const char* query) { return database.run_statement(query, {}, check_document).is_ok(); };
  return is_complete("SELECT kind, name FROM documents LIMIT 0") &&
         !is_complete("SELECT kind, name FROM documents ORDER BY kind, name") &&
         !is_complete("SELECT kind, name FROM documents NOT INDEXED");
}

// Before its conversion, a spool has its rejection notes only in the table `exclusions`.
bool may_have_lost_notes(storage::SqliteDatabase& database, const SalvagedSpool& spool) {
  const auto check_exclusion = [&](const storage::SqliteDatabase::Row& row) -> Status {
    return spool.exclusion_ids.contains(std::string(row.get_bytes(0)))
               ? Status()
               : Error{ErrorCode::kDataLoss, "an exclusion is lost"};
  };
  const auto is_complete = [&](const char* query) {
    return database.run_statement(query, {}, check_exclusion).is_ok();
  };
  return !(spool.state && spool.state->has_converted_tombstones()) &&
         is_complete("SELECT id FROM exclusions LIMIT 0") && !is_complete("SELECT id FROM exclusions ORDER BY id") &&
         !is_complete("SELECT id FROM exclusions NOT INDEXED");
}

// As SpoolState.used_bytes counts them.
int64_t count_used_bytes(const SalvagedRequest& request) {
  const auto get_sealed_size = [](size_t size) { return int64_t(size == 0 ? 0 : size + SpoolKey::kSealOverheadBytes); };
  const RequestContents& contents = request.contents;
  const bool is_pending = RequestState(contents.stored.state()) == RequestState::kPending;
  // Each undelivered report has a copy of the context. A record of format 4 lists no delivery.
  const int64_t context_count = std::max<int64_t>(count_open_deliveries(contents.stored), 1);
  return kRowOverheadBytes + int64_t(contents.stored.ByteSizeLong() + SpoolKey::kSealOverheadBytes) +
         (is_pending ? get_sealed_size(contents.encoded_input.size()) : 0) +
         (request.has_no_report ? 0
                                : context_count * get_sealed_size(contents.delivery_context.size()) +
                                      get_sealed_size(contents.preview.size()));
}

// Adds the ids of lost records. Returns false if more may be lost: the authenticated state counts the bytes of all
// rows.
bool account_for_requests(storage::SqliteDatabase& database, const Watermark& watermark, SalvagedSpool& spool) {
  int64_t missing_bytes = spool.state ? spool.state->used_bytes() : INT64_MAX;
  for (const auto& [id, request] : spool.requests) {
    missing_bytes -= count_used_bytes(request);
  }
  if (!spool.state) {
    return add_indexed_ids(database, spool) && (spool.format1_rows.empty() || !spool.is_encrypted);
  }
  const size_t known_count = spool.requests.size();
  const bool is_explained =
      missing_bytes <= 0 || (add_indexed_ids(database, spool) && spool.requests.size() > known_count);
  const bool lacks_events =
      watermark.spool_id == spool.state->spool_id() && watermark.event_count > spool.state->event_count();
  return is_explained && !lacks_events && !spool.state->has_unlisted_loss() && spool.format1_rows.empty();
}

// Returns the name of the request's first lost part, or null. Afterwards `request.contents` can be inserted.
const char* complete_request(const SalvagedSpool& spool, SalvagedRequest& request) {
  RequestContents& contents = request.contents;
  wire::SpooledRequest& stored = contents.stored;
  if (request.number == 0) {
    return "record";
  }
  stored.clear_last_submission_number();
  if (request.has_no_report) {
    contents.delivery_context.clear();
    contents.hold_cause.reset();
  }
  const bool is_pending = RequestState(stored.state()) == RequestState::kPending;
  // A record has its brightness and lists its deliveries from format 5 on.
  const bool has_destination = stored.has_brightness_bin() ? count_open_deliveries(stored) > 0
                                                           : !is_pending || !stored.instance_digest().empty();
  const bool expects_report = !request.has_no_report && !stored.is_withdrawn() && has_destination;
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
  const wire::SpoolState previous_state = spool.state.value_or(wire::SpoolState());
  // An interrupted move continues by the spool's id and the requests' numbers.
  const auto skip_events = [&](Transaction& transaction, uint64_t event_count) {
    wire::SpoolState& state = transaction.get_mutable_state();
    state.set_event_count(std::max(state.event_count(), std::min(event_count, previous_state.event_count())));
  };
  TWINFER_ASSIGN_OR_RETURN(const std::shared_ptr<Spool> target, Spool::open_spool(options));
  SpoolDatabase& database = target->get_database();
  for (size_t start = 0; start < requests.size(); start += kInsertionBatchSize) {
    TWINFER_RETURN_IF_ERROR(database.run_write([&](Transaction& transaction) {
      for (size_t index = start; index < std::min(start + kInsertionBatchSize, requests.size()); ++index) {
        skip_events(transaction, requests[index]->number - 1);
        insert_request(transaction, requests[index]->contents);
      }
      return Status();
    }));
  }
  TWINFER_RETURN_IF_ERROR(database.run_write([&](Transaction& transaction) {
    skip_events(transaction, previous_state.event_count());
    wire::SpoolState& state = transaction.get_mutable_state();
    state.set_spool_id(spool.state ? previous_state.spool_id() : state.spool_id());
    state.set_commit_count(uint64_t(state.database_time_us()));  // Above that of every copy of the file.
    state.set_is_replay_expected(!spool.state || previous_state.is_replay_expected());
    state.set_move_id(previous_state.move_id());
    *state.mutable_abandoned_move_ids() = previous_state.abandoned_move_ids();
    state.set_has_converted_tombstones(previous_state.has_converted_tombstones() && !summary.lacks_documents);
    state.set_has_unlisted_loss(summary.has_unlisted_loss);
    for (const auto& [id, request] : spool.requests) {
      if (request.number == 0) {
        insert_lost_request(transaction, id);
      }
    }
    for (const auto& [number, exclusion] : spool.exclusions) {
      state.set_exclusion_count(
          std::max(state.exclusion_count(), std::min(number - 1, previous_state.exclusion_count())));
      store_exclusion(transaction, exclusion);
    }
    for (const SqlRow& row : spool.documents) {
      DocumentStore::store_sealed_document(transaction, row);
    }
    return Status();
  }));
  return database.erase_deleted_rows();
}

// Excludes gateways, and reads no table.
Result<storage::SqliteDatabase> lock_damaged_file(const fs::path& path) {
  TWINFER_ASSIGN_OR_RETURN(auto database, storage::SqliteDatabase::open_file(path, SQLITE_OPEN_READWRITE));
  const Status status = database.run_script("PRAGMA locking_mode = EXCLUSIVE; PRAGMA user_version");
  if (!status.is_ok() && status.get_error().code != ErrorCode::kDataLoss) {
    return status.get_error();
  }
  return database;
}

Status salvage_file(const fs::path& path, const fs::path& key_file, bool may_create_key, SalvagedSpool& spool) {
  TWINFER_ASSIGN_OR_RETURN(const std::string file_contents, read_file(path, SIZE_MAX));
  if (std::error_code error; may_create_key && !fs::exists(key_file, error) && !error) {  // Format 1 has no key.
    SalvagedSpool unkeyed;
    storage::salvage_rows(file_contents, kSpoolPageBytes,
                          [&](SqlRow row) { add_unencrypted_row(std::move(row), unkeyed); });
    if (!unkeyed.is_encrypted && !unkeyed.format1_rows.empty()) {
      TWINFER_RETURN_IF_ERROR(SpoolKey::create_file(key_file));
    }
  }
  TWINFER_ASSIGN_OR_RETURN(const SpoolKey key, SpoolKey::load_file(key_file));
  storage::salvage_rows(file_contents, kSpoolPageBytes, [&](SqlRow row) { add_row(key, std::move(row), spool); });
  if (!spool.state && spool.requests.empty() && (spool.is_encrypted || spool.format1_rows.empty())) {
    return make_error(ErrorCode::kDataLoss, "no row of format {} is intact under the key {}", kSpoolFormatVersion,
                      key_file.string());
  }
  return {};
}

Result<RecoverySummary> replace_spool_file(const SpoolOptions& options, const fs::path& path) {
  const fs::path work_directory = options.data_directory / kRecoveryDirectoryName;
  const fs::path key_file = get_key_path(options);
  TWINFER_RETURN_IF_ERROR(storage::apply_write_ahead_log(path, kSpoolPageBytes));
  std::error_code error;
  const auto write_time = fs::last_write_time(path, error);
  SalvagedSpool spool;
  TWINFER_RETURN_IF_ERROR(salvage_file(path, key_file, options.key_file.empty(), spool));
  // Closing any descriptor of a file releases the process's locks on it. So the file is locked after reading it.
  TWINFER_ASSIGN_OR_RETURN(storage::SqliteDatabase damaged_database, lock_damaged_file(path));
  const bool has_log = fs::file_size(path.string() + "-wal", error) > 0 && !error;
  if (has_log || fs::last_write_time(path, error) != write_time) {
    return Error{ErrorCode::kFailedPrecondition, "another process has written it; stop the gateway"};
  }
  const bool is_complete = account_for_requests(damaged_database, load_watermark(options.data_directory), spool);
  add_format1_requests(spool);
  const bool lacks_documents = has_lost_documents(damaged_database, spool);
  RecoverySummary summary = {
      .has_unlisted_loss = !is_complete || lacks_documents || may_have_lost_notes(damaged_database, spool),
      .lacks_documents = lacks_documents,
      .damaged_file = fmt::format("{}.damaged-{}", path.string(), get_wall_time().time_since_epoch().count())};
  fs::remove_all(work_directory, error);
  TWINFER_RETURN_IF_ERROR(write_spool(spool,
                                      {.data_directory = work_directory,
                                       .key_file = key_file,
                                       .clock = options.clock,
                                       .gateway_name = options.gateway_name},
                                      summary));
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
