#include "server/session/bundle_inventory.h"

#include <cmath>

#include "server/wire_format.h"

namespace twinfer::server {
namespace {

using namespace std::chrono_literals;
using admission::VersionState;

constexpr size_t kMaxPrefilledVersionCount = 4;
constexpr Duration kIdleTimeout = 10min;
// After the vendor's last request. Its command waits for other pairs for half of this time.
constexpr Duration kActivationTimeout = 1min;
constexpr Duration kLoadRetryDelay = 200ms;
constexpr Duration kPrefillDelayAfterEviction = 1min;

}  // namespace

BundleInventory::BundleInventory(const SessionContext& session, MemoryBudget& memory,
                                 Callback<void(ModelVersionId)> on_unloaded)
    : session_(session),
      memory_(memory),
      on_unloaded_(std::move(on_unloaded)),
      source_reservation_(memory.reserve_on_both(session.source.get_memory_bytes())),
      selector_(session.server.loop, session.server.config.bundle_timeout) {}

void BundleInventory::record_demand(ModelVersionId version_id, bool is_unmet) {
  if (const auto version = versions_.find(version_id); version != versions_.end()) {
    version->second.demand_scans_per_s += 1 / to_seconds(admission::kDemandDecayTime);
    version->second.demand_time = session_.server.loop.get_time();
    if (is_unmet) {  // A client that still waits sends a probe within this time.
      version->second.unmet_demand_end_time = *version->second.demand_time + 2 * admission::kProbeInterval;
    }
  }
}

void BundleInventory::record_consumption() { consumed_bundles_per_s_ += 1 / to_seconds(admission::kDemandDecayTime); }

bool BundleInventory::prepare_activation(ModelVersionId version_id) {
  update_demand();
  const auto entry = versions_.find(version_id);
  if (entry == versions_.end() || entry->second.state == VersionState::kActive || !check_version(version_id).is_ok()) {
    return true;
  }
  Version& version = entry->second;
  version.demand_time = session_.server.loop.get_time();
  if (std::exchange(version.state, VersionState::kActivating) != VersionState::kActivating) {
    version.next_prefill_time = {};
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
  return pool.get_opened_count() >= std::max<size_t>(is_overloaded ? 0 : version.plan.target_slot_count, 1);
}

Status BundleInventory::refill_pool(const std::map<ModelVersionId, size_t>& running_bundle_bytes) {
  update_demand();
  update_loaded_versions();
  update_plans(running_bundle_bytes);
  reclaim_memory();
  return order_bundles();
}

void BundleInventory::update_demand() {
  const model_store::ModelCatalog& catalog = session_.server.catalog;
  const TimePoint now = session_.server.loop.get_time();
  fixed_bytes_ = session_.source.get_memory_bytes();
  for (const auto& [version_id, served] : catalog.get_versions()) {
    fixed_bytes_ += served->byte_count;
    const auto [entry, is_new] = versions_.try_emplace(version_id);
    if (is_new) {
      entry->second.model_reservation = memory_.reserve_on_both(served->byte_count);
      // A version that is published during the session is prefilled ahead of its activation.
      entry->second.demand_time = update_time_ ? std::optional(now) : std::nullopt;
    }
  }
  const double decay =
      std::exp(-to_seconds(now - update_time_.value_or(now)) / to_seconds(admission::kDemandDecayTime));
  update_time_ = now;
  consumed_bundles_per_s_ *= decay;
  for (auto& [version_id, version] : versions_) {
    const auto served = catalog.find_version(version_id);
    version.demand_scans_per_s *= decay;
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
  const size_t max_bytes = (memory_.get_limit_bytes() - std::min(memory_.get_limit_bytes(), fixed_bytes_)) / 2;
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
    if (version.pool != nullptr && !version.has_unmet_demand && version.pool->is_idle() &&
        (!must_be_standby || version.state == VersionState::kStandby) &&
        (oldest == nullptr || version.demand_time < oldest->second.demand_time)) {
      oldest = &entry;
    }
  }
  return oldest;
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
                           memory_.get_free_bytes() < version.pool->get_model().get_minimum_memory_bytes();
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
    unload_version(evicted->first, evicted->second);
    evicted->second.next_prefill_time = session_.server.loop.get_time() + kPrefillDelayAfterEviction;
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

Status BundleInventory::order_bundles() {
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
  const auto get_fill_ratio = [](const Version* version) {
    return static_cast<double>(version->pool->get_slot_count()) /
           static_cast<double>(version->plan.target_slot_count + (version->has_unmet_demand ? 1 : 0));
  };
  while (!candidates.empty()) {
    const auto emptiest = std::ranges::min_element(candidates, {}, get_fill_ratio);
    VersionPool& pool = *(*emptiest)->pool;
    TWINFER_ASSIGN_OR_RETURN(const bool is_ordered, pool.get_slot_count() < (*emptiest)->plan.orderable_slot_count
                                                        ? pool.order_bundle()
                                                        : Result<bool>(false));
    if (!is_ordered) {
      candidates.erase(emptiest);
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

Status BundleInventory::check_version(ModelVersionId version_id) {
  const VersionPool* pool = find_pool(version_id);
  if (pool == nullptr && session_.server.catalog.find_version(version_id) == nullptr) {
    return make_error(ErrorCode::kNotFound, "model version {} is retired", version_id.to_hex());
  }
  if (pool != nullptr && fixed_bytes_ + pool->get_model().get_minimum_memory_bytes() > memory_.get_limit_bytes()) {
    return make_error(
        ErrorCode::kResourceExhausted, "the models and one scan need {:.1f} MiB; the memory limit leaves {:.1f} MiB",
        (fixed_bytes_ + pool->get_model().get_minimum_memory_bytes()) / 0x1p20, memory_.get_limit_bytes() / 0x1p20);
  }
  return {};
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
  const bool lacks_memory = memory_.get_free_bytes() < version.pool->get_model().get_minimum_memory_bytes() -
                                                           version.pool->get_model().get_mask_memory_bytes();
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
