#include "server/session/weight_mask_registry.h"

namespace twinfer::server {
namespace {

// The next mask is proposed this many orders before the current one is exhausted, or after 7/8 of a smaller mask.
constexpr size_t kMaskLookaheadCount = 64;

}  // namespace

size_t WeightMaskRegistry::count_covered_orders() const {
  size_t count = 0;
  for (const MaskState& mask : masks_) {
    count += session_.server.config.scans_per_weight_mask - mask.assigned_count;
  }
  return count;
}

Status WeightMaskRegistry::cover_orders(size_t order_count) {
  const size_t scans_per_mask = session_.server.config.scans_per_weight_mask;
  size_t covered_count = count_covered_orders();
  const size_t needed_count = order_count + std::min(kMaskLookaheadCount, scans_per_mask / 8);
  const auto has_memory = [this] {
    return memory_.get_free_bytes() >=
           model_->get_minimum_memory_bytes() - (masks_.empty() ? 0 : model_->get_shared_mask_memory_bytes());
  };
  while (covered_count < needed_count && has_memory()) {
    TWINFER_RETURN_IF_ERROR(propose_weight_mask());
    covered_count += scans_per_mask;
  }
  return {};
}

Status WeightMaskRegistry::propose_weight_mask() {
  TWINFER_ASSIGN_OR_RETURN(WeightMask mask,
                           announce_weight_mask(session_, WeightMaskId::generate(session_.server.random), model_));
  const size_t shared_bytes = model_->get_shared_mask_memory_bytes();
  MaskState& state = masks_.emplace_back(MaskState{
      .mask = std::move(mask),
      .reservation = memory_.reserve_on_both(model_->get_mask_memory_bytes() - shared_bytes),
      .shared_reservation = masks_.empty()
                                ? std::make_shared<MemoryBudget::Reservation>(memory_.reserve_on_both(shared_bytes))
                                : masks_.back().shared_reservation});
  LedgerRecord record;
  record.kind = RecordKind::kWeightMask;
  record.version_id = model_->served->version->id;
  record.weight_mask_id = state.mask.id;
  session_.record_log.propose_record(std::move(record), {}, [this, &state] {
    state.is_committed = true;
    close_finished_masks();
    return open_weight_mask(session_, state.mask, bind_mask_event(state.mask.id, &MaskState::is_opened),
                            bind_mask_event(state.mask.id, &MaskState::is_prepared));
  });
  return {};
}

std::list<WeightMaskRegistry::MaskState>::iterator WeightMaskRegistry::find_weight_mask(WeightMaskId mask_id) {
  return std::ranges::find(masks_, mask_id, [](const MaskState& state) { return state.mask.id; });
}

Task WeightMaskRegistry::bind_mask_event(WeightMaskId mask_id, bool MaskState::*flag) {
  return lifetime_.bind_callback([this, mask_id, flag] {
    if (const auto mask = find_weight_mask(mask_id); mask != masks_.end()) {
      (*mask).*flag = true;
      session_.request_update();
    }
  });
}

void WeightMaskRegistry::close_weight_mask(std::list<MaskState>::iterator mask) {
  wire::PeerMessage message;
  message.set_weight_mask_id_to_close(mask->mask.id.to_bytes());
  session_.link.send_control_message(message);
  release_weight_mask(session_, mask->mask.id);
  masks_.erase(mask);
}

WeightMaskRegistry::MaskState* WeightMaskRegistry::find_assignable_mask() {
  const auto mask = std::ranges::find_if(masks_, [this](const MaskState& state) {
    return state.is_prepared && state.assigned_count < session_.server.config.scans_per_weight_mask;
  });
  return mask == masks_.end() ? nullptr : &*mask;
}

void WeightMaskRegistry::advance_due_times(TimePoint due_time, Duration delay_per_order) {
  for (const MaskState& state : masks_) {
    if (!(state.is_opened && state.is_prepared)) {
      session_.source.advance_due_time(state.mask.id, due_time);
      session_.engine.advance_due_time(state.mask.id, due_time);
    }
    if (&state != &masks_.back()) {  // The last mask may cover 2^30 orders, whose time would overflow.
      due_time +=
          delay_per_order * static_cast<int64_t>(session_.server.config.scans_per_weight_mask - state.assigned_count);
    }
  }
}

void WeightMaskRegistry::finish_scans(WeightMaskId mask_id, size_t scan_count) {
  find_weight_mask(mask_id)->finished_count += scan_count;
  close_finished_masks();
}

void WeightMaskRegistry::close_finished_masks() {
  for (auto next = masks_.begin(); next != masks_.end();) {
    const auto mask = next++;
    // The message would overtake the next mask's proposal, and the follower would then expect new digests.
    const bool holds_digests = model_->shares_digests() && next != masks_.end() && !next->is_committed;
    if (mask->finished_count == session_.server.config.scans_per_weight_mask && !holds_digests) {
      close_weight_mask(mask);
    }
  }
}

void WeightMaskRegistry::close_all_masks() {
  while (!masks_.empty()) {
    close_weight_mask(masks_.begin());
  }
}

}  // namespace twinfer::server
