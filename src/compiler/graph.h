// The float graph: an imported model in a few operations, on the channels-last tensors of one scan.
#pragma once

#include <Eigen/Core>
#include <cmath>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "compiler/activation_function.h"
#include "compiler/axis_map.h"
#include "model/manifest.h"
#include "ring/shape.h"

namespace twinfer::compiler {

// One row per position and one column per channel.
using Matrix = Eigen::Matrix<float, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>;
using ChannelVector = Eigen::Array<double, 1, Eigen::Dynamic>;
using NodeIndex = uint32_t;

enum class NodeKind {
  kInput,
  kConvolution,  // Also matrix products and per-channel affine maps.
  kAdd,
  kConcatenation,  // Along the channels.
  kMaxPool,
  kAveragePool,  // With a 1x1 window it pads with zeros.
  kRelu,
  kRescale,     // The identity. Becomes a signed Requantize.
  kFunction,    // A smooth activation. Becomes a Spline.
  kResampling,  // Upsamples, flips, pads or repeats the rows and columns.
  kProduct,     // Of two tensors, of which the second may have the size 1 along any axis.
  kTruncation,  // The identity. Multiplies the scale of each channel by the same power of two.
  kCentering,   // Subtracts the mean of the channels at each position.
  kGrouping,    // Gives each group of channels one position, with all its elements as the channels, or the reverse.
  kFlattening,  // Lists the positions along one axis.
  kAttention,   // For each head, softmax(queries * keys^T + bias) * values. The positions are the tokens.
  kInverseDeviation,  // 1 / sqrt(the mean square of the channels + epsilon), at each position.
  kThreshold,         // Clamps each channel on one side, and subtracts the result for 0. Keeps its input's scales.
};

// A kTruncation omits its clamp if its proved interval is at most this multiple of its range.
inline constexpr int kMaxUnclampedRangeCount = 2;

struct GraphNode {
  std::string name;
  NodeKind kind = NodeKind::kInput;
  std::vector<NodeIndex> inputs;  // Earlier nodes.
  ring::Shape shape;
  ring::Window window;
  uint32_t group_count = 1;  // Of a convolution, or the heads of an attention.
  // One row per (window row, window column, input channel within the group), one column per output channel.
  Matrix weights;
  // One row, or one per position. An attention's is empty, or has one row per query and one column per (key's row
  // within the window, its column, head).
  Matrix bias;
  float upper_limit = INFINITY;  // Of a Relu.
  // The Relu's result is rounded to integers, as in a quantized ONNX model. The integer program omits this.
  bool is_rounded = false;
  // The Relu's gate gets as many more bits as its proved input needs, and never clamps. See find_pooled_stems().
  bool has_narrow_input = false;
  // The convolution selects or mixes channels with weights that are not trained, and is merged into a neighbour.
  bool is_channel_map = false;
  // An average pool divides by the product of its output row's and its output column's divisor. Empty: by the window's
  // size along that axis.
  std::vector<uint32_t> row_divisors;
  std::vector<uint32_t> column_divisors;
  // Of an imported convolution that crops or resizes one axis: the input position of its first output. The window's
  // other taps have the weight 0.
  std::optional<double> sample_offset;
  std::shared_ptr<const ActivationFunction> function;  // Of a kFunction.
  // The kFunction belongs to a Softmax on shares: it gives the probabilities if it saturates, and is otherwise a step
  // of the logarithm of their denominator.
  bool is_softmax_part = false;
  // Of a kResampling.
  AxisMap row_map;
  AxisMap column_map;
  Matrix limits;  // Of a kThreshold: a row of lower and one of upper limits. One of each pair is infinite.
  // Of a kGrouping: the shape that is not grouped. Its input has one range.
  ring::Shape image_shape;
  bool is_reversed = false;
  double epsilon = 0;  // Of a kInverseDeviation.
  // All channels of the kRescale have one range, so that they can be added without secret weights.
  bool has_uniform_range = false;
  // Of a kRescale whose consumer's ring limits its bits.
  std::optional<int> max_activation_bits;
  bool is_column_major = false;  // Of a kFlattening.

  // Of a kAttention: the rows and columns of the keys that a query reads. Unless those are all, the queries have the
  // keys' shape and the same windows.
  ring::Shape key_window;

  // Whether the node is the root of a tree of linear nodes.
  bool is_activation() const {
    return kind == NodeKind::kRelu || kind == NodeKind::kRescale || kind == NodeKind::kFunction;
  }
  // Whether the node rounds its result to a number of bits of its own.
  bool has_own_scale() const {
    return is_activation() || kind == NodeKind::kTruncation || kind == NodeKind::kInverseDeviation;
  }
  // Whether the node's scale cannot follow that of a shortcut.
  bool has_fixed_scale() const { return is_clipped() || kind == NodeKind::kFunction || has_uniform_range; }
  bool is_linear() const { return kind == NodeKind::kConvolution || kind == NodeKind::kAdd; }
  bool is_pool() const { return kind == NodeKind::kMaxPool || kind == NodeKind::kAveragePool; }
  bool is_clipped() const { return std::isfinite(upper_limit); }
  uint32_t get_tap_count() const { return window.rows.size * window.columns.size; }
  Eigen::Index get_position_count() const { return Eigen::Index{shape.height} * shape.width; }
};

struct GraphOutput {
  std::string name;
  NodeIndex node = 0;
  // The Softmax or Sigmoid that the ONNX graph applies to the node. kNone: the node follows one, so it is no logit.
  std::optional<model::OutputActivation> activation;
  std::vector<model::ScoreFunction> score_functions;  // As in model::OutputDescription.
  // Of a class activation map: the label of its first channel.
  std::optional<size_t> first_label_index;
  // Of a map: the score error that an error of one standard deviation of the map counts as.
  double relative_error_weight = 0;
  // If the ONNX output is a flattened image: the channels-last index of each of its elements.
  std::vector<Eigen::Index> flattened_indices;
  // Of a map: its root mean square over the calibration scans.
  double typical_magnitude = 0;
  // Of a Sigmoid map, whose errors shrink with its cells: the tolerance also holds far below `typical_magnitude`.
  bool is_precise_when_empty = false;
  // A segmentation mask. The scores' tolerance applies to each of its cells.
  bool is_mask = false;
  // The node's own values are probabilities. See classify_outputs().
  bool is_activated_by_servers = false;
  bool has_exclusive_classes = false;  // The channels are the classes of a Softmax.
  bool has_moved_first_class = false;  // Channel 0 is not that Softmax's class 0.
  bool has_several_axes = false;       // Beside the batch, the ONNX output has several dimensions above 1.

  bool has_client_activation() const {
    return activation.value_or(model::OutputActivation::kNone) != model::OutputActivation::kNone;
  }
  bool has_probabilities() const { return has_client_activation() || is_activated_by_servers; }
};

// Node 0 is the only input.
struct Graph {
  std::vector<GraphNode> nodes;
  std::vector<GraphOutput> outputs;
  model::TensorLayout input_layout = model::TensorLayout::kChannelsFirst;
  // If the ONNX input has an integer type, its smallest and largest value.
  std::optional<std::pair<float, float>> integer_input_limits;

  NodeIndex add_node(GraphNode node) {
    nodes.push_back(std::move(node));
    return nodes.size() - 1;
  }

  // Adds input * factors + offsets. `factors` has one row, and `offsets` one row or one per position.
  NodeIndex add_affine_map(std::string name, NodeIndex input, Matrix factors, Matrix offsets);
  NodeIndex add_affine_map(std::string name, NodeIndex input, float factor, float offset);
  // `weights` has one row per input channel and one column per output channel.
  NodeIndex add_channel_map(std::string name, NodeIndex input, Matrix weights);
  NodeIndex add_relu(std::string name, NodeIndex input, double upper_limit = INFINITY);
  NodeIndex add_sum(std::string name, NodeIndex left, NodeIndex right);
  NodeIndex add_resampling(std::string name, NodeIndex input, AxisMap row_map, AxisMap column_map);
  // Each side and the channel count of `factors` is 1 or that of `input`.
  NodeIndex add_product(std::string name, NodeIndex input, NodeIndex factors);
  // Divides the channels at each position by the root of their mean square plus `epsilon`.
  NodeIndex add_normalization(const std::string& name, NodeIndex input, bool subtracts_mean, double epsilon);
  // The same with the mean subtracted, over all positions and each of `group_count` groups of channels.
  NodeIndex add_group_normalization(const std::string& name, NodeIndex input, uint32_t group_count, double epsilon);
  // The operands have one channel count, and `keys` and `values` the same positions, which form one window.
  NodeIndex add_attention(const std::string& name, NodeIndex queries, NodeIndex keys, NodeIndex values,
                          uint32_t head_count);
  // Returns the input itself if there is only one.
  NodeIndex add_concatenation(std::string name, std::vector<NodeIndex> inputs);

  const ring::Shape& get_input_shape(const GraphNode& node) const { return nodes[node.inputs[0]].shape; }
  bool is_affine_map(const GraphNode& node) const;
  bool has_node(NodeKind kind) const { return std::ranges::count(nodes, kind, &GraphNode::kind) > 0; }
  // Whether a node is a smooth activation or a product, whose ranges often need more than 32 bits.
  bool has_spline_or_product() const;
  bool is_map(const GraphOutput& output) const { return nodes[output.node].get_position_count() > 1; }
  bool has_input_resolution(const GraphOutput& output) const {
    const ring::Shape& shape = nodes[output.node].shape;
    return shape.height == nodes[0].shape.height && shape.width == nodes[0].shape.width;
  }
  // The outputs before the first map.
  std::span<const GraphOutput> get_score_outputs() const;
  // Whether a window of a convolution or a pool extends beyond its input.
  bool reads_padding(const GraphNode& node) const;
};

// The input channel that a convolution's weight multiplies.
inline Eigen::Index get_input_channel(const GraphNode& node, Eigen::Index weight_row, Eigen::Index output_channel) {
  const Eigen::Index group_size = node.weights.rows() / node.get_tap_count();
  return output_channel / (node.weights.cols() / node.group_count) * group_size + weight_row % group_size;
}

// Cuts a name that is too long for a manifest, between two UTF-8 characters. Exporters join the names of fused nodes.
std::string shorten_name(std::string name);

// The least common multiple of an average pool's divisors along one axis, or a value above 2^20 if it is larger.
uint64_t get_common_divisor(const std::vector<uint32_t>& divisors, const ring::WindowAxis& axis);
// The integer program computes the node's result times this value: the product of both axes' divisors for an average
// pool or a resampling, and otherwise 1.
double get_common_divisor(const GraphNode& node);

}  // namespace twinfer::compiler
