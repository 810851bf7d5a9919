// The triples of one version's future bundles. They are most of a bundle's traffic and a small part of its memory, so a
// pair without dealers holds more of them than of complete bundles. See docs/internals/sessions.md#bundle-pool.
#pragma once

#include <list>
#include <optional>

#include "server/session/weight_mask_registry.h"

namespace twinfer::server {

// A ready entry has no reservation: it lives in free memory, and its owner drops it when that is reserved.
class TripleStock {
 public:
  struct Entry {
    supply::BundleOrder order;
    WeightMaskRegistry::MaskState* mask = nullptr;
    MemoryBudget::Reservation order_reservation;  // Until the entry is ready.
    bool has_own_half = false;
    bool has_partner_half = false;

    bool is_ready() const { return has_own_half && has_partner_half; }
  };

  TripleStock(const SessionContext& session, SessionModel model, MemoryBudget& memory)
      : session_(session), model_(std::move(model)), memory_(memory) {}

  // Ordered and ready entries.
  size_t get_entry_count() const { return entries_.size(); }
  size_t get_ready_count() const { return entries_.size() - open_count_; }
  size_t get_open_count() const { return open_count_; }
  // On each server.
  size_t get_ready_bytes() const { return get_ready_count() * model_->cost.triple_bytes; }
  // What an order reserves on each server.
  size_t get_order_bytes() const { return model_->cost.triple_bytes + model_->cost.order_memory_bytes; }
  // The oldest ready entry, or null.
  const Entry* find_next_entry() const;

  // Requires get_order_bytes() of free memory, and a mask that can take another order.
  Status order_triples(WeightMaskRegistry::MaskState& mask, Duration pacing_duration, bool is_preemptible);
  // Returns false unless `bundle_id` is an open order of this stock.
  bool handle_partner_outcome(BundleId bundle_id);
  // Removes find_next_entry(). The caller orders its bundle, and inherits its assignment to the mask.
  void take_next_entry();
  // Returns false without a ready entry.
  bool drop_newest_entry();

 private:
  void record_half(Entry& entry, bool Entry::*has_half);

  const SessionContext& session_;
  SessionModel model_;
  MemoryBudget& memory_;
  std::list<Entry> entries_;  // Oldest first.
  size_t open_count_ = 0;
  size_t order_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace twinfer::server
