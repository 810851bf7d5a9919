// How many bundles a pair holds of each loaded version, and how fast it replaces them.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "admission/parameters.h"

namespace twinfer::admission {

enum class VersionState {
  kStandby,  // Published or requested, and not active.
  kActivating,
  kActive,
  kRetired,
};

struct VersionSupply {
  VersionState state = VersionState::kActive;
  double demand_scans_per_s = 0;
  size_t slot_bytes = 1;            // The memory of one bundle on one server.
  size_t triple_bytes = 0;          // The same for its triples alone. 0 with dealers.
  size_t transfer_bytes = 0;        // The traffic of one bundle.
  size_t usable_count = 0;          // Complete bundles whose weight mask is open.
  double running_bundle_count = 0;  // What the running scans have not consumed yet.
  // Of about the pair's last attempts that its pool could serve. The active versions share what the sum lacks of 1.
  double attempt_fraction = 0;
};

struct PoolState {
  size_t configured_slot_count = 0;
  size_t max_bytes = 0;
  double consumed_bundles_per_s = 0;
  size_t configured_triple_count = 0;
};

struct OrderPlan {
  size_t target_slot_count = 0;
  size_t orderable_slot_count = 0;  // At most `target_slot_count`.
  size_t target_triple_count = 0;   // Further bundles that have only their triples.
  // The time over which an incomplete bundle may be spread, so that it leaves the network's queues to the scans.
  Duration pacing_duration{};
  // A weight mask may take this much longer for each order that earlier masks still cover. Empty if no mask is urgent.
  std::optional<Duration> mask_delay_per_order;
};

// By version.
std::vector<OrderPlan> plan_orders(std::span<const VersionSupply> versions, const PoolState& pool);

}  // namespace twinfer::admission
