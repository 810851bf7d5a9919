#include "compiler/thresholds.h"

#include <bit>
#include <map>

#include "compiler/graph_rebuild.h"

namespace twinfer::compiler {
namespace {

// Beyond every activation, and far from the overflow of a float.
constexpr float kMaxThresholdMagnitude = 1e30F;

// The per-channel map from a new node's values to those of the node that it replaces.
struct PendingMap {
  ChannelVector factors;
  ChannelVector offsets;
};

// By node: whether its integers have only the bits of an activation.
std::vector<bool> find_short_tensors(const Graph& graph) {
  std::vector<bool> is_short(graph.nodes.size());
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    const GraphNode& node = graph.nodes[index];
    is_short[index] = node.kind == NodeKind::kRelu || node.kind == NodeKind::kRescale ||
                      ((node.kind == NodeKind::kConcatenation || node.kind == NodeKind::kMaxPool) &&
                       std::ranges::all_of(node.inputs, [&](NodeIndex input) { return is_short[input]; }));
  }
  return is_short;
}

// By node: whether convolutions can absorb a PendingMap of it.
std::vector<bool> find_absorbed_tensors(const Graph& graph) {
  std::vector<bool> is_absorbed(graph.nodes.size(), true);
  for (const GraphOutput& output : graph.outputs) {
    is_absorbed[output.node] = false;
  }
  for (NodeIndex index = graph.nodes.size(); index-- > 1;) {
    const GraphNode& node = graph.nodes[index];
    const bool is_mean = node.kind == NodeKind::kAveragePool && node.row_divisors.empty() &&
                         node.column_divisors.empty() && !graph.reads_padding(node);
    const bool absorbs = (node.kind == NodeKind::kConvolution && !graph.reads_padding(node)) ||
                         ((node.kind == NodeKind::kConcatenation || is_mean) && is_absorbed[index]);
    for (const NodeIndex input : node.inputs) {
      is_absorbed[input] = is_absorbed[input] && absorbs;
    }
  }
  return is_absorbed;
}

GraphNode create_threshold_node(const GraphNode& relu, const GraphNode& map) {
  GraphNode node{relu.name, NodeKind::kThreshold, map.inputs, relu.shape};
  node.limits.resize(2, map.weights.cols());
  for (Eigen::Index channel = 0; channel < map.weights.cols(); ++channel) {
    const float factor = map.weights(0, channel);
    const float threshold =
        factor == 0 ? 0 : std::clamp(-map.bias(0, channel) / factor, -kMaxThresholdMagnitude, kMaxThresholdMagnitude);
    node.limits(0, channel) = factor < 0 ? -INFINITY : threshold;
    node.limits(1, channel) = factor < 0 ? threshold : INFINITY;
  }
  return node;
}

void absorb_pending_map(GraphNode& convolution, const PendingMap& map) {
  ChannelVector addends = ChannelVector::Zero(convolution.weights.cols());
  for (Eigen::Index row = 0; row < convolution.weights.rows(); ++row) {
    for (Eigen::Index column = 0; column < convolution.weights.cols(); ++column) {
      const Eigen::Index channel = get_input_channel(convolution, row, column);
      addends[column] += convolution.weights(row, column) * map.offsets[channel];
      convolution.weights(row, column) *= static_cast<float>(map.factors[channel]);
    }
  }
  convolution.bias.rowwise() += addends.matrix().cast<float>();
}

}  // namespace

Graph replace_with_thresholds(Graph graph) {
  const std::vector<bool> is_short = find_short_tensors(graph);
  const std::vector<bool> is_absorbed = find_absorbed_tensors(graph);
  std::vector<bool> is_replaced(graph.nodes.size());
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    const GraphNode& node = graph.nodes[index];
    const GraphNode& map = graph.nodes[node.inputs[0]];
    is_replaced[index] = node.kind == NodeKind::kRelu && !node.is_clipped() && is_absorbed[index] &&
                         graph.is_affine_map(map) && map.bias.rows() == 1 && is_short[map.inputs[0]];
  }
  std::map<NodeIndex, PendingMap> pending_maps;  // By the new index.
  graph = rebuild_graph(std::move(graph), [&](Graph& result, GraphNode node, const NodeOrigin& origin) {
    const auto new_index = static_cast<NodeIndex>(result.nodes.size());
    if (is_replaced[origin.index]) {
      const GraphNode& map = result.nodes[node.inputs[0]];
      pending_maps[new_index] = {map.weights.cast<double>(), map.bias.cwiseMax(0).cast<double>()};
      return result.add_node(create_threshold_node(node, map));
    }
    if (std::ranges::any_of(node.inputs, [&](NodeIndex input) { return pending_maps.contains(input); })) {
      if (node.kind == NodeKind::kConvolution) {
        absorb_pending_map(node, pending_maps.at(node.inputs[0]));
        return result.add_node(std::move(node));
      }
      PendingMap& joined = pending_maps[new_index] = {ChannelVector::Ones(node.shape.channel_count),
                                                      ChannelVector::Zero(node.shape.channel_count)};
      for (Eigen::Index first_channel = 0; const NodeIndex input : node.inputs) {
        const Eigen::Index channel_count = result.nodes[input].shape.channel_count;
        if (const auto part = pending_maps.find(input); part != pending_maps.end()) {
          joined.factors.segment(first_channel, channel_count) = part->second.factors;
          joined.offsets.segment(first_channel, channel_count) = part->second.offsets;
        }
        first_channel += channel_count;
      }
    }
    return result.add_node(std::move(node));
  });
  return remove_unused_nodes(std::move(graph));
}

LoweredThreshold lower_threshold(ProgramBuilder& builder, const GraphNode& node, model::TensorIndex input,
                                 const ChannelVector& scales, const ChannelVector& active_fractions) {
  const model::ChannelBounds& bounds = builder.get_bounds(input);
  uint64_t max_width = 2;
  for (const model::Interval& interval : bounds) {
    max_width =
        std::max<uint64_t>(max_width, std::max<int64_t>(interval.maximum, 0) - std::min<int64_t>(interval.minimum, 0));
  }
  // An activation has both ends of its range, so a threshold at either one would take another bit.
  const auto max_difference = static_cast<int64_t>(std::bit_ceil(max_width)) - 1;
  Eigen::Array<double, model::Threshold::kRowCount, Eigen::Dynamic, Eigen::RowMajor> rows(model::Threshold::kRowCount,
                                                                                          scales.size());
  ChannelVector mean_errors(scales.size());
  for (Eigen::Index channel = 0; channel < scales.size(); ++channel) {
    const int64_t minimum = std::min<int64_t>(bounds[channel].minimum, 0);
    const int64_t maximum = std::max<int64_t>(bounds[channel].maximum, 0);
    const bool is_flipped = std::isfinite(node.limits(1, channel));
    const double exact = node.limits(is_flipped ? 1 : 0, channel) / scales[channel];
    const double threshold =
        std::clamp<double>(std::rint(exact), static_cast<double>(std::max(minimum, maximum - max_difference)),
                           static_cast<double>(std::min(maximum, minimum + max_difference)));
    rows(model::Threshold::kThresholds, channel) = threshold;
    rows(model::Threshold::kFlipBits, channel) = is_flipped ? 1 : 0;
    const auto limit_value = [&](double value, double limit) {
      return is_flipped ? std::min(value, limit) : std::max(value, limit);
    };
    rows(model::Threshold::kOffsets, channel) = threshold - limit_value(0, threshold);
    const auto compute_error = [&](int64_t value) {
      const auto real = static_cast<double>(value);
      return (limit_value(real, threshold) - limit_value(0, threshold)) -
             (limit_value(real, exact) - limit_value(0, exact));
    };
    mean_errors[channel] =
        scales[channel] * std::lerp(compute_error(is_flipped ? maximum : minimum),
                                    compute_error(is_flipped ? minimum : maximum), active_fractions[channel]);
  }
  const model::TensorIndex tensor =
      builder.add_node(node, model::Threshold{}, {input},
                       builder.encode_parameters({}, {rows.data(), static_cast<size_t>(rows.size())}));
  return {tensor, std::move(mean_errors)};
}

}  // namespace twinfer::compiler
