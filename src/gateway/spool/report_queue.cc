#include "gateway/spool/report_queue.h"

#include <spdlog/spdlog.h>

#include "gateway/spool/identifier_index.h"
#include "gateway/spool/recent_changes.h"
#include "gateway/spool/request_rows.h"
#include "gateway/spool/restored_reports.h"
#include "gateway/spool/tombstone_store.h"

namespace twinfer::gateway {
namespace {

constexpr const char* kReportTable = "reports";
constexpr uint64_t kNeverUs = INT64_MAX;
constexpr const char* kEraseStatement =
    "DELETE FROM reports WHERE request_id = ?1 {} RETURNING lane IS NOT NULL, refusal_count, hold_cause IS NOT NULL, "
    "length(context), (SELECT record FROM requests WHERE id = ?1), "
    "(SELECT length(preview) FROM previews WHERE previews.request_id = ?1)";
constexpr const char* kRetryStatement =
    "UPDATE reports SET due_us = CASE WHEN lease_token = 0 THEN 0 ELSE due_us END WHERE ";
// Starts the column `last_error` of an overdue report, so that a query finds it without decrypting its request.
constexpr std::string_view kOverduePrefix = "overdue: ";
// The damaged reports that one claim passes over.
constexpr size_t kMaxDamagedCount = 16;
constexpr size_t kReleaseBatchSize = 64;
// Bounds the delay of a retry, and of a report whose lease has ended.
constexpr Duration kReportPollInterval = std::chrono::milliseconds(500);

// Reports leave in the order of their lanes. A report has no lane until its request has ended, or while it is held.
uint64_t get_lane(Priority priority, bool is_retry) { return 2 * uint64_t(priority) + is_retry; }

// The statement must bind kOverduePrefix as ?1.
std::string get_overdue_condition() {
  return fmt::format("lane IN (1, 3, 5) AND substr(last_error, 1, {}) = ?1", kOverduePrefix.size());
}

// For the attempt after `failure_count` failures. Reports that have failed together do not return together.
uint64_t compute_retry_time_us(Transaction& transaction, Duration min_delay, uint64_t failure_count) {
  const Duration delay =
      std::min(min_delay * (int64_t{1} << std::min<uint64_t>(failure_count - 1, 20)), ReportQueue::kMaxRetryDelay);
  return transaction.get_clock_us() +
         uint64_t(double(to_microseconds(delay)) * (1 - get_system_random().generate_fraction() / 4));
}

Error make_unknown_report_error(RequestId id) {
  return make_error(ErrorCode::kNotFound, "request {} has no undelivered report", id.to_hex());
}

// The lane, id, refusal count, context and record of the first due report, and whether it has a preview.
std::optional<SqlRow> find_due_report(Transaction& transaction, const ReportFilter& filter) {
  std::vector<std::string> selections;
  for (uint64_t lane = 0; lane <= get_lane(filter.lowest_priority, true); lane += filter.includes_retries ? 1 : 2) {
    selections.push_back(
        fmt::format("SELECT * FROM (SELECT lane, request_id, refusal_count, context, "
                    "(SELECT record FROM requests WHERE id = request_id), "
                    "(SELECT count(*) FROM previews WHERE previews.request_id = reports.request_id) "
                    "FROM reports WHERE lane = {0} AND due_us <= ?1 "
                    "ORDER BY due_us LIMIT 1) AS lane{0}",
                    lane));
  }
  const SqlRows rows =
      transaction.query_rows(fmt::format("{}", fmt::join(selections, " UNION ALL ")), {transaction.get_clock_us()});
  const auto first = std::ranges::min_element(rows, {}, [](const SqlRow& row) { return row[0].integer; });
  return first == rows.end() ? std::nullopt : std::optional(*first);
}

// The record of the report's request, if `lease` is valid.
std::optional<std::string> check_lease(Transaction& transaction, const Lease& lease) {
  const SqlRows rows = transaction.query_rows(
      "SELECT lease_token, due_us, record FROM reports JOIN requests ON id = request_id WHERE request_id = ?1",
      {lease->id});
  const bool is_valid = !rows.empty() && transaction.is_lease_valid(lease, rows[0][0].integer, rows[0][1].integer);
  return is_valid ? std::optional(rows[0][2].bytes) : std::nullopt;
}

// Removes a report from the state's counters. `row` starts with the columns that kEraseStatement returns.
void subtract_from_counters(Transaction& transaction, const SqlRow& row) {
  wire::SpoolState& state = transaction.get_state();
  state.set_undelivered_count(state.undelivered_count() - int64_t(row[0].integer));
  state.set_refused_count(state.refused_count() - int64_t(row[1].integer >= ReportQueue::kAlertRefusalCount));
  state.set_held_count(state.held_count() - int64_t(row[2].integer));
}

// `condition` may use `parameter` as ?1. Returns the number of reports that meet it.
size_t hold_reports(Transaction& transaction, std::string_view condition, const storage::SqlParameter& parameter,
                    HoldCause cause) {
  const SqlRows rows = transaction.query_rows(
      fmt::format("SELECT lane IS NOT NULL, refusal_count, hold_cause IS NOT NULL FROM reports WHERE {}", condition),
      {parameter});
  if (rows.empty()) {
    return 0;
  }
  for (const SqlRow& row : rows) {
    subtract_from_counters(transaction, row);
  }
  transaction.get_state().set_held_count(transaction.get_state().held_count() + int64_t(rows.size()));
  transaction.execute_statement(
      fmt::format("UPDATE reports SET hold_cause = ?2, lane = NULL, lease_token = 0, due_us = 0, refusal_count = 0, "
                  "last_error = NULL WHERE {}",
                  condition),
      {parameter, uint64_t(cause)});
  return rows.size();
}

// `rows` come from kEraseStatement.
bool record_erasure(Transaction& transaction, const std::string& id, wire::ReportOutcome outcome, const SqlRows& rows) {
  if (rows.empty()) {
    return false;
  }
  if (outcome == wire::REPORT_OUTCOME_DROPPED) {  // So that the watermark shows a restore that revives the report.
    transaction.allocate_event_number();
    record_request_change(transaction, id);
  }
  subtract_from_counters(transaction, rows[0]);
  transaction.add_used_bytes(-int64_t(rows[0][3].integer + rows[0][5].integer));
  transaction.execute_statement("DELETE FROM previews WHERE request_id = ?1", {id});
  start_retention(transaction, id);
  if (Result<wire::SpooledRequest> stored = open_request(transaction, id, rows[0][4].bytes); stored.is_ok()) {
    const size_t previous_size = stored->ByteSizeLong();
    stored->set_retention_start_us(get_retention_start_us(transaction));
    reindex_acquisition(transaction, id, *stored);
    stored->set_report_outcome(outcome);
    stored->set_report_end_time_us(transaction.get_state().database_time_us());
    stored->set_report_refusal_count(uint32_t(rows[0][1].integer));
    if (outcome == wire::REPORT_OUTCOME_CANCELLED) {  // A resend then gets a report.
      stored->set_is_withdrawn(true);
    }
    update_request(transaction, id, *stored, previous_size);
  }
  return true;
}

void record_refusals(Transaction& transaction, const std::string& id, uint64_t previous_count, uint64_t count,
                     std::string_view cause) {
  const uint64_t due_us = count >= ReportQueue::kMaxRefusalCount
                              ? kNeverUs
                              : compute_retry_time_us(transaction, ReportQueue::kMinRetryDelay, count);
  transaction.execute_statement(
      "UPDATE reports SET lane = lane | 1, lease_token = 0, due_us = ?2, refusal_count = ?3, last_error = ?4 "
      "WHERE request_id = ?1",
      {id, due_us, count, cause});
  if (previous_count < ReportQueue::kAlertRefusalCount && count >= ReportQueue::kAlertRefusalCount) {
    transaction.get_state().set_refused_count(transaction.get_state().refused_count() + 1);
  }
}

void store_reference(Transaction& transaction, const std::string& id, wire::SpooledRequest stored,
                     std::string_view reference, bool is_report_stored) {
  if (stored.report_reference() != reference || stored.is_report_stored() != is_report_stored ||
      stored.deferral_count() > 0) {
    const size_t previous_size = stored.ByteSizeLong();
    stored.clear_deferral_count();
    stored.clear_first_deferral_us();
    stored.set_report_reference(std::string(reference));
    stored.set_is_report_stored(is_report_stored);
    update_request(transaction, id, stored, previous_size);
  }
}

// A damaged report gets no further attempts, so that it raises the alert and holds up no other.
std::optional<LeasedReport> lease_report(Transaction& transaction, const SqlRow& row) {
  const std::string& id = row[1].bytes;
  const std::optional<std::string> context = transaction.get_key().open_value(kReportTable, id, row[3].bytes);
  const Result<wire::SpooledRequest> stored = open_request(transaction, id, row[4].bytes);
  Result<RequestRecord> record = convert_request(transaction, id, stored);
  if (!context || !record.is_ok() || record->state == RequestState::kPending) {
    record_refusals(transaction, id, row[2].integer, ReportQueue::kMaxRefusalCount,
                    record.is_ok() ? "the spool's copy of the report is damaged; send the image again"
                                   : record.get_error().message);
    spdlog::error("an undelivered report in the spool is damaged");
    return std::nullopt;
  }
  LeasedReport report = {transaction.acquire_lease(kReportTable, id),
                         *std::move(record),
                         *context,
                         uint32_t(row[2].integer),
                         {stored->predecessor_references().begin(), stored->predecessor_references().end()}};
  if (row[5].integer != 0) {
    report.preview = ReportQueue::load_preview(transaction, id);
  }
  // After a hold, which resets the count, a person may have deleted the report in the PACS.
  report.is_report_stored = stored->is_report_stored() && report.refusal_count > 0;
  report.is_retry = row[0].integer % 2 == 1;
  report.skips_query = stored->skips_query();
  return report;
}

// Empty if the request's record is missing or damaged.
wire::ImageIdentifiers load_identifiers(Transaction& transaction, const std::string& id) {
  const Result<wire::SpooledRequest> stored = load_request(transaction, id);
  return stored.is_ok() ? stored->origin().identifiers() : wire::ImageIdentifiers();
}

Status check_release_order(Transaction& transaction, const std::string& id, const std::optional<Receipt>& receipt) {
  const Result<wire::SpooledRequest> stored = load_request(transaction, id);
  if (!receipt || !stored.is_ok()) {
    return {};
  }
  if (receipt->is_delayed(transaction.get_clock_us()) &&
      stored->refused_correction_number() > receipt->position.event_count) {
    return Error{ErrorCode::kUnavailable, "an image may have corrected the report since this message began"};
  }
  return check_change_order(transaction, stored->origin().identifiers(), stored->key_digest(), receipt);
}

}  // namespace

Result<std::optional<LeasedReport>> ReportQueue::claim_report(const ReportFilter& filter, Duration timeout,
                                                              const std::stop_token& stop_token) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  for (;;) {
    std::unique_lock lock(mutex_);
    const uint64_t change_count = change_count_;
    lock.unlock();
    auto report = database_.run_write([&](Transaction& transaction) -> Result<std::optional<LeasedReport>> {
      std::optional<LeasedReport> leased;
      if (is_paused_) {
        return leased;
      }
      for (size_t count = 0; !leased && count < kMaxDamagedCount && transaction.get_state().undelivered_count() > 0;
           ++count) {
        const std::optional<SqlRow> row = find_due_report(transaction, filter);
        if (!row) {
          break;
        }
        leased = lease_report(transaction, *row);
      }
      return leased;
    });
    const TimePoint now = std::chrono::steady_clock::now();
    if (!report.is_ok() || *report || now >= deadline) {
      return report;
    }
    lock.lock();
    changed_.wait_until(lock, stop_token, std::min(deadline, now + kReportPollInterval),
                        [&] { return change_count_ != change_count; });
    if (stop_token.stop_requested()) {
      return report;
    }
  }
}

Result<bool> ReportQueue::start_delivery(const LeasedReport& report, std::string_view reference) {
  return database_.run_write([&](Transaction& transaction) -> Result<bool> {
    const std::optional<std::string> record = check_lease(transaction, report.lease);
    if (!record) {
      return false;
    }
    TWINFER_ASSIGN_OR_RETURN(wire::SpooledRequest stored, open_request(transaction, report.lease->id, *record));
    store_reference(transaction, report.lease->id, std::move(stored), reference, report.is_report_stored);
    return true;
  });
}

Status ReportQueue::mark_delivered(const LeasedReport& report) {
  return database_.run_write([&](Transaction& transaction) {
    const LeaseGrant& lease = *report.lease;
    transaction.get_state().clear_report_outage();
    record_erasure(transaction, lease.id, wire::REPORT_OUTCOME_DELIVERED,
                   transaction.update_rows(fmt::format(kEraseStatement, "AND lease_token = ?2 AND due_us > ?3"),
                                           {lease.id, lease.token, transaction.get_clock_us()}));
    return Status();
  });
}

Status ReportQueue::mark_refused(const LeasedReport& report, std::string_view cause) {
  return database_.run_write([&](Transaction& transaction) {
    if (check_lease(transaction, report.lease)) {
      transaction.get_state().clear_report_outage();
      record_refusals(transaction, report.lease->id, report.refusal_count, uint64_t{report.refusal_count} + 1, cause);
    }
    return Status();
  });
}

Status ReportQueue::defer_report(const LeasedReport& report, std::string_view cause, Duration alert_delay) {
  return database_.run_write([&](Transaction& transaction) -> Status {
    const std::string& id = report.lease->id;
    const std::optional<std::string> record = check_lease(transaction, report.lease);
    if (!record) {
      return {};
    }
    TWINFER_ASSIGN_OR_RETURN(wire::SpooledRequest stored, open_request(transaction, id, *record));
    const size_t previous_size = stored.ByteSizeLong();
    const uint64_t now_us = transaction.get_clock_us();
    if (!report.is_retry || stored.deferral_count() == 0) {  // A hold or a move also ends a series.
      stored.clear_deferral_count();
      stored.set_first_deferral_us(now_us);
    }
    stored.set_deferral_count(stored.deferral_count() + 1);
    update_request(transaction, id, stored, previous_size);

    const uint64_t alert_time_us = stored.first_deferral_us() + to_microseconds(alert_delay);
    const bool is_overdue = now_us >= alert_time_us;
    const uint64_t due_us = std::min(compute_retry_time_us(transaction, kMinDeferralDelay, stored.deferral_count()),
                                     is_overdue ? kNeverUs : alert_time_us);
    const std::string error = fmt::format("{}{}", is_overdue ? kOverduePrefix : "", cause);
    transaction.execute_statement(
        "UPDATE reports SET lane = lane | 1, lease_token = 0, due_us = ?2, last_error = ?3 WHERE request_id = ?1",
        {id, stored.skips_query() ? now_us : due_us, error});
    transaction.get_state().clear_report_outage();
    return {};
  });
}

Status ReportQueue::release_report(const LeasedReport& report, Duration delay, std::string_view outage) {
  return database_.run_write([&](Transaction& transaction) {
    if (!outage.empty()) {
      transaction.get_state().set_report_outage(std::string(outage));
    }
    transaction.end_lease(report.lease, transaction.get_clock_us() + to_microseconds(delay));
    return Status();
  });
}

Result<std::vector<ReportSummary>> ReportQueue::list_reports(uint32_t min_refusal_count,
                                                             std::optional<RequestId> after_id, size_t max_count,
                                                             bool is_overdue_required) {
  return database_.run_read([&](Transaction& transaction) -> Result<std::vector<ReportSummary>> {
    std::vector<ReportSummary> summaries;
    for (const SqlRow& row : transaction.query_rows(
             fmt::format("SELECT request_id, lane, refusal_count, last_error, due_us, lease_token, {0} FROM reports "
                         "WHERE request_id > ?2 AND {1} AND refusal_count >= ?3 ORDER BY request_id LIMIT ?4",
                         get_overdue_condition(), is_overdue_required ? get_overdue_condition() : "lane IS NOT NULL"),
             {kOverduePrefix, after_id.value_or(RequestId()).bytes, min_refusal_count, max_count})) {
      const Result<RequestId> id = RequestId::parse_bytes(row[0].bytes);
      const uint64_t now_us = transaction.get_clock_us();
      const uint64_t due_us = row[5].integer != 0 ? now_us : std::max(row[4].integer, now_us);
      if (id.is_ok()) {
        summaries.push_back({*id, QueueKey{row[1].integer / 2}.get_priority(), uint32_t(row[2].integer), row[3].bytes,
                             row[6].integer != 0});
      }
      if (id.is_ok() && due_us - now_us <= to_microseconds(kMaxRetryDelay)) {
        summaries.back().retry_delay = std::chrono::microseconds(due_us - now_us);
      }
    }
    return summaries;
  });
}

Result<size_t> ReportQueue::count_overdue_reports() {
  return database_.run_read([&](Transaction& transaction) -> Result<size_t> {
    for (const SqlRow& row :
         transaction.query_rows("SELECT count(*) FROM reports WHERE " + get_overdue_condition(), {kOverduePrefix})) {
      overdue_count_ = row[0].integer;
    }
    return overdue_count_.load();
  });
}

Result<size_t> ReportQueue::retry_reports(std::optional<RequestId> id) {
  Result<size_t> count = database_.run_write([&](Transaction& transaction) -> Result<size_t> {
    const std::string update = kRetryStatement;
    if (!id) {
      return transaction.update_rows(update + "lane IN (1, 3, 5) RETURNING 1").size();
    }
    if (transaction.update_rows(update + "request_id = ?1 AND lane IS NOT NULL RETURNING 1", {id->bytes}).empty()) {
      return make_unknown_report_error(*id);
    }
    return 1;
  });
  notify_waiters();
  return count;
}

Status ReportQueue::drop_report(RequestId id) {
  Status status;
  TombstoneBatch batch = {create_tombstone(wire::Tombstone::DROPPED_REPORT, id.to_bytes())};
  const auto check_report = [&](Transaction& transaction) {
    const bool has_report = !transaction.query_rows("SELECT 1 FROM reports WHERE request_id = ?1", {id.bytes}).empty();
    return status = has_report ? Status() : make_unknown_report_error(id);
  };
  wire::ImageIdentifiers image;
  TWINFER_RETURN_IF_ERROR(database_.run_read([&](Transaction& transaction) {
    image = load_identifiers(transaction, id.to_bytes());
    return check_report(transaction);
  }));
  database_.get_tombstones().append_image_tombstone(wire::Tombstone::CANCELLED_IMAGE, image.patient_id(),
                                                    image.sop_instance_uid(), batch);
  TWINFER_RETURN_IF_ERROR(database_.get_tombstones().add_tombstones(
      std::span(&batch, 1), [&](Transaction& transaction, size_t) { std::ignore = check_report(transaction); }));
  return status;  // The report may have left meanwhile.
}

Result<std::vector<HeldReport>> ReportQueue::list_held_reports(std::optional<RequestId> after_id, size_t max_count) {
  return database_.run_read([&](Transaction& transaction) -> Result<std::vector<HeldReport>> {
    std::vector<HeldReport> reports;
    for (const SqlRow& row : transaction.query_rows(
             "SELECT request_id, hold_cause, context FROM reports WHERE request_id > ?1 AND hold_cause IS NOT NULL "
             "ORDER BY request_id LIMIT ?2",
             {after_id.value_or(RequestId()).bytes, max_count})) {
      if (const Result<RequestId> id = RequestId::parse_bytes(row[0].bytes); id.is_ok()) {
        reports.push_back({*id, HoldCause(row[1].integer),
                           transaction.get_key().open_value(kReportTable, row[0].bytes, row[2].bytes).value_or("")});
      }
    }
    return reports;
  });
}

Result<size_t> ReportQueue::release_holds(std::optional<RequestId> id, const std::optional<Receipt>& receipt,
                                          HoldCause max_cause) {
  size_t row_count = 0;
  // Other transactions run between the batches, so that leases are renewed.
  const auto release_batch = [&](Transaction& transaction) -> Result<size_t> {
    if (id) {
      TWINFER_RETURN_IF_ERROR(check_release_order(transaction, id->to_bytes(), receipt));
      if (!release_hold(transaction, id->to_bytes())) {
        return make_error(ErrorCode::kNotFound, "request {} has no held report", id->to_hex());
      }
      return 1;
    }
    transaction.get_state().clear_holds_new_reports();
    transaction.renew_leases();  // Stores the state.
    size_t released_count = 0;
    row_count = 0;
    for (const SqlRow& row : transaction.query_rows("SELECT request_id FROM reports WHERE hold_cause <= ?1 LIMIT ?2",
                                                    {uint64_t(max_cause), kReleaseBatchSize})) {
      // Checked here and not at the image's arrival, which may precede the tombstone or the restore's recognition.
      if (database_.get_tombstones().is_image_cancelled(load_identifiers(transaction, row[0].bytes))) {
        hold_report(transaction, row[0].bytes, HoldCause::kCancelledImage);
        ++row_count;
      } else if (release_hold(transaction, row[0].bytes)) {
        ++released_count;
        ++row_count;
      }
    }
    return released_count;
  };
  size_t total_count = 0;
  do {
    TWINFER_ASSIGN_OR_RETURN(const size_t released_count, database_.run_write(release_batch));
    total_count += released_count;
    notify_waiters();
  } while (row_count == kReleaseBatchSize);
  return total_count;
}

Status ReportQueue::release_without_query(RequestId request_id, const std::optional<Receipt>& receipt) {
  Status status = database_.run_write([&](Transaction& transaction) -> Status {
    const std::string id = request_id.to_bytes();
    TWINFER_RETURN_IF_ERROR(check_release_order(transaction, id, receipt));
    if (transaction.update_rows(fmt::format("{}request_id = ?1 RETURNING 1", kRetryStatement), {id}).empty()) {
      return make_unknown_report_error(request_id);
    }
    release_hold(transaction, id);
    TWINFER_ASSIGN_OR_RETURN(wire::SpooledRequest stored, load_request(transaction, id));
    const size_t previous_size = stored.ByteSizeLong();
    stored.set_skips_query(true);
    update_request(transaction, id, stored, previous_size);
    return {};
  });
  notify_waiters();
  return status;
}

Status ReportQueue::hold_study(std::string_view study_instance_uid, uint64_t message_id) {
  wire::ImageIdentifiers study;
  study.set_study_instance_uid(std::string(study_instance_uid));
  return database_.run_write([&](Transaction& transaction) {
    record_change(transaction, study, "", message_id);
    transaction.renew_leases();  // Stores the state, also if the study's first image is still being received.
    for (const std::string& id :
         list_indexed_ids(transaction, IdentifierKind::kStudyInstanceUid, study_instance_uid, "", INT32_MAX)) {
      hold_report(transaction, id, HoldCause::kPossibleCorrection);
    }
    return Status();
  });
}

void ReportQueue::repair_schedules(Transaction& transaction) {
  transaction.execute_statement(
      "UPDATE reports SET lane = ?1, lease_token = 0, due_us = 0 WHERE lane < 0 OR lane > 5 OR "
      "(lane IN (0, 1, 2, 3, 4, 5) AND due_us > ?2 AND refusal_count < ?3)",
      {get_lane(Priority::kLive, true), transaction.get_clock_us() + to_microseconds(kMaxRetryDelay),
       kMaxRefusalCount});
}

void ReportQueue::set_paused(bool is_paused) {
  if (is_paused_.exchange(is_paused) && !is_paused) {
    notify_waiters();
  }
}

void ReportQueue::notify_waiters() {
  const std::lock_guard lock(mutex_);
  ++change_count_;
  changed_.notify_all();
}

void ReportQueue::insert_report(Transaction& transaction, const std::string& id, std::string_view delivery_context,
                                std::string_view preview) {
  const std::string context = transaction.get_key().seal_value(kReportTable, id, delivery_context);
  transaction.execute_statement("INSERT INTO reports VALUES (?1, NULL, 0, 0, 0, NULL, ?2, NULL)", {id, context});
  transaction.add_used_bytes(int64_t(context.size()));
  if (!preview.empty()) {
    const std::string sealed = transaction.get_key().seal_value("previews", id, preview);
    transaction.execute_statement("INSERT INTO previews VALUES (?1, ?2)", {id, sealed});
    transaction.add_used_bytes(int64_t(sealed.size()));
  }
}

std::string ReportQueue::load_preview(Transaction& transaction, const std::string& id) {
  for (const SqlRow& row : transaction.query_rows("SELECT preview FROM previews WHERE request_id = ?1", {id})) {
    if (std::optional<std::string> preview = transaction.get_key().open_value("previews", id, row[0].bytes)) {
      return *std::move(preview);
    }
    spdlog::error("a scan's preview in the spool is damaged, so its report gets no overlay");
  }
  return "";
}

void ReportQueue::schedule_report(Transaction& transaction, const std::string& id, Priority priority) {
  transaction.execute_statement("UPDATE reports SET lane = ?2, due_us = ?3 WHERE request_id = ?1",
                                {id, get_lane(priority, false), transaction.get_clock_us()});
  transaction.get_state().set_undelivered_count(transaction.get_state().undelivered_count() + 1);
}

void ReportQueue::raise_priority(Transaction& transaction, const std::string& id, Priority priority) {
  transaction.execute_statement("UPDATE reports SET lane = ?2 + lane % 2 WHERE request_id = ?1 AND lane > ?2",
                                {id, get_lane(priority, false)});
}

void ReportQueue::hold_report(Transaction& transaction, const std::string& id, HoldCause cause) {
  hold_reports(transaction, fmt::format("request_id = ?1 AND (hold_cause IS NULL OR hold_cause < {})", int(cause)), id,
               cause);
}

void ReportQueue::hold_all_reports(Transaction& transaction, uint64_t last_number) {
  constexpr HoldCause kCause = HoldCause::kRestoredSpool;
  const std::string condition = fmt::format(
      "coalesce(hold_cause, 0) < {} AND NOT EXISTS (SELECT 1 FROM requests WHERE id = request_id AND number > ?1)",
      int(kCause));
  if (const size_t count = hold_reports(transaction, condition, last_number, kCause)) {
    spdlog::warn("holding {} reports, which a later correction may have withdrawn; see /v1/reports/held", count);
  }
  if (transaction.get_state().holds_new_reports()) {
    hold_reports(transaction, "hold_cause IS NULL AND request_id IN (SELECT id FROM requests WHERE number > ?1)",
                 last_number, HoldCause::kPossibleReplay);
  }
}

void ReportQueue::hold_possible_replay(Transaction& transaction, const std::string& id) {
  if (transaction.get_state().holds_new_reports()) {
    hold_report(transaction, id, HoldCause::kPossibleReplay);
  }
}

bool ReportQueue::release_hold(Transaction& transaction, const std::string& id) {
  if (transaction.get_state().held_count() == 0 ||
      transaction
          .update_rows(
              "UPDATE reports SET hold_cause = NULL WHERE request_id = ?1 AND hold_cause IS NOT NULL RETURNING 1", {id})
          .empty()) {
    return false;
  }
  transaction.get_state().set_held_count(transaction.get_state().held_count() - 1);
  Result<wire::SpooledRequest> stored = load_request(transaction, id);
  if (stored.is_ok() && (stored->has_similar_successor() || stored->skips_query())) {
    const size_t previous_size = stored->ByteSizeLong();
    stored->clear_has_similar_successor();
    stored->clear_skips_query();  // The administrator did not know the cause of this hold.
    update_request(transaction, id, *stored, previous_size);
  }
  if (!stored.is_ok() || RequestState(stored->state()) != RequestState::kPending) {
    schedule_report(transaction, id, stored.is_ok() ? Priority(stored->priority()) : Priority::kLive);
  }
  return true;
}

bool ReportQueue::erase_report(Transaction& transaction, const std::string& id, wire::ReportOutcome outcome) {
  if (transaction.get_state().uncertain_event_count() > 0) {
    if (const Result<wire::SpooledRequest> stored = load_request(transaction, id); stored.is_ok()) {
      store_reference(transaction, id, *stored, find_report_reference(transaction, id, *stored),
                      stored->is_report_stored());
    }
  }
  return record_erasure(transaction, id, outcome, transaction.update_rows(fmt::format(kEraseStatement, ""), {id}));
}

}  // namespace twinfer::gateway
