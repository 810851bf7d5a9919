// Delivers the reports of one destination. The spool's ReportQueue orders them and keeps each one's retry delay. A
// report may arrive twice, always with the same SOP instance UID or control ID.
//
// Each attempt first queries the PACS, and stores nothing unless the study has the image and is under the image's
// patient only. See journal/pacs-query.md.
//
// Each worker thread has at most one association, or connection to an HL7 receiver. One association serves while it
// keeps up. Another is opened whenever all have been busy for a moment, so a report that the PACS does not answer
// delays no other. No report waits for a further association, since the PACS may allow only one. See
// journal/report-delivery.md.
#pragma once

#include <prometheus/histogram.h>

#include <condition_variable>
#include <list>
#include <thread>

#include "gateway/delivery/destination_client.h"
#include "gateway/delivery/patient_query.h"

namespace twinfer::gateway {

class ReportSender {
 public:
  // Starts the workers. The references outlive this object.
  ReportSender(DeliveryContext& context, const Destination& destination, prometheus::Registry& metrics);
  ~ReportSender();

 private:
  // The kinds of report that one worker holds, or that its current claim may return.
  struct Occupancy {
    bool is_busy = false;
    ReportFilter filter;
    // Of a held report.
    std::string patient_id;
    TimePoint claim_time = TimePoint::max();
  };
  struct Worker {
    std::unique_ptr<DestinationClient> client;
    Occupancy occupancy;  // Guarded by `mutex_`.
    // Of the last failure to open the association for queries.
    std::string query_error;
    TimePoint query_retry_time;
    std::jthread thread;
  };

  void run_worker(Worker& worker);
  bool may_release_association() const;  // Requires `mutex_`.
  void try_release_association(Worker& worker);
  // Blocks until a report needs another association, and opens it. Returns the report if the worker has kept it.
  std::optional<LeasedReport> open_association_on_demand(Worker& worker);
  // Returns nothing if the association is no longer needed.
  std::optional<LeasedReport> claim_next_report(Worker& worker);
  // The patient with the most reports that are unanswered, if `min_count` are. Requires `mutex_`.
  std::optional<std::string> find_stalled_patient(size_t min_count) const;
  std::optional<LeasedReport> claim_report(Worker& worker, Duration timeout);
  // Ends the attempt of `report`, which needs the worker's closed association for queries.
  Status open_query_association(Worker& worker, const LeasedReport& report);
  Status deliver_report(DestinationClient& client, const LeasedReport& report);
  Status defer_report(const LeasedReport& report, const ImageVerdict& verdict);
  void count_attempt(const char* outcome);
  void sleep_until_stopped(Duration timeout);

  const Destination& destination_;
  const size_t max_association_count_;
  const Duration unverified_alert_delay_;
  ImageVerifier& verifier_;
  ReportQueue& queue_;
  StatisticsRecorder& statistics_;
  prometheus::Family<prometheus::Histogram>& report_seconds_;
  prometheus::Family<prometheus::Counter>& attempts_;
  OutcomeCounter pacs_attempts_;
  std::stop_source stop_source_;

  std::mutex opening_mutex_;  // Held by the one worker that may open an association next.
  Duration outage_delay_{};   // Guarded by `opening_mutex_`.

  std::mutex mutex_;
  std::condition_variable_any association_closed_;
  size_t open_association_count_ = 0;
  size_t idle_association_count_ = 0;
  size_t releasing_association_count_ = 0;
  TimePoint growth_time_;  // Before it, no further association is opened.
  std::list<Worker> workers_;
};

}  // namespace twinfer::gateway
