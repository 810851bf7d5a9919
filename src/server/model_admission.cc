#include "server/model_admission.h"

#include "protocol/plan_memory.h"

namespace twinfer::server {
namespace {

constexpr uint64_t kMaxWeightCreditBytes = uint64_t{64} << 20;

size_t get_input_share_bytes(const protocol::Plan& plan) {
  return plan.program.nodes[0].shape.get_element_count() * sizeof(uint32_t);
}

}  // namespace

pipeline::Options get_pipeline_options(const config::ServerConfig& config) {
  pipeline::Options options;
  options.early_send = config.overlaps.early_send;
  options.tiling = config.overlaps.tiling;
  options.interleaving = config.overlaps.interleaving;
  options.tile_element_count = static_cast<uint32_t>(config.tile_element_count);
  // A window is granted again one round trip after it is consumed, so a fast link needs two round trips of bytes.
  const LinkProfile& link = config.node.cluster.link;
  options.weight_credit_bytes =
      static_cast<uint32_t>(std::clamp<uint64_t>(uint64_t{2} * link.round_trip_ms * link.bandwidth_mbit_s * 1000 / 8,
                                                 options.weight_credit_bytes, kMaxWeightCreditBytes));
  return options;
}

size_t get_source_memory_bytes(const config::ServerConfig& config, const pipeline::Options& options,
                               const supply::GenerationParameters& parameters) {
  return get_mode(config.node.cluster) == protocol::Mode::kPair
             ? supply::get_generation_memory_bytes(parameters, options)
             : 0;
}

model_store::SupplyMeasurement create_supply_measurement(const pipeline::Options& options,
                                                         const supply::GenerationParameters& parameters,
                                                         size_t worker_count) {
  return [=](const model_store::StoredModel& stored) -> Result<model_store::SupplyMemory> {
    auto served = std::make_shared<const model_store::ServedModel>(model_store::ServedModel{stored, nullptr});
    TWINFER_ASSIGN_OR_RETURN(const auto model,
                             supply::create_supplied_model(std::move(served), options, parameters, worker_count));
    const auto& half_bytes = model->served->plan->cost.bundle_bytes;
    return model_store::SupplyMemory{.mask_bytes = model->get_mask_memory_bytes(),
                                     .bundle_bytes = (half_bytes[0] + half_bytes[1]) / 2,
                                     .order_bytes = model->cost.order_memory_bytes,
                                     .scan_bytes = model->tiled->scan_memory_bytes,
                                     .minimum_bytes = model->get_minimum_memory_bytes()};
  };
}

model_store::ModelCheck create_model_check(const config::ServerConfig& config, const pipeline::Options& options,
                                           const supply::GenerationParameters& parameters) {
  const size_t source_bytes = get_source_memory_bytes(config, options, parameters);
  return [=, limit_bytes = config.node.memory_limit_bytes](const model_store::StoredModels& models) -> Status {
    const protocol::Plan& plan = *models.back()->plan;
    TWINFER_RETURN_IF_ERROR(model::validate_input_share(plan.program.nodes[0].shape));
    // The new plan also takes memory from the scans of the stored versions.
    size_t stored_bytes = source_bytes;
    size_t scan_bytes = 0;
    for (const auto& model : models) {
      stored_bytes += model->byte_count;
      if (model->supply_memory.is_ok()) {
        scan_bytes = std::max(scan_bytes, model->get_first_scan_bytes());
      } else if (model == models.back()) {
        return model->supply_memory.get_error();
      }
    }
    const size_t needed_bytes = get_needed_memory_limit(stored_bytes + scan_bytes, get_input_share_bytes(plan));
    if (needed_bytes > limit_bytes) {
      return make_error(ErrorCode::kResourceExhausted,
                        "the model needs memory_limit_mib = {} beside {} stored versions, and the server has {}",
                        ring::divide_rounding_up(needed_bytes, size_t{1} << 20), models.size() - 1, limit_bytes >> 20);
    }
    return {};
  };
}

size_t get_least_memory_limit(const supply::SuppliedModel& model, const pipeline::Options& options,
                              const supply::GenerationParameters& parameters) {
  const model_store::StoredModel& stored = *model.served;
  const protocol::Plan& plan = *stored.plan;
  const size_t parameter_bytes = model::get_share_parameter_bytes(plan.program);
  size_t plan_bytes = stored.byte_count + stored.loaded_bytes - parameter_bytes;
  size_t session_bytes = stored.byte_count + stored.loaded_bytes + model.get_minimum_memory_bytes();
  if (model.generation != nullptr) {
    const supply::TriplePlan& triples = *model.generation->triples;
    const lattice::TripleScheme& scheme = *triples.get_scheme();
    plan_bytes += std::max(scheme.mask_schedule.bound_memory() + scheme.bundle_schedule.bound_memory(),
                           triples.get_matrices().bound_schedule_bytes());
    session_bytes += supply::get_generation_memory_bytes(parameters, options);
  }
  return std::max({kMemoryPerShareByte * (parameter_bytes + model::kMaxShareHeaderBytes),
                   protocol::get_memory_limit_for_plan(std::max(plan_bytes, plan.peak_memory_bytes)),
                   get_needed_memory_limit(session_bytes, get_input_share_bytes(plan))});
}

}  // namespace twinfer::server
