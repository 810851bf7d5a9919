#include "gateway/spool/spool_format.h"

#include "base/file.h"
#include "gateway/core/request.h"
#include "storage/postgres_connection.h"
#include "storage/sqlite_format.h"
#include "storage/sqlite_log.h"

namespace twinfer::gateway {
namespace {

// Times are those of the spool's clock. Every query in steady operation reads a bounded range of one of these indexes.
constexpr const char* kFormat2Schema[] = {
    "CREATE TABLE spool (format_version BIGINT NOT NULL, key_check BYTEA, state BYTEA)",
    "CREATE TABLE versions (id BYTEA PRIMARY KEY, description BYTEA NOT NULL)",

    "CREATE TABLE requests (id BYTEA PRIMARY KEY, number BIGINT NOT NULL, version_id BYTEA, key_digest BYTEA, "
    "instance_digest BYTEA, input_digest BYTEA, end_number BIGINT, retention_start_us BIGINT, record BYTEA NOT NULL, "
    "rendering BIGINT)",
    "CREATE INDEX requests_by_number ON requests (number)",
    "CREATE INDEX requests_by_key ON requests (key_digest) WHERE key_digest IS NOT NULL",
    "CREATE INDEX requests_by_instance ON requests (instance_digest, version_id, rendering) "
    "WHERE instance_digest IS NOT NULL",
    "CREATE INDEX requests_by_input ON requests (input_digest) WHERE input_digest IS NOT NULL",
    "CREATE INDEX requests_by_end ON requests (end_number)",
    "CREATE INDEX requests_by_retention ON requests (retention_start_us) WHERE retention_start_us IS NOT NULL",

    "CREATE TABLE pending (request_id BYTEA PRIMARY KEY, number BIGINT NOT NULL, priority BIGINT NOT NULL, "
    "version_id BYTEA NOT NULL, sender BYTEA NOT NULL, byte_count BIGINT NOT NULL, deadline_us BIGINT NOT NULL, "
    "lease_token BIGINT NOT NULL, due_us BIGINT NOT NULL)",
    "CREATE INDEX pending_by_queue ON pending (priority, version_id, sender, number)",
    "CREATE INDEX pending_by_deadline ON pending (deadline_us)",
    "CREATE TABLE queues (priority BIGINT, version_id BYTEA, sender BYTEA, request_count BIGINT NOT NULL, "
    "byte_count BIGINT NOT NULL, PRIMARY KEY (priority, version_id, sender))",
    "CREATE TABLE inputs (request_id BYTEA PRIMARY KEY, input BYTEA NOT NULL)",

    "CREATE TABLE reports (request_id BYTEA PRIMARY KEY, lane BIGINT, lease_token BIGINT NOT NULL, "
    "due_us BIGINT NOT NULL, refusal_count BIGINT NOT NULL, last_error BYTEA, context BYTEA NOT NULL, "
    "hold_cause BIGINT)",
    "CREATE INDEX reports_by_lane ON reports (lane, due_us)",

    "CREATE TABLE documents (kind BYTEA, name BYTEA, contents BYTEA NOT NULL, PRIMARY KEY (kind, name))",
};

constexpr const char* kFormat3Schema[] = {
    "CREATE TABLE identifiers (digest BYTEA, id BYTEA, PRIMARY KEY (digest, id))",
    "CREATE INDEX identifiers_by_id ON identifiers (id)",
    ("CREATE TABLE exclusions (id BYTEA PRIMARY KEY, number BIGINT NOT NULL, time_us BIGINT NOT NULL, "
     "record BYTEA NOT NULL)"),
    "CREATE INDEX exclusions_by_number ON exclusions (number)",
    "CREATE INDEX exclusions_by_time ON exclusions (time_us)",
    "CREATE TABLE previews (request_id BYTEA PRIMARY KEY, preview BYTEA NOT NULL)",
};

// spool_transfer.cc then moves the rows of these tables.
constexpr const char* kUpgradeScript = R"(
  ALTER TABLE versions RENAME TO format1_versions;
  ALTER TABLE requests RENAME TO format1_requests;
  ALTER TABLE inputs RENAME TO format1_inputs;
  ALTER TABLE delivery_contexts RENAME TO format1_contexts;
  DROP TABLE deliveries;
)";

constexpr storage::SqliteFormat kFormat = {"twinfer spool", 0x54575350 /* "TWSP" */, kSpoolFormatVersion,  "",
                                           kUpgradeScript,  /*oldest_version=*/1,    /*checks_pages=*/true};

Result<storage::SqliteDatabase> open_database(const std::filesystem::path& path) {
  using std::filesystem::perms;
  std::error_code error;
  std::filesystem::create_directories(path.parent_path(), error);
  if (!error) {
    std::filesystem::permissions(path.parent_path(), perms::owner_all, error);
  }
  if (error) {
    return make_error(ErrorCode::kIoFailure, "cannot create a private data directory: {}", error.message());
  }
  if (!std::filesystem::exists(path, error)) {  // SQLite gives its log the mode of the main file.
    TWINFER_RETURN_IF_ERROR(write_file_durably(path, "", 0600));
  }
  TWINFER_RETURN_IF_ERROR(storage::check_write_ahead_log(path, kSpoolPageBytes));
  return storage::open_durable_database(
      path, kFormat,
      fmt::format("PRAGMA locking_mode = EXCLUSIVE; PRAGMA secure_delete = ON; PRAGMA temp_store = MEMORY; "
                  "PRAGMA page_size = {}",
                  kSpoolPageBytes));
}

}  // namespace

std::span<const char* const> get_format2_schema() { return kFormat2Schema; }
std::span<const char* const> get_format3_schema() { return kFormat3Schema; }

std::optional<std::string> open_spool_state(const SpoolKey& key, std::string_view sealed) {
  std::optional<std::string> state;
  for (uint64_t version = kSpoolFormatVersion; !state && version >= kOldestEncryptedFormatVersion; --version) {
    state = key.open_value("spool", std::to_string(version), sealed);
  }
  return state;
}

Error add_recovery_hint(Error error) {
  constexpr std::string_view kHint = "; stop the gateway, and run `twinfer spool recover --config FILE`";
  if (error.code == ErrorCode::kDataLoss && !error.message.ends_with(kHint)) {
    error.message += kHint;
  }
  return error;
}

std::filesystem::path get_key_path(const SpoolOptions& options) {
  return options.key_file.empty() ? options.data_directory / kDefaultKeyFileName : options.key_file;
}

bool has_spool_file(const SpoolOptions& options) {
  std::error_code error;
  return !options.data_directory.empty() && std::filesystem::exists(options.data_directory / kSpoolFileName, error);
}

Result<std::unique_ptr<storage::SqlConnection>> open_spool_connection(const SpoolOptions& options) {
  if (!options.database_url.empty()) {
    return storage::create_postgres_connection(options.database_url);
  }
  const std::filesystem::path path = options.data_directory / kSpoolFileName;
  TWINFER_ASSIGN_OR_RETURN(storage::SqliteDatabase database, open_database(path));
  // An interrupted recovery leaves a copy of the rows, which no erasure would reach. A running one locks the file.
  std::error_code error;
  std::filesystem::remove_all(options.data_directory / kRecoveryDirectoryName, error);
  const storage::UnixClock system_clock = [] { return get_wall_time().time_since_epoch(); };
  return storage::create_sqlite_connection(std::move(database), path,
                                           options.sqlite_clock ? options.sqlite_clock : system_clock);
}

}  // namespace twinfer::gateway
