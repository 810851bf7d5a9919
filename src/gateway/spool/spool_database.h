// Runs the transactions of a spool, on SQLite or PostgreSQL. See journal/shared-spool.md and
// journal/concurrent-spool.md.
//
// | Operation      | PostgreSQL                                                                   | SQLite       |
// |----------------|------------------------------------------------------------------------------|--------------|
// | run_write      | Excludes every other write of all gateways. Only it stores the state's row   | Group commit |
// | run_concurrent | Locks its subjects and the requests that it changes, on a pooled connection  | Group commit |
// | run_read       | Reads a snapshot without a lock, on a pooled connection                      | No commit    |
//
// No operation returns anything that is not yet durable, on the synchronous standby too.
#pragma once

#include <condition_variable>

#include "gateway/spool/spool_format.h"
#include "gateway/spool/transaction.h"
#include "gateway/spool/watermark.h"

namespace twinfer::gateway {

// Thread-safe. Every method that runs an operation blocks on the database.
class SpoolDatabase {
 public:
  // Besides the connection of the exclusive transactions.
  static constexpr size_t kMaxPooledConnectionCount = 8;

  // `options` outlives it. Its `data_directory` holds the watermark, and may be empty.
  SpoolDatabase(std::unique_ptr<storage::SqlConnection> connection, SpoolKey key, const SpoolOptions& options);
  ~SpoolDatabase();

  // Creates the tables or checks their format and key, and rebuilds what can be derived. Precedes all other calls.
  // Holds the reports if the spool is a restored copy. If there is no spool yet, and `creation_permission` is an error,
  // returns that.
  Status initialize_tables(const Status& creation_permission);
  // Treats the spool as a restored copy. `evidence` completes "since" in the log.
  Status declare_restored(std::string_view evidence, bool abandons_move = true);

  // Each returns the Status or Result of `operation(Transaction&)`, which runs at most once, and may run on another
  // caller's thread. Its own error does not undo its writes. Any of them may get an exclusive transaction.
  template <typename Operation>
  auto run_write(const Operation& operation) {
    return run_operation({}, operation);
  }
  // Excludes the concurrent operations that have one of `subjects`, such as a SOP instance UID.
  template <typename Operation>
  auto run_concurrent(const std::vector<std::string>& subjects, const Operation& operation) {
    return run_operation({storage::TransactionMode::kConcurrent, compute_lock_keys(subjects)}, operation);
  }
  template <typename Operation>
  auto run_read(const Operation& operation) {
    return run_operation({storage::TransactionMode::kSnapshot}, operation);
  }

  Status erase_deleted_rows();
  // Also erases their stale copies, while other operations continue.
  Status erase_stale_copies();
  // One short step of that, so that little remains for an erasure. Called by one thread at a time.
  Status continue_erasing_stale_copies() { return erase_next_stale_copies(background_erasure_position_); }

  // The last failure of a write, until the database works again, or an error while a write stalls. Does not block.
  Status get_health() const;
  // Whether the database has reported a damaged page. A SQLite spool then refuses every write. Does not block.
  bool is_damaged() const;
  // After a disk error, small writes may succeed while scans still fail. Only this call ends such a failure.
  // SQLite reports a failed read as damage, so that also ends here, once the whole file has proved intact.
  void check_recovery();
  void set_dispatcher_stalled(bool is_stalled) { leases_.is_dispatcher_stalled = is_stalled; }
  void update_watermark_file();
  Watermark get_watermark() const;
  // These four are as of the last transaction, and do not block.
  uint64_t get_timeline_id() const;
  SpoolPosition get_position() const;
  uint64_t get_stored_clock_us() const;  // A transaction without a write does not store its clock.
  std::string get_report_outage(const std::string& destination) const;
  const SpoolKey& get_key() const { return key_; }
  WallTime get_time() const { return WallTime(options_.clock()); }
  TombstoneStore& get_tombstones() { return *tombstones_; }

 private:
  using Body = std::function<void(Transaction&)>;

  struct Write {
    const Body& body;
    std::optional<Status> status;
  };

  template <typename Operation>
  auto run_operation(const storage::TransactionOptions& options, const Operation& operation)
      -> std::invoke_result_t<Operation, Transaction&> {
    std::invoke_result_t<Operation, Transaction&> result = Error{ErrorCode::kUnavailable, "the operation did not run"};
    TWINFER_RETURN_IF_ERROR(run_body(options, [&](Transaction& transaction) { result = operation(transaction); }));
    return result;
  }

  std::set<uint32_t> compute_lock_keys(const std::vector<std::string>& subjects) const;
  // The connection catches an exception from `body`. Any other would leave the waiting operations blocked.
  Status run_body(const storage::TransactionOptions& options, const Body& body) noexcept;
  // Absent if `body` has not run, and needs an exclusive transaction.
  std::optional<Status> run_on_pooled_connection(const storage::TransactionOptions& options, const Body& body);
  // False if an exclusive transaction must first repair or store something. `watermark` precedes the transaction.
  bool load_pooled_state(Transaction& transaction, const Watermark& watermark);
  void prepare_tables(const Status& creation_permission);
  // Requires `transaction_mutex_`. Returns the status of `call`, during which check_progress() detects a stall.
  Status monitor_call(const std::function<Status()>& call);
  // These two require `mutex_`.
  Status check_progress() const;
  Status wait_unless_stalled(std::unique_lock<std::mutex>& lock, const std::function<bool()>& is_done);
  void verify_damage();
  // Advances `position`, which becomes 0 at the end.
  Status erase_next_stale_copies(uint64_t& position);
  Status read_directly(const Body& body);
  Status commit_in_group(const Body& body);
  Status commit_transaction(const std::function<void()>& body);
  // Requires `mutex_`. Returns `status`, with the remedy if it reports a damaged page.
  Status record_health(Status status);
  // These two require `mutex_`. The first one is for a transaction that has committed.
  void record_position(const Transaction& transaction);
  bool is_in_outage() const;
  // Returns false if the spool's row is missing or has another format or key, which is in `state_status_`.
  bool load_state();

  const SpoolOptions& options_;
  const SpoolKey key_;
  LeaseTable leases_;
  const std::unique_ptr<TombstoneStore> tombstones_;

  mutable std::mutex mutex_;
  std::condition_variable group_committed_;
  std::vector<Write*> queued_writes_;
  bool is_committing_ = false;
  Status health_;
  size_t unavailable_count_ = 0;  // Of consecutive transactions.
  Status damage_;                 // With SQLite, written under both mutexes.
  std::chrono::steady_clock::time_point disk_error_time_;
  std::optional<TimePoint> call_start_time_;  // Of monitor_call().
  uint64_t committed_clock_us_ = 0;
  uint64_t stored_clock_us_ = 0;
  uint64_t timeline_id_ = 0;
  std::map<std::string, std::string> report_outages_;
  std::condition_variable connection_released_;
  std::vector<std::unique_ptr<Transaction>> idle_transactions_;
  size_t pooled_transaction_count_ = 0;  // In progress.

  std::timed_mutex transaction_mutex_;
  Transaction transaction_;
  Status state_status_;
  int64_t idle_time_us_ = 0;  // Between the last write and load_state(), by the database's clock.
  TimePoint next_verification_time_;
  uint64_t background_erasure_position_ = 0;
  Watermark watermark_ = load_watermark(options_.data_directory);  // Guarded by `mutex_`.
  std::mutex watermark_file_mutex_;
  Watermark saved_watermark_ = watermark_;
};

}  // namespace twinfer::gateway
