// The follower holds shares and bundle halves, and checks every decision of the leader before it records it.
#pragma once

#include <map>

#include "server/session/session_model.h"

namespace twinfer::server {

class Follower final : public SessionRole {
 public:
  explicit Follower(SessionContext session) : session_(std::move(session)) {}
  ~Follower() override;

  void submit_attempt(std::unique_ptr<Attempt> attempt) override;
  void abort_attempts(const Error& error) override;
  Status handle_message(const wire::PeerMessage& message) override;
  Status update_state(const Status& readiness, bool can_refill_pool) override;
  void report_load(wire::LoadReport& report) const override;
  void extend_heartbeat(wire::PeerHeartbeat& heartbeat) const override;

 private:
  struct MaskState {
    WeightMask mask;
    size_t consumed_count = 0;
    std::shared_ptr<const size_t> byte_count;
    std::shared_ptr<const size_t> shared_byte_count;  // Of the digests of all masks of the version.
  };
  struct Slot {
    WeightMaskId weight_mask_id;
    ModelVersionId version_id;
    std::string dealer_name;
    std::optional<protocol::BundleHalf> half;
    size_t byte_count = 0;          // Of `half`, or of the triples.
    bool has_only_triples = false;  // They are complete, and the leader has not ordered the pads.
    TimePoint delivery_time{};
    std::optional<TimePoint> expiry_time;  // Of a revoked `half`.
  };

  Status load_version(std::string_view id_bytes);
  Status unload_version(std::string_view id_bytes);
  Status close_weight_mask(std::string_view id_bytes);
  Status order_bundle(const wire::PeerBundleOrder& order);
  Status order_triples(const WeightMask& mask, const supply::BundleOrder& order);
  Status drop_bundle(std::string_view id_bytes);
  void drop_revoked_halves();
  Status release_attempt(const wire::PeerRelease& release);
  Status handle_proposal(const wire::PeerProposal& proposal);
  Status accept_weight_mask(LedgerRecord record);
  Status check_memory();
  Status accept_batch(LedgerRecord record, const wire::PeerProposal& proposal);
  Result<AdmittedScan> take_scan(const LedgerRecord& record, const ConsumedBundle& consumed);

  SessionContext session_;
  // An announced attempt stays here, unanswered, until the leader proposes or releases it. A proposal may cross a
  // withdrawal, so an earlier refusal could be followed by the computation that it denies.
  std::map<AttemptId, std::unique_ptr<Attempt>> attempts_;
  std::map<ModelVersionId, SessionModel> models_;
  std::map<WeightMaskId, MaskState> masks_;
  // An entry expires, on the loop, once its mask is closed, its F is exchanged and its supply is prepared.
  std::vector<std::weak_ptr<const size_t>> mask_byte_counts_;
  std::map<BundleId, Slot> slots_;
  Lifetime lifetime_;
};

}  // namespace twinfer::server
