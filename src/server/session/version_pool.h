// The leader's weight masks and bundle slots for one model version.
#pragma once

#include <list>
#include <vector>

#include "admission/order_plan.h"
#include "server/session/dealer_selector.h"
#include "server/session/triple_stock.h"

namespace twinfer::server {

// A bundle that has left the pool for a scan.
struct TakenBundle {
  BundleId id;
  WeightMaskId weight_mask_id;
  protocol::BundleHalf half;
  MemoryBudget::Reservation reservation;
};

// Requires that both servers have loaded the version.
class VersionPool {
 public:
  VersionPool(const SessionContext& session, SessionModel model, MemoryBudget& memory, DealerSelector& selector);
  VersionPool(const VersionPool&) = delete;
  VersionPool& operator=(const VersionPool&) = delete;
  ~VersionPool();

  const supply::SuppliedModel& get_model() const { return *model_; }
  // Of both halves.
  size_t get_bundle_bytes() const { return get_half_bytes()[0] + get_half_bytes()[1]; }
  // What one more bundle and its scan need.
  size_t get_next_scan_bytes() const {
    return model_->get_minimum_memory_bytes() -
           (masks_.count_covered_orders() + triples_.get_entry_count() > 0 ? model_->get_mask_memory_bytes() : 0);
  }
  // The free memory without which no further scan can start.
  size_t get_required_bytes() const {
    return slots_.empty() ? get_next_scan_bytes() : model_->tiled->scan_memory_bytes;
  }
  bool has_weight_mask() const { return !masks_.is_empty(); }
  bool has_running_scan() const { return running_scan_count_ > 0; }
  bool has_last_order_failed() const { return has_last_order_failed_; }
  // True during a scan, the preparation of a weight mask, or an order that follows no failed one.
  bool is_busy() const {
    return has_running_scan() || !masks_.are_all_prepared() ||
           (get_ready_count() < slots_.size() && !has_last_order_failed_);
  }
  // TimePoint::max() without an incomplete order.
  TimePoint get_oldest_order_time() const;
  // Set if every available dealer has refused its last order of this version.
  std::optional<Error> find_refusal() const;
  // Ordered and ready bundles.
  size_t get_slot_count() const { return slots_.size(); }
  size_t get_ready_count() const;
  // Ready bundles whose weight mask is open, so that their scans wait for nothing.
  size_t get_opened_count() const;
  // An idle pair also starts one scan before its weight mask is open, which makes its F foreground traffic.
  size_t get_usable_count(bool is_pair_idle) const {
    return std::max<size_t>(get_opened_count(), is_pair_idle && get_ready_count() > 0 ? 1 : 0);
  }
  // True before the first weight mask is proposed.
  bool is_cold() const { return !has_served_ && masks_.is_empty(); }
  // True from then until the first bundle is ready.
  bool is_starting() const { return !has_served_ && !masks_.is_empty() && get_ready_count() == 0; }

  // Proposes weight masks until they cover `target_slot_count` slots and the time for the next opening.
  // Requires fewer slots.
  Status prepare_weight_masks(size_t target_slot_count) {
    const size_t order_count = target_slot_count - slots_.size();
    return masks_.cover_orders(order_count - std::min(order_count, triples_.get_entry_count()));
  }
  // Uses the oldest ready triples, if there are any. Returns false without a prepared mask, a free dealer or memory.
  Result<bool> order_bundle();
  // Returns false without a prepared mask. Requires TripleStock::get_order_bytes() of free memory.
  Result<bool> order_triples();
  const TripleStock& get_triples() const { return triples_; }
  // Returns false without ready triples.
  bool drop_newest_triples() { return triples_.drop_newest_entry(); }
  // Whether other orders pass the version's next ones. Has no effect with dealers, or with a partner that cannot.
  void set_preemptible(bool is_preemptible);
  bool is_preemptible() const { return is_preemptible_; }
  // Sets the due times of the incomplete bundles and weight masks. Call it before ordering.
  void pace_refill(const admission::OrderPlan& plan);
  // Returns false if the bundle is not in this pool.
  bool handle_partner_outcome(BundleId bundle_id, const Status& outcome);
  void drop_timed_out_slots();
  void drop_revoked_slots();
  // Returns false if no slot can be dropped.
  bool drop_newest_slot();

  // Takes the oldest ready bundle, preferring those whose weight mask is open. Requires one.
  TakenBundle take_bundle();
  // Closes the mask once `scans_per_weight_mask` scans have finished under it.
  void finish_scans(WeightMaskId mask_id, size_t scan_count);

  // True without a running scan, an unprepared mask, or an order that the source cannot abort.
  bool is_idle() const;
  // Drops all slots and triples and closes all masks, on both servers. Requires is_idle().
  void close_pool();

 private:
  using MaskState = WeightMaskRegistry::MaskState;
  struct Slot {
    supply::BundleOrder order;
    MaskState* mask = nullptr;
    TimePoint order_time;
    TimePoint due_time;
    Duration timeout{};  // From the due time.
    MemoryBudget::Reservation reservation;
    MemoryBudget::Reservation order_reservation;  // Until the slot is ready.
    std::optional<protocol::BundleHalf> half;
    bool has_partner_half = false;
    TimePoint delivery_time;  // Of `half`.

    bool is_ready() const { return half.has_value() && has_partner_half; }
    bool is_opened() const { return is_ready() && mask->is_opened; }
  };
  using SlotIterator = std::list<Slot>::iterator;
  struct Refusal {
    Error error;
    TimePoint retry_time;
  };

  const protocol::ByRole<size_t>& get_half_bytes() const { return model_->served->plan->cost.bundle_bytes; }
  bool can_drop(const Slot& slot) const { return slot.is_ready() || session_.source.can_abort_work(); }
  // The source's dealers, and the replacements of those that have refused this version.
  std::vector<supply::DealerInfo> list_dealers() const;
  DealerSelector& get_selector(bool is_preemptible) { return is_preemptible ? preemptible_selector_ : selector_; }
  void handle_half(SlotIterator slot, const Status& outcome);
  void fail_slot(SlotIterator slot, const Error& error);
  void drop_slot(SlotIterator slot);

  const SessionContext& session_;
  SessionModel model_;
  MemoryBudget& memory_;
  DealerSelector& selector_;
  DealerSelector preemptible_selector_;  // Those orders' latencies must not shrink the other orders' windows.
  WeightMaskRegistry masks_;
  TripleStock triples_;
  std::list<Slot> slots_;                    // Oldest first.
  std::map<std::string, Refusal> refusals_;  // By dealer.
  size_t running_scan_count_ = 0;
  bool has_served_ = false;
  bool is_preemptible_ = false;
  bool has_last_order_failed_ = false;
  Duration pacing_duration_{};
};

}  // namespace twinfer::server
