// A SQLite connection with cached statements and typed parameters.
#pragma once

#include <sqlite3.h>

#include <filesystem>
#include <functional>
#include <initializer_list>
#include <map>
#include <memory>
#include <string>
#include <variant>

#include "base/ids.h"
#include "base/result.h"

namespace twinfer::storage {

// Not thread-safe. A violated constraint is kFailedPrecondition, a damaged file kDataLoss, and other errors kIoFailure.
class SqliteDatabase {
 public:
  using Parameter = std::variant<uint64_t, Bytes, std::string_view>;

  class Row {
   public:
    explicit Row(sqlite3_stmt* statement) : statement_(statement) {}

    uint64_t get_integer(int column) const { return sqlite3_column_int64(statement_, column); }
    int get_column_count() const { return sqlite3_column_count(statement_); }
    bool is_integer(int column) const { return sqlite3_column_type(statement_, column) == SQLITE_INTEGER; }
    bool is_null(int column) const { return sqlite3_column_type(statement_, column) == SQLITE_NULL; }
    // Valid until the next row.
    std::string_view get_bytes(int column) const {
      const auto* data = static_cast<const char*>(sqlite3_column_blob(statement_, column));
      return {data, size_t(sqlite3_column_bytes(statement_, column))};
    }
    template <typename Tag>
    Status read_id(int column, Id<Tag>& id) const {
      TWINFER_ASSIGN_OR_RETURN(id, Id<Tag>::parse_bytes(get_bytes(column)));
      return {};
    }

   private:
    sqlite3_stmt* statement_;
  };

  // `flags` are those of sqlite3_open_v2().
  static Result<SqliteDatabase> open_file(const std::filesystem::path& path, int flags);

  // Runs any number of statements without parameters.
  Status run_script(const std::string& sql);
  // Runs one statement and calls `read_row` for each result.
  Status run_statement(const std::string& sql, std::initializer_list<Parameter> parameters = {},
                       const std::function<Status(const Row&)>& read_row = {}) {
    return run_statement_with(sql, parameters, read_row);
  }
  Status run_statement_with(const std::string& sql, std::span<const Parameter> parameters,
                            const std::function<Status(const Row&)>& read_row);
  // The first column of the last result, or 0 if there is none.
  Result<uint64_t> query_integer(const std::string& sql, std::initializer_list<Parameter> parameters = {});
  // Commits the writes of `body` if it succeeds, and otherwise rolls them back.
  Status run_transaction(const std::function<Status()>& body);
  // Syncs the write-ahead log into the main file and empties it. Waits for readers, such as an audit.
  Status truncate_log();
  // As truncate_log(), but does not wait: beside a reader, it writes and syncs the whole log again in place.
  Status truncate_or_rewrite_log();

  // Reads the whole file. kDataLoss if the structure of a page is damaged.
  Status check_pages(bool checks_indexes = false);
  // Writes the database `schema_name` to the file `path`, synced.
  Status copy_to_file(const std::string& schema_name, const std::filesystem::path& path);
  // Fails if the open file is no longer at its path, in which case later writes would be lost.
  Status check_file_exists();

 private:
  friend class StaleCellEraser;

  SqliteDatabase() = default;
  Error get_last_error() const;

  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_{nullptr, sqlite3_close_v2};
  std::map<std::string, std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>> statements_;
};

}  // namespace twinfer::storage
