#include "pipeline/tile_graph.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <span>

#include "pipeline/frame.h"
#include "ring/bit_packing.h"

namespace twinfer::pipeline {
namespace {

using protocol::ByRole;
using protocol::Role;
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

Tiling create_block_tiling(size_t block_count, size_t bytes_per_block, size_t max_tile_bytes, const Options& options) {
  TWINFER_CHECK(bytes_per_block <= kMaxFramePayloadBytes);
  return {block_count, std::clamp<size_t>(max_tile_bytes / std::max<size_t>(bytes_per_block, 1), 1,
                                          divide_rounding_up(options.tile_element_count, ring::kBlockElementCount))};
}

Tiling create_weight_tiling(const protocol::WeightLayer& layer, const Options& options) {
  return create_block_tiling(layer.unit_count, layer.message_bytes_per_unit, kMaxFramePayloadBytes, options);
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

// Collects one direction's messages while the tasks that write and consume them are added in order.
class DirectionBuilder {
 public:
  // Numbers the tiles of each gate and flight. Returns kNoMessage if `byte_count` is 0.
  MessageIndex add_message(uint32_t stage_index, uint32_t gate_index, uint32_t flight_index, size_t byte_count) {
    TWINFER_CHECK(byte_count <= kMaxFramePayloadBytes);
    if (byte_count == 0) {
      return kNoMessage;
    }
    std::vector<MessageIndex>& tiles = direction_.tiles_by_gate_and_flight[{gate_index, flight_index}];
    direction_.messages.push_back({stage_index, gate_index, flight_index, static_cast<uint32_t>(tiles.size()),
                                   byte_count, direction_.get_total_bytes() + byte_count});
    live_bytes_ += byte_count;
    max_live_bytes_ = std::max(max_live_bytes_, live_bytes_);
    return tiles.emplace_back(static_cast<MessageIndex>(direction_.messages.size() - 1));
  }

  void consume_message(MessageIndex index) {
    live_bytes_ -= index == kNoMessage ? 0 : direction_.messages[index].byte_count;
  }

  TileMessage& get_message(MessageIndex index) { return direction_.messages[index]; }

  // A grant is withheld until it is whole, so the smallest window is the live bytes plus one grant.
  Direction build_direction(uint32_t window_percent, size_t min_window_bytes) && {
    TWINFER_CHECK(live_bytes_ == 0);
    const size_t total_bytes = direction_.get_total_bytes();
    const size_t grant_bytes = std::max({max_live_bytes_ / 4, min_window_bytes / 16, size_t{1}});
    const size_t window_bytes =
        std::min(total_bytes, std::max((max_live_bytes_ + grant_bytes) * window_percent / 100, min_window_bytes));
    direction_.credit = {window_bytes, grant_bytes,
                         static_cast<uint32_t>(divide_rounding_up(total_bytes - window_bytes, grant_bytes))};
    return std::move(direction_);
  }

 private:
  Direction direction_;
  size_t live_bytes_ = 0;  // Written and not consumed.
  size_t max_live_bytes_ = 0;
};

// The two messages that one task writes: the own role's, and the partner's.
struct Exchange {
  MessageIndex outgoing = kNoMessage;
  MessageIndex incoming = kNoMessage;
};

// The messages of a graph under construction, as one role sees them.
class ExchangeBuilder {
 public:
  ExchangeBuilder(TileGraph& graph, Role role) : graph_(graph), role_(role) {}

  // Sets the task's outgoing message. Precedes consume_exchange() for the same task, which holds both messages at once.
  Exchange add_exchange(TileNode& task, uint32_t gate_index, uint32_t flight_index, ByRole<size_t> byte_counts) {
    task.outgoing_message = outgoing_.add_message(task.stage_index, gate_index, flight_index, byte_counts[role_]);
    return {task.outgoing_message, incoming_.add_message(task.stage_index, gate_index, flight_index,
                                                         byte_counts[protocol::get_other_role(role_)])};
  }

  // Sets the task's incoming message. The same task at the other role consumes the outgoing one.
  void consume_exchange(TileNode& task, const Exchange& exchange) {
    task.incoming_message = exchange.incoming;
    incoming_.consume_message(exchange.incoming);
    outgoing_.consume_message(exchange.outgoing);
  }

  // Adds the nodes that send and receive the messages of `writer`. Returns the receive node, if there is one.
  NodeList add_transfers(const Exchange& exchange, NodeIndex writer, NodeIndex send_predecessor) {
    if (exchange.outgoing != kNoMessage) {
      TileNode send = graph_.nodes[writer];
      send.kind = NodeKind::kSend;
      send.incoming_message = kNoMessage;
      send.successors.clear();
      add_node(graph_, send, NodeList{send_predecessor});
    }
    if (exchange.incoming == kNoMessage) {
      return {};
    }
    return {incoming_.get_message(exchange.incoming).receive_node = add_external_event(graph_)};
  }

  void set_directions(uint32_t window_percent, size_t min_window_bytes) && {
    graph_.outgoing = std::move(outgoing_).build_direction(window_percent, min_window_bytes);
    graph_.incoming = std::move(incoming_).build_direction(window_percent, min_window_bytes);
  }

 private:
  TileGraph& graph_;
  Role role_;
  DirectionBuilder outgoing_;
  DirectionBuilder incoming_;
};

size_t get_max_message_bytes_per_unit(const Stage& stage) { return std::ranges::max(stage.message_bytes_per_unit); }

// A consumer has the tiles of the stage that it receives, so a gate's widest message sizes the tiles of all its rounds.
std::vector<size_t> get_tile_bytes_per_unit(const protocol::Plan& plan) {
  std::vector<size_t> first_rounds;
  std::vector<size_t> byte_counts(plan.stages.size());
  for (const Stage& stage : plan.stages) {
    const size_t first_round = stage.received_stage ? first_rounds[*stage.received_stage] : first_rounds.size();
    first_rounds.push_back(first_round);
    byte_counts[first_round] = std::max(byte_counts[first_round], get_max_message_bytes_per_unit(stage));
  }
  for (size_t index = 0; index < byte_counts.size(); ++index) {
    byte_counts[index] = byte_counts[first_rounds[index]];
  }
  return byte_counts;
}

std::vector<Tiling> create_stage_tilings(const protocol::Plan& plan, const Options& options) {
  const std::vector<size_t> bytes_per_unit = get_tile_bytes_per_unit(plan);
  std::vector<Tiling> tilings;
  for (const Stage& stage : plan.stages) {
    const Stage* received = stage.received_stage ? &plan.stages[*stage.received_stage] : nullptr;
    if (stage.kind == protocol::StageKind::kConvolution) {
      TWINFER_CHECK(received == nullptr && get_max_message_bytes_per_unit(stage) == 0);
      tilings.emplace_back(stage.unit_count, 1);
    } else {
      TWINFER_CHECK(received == nullptr || received->unit_count == stage.unit_count);
      tilings.push_back(
          create_block_tiling(stage.unit_count, bytes_per_unit[tilings.size()], options.tile_message_bytes, options));
    }
  }
  return tilings;
}

std::vector<uint32_t> get_due_depths(const protocol::Plan& plan) {
  std::vector<uint32_t> due_depths(plan.stages.size());
  std::ranges::transform(plan.stages, due_depths.begin(), &Stage::due_depth);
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
  ScanGraphBuilder(const protocol::Plan& plan, const Options& options, Role role)
      : plan_(plan), options_(options), exchanges_(graph_, role) {}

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
    std::move(exchanges_).set_directions(options_.scan_credit_percent, 0);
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
    NodeGroup receives;  // Empty if the partner sends nothing.
    std::vector<Exchange> exchanges;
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

  NodeList get_predecessors(uint32_t stage_index, uint32_t tile_index, ring::Range units) {
    const Stage& stage = plan_.stages[stage_index];
    NodeList predecessors{get_prefix_barrier(graph_.required_stage_counts[stage_index])};
    bool depends_on_previous_stage = false;
    for (const protocol::Dependency& dependency : stage.dependencies) {
      StageNodes& source = stages_[dependency.stage];
      append_tiles(source.tasks, source.tiling.get_tiles(dependency.get_required_units(units)), predecessors);
      depends_on_previous_stage |= dependency.stage + 1 == stage_index;
    }
    if (stage.received_stage && !stages_[*stage.received_stage].receives.nodes.empty()) {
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
    StageNodes added{.tiling = tilings_[stage_index]};
    for (uint32_t tile_index = 0; tile_index < added.tiling.get_tile_count(); ++tile_index) {
      TileNode task{NodeKind::kRunStage, stage_index, tile_index, added.tiling.get_units(tile_index), due_depth};
      ByRole<size_t> byte_counts = stage.message_bytes_per_unit;
      for (size_t& byte_count : byte_counts) {
        byte_count *= task.units.get_size();
      }
      added.exchanges.push_back(exchanges_.add_exchange(task, stage.gate_index, stage.flight_index, byte_counts));
      if (stage.received_stage) {
        exchanges_.consume_exchange(task, stages_[*stage.received_stage].exchanges[tile_index]);
      }
      added.tasks.nodes.push_back(add_node(graph_, task, get_predecessors(stage_index, tile_index, task.units)));
    }
    for (size_t index = 0; index < added.exchanges.size() && get_max_message_bytes_per_unit(stage) > 0; ++index) {
      const NodeIndex task = added.tasks.nodes[index];
      std::ranges::copy(
          exchanges_.add_transfers(added.exchanges[index], task, options_.tiling ? task : get_barrier(added.tasks)),
          std::back_inserter(added.receives.nodes));
    }
    stages_.push_back(std::move(added));
    graph_.stage_names.push_back(stage.name);
  }

  const protocol::Plan& plan_;
  const Options& options_;
  const std::vector<Tiling> tilings_ = create_stage_tilings(plan_, options_);
  TileGraph graph_;
  ExchangeBuilder exchanges_;
  std::vector<StageNodes> stages_;
  NodeList prefix_barriers_;
};

void add_weight_layer(TileGraph& graph, ExchangeBuilder& exchanges, const protocol::WeightLayer& layer,
                      uint32_t layer_index, uint32_t due_depth, const Options& options) {
  const Tiling tiling = create_weight_tiling(layer, options);
  NodeList finish_predecessors{graph.start_node};
  for (uint32_t tile_index = 0; tile_index < tiling.get_tile_count(); ++tile_index) {
    const ring::Range units = tiling.get_units(tile_index);
    const size_t byte_count = units.get_size() * layer.message_bytes_per_unit;
    TileNode write{NodeKind::kWriteWeights, layer_index, tile_index, units, due_depth};
    const Exchange exchange = exchanges.add_exchange(write, layer_index, 0, {byte_count, byte_count});
    const NodeIndex writer = add_node(graph, write, NodeList{graph.start_node});
    NodeList predecessors = exchanges.add_transfers(exchange, writer, writer);
    predecessors.push_back(graph.start_node);
    TileNode receive{NodeKind::kReceiveWeights, layer_index, tile_index, units, due_depth};
    exchanges.consume_exchange(receive, exchange);
    finish_predecessors.push_back(add_node(graph, receive, predecessors));
  }
  add_node(graph, {NodeKind::kFinishWeights, layer_index, 0, {}, due_depth}, finish_predecessors);
}

}  // namespace

TileGraph create_scan_graph(const protocol::Plan& plan, const Options& options, Role role) {
  return ScanGraphBuilder(plan, options, role).build_graph();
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
  ExchangeBuilder exchanges(graph, protocol::kRole0);  // The messages are symmetric.
  graph.start_node = add_external_event(graph);
  for (uint32_t index = 0; index < plan.weight_layers.size(); ++index) {
    add_weight_layer(graph, exchanges, plan.weight_layers[index], index, layer_due_depths[index], options);
    graph.stage_names.push_back(plan.program.nodes[plan.weight_layers[index].node_index].name + "/weight_mask");
  }
  std::move(exchanges).set_directions(100, options.weight_credit_bytes);
  return graph;
}

TileGraph create_job_graph(const JobDescription& description, const Options& options, Role role) {
  struct TaskNodes {
    NodeIndex task;
    Exchange exchange;
    NodeList receives;
  };
  TileGraph graph{.stage_names = description.stage_names};
  ExchangeBuilder exchanges(graph, role);
  graph.start_node = add_external_event(graph);
  for (size_t index = 0; index < description.milestones.size(); ++index) {
    graph.milestone_nodes.push_back(add_external_event(graph));
  }
  std::vector<TaskNodes> added;
  for (const JobTask& task : description.tasks) {
    const auto index = static_cast<JobTaskIndex>(added.size());
    TWINFER_CHECK(task.stage_index < description.stage_names.size());
    TileNode node{NodeKind::kRunJobTask, task.stage_index, index, {}, index};
    const Exchange exchange = exchanges.add_exchange(node, task.stage_index, 0, task.message_bytes);
    NodeList predecessors;
    if (task.received_task) {
      exchanges.consume_exchange(node, added.at(*task.received_task).exchange);
      predecessors = added[*task.received_task].receives;
    }
    predecessors.push_back(graph.start_node);
    if (task.awaited_milestone) {
      predecessors.push_back(graph.milestone_nodes.at(*task.awaited_milestone));
    }
    for (const JobTaskIndex dependency : task.dependencies) {
      predecessors.push_back(added.at(dependency).task);
    }
    const NodeIndex writer = add_node(graph, node, predecessors);
    added.push_back({writer, exchange, exchanges.add_transfers(exchange, writer, writer)});
  }
  std::move(exchanges).set_directions(100, options.weight_credit_bytes);
  return graph;
}

size_t bound_graph_memory(const protocol::Plan& plan, const Options& options, size_t max_byte_count) {
  // A vector has up to twice its size, and a small allocation takes 32 bytes.
  constexpr size_t kEdgeBytes = 2 * sizeof(NodeIndex);
  constexpr size_t kNodeBytes = 2 * (sizeof(TileNode) + sizeof(uint32_t)) + 32 + 4 * kEdgeBytes;
  // Its send and receive nodes, and its entries in two directions.
  constexpr size_t kMessageBytes = 2 * (kNodeBytes + 2 * (sizeof(TileMessage) + sizeof(MessageIndex)));
  // Its barriers, its entries in the directions' maps, and its memory bound.
  constexpr size_t kStageBytes = 3 * kNodeBytes + 512;

  size_t byte_count = 0;
  for (const protocol::WeightLayer& layer : plan.weight_layers) {
    const Tiling tiling = create_weight_tiling(layer, options);
    byte_count += 2 * kStageBytes + tiling.get_tile_count() * (2 * kNodeBytes + kMessageBytes);
  }
  const std::vector<Tiling> tilings = create_stage_tilings(plan, options);
  for (size_t index = 0; index < plan.stages.size(); ++index) {
    const Stage& stage = plan.stages[index];
    // Each role's graph has half of a message that only one role sends.
    const auto sender_count = static_cast<size_t>(2 - std::ranges::count(stage.message_bytes_per_unit, 0));
    byte_count += 2 * (kStageBytes + stage.name.size());
    for (uint32_t tile = 0; tile < tilings[index].get_tile_count() && byte_count <= max_byte_count; ++tile) {
      byte_count += 2 * kNodeBytes + sender_count * kMessageBytes;
      for (const protocol::Dependency& dependency : stage.dependencies) {
        const Tiling& source = tilings[dependency.stage];
        const size_t count = source.get_tiles(dependency.get_required_units(tilings[index].get_units(tile))).get_size();
        byte_count += 2 * kEdgeBytes * (count == source.get_tile_count() ? 1 : count);
      }
    }
  }
  return byte_count;
}

// Credits bound the messages of each direction by its window.
size_t get_flow_memory_bytes(const TileGraph& graph, size_t unconsumed_bytes) {
  constexpr size_t kStateBytesPerNode = 32;
  return std::min(graph.outgoing.credit.window_bytes, unconsumed_bytes) +
         std::min(graph.incoming.credit.window_bytes, unconsumed_bytes) + graph.nodes.size() * kStateBytesPerNode;
}

}  // namespace twinfer::pipeline
