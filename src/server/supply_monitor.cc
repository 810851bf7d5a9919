#include "server/supply_monitor.h"

namespace twinfer::server {

bool SupplyMonitor::update_versions(const model_store::ModelCatalog& catalog, const wire::LoadReport& report,
                                    const std::function<SupplyState(ModelVersionId)>& get_state,
                                    Duration supply_interval, TimePoint now) {
  const Duration timeout =
      kSupplyTimeout + (supply_interval <= kMaxSupplyInterval ? supply_interval : Duration::zero());
  // A new session must show its own supply.
  std::erase_if(supply_times_,
                [&](const auto& entry) { return now - entry.second >= timeout || report.versions().empty(); });
  for (auto& [version_id, supply_time] : supply_times_) {
    if (get_state(version_id).is_progressing) {
      supply_time = now;
    }
  }
  for (const wire::VersionLoad& version : report.versions()) {
    if (version.bundle_count() > 0) {
      supply_times_[*ModelVersionId::parse_bytes(version.version_id())] = now;
    }
  }
  const auto is_active = [&](const auto& entry) { return catalog.is_active(*entry.second); };
  const bool can_load =
      report.versions().empty() ? std::ranges::none_of(catalog.get_versions(), is_active) : !supply_times_.empty();
  std::set<ModelVersionId> version_ids;
  for (const auto& [version_id, model] : catalog.get_versions()) {
    if (report.is_ready() && (party_ == Party::kFollower || supply_times_.contains(version_id) ||
                              (can_load && get_state(version_id).is_on_demand))) {
      version_ids.insert(version_id);
    }
  }
  return std::exchange(servable_version_ids_, version_ids) != version_ids;
}

}  // namespace twinfer::server
