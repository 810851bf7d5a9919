// The leader starts each matched attempt at once, with a bundle and memory, or refuses it. admission/ has the policy.
#pragma once

#include <map>
#include <vector>

#include "admission/load_tracker.h"
#include "server/session/attempt_matcher.h"
#include "server/session/bundle_inventory.h"

namespace twinfer::server {

class Leader final : public SessionRole {
 public:
  Leader(SessionContext session, size_t follower_memory_bytes);

  void submit_attempt(std::unique_ptr<Attempt> attempt) override { matcher_.add_attempt(std::move(attempt)); }
  Status handle_message(const wire::PeerMessage& message) override;
  Status update_state(const Status& readiness, bool can_refill_pool) override;
  void report_load(wire::LoadReport& report) const override;
  void report_tokens(const std::string& hospital_name, wire::LoadReport& report) const override;
  bool prepare_activation(ModelVersionId version_id) override { return inventory_.prepare_activation(version_id); }
  bool has_consumed_bundle(ModelVersionId version_id) const override {
    return inventory_.has_consumed_bundle(version_id);
  }
  bool abandon_preparation(ModelVersionId version_id) override { return inventory_.abandon_preparation(version_id); }
  void record_waiting_requests(const admission::Demands& demands) override {
    inventory_.record_waiting_requests(demands);
  }
  SupplyState get_supply_state(ModelVersionId version_id) const override {
    return inventory_.get_supply_state(version_id);
  }
  void record_ping() override { tracker_.record_ping(get_time()); }
  void handle_heartbeat(const wire::PeerHeartbeat& heartbeat) override { inventory_.handle_heartbeat(heartbeat); }

 private:
  struct RunningScan {
    AttemptId attempt_id;
    MemoryBudget::Reservation bundle;
    MemoryBudget::Reservation working_memory;
    protocol::Role leader_role = protocol::kRole0;
  };
  struct RunningBatch {
    ModelVersionId version_id;
    WeightMaskId weight_mask_id;
    std::vector<RunningScan> scans;
  };

  TimePoint get_time() const { return session_.server.loop.get_time(); }
  size_t get_max_batch_size() const;
  void update_running_scans();
  std::map<ModelVersionId, size_t> count_running_bundle_bytes() const;

  admission::ScanCost get_cost(const VersionPool& pool) const;
  bool is_slower(ModelVersionId version_id) const;
  // Without tokens. A version that is not loaded has no slot.
  admission::PairLoad get_load(ModelVersionId version_id) const;
  Status admit_attempts();
  // Refuses the attempt unless it can start now.
  bool check_admission(AttemptId attempt_id);
  Status add_scan(std::unique_ptr<Attempt> attempt, Batch& batch);
  Status propose_batch(Batch batch);
  void finish_batch(BatchId batch_id);

  SessionContext session_;
  TimePoint start_time_;
  MemoryBudget memory_;
  BundleInventory inventory_;
  AttemptMatcher matcher_;
  admission::LoadTracker tracker_;
  std::map<BatchId, RunningBatch> running_batches_;
  uint64_t next_batch_id_ = 0;
};

}  // namespace twinfer::server
