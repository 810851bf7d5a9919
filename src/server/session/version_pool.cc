#include "server/session/version_pool.h"

#include <spdlog/spdlog.h>

#include <set>

#include "wire/protocol_versions.h"

namespace twinfer::server {
namespace {

constexpr Duration kMaxTimeoutExtension = std::chrono::minutes(1);
constexpr Duration kRefusedOrderRetryDelay = std::chrono::seconds(5);

}  // namespace

VersionPool::VersionPool(const SessionContext& session, SessionModel model, MemoryBudget& memory,
                         DealerSelector& selector)
    : session_(session),
      model_(std::move(model)),
      memory_(memory),
      selector_(selector),
      preemptible_selector_(session.server.loop, session.server.config.bundle_timeout),
      masks_(session, model_, memory),
      triples_(session, model_, memory) {}

VersionPool::~VersionPool() {
  for (const Slot& slot : slots_) {
    session_.source.cancel_bundle(slot.order.bundle_id);
  }
}

size_t VersionPool::get_ready_count() const {
  return static_cast<size_t>(std::ranges::count_if(slots_, &Slot::is_ready));
}

size_t VersionPool::get_opened_count() const {
  return static_cast<size_t>(std::ranges::count_if(slots_, &Slot::is_opened));
}

TimePoint VersionPool::get_oldest_order_time() const {
  const auto slot = std::ranges::find_if_not(slots_, &Slot::is_ready);
  return slot == slots_.end() ? TimePoint::max() : slot->order_time;
}

std::vector<supply::DealerInfo> VersionPool::list_dealers() const {
  std::vector<supply::DealerInfo> dealers =
      is_preemptible_ ? session_.source.get_preemptible_dealers() : session_.source.get_dealers();
  if (!refusals_.empty()) {
    std::set<std::string> names;
    for (const auto& refusal : refusals_) {
      names.insert(refusal.first);
    }
    const std::vector<supply::DealerInfo> replacements =
        session_.server.dealer_client.list_replacement_dealers(*model_->served->plan, {names.begin(), names.end()});
    dealers.insert(dealers.end(), replacements.begin(), replacements.end());
  }
  return dealers;
}

std::optional<Error> VersionPool::find_refusal() const {
  std::optional<Error> error;
  for (const supply::DealerInfo& dealer : list_dealers()) {
    if (const auto refusal = refusals_.find(dealer.name); refusal != refusals_.end()) {
      error = refusal->second.error;
    } else if (dealer.is_available) {
      return std::nullopt;
    }
  }
  return error;
}

Result<bool> VersionPool::order_bundle() {
  ServerContext& server = session_.server;
  const TripleStock::Entry* triples = triples_.find_next_entry();
  MaskState* mask = triples != nullptr ? triples->mask : masks_.find_assignable_mask();
  if (mask == nullptr) {
    return false;
  }
  // The server that holds fewer bytes gets the larger half. The pool leaves both the memory for one more scan.
  const protocol::ByRole<size_t>& half_bytes = get_half_bytes();
  const bool is_follower_emptier =
      memory_.get_reserved_bytes(Party::kFollower) < memory_.get_reserved_bytes(Party::kLeader);
  const bool is_role_1_larger = half_bytes[protocol::kRole1] >= half_bytes[protocol::kRole0];
  const Party preferred_party = is_follower_emptier == is_role_1_larger ? Party::kFollower : Party::kLeader;
  const size_t extra_bytes = model_->cost.order_memory_bytes + model_->tiled->scan_memory_bytes;
  std::vector<supply::DealerInfo> dealers = list_dealers();
  std::erase_if(dealers, [&](const supply::DealerInfo& entry) {
    return (refusals_.contains(entry.name) && server.loop.get_time() < refusals_.at(entry.name).retry_time) ||
           (triples != nullptr && entry.name != triples->order.dealer_name);
  });
  DealerSelector& selector = get_selector(is_preemptible_);
  const supply::DealerInfo* dealer = nullptr;
  for (const Party party : {preferred_party, get_partner(preferred_party)}) {
    if (dealer == nullptr && memory_.get_free_bytes(party) >= half_bytes[protocol::kRole1] + extra_bytes &&
        memory_.get_free_bytes(get_partner(party)) >= half_bytes[protocol::kRole0] + extra_bytes) {
      dealer = selector.select_dealer(dealers, party, /*is_paced=*/pacing_duration_ > Duration::zero());
    }
  }
  if (dealer == nullptr) {
    return false;
  }

  const protocol::Role leader_role = dealer->role_1_party == Party::kLeader ? protocol::kRole1 : protocol::kRole0;
  const BundleId bundle_id = triples != nullptr ? triples->order.bundle_id : BundleId::generate(server.random);
  if (triples != nullptr) {
    triples_.take_next_entry();
  } else {
    ++mask->assigned_count;
  }
  const auto slot =
      slots_.insert(slots_.end(), Slot{.order = {bundle_id, dealer->name, pacing_duration_, is_preemptible_},
                                       .mask = mask,
                                       .order_time = server.loop.get_time(),
                                       .due_time = server.loop.get_time() + pacing_duration_,
                                       .timeout = selector.record_order(dealer->name),
                                       .reservation = memory_.reserve_bytes(assign_to_parties(half_bytes, leader_role)),
                                       .order_reservation = memory_.reserve_on_both(model_->cost.order_memory_bytes),
                                       .half = std::nullopt});
  session_.link.send_control_message(encode_bundle_order(mask->mask.id, slot->order));
  if (is_preemptible_) {
    slot->order.announce_pad_part = [&link = session_.link, bundle_id](size_t iteration_count) {
      wire::PeerMessage message;
      message.mutable_pad_part()->set_bundle_id(bundle_id.to_bytes());
      message.mutable_pad_part()->set_iteration_count(iteration_count);
      link.send_control_message(message);
    };
  }
  const auto store_half = [this, slot](Result<protocol::BundleHalf> half) {
    if (half.is_ok()) {
      slot->half = *std::move(half);
      slot->delivery_time = session_.server.loop.get_time();
      handle_half(slot, {});
    } else {
      handle_half(slot, half.get_error());
    }
  };
  TWINFER_RETURN_IF_ERROR(request_bundle_half(session_, mask->mask, slot->order, store_half));
  return true;
}

Result<bool> VersionPool::order_triples() {
  MaskState* mask = masks_.find_assignable_mask();
  if (mask != nullptr) {
    TWINFER_RETURN_IF_ERROR(triples_.order_triples(*mask, pacing_duration_, is_preemptible_));
  }
  return mask != nullptr;
}

void VersionPool::set_preemptible(bool is_preemptible) {
  is_preemptible_ = is_preemptible && !session_.server.has_dealers() &&
                    session_.link.get_protocol_version() >= wire::kFirstPeerVersionWithPreemptibleOrders;
}

void VersionPool::pace_refill(const admission::OrderPlan& plan) {
  pacing_duration_ = plan.pacing_duration;
  const TimePoint due_time = session_.server.loop.get_time() + pacing_duration_;
  for (Slot& slot : slots_) {
    if (!slot.is_ready() && due_time < slot.due_time) {
      slot.due_time = due_time;
      session_.source.advance_due_time(slot.order, due_time);
    }
  }
  if (plan.mask_delay_per_order) {
    masks_.advance_due_times(due_time, *plan.mask_delay_per_order);
  }
}

bool VersionPool::handle_partner_outcome(BundleId bundle_id, const Status& outcome) {
  // The follower ends the session if its triples fail.
  if (outcome.is_ok() && triples_.handle_partner_outcome(bundle_id)) {
    return true;
  }
  const auto slot = std::ranges::find(slots_, bundle_id, [](const Slot& entry) { return entry.order.bundle_id; });
  if (slot == slots_.end() || (slot->has_partner_half && outcome.is_ok())) {
    return false;
  }
  slot->has_partner_half |= outcome.is_ok();
  handle_half(slot, outcome);
  return true;
}

void VersionPool::handle_half(SlotIterator slot, const Status& outcome) {
  if (!outcome.is_ok()) {
    fail_slot(slot, outcome.get_error());
  } else if (slot->is_ready()) {
    slot->order_reservation = {};
    has_last_order_failed_ = false;
    refusals_.erase(slot->order.dealer_name);
    get_selector(slot->order.is_preemptible).record_delivery(slot->order.dealer_name, slot->order_time, slot->due_time);
  }
  session_.request_update();
}

void VersionPool::drop_timed_out_slots() {
  for (auto next = slots_.begin(); next != slots_.end();) {
    const auto slot = next++;
    if (slot->is_ready() || !can_drop(*slot)) {
      continue;
    }
    // A timeout at a dealer that is only busy would waste the bytes that it has sent.
    const TimePoint start_time = std::clamp(session_.source.get_progress_time(slot->order.dealer_name), slot->due_time,
                                            slot->due_time + kMaxTimeoutExtension);
    if (session_.server.loop.get_time() - start_time > slot->timeout) {
      fail_slot(slot, make_error(ErrorCode::kDeadlineExceeded, "timeout after {:.1f} s", to_seconds(slot->timeout)));
    }
  }
}

void VersionPool::drop_revoked_slots() {
  for (auto next = slots_.begin(); next != slots_.end();) {
    if (const auto slot = next++; slot->half) {
      if (const Status status = check_revocation(session_, slot->order.dealer_name, slot->delivery_time);
          !status.is_ok()) {
        fail_slot(slot, status.get_error());
      }
    }
  }
}

void VersionPool::fail_slot(SlotIterator slot, const Error& error) {
  if (slot->is_ready()) {  // Its order has succeeded.
    spdlog::info("dropping a bundle: {}", error.message);
    drop_slot(slot);
    return;
  }
  spdlog::warn("bundle order at {} failed: {}", slot->order.dealer_name, error.message);
  session_.server.metrics.failed_bundles.Increment();
  has_last_order_failed_ = true;
  const TimePoint now = session_.server.loop.get_time();
  if (error.code == dealer::kOrderRefusalCode) {  // The dealer still supplies other versions.
    refusals_.insert_or_assign(slot->order.dealer_name, Refusal{error, now + kRefusedOrderRetryDelay});
    get_selector(slot->order.is_preemptible).record_cancellation(slot->order.dealer_name);
  } else {
    get_selector(slot->order.is_preemptible).record_failure(slot->order.dealer_name, now - slot->due_time);
  }
  drop_slot(slot);
}

bool VersionPool::drop_newest_slot() {
  const auto slot = std::find_if(slots_.rbegin(), slots_.rend(), [this](const Slot& entry) { return can_drop(entry); });
  if (slot == slots_.rend()) {
    return false;
  }
  if (!slot->is_ready()) {
    get_selector(slot->order.is_preemptible).record_cancellation(slot->order.dealer_name);
  }
  drop_slot(std::prev(slot.base()));
  return true;
}

void VersionPool::drop_slot(SlotIterator slot) {
  drop_bundle_on_both(session_, slot->order.bundle_id);
  --slot->mask->assigned_count;
  slots_.erase(slot);
}

TakenBundle VersionPool::take_bundle() {
  const auto slot = std::ranges::min_element(
      slots_, {}, [](const Slot& candidate) { return std::pair(!candidate.is_ready(), !candidate.is_opened()); });
  TWINFER_CHECK(slot != slots_.end() && slot->half.has_value() && slot->has_partner_half);
  TakenBundle bundle{.id = slot->order.bundle_id,
                     .weight_mask_id = slot->mask->mask.id,
                     .half = std::move(*slot->half),
                     .reservation = std::move(slot->reservation)};
  slots_.erase(slot);
  ++running_scan_count_;
  has_served_ = true;
  return bundle;
}

void VersionPool::finish_scans(WeightMaskId mask_id, size_t scan_count) {
  running_scan_count_ -= scan_count;
  masks_.finish_scans(mask_id, scan_count);
}

bool VersionPool::is_idle() const {
  return running_scan_count_ == 0 && masks_.are_all_prepared() && triples_.get_open_count() == 0 &&
         std::ranges::all_of(slots_, [this](const Slot& slot) { return can_drop(slot); });
}

void VersionPool::close_pool() {
  while (drop_newest_slot() || drop_newest_triples()) {
  }
  masks_.close_all_masks();
}

}  // namespace twinfer::server
