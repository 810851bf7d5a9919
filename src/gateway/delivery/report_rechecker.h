// Runs the rechecks of the spool's schedule and those of erasures, on one thread with its own association. A report
// never waits for that association: see open_report_association(). See journal/report-rechecks.md.
#pragma once

#include <prometheus/gauge.h>

#include <condition_variable>
#include <deque>
#include <thread>

#include "gateway/core/access_log.h"
#include "gateway/core/outcome_counter.h"
#include "gateway/delivery/image_verifier.h"
#include "gateway/spool/recheck_schedule.h"
#include "gateway/spool/spool.h"

namespace twinfer::gateway {

// Thread-safe.
class ReportRechecker {
 public:
  // Starts the thread. `config` has a source PACS. The references outlive this object.
  ReportRechecker(const DicomConfig& config, TlsLayers tls_layers, Spool& spool, ImageVerifier& verifier,
                  const AccessLog& access_log, prometheus::Registry& metrics, prometheus::Gauge& lag_seconds);
  ~ReportRechecker();

  // Rechecks `requests` before any scheduled one, also if the spool no longer has them, and returns them with their new
  // states. Blocks for at most 10 s. A state has an error if its recheck has failed, or has not run within that time.
  // Within the same time, it then rechecks the spool's requests in the studies that the PACS has under `patient_id`,
  // unless that is empty. With `is_final`, no later recheck of `requests` follows, so an absent image counts at once.
  std::vector<RecheckedRequest> recheck_requests(std::vector<RecheckedRequest> requests, std::string patient_id,
                                                 bool is_final);
  Result<std::optional<Duration>> read_max_recheck_age() { return schedule_.read_max_recheck_age(); }

  // Opens `association` for a report. A PACS may allow only one association, so if it refuses or delays this one, the
  // rechecks' association is aborted.
  Status open_report_association(PacsAssociation& association);

 private:
  struct Job {
    std::vector<RecheckedRequest> requests;
    std::string patient_id;   // Cleared when the requests of its studies are appended.
    size_t erased_count = 0;  // The first ones.
    size_t done_count = 0;
    std::optional<std::string> error_message;  // Ends the job.

    bool is_runnable() const { return !error_message && (done_count < requests.size() || !patient_id.empty()); }
  };

  void run_rechecks();
  void run_job_step(Job& job);
  Result<std::vector<RecheckedRequest>> find_patient_requests(const std::string& patient_id);
  // Returns whether a batch was due.
  Result<bool> run_batch();
  // Succeeds if the request's new state is stored, which may be the error of a query.
  // `is_erased`: no later recheck follows, so an absent image is final.
  Status recheck_request(RecheckedRequest& request, bool is_erased, std::vector<std::string>& related_ids);
  // Also rechecks the request's predecessors and the copies of its exposure, whose states follow from its own.
  Status recheck_with_related_requests(RecheckedRequest& request);
  Status open_client();
  void close_client();

  const DicomConfig& config_;
  const TlsLayers tls_layers_;
  SpoolDatabase& database_;
  ImageVerifier& verifier_;
  std::map<std::string, PacsAssociation> copy_associations_;  // See RecheckContext.
  RecheckSchedule schedule_;
  const AccessLog& access_log_;
  prometheus::Gauge& lag_seconds_;
  OutcomeCounter outcomes_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::shared_ptr<Job>> jobs_;
  std::optional<PacsClient> client_;  // Only the thread creates, uses and destroys it. Others may cancel its transfers.
  bool is_client_cancelled_ = false;
  size_t opening_report_count_ = 0;
  bool is_stopping_ = false;
  std::jthread thread_;
};

}  // namespace twinfer::gateway
