#include "storage/sqlite_connection.h"

#include <sys/stat.h>

#include "base/file.h"
#include "storage/stale_cell_eraser.h"

namespace twinfer::storage {
namespace {

constexpr size_t kMinFreeBytes = size_t{4} << 20;
// A deletion first writes zeroed pages to the write-ahead log. At most half of the volume is reserved for that.
constexpr uint64_t kLogReserveBytes = uint64_t{128} << 20;

class SqliteConnection final : public SqlConnection {
 public:
  SqliteConnection(SqliteDatabase database, std::filesystem::path path, UnixClock clock)
      : database_(std::move(database)), path_(std::move(path)), clock_(std::move(clock)) {}

  bool is_shared() const override { return false; }

  Status run_transaction(const TransactionOptions& /*options*/, const Body& body) override {
    return database_.run_transaction([&]() -> Status {
      TWINFER_RETURN_IF_ERROR(run_read(body));
      return database_.check_file_exists();
    });
  }

  Status run_read(const Body& body) override {
    status_ = {};
    const Status body_status = invoke_body(body);
    return status_.is_ok() ? body_status : status_;
  }

  void send_statement(const std::string& sql, SqlParameters parameters, SqlRows* result) override {
    std::vector<SqliteDatabase::Parameter> values;
    for (const SqlParameter& parameter : parameters) {
      std::visit([&](auto value) { values.emplace_back(value); }, parameter.get_value());
    }
    SqlRows rows;
    if (status_.is_ok()) {
      status_ = database_.run_statement_with(sql, values, [&](const SqliteDatabase::Row& row) {
        SqlRow& copy = rows.emplace_back();
        for (int column = 0; column < row.get_column_count(); ++column) {
          copy.push_back(row.is_integer(column) ? SqlValue{.integer = row.get_integer(column)}
                                                : SqlValue{.bytes = std::string(row.get_bytes(column))});
        }
        return Status();
      });
    }
    if (status_.is_ok() && result != nullptr) {
      *result = std::move(rows);
    }
  }

  void receive_rows() override {}

  bool has_table(std::string_view name) override {
    return !query_rows("SELECT 1 FROM sqlite_schema WHERE name = CAST(?1 AS TEXT)", {name}).empty();
  }

  // No copy preserves a file's inode number and change time, and nothing else writes this file.
  std::string read_storage_identity(std::string_view) override {
    const std::filesystem::path anchor = get_sibling_path(kAnchorExtension);
    struct stat attributes {};
    if (stat(anchor.c_str(), &attributes) != 0 && status_.is_ok()) {
      status_ = write_file_durably(anchor, "", kAnchorMode);
      stat(anchor.c_str(), &attributes);
    }
    return fmt::format("{}:{}.{}", attributes.st_ino, attributes.st_ctim.tv_sec, attributes.st_ctim.tv_nsec);
  }

  std::chrono::microseconds read_unix_time() override { return clock_(); }
  bool is_replicated() override { return false; }

  std::optional<uint64_t> read_available_bytes() override {
    std::error_code error;
    const std::filesystem::space_info volume = std::filesystem::space(path_, error);
    if (error || volume.capacity == 0) {
      return std::nullopt;
    }
    const auto read_pragma = [&](const std::string& name) {
      const SqlRows rows = query_rows("PRAGMA " + name);
      return rows.empty() ? 0 : rows[0][0].integer;
    };
    const auto read_file_size = [&](const char* suffix) {
      const uint64_t size = std::filesystem::file_size(path_.string() + suffix, error);
      return error ? 0 : size;
    };
    const uint64_t page_bytes = read_pragma("page_size");
    const uint64_t total_bytes = volume.available + read_file_size("") + read_file_size("-wal");
    const uint64_t required_bytes =
        read_pragma("page_count") * page_bytes + std::min<uint64_t>(kLogReserveBytes, volume.capacity / 2);
    return read_pragma("freelist_count") * page_bytes + total_bytes - std::min(total_bytes, required_bytes);
  }

  Status erase_deleted_rows() override { return eraser_.truncate_log(); }
  Result<uint64_t> erase_stale_copies(uint64_t position) override { return eraser_.zero_pages(position); }

  // A write also detects a quota and a failing device, which the file system's count of free blocks does not.
  Status check_free_space() override {
    const std::filesystem::path probe = get_sibling_path(".probe");
    Status status = write_file_durably(probe, std::string(kMinFreeBytes, 'x'));
    std::error_code ignored;
    std::filesystem::remove(probe, ignored);
    return status;
  }

  Status check_integrity() override { return database_.check_pages(/*checks_indexes=*/true); }

 private:
  std::filesystem::path get_sibling_path(const char* extension) const {
    return std::filesystem::path(path_).replace_extension(extension);
  }

  SqliteDatabase database_;
  StaleCellEraser eraser_{database_};
  const std::filesystem::path path_;
  const UnixClock clock_;
  Status status_;
};

}  // namespace

std::unique_ptr<SqlConnection> create_sqlite_connection(SqliteDatabase database, std::filesystem::path path,
                                                        UnixClock clock) {
  return std::make_unique<SqliteConnection>(std::move(database), std::move(path), std::move(clock));
}

}  // namespace twinfer::storage
