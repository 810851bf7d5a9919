// What a leader expects of a version before it has measured a scan.
#pragma once

#include "admission/parameters.h"
#include "config/node_config.h"
#include "model_store/catalog.h"

namespace twinfer::server {

// The flights and the bytes of one scan on the cluster file's link. It omits the CPU time.
inline Duration get_planned_latency(const config::ServerConfig& config, const model_store::StoredModel& model) {
  const LinkProfile& link = config.node.cluster.link;
  const protocol::Cost& cost = model.plan->cost;
  return from_seconds(static_cast<double>(cost.flight_count) * link.round_trip_ms / 2e3 +
                      static_cast<double>(cost.peer_bytes) * 8 / (link.bandwidth_mbit_s * 1e6));
}

// A measured idle latency can raise the target further.
inline Duration get_planned_target(const config::ServerConfig& config, const model_store::StoredModel& model) {
  const auto entry = config.model_latency_targets.find(model.version->manifest.name);
  return entry != config.model_latency_targets.end()
             ? entry->second
             : std::max(config.latency_target,
                        from_seconds(admission::kMinTargetRatio * to_seconds(get_planned_latency(config, model))));
}

// By how much a timeout that suits `latency_target_s` must be longer for this version.
inline Duration get_timeout_extension(const config::ServerConfig& config, const model_store::StoredModel& model,
                                      int target_count) {
  return target_count * std::max(get_planned_target(config, model) - config.latency_target, Duration::zero());
}

}  // namespace twinfer::server
