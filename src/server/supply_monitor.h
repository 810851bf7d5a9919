// Decides which model versions a ready server can serve. A follower can serve every stored version. For a leader:
//
// - A loaded version needs supply: its pool held a bundle within kSupplyTimeout. Overload empties a pool more briefly.
// - Another stored version is loaded on demand. It counts if a loaded one has supply, or if none is loaded or active.
#pragma once

#include "client.pb.h"
#include "model_store/catalog.h"

namespace twinfer::server {

class SupplyMonitor {
 public:
  static constexpr Duration kSupplyTimeout = std::chrono::seconds(20);

  explicit SupplyMonitor(Party party) : party_(party) {}

  // Called with every report from which clients could learn of a bundle. Returns whether the versions have changed.
  bool update_versions(const model_store::ModelCatalog& catalog, const wire::LoadReport& report, TimePoint now);
  const std::set<ModelVersionId>& get_servable_versions() const { return servable_version_ids_; }

 private:
  Party party_;
  std::map<ModelVersionId, TimePoint> supply_expiry_times_;  // Of the loaded versions.
  std::set<ModelVersionId> servable_version_ids_;
};

}  // namespace twinfer::server
