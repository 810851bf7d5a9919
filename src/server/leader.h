// The leader admits scans: it gives each matched attempt a bundle and memory, and proposes them in batches.
#pragma once

#include <map>
#include <vector>

#include "server/arrival_counter.h"
#include "server/attempt_queue.h"
#include "server/concurrency_limiter.h"
#include "server/triple_pool.h"

namespace twinfer::server {

class Leader final : public SessionRole {
 public:
  Leader(SessionContext session, size_t follower_memory_bytes);

  void submit_attempt(std::unique_ptr<Attempt> attempt) override { queue_.add_attempt(std::move(attempt)); }
  Status handle_message(const wire::PeerMessage& message) override;
  Status update_state(const Status& readiness) override;
  void report_load(wire::LoadReport& report) const override;

 private:
  struct ScanReservation {
    MemoryBudget::Reservation corrections;
    MemoryBudget::Reservation working_memory;
  };
  struct RunningBatch {
    WeightMaskId weight_mask_id;
    ConcurrencyLimiter* limiter = nullptr;
    ConcurrencyLimiter::Ticket ticket;
    std::vector<ScanReservation> reservations;
    bool is_expedited = false;
  };

  ConcurrencyLimiter& get_limiter(const VersionPool& pool);
  // The version's pool, if it has a ready bundle and there is memory for one more scan.
  const VersionPool* find_ready_pool(ModelVersionId version_id);
  // Whether there is a ready bundle, memory and a slot for one more scan beside those of the unproposed `batch`.
  bool is_admissible(ModelVersionId version_id, const Batch& batch);
  void release_unused_memory();
  void use_spare_capacity();
  // While a hospital floods the pair, the attempts of the others need no slot, and overtake its running scans.
  bool can_expedite(const AttemptRequest& request);
  Status admit_expedited_scans();
  Status admit_scans();
  void add_scan(std::unique_ptr<Attempt> attempt, TakenBundle bundle, Batch& batch,
                std::vector<ScanReservation>& reservations);
  Status propose_batch(Batch batch, std::vector<ScanReservation> reservations, bool is_expedited = false);
  void finish_batch(BatchId batch_id);
  // Whether an admissible attempt has waited too long to finish within the latency target.
  bool is_overdue(const AttemptRequest& request);
  Status check_deadline(Attempt& attempt);

  SessionContext session_;
  TimePoint start_time_;
  MemoryBudget memory_;
  TriplePool pool_;
  ArrivalCounter arrivals_;
  AttemptQueue queue_;
  // By model name, so that a slow model's scans take no slot of a fast one's. The versions of a model share a limit.
  std::map<std::string, ConcurrencyLimiter> limiters_;
  std::map<BatchId, RunningBatch> running_batches_;
  uint64_t next_batch_id_ = 0;
  TimePoint sample_time_;
  Duration sampled_congested_time_{};
};

}  // namespace twinfer::server
