// The model versions that this server can load and serve now. ModelStore fills it from the disk.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/ids.h"
#include "model/record_set.h"
#include "model/sharing.h"
#include "pipeline/options.h"
#include "protocol/weights.h"

namespace twinfer::model_store {

// What one server needs to serve a loaded version.
struct SupplyMemory {
  size_t mask_bytes = 0;
  size_t bundle_bytes = 0;  // The mean of the two halves.
  size_t order_bytes = 0;   // While a bundle is generated.
  size_t scan_bytes = 0;
  size_t minimum_bytes = 0;  // For one scan from an empty pool.
};

// A version whose share is complete. Its weights are on the disk, and each load verifies them. Immutable.
struct StoredModel {
  std::shared_ptr<const model::ModelVersion> version;  // The id, the manifest and the serialized description.
  std::shared_ptr<const protocol::Plan> plan;
  size_t byte_count = 0;                 // The plan.
  size_t loaded_bytes = 0;               // What a session adds: the weights and the tile graphs.
  size_t max_schedule_bytes = SIZE_MAX;  // What PlanLimits leaves for the schedules of a pair's generation.
  // An error if this server cannot supply the version, which may have been published in the other mode.
  Result<SupplyMemory> supply_memory = SupplyMemory();

  // False for a version that was inactive at the server's start, until ShareStore replaces this entry. The plan is then
  // empty, the sizes are 0 and `supply_memory` is an error.
  bool is_planned = true;

  // What a load and one scan need.
  size_t get_first_scan_bytes() const {
    return loaded_bytes + (supply_memory.is_ok() ? supply_memory->minimum_bytes : 0);
  }
};

// A version with its weights in memory. A holder keeps it alive after retirement.
struct ServedModel : StoredModel {
  std::shared_ptr<const protocol::PartyModel> party_model;
  std::string canary_key;  // See model/canary.h.
};

struct PlanLimits {
  pipeline::Options options;
  size_t max_byte_count = SIZE_MAX;  // For one version's plan, tile graphs and schedules.
  LinkProfile link;
};

// Builds the plan, which takes too long for an event loop. Leaves `supply_memory` to create_stored_model().
Result<StoredModel> plan_version(std::shared_ptr<const model::ModelVersion> version, protocol::Mode mode,
                                 const PlanLimits& limits);
// Also prepares the weights.
Result<std::shared_ptr<const ServedModel>> create_served_model(model::ModelShare share, protocol::Mode mode,
                                                               const PlanLimits& limits = {});

using StoredModels = std::vector<std::shared_ptr<const StoredModel>>;
// Decides whether the last of the versions, which is being published, can be served beside the others.
using ModelCheck = std::function<Status(const StoredModels&)>;
using SupplyMeasurement = std::function<Result<SupplyMemory>(const StoredModel&)>;

std::shared_ptr<const StoredModel> create_stored_model(const StoredModel& planned,
                                                       const SupplyMeasurement& measure_supply);

// Used on the server's event loop.
class ModelCatalog {
 public:
  // Null for an unknown or deleted version. A retired version stays while its share is retained.
  std::shared_ptr<const StoredModel> find_version(ModelVersionId version_id) const;
  // Null if the name has no activation, or if this server does not serve the activated version.
  std::shared_ptr<const StoredModel> find_active_version(const std::string& name) const;
  // Null unless `version` is retired.
  const model::VerifiedRecord* find_retirement(const model::ModelVersion& version) const {
    return records_.find_retirement(version.manifest.name, version.id);
  }
  bool is_active(const StoredModel& model) const;
  // For a version that is not served: kUnavailable while the disk is being read, or if the version is activated and its
  // share has yet to be copied, and otherwise kNotFound. `version_id` is empty for a name without an activation.
  ErrorCode classify_missing_version(std::optional<ModelVersionId> version_id) const;
  // The names that are not served only because the activation or the restriction of a stored version is invalid,
  // or because the activated version is retired without force.
  std::set<std::string> list_unserved_names() const;
  const model::RecordSet& get_records() const { return records_; }
  const std::map<ModelVersionId, std::shared_ptr<const StoredModel>>& get_versions() const { return versions_; }

  // `listener` runs inside each of the calls below that changes the catalog.
  void add_change_listener(Callback<void()> listener);

  void add_version(std::shared_ptr<const StoredModel> model);
  // Requires that the catalog has the version.
  void replace_version(std::shared_ptr<const StoredModel> model);
  void remove_version(ModelVersionId version_id);
  // Requires that RecordSet::check_record() returned true.
  void put_record(model::VerifiedRecord record);
  void set_records(model::RecordSet records);
  void mark_loaded() { is_loaded_ = true; }
  bool is_loaded() const { return is_loaded_; }
  void set_catching_up(bool is_catching_up) { is_catching_up_ = is_catching_up; }
  // kUnavailable while a starting server copies the records that it has missed.
  Status check_caught_up() const;

 private:
  void notify_listeners();

  std::map<ModelVersionId, std::shared_ptr<const StoredModel>> versions_;
  model::RecordSet records_;
  bool is_loaded_ = false;
  bool is_catching_up_ = false;
  std::vector<Callback<void()>> listeners_;
};

}  // namespace twinfer::model_store
