// The reports that await the PACS. Each has its own lease and its own retry delay, so any thread of any gateway can
// deliver any of them. A report enters when its request ends, and leaves when it is delivered, dropped or superseded.
// A report whose image the PACS has not confirmed is deferred: it is retried without end, and counts no refusal.
// A report that may name the wrong patient is held: it leaves only after a person or an equal resend has released it.
#pragma once

#include <atomic>
#include <condition_variable>
#include <stop_token>

#include "gateway/spool/spool_database.h"

namespace twinfer::gateway {

struct ReportFilter {
  Priority lowest_priority = Priority::kBackfill;
  bool includes_retries = true;  // Reports that the PACS has refused or not confirmed before.
};

struct LeasedReport {
  Lease lease;
  RequestRecord record;
  std::string delivery_context;  // May hold patient identifiers: never log or display it.
  uint32_t refusal_count = 0;
  // What start_delivery() stored for the latest superseded reports that may have reached the PACS.
  std::vector<std::string> predecessor_references;
  std::string preview;            // The scan's pixels for the overlay. Empty if the report has none.
  bool is_report_stored = false;  // Only the overlay remains. start_delivery() stores this for a retry.
  bool is_retry = false;          // It was refused or deferred.
  bool skips_query = false;       // See release_without_query().
};

// The values are stored in the spool.
enum class HoldCause : int8_t {
  kPossibleReplay = -1,     // The image has arrived since a restore, which may have lost its correction or erasure.
  kRestoredSpool = 1,       // The spool may lack a later correction.
  kPossibleCorrection = 2,  // A submission of the same instance may be a correction, or a note rejects an image.
  kLostOutcome = 3,     // A failure report, of a request that may have succeeded in the lost part of a restored spool.
  kCancelledImage = 4,  // In place of the first two, if an earlier report of the image was cancelled or dropped.
};

inline const char* get_name(HoldCause cause) {
  return cause == HoldCause::kRestoredSpool    ? "restored_spool"
         : cause == HoldCause::kPossibleReplay ? "possible_replay"
         : cause == HoldCause::kLostOutcome    ? "lost_outcome"
         : cause == HoldCause::kCancelledImage ? "cancelled_image"
                                               : "possible_correction";
}

struct HeldReport {
  RequestId request_id;
  HoldCause cause = HoldCause::kRestoredSpool;
  std::string delivery_context;  // Empty if it is damaged.
};

struct ReportSummary {
  RequestId request_id;
  Priority priority = Priority::kLive;
  uint32_t refusal_count = 0;
  std::string last_error;
  bool is_overdue = false;              // See defer_report().
  std::optional<Duration> retry_delay;  // Absent: only retry_reports() causes another attempt.
};

// Thread-safe. Every method blocks on the database.
class ReportQueue {
 public:
  // From this many refusals a report counts as refused, which raises an alert.
  static constexpr uint32_t kAlertRefusalCount = 5;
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

  // Each of these ends the lease, and does nothing if it has already ended.
  // Erases the delivery context and the preview.
  Status mark_delivered(const LeasedReport& report);
  // The PACS refused this report or did not answer it. `cause` holds no patient identifier.
  Status mark_refused(const LeasedReport& report, std::string_view cause);
  // The PACS has not confirmed the report's image. The report is overdue from the first deferral that follows an
  // uninterrupted series of them by `alert_delay`. `cause` holds no patient identifier.
  Status defer_report(const LeasedReport& report, std::string_view cause, Duration alert_delay);
  // Counts no refusal, as after a failure to associate. The report is due again after `delay`.
  // `outage` is the cause of such a failure.
  Status release_report(const LeasedReport& report, Duration delay = {}, std::string_view outage = {});

  // The reports with at least `min_refusal_count` refusals whose request id is above `after_id`, by request id.
  Result<std::vector<ReportSummary>> list_reports(uint32_t min_refusal_count, std::optional<RequestId> after_id,
                                                  size_t max_count, bool is_overdue_required = false);
  // Reads every report with a refusal or a deferral.
  Result<size_t> count_overdue_reports();
  // The last result of that method in this process. Does not block.
  size_t get_overdue_count() const { return overdue_count_; }
  // Makes the report `id`, or else every report with a refusal or a deferral, due now. Returns their number. kNotFound
  // for an unknown `id`.
  Result<size_t> retry_reports(std::optional<RequestId> id);
  // Erases the report and its delivery context. The request's outcome stays. kNotFound for an unknown `id`.
  Status drop_report(RequestId id);

  // The held reports whose request id is above `after_id`, by request id. list_reports() and retry_reports() omit them.
  Result<std::vector<HeldReport>> list_held_reports(std::optional<RequestId> after_id, size_t max_count);
  // Ends the hold of the report `id`, or else of every report with a cause up to `max_cause`, and then also the hold of
  // new reports after a restore. Returns their number. Without `id`, a cancelled image's report gets kCancelledImage
  // instead. kNotFound if `id` is not held. kUnavailable if `receipt` is
  // delayed, and may precede a further cause for the hold of `id`.
  Result<size_t> release_holds(std::optional<RequestId> id, const std::optional<Receipt>& receipt = {},
                               HoldCause max_cause = HoldCause::kRestoredSpool);
  // Ends any hold of the report `id`, and lets it leave without the PACS's confirmation, unless it is held again.
  // kNotFound if it has no undelivered report. kUnavailable as for release_holds().
  Status release_without_query(RequestId id, const std::optional<Receipt>& receipt = {});
  // Holds every undelivered report in that study, with kPossibleCorrection. `message_id` is that of the note's receipt.
  Status hold_study(std::string_view study_instance_uid, uint64_t message_id = 0);

  // While the queue is paused, this process claims no report. Does not block.
  void set_paused(bool is_paused);
  // Wakes the waiting calls of claim_report(). Does not block.
  void notify_waiters();

  // The steps that Spool runs in its own transactions.
  static void insert_report(Transaction& transaction, const std::string& id, std::string_view delivery_context,
                            std::string_view preview);
  // Empty if there is none, or if it is damaged.
  static std::string load_preview(Transaction& transaction, const std::string& id);
  static void schedule_report(Transaction& transaction, const std::string& id, Priority priority);
  static void raise_priority(Transaction& transaction, const std::string& id, Priority priority);
  // Makes each report due whose lane or due time is out of range, since no key authenticates those columns.
  static void repair_schedules(Transaction& transaction);
  // Also ends the report's lease. A cause replaces only a lower one.
  static void hold_report(Transaction& transaction, const std::string& id, HoldCause cause);
  // With kRestoredSpool, for the requests up to the event `last_number`. The later ones get hold_possible_replay().
  static void hold_all_reports(Transaction& transaction, uint64_t last_number);
  // For a submission's report. Holds it from a restore until release_holds().
  static void hold_possible_replay(Transaction& transaction, const std::string& id);
  // Returns whether the report was held.
  static bool release_hold(Transaction& transaction, const std::string& id);
  // Returns whether there was one. Also updates the request's record, so an earlier copy of that is stale.
  static bool erase_report(Transaction& transaction, const std::string& id, wire::ReportOutcome outcome);

 private:
  SpoolDatabase& database_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  uint64_t change_count_ = 0;
  std::atomic<bool> is_paused_ = false;
  std::atomic<size_t> overdue_count_ = 0;
};

}  // namespace twinfer::gateway
