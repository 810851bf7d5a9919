#include "pipeline/tile_graph.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <span>

#include "pipeline/frame.h"
#include "ring/bit_packing.h"

namespace twinfer::pipeline {
namespace {

using protocol::Stage;
using ring::divide_rounding_up;
using NodeList = std::vector<NodeIndex>;

// A scan's first tile runs at most this many flights ahead of its last, which bounds its live buffers.
constexpr uint32_t kMaxFlightSkew = 6;

// Splits units into tiles of nearly equal size.
class Tiling {
 public:
  Tiling(size_t unit_count, size_t max_tile_unit_count)
      : unit_count_(unit_count),
        tile_unit_count_(
            unit_count == 0 ? 1 : divide_rounding_up(unit_count, divide_rounding_up(unit_count, max_tile_unit_count))) {
  }

  uint32_t get_tile_count() const { return divide_rounding_up(unit_count_, tile_unit_count_); }
  ring::Range get_units(size_t tile_index) const {
    return {tile_index * tile_unit_count_, std::min(unit_count_, (tile_index + 1) * tile_unit_count_)};
  }
  ring::Range get_tiles(ring::Range units) const {
    if (units.begin >= units.end) {
      return {};
    }
    TWINFER_CHECK(units.end <= unit_count_);
    return {units.begin / tile_unit_count_, divide_rounding_up(units.end, tile_unit_count_)};
  }

 private:
  size_t unit_count_;
  size_t tile_unit_count_;
};

Tiling create_block_tiling(size_t block_count, size_t message_bytes_per_block, const Options& options) {
  TWINFER_CHECK(message_bytes_per_block <= kMaxFramePayloadBytes);
  return {block_count, std::min(divide_rounding_up(options.tile_element_count, ring::kBlockElementCount),
                                kMaxFramePayloadBytes / std::max<size_t>(message_bytes_per_block, 1))};
}

NodeIndex add_node(TileGraph& graph, TileNode node, std::span<const NodeIndex> predecessors) {
  const auto index = static_cast<NodeIndex>(graph.nodes.size());
  graph.nodes.push_back(std::move(node));
  graph.predecessor_counts.push_back(predecessors.size());
  for (const NodeIndex predecessor : predecessors) {
    graph.nodes[predecessor].successors.push_back(index);
  }
  return index;
}

NodeIndex add_external_event(TileGraph& graph, std::span<const NodeIndex> predecessors = {}) {
  const NodeIndex index = add_node(graph, {}, predecessors);
  ++graph.predecessor_counts[index];
  return index;
}

// The tiles of one gate and flight are added consecutively.
MessageIndex add_message(TileGraph& graph, TileMessage message) {
  const auto index = static_cast<MessageIndex>(graph.messages.size());
  message.end_offset = message.byte_count + (index == 0 ? 0 : graph.messages.back().end_offset);
  graph.messages.push_back(message);
  const std::pair key(message.gate_index, message.flight_index);
  MessageRange& range = graph.messages_by_gate_and_flight.try_emplace(key, MessageRange{index, 0}).first->second;
  TWINFER_CHECK(range.tile_count == message.tile_index);
  ++range.tile_count;
  return index;
}

// Adds the send and receive nodes of the message that `writer` writes, and returns the receive node.
NodeIndex add_exchange(TileGraph& graph, NodeIndex writer, NodeIndex send_predecessor) {
  TileNode send = graph.nodes[writer];
  send.kind = NodeKind::kSend;
  send.incoming_message = kNoMessage;
  send.successors.clear();
  add_node(graph, send, NodeList{send_predecessor});
  return graph.messages[send.outgoing_message].receive_node = add_external_event(graph);
}

// The most bytes that are written and not consumed when the nodes run in order.
size_t get_max_live_bytes(const TileGraph& graph) {
  size_t consumed_bytes = 0;
  size_t max_live_bytes = 0;
  for (const TileNode& node : graph.nodes) {
    if (node.outgoing_message != kNoMessage) {
      max_live_bytes = std::max(max_live_bytes, graph.messages[node.outgoing_message].end_offset - consumed_bytes);
    }
    if (node.incoming_message != kNoMessage) {
      consumed_bytes += graph.messages[node.incoming_message].byte_count;
    }
  }
  return max_live_bytes;
}

// A grant is withheld until it is whole, so the smallest window is the live bytes plus one grant.
CreditRule create_credit_rule(const TileGraph& graph, uint32_t window_percent, size_t min_window_bytes) {
  const size_t total_bytes = graph.messages.empty() ? 0 : graph.messages.back().end_offset;
  const size_t live_bytes = get_max_live_bytes(graph);
  const size_t grant_bytes = std::max({live_bytes / 4, min_window_bytes / 16, size_t{1}});
  const size_t window_bytes =
      std::min(total_bytes, std::max((live_bytes + grant_bytes) * window_percent / 100, min_window_bytes));
  return {window_bytes, grant_bytes,
          static_cast<uint32_t>(divide_rounding_up(total_bytes - window_bytes, grant_bytes))};
}

// A stage that precedes every flight and sends nothing, such as a constant, is due only when its first dependent is.
std::vector<uint32_t> get_due_depths(const protocol::Plan& plan) {
  std::vector<uint32_t> due_depths(plan.stages.size(), plan.cost.flight_count);
  for (size_t index = plan.stages.size(); index-- > 0;) {
    const Stage& stage = plan.stages[index];
    if (stage.flight_depth > 0 || stage.message_bytes_per_unit > 0) {
      due_depths[index] = stage.flight_depth;
    }
    for (const protocol::Dependency& dependency : stage.dependencies) {
      due_depths[dependency.stage] = std::min(due_depths[dependency.stage], due_depths[index]);
    }
  }
  return due_depths;
}

std::vector<uint32_t> get_required_stage_counts(const std::vector<uint32_t>& due_depths) {
  std::vector<uint32_t> later_min_depths(due_depths.size());
  std::inclusive_scan(due_depths.rbegin(), due_depths.rend(), later_min_depths.rbegin(), std::ranges::min);
  std::vector<uint32_t> counts;
  uint32_t count = 0;
  for (const uint32_t depth : later_min_depths) {
    while (due_depths[count] + kMaxFlightSkew <= depth) {
      ++count;
    }
    counts.push_back(count);
  }
  return counts;
}

class ScanGraphBuilder {
 public:
  ScanGraphBuilder(const protocol::Plan& plan, const Options& options) : plan_(plan), options_(options) {}

  TileGraph build_graph() && {
    for (size_t layer = 0; layer < plan_.weight_layers.size(); ++layer) {
      graph_.weight_layer_nodes.push_back(add_external_event(graph_));
    }
    graph_.start_node = add_external_event(graph_, options_.early_send ? NodeList{} : graph_.weight_layer_nodes);
    const std::vector<uint32_t> due_depths = get_due_depths(plan_);
    graph_.required_stage_counts = get_required_stage_counts(due_depths);
    prefix_barriers_.push_back(graph_.start_node);
    for (const uint32_t due_depth : due_depths) {
      add_stage(stages_.size(), due_depth);
    }
    graph_.credit = create_credit_rule(graph_, options_.scan_credit_percent, 0);
    return std::move(graph_);
  }

 private:
  // One node per tile, and an event that follows them all, created on first use.
  struct NodeGroup {
    NodeList nodes;
    std::optional<NodeIndex> barrier;
  };
  struct StageNodes {
    Tiling tiling;
    NodeGroup tasks;
    NodeGroup receives;
  };

  NodeIndex get_barrier(NodeGroup& group) {
    if (!group.barrier) {
      group.barrier = add_node(graph_, {}, group.nodes.empty() ? NodeList{graph_.start_node} : group.nodes);
    }
    return *group.barrier;
  }

  // An event that follows the start and the first `stage_count` stages.
  NodeIndex get_prefix_barrier(uint32_t stage_count) {
    while (prefix_barriers_.size() <= stage_count) {
      const NodeIndex stage_barrier = get_barrier(stages_[prefix_barriers_.size() - 1].tasks);
      prefix_barriers_.push_back(add_node(graph_, {}, NodeList{prefix_barriers_.back(), stage_barrier}));
    }
    return prefix_barriers_[stage_count];
  }

  void append_tiles(NodeGroup& group, ring::Range tiles, NodeList& predecessors) {
    if (!options_.tiling || tiles.get_size() == group.nodes.size()) {
      predecessors.push_back(get_barrier(group));
    } else {
      predecessors.insert(predecessors.end(), group.nodes.begin() + tiles.begin, group.nodes.begin() + tiles.end);
    }
  }

  Tiling create_stage_tiling(const Stage& stage) const {
    const Stage* received = stage.received_stage ? &plan_.stages[*stage.received_stage] : nullptr;
    if (stage.kind == protocol::StageKind::kConvolution) {
      TWINFER_CHECK(received == nullptr && stage.message_bytes_per_unit == 0);
      return {stage.unit_count, 1};
    }
    // A consumer has the tiles of the stage that it receives, so the widest message bounds the tiles of all stages.
    TWINFER_CHECK(received == nullptr || received->unit_count == stage.unit_count);
    return create_block_tiling(stage.unit_count, max_message_bytes_per_unit_, options_);
  }

  NodeList get_predecessors(uint32_t stage_index, uint32_t tile_index, ring::Range units) {
    const Stage& stage = plan_.stages[stage_index];
    NodeList predecessors{get_prefix_barrier(graph_.required_stage_counts[stage_index])};
    bool depends_on_previous_stage = false;
    for (const protocol::Dependency& dependency : stage.dependencies) {
      StageNodes& source = stages_[dependency.stage];
      append_tiles(source.tasks, source.tiling.get_tiles(dependency.get_required_units(units)), predecessors);
      depends_on_previous_stage |= dependency.stage + 1 == stage_index;
    }
    if (stage.received_stage) {
      append_tiles(stages_[*stage.received_stage].receives, {tile_index, tile_index + 1}, predecessors);
    }
    if (stage.weight_layer) {
      predecessors.push_back(graph_.weight_layer_nodes[*stage.weight_layer]);
    }
    // Without early_send, stages start in the plan's order, each after the previous stage's exchange.
    if (!options_.early_send && stage_index > 0 && !(options_.tiling && depends_on_previous_stage)) {
      predecessors.push_back(get_barrier(stages_[stage_index - 1].tasks));
      predecessors.push_back(get_barrier(stages_[stage_index - 1].receives));
    }
    return predecessors;
  }

  void add_stage(uint32_t stage_index, uint32_t due_depth) {
    const Stage& stage = plan_.stages[stage_index];
    StageNodes added{.tiling = create_stage_tiling(stage)};
    for (uint32_t tile_index = 0; tile_index < added.tiling.get_tile_count(); ++tile_index) {
      TileNode task{NodeKind::kRunStage, stage_index, tile_index, added.tiling.get_units(tile_index), due_depth};
      if (stage.message_bytes_per_unit > 0) {
        task.outgoing_message = add_message(graph_, {stage_index, stage.gate_index, stage.flight_index, tile_index,
                                                     task.units.get_size() * stage.message_bytes_per_unit});
      }
      if (stage.received_stage) {
        task.incoming_message = graph_.nodes[stages_[*stage.received_stage].tasks.nodes[tile_index]].outgoing_message;
      }
      added.tasks.nodes.push_back(add_node(graph_, task, get_predecessors(stage_index, tile_index, task.units)));
    }
    if (stage.message_bytes_per_unit > 0) {
      for (const NodeIndex task : added.tasks.nodes) {
        added.receives.nodes.push_back(add_exchange(graph_, task, options_.tiling ? task : get_barrier(added.tasks)));
      }
    }
    stages_.push_back(std::move(added));
    graph_.stage_names.push_back(stage.name);
  }

  const protocol::Plan& plan_;
  const Options& options_;
  const size_t max_message_bytes_per_unit_ =
      std::ranges::max_element(plan_.stages, {}, &Stage::message_bytes_per_unit)->message_bytes_per_unit;
  TileGraph graph_;
  std::vector<StageNodes> stages_;
  NodeList prefix_barriers_;
};

void add_weight_layer(TileGraph& graph, const protocol::WeightLayer& layer, uint32_t layer_index, uint32_t due_depth,
                      const Options& options) {
  const Tiling tiling = create_block_tiling(layer.unit_count, layer.message_bytes_per_unit, options);
  NodeList finish_predecessors{graph.start_node};
  for (uint32_t tile_index = 0; tile_index < tiling.get_tile_count(); ++tile_index) {
    const ring::Range units = tiling.get_units(tile_index);
    const MessageIndex message =
        add_message(graph, {layer_index, layer_index, 0, tile_index, units.get_size() * layer.message_bytes_per_unit});
    const NodeIndex writer =
        add_node(graph, {NodeKind::kWriteWeights, layer_index, tile_index, units, due_depth, message},
                 NodeList{graph.start_node});
    const NodeIndex receive = add_exchange(graph, writer, writer);
    finish_predecessors.push_back(
        add_node(graph, {NodeKind::kReceiveWeights, layer_index, tile_index, units, due_depth, kNoMessage, message},
                 NodeList{graph.start_node, receive}));
  }
  add_node(graph, {NodeKind::kFinishWeights, layer_index, 0, {}, due_depth}, finish_predecessors);
}

}  // namespace

TileGraph create_scan_graph(const protocol::Plan& plan, const Options& options) {
  return ScanGraphBuilder(plan, options).build_graph();
}

TileGraph create_weight_graph(const protocol::Plan& plan, const Options& options) {
  // Without early_send, a scan needs every layer before it starts.
  std::vector<uint32_t> layer_due_depths(plan.weight_layers.size(), options.early_send ? plan.cost.flight_count : 0);
  const std::vector<uint32_t> stage_due_depths = get_due_depths(plan);
  for (size_t index = 0; index < plan.stages.size(); ++index) {
    if (const std::optional<uint32_t> layer = plan.stages[index].weight_layer) {
      layer_due_depths[*layer] = std::min(layer_due_depths[*layer], stage_due_depths[index]);
    }
  }
  TileGraph graph;
  graph.start_node = add_external_event(graph);
  for (uint32_t index = 0; index < plan.weight_layers.size(); ++index) {
    add_weight_layer(graph, plan.weight_layers[index], index, layer_due_depths[index], options);
    graph.stage_names.push_back(plan.program.nodes[plan.weight_layers[index].node_index].name + "/weight_mask");
  }
  graph.credit = create_credit_rule(graph, 100, options.weight_credit_bytes);
  return graph;
}

}  // namespace twinfer::pipeline
