// The leader's weight masks of one model version, from their proposal until both servers close them.
#pragma once

#include <list>

#include "server/session/memory_budget.h"
#include "server/session/session_model.h"

namespace twinfer::server {

class WeightMaskRegistry {
 public:
  struct MaskState {
    WeightMask mask;
    MemoryBudget::Reservation reservation;
    std::shared_ptr<const MemoryBudget::Reservation> shared_reservation;  // For the digests of all masks.
    bool is_committed = false;
    bool is_prepared = false;  // By the source.
    bool is_opened = false;
    size_t assigned_count = 0;  // Slots, running scans and finished scans.
    size_t finished_count = 0;
  };

  WeightMaskRegistry(const SessionContext& session, SessionModel model, MemoryBudget& memory)
      : session_(session), model_(std::move(model)), memory_(memory) {}

  // Proposes masks until they cover `order_count` more orders and the time for the next opening.
  Status cover_orders(size_t order_count);
  // The oldest prepared mask that can take another order, or null. It stays valid while a slot is assigned to it.
  MaskState* find_assignable_mask();
  // Makes each incomplete mask due at `due_time`, plus `delay_per_order` for each order that earlier masks cover.
  void advance_due_times(TimePoint due_time, Duration delay_per_order);
  // Closes the mask once `scans_per_weight_mask` scans have finished under it.
  void finish_scans(WeightMaskId mask_id, size_t scan_count);
  // The further orders that the proposed masks cover.
  size_t count_covered_orders() const;
  bool is_empty() const { return masks_.empty(); }
  bool are_all_prepared() const { return std::ranges::all_of(masks_, &MaskState::is_prepared); }
  // Requires that no slot or running scan has a mask.
  void close_all_masks();

 private:
  Status propose_weight_mask();
  std::list<MaskState>::iterator find_weight_mask(WeightMaskId mask_id);
  Task bind_mask_event(WeightMaskId mask_id, bool MaskState::*flag);
  void close_finished_masks();
  void close_weight_mask(std::list<MaskState>::iterator mask);

  const SessionContext& session_;
  SessionModel model_;
  MemoryBudget& memory_;
  std::list<MaskState> masks_;  // Oldest first.
  Lifetime lifetime_;
};

}  // namespace twinfer::server
