// Moves memory between the versions of a session when they do not fit together. See docs/internals/sessions.md#memory.
#pragma once

#include <optional>

#include "server/session/version_loader.h"

namespace twinfer::server {

class MemoryArbiter {
 public:
  MemoryArbiter(const SessionContext& session, const MemoryBudget& memory, SessionVersions& versions,
                VersionLoader& loader)
      : session_(session), memory_(memory), versions_(versions), loader_(loader) {}

  // Updates the claim, and drops the bundles and versions whose memory others need. Requires current order plans.
  void redistribute_memory();
  void record_scan_start(ModelVersionId version_id);
  void record_unloading(ModelVersionId version_id);

  // The pool of the version that has the claim. Null without a claim, or until that version is loaded.
  VersionPool* find_claimant() const { return claim_ ? loader_.find_pool(claim_->version_id) : nullptr; }
  // 0 while a scan of the claim's version runs.
  size_t get_claimed_bytes() const;
  // The free memory that no other version has claimed.
  size_t get_available_bytes(ModelVersionId version_id) const;
  // Call it after each reservation.
  void record_free_bytes();
  // The least free memory of the last one to two minutes, and since the last unloading.
  size_t get_min_free_bytes() const { return std::min(min_free_bytes_[0], min_free_bytes_[1]); }
  // Dropped bundles keep their memory until they are wiped.
  bool must_wait_for_wiper(const VersionPool& pool) const {
    const size_t pending_bytes = session_.server.wiper.get_pending_bytes();
    return pending_bytes > 0 && memory_.get_free_bytes() < pending_bytes + pool.get_next_scan_bytes();
  }
  bool lacks_prefill_memory(const SessionVersion& version) const;
  // The prefill of a version that is being activated lacks memory, and none can be reclaimed.
  bool is_activation_blocked() const { return is_activation_blocked_; }

 private:
  // The right of one version with waiting clients to the memory for one scan.
  struct MemoryClaim {
    ModelVersionId version_id;
    TimePoint end_time = TimePoint::max();  // Set once the version can start a scan.
  };

  // What one study of an active version needs to run. Prefill and surplus bundles leave it free.
  size_t get_reserve_bytes() const;
  // The idle version without waiting clients that was requested least recently, or null.
  SessionVersions::value_type* find_evictable_version(bool must_be_standby);
  void update_claim();
  void schedule_claim_end();
  bool has_claim(ModelVersionId version_id) const { return claim_ && claim_->version_id == version_id; }
  // Frees one bundle or one version. Returns false if none can be freed yet.
  bool free_claimed_memory();
  void free_required_memory();
  void reclaim_memory();

  const SessionContext& session_;
  const MemoryBudget& memory_;
  SessionVersions& versions_;
  VersionLoader& loader_;
  bool is_activation_blocked_ = false;
  std::optional<MemoryClaim> claim_;
  std::array<size_t, 2> min_free_bytes_{SIZE_MAX, SIZE_MAX};  // Of the current window and the previous one.
  TimePoint window_end_time_;
};

}  // namespace twinfer::server
