#include "compiler/folding.h"

#include <algorithm>
#include <bit>

#include "compiler/graph_rebuild.h"
#include "compiler/operations/convolution.h"

namespace twinfer::compiler {
namespace {

constexpr int kGateFlightCount = 3;
// A Requantize, and the opening of its result for a convolution.
constexpr int kRescaleFlightCount = kGateFlightCount + 1;
// A convolution that absorbs a selection of channels gets zero weights for the others, up to this multiple of its own.
constexpr int kMaxWeightGrowth = 4;

// convolution = convolution * factors + offsets.
void apply_to_output(GraphNode& convolution, const Matrix& factors, const Matrix& offsets) {
  convolution.weights.array().rowwise() *= factors.row(0).array();
  convolution.bias.array().rowwise() *= factors.row(0).array();
  const Eigen::Index row_count = std::max(convolution.bias.rows(), offsets.rows());
  convolution.bias = (convolution.bias.replicate(row_count / convolution.bias.rows(), 1) +
                      offsets.replicate(row_count / offsets.rows(), 1))
                         .eval();
}

// Moves the offsets of the pointwise `map` into the bias of `convolution`, which reads it. Zero padding does not get
// the offsets, so their effect differs at the borders: the bias becomes per position.
void absorb_offsets(const Graph& graph, const GraphNode& map, GraphNode& convolution) {
  if (!map.bias.isZero(0)) {
    const bool is_uniform = map.bias.rows() == 1 && convolution.bias.rows() == 1 && !graph.reads_padding(convolution);
    const Matrix bias =
        evaluate_convolution(convolution, map.shape, map.bias.replicate(map.get_position_count() / map.bias.rows(), 1));
    convolution.bias = bias.topRows(is_uniform ? 1 : bias.rows());
  }
}

void absorb_affine_map(const Graph& graph, GraphNode& convolution) {
  const GraphNode& map = graph.nodes[convolution.inputs[0]];
  if (!graph.is_affine_map(map)) {
    return;
  }
  absorb_offsets(graph, map, convolution);
  const Eigen::Index group_size = convolution.weights.cols() / convolution.group_count;
  for (Eigen::Index row = 0; row < convolution.weights.rows(); ++row) {
    for (Eigen::Index column = 0; column < convolution.weights.cols(); column += group_size) {
      convolution.weights.row(row).segment(column, group_size) *=
          map.weights(0, get_input_channel(convolution, row, column));
    }
  }
  convolution.inputs = map.inputs;
}

// False once the map has absorbed padding.
bool is_channel_map(const Graph& graph, const GraphNode& node) {
  return node.is_channel_map && node.window == ring::Window{} && !graph.reads_padding(node);
}

void absorb_channel_map(const Graph& graph, GraphNode& convolution) {
  const GraphNode& map = graph.nodes[convolution.inputs[0]];
  if (!is_channel_map(graph, map) || convolution.group_count != 1 ||
      map.weights.rows() > kMaxWeightGrowth * map.weights.cols()) {
    return;
  }
  absorb_offsets(graph, map, convolution);
  Matrix weights(convolution.get_tap_count() * map.weights.rows(), convolution.weights.cols());
  for (Eigen::Index tap = 0; tap < convolution.get_tap_count(); ++tap) {
    weights.middleRows(tap * map.weights.rows(), map.weights.rows()) =
        map.weights * convolution.weights.middleRows(tap * map.weights.cols(), map.weights.cols());
  }
  convolution.weights = std::move(weights);
  convolution.inputs = map.inputs;
}

// A copy of `convolution` that computes only the channels that `map` takes from it.
GraphNode apply_channel_map(GraphNode convolution, const GraphNode& map) {
  convolution.shape = map.shape;
  convolution.weights = convolution.weights * map.weights;
  convolution.bias = convolution.bias * map.weights;
  apply_to_output(convolution, Matrix::Ones(1, map.weights.cols()), map.bias);
  return convolution;
}

bool is_pointwise(const GraphNode& node) {
  return node.get_tap_count() == 1 && node.window.rows.stride == 1 && node.window.columns.stride == 1;
}

// A pointwise pool that has changed places with a crop omits the input's last rows or columns, and is no mere padding.
bool is_padding(const Graph& graph, const GraphNode& node) {
  return node.kind == NodeKind::kAveragePool && is_pointwise(node) &&
         node.shape.height >= graph.get_input_shape(node).height + node.window.rows.pad_begin &&
         node.shape.width >= graph.get_input_shape(node).width + node.window.columns.pad_begin;
}

void absorb_padding(const Graph& graph, GraphNode& node) {
  const GraphNode& padding = graph.nodes[node.inputs[0]];
  if (is_padding(graph, padding) && !graph.is_affine_map(node)) {
    node.window.rows.pad_begin += padding.window.rows.pad_begin;
    node.window.columns.pad_begin += padding.window.columns.pad_begin;
    node.inputs = padding.inputs;
  }
}

bool is_roll(const Graph& graph, const GraphNode& node) {
  const auto keeps_order = [](const AxisMap& map) { return map.divisor == 1 && map.step == 1 && !map.reads_zero(); };
  return node.kind == NodeKind::kResampling && node.shape == graph.get_input_shape(node) && keeps_order(node.row_map) &&
         keeps_order(node.column_map);
}

// Turns second(first(x)) into first(second(x)). One of the two is a pool or a resampling.
NodeIndex swap_with_input(Graph& graph, GraphNode second) {
  // A copy, since later passes visit unused nodes too.
  GraphNode first = graph.nodes[second.inputs[0]];
  const ring::Shape output_shape = second.shape;
  second.inputs = first.inputs;
  if (second.kind != NodeKind::kRelu) {
    second.shape.channel_count = graph.get_input_shape(first).channel_count;
  } else {
    second.shape = graph.get_input_shape(first);
  }
  first.inputs = {graph.add_node(std::move(second))};
  first.shape = output_shape;
  return graph.add_node(std::move(first));
}

NodeIndex fold_node(Graph& graph, GraphNode node, const NodeOrigin& origin) {
  GraphNode& producer = graph.nodes[node.inputs[0]];
  const bool owns_convolution = origin.is_only_consumer && producer.kind == NodeKind::kConvolution;
  if (owns_convolution && graph.is_affine_map(node)) {
    apply_to_output(producer, node.weights, node.bias);
    return node.inputs[0];
  }
  if (is_channel_map(graph, node) && producer.kind == NodeKind::kConvolution && producer.group_count == 1 &&
      node.weights.cols() <= kMaxWeightGrowth * node.weights.rows()) {
    return graph.add_node(apply_channel_map(producer, node));
  }
  if (owns_convolution && node.kind == NodeKind::kAveragePool && !graph.reads_padding(node) && is_pointwise(producer) &&
      !graph.reads_padding(producer) && producer.bias.rows() == 1) {
    return swap_with_input(graph, std::move(node));
  }
  if (origin.is_only_consumer && node.kind == NodeKind::kRelu && producer.kind == NodeKind::kMaxPool &&
      graph.nodes[producer.inputs[0]].is_linear()) {
    return swap_with_input(graph, std::move(node));
  }
  // A later convolution can then absorb the map.
  if (node.kind == NodeKind::kResampling && graph.is_affine_map(producer) && producer.bias.rows() == 1 &&
      (producer.bias.isZero(0) || !(node.row_map.reads_zero() || node.column_map.reads_zero()))) {
    return swap_with_input(graph, std::move(node));
  }
  // The convolution then stays in the sum that reads it, and needs no rescale of its own.
  if (owns_convolution && is_roll(graph, node) && producer.window == ring::Window{} &&
      producer.get_position_count() == graph.nodes[producer.inputs[0]].get_position_count() &&
      !graph.reads_padding(producer) && producer.bias.rows() == 1) {
    return swap_with_input(graph, std::move(node));
  }
  if (node.kind == NodeKind::kConvolution) {
    absorb_padding(graph, node);
    absorb_affine_map(graph, node);
    absorb_channel_map(graph, node);
  }
  if (node.kind == NodeKind::kConvolution || node.kind == NodeKind::kAveragePool) {
    absorb_padding(graph, node);
  }
  return graph.add_node(std::move(node));
}

class Distributor {
 public:
  // Copies may at most double the model's weights.
  explicit Distributor(const Graph& graph) {
    for (const GraphNode& node : graph.nodes) {
      copy_budget_ += node.weights.size() + node.bias.size();
    }
  }

  NodeIndex emit_node(Graph& graph, GraphNode node) {
    update_depths(graph);
    const NodeIndex input = node.inputs[0];
    const NodeKind input_kind = graph.nodes[input].kind;
    if (node.kind == NodeKind::kConcatenation) {
      return graph.add_concatenation(node.name, flatten_parts(graph, node.inputs));
    }
    if (node.kind == NodeKind::kRelu && input_kind == NodeKind::kConcatenation) {
      return apply_to_parts(graph, node);
    }
    if (!graph.is_affine_map(node)) {
      return graph.add_node(std::move(node));
    }
    if (input_kind == NodeKind::kConcatenation) {
      return split_affine_map(graph, node);
    }
    if (input_kind == NodeKind::kAdd && is_distributable(graph, input)) {
      const std::vector<NodeIndex> terms = graph.nodes[input].inputs;
      const NodeIndex left = map_node(graph, node.name, terms[0], node.weights, node.bias);
      return graph.add_sum(node.name, left,
                           map_node(graph, node.name, terms[1], node.weights, Matrix::Zero(1, node.weights.cols())));
    }
    return map_node(graph, node.name, input, node.weights, node.bias);
  }

 private:
  // An estimate of the flights before each node's result.
  void update_depths(const Graph& graph) {
    while (depths_.size() < graph.nodes.size()) {
      const GraphNode& node = graph.nodes[depths_.size()];
      int depth = 0;
      for (const NodeIndex input : node.inputs) {
        const bool is_rescaled =
            graph.nodes[input].is_linear() && (node.kind == NodeKind::kConvolution || node.is_pool());
        depth = std::max(depth, depths_[input] + (is_rescaled ? kGateFlightCount : 0));
      }
      if (node.kind == NodeKind::kMaxPool) {
        depth += kGateFlightCount * static_cast<int>(std::bit_width(node.get_tap_count() - 1));
      }
      depths_.push_back(depth + (node.is_activation() ? kGateFlightCount : node.kind == NodeKind::kConvolution));
    }
  }

  bool is_late(NodeIndex part, NodeIndex whole) const { return depths_[part] + kRescaleFlightCount > depths_[whole]; }

  bool can_copy(const GraphNode& node) const {
    return node.kind == NodeKind::kConvolution && node.weights.size() + node.bias.size() <= copy_budget_;
  }

  bool is_distributable(const Graph& graph, NodeIndex sum) const {
    return std::ranges::all_of(graph.nodes[sum].inputs, [&](NodeIndex term) {
      return !graph.nodes[term].is_linear() || can_copy(graph.nodes[term]) || !is_late(term, sum);
    });
  }

  static std::vector<NodeIndex> flatten_parts(const Graph& graph, const std::vector<NodeIndex>& inputs) {
    std::vector<NodeIndex> parts;
    for (const NodeIndex input : inputs) {
      const GraphNode& node = graph.nodes[input];
      if (node.kind == NodeKind::kConcatenation &&
          parts.size() + node.inputs.size() + inputs.size() <= model::kMaxNodeInputCount) {
        parts.insert(parts.end(), node.inputs.begin(), node.inputs.end());
      } else {
        parts.push_back(input);
      }
    }
    return parts;
  }

  static NodeIndex apply_to_parts(Graph& graph, GraphNode relu) {
    std::vector<NodeIndex> parts = graph.nodes[relu.inputs[0]].inputs;
    for (NodeIndex& part : parts) {
      relu.inputs = {part};
      relu.shape = graph.nodes[part].shape;
      part = graph.add_node(relu);
    }
    return graph.add_concatenation(relu.name, std::move(parts));
  }

  NodeIndex map_node(Graph& graph, const std::string& name, NodeIndex input, const Matrix& factors,
                     const Matrix& offsets) {
    if (!can_copy(graph.nodes[input])) {
      return graph.add_affine_map(name, input, factors, offsets);
    }
    GraphNode copy = graph.nodes[input];
    copy_budget_ -= copy.weights.size() + copy.bias.size();
    copy.name += "/copy";
    apply_to_output(copy, factors, offsets);
    return graph.add_node(std::move(copy));
  }

  // Each late convolution is mapped by itself, and each run of other parts together.
  NodeIndex split_affine_map(Graph& graph, const GraphNode& map) {
    const std::vector<NodeIndex> parts = graph.nodes[map.inputs[0]].inputs;
    const auto is_copied = [&](NodeIndex part) { return is_late(part, map.inputs[0]) && can_copy(graph.nodes[part]); };
    std::vector<NodeIndex> results;
    Eigen::Index first_channel = 0;
    for (auto begin = parts.begin(); begin != parts.end();) {
      const bool is_copy = is_copied(*begin);
      const auto end = is_copy ? begin + 1 : std::find_if(begin, parts.end(), is_copied);
      const NodeIndex input = graph.add_concatenation(map.name + "/input", {begin, end});
      const Eigen::Index channel_count = graph.nodes[input].shape.channel_count;
      const Matrix factors = map.weights.middleCols(first_channel, channel_count);
      const Matrix offsets = map.bias.middleCols(first_channel, channel_count);
      results.push_back(is_copy ? map_node(graph, map.name, input, factors, offsets)
                                : graph.add_affine_map(map.name, input, factors, offsets));
      first_channel += channel_count;
      begin = end;
    }
    return graph.add_concatenation(map.name, std::move(results));
  }

  Eigen::Index copy_budget_ = 0;
  std::vector<int> depths_;
};

}  // namespace

Graph fold_adjacent_nodes(Graph graph) { return rebuild_graph(std::move(graph), fold_node); }

Graph distribute_affine_maps(Graph graph) {
  Distributor distributor(graph);
  return rebuild_graph(std::move(graph), [&](Graph& result, GraphNode node, const NodeOrigin&) {
    return distributor.emit_node(result, std::move(node));
  });
}

}  // namespace twinfer::compiler
