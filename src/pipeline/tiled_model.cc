#include "pipeline/engine.h"
#include "pipeline/tile_graph.h"

namespace twinfer::pipeline {
namespace {

// Credits bound the messages of each direction by the window.
size_t get_flow_memory_bytes(const TileGraph& graph) {
  constexpr size_t kStateBytesPerNode = 32;
  return 2 * graph.credit.window_bytes + graph.nodes.size() * kStateBytesPerNode;
}

}  // namespace

std::shared_ptr<const TiledModel> create_tiled_model(std::shared_ptr<const protocol::PartyModel> model,
                                                     const Options& options) {
  TWINFER_CHECK(validate_options(options).is_ok());
  const protocol::Plan& plan = model->get_plan();
  auto tiled = std::make_shared<TiledModel>();
  tiled->model = std::move(model);
  tiled->options = options;
  tiled->scan_graph = std::make_shared<TileGraph>(create_scan_graph(plan, options));
  tiled->weight_graph = std::make_shared<TileGraph>(create_weight_graph(plan, options));
  tiled->scan_memory_bytes = plan.scan_memory_bytes + get_flow_memory_bytes(*tiled->scan_graph);
  tiled->weight_mask_memory_bytes = plan.weights_memory_bytes + get_flow_memory_bytes(*tiled->weight_graph);
  return tiled;
}

}  // namespace twinfer::pipeline
