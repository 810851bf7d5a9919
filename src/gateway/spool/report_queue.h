// The reports that await a destination, such as the PACS or an HL7 receiver. A request has one for each of its
// destinations. Each has its own lease and its own retry delay, so any thread of any gateway can deliver any of them.
// gateway/reconciliation/report_state.h has a report's states.
// A report whose image the PACS has not confirmed is deferred: it is retried without end, and counts no refusal.
#pragma once

#include <atomic>
#include <condition_variable>
#include <stop_token>

#include "gateway/rendering/hl7_message.h"
#include "gateway/spool/request_rows.h"
#include "gateway/spool/spool_database.h"

namespace twinfer::gateway {

struct ReportFilter {
  Priority lowest_priority = Priority::kBackfill;
  bool includes_retries = true;  // Reports that the PACS has refused or not confirmed before.
  std::string destination{kPacsDestination};
  std::string excluded_patient_id;  // Unless it is empty, only that patient's urgent reports match.
};

struct LeasedReport {
  Lease lease;
  std::string destination;
  std::string study_uid;
  std::string patient_id;
  RequestRecord record;
  std::string delivery_context;  // May hold patient identifiers: never log or display it.
  uint32_t refusal_count = 0;
  // What start_delivery() stored for the latest superseded reports that may have reached the PACS.
  std::vector<std::string> predecessor_references;
  std::string preview;               // The scan's pixels for the overlay. Empty if the report has none.
  bool is_report_stored = false;     // Only the overlay remains. start_delivery() stores this for a retry.
  bool is_retry = false;             // It was refused or deferred.
  bool skips_query = false;          // See release_hold().
  ModelFindings site_findings;       // At the request's acceptance.
  bool is_preview_reduced = false;   // See spool_shares.h.
  uint64_t due_us = 0;               // Before the lease.
  uint64_t retry_command_count = 0;  // The spool's, at the start of the lease.
};

// What the start of an HL7 message stores.
struct MessageStart {
  std::string reference;  // See ReportQueue::start_delivery().
  wire::Hl7Subject subject;
  WorklistPriority priority = WorklistPriority::kRoutine;  // Of the request's own result.
  Duration study_lease_duration{};
  ModelFindings findings;  // A retraction needs their codes.
};

struct HeldReport {
  RequestId request_id;
  HoldCause cause = HoldCause::kRestoredSpool;
  std::string delivery_context;  // Empty if it is damaged.
};

struct ReportSummary {
  RequestId request_id;
  std::string destination;
  Priority priority = Priority::kLive;
  uint32_t refusal_count = 0;
  std::string last_error;
  bool is_overdue = false;              // See defer_report().
  std::optional<Duration> retry_delay;  // Absent: only retry_reports() causes another attempt.
};

// The queued reports of one destination.
struct Backlog {
  size_t report_count = 0;
  size_t overdue_count = 0;
};

// Thread-safe. Every method blocks on the database.
class ReportQueue {
 public:
  // The delay doubles with each refusal. Attempts end after about a day.
  static constexpr Duration kMinRetryDelay = std::chrono::milliseconds(500);
  static constexpr Duration kMaxRetryDelay = std::chrono::minutes(10);
  static constexpr uint32_t kMaxRefusalCount = 150;
  // The delay also doubles with each deferral, up to kMaxRetryDelay.
  static constexpr Duration kMinDeferralDelay = std::chrono::milliseconds(250);

  explicit ReportQueue(SpoolDatabase& database) : database_(database) {}

  // Leases the first due report by priority, with first attempts before retries. Waits up to `timeout` for one.
  Result<std::optional<LeasedReport>> claim_report(const ReportFilter& filter, Duration timeout = {},
                                                   const std::stop_token& stop_token = {});
  // Call immediately before each transmission, and transmit only if the result is true. False means that the report
  // was withdrawn, or that the lease has ended. Stores `reference`, such as the report's UIDs, for its successor.
  Result<bool> start_delivery(const LeasedReport& report, std::string_view reference);
  // The same for an HL7 message, which also takes its study's lease. Returns the message's priority. Absent in place of
  // false, and also if the study has another lease. The report is then due again once that has ended.
  Result<std::optional<WorklistPriority>> start_message(const LeasedReport& report, const MessageStart& start);
  // For a negative acknowledgement after the positive one. The message then counts as dropped, so that a resend of its
  // image gets another. A retraction is queued again. Does nothing for an unknown request.
  Status record_late_refusal(const ControlIdSource& source, const std::string& cause);

  // Each of these ends the lease, and leaves the report if it has already ended. Only the first two also end the
  // study's lease, since the receiver may otherwise still process the message.
  // The last report of a request erases the delivery context, and the last one with an overlay the preview.
  Status mark_delivered(const LeasedReport& report);
  // The PACS refused this report or did not answer it. `cause` holds no patient identifier.
  Status mark_refused(const LeasedReport& report, std::string_view cause);
  // The PACS has not confirmed the report's image. The report is overdue from the first deferral that follows an
  // uninterrupted series of them by `alert_delay`. `cause` holds no patient identifier. Without `has_delay`, the
  // report keeps its position in the queue until it is overdue, and its next delay does not grow. `max_delay` bounds
  // this delay, for a cause that ends by then.
  Status defer_report(const LeasedReport& report, std::string_view cause, Duration alert_delay, bool has_delay = true,
                      Duration max_delay = kMaxRetryDelay);
  // Counts no refusal, as after a failure to associate. The report is due again after `delay`, or else first.
  // `outage` is the cause of such a failure.
  Status release_report(const LeasedReport& report, Duration delay = {}, std::string_view outage = {});

  // The reports with at least `min_refusal_count` refusals of the first `max_count` requests above `after_id` that have
  // one, by request id. A queued retraction counts as a report without a refusal.
  Result<std::vector<ReportSummary>> list_reports(uint32_t min_refusal_count, std::optional<RequestId> after_id,
                                                  size_t max_count, bool is_overdue_required = false);
  // By destination. Reads every queued report.
  Result<std::map<std::string, Backlog>> count_backlogs();
  // From the last result of that method in this process. Does not block.
  size_t get_overdue_count() const { return overdue_count_; }
  // Makes the report `id`, or else every report with a refusal or a deferral, due now. Returns their number. kNotFound
  // for an unknown `id`. An attempt in progress may have missed what the caller has corrected, so its failure causes no
  // delay.
  Result<size_t> retry_reports(std::optional<RequestId> id);
  // Erases the report and its delivery context. The request's outcome stays. kNotFound for an unknown `id`.
  Status drop_report(RequestId id, const std::optional<Receipt>& receipt = {},
                     const std::function<void()>& log_command = nullptr);
  // Drops the undelivered reports and the retractions of one destination, and returns their number.
  Result<size_t> drop_destination(const std::string& destination);

  // The held reports whose request id is above `after_id`, by request id. list_reports() and retry_reports() omit them.
  Result<std::vector<HeldReport>> list_held_reports(std::optional<RequestId> after_id, size_t max_count);
  // Ends the hold of the report `id`, or fails with kNotFound. With `skips_query`, the report need not be held, and is
  // sent without the PACS's confirmation, unless it is held again. kUnavailable if `receipt` is delayed, and may
  // precede a further cause for a hold.
  Status release_hold(RequestId id, const std::optional<Receipt>& receipt = {}, bool skips_query = false);
  // Ends a restore, and every hold with a cause up to `max_cause`. Returns their number. A cancelled image's report
  // gets kCancelledImage instead.
  Result<size_t> release_all_holds(HoldCause max_cause = HoldCause::kRestoredSpool);

  // Wakes the waiting calls of claim_report(). Does not block.
  void notify_waiters();

 private:
  using LeasedReportChange = std::function<void(Transaction&, RequestRow&, wire::Delivery&, ReportColumns&)>;

  // To the study's lease, for an HL7 message.
  enum class StudyAccess : uint8_t { kNone, kLock, kReleaseAcknowledged, kReleaseRefused };

  // Returns whether the lease was valid, and otherwise stores only the outcome of an HL7 message's transmission.
  Result<bool> change_leased_report(const LeasedReport& report, const LeasedReportChange& change_report,
                                    StudyAccess study_access = StudyAccess::kNone);
  // Also stores `outage` in wire::SpoolState::report_outages.
  Status end_attempt(const LeasedReport& report, std::string_view outage, const LeasedReportChange& change_report,
                     StudyAccess study_access = StudyAccess::kNone);

  SpoolDatabase& database_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  uint64_t change_count_ = 0;
  std::atomic<size_t> overdue_count_ = 0;
};

// Raises wire::SpoolState::min_due_times_us. Requires an exclusive transaction.
void update_min_due_times(Transaction& transaction);
// Makes each report due whose lane or due time is out of range, since no key authenticates those columns.
void repair_report_schedules(Transaction& transaction);

}  // namespace twinfer::gateway
