#include "admission/offers.h"

#include <algorithm>
#include <optional>

namespace twinfer::admission {

uint32_t Offers::get_count(ClientKey key) const {
  if (scan_counts.empty()) {
    return kUnlimitedOfferCount;
  }
  const auto entry = scan_counts.find(key);
  return entry == scan_counts.end() ? 0 : entry->second;
}

void OfferAllocator::set_demands(ClientKey key, const std::string& hospital_name, Demands demands, TimePoint now) {
  clients_[key] = {hospital_name, std::move(demands), now};
}

Offers OfferAllocator::allocate_offers(ModelVersionId version_id, const PairLoad& load, TimePoint now) {
  std::erase_if(clients_, [now](const auto& entry) { return now - entry.second.update_time > kLagLimit; });
  Offers offers;
  for (const auto& [key, client] : clients_) {
    if (client.demands.contains(version_id)) {
      offers.scan_counts[key] = 0;
    }
  }
  // The lowest is first. A client may have only one request, so it gets a second offer after the others have one.
  // Hospitals of equal urgency alternate, and all recent requests are equally urgent.
  const auto get_rank = [&](const auto& entry) {
    const WaitingClient& client = clients_.at(entry.first);
    const auto [priority, age] = client.demands.at(version_id);
    const std::pair urgency(priority, age == Duration::zero() ? Duration::min() : -age);
    return std::tuple(priority == Priority::kBackfill, entry.second,
                      offer_number_ % kRoundRobinOfferInterval == 0 ? std::nullopt : std::optional(urgency),
                      last_offer_numbers_[client.hospital_name]);
  };
  for (uint32_t count = offers.scan_counts.empty() ? 0 : count_spare_scans(load); count > 0; --count) {
    auto& [key, scan_count] = *std::ranges::min_element(offers.scan_counts, {}, get_rank);
    ++scan_count;
    last_offer_numbers_[clients_.at(key).hospital_name] = ++offer_number_;
  }
  return offers;
}

}  // namespace twinfer::admission
