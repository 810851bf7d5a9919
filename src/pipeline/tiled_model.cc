#include "pipeline/engine.h"
#include "pipeline/tile_graph.h"

namespace twinfer::pipeline {
namespace {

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
  protocol::ByRole<size_t> bundle_bytes{};
  for (size_t index = bounds.size(); index-- > 0;) {
    const protocol::Stage& stage = plan.stages[index];
    peak_buffer_bytes = std::max(peak_buffer_bytes, get_live_buffer_bytes(plan, graph, index));
    if (stage.received_stage) {
      unconsumed_bytes +=
          stage.unit_count * std::ranges::max(plan.stages[*stage.received_stage].message_bytes_per_unit);
    }
    // A node's chunks are freed by its last stage at the latest.
    if (!is_node_counted[stage.node_index]) {
      is_node_counted[stage.node_index] = true;
      for (const protocol::Role role : protocol::kRoles) {
        bundle_bytes[role] += plan.node_costs[stage.node_index].bundle_bytes[role];
      }
    }
    bounds[index] = {peak_buffer_bytes + get_flow_memory_bytes(graph, unconsumed_bytes), bundle_bytes};
  }
  return bounds;
}

}  // namespace

std::shared_ptr<const TiledModel> create_tiled_model(std::shared_ptr<const protocol::PartyModel> model,
                                                     const Options& options) {
  const protocol::Plan& plan = model->get_plan();
  return create_tiled_model(plan, std::move(model), options);
}

std::shared_ptr<const TiledModel> create_tiled_model(const protocol::Plan& plan,
                                                     std::shared_ptr<const protocol::PartyModel> model,
                                                     const Options& options) {
  TWINFER_CHECK(validate_options(options).is_ok());
  auto tiled = std::make_shared<TiledModel>();
  tiled->model = std::move(model);
  tiled->options = options;
  for (const protocol::Role role : protocol::kRoles) {
    tiled->scan_graphs[role] = std::make_shared<TileGraph>(create_scan_graph(plan, options, role));
  }
  tiled->weight_graph = std::make_shared<TileGraph>(create_weight_graph(plan, options));
  // The bounds add both directions, so they hold at either role.
  tiled->scan_memory_bounds = compute_memory_bounds(plan, *tiled->scan_graphs[protocol::kRole0]);
  tiled->scan_memory_bytes = tiled->scan_memory_bounds.front().working_bytes;
  tiled->weight_mask_memory_bytes = plan.weights_memory_bytes + get_flow_memory_bytes(*tiled->weight_graph);
  return tiled;
}

size_t get_job_memory_bytes(const JobDescription& description, const Options& options) {
  const TileGraph graph = create_job_graph(description, options, protocol::kRole0);
  return get_flow_memory_bytes(graph) + graph.nodes.size() * (sizeof(TileNode) + sizeof(TileMessage));
}

}  // namespace twinfer::pipeline
