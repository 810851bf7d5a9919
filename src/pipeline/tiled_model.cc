#include "pipeline/engine.h"
#include "pipeline/tile_graph.h"

namespace twinfer::pipeline {
namespace {

// Credits bound the messages of each direction by the window.
size_t get_flow_memory_bytes(const TileGraph& graph, size_t unconsumed_bytes = SIZE_MAX) {
  constexpr size_t kStateBytesPerNode = 32;
  return 2 * std::min(graph.credit.window_bytes, unconsumed_bytes) + graph.nodes.size() * kStateBytesPerNode;
}

// The buffers that can exist while `stage_index` is the first incomplete stage.
size_t get_live_buffer_bytes(const protocol::Plan& plan, const TileGraph& graph, size_t stage_index) {
  const std::vector<uint32_t>& counts = graph.required_stage_counts;
  const size_t startable_count = std::ranges::upper_bound(counts, stage_index) - counts.begin();
  size_t byte_count = 0;
  for (const protocol::ScanBuffer& buffer : plan.scan_buffers) {
    byte_count += buffer.first_stage < startable_count && buffer.last_stage >= stage_index ? buffer.byte_count : 0;
  }
  return byte_count;
}

std::vector<MemoryBound> compute_memory_bounds(const protocol::Plan& plan, const TileGraph& graph) {
  std::vector<MemoryBound> bounds(plan.stages.size());
  std::vector<bool> is_node_counted(plan.node_costs.size());
  size_t peak_buffer_bytes = 0;
  size_t unconsumed_bytes = 0;
  size_t correction_bytes = 0;
  for (size_t index = bounds.size(); index-- > 0;) {
    const protocol::Stage& stage = plan.stages[index];
    peak_buffer_bytes = std::max(peak_buffer_bytes, get_live_buffer_bytes(plan, graph, index));
    if (stage.received_stage) {
      unconsumed_bytes += stage.unit_count * plan.stages[*stage.received_stage].message_bytes_per_unit;
    }
    // A node's corrections are freed by its last stage at the latest.
    if (!is_node_counted[stage.node_index]) {
      is_node_counted[stage.node_index] = true;
      correction_bytes += plan.node_costs[stage.node_index].dealer_bytes;
    }
    bounds[index] = {peak_buffer_bytes + get_flow_memory_bytes(graph, unconsumed_bytes), correction_bytes};
  }
  return bounds;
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
  tiled->scan_memory_bounds = compute_memory_bounds(plan, *tiled->scan_graph);
  tiled->scan_memory_bytes = tiled->scan_memory_bounds.front().working_bytes;
  tiled->weight_mask_memory_bytes = plan.weights_memory_bytes + get_flow_memory_bytes(*tiled->weight_graph);
  return tiled;
}

}  // namespace twinfer::pipeline
