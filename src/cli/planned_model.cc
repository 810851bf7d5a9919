#include "cli/planned_model.h"

#include "config/link_table.h"
#include "server/model_admission.h"

namespace twinfer::cli {

Result<std::shared_ptr<const supply::SuppliedModel>> create_planned_model(const model::CompiledModel& compiled,
                                                                          protocol::Mode mode,
                                                                          const Hardware& hardware) {
  model::ModelShare share{
      .version = std::make_shared<model::ModelVersion>(model::ModelVersion{.manifest = compiled.manifest})};
  for (const model::NodeParameters& node : compiled.parameters) {
    share.parameters.push_back({RingArray::copy_from(node.weights), RingArray::copy_from(node.bias),
                                RingArray::copy_from(node.high_weights), RingArray::copy_from(node.high_bias)});
  }
  const LinkProfile link =
      config::create_link_profile(hardware.round_trip_ms, hardware.bandwidth_mbit_s, hardware.latency_target_s);
  TWINFER_ASSIGN_OR_RETURN(auto served, model_store::create_served_model(std::move(share), mode, {.link = link}));
  return supply::create_supplied_model(std::move(served), {}, {&select_ot_parameters(hardware)},
                                       hardware.server_core_count);
}

size_t get_least_server_memory_bytes(const supply::SuppliedModel& model, const Hardware& hardware) {
  return server::get_least_memory_limit(model, {}, {&select_ot_parameters(hardware)});
}

}  // namespace twinfer::cli
