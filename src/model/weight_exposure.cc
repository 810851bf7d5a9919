#include "model/weight_exposure.h"

#include <algorithm>
#include <functional>
#include <map>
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

// A convolution with at most one large weight per output channel only selects and scales channels. Its other weights
// compensate the rounding.
bool is_channel_selection(const CompiledModel& model, TensorIndex index) {
  constexpr int64_t kMaxWeightRatio = 8;
  const Program& program = model.manifest.program;
  const Node& node = program.nodes[index];
  const RingArray& weights = model.parameters[index].weights;
  const auto get_magnitude = [](uint32_t weight) { return std::abs(int64_t{static_cast<int32_t>(weight)}); };
  const int64_t max_magnitude = get_magnitude(std::ranges::max(weights, {}, get_magnitude));
  const auto is_large = [&](uint32_t weight) { return kMaxWeightRatio * get_magnitude(weight) > max_magnitude; };
  return program.nodes[node.inputs[0]].shape.channel_count > 1 &&
         std::cmp_less_equal(std::ranges::count_if(weights, is_large), node.shape.channel_count);
}

bool is_trained_layer(const CompiledModel& model, TensorIndex index) {
  const Program& program = model.manifest.program;
  return is_weight_layer(program, program.nodes[index]) && !is_channel_selection(model, index);
}

// Indexed by node. `is_layer` gets a node's index and its inputs' depth.
std::vector<WeightDepth> compute_weight_depths(const Program& program, const std::set<TensorIndex>& sources,
                                               const std::function<bool(TensorIndex, WeightDepth)>& is_layer) {
  std::vector<WeightDepth> depths;
  for (const Node& node : program.nodes) {
    WeightDepth depth = {depths.empty() ? kUnknownDepth : 0};
    for (const TensorIndex input : node.inputs) {
      depth = std::max(depth, depths[input]);
    }
    if (is_layer(depths.size(), depth)) {
      depth = {depth.layer_count + (depth.is_linear ? 0 : 1), true};
    }
    depth.is_linear &= !is_nonlinear_node(node);
    depths.push_back(sources.contains(depths.size()) ? WeightDepth() : depth);
  }
  return depths;
}

// A window over each channel of the scan may be a first layer with one filter, or a resize or a blur before it.
bool follows_first_layer(const CompiledModel& model, TensorIndex tensor) {
  const Program& program = model.manifest.program;
  return std::ranges::any_of(std::array{false, true}, [&](bool counts_scan_filter) {
    const std::vector<WeightDepth> depths =
        compute_weight_depths(program, {0}, [&](TensorIndex index, WeightDepth depth) {
          const Node& node = program.nodes[index];
          const auto* convolution = std::get_if<Convolution>(&node.operation);
          const bool filters_scan = depth.layer_count == 0 && convolution != nullptr &&
                                    convolution->window.rows.size * convolution->window.columns.size > 1;
          return (counts_scan_filter && filters_scan) || is_trained_layer(model, index);
        });
    return depths[tensor].layer_count == 1 && std::ranges::max(depths).layer_count > 1;
  });
}

// The scan or the non-linear nodes of which `tensor` is a linear function.
std::set<TensorIndex> find_linear_sources(const Program& program, TensorIndex tensor) {
  std::set<TensorIndex> sources = {tensor};
  for (TensorIndex index = tensor; index > 0; --index) {
    if (!is_nonlinear_node(program.nodes[index]) && sources.erase(index) > 0) {
      sources.insert(program.nodes[index].inputs.begin(), program.nodes[index].inputs.end());
    }
  }
  return sources;
}

using LayerPredicate = std::function<bool(TensorIndex)>;

// The output that one layer of weights separates from `features`, if any. The compiler may have given that output its
// own copy of the linear nodes before `features`, so it also counts if it is one such layer further from their sources.
std::optional<size_t> find_next_output(const Program& program, const LayerPredicate& has_weights,
                                       TensorIndex features) {
  const ring::Shape& shape = program.nodes[features].shape;
  const auto is_layer = [&](TensorIndex index, WeightDepth) { return has_weights(index); };
  const std::vector<WeightDepth> depths = compute_weight_depths(program, {features}, is_layer);
  const std::vector<WeightDepth> source_depths =
      compute_weight_depths(program, find_linear_sources(program, features), is_layer);
  const size_t next_count = source_depths[features].layer_count + 1;
  // A copy has an activation with the positions of `features`, and the next layer reads as many channels.
  bool has_activation = false;
  bool has_next_layer = false;
  for (TensorIndex index = 0; index < program.nodes.size(); ++index) {
    const Node& node = program.nodes[index];
    const size_t layer_count = source_depths[index].layer_count;
    has_activation |= is_nonlinear_node(node) && layer_count + 1 == next_count && node.shape.height == shape.height &&
                      node.shape.width == shape.width;
    has_next_layer |= has_activation && is_layer(index, {}) && layer_count == next_count &&
                      program.nodes[node.inputs[0]].shape.channel_count == shape.channel_count;
  }
  for (size_t index = 0; index < program.outputs.size(); ++index) {
    const TensorIndex tensor = program.outputs[index].tensor;
    if (depths[tensor].layer_count == 1 || (has_next_layer && source_depths[tensor].layer_count == next_count)) {
      return index;
    }
  }
  return std::nullopt;
}

// Indexed by node: the last layer of weights, or merge of different tensors, of which it is a function.
std::vector<TensorIndex> find_revealed_tensors(const Program& program, const LayerPredicate& has_weights) {
  std::vector<TensorIndex> tensors;
  for (const Node& node : program.nodes) {
    std::set<TensorIndex> sources;
    for (const TensorIndex input : node.inputs) {
      if (!std::holds_alternative<Constant>(program.nodes[input].operation)) {
        sources.insert(tensors[input]);
      }
    }
    tensors.push_back(sources.size() == 1 && !has_weights(tensors.size()) ? *sources.begin() : tensors.size());
  }
  return tensors;
}

Status check_maps(const CompiledModel& model, const LayerPredicate& has_weights) {
  const Manifest& manifest = model.manifest;
  const Program& program = manifest.program;
  const std::vector<TensorIndex> revealed_tensors = find_revealed_tensors(program, has_weights);
  std::map<TensorIndex, size_t> revealed_counts;  // Of the heat maps' channels so far.
  for (size_t index = 0; index < program.outputs.size(); ++index) {
    const OutputDescription& map = manifest.outputs[index];
    const TensorIndex tensor = program.outputs[index].tensor;
    if (map.map_labels.empty() || map.is_mask) {
      continue;
    }
    if (follows_first_layer(model, tensor)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "a hospital could solve for the first layer's weights from the heat map '{}'. Export the graph "
                        "without that output",
                        map.name);
    }
    // Without most of a layer's input channels, its linear system has no solution.
    const TensorIndex features = revealed_tensors[tensor];
    const size_t channel_count = revealed_counts[features] += map.map_labels.size();
    if (channel_count <= std::max<size_t>(manifest.labels.size(), 1) ||
        2 * channel_count < program.nodes[features].shape.channel_count) {
      continue;
    }
    if (const std::optional<size_t> other_index = find_next_output(program, has_weights, features)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "a hospital could solve for the weights between the {} channels of the heat map '{}' and the "
                        "output '{}'. Export the graph without that map",
                        map.map_labels.size(), map.name, manifest.outputs[*other_index].name);
    }
  }
  return {};
}

}  // namespace

// A trained layer with one dominant weight resembles a selection, so the maps must pass with both interpretations.
Status check_weight_exposure(const CompiledModel& model) {
  const Program& program = model.manifest.program;
  TWINFER_RETURN_IF_ERROR(check_maps(model, [&](TensorIndex index) { return is_trained_layer(model, index); }));
  return check_maps(model, [&](TensorIndex index) { return is_weight_layer(program, program.nodes[index]); });
}

}  // namespace twinfer::model
