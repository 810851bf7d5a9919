#include "compiler/stem_classes.h"

#include <map>
#include <numeric>

#include "compiler/float_bounds.h"
#include "compiler/float_evaluator.h"
#include "compiler/graph_rebuild.h"
#include "compiler/headroom.h"
#include "compiler/score_sampling.h"

namespace twinfer::compiler {
namespace {

using ChannelOrder = std::vector<Eigen::Index>;

constexpr uint32_t kStemClassCount = 4;
// Each class is an opening of its own, which costs about as many bytes as one bit of a class of this size.
constexpr size_t kMinStemClassElementCount = 1 << 15;
constexpr size_t kMaxStemGradientScanCount = 96;

// For each stem, the width of the interval that holds 0 and each channel's inputs.
std::map<NodeIndex, ChannelVector> bound_stem_widths(const Graph& graph, std::span<const NodeIndex> stems,
                                                     double white_level) {
  FloatBounds bounds(graph, 0, white_level);
  std::vector<bool> is_needed(graph.nodes.size());
  for (NodeIndex index = graph.nodes.size(); index-- > 1;) {
    for (const NodeIndex input : graph.nodes[index].inputs) {
      is_needed[input] = is_needed[input] || is_needed[index] || std::ranges::count(stems, index) > 0;
    }
  }
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    if (is_needed[index]) {
      bounds.update_node(index, {});  // No activation precedes a stem.
    }
  }
  std::map<NodeIndex, ChannelVector> widths;
  for (const NodeIndex stem : stems) {
    const auto& [minima, maxima] = bounds.get_intervals(graph.nodes[stem].inputs[0]);
    widths[stem] = maxima.max(0) - minima.min(0);
  }
  return widths;
}

bool can_split_stem(const Graph& graph, NodeIndex stem) {
  const GraphNode& convolution = graph.nodes[graph.nodes[stem].inputs[0]];
  const auto reads_pool = [&](NodeIndex input) {
    return graph.nodes[input].kind == NodeKind::kMaxPool && graph.nodes[input].inputs[0] == stem;
  };
  const auto can_read_classes = [&](const GraphNode& node) {
    return std::ranges::none_of(node.inputs, reads_pool) ||
           (node.kind == NodeKind::kConvolution && (node.group_count == 1 || graph.is_affine_map(node)));
  };
  return convolution.kind == NodeKind::kConvolution && convolution.group_count == 1 &&
         convolution.shape.channel_count % kStemClassCount == 0 &&
         convolution.shape.get_element_count() >= kStemClassCount * kMinStemClassElementCount &&
         std::ranges::all_of(graph.nodes, can_read_classes);
}

// By the score variance from rounding each channel to a fixed number of bits.
std::map<NodeIndex, ChannelOrder> sort_stem_channels(const Graph& graph, std::span<const NodeIndex> stems,
                                                     std::span<const model::OutputDescription> outputs,
                                                     const CalibrationInputs& inputs) {
  std::vector<std::map<NodeIndex, ChannelVector>> gains(std::min(inputs.count, kMaxStemGradientScanCount));
  run_evaluations(graph, 2, gains.size(), [&](size_t scan) {
    const std::vector<Matrix> tensors = evaluate_graph(graph, inputs.create_input(scan));
    std::mt19937 generator(scan);
    const ScoreSample score = draw_score(graph, outputs, collect_logits(graph, tensors), scan, generator);
    propagate_gradients(graph, tensors, score.direction, {}, [&](NodeIndex index, const Matrix& gradient) {
      if (std::ranges::count(stems, index) > 0) {
        gains[scan][index] = score.get_importance() * gradient.cast<double>().colwise().squaredNorm().array();
      }
    });
  });
  std::map<NodeIndex, ChannelOrder> orders;
  for (const auto& [stem, widths] : bound_stem_widths(graph, stems, inputs.white_level)) {
    ChannelVector variances = ChannelVector::Zero(widths.size());
    for (const auto& scan_gains : gains) {
      variances += scan_gains.at(stem) * widths.square();
    }
    variances = variances.isFinite().select(variances, 0);  // The calibration then refuses the graph.
    ChannelOrder& order = orders[stem] = ChannelOrder(widths.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, [&](Eigen::Index channel) { return variances[channel]; });
  }
  return orders;
}

// `pool` is not yet in `graph`, and its stem and convolution become unused.
NodeIndex add_stem_classes(Graph& graph, const GraphNode& pool, const ChannelOrder& order) {
  const GraphNode stem = graph.nodes[pool.inputs[0]];
  const GraphNode convolution = graph.nodes[stem.inputs[0]];
  const auto channel_count = static_cast<uint32_t>(order.size() / kStemClassCount);
  std::vector<NodeIndex> parts;
  for (uint32_t class_index = 0; class_index < kStemClassCount; ++class_index) {
    const auto first = order.begin() + ptrdiff_t{class_index} * channel_count;
    const ChannelOrder channels(first, first + channel_count);
    NodeIndex input = convolution.inputs[0];
    for (GraphNode node : {convolution, stem, pool}) {
      node.name += "/class" + std::to_string(class_index);
      node.inputs = {input};
      node.shape.channel_count = channel_count;
      if (node.kind == NodeKind::kConvolution) {
        node.weights = convolution.weights(Eigen::all, channels);
        node.bias = convolution.bias(Eigen::all, channels);
      }
      input = graph.add_node(std::move(node));
    }
    parts.push_back(input);
  }
  return graph.add_concatenation(pool.name, std::move(parts));
}

// Input channel `index` of `convolution` becomes its former channel order[index].
void permute_input_channels(GraphNode& convolution, const ChannelOrder& order) {
  if (std::exchange(convolution.group_count, 1) > 1) {
    convolution.weights = Matrix(convolution.weights.row(0).asDiagonal());
  }
  for (Eigen::Index first_row = 0; first_row < convolution.weights.rows(); first_row += std::ssize(order)) {
    auto tap = convolution.weights.middleRows(first_row, std::ssize(order));
    tap = Matrix(tap(order, Eigen::all));
  }
}

}  // namespace

Graph split_stems(Graph graph, std::span<const model::OutputDescription> outputs, const CalibrationInputs& inputs) {
  std::vector<NodeIndex> stems = find_pooled_stems(graph);
  std::erase_if(stems, [&](NodeIndex stem) { return !can_split_stem(graph, stem); });
  if (stems.empty()) {
    return graph;
  }
  const std::map<NodeIndex, ChannelOrder> orders = sort_stem_channels(graph, stems, outputs, inputs);
  std::map<NodeIndex, const ChannelOrder*> new_orders;  // By the new index of a stem or of its concatenation.
  graph = rebuild_graph(std::move(graph), [&](Graph& result, GraphNode node, const NodeOrigin& origin) {
    const auto input_order = new_orders.find(node.inputs[0]);
    if (input_order != new_orders.end() && node.kind == NodeKind::kMaxPool) {
      return new_orders.emplace(add_stem_classes(result, node, *input_order->second), input_order->second).first->first;
    }
    if (input_order != new_orders.end()) {
      permute_input_channels(node, *input_order->second);
    }
    const NodeIndex index = result.add_node(std::move(node));
    if (orders.contains(origin.index)) {
      new_orders[index] = &orders.at(origin.index);
    }
    return index;
  });
  return remove_unused_nodes(std::move(graph));
}

void fill_stem_ranges(const Graph& graph, Ranges& ranges) {
  const std::vector<std::vector<NodeIndex>> groups = find_scale_groups(graph);
  std::vector<NodeIndex> stems = find_pooled_stems(graph);
  std::erase_if(stems, [&](NodeIndex stem) { return !graph.nodes[stem].has_narrow_input || groups[stem].size() > 1; });
  for (const auto& [stem, widths] : bound_stem_widths(graph, stems, ranges[0][0])) {
    // The headroom's fit needs a margin too. A constant channel keeps its range.
    const ChannelVector filled = kBoundMargin * kBoundMargin * widths * std::exp2(1 - kMinGateHeadroomBits);
    ranges[stem] = (filled > 0).select(filled, ranges[stem]);
  }
  propagate_ranges(graph, ranges);
}

}  // namespace twinfer::compiler
