#include "server/model_admission.h"

#include "supply/supplied_model.h"

namespace twinfer::server {

pipeline::Options get_pipeline_options(const config::ServerConfig& config) {
  pipeline::Options options;
  options.early_send = config.overlaps.early_send;
  options.tiling = config.overlaps.tiling;
  options.interleaving = config.overlaps.interleaving;
  options.tile_element_count = static_cast<uint32_t>(config.tile_element_count);
  return options;
}

model_store::ModelCheck create_model_check(const config::ServerConfig& config, const pipeline::Options& options,
                                           const supply::GenerationParameters& parameters, size_t worker_count) {
  const size_t source_bytes = get_mode(config.node.cluster) == protocol::Mode::kPair
                                  ? supply::get_generation_memory_bytes(parameters, options)
                                  : 0;
  return [=, limit_bytes = config.node.memory_limit_bytes](const model_store::ServedModels& models) -> Status {
    const ring::Shape& input_shape = models.back()->plan->program.nodes[0].shape;
    TWINFER_RETURN_IF_ERROR(model::validate_input_share(input_shape));
    const size_t input_bytes = input_shape.get_element_count() * sizeof(uint32_t);
    // The new share also takes memory from the scans of the stored versions.
    size_t stored_bytes = source_bytes;
    size_t scan_bytes = 0;
    for (const auto& served : models) {
      const auto model = supply::create_supplied_model(served, options, parameters, worker_count);
      stored_bytes += served->byte_count;
      if (model.is_ok()) {
        scan_bytes = std::max(scan_bytes, (*model)->get_minimum_memory_bytes());
      } else if (served == models.back()) {  // A stored version may have been published in the other mode.
        return model.get_error();
      }
    }
    const size_t needed_bytes = get_needed_memory_limit(stored_bytes + scan_bytes, input_bytes);
    if (needed_bytes > limit_bytes) {
      return make_error(ErrorCode::kResourceExhausted,
                        "the model needs memory_limit_mib = {} beside {} stored versions, and the server has {}",
                        ring::divide_rounding_up(needed_bytes, size_t{1} << 20), models.size() - 1, limit_bytes >> 20);
    }
    return {};
  };
}

}  // namespace twinfer::server
