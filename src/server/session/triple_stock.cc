#include "server/session/triple_stock.h"

namespace twinfer::server {

const TripleStock::Entry* TripleStock::find_next_entry() const {
  const auto entry = std::ranges::find_if(entries_, &Entry::is_ready);
  return entry == entries_.end() ? nullptr : &*entry;
}

Status TripleStock::order_triples(WeightMaskRegistry::MaskState& mask, Duration pacing_duration, bool is_preemptible) {
  // The roles send and store different amounts, so they alternate.
  const std::vector<supply::DealerInfo> dealers = session_.source.get_dealers();
  const std::string& dealer_name = dealers[order_count_++ % dealers.size()].name;
  MemoryBudget::Reservation reservation = memory_.reserve_on_both(get_order_bytes());
  ++mask.assigned_count;
  ++open_count_;
  Entry& entry = entries_.emplace_back(
      Entry{.order = {BundleId::generate(session_.server.random), dealer_name, pacing_duration, is_preemptible},
            .mask = &mask,
            .order_reservation = std::move(reservation)});
  wire::PeerMessage message = encode_bundle_order(mask.mask.id, entry.order);
  message.mutable_bundle_order()->set_has_only_triples(true);
  session_.link.send_control_message(message);
  return session_.source.request_triples(
      mask.mask, entry.order, lifetime_.bind_callback([this, &entry] { record_half(entry, &Entry::has_own_half); }));
}

bool TripleStock::handle_partner_outcome(BundleId bundle_id) {
  const auto entry = std::ranges::find(entries_, bundle_id, [](const Entry& other) { return other.order.bundle_id; });
  if (entry == entries_.end() || entry->has_partner_half) {
    return false;
  }
  record_half(*entry, &Entry::has_partner_half);
  return true;
}

void TripleStock::record_half(Entry& entry, bool Entry::*has_half) {
  entry.*has_half = true;
  if (entry.is_ready()) {
    --open_count_;
    entry.order_reservation = {};
    session_.request_update();
  }
}

void TripleStock::take_next_entry() { entries_.erase(std::ranges::find_if(entries_, &Entry::is_ready)); }

bool TripleStock::drop_newest_entry() {
  const auto entry = std::find_if(entries_.rbegin(), entries_.rend(), std::mem_fn(&Entry::is_ready));
  if (entry == entries_.rend()) {
    return false;
  }
  drop_bundle_on_both(session_, entry->order.bundle_id);
  --entry->mask->assigned_count;
  entries_.erase(std::prev(entry.base()));
  return true;
}

}  // namespace twinfer::server
