// Decides which model versions a session loads, and accounts for both servers' stored models.
#pragma once

#include <map>
#include <memory>

#include "server/session/version_demand.h"
#include "server/session/version_pool.h"

namespace twinfer::server {

// A stored version, or a retired one that is still loaded.
struct SessionVersion {
  VersionDemand demand;
  MemoryBudget::Reservation model_reservation;   // Of the plan.
  MemoryBudget::Reservation weight_reservation;  // From the start of its load.
  std::unique_ptr<VersionPool> pool;             // Null unless both servers have loaded the version.

  // Of VersionLoader.
  // Both servers load at once. Each result is kept until the other arrives.
  std::optional<Result<SessionModel>> own_load;
  std::optional<Status> follower_load;
  bool is_loading = false;
  std::optional<Error> load_error;
  TimePoint next_load_time;
  TimePoint next_prefill_time;

  // Of MemoryArbiter.
  TimePoint claim_time;  // The start of its last claim.
  bool is_queued_for_claim = false;

  // Of BundleInventory.
  TimePoint preparation_time;  // The start of its last activation.
  TimePoint consumption_time;
  double supply_time_s = 0;  // For which it recently had the pair's oldest incomplete order.
  admission::OrderPlan plan;

  bool holds_weights() const { return pool != nullptr || is_loading; }
  bool has_running_scan() const { return pool != nullptr && pool->has_running_scan(); }
};
using SessionVersions = std::map<ModelVersionId, SessionVersion>;

class VersionLoader {
 public:
  VersionLoader(const SessionContext& session, MemoryBudget& memory, SessionVersions& versions,
                Callback<void(ModelVersionId)> on_unloaded);

  // Adds the catalog's new versions, and reserves the memory of the stored ones.
  void update_stored_versions();
  // `get_available_bytes` returns the free memory that no other version has claimed.
  void update_loaded_versions(const std::function<size_t(ModelVersionId)>& get_available_bytes);
  // Unloads an idle version, and delays its next prefill.
  void evict_version(ModelVersionId version_id);
  void handle_heartbeat(const wire::PeerHeartbeat& heartbeat);
  Status handle_version_outcome(const wire::PeerOutcome& outcome);

  // Null unless both servers have loaded the version.
  VersionPool* find_pool(ModelVersionId version_id) const;
  // Fails if no wait can help: the version was retired before the session loaded it, or not even one of its scans fits
  // beside the stored models.
  Status check_version(ModelVersionId version_id) const;
  // The free memory without which no further scan of the version can start, whether or not it is loaded.
  size_t get_required_bytes(ModelVersionId version_id) const;
  bool is_load_failing(ModelVersionId version_id) const;
  // What the plans, the loaded weights and the source's own state leave, on the server on which that is less.
  size_t get_working_bytes() const;

 private:
  // Only a model's last publication is prefilled.
  void record_publication(const model_store::StoredModel& model);
  void update_fixed_bytes();
  // The party whose limit leaves the least beside its stored models.
  Party get_fullest_party() const;
  bool fits_beside_active_versions(const model_store::StoredModel& model) const;
  bool may_prefill(const SessionVersion& version, const model_store::StoredModel& model, size_t available_bytes) const;
  void load_version(const model_store::StoredModel& stored, SessionVersion& version);
  void finish_load(ModelVersionId version_id, SessionVersion& version);
  void send_unload(ModelVersionId version_id);
  void unload_version(ModelVersionId version_id, SessionVersion& version);

  const SessionContext& session_;
  MemoryBudget& memory_;
  SessionVersions& versions_;
  Callback<void(ModelVersionId)> on_unloaded_;
  MemoryBudget::Reservation source_reservation_;
  DealerSelector selector_;
  bool has_read_catalog_ = false;
  PartyBytes fixed_bytes_{};  // The stored plans and the source's own state.
  std::optional<wire::PeerHeartbeat::ModelMemory> follower_models_;
  MemoryBudget::Reservation follower_model_reservation_;
  Lifetime lifetime_;
};

}  // namespace twinfer::server
