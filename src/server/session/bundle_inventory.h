// The leader's bounded buffer of bundles. It divides the slots and the orders among the loaded versions by demand.
#pragma once

#include <map>

#include "server/session/memory_arbiter.h"

namespace twinfer::server {

class BundleInventory {
 public:
  BundleInventory(const SessionContext& session, MemoryBudget& memory, Callback<void(ModelVersionId)> on_unloaded);

  // Counts one matched attempt toward the version's demand. `is_unmet` if it found no bundle or no memory.
  void record_demand(ModelVersionId version_id, const admission::AttemptClass& attempt, bool is_unmet);
  // Only a client's demands tell its late requests from its backfill.
  void record_waiting_requests(const admission::Demands& demands);
  // Counts one admitted scan toward the size of the pool.
  void record_consumption(ModelVersionId version_id);
  // Prefills a version that its vendor is about to activate. Returns false while a wait would give it more bundles.
  bool prepare_activation(ModelVersionId version_id);
  // Whether a scan has taken a bundle of the version during its current preparation.
  bool has_consumed_bundle(ModelVersionId version_id) const;
  // Returns true if the version exceeds the memory limit, or if the servers have failed to load it for several seconds
  // of its preparation, as when the follower has lost the share. The next preparation gets the same time.
  bool abandon_preparation(ModelVersionId version_id);
  void drop_revoked_bundles();
  // Loads, unloads and orders. `running_bundle_bytes` are those that the running scans have not consumed yet.
  Status refill_pool(const std::map<ModelVersionId, size_t>& running_bundle_bytes);

  void handle_heartbeat(const wire::PeerHeartbeat& heartbeat) { loader_.handle_heartbeat(heartbeat); }
  Status handle_version_outcome(const wire::PeerOutcome& outcome) { return loader_.handle_version_outcome(outcome); }
  Status handle_bundle_outcome(const wire::PeerOutcome& outcome);

  VersionPool* find_pool(ModelVersionId version_id) const { return loader_.find_pool(version_id); }
  // Requires a loaded version.
  const admission::OrderPlan& get_plan(ModelVersionId version_id) const { return versions_.at(version_id).plan; }
  size_t get_available_bytes(ModelVersionId version_id) const { return arbiter_.get_available_bytes(version_id); }
  // The same, less what a loaded version's further scans must leave to faster models.
  size_t get_scan_memory_bytes(ModelVersionId version_id) const;
  // Requires a loaded version.
  bool is_slower(ModelVersionId version_id) const { return has_faster_version(versions_.at(version_id)); }
  // The ready bundles of a loaded version that bulk scans must leave, because it is slower than another.
  size_t count_reserved_bundles(ModelVersionId version_id) const;
  // Those that are loaded, or that clients wait for.
  std::vector<ModelVersionId> list_versions() const;
  Status check_version(ModelVersionId version_id) const { return loader_.check_version(version_id); }
  SupplyState get_supply_state(ModelVersionId version_id) const;
  // On each server. They are not reserved.
  size_t get_ready_triple_bytes() const;
  // Why the version has no ready bundle.
  Error explain_shortage(ModelVersionId version_id) const;

 private:
  // Whether no version has a scan, an order, a load, an activation or a waiting client.
  bool is_settled() const;
  void update_demand();
  void update_plans(const std::map<ModelVersionId, size_t>& running_bundle_bytes);
  // Of the versions that have, or that lack, a faster one. Returns the memory of their slots.
  size_t update_group_plans(const std::map<ModelVersionId, size_t>& running_bundle_bytes, bool is_slower,
                            size_t max_bytes);
  // Requires a loaded version.
  Duration get_latency_target(const SessionVersion& version) const;
  // Whether `other` is loaded and in use, and has a much lower latency target than the loaded `version`.
  bool is_faster(const SessionVersion& other, const SessionVersion& version) const;
  bool has_faster_version(const SessionVersion& version) const;
  // For the missing bundles and two studies of the faster versions.
  size_t get_faster_reserve_bytes(const SessionVersion& version) const;
  bool must_yield_supply(const SessionVersion& version, const SessionVersion& other) const;
  bool must_yield_supply(const SessionVersion& version) const;
  // Whether a loaded version's pool can wait while a slower model replaces the bundles that live scans have taken.
  bool can_lend_supply(const SessionVersion& version) const;
  // 0 unless the version is preparing its first bundle.
  size_t count_starting_bytes(const SessionVersion& version) const;
  // Of the `candidates`, in their order.
  Status prepare_weight_masks(const std::vector<SessionVersion*>& candidates);
  bool must_defer_order(const SessionVersion& version) const;
  Status order_bundles();
  Status order_triples();
  // Drops ready triples, of the versions with the most, until they fit in the free memory.
  void evict_triples();

  const SessionContext& session_;
  MemoryBudget& memory_;
  SessionVersions versions_;
  VersionLoader loader_;
  MemoryArbiter arbiter_;
  std::optional<TimePoint> update_time_;
  double consumed_bundles_per_s_ = 0;
  // As of the last refill_pool(), so that no version's query visits all others.
  std::optional<Duration> min_served_target_;
  bool is_slower_reserve_short_ = false;
  bool is_any_pool_busy_ = false;
  TimePoint next_refill_time_;  // Any demand resets it.
};

}  // namespace twinfer::server
