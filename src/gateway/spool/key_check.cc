#include "gateway/spool/key_check.h"

#include <absl/strings/str_replace.h>

namespace twinfer::gateway {
namespace {

constexpr const char* kKeyCheckQuery = "SELECT * FROM spool";
constexpr int kKeyCheckColumn = 1;  // Its name depends on the format.

// Empty if it cannot be read.
std::string read_key_check(const SpoolOptions& options) {
  std::string key_check;
  if (options.database_url.empty()) {
    // `immutable` ignores a running gateway's lock and its write-ahead log. No commit changes this column.
    const std::string path = std::filesystem::absolute(options.data_directory / kSpoolFileName).string();
    auto database = storage::SqliteDatabase::open_file(
        fmt::format("file:{}?immutable=1", absl::StrReplaceAll(path, {{"%", "%25"}, {"?", "%3F"}, {"#", "%23"}})),
        SQLITE_OPEN_READONLY | SQLITE_OPEN_URI);
    const auto read_row = [&](const storage::SqliteDatabase::Row& row) {
      key_check = row.get_bytes(kKeyCheckColumn);
      return Status();
    };
    std::ignore = database.is_ok() ? database->run_statement(kKeyCheckQuery, {}, read_row) : Status();
  } else if (const auto connection = open_spool_connection(options); connection.is_ok()) {
    std::ignore = (*connection)->run_transaction({storage::TransactionMode::kSnapshot}, [&] {
      for (const storage::SqlRow& row : (*connection)->query_rows(kKeyCheckQuery)) {
        key_check = row.at(kKeyCheckColumn).bytes;
      }
    });
  }
  return key_check;
}

}  // namespace

Status check_spool_key(const SpoolOptions& options) {
  const std::string key_check = read_key_check(options);
  if (key_check.empty()) {
    return {};
  }
  TWINFER_ASSIGN_OR_RETURN(const SpoolKey key, SpoolKey::load_file(get_key_path(options)));
  return key_check == compute_key_check(key) ? Status() : Error{ErrorCode::kFailedPrecondition, kWrongKeyMessage};
}

}  // namespace twinfer::gateway
