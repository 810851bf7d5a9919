// Study summaries in the ReportQueue. Each request has a report for the summaries' destination, which ends when a
// summary that covers the request is delivered. So no request is left without one, whichever others are withdrawn.
#pragma once

#include "gateway/core/study_summary.h"
#include "gateway/spool/report_queue.h"

namespace twinfer::gateway {

// The requests with the patient, study and model of a leased report.
struct StudyState {
  StudySummary summary;
  Duration quiet_time{};  // Since the last image has arrived.
  bool has_pending_request = false;
  bool is_being_sent = false;  // Another lease has started a summary.
  std::string fingerprint;     // Changes with `summary`.
};

// These block on the database.
Result<StudyState> read_study_state(SpoolDatabase& database, const LeasedReport& report);
// In place of ReportQueue::start_delivery(), for `summary`, which is the confirmed part of `state`. Also false if the
// study has changed since `state`, or is being sent another summary. Each covered request keeps `reference`.
Result<bool> start_summary(SpoolDatabase& database, const LeasedReport& report, const StudyState& state,
                           const StudySummary& summary, const std::string& reference);
// Ends the queued reports of the covered requests, except for `report`.
Status end_covered_reports(SpoolDatabase& database, const LeasedReport& report, const StudySummary& summary);

}  // namespace twinfer::gateway
