#include "server/metrics.h"

#include <array>
#include <string>
#include <utility>

namespace twinfer::server {
namespace {

constexpr std::array kRefusalCauseNames = {"unavailable",     "triple_supply", "overload",    "reserve",
                                           "memory",          "scan_limit",    "queue_limit", "unmatched_share",
                                           "unknown_version", "invalid",       "restricted",  "leader"};

prometheus::Gauge& add_gauge(prometheus::Registry& registry, const std::string& name, const std::string& help) {
  return prometheus::BuildGauge().Name("twinfer_" + name).Help(help).Register(registry).Add({});
}

prometheus::Counter& add_counter(prometheus::Registry& registry, const std::string& name, const std::string& help) {
  return prometheus::BuildCounter().Name("twinfer_" + name + "_total").Help(help).Register(registry).Add({});
}

prometheus::Histogram& add_histogram(prometheus::Registry& registry, const std::string& name, const std::string& help) {
  const prometheus::Histogram::BucketBoundaries seconds = {
      0.001, 0.005, 0.02, 0.05, 0.1, 0.25, 0.5, 0.75, 1, 1.25, 1.5, 1.75, 2, 2.25, 2.5, 2.75, 3, 4, 5, 7.5, 10, 20};
  return prometheus::BuildHistogram().Name("twinfer_" + name).Help(help).Register(registry).Add({}, seconds);
}

}  // namespace

Metrics::Metrics(prometheus::Registry& registry)
    : model_servable(prometheus::BuildGauge()
                         .Name("twinfer_model_servable")
                         .Help("1 while the active version is stored and has supply")
                         .Register(registry)),
      ready(add_gauge(registry, "ready", "1 while the pair admits scans")),
      placed_model_count(
          add_gauge(registry, "placed_model_count", "On a leader: the models that its pair keeps loaded")),
      unfitting_model_count(add_gauge(registry, "unfitting_model_count",
                                      "On a leader: the active models for which the fleet lacks memory")),
      unserved_model_count(add_gauge(registry, "unserved_model_count",
                                     "Names whose activation is revoked or rejected, or names a retired version")),
      pool_bundle_count(add_gauge(registry, "pool_bundle_count", "Bundles that can serve a scan now")),
      pool_triple_count(add_gauge(registry, "pool_triple_count", "Further bundles whose triples are ready")),
      queued_scan_count(add_gauge(registry, "queued_scan_count", "Shares that wait for the other server")),
      running_scan_count(add_gauge(registry, "running_scan_count", "Admitted scans that have not finished")),
      backlog_seconds(add_gauge(registry, "backlog_seconds", "The time that the running scans would delay a new one")),
      penalty_seconds(add_gauge(registry, "penalty_seconds", "By how much the pair is slower than its idle latency")),
      reserved_memory_bytes(add_gauge(registry, "reserved_memory_bytes", "The leader's reservations of its memory")),
      buffered_message_bytes(add_gauge(registry, "buffered_message_bytes", "Protocol messages held in memory")),
      dealer_count(add_gauge(registry, "dealer_count", "Dealers in the cluster file; 0 if the pair generates bundles")),
      failed_check_count(add_gauge(registry, "failed_check_count", "OT checks that the partner has failed")),
      link_loss_fraction(add_gauge(registry, "link_loss_fraction", "Retransmitted segments among the recent ones")),
      link_round_trip_seconds(
          add_gauge(registry, "link_round_trip_seconds", "The slowest data connection's round trip")),
      link_pacing_bytes_per_second(
          add_gauge(registry, "link_pacing_bytes_per_second", "The rate limit of the link to the partner")),
      sessions(add_counter(registry, "sessions", "Sessions started")),
      weight_masks(add_counter(registry, "weight_masks", "Weight masks opened")),
      accepted_attempts(add_counter(registry, "accepted_attempts", "Attempts recorded in both ledgers")),
      succeeded_attempts(add_counter(registry, "succeeded_attempts", "Attempts that produced an output share")),
      failed_attempts(add_counter(registry, "failed_attempts", "Accepted attempts that failed")),
      refused_attempts(prometheus::BuildCounter()
                           .Name("twinfer_refused_attempts_total")
                           .Help("Attempts refused before any computation")
                           .Register(registry)),
      attempt_phase_seconds(prometheus::BuildCounter()
                                .Name("twinfer_attempt_phase_seconds_total")
                                .Help("The time from successful attempts' arrivals to their output shares")
                                .Register(registry)),
      received_bundles(add_counter(registry, "received_bundles", "Bundle halves received from dealers, or generated")),
      failed_bundles(add_counter(registry, "failed_bundles", "Bundle orders that failed or timed out")),
      peer_sent_bytes(add_counter(registry, "peer_sent_bytes", "Bytes of protocol frames sent to the partner")),
      peer_received_bytes(add_counter(registry, "peer_received_bytes", "Bytes of protocol frames received")),
      generation_sent_bytes(add_counter(registry, "generation_sent_bytes", "Payload bytes sent to generate bundles")),
      generation_seconds(add_counter(registry, "generation_seconds", "The workers' time spent generating bundles")),
      link_sent_segments(add_counter(registry, "link_sent_segments", "TCP segments with data sent to the partner")),
      link_retransmitted_segments(add_counter(registry, "link_retransmitted_segments", "Those that were sent again")),
      link_parity_bytes(add_counter(registry, "link_parity_bytes", "Parity sent to the partner on a lossy link")),
      queue_seconds(add_histogram(registry, "queue_seconds", "From an attempt's arrival to its acceptance")),
      evaluation_seconds(add_histogram(registry, "evaluation_seconds", "From acceptance to the output share")),
      attempt_seconds(add_histogram(registry, "attempt_seconds", "From an attempt's arrival to the output share")),
      ledger_commit_seconds(add_histogram(registry, "ledger_commit_seconds", "From a record's append to its sync")) {
  for (const char* name : kRefusalCauseNames) {  // A rate needs the series before its first increment.
    refused_attempts.Add({{"cause", name}});
  }
}

prometheus::Counter& Metrics::get_refusal_counter(RefusalCause cause) {
  return refused_attempts.Add({{"cause", kRefusalCauseNames.at(static_cast<size_t>(cause))}});
}

void Metrics::set_servable_models(const std::map<std::string, bool>& states) {
  for (const auto& [name, gauge] : std::exchange(model_gauges, {})) {
    if (!states.contains(name)) {
      model_servable.Remove(gauge);
    }
  }
  for (const auto& [name, is_servable] : states) {
    model_gauges[name] = &model_servable.Add({{"model", name}});
    model_gauges[name]->Set(is_servable ? 1 : 0);
  }
}

}  // namespace twinfer::server
