// The transactions, the clock and the leases of a spool, on SQLite or PostgreSQL. See journal/shared-spool.md.
//
// Transactions are serial across all gateways. Operations that arrive during one commit share the next. No operation
// returns anything that is not yet durable, on the synchronous standby too.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <set>

#include "gateway/core/request.h"
#include "gateway/spool/spool_format.h"
#include "gateway/spool/spool_key.h"
#include "gateway/spool/watermark.h"
#include "spool.pb.h"
#include "storage/sql_connection.h"

namespace twinfer::gateway {

class TombstoneStore;

using storage::SqlRow;
using storage::SqlRows;

inline constexpr Duration kLeaseDuration = std::chrono::seconds(6);

inline uint64_t to_microseconds(Duration duration) { return duration / std::chrono::microseconds(1); }

// SpoolState::origin for the stored `state`, which may have it already. The clones of a disk differ in `gateway_name`.
std::string compute_origin(const SpoolKey& key, const wire::SpoolState& state, std::string_view gateway_name);
// Precedes a change of the timeline without evidence of a loss. `commit_count` is that of the present commit. Has no
// effect on a clone, whose original has another `gateway_name` and continues the timeline.
void record_branch_point(wire::SpoolState& state, uint64_t commit_count, std::string_view gateway_name);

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

// What an operation may use. After a failed statement, queries return no rows and the operation's result is discarded.
class Transaction {
 public:
  Transaction(std::unique_ptr<storage::SqlConnection> connection, SpoolKey key)
      : connection_(std::move(connection)), key_(std::move(key)) {}

  SqlRows query_rows(const std::string& sql, storage::SqlParameters parameters = {}) {
    return connection_->query_rows(sql, parameters);
  }
  // Queries that are sent together cost one round trip. `rows` is filled by receive_rows(), and must live until then.
  void send_query(SqlRows& rows, const std::string& sql, storage::SqlParameters parameters = {}) {
    connection_->send_statement(sql, parameters, &rows);
  }
  void receive_rows() { connection_->receive_rows(); }
  // For a write with a RETURNING clause.
  SqlRows update_rows(const std::string& sql, storage::SqlParameters parameters = {});
  void execute_statement(const std::string& sql, storage::SqlParameters parameters = {});

  storage::SqlConnection& get_connection() { return *connection_; }
  const SpoolKey& get_key() const { return key_; }
  // Changes are committed together with any other write.
  wire::SpoolState& get_state() { return state_; }
  uint64_t get_clock_us() const { return state_.clock_us(); }
  uint64_t allocate_event_number();
  void add_used_bytes(int64_t byte_count) { state_.set_used_bytes(state_.used_bytes() + byte_count); }

  Lease acquire_lease(const char* table, const std::string& id);
  // For the values of the lease's row.
  bool is_lease_valid(const Lease& lease, uint64_t token, uint64_t due_us) const {
    return token == lease->token && due_us > get_clock_us();
  }
  // Makes the row available to every gateway from `due_us`.
  void end_lease(const Lease& lease, uint64_t due_us) { update_lease(lease, 0, due_us); }
  // Also stores the clock, so call it about once a second.
  void renew_leases();

  void store_version(const std::shared_ptr<const model::ModelVersion>& version);
  // Null if the description is absent or damaged.
  std::shared_ptr<const model::ModelVersion> read_version(const std::string& id);
  std::set<std::string> list_model_names();

 private:
  friend class SpoolDatabase;

  void update_lease(const Lease& lease, uint64_t token, uint64_t due_us);

  const std::unique_ptr<storage::SqlConnection> connection_;
  const SpoolKey key_;
  wire::SpoolState state_;
  bool has_writes_ = false;
  std::vector<std::weak_ptr<const LeaseGrant>> leases_;
  uint64_t renewal_deadline_us_ = 0;
  // Versions that the database is known to hold. Cleared after a failed transaction.
  std::map<std::string, std::shared_ptr<const model::ModelVersion>> versions_;
};

// Thread-safe. Every method that runs an operation blocks on the database.
class SpoolDatabase {
 public:
  // A larger step of the database's clock between two transactions counts as this much. Above kLeaseDuration.
  static constexpr Duration kMaxClockStep = std::chrono::seconds(10);

  // `data_directory` holds the watermark, and may be empty.
  SpoolDatabase(std::unique_ptr<storage::SqlConnection> connection, SpoolKey key, std::filesystem::path data_directory);
  ~SpoolDatabase();

  // Creates the tables or checks their format and key, and rebuilds what can be derived. Precedes all other calls.
  // Holds the reports if the spool is a restored copy, or if its last write is more than `options.max_downtime` ago.
  // If there is no spool yet, and `creation_permission` is an error, returns that.
  Status initialize_tables(const SpoolOptions& options, const Status& creation_permission);
  // Treats the spool as a restored copy, which abandons its move. `evidence` completes "since" in the log.
  Status declare_restored(std::string_view evidence);
  // Treats the spool as having been a restored copy when it was opened. Later requests are not affected.
  Status declare_restored_before_opening(std::string_view evidence);

  // Return the Status or Result of `operation(Transaction&)`, which may run on another caller's thread. Its own error
  // does not undo its writes.
  template <typename Operation>
  auto run_write(const Operation& operation) {
    return run_operation(operation, /*is_write=*/true);
  }
  template <typename Operation>
  auto run_read(const Operation& operation) {
    return run_operation(operation, /*is_write=*/false);
  }

  Status erase_deleted_rows();
  // Also erases their stale copies. Reads the whole file, while other operations continue.
  Status erase_stale_copies();

  // The last failure of a write, until the database works again, or an error while a write stalls. Does not block.
  Status get_health() const;
  // Whether the database has reported a damaged page. A SQLite spool then refuses every write. Does not block.
  bool is_damaged() const;
  // After a disk error, small writes may succeed while scans still fail. Only this call ends such a failure.
  // SQLite reports a failed read as damage, so that also ends here, once the whole file has proved intact.
  void check_recovery();
  void update_watermark_file();
  Watermark get_watermark() const;
  // The states that initialize_tables() and the last write have committed. Neither call blocks.
  const wire::SpoolState& get_initial_state() const { return initial_state_; }
  wire::SpoolState get_committed_state() const;
  const SpoolKey& get_key() const { return transaction_.key_; }
  SpoolPosition get_position() const;
  TombstoneStore& get_tombstones() { return *tombstones_; }

 private:
  using Body = std::function<void(Transaction&)>;

  struct Write {
    const Body& body;
    std::optional<Status> status;
  };

  template <typename Operation>
  auto run_operation(const Operation& operation, bool is_write) -> std::invoke_result_t<Operation, Transaction&> {
    std::invoke_result_t<Operation, Transaction&> result = Error{ErrorCode::kUnavailable, "the operation did not run"};
    const Body body = [&](Transaction& transaction) { result = operation(transaction); };
    const Status status = is_write || !can_read_directly() ? commit_in_group(body) : read_directly(body);
    if (!status.is_ok()) {
      return add_context(status.get_error(), is_write ? "cannot write to the spool" : "cannot read the spool");
    }
    return result;
  }

  void prepare_tables(const SpoolOptions& options, const Status& creation_permission);
  void create_tables();
  // Requires `transaction_mutex_`. Returns the status of `call`, during which check_progress() detects a stall.
  Status monitor_call(const std::function<Status()>& call);
  // These two require `mutex_`.
  Status check_progress() const;
  Status wait_unless_stalled(std::unique_lock<std::mutex>& lock, const std::function<bool()>& is_done);
  void verify_damage();
  bool can_read_directly() const;
  Status read_directly(const Body& body);
  Status commit_in_group(const Body& body);
  Status commit_transaction(const std::function<void()>& body);
  // Requires both mutexes. Returns `status`, with the remedy if it reports a damaged page.
  Status record_health(Status status);
  // Returns false if the spool's row is missing or has another format or key, which is in `state_status_`.
  // With `origin_name`, sets the state's origin.
  bool load_state(std::optional<std::string_view> origin_name = {});
  void rebuild_state();
  // Both affect the requests up to the event `last_number`. With `has_lost_commits`, later reports are held too.
  void mark_restored(std::string_view evidence, uint64_t last_number = INT64_MAX, bool has_lost_commits = true);
  void hold_all_reports(uint64_t last_number = INT64_MAX);
  void store_state();

  mutable std::mutex mutex_;
  std::condition_variable group_committed_;
  std::vector<Write*> queued_writes_;
  bool is_committing_ = false;
  Status health_;
  size_t unavailable_count_ = 0;  // Of consecutive transactions.
  Status damage_;                 // Written under both mutexes.
  std::chrono::steady_clock::time_point disk_error_time_;
  std::optional<TimePoint> call_start_time_;  // Of monitor_call().
  uint64_t committed_clock_us_ = 0;
  wire::SpoolState committed_state_;
  wire::SpoolState initial_state_;

  std::timed_mutex transaction_mutex_;
  Transaction transaction_;
  Status state_status_;
  int64_t idle_time_us_ = 0;  // Between the last write and load_state(), by the database's clock.
  TimePoint next_verification_time_;
  const std::filesystem::path data_directory_;
  Watermark watermark_ = load_watermark(data_directory_);  // Written under both mutexes.

  std::mutex watermark_file_mutex_;
  Watermark saved_watermark_ = watermark_;

  const std::unique_ptr<TombstoneStore> tombstones_;
};

}  // namespace twinfer::gateway
