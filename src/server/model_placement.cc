#include "server/model_placement.h"

#include <spdlog/spdlog.h>

#include "admission/parameters.h"

namespace twinfer::server {
namespace {

constexpr Duration kPlacementUpdateInterval = std::chrono::seconds(1);
// Bounds the times that a gossiped age can produce.
constexpr Duration kMaxGossipAge = 2 * placement::PairDirectory::kFailureTimeout;

// The weights, one weight mask and the bundles of a study.
size_t get_placed_bytes(const model_store::StoredModel& model) {
  return model.loaded_bytes + model.supply_memory->mask_bytes +
         admission::kStudyScanCount * model.supply_memory->bundle_bytes;
}

// What a pair leaves free: a study's scans, and one more version, which an activation, the next weight mask or another
// pair's overload needs.
size_t get_working_bytes(const model_store::StoredModel& model) {
  return get_placed_bytes(model) + model.supply_memory->order_bytes +
         admission::kStudyScanCount * model.supply_memory->scan_bytes;
}

struct ModelSizes {
  std::vector<placement::Model> models;  // The active ones.
  size_t reserved_bytes = 0;             // On each pair, whatever is placed there.
};

ModelSizes measure_models(const model_store::ModelCatalog& catalog) {
  std::vector<placement::Model> models;
  size_t stored_bytes = 0;
  size_t working_bytes = 0;
  for (const auto& [version_id, model] : catalog.get_versions()) {
    stored_bytes += model->byte_count;
    if (model->supply_memory.is_ok() && catalog.is_active(*model)) {
      models.push_back({model->version->manifest.name, get_placed_bytes(*model)});
      working_bytes = std::max(working_bytes, get_working_bytes(*model));
    }
  }
  return {std::move(models), stored_bytes + working_bytes};
}

}  // namespace

ModelPlacement::ModelPlacement(EventLoop& loop, const config::ServerConfig& config,
                               const model_store::ModelCatalog& catalog, size_t source_bytes, Callback<bool()> is_ready)
    : loop_(loop), config_(config), catalog_(catalog), source_bytes_(source_bytes), is_ready_(std::move(is_ready)) {
  if (config.location.party == Party::kLeader) {
    loop_.post(lifetime_.bind_callback([this] { run_periodic_update(); }));
  }
}

bool ModelPlacement::is_placed(const std::string& model_name) const {
  if (const auto entry = assignment_.pair_ids.find(model_name); entry != assignment_.pair_ids.end()) {
    return entry->second.contains(get_own_id());
  }
  return std::ranges::all_of(assignment_.pair_ids,
                             [this](const auto& entry) { return entry.second.size() == pairs_.size(); });
}

bool ModelPlacement::fits_all_models() const {
  const ModelSizes sizes = measure_models(catalog_);
  size_t byte_count = sizes.reserved_bytes;
  for (const placement::Model& model : sizes.models) {
    byte_count += model.byte_count;
  }
  return byte_count <= memory_bytes_;
}

size_t ModelPlacement::count_placed_models() const {
  return std::ranges::count_if(assignment_.pair_ids,
                               [this](const auto& entry) { return entry.second.contains(get_own_id()); });
}

void ModelPlacement::run_periodic_update() {
  const bool is_ready = is_ready_();
  directory_.set_own_readiness(is_ready, loop_.get_time());
  if (is_ready) {
    directory_.merge_entry(get_own_id(), {loop_.get_time(), memory_bytes_});
  }
  std::set<placement::PairId> pair_ids;
  for (const config::PairEntry& pair : config_.node.cluster.pairs) {
    pair_ids.insert(pair.id);
  }
  directory_.retain_entries(pair_ids);
  update_assignment();
  loop_.post_after(kPlacementUpdateInterval, lifetime_.bind_callback([this] { run_periodic_update(); }));
}

std::vector<placement::Pair> ModelPlacement::list_usable_pairs(size_t reserved_bytes) const {
  std::vector<placement::Pair> pairs;
  for (const config::PairEntry& pair : config_.node.cluster.pairs) {
    // No gossip arrives from another operator's leaders.
    const bool is_observed =
        pair.id != get_own_id() &&
        pair.servers[get_party_index(Party::kLeader)].identity.organisation == config_.node.identity.organisation;
    // A draining pair stays in its own view, so that it has its models when the drain ends.
    if ((pair.is_draining && pair.id != get_own_id()) ||
        (is_observed && directory_.has_failed(pair.id, loop_.get_time()))) {
      continue;
    }
    const auto entry = directory_.get_entries().find(pair.id);
    const size_t memory_bytes =
        is_observed && entry != directory_.get_entries().end() ? entry->second.memory_bytes : memory_bytes_;
    pairs.push_back({pair.id, pair.failure_domain, memory_bytes - std::min(memory_bytes, reserved_bytes)});
  }
  return pairs;
}

void ModelPlacement::update_assignment() {
  if (config_.location.party != Party::kLeader) {
    return;
  }
  auto [models, reserved_bytes] = measure_models(catalog_);
  std::vector<placement::Pair> pairs = list_usable_pairs(reserved_bytes);
  if (models == models_ && pairs == pairs_) {
    return;
  }
  models_ = std::move(models);
  pairs_ = std::move(pairs);
  const placement::Assignment previous = std::exchange(assignment_, placement::assign_models(models_, pairs_));
  for (const auto& [name, pair_ids] : assignment_.pair_ids) {
    const auto entry = previous.pair_ids.find(name);
    if (const bool is_here = pair_ids.contains(get_own_id());
        is_here != (entry != previous.pair_ids.end() && entry->second.contains(get_own_id()))) {
      spdlog::info("model {} is {} on this pair, and on {} of {} usable pairs", name,
                   is_here ? "placed" : "no longer placed", pair_ids.size(), pairs_.size());
    }
  }
}

void ModelPlacement::describe_model(wire::ModelAnswer& answer) const {
  const auto entry = assignment_.pair_ids.find(answer.query().model_name());
  if (entry == assignment_.pair_ids.end()) {
    return;
  }
  wire::ModelAnswer::Placement& message = *answer.mutable_placement();
  if (entry->second.size() < pairs_.size()) {
    message.mutable_pair_ids()->Add(entry->second.begin(), entry->second.end());
  }
}

void ModelPlacement::extend_inventory(wire::ModelInventory& inventory, bool is_for_vendor) const {
  if (!is_for_vendor) {
    for (const auto& [pair_id, entry] : directory_.get_entries()) {
      wire::PairGossip& gossip = *inventory.add_pair_gossip();
      gossip.set_pair_id(pair_id);
      gossip.set_ready_age_ms((loop_.get_time() - entry.ready_time) / std::chrono::milliseconds(1));
      gossip.set_memory_bytes(entry.memory_bytes);
    }
  } else if (!assignment_.unfitting_names.empty()) {
    wire::PlacementShortage& shortage = *inventory.mutable_placement_shortage();
    shortage.mutable_model_names()->Add(assignment_.unfitting_names.begin(), assignment_.unfitting_names.end());
    for (const placement::Model& model : models_) {
      shortage.set_needed_bytes(shortage.needed_bytes() +
                                std::min(placement::kMinReplicaCount, pairs_.size()) * model.byte_count);
    }
    for (const placement::Pair& pair : pairs_) {
      shortage.set_capacity_bytes(shortage.capacity_bytes() + pair.capacity_bytes);
    }
    shortage.set_pair_count(pairs_.size());
  }
}

void ModelPlacement::merge_gossip(const wire::ModelInventory& inventory) {
  for (const wire::PairGossip& gossip : inventory.pair_gossip()) {
    const std::chrono::milliseconds age(
        std::min<uint64_t>(gossip.ready_age_ms(), kMaxGossipAge / std::chrono::milliseconds(1)));
    directory_.merge_entry(gossip.pair_id(), {loop_.get_time() - age, gossip.memory_bytes()});
  }
}

}  // namespace twinfer::server
