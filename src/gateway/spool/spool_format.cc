#include "gateway/spool/spool_format.h"

#include "base/file.h"
#include "storage/postgres_connection.h"
#include "storage/sqlite_format.h"
#include "storage/sqlite_log.h"

namespace twinfer::gateway {
namespace {

// format1_conversion.cc then moves the rows of these tables.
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
  // Only the owner can change the mode, and the top of a volume may belong to root. Every file in it is private.
  if (std::error_code ignored;
      error == std::errc::operation_not_permitted &&
      (std::filesystem::status(path.parent_path(), ignored).permissions() & perms::others_write) == perms::none) {
    error.clear();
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

std::optional<std::string> open_spool_state(const SpoolKey& key, std::string_view sealed, uint64_t* format_version) {
  std::optional<std::string> state;
  for (uint64_t version = kSpoolFormatVersion; !state && version >= kOldestEncryptedFormatVersion; --version) {
    state = key.open_value("spool", std::to_string(version), sealed);
    if (state && format_version != nullptr) {
      *format_version = version;
    }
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
  return storage::create_sqlite_connection(std::move(database), path, options.clock);
}

}  // namespace twinfer::gateway
