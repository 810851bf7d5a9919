#include "server/session/memory_arbiter.h"

namespace twinfer::server {
namespace {

// From the time at which the version can start a scan. It exceeds a client's longest backoff.
constexpr Duration kClaimDuration = 3 * admission::kProbeInterval;
// Of the least free memory. A pair whose bursts are further apart has the CPU time to replace what they evict.
constexpr Duration kFreeMemoryWindow = std::chrono::minutes(1);

// The lowest is evicted first. An evicted active version returns only on demand while another one holds its memory, so
// a version that clients expect on this pair outlasts one that they do not.
auto get_eviction_rank(const SessionVersion& version) {
  return std::tuple(version.demand.has_live_requests(), version.demand.get_state() != admission::VersionState::kStandby,
                    version.demand.get_request_time());
}

}  // namespace

void MemoryArbiter::redistribute_memory() {
  update_claim();
  reclaim_memory();
  free_required_memory();
}

void MemoryArbiter::record_scan_start(ModelVersionId version_id) {
  if (has_claim(version_id)) {
    schedule_claim_end();
  }
}

void MemoryArbiter::record_free_bytes() {
  if (const TimePoint now = session_.server.loop.get_time(); now >= window_end_time_) {
    min_free_bytes_ = {SIZE_MAX, min_free_bytes_[0]};
    window_end_time_ = now + kFreeMemoryWindow;
  }
  min_free_bytes_[0] = std::min(min_free_bytes_[0], memory_.get_free_bytes());
}

void MemoryArbiter::record_unloading(ModelVersionId version_id) {
  min_free_bytes_.fill(SIZE_MAX);
  if (has_claim(version_id)) {
    claim_.reset();
  }
}

size_t MemoryArbiter::get_reserve_bytes() const {
  size_t scan_bytes = 0;
  for (const auto& [version_id, version] : versions_) {
    if (version.pool != nullptr && version.demand.is_active()) {
      scan_bytes = std::max(scan_bytes, version.pool->get_model().tiled->scan_memory_bytes);
    }
  }
  return admission::kStudyScanCount * scan_bytes;
}

bool MemoryArbiter::lacks_prefill_memory(const SessionVersion& version) const {
  if (version.pool == nullptr || version.demand.is_active() || version.demand.is_unmet()) {
    return false;
  }
  const size_t reserve_bytes = get_reserve_bytes();
  return (reserve_bytes > 0 || version.demand.is_activating()) &&
         memory_.get_free_bytes() < version.pool->get_next_scan_bytes() + reserve_bytes;
}

SessionVersions::value_type* MemoryArbiter::find_evictable_version(bool must_be_standby) {
  SessionVersions::value_type* oldest = nullptr;
  for (auto& entry : versions_) {
    const SessionVersion& version = entry.second;
    if (version.pool != nullptr && !version.demand.is_unmet() && version.pool->is_idle() && !has_claim(entry.first) &&
        (version.demand.get_state() == admission::VersionState::kStandby ||
         (!must_be_standby && !version.demand.has_live_requests())) &&
        (oldest == nullptr || get_eviction_rank(version) < get_eviction_rank(oldest->second))) {
      oldest = &entry;
    }
  }
  return oldest;
}

// The versions that lack memory claim it in rotation. Backfill takes none from live scans. A claim is for one scan, so
// a version that has a running one competes for further memory like any other. A version that lacks memory during
// another's claim stays queued until it starts a scan, since the next claim may take the memory that it has meanwhile.
void MemoryArbiter::update_claim() {
  const TimePoint now = session_.server.loop.get_time();
  const auto is_servable = [this](const auto& entry) {
    return loader_.check_version(entry.first).is_ok() &&
           (entry.second.pool == nullptr ? !loader_.is_load_failing(entry.first) : !entry.second.pool->find_refusal());
  };
  for (auto& [version_id, version] : versions_) {
    const bool is_blocked =
        claim_ && !has_claim(version_id) &&
        (version.pool == nullptr || get_available_bytes(version_id) < loader_.get_required_bytes(version_id));
    version.is_queued_for_claim =
        version.demand.is_unmet() && !version.has_running_scan() && (version.is_queued_for_claim || is_blocked);
  }
  if (claim_ && !versions_.contains(claim_->version_id)) {  // It was deleted before its load.
    claim_.reset();
  }
  if (claim_) {
    const auto& entry = *versions_.find(claim_->version_id);
    const bool is_abandoned = claim_->end_time == TimePoint::max() && !entry.second.demand.is_unmet();
    if (now >= claim_->end_time || is_abandoned || !is_servable(entry)) {
      claim_.reset();
    } else {
      if (entry.second.pool != nullptr && entry.second.pool->get_opened_count() > 0 &&
          memory_.get_free_bytes() >= get_claimed_bytes()) {
        schedule_claim_end();
      }
      return;
    }
  }
  const auto has_live_scans = [&](const auto& entry) {
    return entry.second.demand.has_live_requests() && is_servable(entry);
  };
  SessionVersions::value_type* claimant = nullptr;
  for (auto& entry : versions_) {
    const SessionVersion& version = entry.second;
    if (version.demand.is_unmet() && is_servable(entry) && !version.has_running_scan() &&
        (version.is_queued_for_claim || memory_.get_free_bytes() < loader_.get_required_bytes(entry.first)) &&
        !(version.demand.has_only_backfill() && std::ranges::any_of(versions_, has_live_scans)) &&
        (claimant == nullptr || version.claim_time < claimant->second.claim_time)) {
      claimant = &entry;
    }
  }
  if (claimant != nullptr) {
    claimant->second.claim_time = now;
    claimant->second.is_queued_for_claim = false;
    claim_ = MemoryClaim{.version_id = claimant->first};
  }
}

size_t MemoryArbiter::get_claimed_bytes() const {
  const auto entry = claim_ ? versions_.find(claim_->version_id) : versions_.end();
  return entry == versions_.end() || entry->second.has_running_scan() ? 0 : loader_.get_required_bytes(entry->first);
}

void MemoryArbiter::schedule_claim_end() {
  if (claim_) {
    claim_->end_time = std::min(claim_->end_time, session_.server.loop.get_time() + kClaimDuration);
  }
}

bool MemoryArbiter::free_claimed_memory() {
  VersionPool* claimant = find_claimant();
  std::vector<SessionVersions::value_type*> holders;
  for (auto& entry : versions_) {
    if (entry.second.pool != nullptr && !has_claim(entry.first)) {
      holders.push_back(&entry);
    }
  }
  std::ranges::stable_sort(holders, std::greater(),
                           [](const auto* entry) { return entry->second.pool->get_slot_count(); });
  if (std::ranges::any_of(holders, [](const auto* entry) { return entry->second.pool->drop_newest_slot(); })) {
    return true;
  }
  // An order or a weight mask that cannot be aborted will free its memory soon.
  if ((claimant != nullptr && !claimant->is_idle()) ||
      !std::ranges::all_of(holders, [](const auto* entry) { return entry->second.pool->is_idle(); })) {
    return false;
  }
  if (holders.empty()) {
    if (claimant != nullptr) {  // Only its own weight masks are left.
      claimant->close_pool();
    }
    return false;
  }
  auto* const oldest = std::ranges::min(holders, {}, [](const auto* entry) {
    return std::pair(!entry->second.pool->has_weight_mask(), get_eviction_rank(entry->second));
  });
  loader_.evict_version(oldest->first);
  return true;
}

// A publication takes its memory from what the pools have left for a scan. Running scans free theirs without help.
void MemoryArbiter::free_required_memory() {
  if (session_.batch_runner.get_scan_count() > 0) {
    return;
  }
  for (auto& [version_id, version] : versions_) {
    VersionPool* pool = version.pool.get();
    while (pool != nullptr && pool->get_ready_count() > 1 && memory_.get_free_bytes() < pool->get_required_bytes()) {
      pool->drop_newest_slot();
    }
  }
  while (claim_ && memory_.get_free_bytes() < get_claimed_bytes() && free_claimed_memory()) {
  }
}

size_t MemoryArbiter::get_available_bytes(ModelVersionId version_id) const {
  const size_t free_bytes = memory_.get_free_bytes();
  return has_claim(version_id) ? free_bytes : free_bytes - std::min(free_bytes, get_claimed_bytes());
}

// Surplus bundles go first. A whole version goes for waiting clients if nothing runs that would free memory, and a
// standby version also for one that is being activated, or is active without memory for a bundle.
void MemoryArbiter::reclaim_memory() {
  is_activation_blocked_ = false;
  bool is_needed_for_scans = memory_.is_exceeded();
  bool is_needed_for_activation = false;
  bool is_needed_for_first_bundle = false;
  bool is_needed_for_refill = false;
  for (const auto& [version_id, version] : versions_) {
    is_needed_for_scans |= version.demand.is_unmet() &&
                           memory_.get_free_bytes() < (version.pool != nullptr ? version.pool->get_next_scan_bytes()
                                                       : has_claim(version_id) ? get_claimed_bytes()
                                                                               : 0);
    is_needed_for_activation |= version.demand.is_activating() && lacks_prefill_memory(version) &&
                                version.pool->get_slot_count() < version.plan.target_slot_count;
    is_needed_for_refill |= version.demand.is_active() && version.pool != nullptr &&
                            version.pool->get_slot_count() < version.plan.target_slot_count &&
                            !version.has_running_scan() &&
                            memory_.get_free_bytes() < version.pool->get_next_scan_bytes();
    // Clients send no probe while another pair serves an active version. Once evicted, it waits for one.
    is_needed_for_first_bundle |= version.demand.is_active() && version.next_prefill_time == TimePoint() &&
                                  version.pool != nullptr && version.pool->is_idle() &&
                                  version.pool->get_slot_count() == 0 && loader_.check_version(version_id).is_ok() &&
                                  memory_.get_free_bytes() < version.pool->get_next_scan_bytes();
  }
  const bool is_needed_for_prefill = is_needed_for_activation || is_needed_for_first_bundle;
  const bool is_needed = is_needed_for_scans || is_needed_for_prefill || is_needed_for_refill;
  if (!is_needed && memory_.get_free_bytes() >= get_reserve_bytes()) {
    return;
  }
  for (auto& [version_id, version] : versions_) {
    if (version.pool != nullptr && !version.demand.is_unmet() && (is_needed || !version.demand.is_active()) &&
        version.pool->get_slot_count() > version.plan.target_slot_count && version.pool->drop_newest_slot()) {
      return;
    }
  }
  const bool may_evict_any = is_needed_for_scans && session_.batch_runner.get_scan_count() == 0;
  auto* const evicted = may_evict_any || is_needed_for_prefill ? find_evictable_version(!may_evict_any) : nullptr;
  is_activation_blocked_ = is_needed_for_activation && evicted == nullptr;
  if (evicted != nullptr) {
    loader_.evict_version(evicted->first);
  }
}

}  // namespace twinfer::server
