#include "server/session/bundle_inventory.h"

#include <cmath>
#include <set>

#include "server/latency_target.h"
#include "server/poll_interval.h"
#include "server/wire_format.h"
#include "supply/two_party_source/two_party_source.h"

namespace twinfer::server {
namespace {

// It exceeds the interval at which a server copies missing shares from its operator's other servers.
constexpr Duration kPreparationLoadTimeout = std::chrono::seconds(5);
// The only pair has no server to copy from, so this need only outlast an error from before the preparation.
constexpr Duration kSinglePairLoadTimeout = std::chrono::seconds(2);

// An active version that is placed on other pairs is only loaded by demand, and gives way to the placed ones.
admission::VersionState get_catalog_state(const ServerContext& server, ModelVersionId version_id) {
  const auto stored = server.catalog.find_version(version_id);
  if (stored == nullptr) {
    return admission::VersionState::kRetired;
  }
  return server.catalog.is_active(*stored) && server.placement.is_placed(stored->version->manifest.name)
             ? admission::VersionState::kActive
             : admission::VersionState::kStandby;
}

size_t count_triple_bytes(const SessionVersion& version) {
  return version.pool == nullptr ? 0 : version.pool->get_triples().get_ready_bytes();
}

// Each server has each role in half of the bundles.
size_t get_slot_bytes(const VersionPool& pool, const config::ServerConfig& config) {
  return 1 + pool.get_bundle_bytes() / 2 + pool.get_model().get_mask_memory_bytes() / config.scans_per_weight_mask;
}

// The traffic of a weight mask and one bundle.
size_t get_start_bytes(const VersionPool& pool) {
  const supply::SuppliedModel& model = pool.get_model();
  return model.served->plan->cost.weight_mask_bytes + model.cost.mask_peer_bytes + model.cost.bundle_transfer_bytes;
}

bool is_served(const SessionVersion& version) {
  return version.pool != nullptr && (version.demand.is_active() || version.demand.has_live_requests());
}

// Of a slower model. One bundle of a full pool is always spare.
size_t get_live_reserve_count(size_t full_count) {
  return std::min<size_t>(admission::kStudyScanCount, std::max<size_t>(full_count, 1) - 1);
}

// A slower model's order or scan may occupy the supply for seconds, which only a nearly full pool outlasts.
bool is_refilling(const SessionVersion& version) {
  return version.demand.has_live_requests() && version.pool->get_oldest_order_time() != TimePoint::max() &&
         4 * version.pool->get_opened_count() < 3 * version.plan.target_slot_count;
}

}  // namespace

BundleInventory::BundleInventory(const SessionContext& session, MemoryBudget& memory,
                                 Callback<void(ModelVersionId)> on_unloaded)
    : session_(session),
      memory_(memory),
      loader_(session, memory, versions_,
              [this, on_unloaded = std::move(on_unloaded)](ModelVersionId version_id) mutable {
                arbiter_.record_unloading(version_id);
                on_unloaded(version_id);
              }),
      arbiter_(session, memory, versions_, loader_) {
  memory.set_reservation_hook([this] {
    arbiter_.record_free_bytes();
    evict_triples();
  });
}

void BundleInventory::record_demand(ModelVersionId version_id, const admission::AttemptClass& attempt, bool is_unmet) {
  next_refill_time_ = {};
  if (const auto version = versions_.find(version_id); version != versions_.end()) {
    const TimePoint now = session_.server.loop.get_time();
    version->second.demand.record_attempt(attempt, now);
    const config::ServerConfig& config = session_.server.config;
    for (auto& [other_id, other] : versions_) {
      other.demand.update_attempt_fraction(other_id == version_id, config.pool_bundle_count + config.pool_triple_count);
    }
    if (is_unmet) {
      version->second.demand.record_unmet_demand(now);
    }
  }
}

void BundleInventory::record_waiting_requests(const admission::Demands& demands) {
  next_refill_time_ = demands.empty() ? next_refill_time_ : TimePoint();
  const TimePoint now = session_.server.loop.get_time();
  for (const auto& [version_id, demand] : demands) {
    if (const auto entry = versions_.find(version_id); entry != versions_.end()) {
      SessionVersion& version = entry->second;
      version.demand.record_waiting_request(demand.priority, now);
      // A request with a short deadline ends before its client sends a probe.
      if (memory_.get_free_bytes() < loader_.get_required_bytes(version_id)) {
        version.demand.record_unmet_demand(now);
      }
    }
  }
}

void BundleInventory::record_consumption(ModelVersionId version_id) {
  versions_.at(version_id).consumption_time = session_.server.loop.get_time();
  consumed_bundles_per_s_ += 1 / to_seconds(admission::kDemandDecayTime);
  arbiter_.record_scan_start(version_id);
}

bool BundleInventory::prepare_activation(ModelVersionId version_id) {
  next_refill_time_ = {};
  update_demand();
  const auto entry = versions_.find(version_id);
  if (entry == versions_.end() || entry->second.demand.is_active()) {
    return true;
  }
  if (!check_version(version_id).is_ok()) {
    return false;
  }
  SessionVersion& version = entry->second;
  const TimePoint now = session_.server.loop.get_time();
  if (version.demand.record_activation_request(now)) {
    version.next_prefill_time = {};
    version.preparation_time = now;
    return false;  // The next refill raises the target.
  }
  if (version.pool == nullptr) {
    return now < version.next_prefill_time;
  }
  const VersionPool& pool = *version.pool;
  if (arbiter_.is_activation_blocked()) {
    return pool.is_idle() && pool.get_opened_count() == pool.get_slot_count();
  }
  // Scans that wait for bundles take most of the supply, so only the weight mask is worth the wait.
  const bool is_overloaded =
      std::ranges::any_of(versions_, [](const auto& other) { return other.second.demand.is_unmet(); });
  return (is_overloaded && has_consumed_bundle(version_id)) ||
         pool.get_opened_count() >= std::max<size_t>(is_overloaded ? 0 : version.plan.target_slot_count, 1);
}

bool BundleInventory::has_consumed_bundle(ModelVersionId version_id) const {
  const auto entry = versions_.find(version_id);
  return entry != versions_.end() && entry->second.demand.is_activating() &&
         entry->second.consumption_time > entry->second.preparation_time;
}

bool BundleInventory::abandon_preparation(ModelVersionId version_id) {
  if (!check_version(version_id).is_ok()) {
    return true;
  }
  const auto entry = versions_.find(version_id);
  if (entry == versions_.end() || !entry->second.demand.is_activating()) {
    return false;
  }
  SessionVersion& version = entry->second;
  const Duration timeout =
      session_.server.config.node.cluster.pairs.size() > 1 ? kPreparationLoadTimeout : kSinglePairLoadTimeout;
  // `next_load_time` dates the error, which stays while a later load runs.
  if (!version.load_error || version.next_load_time - version.preparation_time < timeout) {
    return false;
  }
  version.demand.abandon_activation();
  return true;
}

void BundleInventory::drop_revoked_bundles() {
  const BackgroundWiper::Scope wiper_scope(session_.server.wiper);
  for (auto& [version_id, version] : versions_) {
    if (version.pool != nullptr) {
      version.pool->drop_revoked_slots();
    }
  }
}

Status BundleInventory::refill_pool(const std::map<ModelVersionId, size_t>& running_bundle_bytes) {
  const TimePoint now = session_.server.loop.get_time();
  if (now < next_refill_time_) {
    return {};
  }
  const BackgroundWiper::Scope wiper_scope(session_.server.wiper);
  update_demand();
  loader_.update_loaded_versions([this](ModelVersionId version_id) { return get_available_bytes(version_id); });
  update_plans(running_bundle_bytes);
  arbiter_.redistribute_memory();
  TWINFER_RETURN_IF_ERROR(order_bundles());
  is_any_pool_busy_ = std::ranges::any_of(
      versions_, [](const auto& entry) { return entry.second.pool != nullptr && entry.second.pool->is_busy(); });
  TWINFER_RETURN_IF_ERROR(order_triples());
  next_refill_time_ = now + (is_settled() ? get_idle_poll_interval(versions_.size()) : Duration::zero());
  return {};
}

bool BundleInventory::is_settled() const {
  return !is_any_pool_busy_ && std::ranges::all_of(versions_, [](const auto& entry) {
    const SessionVersion& version = entry.second;
    return !version.is_loading && !version.demand.is_unmet() && !version.demand.is_activating() &&
           (version.pool == nullptr || version.pool->is_idle());
  });
}

void BundleInventory::update_demand() {
  loader_.update_stored_versions();
  const TimePoint now = session_.server.loop.get_time();
  const double elapsed_s = to_seconds(now - update_time_.value_or(now));
  const double decay = std::exp(-elapsed_s / to_seconds(admission::kDemandDecayTime));
  for (const bool is_preemptible : {false, true}) {
    const auto get_order_time = [=](const auto& entry) {
      const VersionPool* pool = entry.second.pool.get();
      return pool == nullptr || pool->is_preemptible() != is_preemptible ? TimePoint::max()
                                                                         : pool->get_oldest_order_time();
    };
    if (const auto oldest = std::ranges::min_element(versions_, {}, get_order_time);
        oldest != versions_.end() && get_order_time(*oldest) != TimePoint::max()) {
      oldest->second.supply_time_s += elapsed_s;
    }
  }
  update_time_ = now;
  consumed_bundles_per_s_ *= decay;
  for (auto& [version_id, version] : versions_) {
    version.supply_time_s *= decay;
    const bool was_active = version.demand.is_active();
    version.demand.update_state(get_catalog_state(session_.server, version_id), decay, now);
    // An eviction counts only in the state in which it happened.
    if (!was_active && version.demand.is_active()) {
      version.next_prefill_time = {};
    }
  }
}

void BundleInventory::update_plans(const std::map<ModelVersionId, size_t>& running_bundle_bytes) {
  // The slots take at most half of the memory that the models leave. Running scans and one weight mask get the rest.
  size_t mask_bytes = 0;
  size_t max_mask_bytes = 0;
  min_served_target_.reset();
  for (const auto& [version_id, version] : versions_) {
    if (is_served(version)) {
      min_served_target_ = std::min(min_served_target_.value_or(Duration::max()), get_latency_target(version));
    }
    if (version.pool != nullptr && version.pool->has_weight_mask()) {
      mask_bytes += version.pool->get_model().get_mask_memory_bytes();
      max_mask_bytes = std::max(max_mask_bytes, version.pool->get_model().get_mask_memory_bytes());
    }
  }
  const size_t working_bytes = loader_.get_working_bytes();
  const size_t max_bytes = (working_bytes - std::min(working_bytes, mask_bytes - max_mask_bytes)) / 2;
  // No demand for a slower model takes a faster one's slots, but a deep pool of those leaves room for one study.
  size_t study_bytes = 0;
  for (const auto& [version_id, version] : versions_) {
    if (version.pool != nullptr && version.demand.is_active() && has_faster_version(version)) {
      study_bytes += admission::kStudyScanCount * get_slot_bytes(*version.pool, session_.server.config);
    }
  }
  const auto max_study_bytes = static_cast<size_t>(admission::kMaxReserveFraction * static_cast<double>(max_bytes));
  const size_t planned_bytes =
      update_group_plans(running_bundle_bytes, /*is_slower=*/false, max_bytes - std::min(study_bytes, max_study_bytes));
  update_group_plans(running_bundle_bytes, /*is_slower=*/true, max_bytes - std::min(max_bytes, planned_bytes));
  is_slower_reserve_short_ = std::ranges::any_of(versions_, [](const auto& entry) {
    const SessionVersion& version = entry.second;
    // A version without requests gets a whole study's bundles.
    const size_t min_count = version.demand.has_live_requests()
                                 ? get_live_reserve_count(version.plan.target_slot_count)
                                 : std::min<size_t>(admission::kStudyScanCount, version.plan.target_slot_count);
    return version.pool != nullptr && version.pool->is_preemptible() && is_served(version) &&
           !version.demand.has_only_backfill() && version.pool->get_oldest_order_time() != TimePoint::max() &&
           version.pool->get_opened_count() < min_count;
  });
}

size_t BundleInventory::update_group_plans(const std::map<ModelVersionId, size_t>& running_bundle_bytes, bool is_slower,
                                           size_t max_bytes) {
  const config::ServerConfig& config = session_.server.config;
  std::vector<SessionVersion*> group;
  std::vector<admission::VersionSupply> supplies;
  for (auto& [version_id, version] : versions_) {
    if (version.pool == nullptr || has_faster_version(version) != is_slower) {
      continue;
    }
    group.push_back(&version);
    const VersionPool& pool = *version.pool;
    const size_t running_bytes = running_bundle_bytes.contains(version_id) ? running_bundle_bytes.at(version_id) : 0;
    supplies.push_back({.state = version.demand.get_state(),
                        .demand_scans_per_s = version.demand.get_scans_per_s(),
                        .slot_bytes = get_slot_bytes(pool, config),
                        .triple_bytes = pool.get_model().cost.triple_bytes,
                        .transfer_bytes = pool.get_model().cost.bundle_transfer_bytes,
                        .usable_count = pool.get_opened_count(),
                        .running_bundle_count = static_cast<double>(running_bytes) /
                                                std::max(static_cast<double>(pool.get_bundle_bytes()), 1.0),
                        .attempt_fraction = version.demand.get_attempt_fraction()});
  }
  const std::vector<admission::OrderPlan> plans = admission::plan_orders(
      supplies, {config.pool_bundle_count, max_bytes, consumed_bundles_per_s_, config.pool_triple_count});
  size_t free_bytes = max_bytes;
  for (size_t index = 0; index < group.size(); ++index) {
    free_bytes -= std::min(free_bytes, group[index]->pool->get_slot_count() * supplies[index].slot_bytes);
  }
  size_t planned_bytes = 0;
  for (size_t index = 0; index < group.size(); ++index) {
    SessionVersion& version = *group[index];
    version.plan = plans[index];
    // A version keeps its bundles when the demand moves on, so the targets alone would not bound their sum.
    if (!version.demand.is_unmet() && !version.demand.is_activating()) {
      const size_t fitting_count = version.pool->get_slot_count() + free_bytes / supplies[index].slot_bytes;
      version.plan.target_slot_count =
          std::min(version.plan.target_slot_count, std::max<size_t>(fitting_count, admission::kStudyScanCount));
      version.plan.orderable_slot_count = std::min(version.plan.orderable_slot_count, version.plan.target_slot_count);
    }
    const auto has_live_requests = [](const auto& entry) { return entry.second.demand.has_live_requests(); };
    version.pool->set_preemptible(
        is_slower || (version.demand.has_only_backfill() && std::ranges::any_of(versions_, has_live_requests)));
    version.pool->pace_refill(version.plan);
    planned_bytes += plans[index].target_slot_count * supplies[index].slot_bytes;
  }
  return planned_bytes;
}

Duration BundleInventory::get_latency_target(const SessionVersion& version) const {
  return get_planned_target(session_.server.config, *version.pool->get_model().served);
}

bool BundleInventory::is_faster(const SessionVersion& other, const SessionVersion& version) const {
  return is_served(other) && admission::kSlowerTargetRatio * get_latency_target(other) <= get_latency_target(version);
}

bool BundleInventory::has_faster_version(const SessionVersion& version) const {
  return min_served_target_ && admission::kSlowerTargetRatio * *min_served_target_ <= get_latency_target(version);
}

size_t BundleInventory::get_faster_reserve_bytes(const SessionVersion& version) const {
  size_t bundle_bytes = 0;
  size_t scan_bytes = 0;
  for (const auto& [version_id, other] : versions_) {
    if (is_faster(other, version)) {
      const size_t target_count = other.plan.target_slot_count;
      bundle_bytes +=
          (target_count - std::min(target_count, other.pool->get_slot_count())) * other.pool->get_bundle_bytes() / 2;
      scan_bytes = std::max(scan_bytes, other.pool->get_model().tiled->scan_memory_bytes);
    }
  }
  return bundle_bytes + 2 * admission::kStudyScanCount * scan_bytes;
}

// A slower model's bundle takes a large part of its target, so live scans cannot wait for a replacement.
size_t BundleInventory::count_reserved_bundles(ModelVersionId version_id) const {
  const SessionVersion& version = versions_.at(version_id);
  if (!has_faster_version(version)) {
    return 0;
  }
  // A scan would take the link from a faster model's refill. Late requests keep one scan per latency target.
  const bool is_starved = !version.has_running_scan() && !version.demand.has_only_backfill() &&
                          session_.server.loop.get_time() >= version.consumption_time + get_latency_target(version);
  if (!is_starved && std::ranges::any_of(versions_, [&](const auto& entry) {
        return is_faster(entry.second, version) && is_refilling(entry.second);
      })) {
    return SIZE_MAX;
  }
  // The pool is as full as it can be unless an order is open, or waits for the supply or for a scan's memory.
  const bool is_growing =
      version.has_running_scan() || version.pool->get_oldest_order_time() != TimePoint::max() ||
      (version.pool->get_slot_count() < version.plan.target_slot_count && must_yield_supply(version));
  const size_t full_count = is_growing ? version.plan.target_slot_count : version.pool->get_slot_count();
  return get_live_reserve_count(full_count);
}

size_t BundleInventory::get_scan_memory_bytes(ModelVersionId version_id) const {
  const SessionVersion& version = versions_.at(version_id);
  const size_t available_bytes = get_available_bytes(version_id);
  return available_bytes -
         std::min(available_bytes, version.has_running_scan() ? get_faster_reserve_bytes(version) : 0);
}

// Backfill and slower models wait while live scans need the supply at its full speed. A pair cannot abort an order or
// free its memory, so they also have only one open order. A preemptible one waits by itself.
bool BundleInventory::must_yield_supply(const SessionVersion& version, const SessionVersion& other) const {
  if (other.pool == nullptr || !other.demand.has_live_requests() ||
      !(version.demand.has_only_backfill() || is_faster(other, version))) {
    return false;
  }
  if (!session_.source.can_abort_work() && version.pool->get_oldest_order_time() != TimePoint::max()) {
    return true;
  }
  if (version.demand.has_only_backfill()) {
    return other.plan.pacing_duration == Duration::zero() && other.pool->get_oldest_order_time() != TimePoint::max();
  }
  return !version.pool->is_preemptible() && is_refilling(other) &&
         version.supply_time_s >= admission::kMinSupplyFraction * other.supply_time_s;
}

bool BundleInventory::must_yield_supply(const SessionVersion& version) const {
  return std::ranges::any_of(versions_, [&](const auto& entry) { return must_yield_supply(version, entry.second); });
}

bool BundleInventory::can_lend_supply(const SessionVersion& version) const {
  const double kept_fraction = version.demand.has_live_requests() ? admission::kRefillFraction : 0;
  const auto min_count =
      std::max<size_t>(static_cast<size_t>(kept_fraction * static_cast<double>(version.plan.target_slot_count)),
                       admission::kBacklogReserveCount);
  return is_slower_reserve_short_ && !has_faster_version(version) && version.pool->get_slot_count() > min_count;
}

size_t BundleInventory::count_starting_bytes(const SessionVersion& version) const {
  const VersionPool* pool = version.pool.get();
  const bool is_starting = pool != nullptr && pool->is_starting() &&
                           (version.demand.is_unmet() || version.demand.is_active()) &&
                           (!pool->is_idle() || memory_.get_free_bytes() >= pool->get_next_scan_bytes());
  return is_starting ? get_start_bytes(*pool) : 0;
}

// Without dealers, a large version's first weight mask and bundle occupy the cores and the link for seconds. Versions
// therefore start together only after the first one, and while the link carries all of that within a report interval.
// The prefill of an inactive version delays no other.
Status BundleInventory::prepare_weight_masks(const std::vector<SessionVersion*>& candidates) {
  const double max_bytes =
      session_.server.config.node.cluster.link.bandwidth_mbit_s * 1e6 / 8 * to_seconds(admission::kReportInterval);
  size_t starting_bytes = 0;
  bool has_started_version = false;
  for (const auto& [version_id, version] : versions_) {
    starting_bytes += count_starting_bytes(version);
    has_started_version |= version.pool != nullptr && !version.pool->is_cold() && !version.pool->is_starting();
  }
  for (const SessionVersion* version : candidates) {
    VersionPool& pool = *version->pool;
    const bool is_cold = pool.is_cold();
    if (session_.server.has_dealers() || !is_cold || starting_bytes == 0 ||
        (has_started_version && static_cast<double>(starting_bytes + get_start_bytes(pool)) <= max_bytes)) {
      TWINFER_RETURN_IF_ERROR(pool.prepare_weight_masks(version->plan.target_slot_count));
      starting_bytes += is_cold ? count_starting_bytes(*version) : 0;
    }
  }
  return {};
}

bool BundleInventory::must_defer_order(const SessionVersion& version) const {
  // More bundles would only take the memory in which the ready ones could run.
  const VersionPool& pool = *version.pool;
  const size_t fitting_count = memory_.get_free_bytes() / pool.get_model().tiled->scan_memory_bytes;
  // As in PairLoad::set_resources(), a fast pair needs less reserve.
  const auto turnover_count = static_cast<size_t>(session_.batch_runner.get_scan_count() * admission::kReportInterval /
                                                  admission::kBufferedTime);
  const size_t reserve_count =
      admission::kStudyScanCount - std::min<size_t>(admission::kStudyScanCount, turnover_count);
  if ((pool.has_running_scan() && pool.get_slot_count() > fitting_count + reserve_count) || can_lend_supply(version)) {
    return true;
  }
  if (!has_faster_version(version) && !version.demand.has_only_backfill()) {
    return false;
  }
  const size_t reserve_bytes = get_faster_reserve_bytes(version);
  return (reserve_bytes > 0 && pool.get_slot_count() > 0 &&
          memory_.get_free_bytes() < pool.get_next_scan_bytes() + reserve_bytes) ||
         must_yield_supply(version);
}

Status BundleInventory::order_bundles() {
  if (VersionPool* claimant = arbiter_.find_claimant(); claimant != nullptr && claimant->get_slot_count() == 0) {
    TWINFER_RETURN_IF_ERROR(claimant->prepare_weight_masks(1));
    if (const Result<bool> is_ordered = claimant->order_bundle(); !is_ordered.is_ok()) {
      return is_ordered.get_error();
    }
  }
  // No further weight mask or bundle takes the claimed memory.
  const MemoryBudget::Reservation claimed_memory = memory_.reserve_on_both(arbiter_.get_claimed_bytes());
  std::vector<SessionVersion*> candidates;
  for (auto& [version_id, version] : versions_) {
    if (version.pool != nullptr) {
      version.pool->drop_timed_out_slots();
      if (version.pool->get_slot_count() < version.plan.target_slot_count && !arbiter_.lacks_prefill_memory(version) &&
          !arbiter_.must_wait_for_wiper(*version.pool)) {
        candidates.push_back(&version);
      }
    }
  }
  std::ranges::stable_sort(candidates, std::greater(),
                           [](const SessionVersion* version) { return version->demand.is_unmet(); });
  TWINFER_RETURN_IF_ERROR(prepare_weight_masks(candidates));
  // Bundles differ in cost, so the versions share the supply's time, and not its orders. Backfill gets what is left.
  const auto get_rank = [](const SessionVersion* version) {
    const double fill_ratio =
        static_cast<double>(version->pool->get_slot_count()) /
        static_cast<double>(version->plan.target_slot_count + (version->demand.is_unmet() ? 1 : 0));
    return std::tuple(version->demand.has_only_backfill(), version->supply_time_s, fill_ratio);
  };
  // An order changes only the rank of its own version. The index breaks ties.
  std::set<std::pair<decltype(get_rank(nullptr)), size_t>> queue;
  for (size_t index = 0; index < candidates.size(); ++index) {
    queue.emplace(get_rank(candidates[index]), index);
  }
  while (!queue.empty()) {
    const size_t index = queue.extract(queue.begin()).value().second;
    const SessionVersion& version = *candidates[index];
    TWINFER_ASSIGN_OR_RETURN(
        const bool is_ordered,
        version.pool->get_slot_count() < version.plan.orderable_slot_count && !must_defer_order(version)
            ? version.pool->order_bundle()
            : Result<bool>(false));
    if (is_ordered) {
      queue.emplace(get_rank(&version), index);
    }
  }
  return {};
}

// Triples get only the supply and the memory that no scan will need soon.
Status BundleInventory::order_triples() {
  if (is_slower_reserve_short_) {
    return {};
  }
  size_t open_count = 0;
  std::vector<SessionVersion*> candidates;
  for (auto& [version_id, version] : versions_) {
    if (version.demand.is_unmet() ||
        (version.pool != nullptr && 2 * version.pool->get_opened_count() < version.plan.target_slot_count)) {
      if (version.pool == nullptr || !has_faster_version(version)) {
        return {};
      }
    } else if (version.pool != nullptr) {
      open_count += version.pool->get_triples().get_open_count();
      candidates.push_back(&version);
    }
  }
  const auto count_missing_triples = [](const SessionVersion* version) {
    return static_cast<ptrdiff_t>(version->plan.target_triple_count - version->pool->get_triples().get_entry_count());
  };
  for (; !candidates.empty() && open_count < supply::get_max_orders_per_role(session_.get_common_worker_count());
       ++open_count) {
    const auto [fullest, emptiest] = std::ranges::minmax(candidates, {}, count_missing_triples);
    if (count_missing_triples(emptiest) <= 0) {
      break;
    }
    VersionPool& pool = *emptiest->pool;
    // Without this margin, the next study would evict the triples at once.
    const size_t needed_bytes =
        pool.get_triples().get_order_bytes() + admission::kStudyScanCount * pool.get_model().tiled->scan_memory_bytes;
    // So would a burst like the recent ones.
    const size_t open_bytes = (open_count + 1) * pool.get_model().cost.triple_bytes;
    const auto lacks_memory = [&] {
      const size_t ready_bytes = get_ready_triple_bytes();
      return memory_.get_free_bytes() < ready_bytes + needed_bytes ||
             arbiter_.get_min_free_bytes() < ready_bytes + open_bytes;
    };
    while (lacks_memory() && count_missing_triples(fullest) < 0 && fullest->pool->drop_newest_triples()) {
    }
    TWINFER_ASSIGN_OR_RETURN(const bool is_ordered, lacks_memory() ? Result<bool>(false) : pool.order_triples());
    if (!is_ordered) {
      break;
    }
  }
  return {};
}

size_t BundleInventory::get_ready_triple_bytes() const {
  size_t byte_count = 0;
  for (const auto& [version_id, version] : versions_) {
    byte_count += count_triple_bytes(version);
  }
  return byte_count;
}

void BundleInventory::evict_triples() {
  while (get_ready_triple_bytes() > memory_.get_free_bytes()) {
    std::ranges::max_element(versions_, {}, [](const auto& entry) {
      return count_triple_bytes(entry.second);
    })->second.pool->drop_newest_triples();
  }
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

SupplyState BundleInventory::get_supply_state(ModelVersionId version_id) const {
  const ServerContext& server = session_.server;
  const auto served = server.catalog.find_version(version_id);
  const auto entry = versions_.find(version_id);
  const VersionPool* pool = find_pool(version_id);
  const bool lacks_dealer =
      server.has_dealers() && std::ranges::none_of(session_.source.get_dealers(), &supply::DealerInfo::is_available);
  if (!check_version(version_id).is_ok() || (pool != nullptr && pool->has_last_order_failed()) ||
      loader_.is_load_failing(version_id) || lacks_dealer ||
      (served != nullptr && server.dealer_client.exceeds_memory_limits(*served->plan))) {
    return {};
  }
  return {
      .is_on_demand = pool == nullptr || (entry->second.demand.is_unmet() && is_any_pool_busy_) ||
                      (pool->get_slot_count() == 0 && get_available_bytes(version_id) < pool->get_next_scan_bytes()),
      .is_progressing = is_any_pool_busy_};
}

Error BundleInventory::explain_shortage(ModelVersionId version_id) const {
  const auto entry = versions_.find(version_id);
  if (entry == versions_.end()) {
    return make_error(ErrorCode::kUnavailable, "model version {} is not served", version_id.to_hex());
  }
  const SessionVersion& version = entry->second;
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
    if (version.pool != nullptr || version.demand.is_unmet()) {
      version_ids.push_back(version_id);
    }
  }
  return version_ids;
}

}  // namespace twinfer::server
