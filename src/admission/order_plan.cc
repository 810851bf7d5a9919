#include "admission/order_plan.h"

#include <algorithm>
#include <cmath>

namespace twinfer::admission {
namespace {

// Of bundles and triples together.
size_t get_max_generated_count(const VersionSupply& version) {
  return version.triple_bytes == 0 ? SIZE_MAX : kMaxPoolTransferBytes / std::max<size_t>(version.transfer_bytes, 1);
}

size_t get_target_slot_count(const VersionSupply& version, double demand_fraction, const PoolState& pool) {
  if (version.state == VersionState::kRetired) {
    return 0;
  }
  const double buffered_count = pool.consumed_bundles_per_s * to_seconds(kBufferedTime);
  const size_t fitting_count = pool.max_bytes / version.slot_bytes;
  const size_t depth_count = std::min(pool.configured_slot_count, get_max_generated_count(version));
  const double total_count =
      std::min(std::max(static_cast<double>(depth_count), buffered_count), static_cast<double>(fitting_count));
  // All of the pair's demand may move to a version that is being activated.
  const size_t min_count =
      (version.state == VersionState::kStandby ? kStudyScanCount - 1 : kStudyScanCount) +
      static_cast<size_t>(version.state == VersionState::kActivating
                              ? buffered_count
                              : std::min(version.demand_scans_per_s * to_seconds(kBufferedTime), buffered_count));
  return std::max({static_cast<size_t>(std::lround(demand_fraction * total_count)),
                   std::min({min_count, pool.configured_slot_count, fitting_count}), size_t{1}});
}

size_t get_target_triple_count(const VersionSupply& version, double demand_fraction, const PoolState& pool) {
  if (version.state == VersionState::kRetired || version.triple_bytes == 0) {
    return 0;
  }
  const double fitting_count =
      kTripleMemoryFraction * static_cast<double>(pool.max_bytes) / static_cast<double>(version.triple_bytes);
  const size_t max_count = get_max_generated_count(version);
  const size_t depth_count =
      std::min(pool.configured_triple_count, max_count - std::min(max_count, get_target_slot_count(version, 1, pool)));
  // A single version's fraction is 1 only within the rounding error.
  return static_cast<size_t>(
      static_cast<float>(demand_fraction * std::min(static_cast<double>(depth_count), fitting_count)));
}

// Scans that start together wait for the link, and hold their bundles meanwhile. Replacing those at once would raise
// the peak memory by up to a whole pool. Orders for the reserve and one more scan are never deferred.
size_t count_deferred_slots(const VersionSupply& version, double target_count) {
  const double max_count = std::min(kRefillFraction * target_count, target_count - (kStudyScanCount + 1));
  const double excess_count = version.running_bundle_count - kRefillFraction * target_count / 2;
  return static_cast<size_t>(std::max(std::min(excess_count, max_count), 0.0));
}

Duration get_pacing_duration(const VersionSupply& version, double allowed_s) {
  const auto byte_count = static_cast<double>(version.transfer_bytes);
  if (allowed_s < byte_count / kMaxPacedBytesPerSecond) {
    return Duration::zero();
  }
  return std::min(kMaxRefillDuration, from_seconds(std::min(allowed_s, byte_count / kMinPacedBytesPerSecond)));
}

}  // namespace

std::vector<OrderPlan> plan_orders(std::span<const VersionSupply> versions, const PoolState& pool) {
  const auto count_versions = [&](VersionState state) {
    return static_cast<size_t>(std::ranges::count(versions, state, &VersionSupply::state));
  };
  const size_t active_count = count_versions(VersionState::kActive);
  double idle_fraction = 1;
  for (const VersionSupply& version : versions) {
    idle_fraction -= version.attempt_fraction;
  }
  idle_fraction /= static_cast<double>(active_count > 0 ? active_count : std::max<size_t>(versions.size(), 1));
  // Half of the pool's memory may go to a version that is being activated.
  const double divided_fraction = count_versions(VersionState::kActivating) > 0 ? 0.5 : 1;
  std::vector<OrderPlan> plans;
  for (const VersionSupply& version : versions) {
    OrderPlan& plan = plans.emplace_back();
    const double demand_fraction =
        divided_fraction *
        (version.attempt_fraction + (version.state == VersionState::kActive || active_count == 0 ? idle_fraction : 0));
    plan.target_slot_count = get_target_slot_count(version, demand_fraction, pool);
    plan.target_triple_count = get_target_triple_count(version, demand_fraction, pool);
    const auto target_count = static_cast<double>(plan.target_slot_count);
    plan.orderable_slot_count = plan.target_slot_count - count_deferred_slots(version, target_count);
    if (version.state != VersionState::kActive && version.demand_scans_per_s == 0) {
      plan.pacing_duration = get_pacing_duration(version, HUGE_VAL);
      continue;
    }
    const double time_per_scan_s = kRefillFraction / (version.demand_scans_per_s + kIdleScansPerSecond);
    const double spare_count = static_cast<double>(version.usable_count) - kRefillFraction * target_count;
    plan.pacing_duration = get_pacing_duration(version, spare_count * time_per_scan_s);
    plan.mask_delay_per_order = from_seconds(time_per_scan_s);
  }
  return plans;
}

}  // namespace twinfer::admission
