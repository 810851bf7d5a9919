#include "gateway/spool/spool_database.h"

#include <spdlog/spdlog.h>

#include <cstring>
#include <thread>

#include "base/random.h"
#include "gateway/spool/document_store.h"
#include "gateway/spool/migrations.h"
#include "gateway/spool/permission_change.h"
#include "gateway/spool/state_repair.h"
#include "gateway/spool/tombstone_store.h"

namespace twinfer::gateway {
namespace {

using namespace std::chrono_literals;

// The state's row is stored at least this often while a gateway works, which bounds the table `counter_changes`.
constexpr Duration kMaxStateAge = 2s;
// A write that takes longer makes the spool unhealthy. Operations that wait behind it fail after some checks.
constexpr Duration kWriteStallTimeout = 5s;
constexpr Duration kStallCheckInterval = 1s;
constexpr size_t kMaxStallCheckCount = 3;
// The verifications of a damaged file are this many times their duration apart, since they delay reads.
constexpr int kVerificationIntervalFactor = 10;
// The time without a disk error after which the spool may be healthy again.
constexpr Duration kRecoveryDelay = 5s;
// After this many transactions in a row have found the database unavailable, no operation waits behind another.
constexpr size_t kOutageFailureCount = 2;
// A gateway of release 0.2.0 writes a shared spool's state at least every 250 ms.
constexpr Duration kWriterDetectionTime = 2s;

bool is_disk_error(const Status& status) {
  return !status.is_ok() && status.get_error().code != ErrorCode::kUnavailable;
}

bool is_damage(const Status& status) { return !status.is_ok() && status.get_error().code == ErrorCode::kDataLoss; }

// Its gateways cannot read a converted spool, and would refuse every upload with a status that senders do not retry.
Status check_no_earlier_release_runs(storage::SqlConnection& connection) {
  const auto read_former_state = [&]() -> Result<std::string> {
    SqlRows rows;
    TWINFER_RETURN_IF_ERROR(connection.run_transaction([&] {
      if (connection.has_table("spool")) {
        rows = connection.query_rows("SELECT state FROM spool WHERE format_version < ?1", {kSpoolFormatVersion});
      }
    }));
    return rows.empty() ? std::string() : rows[0][0].bytes;
  };
  if (!connection.is_shared()) {
    return {};
  }
  TWINFER_ASSIGN_OR_RETURN(const std::string first_state, read_former_state());
  if (first_state.empty()) {
    return {};
  }
  std::this_thread::sleep_for(kWriterDetectionTime);
  TWINFER_ASSIGN_OR_RETURN(const std::string second_state, read_former_state());
  if (!second_state.empty() && second_state != first_state) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a gateway of an earlier release uses it, and cannot read format {}; stop or upgrade all of them",
                      kSpoolFormatVersion);
  }
  return {};
}

}  // namespace

SpoolDatabase::SpoolDatabase(std::unique_ptr<storage::SqlConnection> connection, SpoolKey key,
                             const SpoolOptions& options)
    : options_(options),
      key_(std::move(key)),
      tombstones_(std::make_unique<TombstoneStore>(*this)),
      transaction_(std::move(connection), key_, leases_, *tombstones_) {}

SpoolDatabase::~SpoolDatabase() { update_watermark_file(); }

Status SpoolDatabase::initialize_tables(const Status& creation_permission) {
  // A former primary may accept connections, and only a transaction shows that it cannot commit.
  for (size_t attempt_count = 1;; ++attempt_count) {
    Status status = check_no_earlier_release_runs(*transaction_.connection_);
    if (status.is_ok()) {
      status = commit_transaction([&] { prepare_tables(creation_permission); });
    }
    if (status.is_ok() || is_disk_error(status) || attempt_count >= transaction_.connection_->get_server_count()) {
      return status;
    }
  }
}

void SpoolDatabase::prepare_tables(const Status& creation_permission) {
  storage::SqlConnection& connection = *transaction_.connection_;
  wire::SpoolState& state = transaction_.state_;
  const bool is_new = !connection.has_table("spool");
  if (is_new) {
    state_status_ = connection.has_table("format1_requests") ? Status() : creation_permission;
  } else {  // A spool of another key or of a later format stays as it is.
    const Result<bool> is_intact = transaction_.read_state(/*is_migrated=*/false);
    state_status_ = is_intact.is_ok() ? Status() : is_intact.get_error();
    if (state_status_.is_ok() && connection.is_shared()) {
      state_status_ = complete_dump_restore(connection, transaction_.stored_format_version_);
    }
  }
  if (!state_status_.is_ok()) {
    return;
  }
  apply_migrations(connection);
  const std::string identity = connection.read_storage_identity("spool");
  if (is_new) {
    state.Clear();
    state.set_spool_id(get_system_random().generate_uint64());
    state.set_database_time_us(connection.read_unix_time().count());
    state.set_storage_identity(identity);
    connection.execute_statement("INSERT INTO spool (format_version) VALUES (?1)", {kSpoolFormatVersion});
    transaction_.revision_ = 0;
    transaction_.store_state();
  }
  if (!load_state()) {
    return;
  }
  if (!state.has_unindexed_event_count()) {
    state.set_unindexed_event_count(state.event_count());
  }
  state.clear_has_unlisted_loss();
  if (idle_time_us_ > int64_t(to_microseconds(options_.max_downtime))) {
    DocumentStore::store_downtime_mark(transaction_);
  }
  repair_rows(transaction_);
  // Other gateways wait for this transaction. `spool recover` can give a SQLite spool of any format rows of format 3.
  if (transaction_.stored_format_version_ <= 3 || !connection.is_shared()) {
    hold_lost_outcomes(transaction_);
  }
  // Format 3 stored only the part before the slash.
  if (const std::string stored_identity = std::exchange(*state.mutable_storage_identity(), identity);
      stored_identity != identity && stored_identity != identity.substr(0, identity.find('/')) &&
      !have_only_permissions_changed(options_, stored_identity, state.spool_id(), transaction_.stored_clock_us_)) {
    mark_restored(transaction_, "its storage has changed");
  }
  if (delete_changed_anchor(options_)) {
    state.set_storage_identity(connection.read_storage_identity("spool"));
  }
  transaction_.store_state();
}

Status SpoolDatabase::declare_restored(std::string_view evidence, bool abandons_move) {
  return run_write([&](Transaction& transaction) {
    mark_restored(transaction, evidence);
    transaction.get_mutable_state().set_is_replay_expected(true);
    if (wire::SpoolState& state = transaction.get_mutable_state(); abandons_move && state.move_id() != 0) {
      state.add_abandoned_move_ids(state.move_id());
      state.clear_move_id();
    }
    return Status();
  });
}

Status SpoolDatabase::erase_deleted_rows() {
  const std::lock_guard lock(transaction_mutex_);
  Status status = monitor_call([&] { return transaction_.connection_->erase_deleted_rows(); });
  if (!status.is_ok()) {
    const std::lock_guard health_lock(mutex_);
    return record_health(status);
  }
  return status;
}

Status SpoolDatabase::erase_next_stale_copies(uint64_t& position) {
  const std::lock_guard lock(transaction_mutex_);
  return monitor_call([&]() -> Status {
    TWINFER_ASSIGN_OR_RETURN(position, transaction_.connection_->erase_stale_copies(position));
    return {};
  });
}

Status SpoolDatabase::erase_stale_copies() {
  uint64_t position = 0;
  do {
    // Waiting writes go first, and a damaged file is not written.
    TWINFER_RETURN_IF_ERROR(run_write([](Transaction&) { return Status(); }));
    TWINFER_RETURN_IF_ERROR(erase_next_stale_copies(position));
  } while (position != 0);
  return {};
}

Status SpoolDatabase::get_health() const {
  const std::lock_guard lock(mutex_);
  if (!transaction_.connection_->is_shared()) {
    TWINFER_RETURN_IF_ERROR(damage_);
  }
  return health_.is_ok() ? check_progress() : health_;
}

Status SpoolDatabase::monitor_call(const std::function<Status()>& call) {
  std::unique_lock lock(mutex_);
  call_start_time_ = std::chrono::steady_clock::now();
  lock.unlock();
  Status status = call();
  lock.lock();
  if (!check_progress().is_ok()) {
    group_committed_.notify_all();
  }
  call_start_time_.reset();
  return status;
}

Status SpoolDatabase::check_progress() const {
  if (call_start_time_ && std::chrono::steady_clock::now() > *call_start_time_ + kWriteStallTimeout) {
    return make_error(ErrorCode::kUnavailable, "a write has not ended within {:g} s", to_seconds(kWriteStallTimeout));
  }
  return {};
}

// One failed check proves no stall, since the process may have been paused.
Status SpoolDatabase::wait_unless_stalled(std::unique_lock<std::mutex>& lock, const std::function<bool()>& is_done) {
  for (size_t failure_count = 0; !group_committed_.wait_for(lock, kStallCheckInterval, is_done);) {
    Status progress = check_progress();
    failure_count = progress.is_ok() ? 0 : failure_count + 1;
    if (failure_count >= kMaxStallCheckCount) {
      return progress;
    }
  }
  return {};
}

bool SpoolDatabase::is_damaged() const {
  const std::lock_guard lock(mutex_);
  return !damage_.is_ok();
}

void SpoolDatabase::verify_damage() {
  const std::lock_guard transaction_lock(transaction_mutex_);
  const TimePoint start_time = std::chrono::steady_clock::now();
  if (start_time < next_verification_time_) {
    return;
  }
  const bool is_intact = transaction_.connection_->check_integrity().is_ok();
  next_verification_time_ = start_time + std::max(kRecoveryDelay, kVerificationIntervalFactor *
                                                                      (std::chrono::steady_clock::now() - start_time));
  if (is_intact) {
    const std::lock_guard lock(mutex_);
    damage_ = {};
    health_ = Error{ErrorCode::kIoFailure, "a read has failed, but the file is intact"};
  }
}

void SpoolDatabase::check_recovery() {
  if (!transaction_.connection_->is_shared() && is_damaged()) {
    verify_damage();
  }
  std::unique_lock lock(mutex_);
  const auto error_time = disk_error_time_;
  if (!is_disk_error(health_) || std::chrono::steady_clock::now() < error_time + kRecoveryDelay) {
    return;
  }
  lock.unlock();
  const bool has_recovered = transaction_.connection_->check_free_space().is_ok();
  lock.lock();
  if (has_recovered && disk_error_time_ == error_time) {
    health_ = {};
  }
}

void SpoolDatabase::update_watermark_file() {
  const std::lock_guard file_lock(watermark_file_mutex_);
  std::unique_lock lock(mutex_);
  const bool has_changed = std::exchange(saved_watermark_, watermark_) != watermark_;
  lock.unlock();
  if (has_changed) {
    save_watermark(options_.data_directory, saved_watermark_);
  }
}

Watermark SpoolDatabase::get_watermark() const {
  const std::lock_guard lock(mutex_);
  return watermark_;
}

std::string SpoolDatabase::get_report_outage(const std::string& destination) const {
  const std::lock_guard lock(mutex_);
  const auto position = report_outages_.find(destination);
  return position == report_outages_.end() ? "" : position->second;
}

uint64_t SpoolDatabase::get_timeline_id() const {
  const std::lock_guard lock(mutex_);
  return timeline_id_;
}

SpoolPosition SpoolDatabase::get_position() const {
  const std::lock_guard lock(mutex_);
  return {watermark_.event_count, committed_clock_us_};
}

uint64_t SpoolDatabase::get_stored_clock_us() const {
  const std::lock_guard lock(mutex_);
  return stored_clock_us_;
}

// Keyed, since the database shows its locks.
std::set<uint32_t> SpoolDatabase::compute_lock_keys(const std::vector<std::string>& subjects) const {
  std::set<uint32_t> keys;
  for (const std::string& subject : subjects) {
    uint32_t key = 0;
    std::memcpy(&key, key_.compute_keyed_digest("lock:" + subject).data(), sizeof(key));
    keys.insert(key);
  }
  return keys;
}

Status SpoolDatabase::run_body(const storage::TransactionOptions& options, const Body& body) noexcept {
  const bool is_read = options.mode == storage::TransactionMode::kSnapshot;
  std::optional<Status> status;
  if (transaction_.connection_->is_shared() && options.mode != storage::TransactionMode::kExclusive) {
    status = run_on_pooled_connection(options, body);
  } else if (is_read && !tombstones_->has_unstored_tombstones()) {
    status = read_directly(body);
  }
  status = status ? *status : commit_in_group(body);
  // Such as another format or key, which is no fault of the operation, so that its sender must repeat it.
  if (!status->is_ok() && status->get_error().code == ErrorCode::kFailedPrecondition) {
    status = Error{ErrorCode::kUnavailable, status->get_error().message};
  }
  return status->is_ok()
             ? Status()
             : add_context(status->get_error(), is_read ? "cannot read the spool" : "cannot write to the spool");
}

bool SpoolDatabase::is_in_outage() const {
  return (is_committing_ || pooled_transaction_count_ > 0) && unavailable_count_ >= kOutageFailureCount &&
         !health_.is_ok();
}

std::optional<Status> SpoolDatabase::run_on_pooled_connection(const storage::TransactionOptions& options,
                                                              const Body& body) {
  std::unique_lock lock(mutex_);
  connection_released_.wait(lock, [&] { return pooled_transaction_count_ < kMaxPooledConnectionCount; });
  if (is_in_outage()) {
    connection_released_.notify_one();
    return health_;
  }
  if (idle_transactions_.empty()) {
    idle_transactions_.push_back(
        std::make_unique<Transaction>(transaction_.connection_->create_sibling(), key_, leases_, *tombstones_));
  }
  std::unique_ptr<Transaction> transaction = std::move(idle_transactions_.back());
  idle_transactions_.pop_back();
  ++pooled_transaction_count_;
  const Watermark watermark = watermark_;
  lock.unlock();

  bool has_run = false;
  transaction->mode_ = options.mode;
  Status status = transaction->connection_->run_transaction(options, [&] {
    if ((has_run = load_pooled_state(*transaction, watermark))) {
      body(*transaction);
      transaction->store_state();
    }
  });

  lock.lock();
  --pooled_transaction_count_;
  connection_released_.notify_one();
  if (status.is_ok() && has_run && transaction->get_state().spool_id() == watermark_.spool_id) {
    record_position(*transaction);
  }
  if (status.is_ok()) {
    idle_transactions_.push_back(std::move(transaction));
  }
  return status.is_ok() && !has_run ? std::nullopt : std::optional(record_health(status));
}

bool SpoolDatabase::load_pooled_state(Transaction& transaction, const Watermark& watermark) {
  if (const Result<bool> is_intact = transaction.read_state(); !is_intact.is_ok() || !*is_intact) {
    return false;
  }
  const int64_t elapsed_us = transaction.advance_clock();
  const wire::SpoolState& state = transaction.get_state();
  return elapsed_us >= 0 && elapsed_us <= int64_t(to_microseconds(kMaxStateAge)) &&
         state.spool_id() == watermark.spool_id && state.event_count() >= watermark.event_count &&
         tombstones_->is_synchronized(state) && !transaction.is_renewal_overdue();
}

void SpoolDatabase::record_position(const Transaction& transaction) {
  const wire::SpoolState& state = transaction.get_state();
  // Concurrent transactions return in any order.
  const bool is_same_spool = state.spool_id() == watermark_.spool_id;
  watermark_ = {state.spool_id(), std::max(state.event_count(), is_same_spool ? watermark_.event_count : 0),
                state.restore_time_us()};
  committed_clock_us_ = std::max(state.clock_us(), transaction.is_exclusive() ? 0 : committed_clock_us_);
  stored_clock_us_ =
      transaction.is_exclusive() && transaction.has_writes_ ? state.clock_us() : transaction.stored_clock_us_;
  timeline_id_ = state.timeline_id();
  report_outages_ = {state.report_outages().begin(), state.report_outages().end()};
}

Status SpoolDatabase::read_directly(const Body& body) {
  std::unique_lock lock(transaction_mutex_, std::defer_lock);
  do {
    std::unique_lock health_lock(mutex_);
    TWINFER_RETURN_IF_ERROR(wait_unless_stalled(health_lock, [&] { return check_progress().is_ok(); }));
    // ThreadSanitizer does not intercept the wait for a mutex on the steady clock.
  } while (!lock.try_lock_until(std::chrono::system_clock::now() + kStallCheckInterval));
  const Status status = transaction_.connection_->run_read([&] {
    if (load_state()) {
      body(transaction_);
    }
  });
  if (is_damage(status)) {
    const std::lock_guard health_lock(mutex_);
    return record_health(status);
  }
  return status.is_ok() ? state_status_ : status;
}

Status SpoolDatabase::commit_in_group(const Body& body) {
  Write write{body};
  std::unique_lock lock(mutex_);
  if (is_committing_ && is_in_outage()) {
    return health_;
  }
  queued_writes_.push_back(&write);
  const auto can_proceed = [&] { return write.status || (!is_committing_ && check_progress().is_ok()); };
  for (Status progress; !(progress = wait_unless_stalled(lock, can_proceed)).is_ok();) {
    if (std::erase(queued_writes_, &write) > 0) {  // Otherwise it is part of the stalled commit.
      return progress;
    }
  }
  if (write.status) {
    return *write.status;
  }
  is_committing_ = true;
  const std::vector<Write*> group = std::exchange(queued_writes_, {});
  lock.unlock();
  Status status = commit_transaction([&] {
    // In a shared database the commit of a write is what proves that the standby has every row that was read.
    transaction_.has_writes_ = transaction_.connection_->is_shared();
    if (!load_state()) {
      return;
    }
    if (transaction_.is_renewal_overdue()) {
      transaction_.renew_leases();
    }
    tombstones_->synchronize_spool(transaction_);
    for (const Write* member : group) {
      member->body(transaction_);
    }
    if (transaction_.has_writes_) {
      transaction_.store_state();
    }
  });
  lock.lock();
  for (Write* member : group) {
    member->status = status;
  }
  is_committing_ = false;
  group_committed_.notify_all();
  return status;
}

Status SpoolDatabase::commit_transaction(const std::function<void()>& body) {
  const std::lock_guard transaction_lock(transaction_mutex_);
  // A write to a damaged file can overwrite intact rows. Another PostgreSQL server may have an intact copy.
  if (!transaction_.connection_->is_shared()) {
    TWINFER_RETURN_IF_ERROR(damage_);
  }
  Status status = monitor_call([&] { return transaction_.connection_->run_transaction(body); });
  status = status.is_ok() ? state_status_ : status;
  std::unique_lock lock(mutex_);
  if (status.is_ok()) {
    record_position(transaction_);
  } else {
    transaction_.versions_.clear();
  }
  status = record_health(status);
  lock.unlock();
  if (transaction_.connection_->is_shared()) {
    return status;
  }
  // Before the confirmation, since nothing else shows that the write-ahead log has lost its last commit.
  return monitor_call([&] {
    update_watermark_file();
    return status;
  });
}

Status SpoolDatabase::record_health(Status status) {
  if (!status.is_ok()) {
    leases_.renewal_deadline_us = 0;
    idle_transactions_.clear();  // Their connections may have failed too.
  }
  unavailable_count_ = status.is_ok() || is_disk_error(status) ? 0 : unavailable_count_ + 1;
  if (is_damage(status)) {
    damage_ = status = transaction_.connection_->is_shared() ? status : add_recovery_hint(status.get_error());
  }
  if (is_disk_error(status)) {
    disk_error_time_ = std::chrono::steady_clock::now();
  }
  if (is_disk_error(status) || !is_disk_error(health_)) {
    health_ = status;
  }
  return status;
}

bool SpoolDatabase::load_state() {
  const Result<bool> is_intact = transaction_.read_state();
  state_status_ = is_intact.is_ok() ? Status() : is_intact.get_error();
  if (!is_intact.is_ok()) {
    return false;
  }
  const Watermark watermark = get_watermark();
  if (!*is_intact) {
    rebuild_state(transaction_, watermark);
  }
  idle_time_us_ = transaction_.advance_clock();
  wire::SpoolState& state = transaction_.state_;
  const bool is_other_spool = watermark.spool_id != 0 && state.spool_id() != watermark.spool_id;
  // A restore that this gateway has not seen explains the missing events, unless it still counts as a complete copy.
  if (!is_other_spool && transaction_.connection_->is_shared() && state.restore_time_us() > watermark.restore_time_us &&
      (state.is_replay_expected() || !state.is_restore_open())) {
    state.set_event_count(std::max(state.event_count(), watermark.event_count));
  }
  if (is_other_spool || state.event_count() < watermark.event_count) {
    transaction_.versions_.clear();
    leases_.renewal_deadline_us = 0;
    mark_restored(transaction_, is_other_spool
                                    ? "this gateway has last used another spool"
                                    : fmt::format("it lacks {} events", watermark.event_count - state.event_count()));
    state.set_is_replay_expected(true);
    state.set_event_count(is_other_spool ? state.event_count() : watermark.event_count);
  }
  return true;
}

}  // namespace twinfer::gateway
