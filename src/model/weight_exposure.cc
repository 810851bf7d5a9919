#include "model/weight_exposure.h"

#include <algorithm>
#include <set>

namespace twinfer::model {
namespace {

// The depth of a tensor that depends on the scan other than through the source.
constexpr size_t kUnknownDepth = kMaxNodeCount;

struct WeightDepth {
  size_t layer_count = 0;  // On the longest path. Consecutive linear nodes are one layer.
  bool is_linear = false;  // A further linear node belongs to the last layer.

  auto operator<=>(const WeightDepth& other) const {
    return std::pair(layer_count, !is_linear) <=> std::pair(other.layer_count, !other.is_linear);
  }
  bool operator==(const WeightDepth&) const = default;
};

// A convolution of each channel by itself, such as a scaling or a resize, hides nothing of the layer before it.
bool is_weight_layer(const Program& program, const Node& node) {
  const auto* convolution = std::get_if<Convolution>(&node.operation);
  return convolution != nullptr && (convolution->group_count != program.nodes[node.inputs[0]].shape.channel_count ||
                                    convolution->group_count != node.shape.channel_count);
}

bool is_nonlinear_node(const Node& node) {
  if (const auto* requantize = std::get_if<Requantize>(&node.operation)) {
    return requantize->minimum == 0;
  }
  return std::holds_alternative<Spline>(node.operation) || std::holds_alternative<Threshold>(node.operation) ||
         std::holds_alternative<MaxPool>(node.operation) || std::holds_alternative<Product>(node.operation);
}

// Indexed by node.
std::vector<WeightDepth> compute_weight_depths(const Program& program, TensorIndex source) {
  std::vector<WeightDepth> depths;
  for (const Node& node : program.nodes) {
    WeightDepth depth = {depths.empty() ? kUnknownDepth : 0};
    for (const TensorIndex input : node.inputs) {
      depth = std::max(depth, depths[input]);
    }
    // A first layer with one filter is a convolution of each channel by itself too.
    const auto* convolution = std::get_if<Convolution>(&node.operation);
    const bool filters_scan = source == 0 && depth.layer_count == 0 && convolution != nullptr &&
                              convolution->window.rows.size * convolution->window.columns.size > 1;
    if (filters_scan || is_weight_layer(program, node)) {
      depth = {depth.layer_count + (depth.is_linear ? 0 : 1), true};
    }
    depth.is_linear &= !is_nonlinear_node(node);
    depths.push_back(depths.size() == source ? WeightDepth() : depth);
  }
  return depths;
}

// Indexed by node: the last layer of weights, or merge of different tensors, of which it is a function.
std::vector<TensorIndex> find_revealed_tensors(const Program& program) {
  std::vector<TensorIndex> tensors;
  for (const Node& node : program.nodes) {
    std::set<TensorIndex> sources;
    for (const TensorIndex input : node.inputs) {
      if (!std::holds_alternative<Constant>(program.nodes[input].operation)) {
        sources.insert(tensors[input]);
      }
    }
    tensors.push_back(sources.size() == 1 && !is_weight_layer(program, node) ? *sources.begin() : tensors.size());
  }
  return tensors;
}

}  // namespace

Status check_weight_exposure(const Manifest& manifest) {
  const Program& program = manifest.program;
  const std::vector<WeightDepth> scan_depths = compute_weight_depths(program, 0);
  const std::vector<TensorIndex> revealed_tensors = find_revealed_tensors(program);
  for (size_t index = 0; index < program.outputs.size(); ++index) {
    const OutputDescription& map = manifest.outputs[index];
    const TensorIndex tensor = program.outputs[index].tensor;
    if (map.map_labels.empty() || map.is_mask) {
      continue;
    }
    if (scan_depths[tensor].layer_count == 1 && std::ranges::max(scan_depths).layer_count > 1) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "a hospital could solve for the first layer's weights from the heat map '{}'. Export the graph "
                        "without that output",
                        map.name);
    }
    if (map.map_labels.size() <= std::max<size_t>(manifest.labels.size(), 1)) {
      continue;
    }
    const std::vector<WeightDepth> depths = compute_weight_depths(program, revealed_tensors[tensor]);
    for (size_t other_index = 0; other_index < program.outputs.size(); ++other_index) {
      if (depths[program.outputs[other_index].tensor].layer_count == 1) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "a hospital could solve for the weights between the {} channels of the heat map '{}' and the "
                          "output '{}'. Export the graph without that map",
                          map.map_labels.size(), map.name, manifest.outputs[other_index].name);
      }
    }
  }
  return {};
}

}  // namespace twinfer::model
