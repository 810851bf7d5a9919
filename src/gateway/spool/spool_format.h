// Where a spool is, and its options. See docs/reference/formats.md.
#pragma once

#include <filesystem>

#include "base/event_loop.h"
#include "gateway/core/request.h"
#include "gateway/spool/spool_key.h"
#include "storage/sqlite_connection.h"

namespace twinfer::gateway {

constexpr uint64_t kSpoolFormatVersion = 7;
constexpr uint64_t kOldestEncryptedFormatVersion = 2;
constexpr size_t kSpoolPageBytes = 4096;
constexpr const char* kSpoolFileName = "spool.sqlite";
constexpr const char* kDefaultKeyFileName = "spool.key";
constexpr const char* kWatermarkFileName = "spool.watermark";
constexpr const char* kRecoveryDirectoryName = "recovery";
constexpr const char* kMissingSpoolMessage = "it is missing or empty";
constexpr const char* kWrongKeyMessage = "spool_key_file holds another key than the spool's";

// A larger step of the database's clock between two transactions counts as this much. Above kLeaseDuration.
constexpr Duration kMaxClockStep = std::chrono::seconds(10);

struct SpoolOptions {
  std::filesystem::path data_directory;  // May be empty with `database_url`.
  std::string database_url;              // Empty: SQLite in `data_directory`.
  std::filesystem::path key_file;        // Empty, with SQLite only: a file that is created in `data_directory`.
  std::filesystem::path tombstone_file;  // For open_tombstone_file(). Outside `data_directory`.
  bool is_tombstone_file_default = false;
  size_t limit_bytes = size_t{2} << 30;  // Of the inputs and the undelivered reports.
  // Of the records. Holds a week of 200,000 requests a day with three small heat maps, which take 1,790 bytes each.
  size_t result_limit_bytes = size_t{4} << 30;
  size_t running_limit_bytes = size_t{2} << 30;  // Of this gateway's memory, for the requests that it evaluates.
  // How long a result and its idempotency key are kept after the request has ended and its report has left.
  Duration retention = std::chrono::hours(7 * 24);
  // A spool that no gateway has written for longer may be a restored snapshot, so each pair then gets a canary first.
  Duration max_downtime = std::chrono::minutes(10);
  // The time of tombstones and of a SQLite spool. PostgreSQL has its own clock.
  storage::UnixClock clock = [] { return get_wall_time().time_since_epoch(); };
  // Replaces the connection that the other options select, as with one that injects faults. May be null.
  std::function<std::unique_ptr<storage::SqlConnection>(std::unique_ptr<storage::SqlConnection>)> wrap_connection;
  bool must_exist = false;
  std::string gateway_name;
};

// The serialized SpoolState in the table spool of any encrypted format. Absent if it is damaged. Otherwise it sets
// `format_version`, which may be null.
std::optional<std::string> open_spool_state(const SpoolKey& key, std::string_view sealed,
                                            uint64_t* format_version = nullptr);

// The second column of the table spool.
inline std::string compute_key_check(const SpoolKey& key) { return key.compute_keyed_digest("key check"); }

// For an error of a SQLite spool. Changes only one with kDataLoss.
Error add_recovery_hint(Error error);

std::filesystem::path get_key_path(const SpoolOptions& options);
bool has_spool_file(const SpoolOptions& options);

// With SQLite, restricts the data directory to its owner, and fails if another process has the spool open or if a page
// or the write-ahead log is damaged.
Result<std::unique_ptr<storage::SqlConnection>> open_spool_connection(const SpoolOptions& options);

}  // namespace twinfer::gateway
