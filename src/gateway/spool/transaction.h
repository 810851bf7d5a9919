// What one operation on the spool may use. See SpoolDatabase for its locks.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "gateway/core/request.h"
#include "gateway/spool/spool_key.h"
#include "spool.pb.h"
#include "storage/sql_connection.h"

namespace twinfer::gateway {

class TombstoneStore;
using storage::SqlRow;
using storage::SqlRows;

inline constexpr Duration kLeaseDuration = std::chrono::seconds(6);

inline uint64_t to_microseconds(Duration duration) { return duration / std::chrono::microseconds(1); }

// The right to write the row `id` of `table`, while that row has `token`. From the row's `due_us`, another gateway may
// claim it. A transaction starts with any renewal that is overdue, so a gateway never sees its own lease as expired.
struct LeaseGrant {
  const char* table = nullptr;
  std::string id;
  uint64_t token = 0;
  uint64_t grant_time_us = 0;
};
// Transaction::renew_leases() extends a lease for as long as a copy exists.
using Lease = std::shared_ptr<const LeaseGrant>;

// The leases of one process.
struct LeaseTable {
  std::mutex mutex;
  std::vector<std::weak_ptr<const LeaseGrant>> leases;
  std::atomic<uint64_t> renewal_deadline_us = 0;
  std::atomic<bool> is_dispatcher_stalled = false;  // The leases of pending requests then expire.
};

// The fields of wire::SpoolState that a concurrent transaction may change, or the amounts that it adds to them.
struct Counters {
  int64_t event_count = 0;
  int64_t exclusion_count = 0;
  int64_t used_bytes = 0;
  int64_t work_bytes = 0;
  int64_t undelivered_count = 0;
  int64_t refused_count = 0;
  int64_t held_count = 0;

  bool operator==(const Counters&) const = default;
};

// After a failed statement, queries return no rows and the operation's result is discarded.
class Transaction {
 public:
  // The references outlive it.
  Transaction(std::unique_ptr<storage::SqlConnection> connection, const SpoolKey& key, LeaseTable& leases,
              TombstoneStore& tombstones)
      : connection_(std::move(connection)), key_(key), leases_(leases), tombstones_(tombstones) {}

  SqlRows query_rows(const std::string& sql, storage::SqlParameters parameters = {}) {
    return connection_->query_rows(sql, parameters);
  }
  // The first column of each row.
  std::vector<std::string> query_ids(const std::string& sql, storage::SqlParameters parameters = {});
  // Queries that are sent together cost one round trip. `rows` is filled by receive_rows(), and must live until then.
  void send_query(SqlRows& rows, const std::string& sql, storage::SqlParameters parameters = {}) {
    connection_->send_statement(sql, parameters, &rows);
  }
  void receive_rows() { connection_->receive_rows(); }
  // The same, and returns the first column of each row of `results`.
  std::vector<std::string> receive_ids(const std::vector<SqlRows>& results);
  void execute_statement(const std::string& sql, storage::SqlParameters parameters = {});
  storage::SqlConnection& get_connection() { return *connection_; }

  bool is_exclusive() const { return mode_ == storage::TransactionMode::kExclusive; }
  // A condition that locks the request in `id_column`, and is false if another transaction has locked it.
  std::string get_claim_condition(std::string_view id_column) const;

  const SpoolKey& get_key() const { return key_; }
  TombstoneStore& get_tombstones() { return tombstones_; }
  // Its counters include every transaction that had committed at this one's start, and this one.
  const wire::SpoolState& get_state() const { return state_; }
  // Requires is_exclusive().
  wire::SpoolState& get_mutable_state();
  void add_counters(const Counters& changes);
  // Above the number of every event that had committed at this transaction's start. Concurrent ones may share it.
  uint64_t allocate_event_number();
  uint64_t get_clock_us() const { return state_.clock_us(); }
  // No other transaction will commit with a lower clock.
  uint64_t get_stable_clock_us() const { return is_exclusive() ? get_clock_us() : stored_clock_us_; }

  // The caller stores its token, and get_lease_end_us() as the due time.
  Lease create_lease(const char* table, const std::string& id);
  uint64_t get_lease_end_us() const { return get_clock_us() + to_microseconds(kLeaseDuration); }
  // For the values of the lease's row.
  bool is_lease_valid(const Lease& lease, uint64_t token, uint64_t due_us) const {
    return token == lease->token && due_us > get_clock_us();
  }
  // Requires is_exclusive(). Also stores the clock, so call it about once a second.
  void renew_leases();

  void store_version(const std::shared_ptr<const model::ModelVersion>& version);
  // Null if the description is absent or damaged.
  std::shared_ptr<const model::ModelVersion> read_version(const std::string& id);
  std::set<std::string> list_model_names();

 private:
  friend class SpoolDatabase;

  // Reads the state and adds the concurrent transactions' changes. kDataLoss without the spool's row, and
  // kFailedPrecondition for another format or key. False if the state is damaged.
  Result<bool> read_state(bool is_migrated = true);
  // Returns the time since the stored clock, before any limit.
  int64_t advance_clock();
  // Stores the state, or the counters' changes of a concurrent transaction.
  void store_state();
  bool is_renewal_overdue() const;

  const std::unique_ptr<storage::SqlConnection> connection_;
  const SpoolKey& key_;
  LeaseTable& leases_;
  TombstoneStore& tombstones_;
  storage::TransactionMode mode_ = storage::TransactionMode::kExclusive;
  wire::SpoolState state_;
  uint64_t stored_format_version_ = 0;  // As of read_state().
  uint64_t revision_ = 0;               // Of the row of the table `spool`.
  uint64_t stored_clock_us_ = 0;
  Counters changes_;
  bool has_writes_ = false;
  // Versions that the database is known to hold. Cleared after a failed transaction, and on another timeline.
  std::map<std::string, std::shared_ptr<const model::ModelVersion>> versions_;
};

}  // namespace twinfer::gateway
