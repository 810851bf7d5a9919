// The leader's bounded buffer of bundles. It decides which versions the session loads, and divides the slots among
// them by demand.
#pragma once

#include <map>
#include <memory>

#include "server/session/version_pool.h"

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

  void handle_heartbeat(const wire::PeerHeartbeat& heartbeat);
  Status handle_version_outcome(const wire::PeerOutcome& outcome);
  Status handle_bundle_outcome(const wire::PeerOutcome& outcome);

  // Null unless both servers have loaded the version.
  VersionPool* find_pool(ModelVersionId version_id) const;
  // Requires a loaded version.
  size_t get_target_slot_count(ModelVersionId version_id) const {
    return versions_.at(version_id).plan.target_slot_count;
  }
  // The free memory that no other version has claimed.
  size_t get_available_bytes(ModelVersionId version_id) const;
  // Those that are loaded, or that clients wait for.
  std::vector<ModelVersionId> list_versions() const;
  // Fails if no wait can help: the version was retired before the session loaded it, or not even one of its scans fits
  // beside the stored models.
  Status check_version(ModelVersionId version_id) const;
  SupplyState get_supply_state(ModelVersionId version_id) const;
  // Why the version has no ready bundle.
  Error explain_shortage(ModelVersionId version_id) const;

 private:
  struct Version {
    MemoryBudget::Reservation model_reservation;
    std::unique_ptr<VersionPool> pool;
    SessionModel loaded_model;  // While the follower is loading it too.
    bool is_loading = false;
    std::optional<Error> load_error;
    TimePoint preparation_time;  // The start of its last activation.
    TimePoint consumption_time;
    TimePoint next_load_time;
    TimePoint next_prefill_time;

    admission::VersionState state = admission::VersionState::kStandby;
    bool is_in_use = false;  // Active, or recently published or requested.
    std::optional<TimePoint> demand_time;
    double demand_scans_per_s = 0;
    TimePoint unmet_demand_end_time;
    bool has_unmet_demand = false;
    TimePoint live_demand_end_time;  // Of urgent and live requests, also late ones.
    TimePoint backfill_end_time;
    bool has_live_demand = false;
    bool has_only_backfill = false;
    double supply_time_s = 0;  // For which it recently had the pair's oldest incomplete order.
    TimePoint claim_time;      // The start of its last claim.
    bool is_queued_for_claim = false;
    admission::OrderPlan plan;
  };
  // The right of one version with waiting clients to the memory for one scan. See docs/sessions.md#memory.
  struct MemoryClaim {
    ModelVersionId version_id;
    TimePoint end_time = TimePoint::max();  // Set once the version can start a scan.
  };

  void update_demand();
  void update_fixed_bytes();
  // The party whose limit leaves the least beside its stored models.
  Party get_fullest_party() const;
  void update_loaded_versions();
  void load_version(ModelVersionId version_id, Version& version);
  void record_load_failure(Version& version, Error error);
  void unload_version(ModelVersionId version_id, Version& version);
  void update_plans(const std::map<ModelVersionId, size_t>& running_bundle_bytes);
  // What one study of an active version needs to run. Prefill and surplus bundles leave it free.
  size_t get_reserve_bytes() const;
  bool lacks_prefill_memory(const Version& version) const;
  // The idle version without waiting clients that was requested least recently, or null.
  std::pair<const ModelVersionId, Version>* find_evictable_version(bool must_be_standby);
  void update_claim();
  void schedule_claim_end();
  bool has_claim(ModelVersionId version_id) const { return claim_ && claim_->version_id == version_id; }
  // 0 while a scan of the claim's version runs.
  size_t get_claimed_bytes() const;
  // Frees one bundle or one version for the claim of `claimant`. Returns false if none can be freed yet.
  bool free_memory_for(VersionPool& claimant);
  void free_required_memory();
  void evict_version(ModelVersionId version_id, Version& version);
  void reclaim_memory();
  bool must_defer_start(const Version& version) const;
  bool must_defer_order(const Version& version) const;
  Status order_bundles();

  const SessionContext& session_;
  MemoryBudget& memory_;
  Callback<void(ModelVersionId)> on_unloaded_;
  MemoryBudget::Reservation source_reservation_;
  DealerSelector selector_;
  std::map<ModelVersionId, Version> versions_;
  std::optional<TimePoint> update_time_;
  double consumed_bundles_per_s_ = 0;
  bool is_activation_blocked_ = false;  // Its prefill lacks memory, and none can be reclaimed.
  PartyBytes fixed_bytes_{};            // The stored models and the source's own state.
  std::optional<wire::PeerHeartbeat::ModelMemory> follower_models_;
  MemoryBudget::Reservation follower_model_reservation_;
  std::optional<MemoryClaim> claim_;  // Its version is loaded.
  Lifetime lifetime_;
};

}  // namespace twinfer::server
