#include "compiler/graph.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "model/window.h"

namespace twinfer::compiler {
namespace {

NodeIndex add_uniform_rescale(Graph& graph, const std::string& name, NodeIndex input) {
  return graph.add_node({.name = name + "/rescale",
                         .kind = NodeKind::kRescale,
                         .inputs = {input},
                         .shape = graph.nodes[input].shape,
                         .has_uniform_range = true});
}

NodeIndex divide_by_deviation(Graph& graph, const std::string& name, NodeIndex input, bool subtracts_mean,
                              double epsilon) {
  const ring::Shape shape = graph.nodes[input].shape;
  if (subtracts_mean) {
    input = graph.add_node({name + "/center", NodeKind::kCentering, {input}, shape});
  }
  return graph.add_product(name, input,
                           graph.add_node({.name = name + "/inverse_deviation",
                                           .kind = NodeKind::kInverseDeviation,
                                           .inputs = {input},
                                           .shape = {shape.height, shape.width, 1},
                                           .epsilon = epsilon}));
}

}  // namespace

NodeIndex Graph::add_affine_map(std::string name, NodeIndex input, Matrix factors, Matrix offsets) {
  return add_node({.name = std::move(name),
                   .kind = NodeKind::kConvolution,
                   .inputs = {input},
                   .shape = nodes[input].shape,
                   .group_count = nodes[input].shape.channel_count,
                   .weights = std::move(factors),
                   .bias = std::move(offsets)});
}

NodeIndex Graph::add_affine_map(std::string name, NodeIndex input, float factor, float offset) {
  const uint32_t channel_count = nodes[input].shape.channel_count;
  return add_affine_map(std::move(name), input, Matrix::Constant(1, channel_count, factor),
                        Matrix::Constant(1, channel_count, offset));
}

NodeIndex Graph::add_channel_map(std::string name, NodeIndex input, Matrix weights) {
  const auto channel_count = static_cast<uint32_t>(weights.cols());
  return add_node({.name = std::move(name),
                   .kind = NodeKind::kConvolution,
                   .inputs = {input},
                   .shape = {nodes[input].shape.height, nodes[input].shape.width, channel_count},
                   .weights = std::move(weights),
                   .bias = Matrix::Zero(1, channel_count),
                   .is_channel_map = true});
}

NodeIndex Graph::add_relu(std::string name, NodeIndex input, double upper_limit) {
  return add_node({.name = std::move(name),
                   .kind = NodeKind::kRelu,
                   .inputs = {input},
                   .shape = nodes[input].shape,
                   .upper_limit = static_cast<float>(upper_limit)});
}

NodeIndex Graph::add_sum(std::string name, NodeIndex left, NodeIndex right) {
  return add_node({std::move(name), NodeKind::kAdd, {left, right}, nodes[left].shape});
}

NodeIndex Graph::add_resampling(std::string name, NodeIndex input, AxisMap row_map, AxisMap column_map) {
  const ring::Shape& shape = nodes[input].shape;
  return add_node(
      {.name = std::move(name),
       .kind = NodeKind::kResampling,
       .inputs = {input},
       .shape = {row_map.get_output_size(shape.height), column_map.get_output_size(shape.width), shape.channel_count},
       .row_map = std::move(row_map),
       .column_map = std::move(column_map)});
}

NodeIndex Graph::add_product(std::string name, NodeIndex input, NodeIndex factors) {
  return add_node({std::move(name), NodeKind::kProduct, {input, factors}, nodes[input].shape});
}

NodeIndex Graph::add_normalization(const std::string& name, NodeIndex input, bool subtracts_mean, double epsilon) {
  return divide_by_deviation(*this, name, add_uniform_rescale(*this, name, input), subtracts_mean, epsilon);
}

NodeIndex Graph::add_group_normalization(const std::string& name, NodeIndex input, uint32_t group_count,
                                         double epsilon) {
  const ring::Shape shape = nodes[input].shape;
  GraphNode grouping{.name = name + "/group",
                     .kind = NodeKind::kGrouping,
                     .inputs = {add_uniform_rescale(*this, name, input)},
                     .shape = {1, group_count, static_cast<uint32_t>(shape.get_element_count() / group_count)},
                     .image_shape = shape};
  grouping.inputs = {divide_by_deviation(*this, name, add_node(grouping), true, epsilon)};
  grouping.shape = shape;
  grouping.is_reversed = true;
  return add_node(std::move(grouping));
}

NodeIndex Graph::add_attention(const std::string& name, NodeIndex queries, NodeIndex keys, NodeIndex values,
                               uint32_t head_count) {
  // Both matrix products take their triples from the lattice, and so have at most 38 bits.
  constexpr int kMaxLogitBits = 36;
  constexpr int kMaxValueBits = 15;
  const ring::Shape shape = nodes[queries].shape;
  std::vector<NodeIndex> inputs;
  for (const NodeIndex operand : {queries, keys}) {
    inputs.push_back(add_uniform_rescale(*this, name + (inputs.empty() ? "/queries" : "/keys"), operand));
    nodes.back().max_activation_bits =
        (kMaxLogitBits - static_cast<int>(std::bit_width(shape.channel_count / head_count - 1))) / 2;
  }
  inputs.push_back(add_node({.name = name + "/values",
                             .kind = NodeKind::kRescale,
                             .inputs = {values},
                             .shape = nodes[values].shape,
                             .max_activation_bits = kMaxValueBits}));
  return add_node({.name = name,
                   .kind = NodeKind::kAttention,
                   .inputs = std::move(inputs),
                   .shape = shape,
                   .group_count = head_count,
                   .key_window = {nodes[keys].shape.height, nodes[keys].shape.width}});
}

NodeIndex Graph::add_concatenation(std::string name, std::vector<NodeIndex> inputs) {
  if (inputs.size() == 1) {
    return inputs[0];
  }
  if (inputs.size() > model::kMaxNodeInputCount) {
    const auto middle = inputs.begin() + std::ssize(inputs) / 2;
    inputs = {add_concatenation(name, {inputs.begin(), middle}), add_concatenation(name, {middle, inputs.end()})};
  }
  ring::Shape shape{nodes[inputs[0]].shape.height, nodes[inputs[0]].shape.width, 0};
  for (const NodeIndex input : inputs) {
    shape.channel_count += nodes[input].shape.channel_count;
  }
  return add_node({std::move(name), NodeKind::kConcatenation, std::move(inputs), shape});
}

bool Graph::is_affine_map(const GraphNode& node) const {
  return node.kind == NodeKind::kConvolution && node.window == ring::Window{} && node.shape == get_input_shape(node) &&
         node.group_count == node.shape.channel_count;
}

bool Graph::has_spline_or_product() const {
  return has_node(NodeKind::kFunction) || has_node(NodeKind::kProduct) || has_node(NodeKind::kAttention);
}

std::span<const GraphOutput> Graph::get_score_outputs() const {
  return {outputs.begin(), std::ranges::find_if(outputs, [&](const GraphOutput& output) { return is_map(output); })};
}

bool Graph::reads_padding(const GraphNode& node) const {
  const auto exceeds_input = [](const ring::WindowAxis& axis, uint32_t input_size, uint32_t output_size) {
    return axis.pad_begin > 0 || model::get_input_position(axis, output_size - 1, axis.size - 1) >= input_size;
  };
  const ring::Shape& input_shape = get_input_shape(node);
  return exceeds_input(node.window.rows, input_shape.height, node.shape.height) ||
         exceeds_input(node.window.columns, input_shape.width, node.shape.width);
}

std::string shorten_name(std::string name) {
  constexpr size_t kMaxNameBytes = 256;
  size_t size = std::min(name.size(), kMaxNameBytes);
  while (size > 0 && (static_cast<uint8_t>(name[size]) & 0xc0) == 0x80) {
    --size;
  }
  name.resize(size);
  return name;
}

uint64_t get_common_divisor(const std::vector<uint32_t>& divisors, const ring::WindowAxis& axis) {
  uint64_t multiple = divisors.empty() ? axis.size : 1;
  for (size_t index = 0; index < divisors.size() && multiple <= (1 << 20); ++index) {
    multiple = std::lcm<uint64_t>(multiple, divisors[index]);
  }
  return multiple;
}

double get_common_divisor(const GraphNode& node) {
  if (node.kind != NodeKind::kAveragePool) {
    return static_cast<double>(node.row_map.divisor) * node.column_map.divisor;
  }
  return static_cast<double>(get_common_divisor(node.row_divisors, node.window.rows) *
                             get_common_divisor(node.column_divisors, node.window.columns));
}

}  // namespace twinfer::compiler
