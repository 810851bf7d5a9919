#include "server/session/bundle_inventory.h"

#include <cmath>

#include "server/wire_format.h"
#include "supply/two_party_source/pad_job.h"

namespace twinfer::server {
namespace {

using namespace std::chrono_literals;
using admission::VersionState;

constexpr size_t kMaxPrefilledVersionCount = 4;
constexpr Duration kIdleTimeout = 10min;
// After the vendor's last request. Its command waits for other pairs for half of this time.
constexpr Duration kActivationTimeout = 1min;
constexpr Duration kLoadRetryDelay = 200ms;
// It exceeds the interval at which a server copies missing shares from its operator's other servers.
constexpr Duration kPreparationLoadTimeout = 5s;
// The only pair has no server to copy from, so this need only outlast an error from before the preparation.
constexpr Duration kSinglePairLoadTimeout = 2s;
constexpr Duration kPrefillDelayAfterEviction = 1min;
// From the time at which the version can start a scan. It exceeds a client's longest backoff.
constexpr Duration kClaimDuration = 3 * admission::kProbeInterval;

PartyBytes get_source_bytes(const SessionContext& session) {
  const size_t task_bytes =
      session.server.has_dealers() ? 0 : supply::get_pad_task_bytes(*session.generation_parameters.ot);
  const auto get_bytes = [&](size_t worker_count) {
    return session.source.get_memory_bytes() + (worker_count - session.get_common_worker_count()) * task_bytes;
  };
  return {get_bytes(session.server.workers.get_thread_count()), get_bytes(session.partner_worker_count)};
}

}  // namespace

BundleInventory::BundleInventory(const SessionContext& session, MemoryBudget& memory,
                                 Callback<void(ModelVersionId)> on_unloaded)
    : session_(session),
      memory_(memory),
      on_unloaded_(std::move(on_unloaded)),
      source_reservation_(memory.reserve_bytes(get_source_bytes(session))),
      selector_(session.server.loop, session.server.config.bundle_timeout) {}

void BundleInventory::record_demand(ModelVersionId version_id, const admission::AttemptClass& attempt, bool is_unmet) {
  if (const auto version = versions_.find(version_id); version != versions_.end()) {
    version->second.demand_scans_per_s += 1 / to_seconds(admission::kDemandDecayTime);
    version->second.demand_time = session_.server.loop.get_time();
    if (!attempt.is_bulk) {
      version->second.live_demand_end_time = *version->second.demand_time + admission::kDemandDecayTime;
    }
    if (is_unmet) {  // A client that still waits sends a probe within this time.
      version->second.unmet_demand_end_time = *version->second.demand_time + 2 * admission::kProbeInterval;
    }
  }
}

void BundleInventory::record_waiting_requests(const admission::Demands& demands) {
  for (const auto& [version_id, demand] : demands) {
    if (const auto entry = versions_.find(version_id); entry != versions_.end()) {
      Version& version = entry->second;
      (demand.priority == admission::Priority::kBackfill ? version.backfill_end_time : version.live_demand_end_time) =
          session_.server.loop.get_time() + admission::kDemandDecayTime;
      // A request with a short deadline ends before its client sends a probe.
      if (version.pool != nullptr && memory_.get_free_bytes() < version.pool->get_required_bytes()) {
        version.unmet_demand_end_time = session_.server.loop.get_time() + 2 * admission::kProbeInterval;
      }
    }
  }
}

void BundleInventory::record_consumption(ModelVersionId version_id) {
  versions_.at(version_id).consumption_time = session_.server.loop.get_time();
  consumed_bundles_per_s_ += 1 / to_seconds(admission::kDemandDecayTime);
  if (has_claim(version_id)) {
    schedule_claim_end();
  }
}

void BundleInventory::handle_heartbeat(const wire::PeerHeartbeat& heartbeat) {
  if (heartbeat.has_model_memory()) {
    follower_models_ = heartbeat.model_memory();
  }
}

bool BundleInventory::prepare_activation(ModelVersionId version_id) {
  update_demand();
  const auto entry = versions_.find(version_id);
  if (entry == versions_.end() || entry->second.state == VersionState::kActive) {
    return true;
  }
  if (!check_version(version_id).is_ok()) {
    return false;
  }
  Version& version = entry->second;
  version.demand_time = session_.server.loop.get_time();
  if (std::exchange(version.state, VersionState::kActivating) != VersionState::kActivating) {
    version.next_prefill_time = {};
    version.preparation_time = *version.demand_time;
    return false;  // The next refill raises the target.
  }
  if (version.pool == nullptr) {
    return *version.demand_time < version.next_prefill_time;
  }
  const VersionPool& pool = *version.pool;
  if (is_activation_blocked_) {
    return pool.is_idle() && pool.get_opened_count() == pool.get_slot_count();
  }
  // Scans that wait for bundles take most of the supply, so only the weight mask is worth the wait.
  const bool is_overloaded =
      std::ranges::any_of(versions_, [](const auto& other) { return other.second.has_unmet_demand; });
  return (is_overloaded && has_consumed_bundle(version_id)) ||
         pool.get_opened_count() >= std::max<size_t>(is_overloaded ? 0 : version.plan.target_slot_count, 1);
}

bool BundleInventory::has_consumed_bundle(ModelVersionId version_id) const {
  const auto entry = versions_.find(version_id);
  return entry != versions_.end() && entry->second.state == VersionState::kActivating &&
         entry->second.consumption_time > entry->second.preparation_time;
}

bool BundleInventory::abandon_preparation(ModelVersionId version_id) {
  if (!check_version(version_id).is_ok()) {
    return true;
  }
  const auto entry = versions_.find(version_id);
  if (entry == versions_.end() || entry->second.state != VersionState::kActivating) {
    return false;
  }
  Version& version = entry->second;
  const Duration timeout =
      session_.server.config.node.cluster.pairs.size() > 1 ? kPreparationLoadTimeout : kSinglePairLoadTimeout;
  // `next_load_time` dates the error, which stays while a later load runs.
  if (!version.load_error || version.next_load_time - version.preparation_time < timeout) {
    return false;
  }
  version.state = VersionState::kStandby;
  return true;
}

void BundleInventory::drop_revoked_bundles() {
  for (auto& [version_id, version] : versions_) {
    if (version.pool != nullptr) {
      version.pool->drop_revoked_slots();
    }
  }
}

Status BundleInventory::refill_pool(const std::map<ModelVersionId, size_t>& running_bundle_bytes) {
  update_demand();
  update_loaded_versions();
  update_plans(running_bundle_bytes);
  update_claim();
  reclaim_memory();
  free_required_memory();
  return order_bundles();
}

void BundleInventory::update_demand() {
  const model_store::ModelCatalog& catalog = session_.server.catalog;
  const TimePoint now = session_.server.loop.get_time();
  for (const auto& [version_id, served] : catalog.get_versions()) {
    const auto [entry, is_new] = versions_.try_emplace(version_id);
    if (is_new) {
      entry->second.model_reservation = memory_.reserve_bytes({served->byte_count, 0});
      // A version that is published during the session is prefilled ahead of its activation.
      entry->second.demand_time = update_time_ ? std::optional(now) : std::nullopt;
    }
  }
  update_fixed_bytes();
  const double elapsed_s = to_seconds(now - update_time_.value_or(now));
  const double decay = std::exp(-elapsed_s / to_seconds(admission::kDemandDecayTime));
  const auto get_order_time = [](const auto& entry) {
    return entry.second.pool == nullptr ? TimePoint::max() : entry.second.pool->get_oldest_order_time();
  };
  if (const auto oldest = std::ranges::min_element(versions_, {}, get_order_time);
      oldest != versions_.end() && get_order_time(*oldest) != TimePoint::max()) {
    oldest->second.supply_time_s += elapsed_s;
  }
  update_time_ = now;
  consumed_bundles_per_s_ *= decay;
  for (auto& [version_id, version] : versions_) {
    const auto served = catalog.find_version(version_id);
    version.demand_scans_per_s *= decay;
    version.supply_time_s *= decay;
    version.has_live_demand = now < version.live_demand_end_time;
    // An activation waits for a bundle, and is about to bring live scans.
    version.has_only_backfill =
        now < version.backfill_end_time && !version.has_live_demand && version.state != VersionState::kActivating;
    version.has_unmet_demand = served != nullptr && now < version.unmet_demand_end_time;
    const bool is_requested = version.demand_time && now - *version.demand_time < kIdleTimeout;
    if (served == nullptr || catalog.is_active(*served)) {
      version.state = served == nullptr ? VersionState::kRetired : VersionState::kActive;
    } else if (version.state != VersionState::kActivating ||
               now - version.demand_time.value_or(now) > kActivationTimeout) {
      version.state = VersionState::kStandby;
    }
    version.is_in_use = served != nullptr && (version.state == VersionState::kActive || is_requested);
  }
}

// The servers may store different versions, for example after a publication that only one of them has refused.
void BundleInventory::update_fixed_bytes() {
  size_t stored_bytes = 0;
  size_t deleted_bytes = 0;
  for (const auto& [version_id, version] : versions_) {
    (session_.server.catalog.get_versions().contains(version_id) ? stored_bytes : deleted_bytes) +=
        version.model_reservation.get_total_bytes();
  }
  const size_t follower_stored_bytes = follower_models_ ? follower_models_->stored_bytes() : stored_bytes;
  const size_t follower_deleted_bytes = follower_models_ ? follower_models_->deleted_bytes() : deleted_bytes;
  follower_model_reservation_ = memory_.reserve_bytes({0, follower_stored_bytes + follower_deleted_bytes});
  const PartyBytes source_bytes = get_source_bytes(session_);
  fixed_bytes_ = {source_bytes[0] + stored_bytes, source_bytes[1] + follower_stored_bytes};
}

Party BundleInventory::get_fullest_party() const {
  return std::ranges::min(std::array{Party::kLeader, Party::kFollower}, {}, [this](Party party) {
    return static_cast<double>(memory_.get_limit_bytes(party)) -
           static_cast<double>(fixed_bytes_[get_party_index(party)]);
  });
}

void BundleInventory::update_loaded_versions() {
  const TimePoint now = session_.server.loop.get_time();
  auto loaded_count = static_cast<size_t>(std::ranges::count_if(
      versions_, [](const auto& entry) { return entry.second.pool != nullptr || entry.second.is_loading; }));
  for (auto& [version_id, version] : versions_) {
    if (version.pool != nullptr) {
      if (!version.is_in_use && version.pool->is_idle()) {
        unload_version(version_id, version);
      }
      continue;
    }
    const bool may_prefill = version.is_in_use &&
                             (loaded_count < kMaxPrefilledVersionCount || version.state == VersionState::kActivating) &&
                             now >= version.next_prefill_time;
    if (!version.is_loading && version.state != VersionState::kRetired && now >= version.next_load_time &&
        (version.has_unmet_demand || may_prefill)) {
      load_version(version_id, version);
      ++loaded_count;
    }
  }
  std::erase_if(versions_, [](const auto& entry) {
    return entry.second.state == VersionState::kRetired && entry.second.pool == nullptr && !entry.second.is_loading;
  });
}

void BundleInventory::load_version(ModelVersionId version_id, Version& version) {
  version.is_loading = true;
  load_session_model(session_, session_.server.catalog.find_version(version_id),
                     lifetime_.bind_callback([this, version_id, &version](Result<SessionModel> model) {
                       if (!model.is_ok()) {
                         record_load_failure(version, model.get_error());
                         return;
                       }
                       version.loaded_model = *std::move(model);
                       wire::PeerMessage message;
                       message.set_version_id_to_load(version_id.to_bytes());
                       session_.link.send_control_message(message);
                     }));
}

void BundleInventory::record_load_failure(Version& version, Error error) {
  version.is_loading = false;
  version.load_error = std::move(error);
  version.next_load_time = session_.server.loop.get_time() + kLoadRetryDelay;
}

Status BundleInventory::handle_version_outcome(const wire::PeerOutcome& outcome) {
  TWINFER_ASSIGN_OR_RETURN(const ModelVersionId version_id, ModelVersionId::parse_bytes(outcome.id()));
  const auto entry = versions_.find(version_id);
  auto model = entry == versions_.end() ? nullptr : std::move(entry->second.loaded_model);
  if (!model) {
    return make_error(ErrorCode::kProtocolViolation, "unexpected load of model version {}", version_id.to_hex());
  }
  Version& version = entry->second;
  version.is_loading = false;
  version.load_error.reset();
  if (outcome.has_error()) {
    record_load_failure(version, decode_error(outcome.error()));
  } else {
    version.pool = std::make_unique<VersionPool>(session_, std::move(model), memory_, selector_);
  }
  return {};
}

void BundleInventory::unload_version(ModelVersionId version_id, Version& version) {
  if (has_claim(version_id)) {
    claim_.reset();
  }
  version.pool->close_pool();
  version.pool.reset();
  on_unloaded_(version_id);
  wire::PeerMessage message;
  message.set_version_id_to_unload(version_id.to_bytes());
  session_.link.send_control_message(message);
}

void BundleInventory::update_plans(const std::map<ModelVersionId, size_t>& running_bundle_bytes) {
  const config::ServerConfig& config = session_.server.config;
  std::vector<admission::VersionSupply> supplies;
  for (const auto& [version_id, version] : versions_) {
    if (version.pool == nullptr) {
      continue;
    }
    const VersionPool& pool = *version.pool;
    const size_t running_bytes = running_bundle_bytes.contains(version_id) ? running_bundle_bytes.at(version_id) : 0;
    // Each server has each role in half of the bundles.
    const size_t slot_bytes =
        1 + pool.get_bundle_bytes() / 2 + pool.get_model().get_mask_memory_bytes() / config.scans_per_weight_mask;
    supplies.push_back({.state = version.state,
                        .demand_scans_per_s = version.demand_scans_per_s,
                        .slot_bytes = slot_bytes,
                        .transfer_bytes = pool.get_model().cost.bundle_transfer_bytes,
                        .usable_count = pool.get_opened_count(),
                        .running_bundle_count = static_cast<double>(running_bytes) /
                                                std::max(static_cast<double>(pool.get_bundle_bytes()), 1.0)});
  }
  // The slots take at most half of the memory that the models leave; running scans get the rest.
  const Party party = get_fullest_party();
  const size_t limit_bytes = memory_.get_limit_bytes(party);
  const size_t max_bytes = (limit_bytes - std::min(limit_bytes, fixed_bytes_[get_party_index(party)])) / 2;
  const std::vector<admission::OrderPlan> plans =
      admission::plan_orders(supplies, {config.pool_bundle_count, max_bytes, consumed_bundles_per_s_});
  auto plan = plans.begin();
  for (auto& [version_id, version] : versions_) {
    if (version.pool != nullptr) {
      version.plan = *plan++;
      version.pool->pace_refill(version.plan);
    }
  }
}

size_t BundleInventory::get_reserve_bytes() const {
  size_t scan_bytes = 0;
  for (const auto& [version_id, version] : versions_) {
    if (version.pool != nullptr && version.state == VersionState::kActive) {
      scan_bytes = std::max(scan_bytes, version.pool->get_model().tiled->scan_memory_bytes);
    }
  }
  return admission::kStudyScanCount * scan_bytes;
}

bool BundleInventory::lacks_prefill_memory(const Version& version) const {
  if (version.pool == nullptr || version.state == VersionState::kActive || version.has_unmet_demand) {
    return false;
  }
  const size_t reserve_bytes = get_reserve_bytes();
  return (reserve_bytes > 0 || version.state == VersionState::kActivating) &&
         memory_.get_free_bytes() < version.pool->get_next_scan_bytes() + reserve_bytes;
}

std::pair<const ModelVersionId, BundleInventory::Version>* BundleInventory::find_evictable_version(
    bool must_be_standby) {
  std::pair<const ModelVersionId, Version>* oldest = nullptr;
  for (auto& entry : versions_) {
    const Version& version = entry.second;
    if (version.pool != nullptr && !version.has_unmet_demand && version.pool->is_idle() && !has_claim(entry.first) &&
        (version.state == VersionState::kStandby || (!must_be_standby && !version.has_live_demand)) &&
        (oldest == nullptr || version.demand_time < oldest->second.demand_time)) {
      oldest = &entry;
    }
  }
  return oldest;
}

// The versions that lack memory claim it in rotation. Backfill takes none from live scans. A claim is for one scan, so
// a version that has a running one competes for further memory like any other. A version that lacks memory during
// another's claim stays queued until it starts a scan, since the next claim may take the memory that it has meanwhile.
void BundleInventory::update_claim() {
  const TimePoint now = session_.server.loop.get_time();
  const auto is_servable = [this](const auto& entry) {
    return entry.second.pool != nullptr && check_version(entry.first).is_ok() && !entry.second.pool->find_refusal();
  };
  for (auto& [version_id, version] : versions_) {
    const bool is_blocked =
        claim_ && !has_claim(version_id) &&
        (version.pool == nullptr || get_available_bytes(version_id) < version.pool->get_required_bytes());
    const bool has_running_scan = version.pool != nullptr && version.pool->has_running_scan();
    version.is_queued_for_claim =
        version.has_unmet_demand && !has_running_scan && (version.is_queued_for_claim || is_blocked);
  }
  if (claim_) {
    const auto& entry = *versions_.find(claim_->version_id);
    const bool is_abandoned = claim_->end_time == TimePoint::max() && !entry.second.has_unmet_demand;
    if (now >= claim_->end_time || is_abandoned || !is_servable(entry)) {
      claim_.reset();
    } else {
      if (entry.second.pool->get_opened_count() > 0 && memory_.get_free_bytes() >= get_claimed_bytes()) {
        schedule_claim_end();
      }
      return;
    }
  }
  const auto has_live_scans = [&](const auto& entry) { return entry.second.has_live_demand && is_servable(entry); };
  std::pair<const ModelVersionId, Version>* claimant = nullptr;
  for (auto& entry : versions_) {
    const Version& version = entry.second;
    if (version.has_unmet_demand && is_servable(entry) && !version.pool->has_running_scan() &&
        (version.is_queued_for_claim || memory_.get_free_bytes() < version.pool->get_required_bytes()) &&
        !(version.has_only_backfill && std::ranges::any_of(versions_, has_live_scans)) &&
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

size_t BundleInventory::get_claimed_bytes() const {
  const VersionPool* pool = claim_ ? find_pool(claim_->version_id) : nullptr;
  return pool == nullptr || pool->has_running_scan() ? 0 : pool->get_required_bytes();
}

void BundleInventory::schedule_claim_end() {
  if (claim_) {
    claim_->end_time = std::min(claim_->end_time, session_.server.loop.get_time() + kClaimDuration);
  }
}

bool BundleInventory::free_memory_for(VersionPool& claimant) {
  std::vector<std::pair<const ModelVersionId, Version>*> holders;
  for (auto& entry : versions_) {
    if (entry.second.pool != nullptr && entry.second.pool->has_weight_mask() && !has_claim(entry.first)) {
      holders.push_back(&entry);
    }
  }
  std::ranges::stable_sort(holders, std::greater(),
                           [](const auto* entry) { return entry->second.pool->get_slot_count(); });
  if (std::ranges::any_of(holders, [](const auto* entry) { return entry->second.pool->drop_newest_slot(); })) {
    return true;
  }
  // An order or a weight mask that cannot be aborted will free its memory soon.
  if (!claimant.is_idle() ||
      !std::ranges::all_of(holders, [](const auto* entry) { return entry->second.pool->is_idle(); })) {
    return false;
  }
  if (holders.empty()) {  // Only its own weight masks are left.
    claimant.close_pool();
    return false;
  }
  auto* const oldest = std::ranges::min(holders, {}, [](const auto* entry) { return entry->second.demand_time; });
  evict_version(oldest->first, oldest->second);
  return true;
}

// A publication takes its memory from what the pools have left for a scan. Running scans free theirs without help.
void BundleInventory::free_required_memory() {
  if (session_.batch_runner.get_scan_count() > 0) {
    return;
  }
  for (auto& [version_id, version] : versions_) {
    VersionPool* pool = version.pool.get();
    while (pool != nullptr && pool->get_ready_count() > 1 && memory_.get_free_bytes() < pool->get_required_bytes()) {
      pool->drop_newest_slot();
    }
  }
  while (claim_ && memory_.get_free_bytes() < get_claimed_bytes() && free_memory_for(*find_pool(claim_->version_id))) {
  }
}

size_t BundleInventory::get_available_bytes(ModelVersionId version_id) const {
  const size_t free_bytes = memory_.get_free_bytes();
  return has_claim(version_id) ? free_bytes : free_bytes - std::min(free_bytes, get_claimed_bytes());
}

void BundleInventory::evict_version(ModelVersionId version_id, Version& version) {
  unload_version(version_id, version);
  version.next_prefill_time = session_.server.loop.get_time() + kPrefillDelayAfterEviction;
}

// Surplus bundles go first. A whole version goes for waiting clients if nothing runs that would free memory, and a
// standby version also for one that is being activated, or is active without memory for a bundle.
void BundleInventory::reclaim_memory() {
  is_activation_blocked_ = false;
  bool is_needed_for_scans = memory_.is_exceeded();
  bool is_needed_for_activation = false;
  bool is_needed_for_first_bundle = false;
  for (const auto& [version_id, version] : versions_) {
    is_needed_for_scans |= version.pool != nullptr && version.has_unmet_demand &&
                           memory_.get_free_bytes() < version.pool->get_next_scan_bytes();
    is_needed_for_activation |= version.state == VersionState::kActivating && lacks_prefill_memory(version) &&
                                version.pool->get_slot_count() < version.plan.target_slot_count;
    // Clients send no probe while another pair serves an active version. Once evicted, it waits for one.
    is_needed_for_first_bundle |= version.state == VersionState::kActive && version.next_prefill_time == TimePoint() &&
                                  version.pool != nullptr && version.pool->is_idle() &&
                                  version.pool->get_slot_count() == 0 && check_version(version_id).is_ok() &&
                                  memory_.get_free_bytes() < version.pool->get_next_scan_bytes();
  }
  const bool is_needed_for_prefill = is_needed_for_activation || is_needed_for_first_bundle;
  if (!is_needed_for_scans && !is_needed_for_prefill && memory_.get_free_bytes() >= get_reserve_bytes()) {
    return;
  }
  for (auto& [version_id, version] : versions_) {
    if (version.pool != nullptr && !version.has_unmet_demand &&
        (is_needed_for_scans || is_needed_for_prefill || version.state != VersionState::kActive) &&
        version.pool->get_slot_count() > version.plan.target_slot_count && version.pool->drop_newest_slot()) {
      return;
    }
  }
  const bool may_evict_any = is_needed_for_scans && session_.batch_runner.get_scan_count() == 0;
  auto* const evicted = may_evict_any || is_needed_for_prefill ? find_evictable_version(!may_evict_any) : nullptr;
  is_activation_blocked_ = is_needed_for_activation && evicted == nullptr;
  if (evicted != nullptr) {
    evict_version(evicted->first, evicted->second);
  }
}

// Without dealers, a version's first weight mask and bundle occupy the cores and the link for seconds. Versions
// therefore start one at a time, so that a session's first result does not wait for all of them. A version with waiting
// clients goes first, and the prefill of an inactive version delays no other.
bool BundleInventory::must_defer_start(const Version& version) const {
  return !session_.server.has_dealers() && version.pool->is_cold() &&
         std::ranges::any_of(versions_, [&](const auto& entry) {
           const Version& other = entry.second;
           return other.pool != nullptr && other.pool->is_starting() &&
                  (other.has_unmet_demand || other.state == VersionState::kActive) &&
                  (!other.pool->is_idle() || memory_.get_free_bytes() >= other.pool->get_next_scan_bytes());
         });
}

bool BundleInventory::must_defer_order(const Version& version) const {
  // More bundles would only take the memory in which the ready ones could run.
  const VersionPool& pool = *version.pool;
  const size_t fitting_count = memory_.get_free_bytes() / pool.get_model().tiled->scan_memory_bytes;
  // As in PairLoad::set_resources(), a fast pair needs less reserve.
  const auto turnover_count = static_cast<size_t>(session_.batch_runner.get_scan_count() * admission::kReportInterval /
                                                  admission::kBufferedTime);
  const size_t reserve_count =
      admission::kStudyScanCount - std::min<size_t>(admission::kStudyScanCount, turnover_count);
  if (pool.has_running_scan() && pool.get_slot_count() > fitting_count + reserve_count) {
    return true;
  }
  // Backfill waits while live scans need the supply at its full speed. A pair generates its orders in sequence and
  // cannot abort one, so backfill leaves one of its two orders to them.
  const bool has_blocking_order = !session_.source.can_abort_work() && pool.get_oldest_order_time() != TimePoint::max();
  return version.has_only_backfill && std::ranges::any_of(versions_, [&](const auto& entry) {
           const Version& other = entry.second;
           return other.has_live_demand && other.pool != nullptr &&
                  (has_blocking_order || (other.plan.pacing_duration == Duration::zero() &&
                                          other.pool->get_oldest_order_time() != TimePoint::max()));
         });
}

Status BundleInventory::order_bundles() {
  if (VersionPool* claimant = claim_ ? find_pool(claim_->version_id) : nullptr;
      claimant != nullptr && claimant->get_slot_count() == 0) {
    TWINFER_RETURN_IF_ERROR(claimant->prepare_weight_masks(1));
    if (const Result<bool> is_ordered = claimant->order_bundle(); !is_ordered.is_ok()) {
      return is_ordered.get_error();
    }
  }
  // No further weight mask or bundle takes the claimed memory.
  const MemoryBudget::Reservation claimed_memory = memory_.reserve_on_both(get_claimed_bytes());
  std::vector<Version*> candidates;
  for (auto& [version_id, version] : versions_) {
    if (version.pool != nullptr) {
      version.pool->drop_timed_out_slots();
      if (version.pool->get_slot_count() < version.plan.target_slot_count && !lacks_prefill_memory(version)) {
        candidates.push_back(&version);
      }
    }
  }
  std::ranges::stable_sort(candidates, std::greater(), &Version::has_unmet_demand);
  for (const Version* version : candidates) {
    if (!must_defer_start(*version)) {
      TWINFER_RETURN_IF_ERROR(version->pool->prepare_weight_masks(version->plan.target_slot_count));
    }
  }
  // Bundles differ in cost, so the versions share the supply's time, and not its orders. Backfill gets what is left.
  const auto get_rank = [](const Version* version) {
    const double fill_ratio =
        static_cast<double>(version->pool->get_slot_count()) /
        static_cast<double>(version->plan.target_slot_count + (version->has_unmet_demand ? 1 : 0));
    return std::tuple(version->has_only_backfill, version->supply_time_s, fill_ratio);
  };
  while (!candidates.empty()) {
    const auto first = std::ranges::min_element(candidates, {}, get_rank);
    VersionPool& pool = *(*first)->pool;
    TWINFER_ASSIGN_OR_RETURN(const bool is_ordered,
                             pool.get_slot_count() < (*first)->plan.orderable_slot_count && !must_defer_order(**first)
                                 ? pool.order_bundle()
                                 : Result<bool>(false));
    if (!is_ordered) {
      candidates.erase(first);
    }
  }
  return {};
}

Status BundleInventory::handle_bundle_outcome(const wire::PeerOutcome& outcome) {
  TWINFER_ASSIGN_OR_RETURN(const BundleId bundle_id, BundleId::parse_bytes(outcome.id()));
  const Status status = outcome.has_error() ? add_context(decode_error(outcome.error()), "follower") : Status();
  // No pool has the bundle if the outcome crossed its drop.
  for (auto& [version_id, version] : versions_) {
    if (version.pool != nullptr && version.pool->handle_partner_outcome(bundle_id, status)) {
      break;
    }
  }
  return {};
}

VersionPool* BundleInventory::find_pool(ModelVersionId version_id) const {
  const auto version = versions_.find(version_id);
  return version == versions_.end() ? nullptr : version->second.pool.get();
}

Status BundleInventory::check_version(ModelVersionId version_id) const {
  const VersionPool* pool = find_pool(version_id);
  if (pool == nullptr && session_.server.catalog.find_version(version_id) == nullptr) {
    return make_error(ErrorCode::kNotFound, "model version {} is retired", version_id.to_hex());
  }
  const Party party = get_fullest_party();
  const size_t needed_bytes =
      pool == nullptr ? 0 : fixed_bytes_[get_party_index(party)] + pool->get_model().get_minimum_memory_bytes();
  if (needed_bytes > memory_.get_limit_bytes(party)) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the models and one scan need {:.1f} MiB; the memory limit leaves {:.1f} MiB",
                      needed_bytes / 0x1p20, memory_.get_limit_bytes(party) / 0x1p20);
  }
  return {};
}

SupplyState BundleInventory::get_supply_state(ModelVersionId version_id) const {
  const ServerContext& server = session_.server;
  const auto served = server.catalog.find_version(version_id);
  const auto entry = versions_.find(version_id);
  const VersionPool* pool = find_pool(version_id);
  // A load is retried only while the version is needed, so an older error may be outdated.
  const bool is_load_failing =
      entry != versions_.end() && entry->second.load_error &&
      (entry->second.is_loading || server.loop.get_time() < entry->second.next_load_time + kLoadRetryDelay);
  const bool lacks_dealer =
      server.has_dealers() && std::ranges::none_of(session_.source.get_dealers(), &supply::DealerInfo::is_available);
  if (!check_version(version_id).is_ok() || (pool != nullptr && pool->has_last_order_failed()) || is_load_failing ||
      lacks_dealer || (served != nullptr && server.dealer_client.exceeds_memory_limits(*served->plan))) {
    return {};
  }
  const bool is_progressing = std::ranges::any_of(
      versions_, [](const auto& other) { return other.second.pool != nullptr && other.second.pool->is_busy(); });
  return {
      .is_on_demand = pool == nullptr || (entry->second.has_unmet_demand && is_progressing) ||
                      (pool->get_slot_count() == 0 && get_available_bytes(version_id) < pool->get_next_scan_bytes()),
      .is_progressing = is_progressing};
}

Error BundleInventory::explain_shortage(ModelVersionId version_id) const {
  const auto entry = versions_.find(version_id);
  if (entry == versions_.end()) {
    return make_error(ErrorCode::kUnavailable, "model version {} is not served", version_id.to_hex());
  }
  const Version& version = entry->second;
  if (version.load_error) {
    return *version.load_error;
  }
  if (version.pool == nullptr) {
    return make_error(ErrorCode::kResourceExhausted, "the pair is loading model version {}", version_id.to_hex());
  }
  if (const std::optional<Error> refusal = version.pool->find_refusal()) {
    return make_error(ErrorCode::kResourceExhausted, "the dealers refuse the model version: {}", refusal->message);
  }
  const bool lacks_memory = get_available_bytes(version_id) < version.pool->get_next_scan_bytes();
  const std::string cause = version.pool->get_ready_count() > version.pool->get_opened_count()
                                ? "the weight masks of its bundles are not open yet"
                            : lacks_memory ? "memory_limit_mib leaves no memory for a bundle"
                                           : session_.source.explain_shortage();
  return make_error(ErrorCode::kResourceExhausted, "the triple pool is empty{}: {}",
                    version.pool->get_opened_count() > 0 ? " except for its reserve for live scans" : "", cause);
}

std::vector<ModelVersionId> BundleInventory::list_versions() const {
  std::vector<ModelVersionId> version_ids;
  for (const auto& [version_id, version] : versions_) {
    if (version.pool != nullptr || version.has_unmet_demand) {
      version_ids.push_back(version_id);
    }
  }
  return version_ids;
}

}  // namespace twinfer::server
