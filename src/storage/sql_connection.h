// One interface to SQLite and PostgreSQL, for logic that is written once for both.
//
// Statements use the common subset of the two dialects, the types BIGINT and BYTEA, and the parameters ?1, ?2 and so
// on.
#pragma once

#include <chrono>
#include <functional>
#include <initializer_list>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"

namespace twinfer::storage {

// An integer, or a string of bytes. An empty string is NULL.
class SqlParameter {
 public:
  SqlParameter(uint64_t integer) : value_(integer) {}
  SqlParameter(Bytes bytes) : value_(bytes.empty() ? Bytes() : bytes) {}
  SqlParameter(std::string_view bytes)
      : SqlParameter(Bytes(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size())) {}
  SqlParameter(const std::string& bytes) : SqlParameter(std::string_view(bytes)) {}
  template <size_t kSize>
  SqlParameter(const std::array<uint8_t, kSize>& bytes) : value_(Bytes(bytes)) {}

  const std::variant<uint64_t, Bytes>& get_value() const { return value_; }

 private:
  std::variant<uint64_t, Bytes> value_;
};

// NULL is 0 and the empty string.
struct SqlValue {
  uint64_t integer = 0;
  std::string bytes;
};

using SqlParameters = std::initializer_list<SqlParameter>;
using SqlRow = std::vector<SqlValue>;
using SqlRows = std::vector<SqlRow>;

// Only a shared database distinguishes these.
enum class TransactionMode : uint8_t {
  kExclusive,   // Excludes all other transactions except snapshots, also across processes.
  kConcurrent,  // Excludes the concurrent transactions with a common lock key. Each statement sees all earlier commits.
  kSnapshot     // Takes no lock, sees one state, and writes nothing.
};

struct TransactionOptions {
  TransactionMode mode = TransactionMode::kExclusive;
  std::set<uint32_t> lock_keys;  // With kConcurrent.
};

// Not thread-safe. Statements run only inside the `body` of run_transaction() or run_read(). After an error, the
// remaining statements of `body` do nothing and return no rows, and the call returns that error. An exception from
// `body` is such an error.
class SqlConnection {
 public:
  using Body = std::function<void()>;

  virtual ~SqlConnection() = default;

  // Whether other processes may use the database. A read can then see a commit that is not yet durable, so only a
  // transaction may report what it has read.
  virtual bool is_shared() const = 0;
  // After a failed transaction, the next one tries another of these servers first.
  virtual size_t get_server_count() const { return 1; }

  // Requires is_shared(). Another connection, which follows this one's choice of the server. Thread-safe.
  virtual std::unique_ptr<SqlConnection> create_sibling() const { return nullptr; }

  // Success means that this commit and every one that it has seen are durable. In the mode kExclusive, that needs a
  // write. After an error, the transaction may have committed or not.
  virtual Status run_transaction(const TransactionOptions& options, const Body& body) = 0;
  Status run_transaction(const Body& body) { return run_transaction({}, body); }
  // Requires !is_shared(). Works on a full disk.
  virtual Status run_read(const Body& body) = 0;

  // Does not wait for the database. If `rows` is not null, the next receive_rows() fills it, so it must live until
  // then.
  virtual void send_statement(const std::string& sql, SqlParameters parameters, SqlRows* rows) = 0;
  // Waits for every statement sent so far, in one round trip.
  virtual void receive_rows() = 0;

  void execute_statement(const std::string& sql, SqlParameters parameters = {}) {
    send_statement(sql, parameters, nullptr);
  }
  SqlRows query_rows(const std::string& sql, SqlParameters parameters = {}) {
    SqlRows rows;
    send_statement(sql, parameters, &rows);
    receive_rows();
    return rows;
  }

  // Also finds an index.
  virtual bool has_table(std::string_view name) = 0;
  // Changes when the database that holds the table `name` is restored from a copy of its files or from a dump.
  virtual std::string read_storage_identity(std::string_view name) = 0;
  // The database's clock, read after the transaction has got its locks.
  virtual std::chrono::microseconds read_unix_time() = 0;
  // Whether a standby is known to have the previous commit.
  virtual bool is_replicated() = 0;
  // The bytes that new rows can take while the disk keeps enough space to delete rows. Absent if that is unknown.
  virtual std::optional<uint64_t> read_available_bytes() { return std::nullopt; }

  // Outside a transaction. Removes deleted rows from the files, as far as the database allows.
  virtual Status erase_deleted_rows() { return {}; }
  // Likewise for the copies of rows that the database has moved, which takes a pass over the pages that were written
  // since the last one. One call does a short step from `position`, which starts at 0, and returns the next position,
  // or 0 at the end.
  virtual Result<uint64_t> erase_stale_copies(uint64_t /*position*/) { return 0; }
  // Outside a transaction. Fails if the disk is known to be unable to take a few MiB.
  virtual Status check_free_space() { return {}; }
  // Outside a transaction. Requires !is_shared(). Reads every page again, and compares the indexes with their tables.
  virtual Status check_integrity() { return {}; }

 protected:
  static Status invoke_body(const Body& body) {
    try {
      body();
      return {};
    } catch (const std::exception& exception) {
      return make_error(ErrorCode::kUnavailable, "the transaction is rolled back after an exception: {}",
                        exception.what());
    }
  }
};

}  // namespace twinfer::storage
