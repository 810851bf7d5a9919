// Decides which model versions a ready server can serve. A follower can serve every stored version. For a leader:
//
// - A loaded version needs supply: its pool held a bundle within kSupplyTimeout. Overload empties a pool more briefly.
//   That time does not run while the pair is working toward the next bundle. It grows by the interval that the
//   dealers' supply limits impose, unless no scan could wait that long.
// - Another stored version gets its bundles on demand. It counts if a loaded one has supply, or if none is loaded or
//   active, unless it exceeds the dealers' memory.
#pragma once

#include "client.pb.h"
#include "model_store/catalog.h"

namespace twinfer::server {

// Of a stored version at a leader.
struct SupplyState {
  // It gets a bundle only once a client waits, since it is not loaded or lacks memory, and no refusal is expected.
  bool is_on_demand = false;
  // The pair is working on a bundle, a weight mask or a scan, and the version's last order has not failed.
  bool is_progressing = false;
};

class SupplyMonitor {
 public:
  static constexpr Duration kSupplyTimeout = std::chrono::seconds(20);
  static constexpr Duration kMaxSupplyInterval = std::chrono::minutes(1);

  explicit SupplyMonitor(Party party) : party_(party) {}

  // Called with every report from which clients could learn of a bundle. Returns whether the versions have changed.
  bool update_versions(const model_store::ModelCatalog& catalog, const wire::LoadReport& report,
                       const std::function<SupplyState(ModelVersionId)>& get_state, Duration supply_interval,
                       TimePoint now);
  const std::set<ModelVersionId>& get_servable_versions() const { return servable_version_ids_; }

 private:
  Party party_;
  std::map<ModelVersionId, TimePoint> supply_times_;  // The last one of each version that has supply.
  std::set<ModelVersionId> servable_version_ids_;
};

}  // namespace twinfer::server
