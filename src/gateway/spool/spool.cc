#include "gateway/spool/spool.h"

#include "gateway/spool/exclusion_table.h"
#include "gateway/spool/expired_alerts.h"
#include "gateway/spool/expired_reports.h"
#include "gateway/spool/format1_conversion.h"
#include "gateway/spool/gateway_registry.h"
#include "gateway/spool/log_origin.h"
#include "gateway/spool/recent_changes.h"
#include "gateway/spool/row_batches.h"
#include "gateway/spool/study_state.h"
#include "gateway/spool/tombstone_conversion.h"
#include "gateway/spool/tombstone_store.h"

namespace twinfer::gateway {
namespace {

constexpr uint64_t kMaxExpiredCountPerPurge = 500;
// One maintenance starts no further batch of the expiry after this time, since the dispatcher shares its thread.
constexpr Duration kMaxExpiryDuration = std::chrono::milliseconds(250);

// An empty spool in place of a lost one would hide the loss of confirmed scans.
Status check_creation_permission(const SpoolOptions& options) {
  if (load_watermark(options.data_directory).spool_id != 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "it is missing or empty, although this gateway has used a spool; restore it, or delete {} to "
                      "start with an empty spool",
                      (options.data_directory / kWatermarkFileName).string());
  }
  return options.must_exist ? Error{ErrorCode::kFailedPrecondition, kMissingSpoolMessage} : Status();
}

Result<SpoolKey> load_or_create_key(const SpoolOptions& options, storage::SqlConnection& connection) {
  if (!options.key_file.empty()) {
    return SpoolKey::load_file(options.key_file);
  }
  TWINFER_CHECK(!connection.is_shared());
  const std::filesystem::path path = options.data_directory / kDefaultKeyFileName;
  bool is_encrypted = false;
  TWINFER_RETURN_IF_ERROR(connection.run_read([&] { is_encrypted = connection.has_table("spool"); }));
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) {
    if (is_encrypted) {
      return make_error(ErrorCode::kFailedPrecondition, "its key {} is missing; restore it, or set spool_key_file",
                        path.string());
    }
    TWINFER_RETURN_IF_ERROR(SpoolKey::create_file(path));
  }
  return SpoolKey::load_file(path);
}

Result<std::shared_ptr<Spool>> create_spool(const SpoolOptions& options) {
  const Status creation_permission = check_creation_permission(options);
  if (options.database_url.empty() && !has_spool_file(options)) {
    TWINFER_RETURN_IF_ERROR(creation_permission);
  }
  TWINFER_RETURN_IF_ERROR(check_log_origin(options));
  TWINFER_ASSIGN_OR_RETURN(auto connection, open_spool_connection(options));
  if (options.wrap_connection) {
    connection = options.wrap_connection(std::move(connection));
  }
  TWINFER_ASSIGN_OR_RETURN(SpoolKey key, load_or_create_key(options, *connection));
  auto spool = std::make_shared<Spool>(options, std::move(connection), std::move(key));
  TWINFER_RETURN_IF_ERROR(spool->get_database().initialize_tables(creation_permission));
  TWINFER_RETURN_IF_ERROR(convert_format1_rows(spool->get_database()));
  TWINFER_RETURN_IF_ERROR(index_undelivered_reports(spool->get_database()));
  TWINFER_RETURN_IF_ERROR(convert_to_tombstones(spool->get_database()));
  return spool;
}

// The column `retention_start_us` only finds a candidate. Its record must confirm the expiry, or it repairs the column.
// A request with an alert or a queued retraction stays until that ends. Returns whether the batch was limited by its
// bytes.
bool delete_expired_requests(Transaction& transaction, uint64_t retention_us) {
  const auto now_us = int64_t(transaction.get_clock_us());
  const int64_t limit_us = now_us - int64_t(retention_us);
  const std::vector<std::string> ids = transaction.query_ids(
      fmt::format(
          "SELECT id FROM requests WHERE retention_start_us < ?1 AND (SELECT 1 FROM identifiers WHERE digest "
          "IN (?3, ?4) AND identifiers.id = requests.id LIMIT 1) IS NULL AND {} ORDER BY retention_start_us LIMIT ?2",
          transaction.get_claim_condition("requests.id")),
      {uint64_t(limit_us), kMaxExpiredCountPerPurge, compute_mark_digest(transaction, RecheckMark::kMisfiled),
       compute_identifier_digest(transaction, IdentifierKind::kRetraction, kHl7Destination)});
  const std::span<const std::string> batch = select_first_batch(transaction, ids);
  for (RequestRow& row : load_rows(transaction, batch)) {
    const bool is_unfinished =
        !row.reports.empty() || (row.stored && RequestState(row.stored->state()) == RequestState::kPending);
    // Before format 4, a record had only the times of the database's clock.
    if (!is_unfinished && row.stored && row.stored->retention_start_us() == 0) {
      const int64_t age_us = transaction.get_state().database_time_us() -
                             std::max(row.stored->end_time_us(), row.stored->report_end_time_us());
      row.stored->set_retention_start_us(std::max<int64_t>(std::min(now_us - age_us, now_us), 1));
      save_row(transaction, row);
    }
    if (is_unfinished || (row.stored && int64_t(row.stored->retention_start_us()) >= limit_us)) {
      transaction.execute_statement("UPDATE requests SET retention_start_us = NULLIF(?2, 0) WHERE id = ?1",
                                    {row.id, is_unfinished ? 0 : row.stored.value().retention_start_us()});
    } else if (!row.stored || !has_mark(row.stored->recheck(), RecheckMark::kMisfiled)) {
      if (row.stored) {
        store_expired_report(transaction, row.id, *row.stored, may_lack_transmissions(transaction, row));
      }
      delete_row(transaction, row);
    }
  }
  delete_old_expired_reports(transaction);
  return batch.size() < ids.size();
}

// Another gateway's files may show that the request is erased or lost, or has another outcome.
Status check_request_visibility(Transaction& transaction, const std::string& id, const std::string& gateway_name) {
  Status status = check_other_gateways(transaction, gateway_name);
  if (status.is_ok() || transaction.get_tombstones().is_request_erased(id)) {
    return {};
  }
  const SqlRows rows = transaction.query_rows("SELECT number FROM requests WHERE id = ?1", {id});
  return !rows.empty() && rows[0][0].integer > transaction.get_state().restored_event_count() ? Status() : status;
}

SpoolUsage read_usage(Transaction& transaction) {
  const wire::SpoolState& state = transaction.get_state();
  const auto to_size = [](int64_t count) { return size_t(std::max<int64_t>(count, 0)); };
  SpoolUsage usage = {.used_bytes = to_size(state.work_bytes()),
                      .result_bytes = to_size(state.used_bytes() - state.work_bytes()),
                      .undelivered_count = to_size(state.undelivered_count()),
                      .refused_count = to_size(state.refused_count()),
                      .held_count = to_size(state.held_count()),
                      .rechecks = count_recheck_marks(transaction),
                      .erasure_count = transaction.get_tombstones().get_erasure_count()};
  usage.rechecks.misfiled_count += count_expired_alerts(transaction);
  for (const RequestRow& row : load_rows(transaction, list_oldest_ids(transaction))) {
    if (row.stored && row.pending) {
      Duration& age = usage.oldest_pending_ages[size_t(row.pending->queue.get_priority())];
      age = std::max<Duration>(age,
                               std::chrono::microseconds(state.database_time_us() - row.stored->acceptance_time_us()));
    }
  }
  return usage;
}

}  // namespace

Result<std::shared_ptr<Spool>> Spool::open_spool(const SpoolOptions& options) {
  Result<std::shared_ptr<Spool>> spool = create_spool(options);
  if (!spool.is_ok()) {
    return options.database_url.empty() ? add_context(add_recovery_hint(spool.get_error()),
                                                      "spool " + (options.data_directory / kSpoolFileName).string())
                                        : add_context(spool.get_error(), "the spool at database_url");
  }
  return spool;
}

Spool::Spool(SpoolOptions options, std::unique_ptr<storage::SqlConnection> connection, SpoolKey key)
    : options_(std::move(options)), database_(std::move(connection), std::move(key), options_) {}

Result<RequestRecord> Spool::read_request(RequestId id) {
  return database_.run_read([&](Transaction& transaction) -> Result<RequestRecord> {
    TWINFER_RETURN_IF_ERROR(check_request_visibility(transaction, id.to_bytes(), options_.gateway_name));
    return gateway::read_request(transaction, id.to_bytes());
  });
}

Result<wire::ImageIdentifiers> Spool::read_identifiers(RequestId id) {
  return database_.run_read([&](Transaction& transaction) -> Result<wire::ImageIdentifiers> {
    const std::optional<RequestRow> row = load_row(transaction, id.to_bytes());
    if (!row || !row->stored) {
      return gateway::read_request(transaction, id.to_bytes()).get_error();
    }
    return row->get_image();
  });
}

Result<std::vector<RequestRecord>> Spool::list_recent(size_t max_count) {
  return database_.run_read([&](Transaction& transaction) -> Result<std::vector<RequestRecord>> {
    std::vector<RequestRecord> records;
    // One at a time, since a record with a mask can have many MiB.
    for (const std::string& id :
         transaction.query_ids("SELECT id FROM requests ORDER BY number DESC LIMIT ?1", {max_count})) {
      if (!check_request_visibility(transaction, id, options_.gateway_name).is_ok()) {
        break;
      }
      if (Result<RequestRecord> record = gateway::read_request(transaction, id); record.is_ok()) {
        std::vector<int64_t>& logits = record->logits_fixed_point;
        logits.resize(std::min(logits.size(), record->version->manifest.labels.size()));
        logits.shrink_to_fit();
        records.push_back(*std::move(record));
      }
    }
    return records;
  });
}

Result<WorkAssignment> Spool::exchange_work(const WorkReport& report) {
  Result<WorkAssignment> assignment =
      database_.run_concurrent({}, [&](Transaction& transaction) -> Result<WorkAssignment> {
        return gateway::exchange_work(transaction, report, acceptor_token_);
      });
  if (assignment.is_ok() && assignment->has_undelivered_reports && !assignment->stored_records.empty()) {
    reports_.notify_waiters();
  }
  return assignment;
}

Result<SpoolUsage> Spool::run_maintenance(bool deletes_expired) {
  // First, since it frees space on a full disk. A failure shows in the health.
  std::ignore = database_.erase_deleted_rows();
  database_.check_recovery();
  // The exclusive part delays every gateway, so it has only what needs that.
  const Result<bool> is_replicated = database_.run_write([&](Transaction& transaction) -> Result<bool> {
    transaction.renew_leases();
    forget_old_changes(transaction);
    transaction.get_tombstones().collect_new_tombstones(transaction);
    compact_queues(transaction);
    update_min_due_times(transaction);
    delete_ended_study_leases(transaction);
    delete_expired_exclusions(transaction, options_.retention);
    return transaction.get_connection().is_replicated();
  });
  database_.update_watermark_file();
  TWINFER_RETURN_IF_ERROR(is_replicated);
  std::ignore = database_.continue_erasing_stale_copies();  // An erasure repeats it, and reports its error.
  const TimePoint expiry_deadline = std::chrono::steady_clock::now() + kMaxExpiryDuration;
  for (bool has_more = deletes_expired; has_more;) {
    TWINFER_ASSIGN_OR_RETURN(has_more, database_.run_concurrent({}, [&](Transaction& transaction) -> Result<bool> {
      return delete_expired_requests(transaction, to_microseconds(options_.retention)) &&
             std::chrono::steady_clock::now() < expiry_deadline;
    }));
  }
  return database_.run_concurrent({}, [&](Transaction& transaction) -> Result<SpoolUsage> {
    repair_report_schedules(transaction);
    SpoolUsage usage = read_usage(transaction);
    usage.is_replicated = *is_replicated;
    return usage;
  });
}

Status Spool::store_statistics() {
  TWINFER_RETURN_IF_ERROR(merge_outcome_counts(database_));  // First, so that an outage leaves the others in memory.
  return add_statistics(database_, statistics_.take_groups());
}

}  // namespace twinfer::gateway
