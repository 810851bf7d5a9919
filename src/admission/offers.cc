#include "admission/offers.h"

#include <algorithm>
#include <optional>
#include <set>

namespace twinfer::admission {
namespace {

// A client that does not use its offers delays other versions for only this many reports.
constexpr size_t kMaxOfferedReportCount = 4;
// It exceeds a client's longest backoff, in which the client sends no demand.
constexpr Duration kBlockedVersionTimeout = 3 * kProbeInterval;

}  // namespace

uint32_t Offers::get_count(ClientKey key) const {
  if (scan_counts.empty()) {
    return kUnlimitedOfferCount;
  }
  const auto entry = scan_counts.find(key);
  return entry == scan_counts.end() ? 0 : entry->second;
}

void OfferAllocator::set_demands(ClientKey key, const std::string& hospital_name, Demands demands, TimePoint now) {
  for (auto& [version_id, version] : blocked_versions_) {
    if (demands.contains(version_id)) {
      version.update_time = now;
    }
  }
  clients_[key] = {hospital_name, std::move(demands), now};
}

void OfferAllocator::record_admission(ModelVersionId version_id, TimePoint now) {
  blocked_versions_.erase(version_id);
  std::erase_if(admission_times_, [now](const auto& entry) { return now - entry.second > kMinBacklogAge; });
  admission_times_[version_id] = now;
}

bool OfferAllocator::is_pool_reserved(ModelVersionId version_id, const PairLoad& load, TimePoint now) const {
  const auto admission = admission_times_.find(version_id);
  return load.slot_count < kBacklogReserveCount && 1 - load.pool_deficit < kRefillFraction &&
         admission != admission_times_.end() && now - admission->second < load.target;
}

// A fast model's flood keeps the backlog above the spare capacity of a slow model, until its offers pause.
bool OfferAllocator::must_yield(ModelVersionId version_id, bool has_only_backfill, Duration target,
                                TimePoint now) const {
  const auto own = blocked_versions_.find(version_id);
  const std::pair rank(has_only_backfill, own == blocked_versions_.end() ? now : own->second.start_time);
  return std::ranges::any_of(blocked_versions_, [&](const auto& entry) {
    const BlockedVersion& other = entry.second;
    // A slower model mostly waits behind its own scans.
    const Duration delay = other.target >= kSlowerTargetRatio * target ? other.target : kProbeInterval;
    return now - other.update_time <= kLagLimit && std::pair(other.has_only_backfill, other.start_time + delay) < rank;
  });
}

bool OfferAllocator::update_widespread_expiry(ModelVersionId version_id, TimePoint now) {
  std::erase_if(widespread_expiries_,
                [now](const auto& entry) { return now - entry.second.update_time > kBlockedVersionTimeout; });
  std::set<std::string_view> expiring_hospital_names;
  Duration min_age = Duration::max();
  for (const auto& [key, client] : clients_) {
    const auto demand = client.demands.find(version_id);
    if (demand == client.demands.end() || demand->second.priority == Priority::kBackfill) {
      continue;
    }
    if (demand->second.is_expiring) {
      expiring_hospital_names.insert(client.hospital_name);
      min_age = std::min(min_age, demand->second.age);
    }
    if (demand->second.age > kMinBacklogAge && widespread_expiries_.contains(version_id)) {
      widespread_expiries_.at(version_id).update_time = now;
    }
  }
  if (expiring_hospital_names.size() < kWidespreadExpiryHospitalCount) {
    return false;
  }
  const Duration max_deadline = from_seconds(to_seconds(min_age) / kOverloadExpiringAgeFraction);
  const WidespreadExpiry expiry{.end_time = now + kMaxYieldDeadlineCount * max_deadline, .update_time = now};
  return now < widespread_expiries_.try_emplace(version_id, expiry).first->second.end_time;
}

Offers OfferAllocator::allocate_offers(ModelVersionId version_id, const PairLoad& load, TimePoint now) {
  std::erase_if(clients_, [now](const auto& entry) { return now - entry.second.update_time > kLagLimit; });
  std::erase_if(blocked_versions_,
                [now](const auto& entry) { return now - entry.second.update_time > kBlockedVersionTimeout; });
  Offers offers;
  bool has_only_backfill = true;
  for (const auto& [key, client] : clients_) {
    if (client.demands.contains(version_id)) {
      offers.scan_counts[key] = 0;
      offers.has_expiring_demand |= client.demands.at(version_id).is_expiring;
      has_only_backfill &= client.demands.at(version_id).priority == Priority::kBackfill;
    }
  }
  offers.has_widespread_expiry = update_widespread_expiry(version_id, now);
  const bool is_reserved = !offers.has_expiring_demand && is_pool_reserved(version_id, load, now);
  std::vector<ClientKey> eligible_keys;
  for (const auto& [key, scan_count] : offers.scan_counts) {
    if (!is_reserved || !clients_.at(key).demands.at(version_id).can_wait()) {
      eligible_keys.push_back(key);
    }
  }
  const Decision decision = decide_admission(load, {.is_bulk = true});
  if (decision == Decision::kNoBundle || decision == Decision::kNoMemory ||
      (eligible_keys.empty() && !offers.scan_counts.empty())) {
    blocked_versions_.erase(version_id);
    return offers;
  }
  if (eligible_keys.empty()) {
    return offers;
  }
  BlockedVersion& version = blocked_versions_.try_emplace(version_id, BlockedVersion{now, now}).first->second;
  version.has_only_backfill = has_only_backfill;
  version.target = load.target;
  if (!is_admitted(decision) || must_yield(version_id, has_only_backfill, load.target, now)) {
    return offers;
  }
  if (++version.offered_report_count == kMaxOfferedReportCount) {
    blocked_versions_.erase(version_id);
  }
  // The lowest is first. A client may have only one request, so it gets a second offer after the others have one.
  // Hospitals of equal urgency alternate, and all recent requests are equally urgent.
  const auto get_rank = [&](ClientKey key) {
    const WaitingClient& client = clients_.at(key);
    const auto [priority, age, is_expiring, is_due] = client.demands.at(version_id);
    const std::tuple urgency(priority, !is_expiring, age > Duration::zero(), -age);
    return std::tuple(priority == Priority::kBackfill, offers.scan_counts.at(key),
                      offer_number_ % kRoundRobinOfferInterval == 0 ? std::nullopt : std::optional(urgency),
                      last_offer_numbers_[client.hospital_name]);
  };
  for (uint32_t count = count_spare_scans(load); count > 0; --count) {
    const ClientKey key = *std::ranges::min_element(eligible_keys, {}, get_rank);
    ++offers.scan_counts.at(key);
    last_offer_numbers_[clients_.at(key).hospital_name] = ++offer_number_;
  }
  return offers;
}

}  // namespace twinfer::admission
