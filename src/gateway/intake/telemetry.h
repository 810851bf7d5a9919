// The gateway's Prometheus metrics and the recent history for the status page. Labels come from fixed sets, never from
// a request's text.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <map>
#include <mutex>
#include <set>

#include "gateway/spool/spool.h"

namespace twinfer::gateway {

struct PairHealth {
  uint32_t pair_id = 0;
  Status readiness;
  size_t scan_count = 0;  // Of all hospitals.
};

// Sampled on the event loop's thread.
struct GatewayState {
  Status readiness;
  std::vector<PairHealth> pairs;  // Those to which the gateway is connected.
  size_t fleet_size = 0;
  std::set<uint32_t> listed_pair_ids;             // Also those with a canary verdict.
  std::set<ModelVersionId> servable_version_ids;  // By any of `pairs`.
  ByPriority<size_t> pending_counts{};
  SpoolUsage spool;
  size_t spool_limit_bytes = 0;
  size_t result_limit_bytes = 0;
  bool is_spool_healthy = true;
  bool is_spool_damaged = false;
  bool lacks_standby = false;  // The spool is in PostgreSQL, whose commits wait for no standby.
};

struct HistoryInterval {
  WallTime start_time;
  size_t succeeded_count = 0;
  size_t failed_count = 0;
  std::vector<float> live_latencies_s;  // Of the succeeded urgent and live requests.
};

// Of every histogram of the gateway.
prometheus::Histogram::BucketBoundaries get_bucket_boundaries_s();
const char* get_outcome_name(const Result<Acceptance>& acceptance);

// Thread-safe.
class Telemetry {
 public:
  static constexpr std::chrono::seconds kIntervalDuration{5};
  static constexpr int kIntervalCount = 60;
  static constexpr size_t kMaxDescriptionCount = 256;

  explicit Telemetry(prometheus::Registry& registry);

  void record_submission(Interface interface, const Result<Acceptance>& acceptance, Duration duration);
  // Counts the image once, with the first model's cause, if it is ineligible for all of its models.
  void record_skipped_image(std::span<const Result<Acceptance>> acceptances);
  void record_outcome(const RequestRecord& record);
  void record_http_response(int status);
  void set_state(GatewayState state);

  GatewayState get_state() const;
  // The ineligible images since the gateway started, by the name of their cause.
  std::map<std::string, uint64_t> get_skipped_counts() const;
  // Likewise, those that an approval would make eligible, by the first kMaxDescriptionCount entries to approve.
  // Each erasure clears them, since a description may name a patient.
  std::map<std::string, uint64_t> get_unapproved_counts() const;
  // The last kIntervalCount intervals, oldest first. The last one contains `now`.
  std::vector<HistoryInterval> get_history(WallTime now) const;

 private:
  prometheus::Family<prometheus::Counter>& submissions_;
  prometheus::Family<prometheus::Counter>& skipped_instances_;
  prometheus::Family<prometheus::Counter>& ended_requests_;
  prometheus::Family<prometheus::Counter>& http_responses_;
  prometheus::Family<prometheus::Histogram>& acceptance_seconds_;
  prometheus::Family<prometheus::Histogram>& request_seconds_;
  prometheus::Family<prometheus::Gauge>& pending_request_count_;
  prometheus::Family<prometheus::Gauge>& oldest_pending_age_seconds_;
  prometheus::Gauge& ready_pair_count_;
  prometheus::Gauge& spool_used_bytes_;
  prometheus::Gauge& spool_limit_bytes_;
  prometheus::Gauge& result_used_bytes_;
  prometheus::Gauge& result_limit_bytes_;
  prometheus::Gauge& undelivered_result_count_;
  prometheus::Gauge& refused_report_count_;
  prometheus::Gauge& held_report_count_;
  prometheus::Gauge& misfiled_report_count_;
  prometheus::Gauge& unchecked_report_count_;
  prometheus::Gauge& spool_healthy_;
  prometheus::Gauge& spool_damaged_;
  prometheus::Gauge& spool_lacks_standby_;

  mutable std::mutex mutex_;
  GatewayState state_;
  std::map<std::string, uint64_t> unapproved_counts_;
  std::array<HistoryInterval, kIntervalCount> history_;  // A ring buffer, indexed by time.
};

}  // namespace twinfer::gateway
