#include "gateway/spool/spool_database.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "gateway/spool/document_store.h"
#include "gateway/spool/identifier_index.h"
#include "gateway/spool/report_queue.h"
#include "gateway/spool/request_rows.h"
#include "gateway/spool/tombstone_store.h"

namespace twinfer::gateway {
namespace {

using namespace std::chrono_literals;

// Most scans end before their lease needs a renewal.
constexpr Duration kMinRenewalAge = 1s;
constexpr Duration kMaxRenewalInterval = 2s;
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
constexpr std::string_view kKeyCheckText = "key check";

bool is_disk_error(const Status& status) {
  return !status.is_ok() && status.get_error().code != ErrorCode::kUnavailable;
}

bool is_damage(const Status& status) { return !status.is_ok() && status.get_error().code == ErrorCode::kDataLoss; }

// No report is claimed while the state counts none.
void recount_reports(Transaction& transaction) {
  for (const SqlRow& row : transaction.query_rows(
           "SELECT count(lane), count(hold_cause), count(CASE WHEN refusal_count >= ?1 THEN 1 END) FROM reports",
           {ReportQueue::kAlertRefusalCount})) {
    transaction.get_state().set_undelivered_count(int64_t(row[0].integer));
    transaction.get_state().set_held_count(int64_t(row[1].integer));
    transaction.get_state().set_refused_count(int64_t(row[2].integer));
  }
}

// Format 3 held these reports with the cause that a general release ends.
void hold_lost_outcomes(Transaction& transaction) {
  constexpr uint64_t kPageRowCount = 1024;  // PostgreSQL ends a transaction that is idle for 2 s.
  for (std::string last_id(1, '\0'); !last_id.empty();) {
    const SqlRows rows = transaction.query_rows(
        "SELECT request_id, (SELECT record FROM requests WHERE id = request_id) FROM reports "
        "WHERE request_id > ?1 AND hold_cause = ?2 ORDER BY request_id LIMIT ?3",
        {last_id, uint64_t(HoldCause::kRestoredSpool), kPageRowCount});
    for (const SqlRow& row : rows) {
      const Result<wire::SpooledRequest> stored = open_request(transaction, row[0].bytes, row[1].bytes);
      if (stored.is_ok() && stored->is_outcome_lost() && RequestState(stored->state()) == RequestState::kFailed) {
        ReportQueue::hold_report(transaction, row[0].bytes, HoldCause::kLostOutcome);
      }
    }
    last_id = rows.empty() ? "" : rows.back()[0].bytes;
  }
}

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

std::string compute_origin(const SpoolKey& key, const wire::SpoolState& state, std::string_view gateway_name) {
  return state.origin().empty()
             ? key.compute_keyed_digest(fmt::format("origin:{}:{}:{}:{}", state.spool_id(), state.commit_count(),
                                                    state.database_time_us(), gateway_name))
             : state.origin();
}

void record_branch_point(wire::SpoolState& state, uint64_t commit_count, std::string_view gateway_name) {
  const bool is_clone =
      !gateway_name.empty() && !state.last_gateway_name().empty() && state.last_gateway_name() != gateway_name;
  if (!is_clone && !state.has_branch_point()) {
    state.mutable_branch_point()->set_timeline_id(state.timeline_id());
    state.mutable_branch_point()->set_commit_count(commit_count);
  }
}

SqlRows Transaction::update_rows(const std::string& sql, storage::SqlParameters parameters) {
  SqlRows rows = query_rows(sql, parameters);
  has_writes_ |= !rows.empty();
  return rows;
}

void Transaction::execute_statement(const std::string& sql, storage::SqlParameters parameters) {
  has_writes_ = true;
  connection_->execute_statement(sql, parameters);
}

uint64_t Transaction::allocate_event_number() {
  has_writes_ = true;  // The watermark must never count an event that the stored state lacks.
  state_.set_event_count(state_.event_count() + 1);
  return state_.event_count();
}

Lease Transaction::acquire_lease(const char* table, const std::string& id) {
  auto lease =
      std::make_shared<const LeaseGrant>(LeaseGrant{table, id, get_system_random().generate_uint64(), get_clock_us()});
  execute_statement(fmt::format("UPDATE {} SET lease_token = ?2, due_us = ?3 WHERE request_id = ?1", table),
                    {id, lease->token, get_clock_us() + to_microseconds(kLeaseDuration)});
  leases_.push_back(lease);
  return lease;
}

void Transaction::update_lease(const Lease& lease, uint64_t token, uint64_t due_us) {
  execute_statement(
      fmt::format("UPDATE {} SET lease_token = ?3, due_us = ?4 WHERE request_id = ?1 AND lease_token = ?2",
                  lease->table),
      {lease->id, lease->token, token, due_us});
}

void Transaction::renew_leases() {
  has_writes_ = true;
  renewal_deadline_us_ = get_clock_us() + to_microseconds(kMaxRenewalInterval);
  std::erase_if(leases_, [](const auto& lease) { return lease.expired(); });
  for (const std::weak_ptr<const LeaseGrant>& entry : leases_) {
    const Lease lease = entry.lock();
    if (lease != nullptr && get_clock_us() >= lease->grant_time_us + to_microseconds(kMinRenewalAge)) {
      update_lease(lease, lease->token, get_clock_us() + to_microseconds(kLeaseDuration));
    }
  }
}

void Transaction::store_version(const std::shared_ptr<const model::ModelVersion>& version) {
  if (versions_.emplace(version->id.to_bytes(), version).second) {
    execute_statement(
        "INSERT INTO versions VALUES (?1, ?2) ON CONFLICT (id) DO UPDATE SET description = excluded.description",
        {version->id.bytes, version->description});
  }
}

std::shared_ptr<const model::ModelVersion> Transaction::read_version(const std::string& id) {
  if (const auto position = versions_.find(id); position != versions_.end()) {
    return position->second;
  }
  const SqlRows rows = query_rows("SELECT description FROM versions WHERE id = ?1", {id});
  const Result<ModelVersionId> parsed_id = ModelVersionId::parse_bytes(id);
  if (rows.empty() || !parsed_id.is_ok()) {
    return nullptr;
  }
  const auto version = model::parse_version_for_client(rows[0][0].bytes, *parsed_id);
  return version.is_ok() ? versions_[id] = *version : nullptr;
}

std::set<std::string> Transaction::list_model_names() {
  std::set<std::string> names;
  for (const SqlRow& row : query_rows("SELECT id FROM versions")) {
    if (const auto version = read_version(row[0].bytes)) {
      names.insert(version->manifest.name);
    }
  }
  return names;
}

SpoolDatabase::SpoolDatabase(std::unique_ptr<storage::SqlConnection> connection, SpoolKey key,
                             std::filesystem::path data_directory)
    : transaction_(std::move(connection), std::move(key)),
      data_directory_(std::move(data_directory)),
      tombstones_(std::make_unique<TombstoneStore>(*this)) {}

SpoolDatabase::~SpoolDatabase() { update_watermark_file(); }

Status SpoolDatabase::initialize_tables(const SpoolOptions& options, const Status& creation_permission) {
  // A former primary may accept connections, and only a transaction shows that it cannot commit.
  for (size_t attempt_count = 1;; ++attempt_count) {
    Status status = check_no_earlier_release_runs(*transaction_.connection_);
    if (status.is_ok()) {
      status = commit_transaction([&] { prepare_tables(options, creation_permission); });
    }
    if (status.is_ok() || is_disk_error(status) || attempt_count >= transaction_.connection_->get_server_count()) {
      initial_state_ = get_committed_state();
      return status;
    }
  }
}

void SpoolDatabase::prepare_tables(const SpoolOptions& options, const Status& creation_permission) {
  storage::SqlConnection& connection = *transaction_.connection_;
  wire::SpoolState& state = transaction_.state_;
  const bool has_tables = connection.has_table("spool");
  if (!has_tables) {
    state_status_ = connection.has_table("format1_requests") ? Status() : creation_permission;
    if (!state_status_.is_ok()) {
      return;
    }
    create_tables();
  }
  const bool has_format2 = !connection.has_table("identifiers");
  for (const char* statement : has_format2 ? get_format3_schema() : std::span<const char* const>()) {
    connection.execute_statement(statement);
  }
  const std::string origin_name = connection.is_shared() ? "" : options.gateway_name;
  if (!load_state(origin_name)) {
    return;
  }
  if (!state.has_unindexed_event_count()) {
    state.set_unindexed_event_count(state.event_count());
  }
  index_former_acquisitions(transaction_);
  state.clear_has_unlisted_loss();
  recount_reports(transaction_);
  hold_lost_outcomes(transaction_);
  const std::string identity = connection.read_storage_identity("spool");
  const std::string stored_identity = std::exchange(*state.mutable_storage_identity(), identity);
  const bool is_old = idle_time_us_ > int64_t(to_microseconds(options.max_downtime));
  // Format 3 stored only the part before the slash.
  if (stored_identity != identity && stored_identity != identity.substr(0, identity.find('/'))) {
    // A new owner or disk loses nothing. If a recent copy has lost commits, a witness shows that.
    record_branch_point(state, state.commit_count(), origin_name);
    const bool is_loss_known = state.holds_new_reports() && !state.is_loss_assumed();
    mark_restored("its storage has changed", INT64_MAX, /*has_lost_commits=*/is_old);
    state.set_is_loss_assumed(state.holds_new_reports() && !is_loss_known);
  } else if (is_old) {
    // Nothing in a snapshot of the whole volume distinguishes its age from an outage.
    spdlog::warn("the spool's last write was {} s ago (max_spool_downtime_s = {}), so it may be a restored snapshot",
                 idle_time_us_ / 1'000'000, to_seconds(options.max_downtime));
    DocumentStore::store_downtime_mark(transaction_);
    hold_all_reports();
  }
  if (!connection.is_shared()) {  // Every lease belongs to a process that has ended.
    connection.execute_statement("UPDATE pending SET lease_token = 0, due_us = 0 WHERE due_us <> 0");
    connection.execute_statement("UPDATE reports SET lease_token = 0, due_us = 0 WHERE lease_token <> 0");
  }
  rebuild_queues(transaction_);
  store_state();
}

void SpoolDatabase::create_tables() {
  storage::SqlConnection& connection = *transaction_.connection_;
  wire::SpoolState& state = transaction_.state_;
  for (const char* statement : get_format2_schema()) {
    connection.execute_statement(statement);
  }
  state.Clear();
  state.set_spool_id(get_system_random().generate_uint64());
  state.set_database_time_us(connection.read_unix_time().count());
  if (connection.has_table("format1_requests")) {  // Its last known write is its last acceptance or outcome.
    for (const SqlRow& row : connection.query_rows(
             "SELECT coalesce(end_time_us, acceptance_time_us) FROM format1_requests ORDER BY 1 DESC LIMIT 1")) {
      state.set_database_time_us(int64_t(row[0].integer));
    }
  }
  state.set_storage_identity(connection.read_storage_identity("spool"));
  connection.execute_statement("INSERT INTO spool (format_version) VALUES (?1)", {kSpoolFormatVersion});
  store_state();
}

Status SpoolDatabase::declare_restored(std::string_view evidence) {
  return run_write([&](Transaction&) {
    mark_restored(evidence);
    if (transaction_.state_.move_id() != 0) {
      transaction_.state_.add_abandoned_move_ids(transaction_.state_.move_id());
    }
    transaction_.state_.clear_move_id();
    return Status();
  });
}

Status SpoolDatabase::declare_restored_before_opening(std::string_view evidence) {
  return run_write([&](Transaction&) {
    mark_restored(evidence, initial_state_.event_count());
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

Status SpoolDatabase::erase_stale_copies() {
  uint64_t position = 0;
  do {
    // Waiting writes go first, and a damaged file is not written.
    TWINFER_RETURN_IF_ERROR(run_write([](Transaction&) { return Status(); }));
    const std::lock_guard lock(transaction_mutex_);
    const auto erase_next_part = [&]() -> Status {
      TWINFER_ASSIGN_OR_RETURN(position, transaction_.connection_->erase_stale_copies(position));
      return {};
    };
    TWINFER_RETURN_IF_ERROR(monitor_call(erase_next_part));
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
    save_watermark(data_directory_, saved_watermark_);
  }
}

Watermark SpoolDatabase::get_watermark() const {
  const std::lock_guard lock(mutex_);
  return watermark_;
}

wire::SpoolState SpoolDatabase::get_committed_state() const {
  const std::lock_guard lock(mutex_);
  return committed_state_;
}

SpoolPosition SpoolDatabase::get_position() const {
  const std::lock_guard lock(mutex_);
  return {watermark_.event_count, committed_clock_us_};
}

bool SpoolDatabase::can_read_directly() const {
  return !transaction_.connection_->is_shared() && !tombstones_->has_unstored_tombstones();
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
  if (is_committing_ && unavailable_count_ >= kOutageFailureCount && !health_.is_ok()) {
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
    if (!transaction_.leases_.empty() && transaction_.get_clock_us() >= transaction_.renewal_deadline_us_) {
      transaction_.renew_leases();
    }
    tombstones_->synchronize_spool(transaction_);
    for (const Write* member : group) {
      member->body(transaction_);
    }
    if (transaction_.has_writes_) {
      store_state();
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
    watermark_ = {transaction_.state_.spool_id(), transaction_.state_.event_count()};
    committed_clock_us_ = transaction_.get_clock_us();
    if (transaction_.has_writes_) {
      committed_state_ = transaction_.state_;
    }
  } else {
    transaction_.versions_.clear();
    transaction_.renewal_deadline_us_ = 0;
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

bool SpoolDatabase::load_state(std::optional<std::string_view> origin_name) {
  wire::SpoolState& state = transaction_.state_;
  const SpoolKey& key = transaction_.key_;
  const SqlRows rows = transaction_.query_rows("SELECT format_version, key_check, state FROM spool");
  if (rows.size() != 1) {
    state_status_ = make_error(ErrorCode::kDataLoss, "the table spool has {} rows, expected 1", rows.size());
    return false;
  }
  // The state is authenticated together with its format version, so it also vouches for the other two columns.
  const auto serialized = open_spool_state(key, rows[0][2].bytes);
  const bool is_intact = serialized && state.ParseFromString(*serialized);
  if (!is_intact && (rows[0][0].integer < kOldestEncryptedFormatVersion || rows[0][0].integer > kSpoolFormatVersion)) {
    state_status_ = make_error(ErrorCode::kFailedPrecondition, "format version is {}, expected {}", rows[0][0].integer,
                               kSpoolFormatVersion);
    return false;
  }
  if (!is_intact && rows[0][1].bytes != key.compute_keyed_digest(kKeyCheckText)) {
    state_status_ = Error{ErrorCode::kFailedPrecondition, kWrongKeyMessage};
    return false;
  }
  state_status_ = {};
  if (!is_intact) {
    rebuild_state();
  }
  if (origin_name) {
    state.set_origin(compute_origin(key, state, *origin_name));
  }
  const int64_t database_time_us = transaction_.connection_->read_unix_time().count();
  idle_time_us_ = is_intact ? database_time_us - state.database_time_us() : 0;
  state.set_clock_us(state.clock_us() + std::clamp<int64_t>(database_time_us - state.database_time_us(), 0,
                                                            int64_t(to_microseconds(kMaxClockStep))));
  state.set_database_time_us(database_time_us);
  state.set_commit_count(state.commit_count() + 1);
  if (watermark_.spool_id != 0 && state.spool_id() != watermark_.spool_id) {
    mark_restored("this gateway has last used another spool");
  } else if (state.event_count() < watermark_.event_count) {
    mark_restored(fmt::format("it lacks {} events", watermark_.event_count - state.event_count()));
    state.set_event_count(watermark_.event_count);
  }
  return true;
}

void SpoolDatabase::rebuild_state() {
  spdlog::error("the spool's counters and clock are damaged, and are computed again");
  const auto query_integer = [&](const std::string& expression, std::string_view source) {
    const SqlRows rows = transaction_.query_rows(fmt::format("SELECT CAST({} AS BIGINT) FROM {}", expression, source));
    return rows.empty() ? 0 : int64_t(rows[0][0].integer);
  };
  wire::SpoolState& state = transaction_.state_;
  state.Clear();
  state.set_spool_id(watermark_.spool_id != 0 ? watermark_.spool_id : get_system_random().generate_uint64());
  state.set_storage_identity(transaction_.connection_->read_storage_identity("spool"));
  state.set_clock_us(std::max(query_integer("max(retention_start_us)", "requests"),
                              query_integer("max(due_us)", "reports WHERE refusal_count = 0")));
  state.set_event_count(std::max({query_integer("max(number)", "requests"),
                                  query_integer("max(end_number)", "requests"), int64_t(watermark_.event_count)}));
  state.set_used_bytes(query_integer(fmt::format("sum(length(record) + {})", kRowOverheadBytes), "requests") +
                       query_integer("sum(byte_count)", "pending") + query_integer("sum(length(context))", "reports") +
                       query_integer("sum(length(preview))", "previews"));
  state.set_commit_count(uint64_t(transaction_.connection_->read_unix_time().count()));  // Above every witness's.
  state.set_exclusion_count(query_integer("max(number)", "exclusions"));
  recount_reports(transaction_);
  transaction_.has_writes_ = true;
}

void SpoolDatabase::mark_restored(std::string_view evidence, uint64_t last_number, bool has_lost_commits) {
  spdlog::warn("the spool counts as a restored copy, since {}; scans that were confirmed later may be lost", evidence);
  if (has_lost_commits) {
    spdlog::warn(
        "new reports are held until POST /v1/reports/release?cause=possible_replay, since senders may repeat outdated "
        "images");
    transaction_.state_.set_holds_new_reports(true);
    transaction_.state_.clear_is_loss_assumed();
  }
  transaction_.state_.set_restored_event_count(
      std::min(std::max(last_number, transaction_.state_.restored_event_count()), transaction_.state_.event_count()));
  transaction_.state_.set_clock_us(get_retention_start_us(transaction_) +
                                   1);  // Orders the restore among the deliveries.
  transaction_.state_.set_restore_clock_us(transaction_.get_clock_us());
  transaction_.state_.set_timeline_id(get_system_random().generate_uint64());
  hold_all_reports(last_number);
  transaction_.renewal_deadline_us_ = 0;
  transaction_.versions_.clear();
  transaction_.has_writes_ = true;
}

void SpoolDatabase::hold_all_reports(uint64_t last_number) {
  ReportQueue::hold_all_reports(transaction_, last_number);
  transaction_.state_.set_holds_format1_reports(true);
  transaction_.state_.set_uncertain_event_count(
      std::min(std::max(last_number, transaction_.state_.uncertain_event_count()), transaction_.state_.event_count()));
}

void SpoolDatabase::store_state() {
  const SpoolKey& key = transaction_.key_;
  transaction_.execute_statement(
      "UPDATE spool SET format_version = ?1, key_check = ?2, state = ?3",
      {kSpoolFormatVersion, key.compute_keyed_digest(kKeyCheckText),
       key.seal_value("spool", std::to_string(kSpoolFormatVersion), transaction_.state_.SerializeAsString())});
}

}  // namespace twinfer::gateway
