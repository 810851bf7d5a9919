#include "server/supply_monitor.h"

namespace twinfer::server {

bool SupplyMonitor::update_versions(const model_store::ModelCatalog& catalog, const wire::LoadReport& report,
                                    TimePoint now) {
  std::map<ModelVersionId, TimePoint> expiry_times;
  for (const wire::VersionLoad& version : report.versions()) {
    const ModelVersionId version_id = *ModelVersionId::parse_bytes(version.version_id());
    expiry_times[version_id] = version.bundle_count() > 0 ? now + kSupplyTimeout : supply_expiry_times_[version_id];
  }
  const auto has_supply = [&](const auto& entry) { return now < entry.second; };
  const auto is_active = [&](const auto& entry) { return catalog.is_active(*entry.second); };
  const bool can_load = expiry_times.empty() ? std::ranges::none_of(catalog.get_versions(), is_active)
                                             : std::ranges::any_of(expiry_times, has_supply);
  std::set<ModelVersionId> version_ids;
  for (const auto& [version_id, model] : catalog.get_versions()) {
    const auto loaded = expiry_times.find(version_id);
    if (report.is_ready() &&
        (party_ == Party::kFollower || (loaded == expiry_times.end() ? can_load : has_supply(*loaded)))) {
      version_ids.insert(version_id);
    }
  }
  supply_expiry_times_ = std::move(expiry_times);
  return std::exchange(servable_version_ids_, version_ids) != version_ids;
}

}  // namespace twinfer::server
