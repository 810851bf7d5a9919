// The durable state of one gateway, or of all gateways that share a database: accepted requests with their inputs,
// outcomes, undelivered reports, and documents.
#pragma once

#include "base/random.h"
#include "gateway/spool/admission.h"
#include "gateway/spool/document_store.h"
#include "gateway/spool/recheck_state.h"
#include "gateway/spool/report_queue.h"
#include "gateway/spool/statistics_store.h"
#include "gateway/spool/work_exchange.h"

namespace twinfer::gateway {

// Of all gateways.
struct SpoolUsage {
  size_t used_bytes = 0;    // Against SpoolOptions::limit_bytes.
  size_t result_bytes = 0;  // Against SpoolOptions::result_limit_bytes.
  size_t undelivered_count = 0;
  size_t refused_count = 0;  // See kAlertRefusalCount.
  size_t held_count = 0;     // Not part of `undelivered_count`.
  bool is_replicated = false;
  ByPriority<Duration> oldest_pending_ages{};
  RecheckCounts rechecks;
  uint64_t erasure_count = 0;  // See TombstoneStore::get_erasure_count().
};

// Thread-safe. Methods block on the database, and return only what is durable.
class Spool {
 public:
  // Creates the spool, or opens it and converts an earlier format.
  static Result<std::shared_ptr<Spool>> open_spool(const SpoolOptions& options);

  Spool(SpoolOptions options, std::unique_ptr<storage::SqlConnection> connection, SpoolKey key);

  const SpoolOptions& get_options() const { return options_; }
  bool is_shared() const { return !options_.database_url.empty(); }
  SpoolDatabase& get_database() { return database_; }
  Admission& get_admission() { return admission_; }
  ReportQueue& get_reports() { return reports_; }
  DocumentStore& get_documents() { return documents_; }
  StatisticsRecorder& get_statistics() { return statistics_; }

  Result<RequestRecord> read_request(RequestId id);
  Result<wire::ImageIdentifiers> read_identifiers(RequestId id);
  // Newest first, without damaged records, and with only the labels' logits.
  Result<std::vector<RequestRecord>> list_recent(size_t max_count);
  Result<WorkAssignment> exchange_work(const WorkReport& report);

  // Renews this gateway's leases, deletes expired results, and erases deleted rows. Called about once a second, by one
  // thread at a time.
  Result<SpoolUsage> run_maintenance(bool deletes_expired = true);
  // Adds the stored outcomes and the counts of get_statistics() to the sums. An error can lose the latter, since the
  // commit may have succeeded.
  Status store_statistics();

 private:
  const SpoolOptions options_;
  const uint64_t acceptor_token_ = get_system_random().generate_uint64() | 1;
  SpoolDatabase database_;
  Admission admission_{database_, options_, acceptor_token_};
  ReportQueue reports_{database_};
  DocumentStore documents_{database_};
  StatisticsRecorder statistics_;
};

}  // namespace twinfer::gateway
