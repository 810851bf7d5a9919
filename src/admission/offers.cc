#include "admission/offers.h"

#include <algorithm>
#include <optional>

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

void OfferAllocator::record_admission(ModelVersionId version_id, const std::string& hospital_name, TimePoint now) {
  blocked_versions_.erase(version_id);
  std::erase_if(admission_times_, [now](const auto& entry) { return now - entry.second > kMinBacklogAge; });
  admission_times_[version_id] = now;
  if (const auto monitor = monitors_.find(version_id); monitor != monitors_.end()) {
    monitor->second.record_admission(hospital_name, now);
  }
}

bool OfferAllocator::is_pool_reserved(ModelVersionId version_id, const PairLoad& load, TimePoint now) const {
  const auto admission = admission_times_.find(version_id);
  return load.slot_count < kBacklogReserveCount && 1 - load.pool_deficit < kRefillFraction &&
         admission != admission_times_.end() && now - admission->second < load.target;
}

// A fast model's flood keeps the backlog above the spare capacity of a slow model, until its offers pause.
bool OfferAllocator::must_yield(ModelVersionId version_id, bool has_only_backfill, Duration target, TimePoint now,
                                TimePoint min_offer_time) const {
  const auto own = blocked_versions_.find(version_id);
  const std::pair rank(has_only_backfill, own == blocked_versions_.end() ? now : own->second.start_time);
  return std::ranges::any_of(blocked_versions_, [&](const auto& entry) {
    const BlockedVersion& other = entry.second;
    // A slower model mostly waits behind its own scans.
    const Duration delay = other.target >= kSlowerTargetRatio * target ? other.target : kProbeInterval;
    return now - other.update_time <= kLagLimit && other.offer_time >= min_offer_time &&
           std::pair(other.has_only_backfill, other.start_time + delay) < rank;
  });
}

YieldDecision OfferAllocator::update_yielding(ModelVersionId version_id, const PairLoad& load, bool has_only_backfill,
                                              TimePoint now) {
  LateRequestsByHospital late_requests;
  for (const auto& [key, client] : clients_) {
    if (const auto demand = client.demands.find(version_id); demand != client.demands.end()) {
      late_requests[client.hospital_name].push_back(&demand->second.late_requests);
    }
  }
  DeadlineMonitor& monitor = monitors_.try_emplace(version_id, now).first->second;
  YieldDecision decision = monitor.decide_yielding(late_requests, load, now);
  // A hospital that has its share must not take the capacity of a blocked version's offer on a token.
  if (must_yield(version_id, has_only_backfill, load.target, now, now - kLagLimit)) {
    for (const auto& [name, clients] : late_requests) {
      if (monitor.has_share(name)) {
        decision.yielding_hospitals.insert(name);
      }
    }
  }
  return decision;
}

Offers OfferAllocator::allocate_offers(ModelVersionId version_id, const PairLoad& load, TimePoint now) {
  std::erase_if(clients_, [now](const auto& entry) { return now - entry.second.update_time > kLagLimit; });
  std::erase_if(blocked_versions_,
                [now](const auto& entry) { return now - entry.second.update_time > kBlockedVersionTimeout; });
  std::erase_if(monitors_, [now](const auto& entry) { return now - entry.second.get_update_time() > kLagLimit; });
  Offers offers;
  bool has_only_backfill = true;
  for (const auto& [key, client] : clients_) {
    if (const auto demand = client.demands.find(version_id); demand != client.demands.end()) {
      offers.scan_counts[key] = 0;
      has_only_backfill &= demand->second.priority == Priority::kBackfill;
    }
  }
  if (!offers.scan_counts.empty()) {
    offers.yield_decision = update_yielding(version_id, load, has_only_backfill, now);
  }
  const YieldDecision& yield_decision = offers.yield_decision;
  const bool is_reserved = !yield_decision.must_all_yield && is_pool_reserved(version_id, load, now);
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
  version.offer_time = now;
  if (++version.offered_report_count == kMaxOfferedReportCount) {
    blocked_versions_.erase(version_id);
  }
  // The lowest is first. A client may have only one request, so it gets a second offer after the others have one.
  // Hospitals of equal urgency alternate, and all recent requests are equally urgent.
  const auto get_rank = [&](ClientKey key) {
    const WaitingClient& client = clients_.at(key);
    const Demand& demand = client.demands.at(version_id);
    const bool passes_backlog = demand.age == Duration::zero() && !yield_decision.must_yield(client.hospital_name);
    const std::tuple urgency(demand.priority, yield_decision.flooding_hospitals.contains(client.hospital_name),
                             passes_backlog ? Duration::min() : demand.get_first_deadline(), -demand.age);
    return std::tuple(demand.priority == Priority::kBackfill, offers.scan_counts.at(key),
                      offer_number_ % kRoundRobinOfferInterval == 0 && !yield_decision.must_all_yield
                          ? std::nullopt
                          : std::optional(urgency),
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
