// The server's Prometheus metrics. See docs/reference/monitoring.md.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

namespace twinfer::server {

// The label `cause` of refused attempts. See docs/reference/monitoring.md.
enum class RefusalCause {
  kUnavailable,
  kTripleSupply,
  kOverload,
  kReserve,
  kMemory,
  kScanLimit,
  kQueueLimit,
  kUnmatchedShare,
  kUnknownVersion,
  kInvalid,
  kRestricted,
  kLeader
};

struct Metrics {
  explicit Metrics(prometheus::Registry& registry);

  prometheus::Counter& get_refusal_counter(RefusalCause cause);
  // By the name of each active model. Removes the series of other names.
  void set_servable_models(const std::map<std::string, bool>& states);

  prometheus::Family<prometheus::Gauge>& model_servable;
  std::map<std::string, prometheus::Gauge*> model_gauges;
  prometheus::Gauge& ready;
  prometheus::Gauge& placed_model_count;
  prometheus::Gauge& unfitting_model_count;
  prometheus::Gauge& unserved_model_count;
  prometheus::Gauge& pool_bundle_count;
  prometheus::Gauge& pool_triple_count;
  prometheus::Gauge& queued_scan_count;
  prometheus::Gauge& running_scan_count;
  prometheus::Gauge& backlog_seconds;
  prometheus::Gauge& penalty_seconds;
  prometheus::Gauge& reserved_memory_bytes;
  prometheus::Gauge& buffered_message_bytes;
  prometheus::Gauge& dealer_count;
  prometheus::Gauge& failed_check_count;
  prometheus::Gauge& link_loss_fraction;
  prometheus::Gauge& link_round_trip_seconds;
  prometheus::Gauge& link_pacing_bytes_per_second;

  prometheus::Counter& sessions;
  prometheus::Counter& weight_masks;
  prometheus::Counter& accepted_attempts;
  prometheus::Counter& succeeded_attempts;
  prometheus::Counter& failed_attempts;
  prometheus::Family<prometheus::Counter>& refused_attempts;
  prometheus::Family<prometheus::Counter>& attempt_phase_seconds;
  prometheus::Counter& received_bundles;
  prometheus::Counter& failed_bundles;
  prometheus::Counter& peer_sent_bytes;
  prometheus::Counter& peer_received_bytes;
  prometheus::Counter& generation_sent_bytes;
  prometheus::Counter& generation_seconds;
  prometheus::Counter& link_sent_segments;
  prometheus::Counter& link_retransmitted_segments;
  prometheus::Counter& link_parity_bytes;

  prometheus::Histogram& queue_seconds;
  prometheus::Histogram& evaluation_seconds;
  prometheus::Histogram& attempt_seconds;
  prometheus::Histogram& ledger_commit_seconds;
};

}  // namespace twinfer::server
