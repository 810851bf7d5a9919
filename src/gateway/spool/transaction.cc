#include "gateway/spool/transaction.h"

#include "base/random.h"
#include "gateway/spool/spool_format.h"

namespace twinfer::gateway {
namespace {

// Most scans end before their lease needs a renewal.
constexpr Duration kMinRenewalAge = std::chrono::seconds(1);
constexpr Duration kMaxRenewalInterval = std::chrono::seconds(2);

// The newest version of the row is the first in this order, also while an open snapshot keeps the older ones.
constexpr const char* kStateQuery =
    "SELECT format_version, key_digest, state, revision FROM spool ORDER BY revision DESC LIMIT 1";
constexpr const char* kCounterQuery =
    "SELECT CAST(sum(event_count) AS BIGINT), CAST(sum(exclusion_count) AS BIGINT), CAST(sum(used_bytes) AS BIGINT), "
    "CAST(sum(work_bytes) AS BIGINT), CAST(sum(undelivered_count) AS BIGINT), CAST(sum(refused_count) AS BIGINT), "
    "CAST(sum(held_count) AS BIGINT) FROM counter_changes WHERE revision = (SELECT max(revision) FROM spool)";

}  // namespace

std::vector<std::string> Transaction::query_ids(const std::string& sql, storage::SqlParameters parameters) {
  std::vector<SqlRows> results(1);
  send_query(results[0], sql, parameters);
  return receive_ids(results);
}

std::vector<std::string> Transaction::receive_ids(const std::vector<SqlRows>& results) {
  receive_rows();
  std::vector<std::string> ids;
  for (const SqlRows& rows : results) {
    std::ranges::transform(rows, std::back_inserter(ids), [](const SqlRow& row) { return row[0].bytes; });
  }
  return ids;
}

void Transaction::execute_statement(const std::string& sql, storage::SqlParameters parameters) {
  TWINFER_CHECK(mode_ != storage::TransactionMode::kSnapshot);
  has_writes_ = true;
  connection_->execute_statement(sql, parameters);
}

// Also true if damage has left a row without its request, so that the claim can end it.
std::string Transaction::get_claim_condition(std::string_view id_column) const {
  return is_exclusive()
             ? "TRUE"
             : fmt::format("({0} FOR UPDATE SKIP LOCKED) IS NOT DISTINCT FROM ({0})",
                           fmt::format("SELECT 1 FROM requests AS claimed WHERE claimed.id = {}", id_column));
}

wire::SpoolState& Transaction::get_mutable_state() {
  TWINFER_CHECK(is_exclusive());
  has_writes_ = true;
  return state_;
}

void Transaction::add_counters(const Counters& changes) {
  const auto add_change = [&](int64_t Counters::*counter, auto value) {
    changes_.*counter += changes.*counter;
    return value + decltype(value)(changes.*counter);
  };
  has_writes_ |= changes != Counters();
  state_.set_event_count(add_change(&Counters::event_count, state_.event_count()));
  state_.set_exclusion_count(add_change(&Counters::exclusion_count, state_.exclusion_count()));
  state_.set_used_bytes(add_change(&Counters::used_bytes, state_.used_bytes()));
  state_.set_work_bytes(add_change(&Counters::work_bytes, state_.work_bytes()));
  state_.set_undelivered_count(add_change(&Counters::undelivered_count, state_.undelivered_count()));
  state_.set_refused_count(add_change(&Counters::refused_count, state_.refused_count()));
  state_.set_held_count(add_change(&Counters::held_count, state_.held_count()));
}

uint64_t Transaction::allocate_event_number() {
  add_counters({.event_count = 1});
  return state_.event_count();
}

Lease Transaction::create_lease(const char* table, const std::string& id) {
  auto lease = std::make_shared<const LeaseGrant>(
      LeaseGrant{table, id, get_system_random().generate_uint64() | 1, get_clock_us()});
  const std::lock_guard lock(leases_.mutex);
  leases_.leases.push_back(lease);
  return lease;
}

bool Transaction::is_renewal_overdue() const {
  const std::lock_guard lock(leases_.mutex);
  return !leases_.leases.empty() && get_clock_us() >= leases_.renewal_deadline_us;
}

void Transaction::renew_leases() {
  get_mutable_state();
  leases_.renewal_deadline_us = get_clock_us() + to_microseconds(kMaxRenewalInterval);
  const std::lock_guard lock(leases_.mutex);
  std::erase_if(leases_.leases, [](const auto& lease) { return lease.expired(); });
  for (const std::weak_ptr<const LeaseGrant>& entry : leases_.leases) {
    const Lease lease = entry.lock();
    if (lease != nullptr && get_clock_us() >= lease->grant_time_us + to_microseconds(kMinRenewalAge) &&
        !(leases_.is_dispatcher_stalled && std::string_view(lease->table) == "pending")) {
      execute_statement(
          fmt::format("UPDATE {} SET due_us = ?3 WHERE request_id = ?1 AND lease_token = ?2", lease->table),
          {lease->id, lease->token, get_lease_end_us()});
    }
  }
}

// Reads first, since an update would lock a row that every acceptance of the version needs. Does not cache
// `version`, whose manifest may have a site's thresholds.
void Transaction::store_version(const std::shared_ptr<const model::ModelVersion>& version) {
  if (read_version(version->id.to_bytes()) == nullptr) {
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
  for (const std::string& id : query_ids("SELECT id FROM versions")) {
    if (const auto version = read_version(id)) {
      names.insert(version->manifest.name);
    }
  }
  return names;
}

Result<bool> Transaction::read_state(bool is_migrated) {
  SqlRows sums;
  if (is_migrated && connection_->is_shared()) {
    send_query(sums, kCounterQuery);
  }
  const SqlRows rows = query_rows(is_migrated ? kStateQuery : "SELECT *, 0 FROM spool");
  if (rows.size() != 1) {
    return make_error(ErrorCode::kDataLoss, "the table spool has {} rows, expected 1", rows.size());
  }
  const SqlRow& row = rows[0];
  const uint64_t timeline_id = state_.timeline_id();
  // The state is authenticated together with its format version, so it also vouches for the first two columns.
  stored_format_version_ = row[0].integer;
  const std::optional<std::string> serialized = open_spool_state(key_, row[2].bytes, &stored_format_version_);
  const bool is_intact = serialized && state_.ParseFromString(*serialized);
  if (!is_intact && (row[0].integer < kOldestEncryptedFormatVersion || row[0].integer > kSpoolFormatVersion)) {
    return make_error(ErrorCode::kFailedPrecondition, "format version is {}, expected {}", row[0].integer,
                      kSpoolFormatVersion);
  }
  if (!is_intact && row[1].bytes != compute_key_check(key_)) {
    return Error{ErrorCode::kFailedPrecondition, kWrongKeyMessage};
  }
  if (state_.timeline_id() != timeline_id) {
    versions_.clear();
  }
  revision_ = row[3].integer;
  for (const SqlRow& sum : sums) {
    const auto get_sum = [&](size_t index) { return int64_t(sum[index].integer); };
    add_counters({get_sum(0), get_sum(1), get_sum(2), get_sum(3), get_sum(4), get_sum(5), get_sum(6)});
  }
  changes_ = {};
  return is_intact;
}

int64_t Transaction::advance_clock() {
  const int64_t database_time_us = connection_->read_unix_time().count();
  const int64_t elapsed_us = database_time_us - state_.database_time_us();
  stored_clock_us_ = state_.clock_us();
  state_.set_clock_us(stored_clock_us_ + std::clamp<int64_t>(elapsed_us, 0, int64_t(to_microseconds(kMaxClockStep))));
  state_.set_database_time_us(database_time_us);
  return elapsed_us;
}

void Transaction::store_state() {
  if (!is_exclusive()) {
    if (const Counters& changes = changes_; changes != Counters()) {
      execute_statement(
          "INSERT INTO counter_changes VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8)",
          {revision_, uint64_t(changes.event_count), uint64_t(changes.exclusion_count), uint64_t(changes.used_bytes),
           uint64_t(changes.work_bytes), uint64_t(changes.undelivered_count), uint64_t(changes.refused_count),
           uint64_t(changes.held_count)});
    }
    return;
  }
  state_.set_commit_count(state_.commit_count() + 1);
  execute_statement(
      fmt::format("UPDATE spool SET format_version = ?1, key_digest = ?2, state = ?3, revision = ?4 + 1{}",
                  connection_->is_shared() ? " WHERE revision = ?4" : ""),
      {kSpoolFormatVersion, compute_key_check(key_),
       key_.seal_value("spool", std::to_string(kSpoolFormatVersion), state_.SerializeAsString()), revision_});
  if (connection_->is_shared()) {
    execute_statement("DELETE FROM counter_changes WHERE revision = ?1", {revision_});
  }
  ++revision_;
}

}  // namespace twinfer::gateway
