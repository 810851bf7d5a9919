#include "model_store/catalog.h"

#include <algorithm>

#include "pipeline/tile_graph.h"
#include "protocol/plan_memory.h"

namespace twinfer::model_store {

Result<StoredModel> plan_version(std::shared_ptr<const model::ModelVersion> version, protocol::Mode mode,
                                 const PlanLimits& limits) {
  const model::Program& program = version->manifest.program;
  TWINFER_ASSIGN_OR_RETURN(auto plan, protocol::create_plan(program, mode, limits.max_byte_count, limits.link));
  const size_t plan_bytes =
      plan->memory_bytes + pipeline::bound_graph_memory(*plan, limits.options, limits.max_byte_count);
  TWINFER_RETURN_IF_ERROR(protocol::check_plan_memory(plan_bytes, limits.max_byte_count));
  return StoredModel{.version = std::move(version),
                     .plan = plan,
                     .byte_count = plan->memory_bytes,
                     .loaded_bytes = model::get_share_parameter_bytes(program) + plan_bytes - plan->memory_bytes,
                     .max_schedule_bytes = limits.max_byte_count - plan_bytes};
}

Result<std::shared_ptr<const ServedModel>> create_served_model(model::ModelShare share, protocol::Mode mode,
                                                               const PlanLimits& limits) {
  TWINFER_ASSIGN_OR_RETURN(const StoredModel planned, plan_version(share.version, mode, limits));
  auto party_model = std::make_shared<const protocol::PartyModel>(planned.plan, std::move(share.parameters));
  return std::make_shared<const ServedModel>(ServedModel{planned, std::move(party_model), share.get_canary_key()});
}

std::shared_ptr<const StoredModel> create_stored_model(const StoredModel& planned,
                                                       const SupplyMeasurement& measure_supply) {
  auto stored = std::make_shared<StoredModel>(planned);
  stored->supply_memory = measure_supply(planned);
  return stored;
}

std::shared_ptr<const StoredModel> ModelCatalog::find_version(ModelVersionId version_id) const {
  const auto entry = versions_.find(version_id);
  return entry == versions_.end() ? nullptr : entry->second;
}

std::shared_ptr<const StoredModel> ModelCatalog::find_active_version(const std::string& name) const {
  const model::VerifiedRecord* activation = records_.find_activation(name);
  auto model = activation == nullptr ? nullptr : find_version(activation->version_id);
  return model && model->version->manifest.name == name && find_retirement(*model->version) == nullptr ? model
                                                                                                       : nullptr;
}

bool ModelCatalog::is_active(const StoredModel& model) const {
  const auto active_model = find_active_version(model.version->manifest.name);
  return active_model && active_model->version->id == model.version->id;
}

ErrorCode ModelCatalog::classify_missing_version(std::optional<ModelVersionId> version_id) const {
  const bool is_expected = std::ranges::any_of(records_.get_records(), [&](const auto& entry) {
    const model::VerifiedRecord& record = entry.second;
    return record.version_id == version_id && records_.find_activation(record.model_name) == &record &&
           records_.find_retirement(record.model_name, record.version_id) == nullptr;
  });
  return !is_loaded_ || is_expected ? ErrorCode::kUnavailable : ErrorCode::kNotFound;
}

std::set<std::string> ModelCatalog::list_unserved_names() const {
  std::set<std::string> names;
  for (const model::LifecycleRecord& activation : records_.list_invalid_activations()) {
    if (versions_.contains(activation.version_id)) {
      names.insert(activation.model_name);
    }
  }
  // A forced retirement, which is the way to stop a model, has deleted the version.
  for (const auto& [version_id, model] : versions_) {
    const model::VerifiedRecord* activation = records_.find_activation(model->version->manifest.name);
    if (activation != nullptr && activation->version_id == version_id && find_retirement(*model->version) != nullptr) {
      names.insert(activation->model_name);
    }
    if (!records_.check_activation_signer(model->version->manifest.name).is_ok()) {
      names.insert(model->version->manifest.name);
    }
  }
  for (const auto& [name, owner] : records_.get_owners()) {
    if (records_.is_suspended(name) && find_active_version(name) != nullptr) {
      names.insert(name);
    }
  }
  return names;
}

Status ModelCatalog::check_caught_up() const {
  if (is_catching_up_) {
    return make_error(ErrorCode::kUnavailable, "the server is copying lifecycle records from its operator's servers");
  }
  return {};
}

void ModelCatalog::add_change_listener(Callback<void()> listener) { listeners_.push_back(std::move(listener)); }

void ModelCatalog::add_version(std::shared_ptr<const StoredModel> model) {
  const ModelVersionId version_id = model->version->id;
  if (versions_.emplace(version_id, std::move(model)).second) {
    notify_listeners();
  }
}

void ModelCatalog::replace_version(std::shared_ptr<const StoredModel> model) {
  const ModelVersionId version_id = model->version->id;
  versions_.at(version_id) = std::move(model);
  notify_listeners();
}

void ModelCatalog::remove_version(ModelVersionId version_id) {
  if (versions_.erase(version_id) > 0) {
    notify_listeners();
  }
}

void ModelCatalog::put_record(model::VerifiedRecord record) {
  records_.put_record(std::move(record));
  notify_listeners();
}

void ModelCatalog::set_records(model::RecordSet records) {
  records_ = std::move(records);
  notify_listeners();
}

void ModelCatalog::notify_listeners() {
  for (Callback<void()>& listener : listeners_) {
    listener();
  }
}

}  // namespace twinfer::model_store
