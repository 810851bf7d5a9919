#include "gateway/spool/report_queue.h"

#include <spdlog/spdlog.h>

#include "base/random.h"
#include "gateway/spool/identifier_index.h"
#include "gateway/spool/recent_changes.h"
#include "gateway/spool/rejection_notes.h"
#include "gateway/spool/request_changes.h"
#include "gateway/spool/retraction_queue.h"
#include "gateway/spool/row_batches.h"
#include "gateway/spool/study_state.h"
#include "gateway/spool/tombstone_store.h"

namespace twinfer::gateway {
namespace {

constexpr uint64_t kNeverUs = INT64_MAX;
// Starts the column `last_error` of an overdue report, so that a query finds it without decrypting its request.
constexpr std::string_view kOverduePrefix = "overdue: ";
constexpr const char* kRetryCondition = "lane IN (1, 3, 5)";
// The damaged or just claimed reports that one claim passes over.
constexpr size_t kMaxPassedCount = 16;
constexpr size_t kReleaseBatchSize = 64;
// Bounds the delay of a retry, and of a report whose lease has ended.
constexpr Duration kReportPollInterval = std::chrono::milliseconds(500);

// The statement must bind kOverduePrefix as ?1.
std::string get_overdue_condition() {
  return fmt::format("{} AND substr(last_error, 1, {}) = ?1", kRetryCondition, kOverduePrefix.size());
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

// An HL7 message waits for its study's lease. Within a priority, those of studies without a recent message go first,
// so that a large study delays no other. The statement binds the clock as ?7.
std::vector<std::string> list_claim_conditions(Transaction& transaction, const std::string& destination) {
  const std::string claim_condition = transaction.get_claim_condition("request_id");
  if (destination != kHl7Destination) {
    return {claim_condition};
  }
  std::vector<std::string> conditions;
  for (const Duration interval : {kStudyTurnInterval, Duration()}) {
    conditions.push_back(fmt::format("CASE WHEN {} + {} <= ?7 THEN {} ELSE FALSE END",
                                     format_study_lease_end("request_id"), to_microseconds(interval), claim_condition));
  }
  return conditions;
}

// Locks it. COALESCE evaluates no argument after the first one that has a value, so no further request is locked.
std::string find_due_report(Transaction& transaction, const ReportFilter& filter) {
  std::string selections;
  const std::vector<std::string> conditions = list_claim_conditions(transaction, filter.destination);
  for (const Priority priority : std::span(kPriorities).first(size_t(filter.lowest_priority) + 1)) {
    for (std::string condition : conditions) {
      if (priority != Priority::kUrgent && !filter.excluded_patient_id.empty()) {
        condition = fmt::format(
            "CASE WHEN (SELECT 1 FROM identifiers WHERE digest = ?8 AND id = request_id) IS NULL THEN {} ELSE FALSE "
            "END",
            condition);
      }
      for (uint64_t lane = get_lane(priority, false); lane <= get_lane(priority, filter.includes_retries); ++lane) {
        selections += fmt::format(
            "(SELECT request_id FROM reports WHERE destination = ?9 AND lane = {} AND due_us BETWEEN ?{} AND ?7 AND {} "
            "ORDER BY due_us LIMIT 1), ",
            lane, lane + 1, condition);
      }
    }
  }
  const auto get_bound = [&](uint64_t lane) { return get_min_due_us(transaction, lane); };
  const std::string patient_digest =
      compute_identifier_digest(transaction, IdentifierKind::kPatientId, filter.excluded_patient_id);
  const std::vector<std::string> ids =
      transaction.query_ids(fmt::format("SELECT coalesce({}NULL)", selections),
                            {get_bound(0), get_bound(1), get_bound(2), get_bound(3), get_bound(4), get_bound(5),
                             transaction.get_clock_us(), patient_digest, filter.destination});
  return ids.empty() ? "" : ids[0];
}

void schedule_retry(ReportColumns& report, uint64_t due_us, std::string_view cause) {
  report.lane = report.lane.value_or(0) | 1;
  report.lease_token = 0;
  report.due_us = due_us;
  report.last_error = cause;
}

void record_refusals(Transaction& transaction, ReportColumns& report, uint64_t count, std::string_view cause) {
  report.refusal_count = count;
  schedule_retry(report,
                 count >= ReportQueue::kMaxRefusalCount
                     ? kNeverUs
                     : compute_retry_time_us(transaction, ReportQueue::kMinRetryDelay, count),
                 cause);
}

void apply_retry_command(Transaction& transaction, const LeasedReport& report, ReportColumns& columns) {
  if (transaction.get_state().retry_command_count() != report.retry_command_count) {
    columns.due_us = 0;
  }
}

// A damaged report gets no further attempts, so that it raises the alert and holds up no other.
std::optional<LeasedReport> lease_report(Transaction& transaction, RequestRow& row, const std::string& destination) {
  ReportColumns& columns = row.reports.at(destination);
  const wire::Delivery* delivery = row.stored ? find_delivery(*row.stored, destination) : nullptr;
  Result<RequestRecord> record = convert_request(transaction, row.id, row.stored);
  if (!row.delivery_context || delivery == nullptr || !record.is_ok() || record->state == RequestState::kPending) {
    record_refusals(transaction, columns, ReportQueue::kMaxRefusalCount,
                    record.is_ok() ? "the spool's copy of the report is damaged; send the image again"
                                   : record.get_error().message);
    spdlog::error("an undelivered report in the spool is damaged");
    return std::nullopt;
  }
  const wire::SpooledRequest& stored = row.stored.value();
  const Lease lease = transaction.create_lease("reports", row.id);
  columns.lease_token = lease->token;
  const uint64_t due_us = std::exchange(columns.due_us, transaction.get_lease_end_us());
  return LeasedReport{
      .lease = lease,
      .destination = destination,
      .study_uid = row.get_image().study_instance_uid(),
      .patient_id = row.get_image().patient_id(),
      .record = *std::move(record),
      .delivery_context = *row.delivery_context,
      .refusal_count = uint32_t(columns.refusal_count),
      .predecessor_references = {stored.predecessor_references().begin(), stored.predecessor_references().end()},
      .preview = delivery->needs_preview() ? load_preview(transaction, row) : "",
      // After a hold, which resets the count, a person may have deleted the report in the PACS.
      .is_report_stored = delivery->is_report_stored() && columns.refusal_count > 0,
      .is_retry = columns.lane.value_or(0) % 2 == 1,
      .skips_query = stored.skips_query(),
      .site_findings = load_site_findings(stored),
      .is_preview_reduced = stored.is_preview_reduced(),
      .due_us = due_us,
      .retry_command_count = transaction.get_state().retry_command_count()};
}

std::optional<LeasedReport> lease_due_report(Transaction& transaction, const ReportFilter& filter,
                                             bool& has_other_reports) {
  std::optional<LeasedReport> report;
  for (size_t count = 0; !report && count < kMaxPassedCount && transaction.get_state().undelivered_count() > 0;
       ++count) {
    const std::string id = find_due_report(transaction, filter);
    std::optional<RequestRow> row = id.empty() ? std::nullopt : load_row(transaction, id);
    if (!row) {
      break;
    }
    // The query may have read the row before another transaction's commit.
    has_other_reports |= row->reports.size() > 1 && !transaction.is_exclusive();
    if (const auto entry = row->reports.find(filter.destination);
        entry != row->reports.end() && entry->second.lane && entry->second.due_us <= transaction.get_clock_us()) {
      if (is_report_rejected(transaction, *row)) {  // The note has come from another spool or from the tombstone file.
        apply_report_event(transaction, *row, ReportEvent::kHold);
      } else {
        report = lease_report(transaction, *row, filter.destination);
      }
      save_row(transaction, *row);
    }
  }
  return report;
}

Status check_release_order(Transaction& transaction, const RequestRow& row, const std::optional<Receipt>& receipt) {
  const MessageOrder order = get_message_order(receipt, transaction.get_clock_us());
  if (row.stored && order.may_precede(row.stored->last_submission_number(), row.stored->message_id())) {
    return Error{ErrorCode::kUnavailable, "an image may have corrected the report since this message began"};
  }
  return row.stored ? check_change_order(transaction, row.get_image(), row.stored->key_digest(), order) : Status();
}

// Keeps the order of `summaries`, and at most `max_count` requests.
void add_retractions(std::span<const RequestId> ids, size_t max_count, std::vector<ReportSummary>& summaries) {
  for (const RequestId& id : ids) {
    summaries.push_back({.request_id = id,
                         .destination = std::string(kHl7Destination),
                         .last_error = "the receiver has not acknowledged the retraction; see the log",
                         .retry_delay = Duration()});
  }
  std::ranges::stable_sort(summaries, {}, &ReportSummary::request_id);
  std::set<RequestId> kept_ids;
  std::erase_if(summaries, [&](const ReportSummary& summary) {
    kept_ids.insert(summary.request_id);
    return kept_ids.size() > max_count;
  });
}

void make_due(UndeliveredReports& reports) {
  for (auto& [destination, report] : reports) {
    report.due_us = report.lease_token == 0 ? 0 : report.due_us;
  }
}

// The receiver has the message also if a hold, a correction or a cancellation has ended the lease meanwhile.
void record_message_outcome(RequestRow& row, uint64_t lease_token, bool is_acknowledged) {
  wire::Delivery* delivery = row.stored ? find_delivery(*row.stored, kHl7Destination) : nullptr;
  if (delivery == nullptr) {
    return;
  }
  auto& tokens = *delivery->mutable_unresolved_tokens();
  tokens.erase(std::remove(tokens.begin(), tokens.end(), lease_token), tokens.end());
  delivery->set_is_acknowledged(delivery->is_acknowledged() || is_acknowledged);
}

void record_start(const LeasedReport& report, std::string_view reference, RequestRow& row, wire::Delivery& delivery) {
  row.stored.value().set_report_reference(std::string(reference));
  row.stored->clear_is_image_outdated();  // Its cause has also held the report, so somebody has released that since.
  if (!report.skips_query && row.stored->recheck().is_orphaned()) {  // The PACS has confirmed the image since.
    row.stored->mutable_recheck()->clear_is_orphaned();
    row.stored->mutable_recheck()->clear_is_image_absent();
    row.stored->mutable_recheck()->set_revision(row.stored->recheck().revision() + 1);
  }
  delivery.clear_deferral_count();
  delivery.clear_first_deferral_us();
  delivery.set_start_token(report.lease->token);
  delivery.set_is_report_stored(report.is_report_stored);
}

}  // namespace

Result<std::optional<LeasedReport>> ReportQueue::claim_report(const ReportFilter& filter, Duration timeout,
                                                              const std::stop_token& stop_token) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  for (;;) {
    std::unique_lock lock(mutex_);
    const uint64_t change_count = change_count_;
    lock.unlock();
    bool has_other_reports = false;
    auto report = database_.run_concurrent({}, [&](Transaction& transaction) -> Result<std::optional<LeasedReport>> {
      return lease_due_report(transaction, filter, has_other_reports);
    });
    if (has_other_reports) {  // Another destination's claim skips a request while it is locked.
      notify_waiters();
    }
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

Result<bool> ReportQueue::change_leased_report(const LeasedReport& report, const LeasedReportChange& change_report,
                                               StudyAccess study_access) {
  const bool uses_study = study_access != StudyAccess::kNone && report.destination == kHl7Destination;
  const bool ends_message = uses_study && study_access != StudyAccess::kLock;
  const std::vector<std::string> lock_subjects(uses_study ? 1 : 0, get_study_lock_subject(report.study_uid));
  bool has_other_reports = false;
  Result<bool> is_valid = database_.run_concurrent(lock_subjects, [&](Transaction& transaction) -> Result<bool> {
    if (ends_message) {
      release_study_lease(transaction, report.study_uid, report.lease->token);
    }
    std::optional<RequestRow> row = lock_row(transaction, report.lease->id);
    if (!row) {
      return false;
    }
    if (ends_message) {
      record_message_outcome(*row, report.lease->token, study_access == StudyAccess::kReleaseAcknowledged);
    }
    const auto entry = row->reports.find(report.destination);
    has_other_reports = row->reports.size() > 1 && !transaction.is_exclusive();
    if (entry == row->reports.end() ||
        !transaction.is_lease_valid(report.lease, entry->second.lease_token, entry->second.due_us)) {
      if (ends_message) {
        save_row(transaction, *row);
      }
      return false;
    }
    wire::Delivery* delivery = row->stored ? find_delivery(*row->stored, report.destination) : nullptr;
    if (delivery == nullptr) {
      return make_damage_error(row->id);
    }
    change_report(transaction, *row, *delivery, entry->second);
    save_row(transaction, *row);
    return true;
  });
  if (has_other_reports) {  // See claim_report().
    notify_waiters();
  }
  return is_valid;
}

Status ReportQueue::end_attempt(const LeasedReport& report, std::string_view outage,
                                const LeasedReportChange& change_report, StudyAccess study_access) {
  // It rarely changes, so most attempts need no exclusive transaction.
  if (database_.get_report_outage(report.destination) != outage) {
    TWINFER_RETURN_IF_ERROR(database_.run_write([&](Transaction& transaction) {
      auto& outages = *transaction.get_mutable_state().mutable_report_outages();
      outages[report.destination] = outage;
      if (outage.empty()) {
        outages.erase(report.destination);
      }
      return Status();
    }));
  }
  TWINFER_RETURN_IF_ERROR(change_leased_report(report, change_report, study_access));
  return {};
}

Result<bool> ReportQueue::start_delivery(const LeasedReport& report, std::string_view reference) {
  return change_leased_report(report, [&](Transaction&, RequestRow& row, wire::Delivery& delivery, ReportColumns&) {
    record_start(report, reference, row, delivery);
  });
}

Result<std::optional<WorklistPriority>> ReportQueue::start_message(const LeasedReport& report,
                                                                   const MessageStart& start) {
  std::optional<WorklistPriority> priority;
  const auto start_transmission = [&](Transaction& transaction, RequestRow& row, wire::Delivery& delivery,
                                      ReportColumns& columns) {
    if (!acquire_study_lease(transaction, report.study_uid, report.lease->token, start.study_lease_duration)) {
      columns.lease_token = columns.due_us = 0;
      return;
    }
    const WorklistPriority own_priority = std::max(WorklistPriority(delivery.sent_priority()), start.priority);
    record_start(report, start.reference, row, delivery);
    delivery.clear_retraction_mask();  // The PACS has confirmed the image since.
    delivery.clear_former_order_mask();
    record_sent_subject(start.subject, delivery);
    store_site_findings(start.findings, row.stored.value());
    delivery.set_sent_priority(uint32_t(own_priority));
    delivery.add_unresolved_tokens(report.lease->token);
    priority = std::max(own_priority, load_study_priority(transaction, row.get_image(), start.subject));
  };
  TWINFER_RETURN_IF_ERROR(change_leased_report(report, start_transmission, StudyAccess::kLock));
  return priority;
}

Status ReportQueue::record_late_refusal(const ControlIdSource& source, const std::string& cause) {
  std::set<std::string> predecessor_ids;
  const Status status = database_.run_concurrent({}, [&](Transaction& transaction) {
    const std::vector<std::string> ids = transaction.query_ids("SELECT id FROM requests WHERE id BETWEEN ?1 AND ?2",
                                                               {source.first_id.bytes, source.last_id.bytes});
    for (RequestRow& row : lock_rows(transaction, {ids.begin(), ids.end()})) {
      wire::Delivery* delivery = row.stored ? find_delivery(*row.stored, kHl7Destination) : nullptr;
      if (source.subject_index) {
        queue_retraction(transaction, row, 1U << *source.subject_index);
      } else if (delivery != nullptr && has_acknowledgement(*delivery)) {
        if (delivery->outcome() == wire::REPORT_OUTCOME_DELIVERED) {
          delivery->set_outcome(wire::REPORT_OUTCOME_DROPPED);
          delivery->set_drop_cause(cause);
        }
        delivery->clear_is_acknowledged();
        delivery->clear_unresolved_tokens();
        const auto& sent_ids = row.stored.value().sent_predecessor_ids();
        predecessor_ids.insert(sent_ids.begin(), sent_ids.end());
      }
      save_row(transaction, row);
    }
    return Status();
  });
  return status.is_ok() ? requeue_replaced_retractions(database_, predecessor_ids) : status;
}

Status ReportQueue::mark_delivered(const LeasedReport& report) {
  const auto record_delivery = [&](Transaction& transaction, RequestRow& row, wire::Delivery&, ReportColumns&) {
    end_delivery(transaction, row, report.destination, ReportState::kDelivered);
  };
  return end_attempt(report, "", record_delivery, StudyAccess::kReleaseAcknowledged);
}

Status ReportQueue::mark_refused(const LeasedReport& report, std::string_view cause) {
  const auto record_refusal = [&](Transaction& transaction, RequestRow&, wire::Delivery&, ReportColumns& columns) {
    record_refusals(transaction, columns, columns.refusal_count + 1, cause);
    apply_retry_command(transaction, report, columns);
  };
  return end_attempt(report, "", record_refusal, StudyAccess::kReleaseRefused);
}

Status ReportQueue::defer_report(const LeasedReport& report, std::string_view cause, Duration alert_delay,
                                 bool has_delay, Duration max_delay) {
  return end_attempt(
      report, "", [&](Transaction& transaction, RequestRow& row, wire::Delivery& delivery, ReportColumns& columns) {
        const uint64_t now_us = transaction.get_clock_us();
        if (!report.is_retry || delivery.deferral_count() == 0) {  // A hold or a move also ends a series.
          delivery.clear_deferral_count();
          delivery.set_first_deferral_us(now_us);
        }
        delivery.set_deferral_count(std::max(delivery.deferral_count() + uint32_t(has_delay), 1U));
        const uint64_t alert_time_us = delivery.first_deferral_us() + to_microseconds(alert_delay);
        const bool is_overdue = now_us >= alert_time_us;
        const uint64_t due_us =
            std::min({compute_retry_time_us(transaction, kMinDeferralDelay, delivery.deferral_count()),
                      now_us + to_microseconds(max_delay), is_overdue ? kNeverUs : alert_time_us});
        const uint64_t undelayed_us = is_overdue ? now_us : report.due_us;
        schedule_retry(columns, row.stored.value().skips_query() || !has_delay ? undelayed_us : due_us,
                       fmt::format("{}{}", is_overdue ? kOverduePrefix : "", cause));
        apply_retry_command(transaction, report, columns);
      });
}

Status ReportQueue::release_report(const LeasedReport& report, Duration delay, std::string_view outage) {
  return end_attempt(report, outage.empty() ? database_.get_report_outage(report.destination) : std::string(outage),
                     [&](Transaction& transaction, RequestRow&, wire::Delivery&, ReportColumns& columns) {
                       columns.lease_token = 0;
                       columns.due_us = delay == Duration() ? 0 : transaction.get_clock_us() + to_microseconds(delay);
                     });
}

Result<std::vector<ReportSummary>> ReportQueue::list_reports(uint32_t min_refusal_count,
                                                             std::optional<RequestId> after_id, size_t max_count,
                                                             bool is_overdue_required) {
  return database_.run_read([&](Transaction& transaction) -> Result<std::vector<ReportSummary>> {
    std::vector<ReportSummary> summaries;
    const std::string condition =
        fmt::format("{} AND refusal_count >= ?3", is_overdue_required ? get_overdue_condition() : "lane IS NOT NULL");
    for (const SqlRow& row : transaction.query_rows(
             fmt::format("SELECT request_id, lane, refusal_count, last_error, due_us, lease_token, {0}, destination "
                         "FROM reports WHERE {1} AND request_id IN (SELECT DISTINCT request_id FROM reports WHERE "
                         "request_id > ?2 AND {1} ORDER BY request_id LIMIT ?4) ORDER BY request_id, destination",
                         get_overdue_condition(), condition),
             {kOverduePrefix, after_id.value_or(RequestId()).bytes, min_refusal_count, max_count})) {
      const Result<RequestId> id = RequestId::parse_bytes(row[0].bytes);
      const uint64_t now_us = transaction.get_clock_us();
      const uint64_t due_us = row[5].integer != 0 ? now_us : std::max(row[4].integer, now_us);
      if (id.is_ok()) {
        summaries.push_back({*id, row[7].bytes, QueueKey{row[1].integer / 2}.get_priority(), uint32_t(row[2].integer),
                             row[3].bytes, row[6].integer != 0});
      }
      if (id.is_ok() && due_us - now_us <= to_microseconds(kMaxRetryDelay)) {
        summaries.back().retry_delay = std::chrono::microseconds(due_us - now_us);
      }
    }
    if (min_refusal_count == 0 && !is_overdue_required) {
      add_retractions(list_retraction_ids(transaction, after_id.value_or(RequestId()), max_count), max_count,
                      summaries);
    }
    return summaries;
  });
}

Result<std::map<std::string, Backlog>> ReportQueue::count_backlogs() {
  return database_.run_read([&](Transaction& transaction) -> Result<std::map<std::string, Backlog>> {
    std::map<std::string, Backlog> backlogs;
    size_t overdue_count = 0;
    for (const SqlRow& row :
         transaction.query_rows("SELECT destination, count(lane) FROM reports GROUP BY destination")) {
      backlogs[row[0].bytes].report_count = row[1].integer;
    }
    for (const SqlRow& row :
         transaction.query_rows(fmt::format("SELECT destination, count(*) FROM reports WHERE {} GROUP BY destination",
                                            get_overdue_condition()),
                                {kOverduePrefix})) {
      overdue_count += backlogs[row[0].bytes].overdue_count = row[1].integer;
    }
    overdue_count_ = overdue_count;
    return backlogs;
  });
}

Result<size_t> ReportQueue::retry_reports(std::optional<RequestId> id) {
  Result<size_t> count = database_.run_write([&](Transaction& transaction) -> Result<size_t> {
    transaction.get_mutable_state().set_retry_command_count(transaction.get_state().retry_command_count() + 1);
    if (!id) {
      transaction.get_mutable_state().clear_min_due_times_us();
      return transaction
          .query_rows(fmt::format(
              "UPDATE reports SET due_us = CASE WHEN lease_token = 0 THEN 0 ELSE due_us END WHERE {} RETURNING 1",
              kRetryCondition))
          .size();
    }
    std::optional<RequestRow> row = load_row(transaction, id->to_bytes());
    if (!row || row->get_report_state() != ReportState::kQueued) {
      return make_unknown_report_error(*id);
    }
    make_due(row->reports);
    save_row(transaction, *row);
    return 1;
  });
  notify_waiters();
  return count;
}

Status ReportQueue::drop_report(RequestId id, const std::optional<Receipt>& receipt,
                                const std::function<void()>& log_command) {
  TWINFER_ASSIGN_OR_RETURN(const bool had_retraction, drop_retraction(database_, id, log_command));
  if (had_retraction) {
    return {};
  }
  const auto load_image = [&](Transaction& transaction) -> Result<wire::ImageIdentifiers> {
    const std::optional<RequestRow> row = load_row(transaction, id.to_bytes());
    return row && !row->reports.empty() ? Result(row->get_image()) : make_unknown_report_error(id);
  };
  Result<wire::ImageIdentifiers> image = database_.run_read(load_image);
  TWINFER_RETURN_IF_ERROR(image);
  TombstoneBatch batch = {create_tombstone(wire::Tombstone::DROPPED_REPORT, id.to_bytes())};
  database_.get_tombstones().append_image_tombstone(wire::Tombstone::CANCELLED_IMAGE, image->patient_id(),
                                                    image->sop_instance_uid(), batch);
  if (log_command) {
    log_command();
  }
  return database_.get_tombstones().add_tombstones(
      std::span(&batch, 1), nullptr, [&](Transaction& transaction, size_t) -> Status {
        TWINFER_RETURN_IF_ERROR(load_image(transaction));  // The report may have been delivered meanwhile.
        return receipt ? check_sender_waits(*receipt) : Status();
      });
}

// Other transactions run between the batches, so that leases are renewed.
Result<size_t> ReportQueue::drop_destination(const std::string& destination) {
  std::vector<TombstoneBatch> batches;
  for (std::vector<std::string> ids; batches.empty() || ids.size() == kReleaseBatchSize;) {
    TWINFER_RETURN_IF_ERROR(database_.run_read([&](Transaction& transaction) {
      ids = transaction.query_ids(
          "SELECT request_id FROM reports WHERE destination = ?1 AND request_id > ?2 ORDER BY request_id LIMIT ?3",
          {destination, ids.empty() ? RequestId().to_bytes() : ids.back(), kReleaseBatchSize});
      return Status();
    }));
    TombstoneBatch& batch = batches.emplace_back();
    for (const std::string& id : ids) {
      batch.emplace_back(create_tombstone(wire::Tombstone::DROPPED_DELIVERY, id + destination)).set_cause(destination);
    }
  }
  TWINFER_ASSIGN_OR_RETURN(size_t dropped_count,
                           destination == kHl7Destination ? drop_all_retractions(database_) : Result<size_t>(0));
  TWINFER_RETURN_IF_ERROR(
      database_.get_tombstones().add_tombstones(batches, [&](Transaction& transaction, size_t batch_index) {
        dropped_count += batches[batch_index].size();
        transaction.get_mutable_state().mutable_report_outages()->erase(destination);
      }));
  return dropped_count;
}

Result<std::vector<HeldReport>> ReportQueue::list_held_reports(std::optional<RequestId> after_id, size_t max_count) {
  return database_.run_read([&](Transaction& transaction) -> Result<std::vector<HeldReport>> {
    std::vector<HeldReport> reports;
    for (const RequestRow& row : RowRange(
             transaction,
             list_report_ids(transaction, "hold_cause IS NOT NULL", after_id ? after_id->to_bytes() : "", max_count))) {
      const std::optional<HoldCause> cause = row.get_hold_cause();
      if (const Result<RequestId> id = RequestId::parse_bytes(row.id); id.is_ok() && cause) {
        reports.push_back({*id, *cause, row.delivery_context.value_or("")});
      }
    }
    return reports;
  });
}

Status ReportQueue::release_hold(RequestId id, const std::optional<Receipt>& receipt, bool skips_query) {
  Status status = database_.run_write([&](Transaction& transaction) -> Status {
    std::optional<RequestRow> row = load_row(transaction, id.to_bytes());
    TWINFER_RETURN_IF_ERROR(row ? check_release_order(transaction, *row, receipt) : Status());
    if (!row || row->reports.empty() || !(skips_query || row->get_hold_cause())) {
      return skips_query ? make_unknown_report_error(id)
                         : make_error(ErrorCode::kNotFound, "request {} has no held report", id.to_hex());
    }
    reconcile_rows(transaction, ReleaseEvent(), std::span(&*row, 1));
    if (skips_query && row->stored) {
      make_due(row->reports);
      row->stored->set_skips_query(true);
      save_row(transaction, *row);
    }
    return skips_query && !row->stored ? make_damage_error(row->id) : Status();
  });
  notify_waiters();
  return status;
}

// Other transactions run between the batches, so that leases are renewed.
Result<size_t> ReportQueue::release_all_holds(HoldCause max_cause) {
  size_t released_count = 0;
  std::vector<std::string> ids;
  bool has_more = false;
  do {
    TWINFER_RETURN_IF_ERROR(database_.run_write([&](Transaction& transaction) {
      wire::SpoolState& state = transaction.get_mutable_state();
      if (state.is_restore_open() || state.is_replay_expected()) {
        state.set_restore_end_event_count(state.event_count());
      }
      state.clear_is_restore_open();
      state.clear_is_replay_expected();
      ids = list_report_ids(transaction, fmt::format("hold_cause <= {}", int(max_cause)), ids.empty() ? "" : ids.back(),
                            kReleaseBatchSize);
      const size_t batch_size = select_first_batch(transaction, ids).size();
      has_more = ids.size() == kReleaseBatchSize || batch_size < ids.size();
      ids.resize(batch_size);
      std::vector<RequestRow> rows = load_rows(transaction, ids);
      ReleaseEvent release = {max_cause};
      for (const RequestRow& row : rows) {
        if (transaction.get_tombstones().is_image_cancelled(row.get_image())) {
          release.cancelled_image_ids.insert(row.id);
        }
      }
      released_count +=
          std::ranges::count(reconcile_rows(transaction, release, rows).actions, ActionKind::kRelease, &Action::kind);
      return Status();
    }));
    notify_waiters();
  } while (has_more);
  return released_count;
}

void ReportQueue::notify_waiters() {
  const std::lock_guard lock(mutex_);
  ++change_count_;
  changed_.notify_all();
}

void update_min_due_times(Transaction& transaction) {
  std::array<SqlRows, kLaneCount> rows;
  for (uint64_t lane = 0; lane < kLaneCount; ++lane) {
    transaction.send_query(
        rows[lane], "SELECT due_us FROM reports WHERE lane = ?1 AND due_us BETWEEN ?2 AND ?3 ORDER BY due_us LIMIT 1",
        {lane, get_min_due_us(transaction, lane), transaction.get_clock_us()});
  }
  transaction.receive_rows();
  wire::SpoolState& state = transaction.get_mutable_state();
  state.clear_min_due_times_us();
  for (const SqlRows& first : rows) {
    state.add_min_due_times_us(first.empty() ? transaction.get_clock_us() : first[0][0].integer);
  }
}

void repair_report_schedules(Transaction& transaction) {
  const uint64_t max_due_us = transaction.get_clock_us() + to_microseconds(ReportQueue::kMaxRetryDelay);
  std::vector<SqlRows> results(kLaneCount + 1);
  transaction.send_query(results.back(),
                         "SELECT request_id FROM reports WHERE lane < 0 UNION ALL "
                         "SELECT request_id FROM reports WHERE lane >= ?1",
                         {kLaneCount});
  for (uint64_t lane = 0; lane < kLaneCount; ++lane) {
    transaction.send_query(results[lane],
                           "SELECT request_id FROM reports WHERE lane = ?1 AND due_us < ?2 UNION ALL "
                           "SELECT request_id FROM reports WHERE lane = ?1 AND due_us > ?3 AND refusal_count < ?4",
                           {lane, get_min_due_us(transaction, lane), max_due_us, ReportQueue::kMaxRefusalCount});
  }
  const std::vector<std::string> ids = transaction.receive_ids(results);
  for (RequestRow& row : lock_rows(transaction, {ids.begin(), ids.end()})) {
    for (auto& [destination, report] : row.reports) {
      // Another destination's report of the request may be leased or delayed.
      if (report.lane &&
          (*report.lane >= kLaneCount || int64_t(report.due_us) < int64_t(get_min_due_us(transaction, *report.lane)) ||
           (report.due_us > max_due_us && report.refusal_count < ReportQueue::kMaxRefusalCount))) {
        report.lane = get_lane(Priority::kLive, true);
        schedule_retry(report, 0, report.last_error);
      }
    }
    save_row(transaction, row);
  }
}

}  // namespace twinfer::gateway
