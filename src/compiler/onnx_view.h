// How ONNX sees a node of the float graph. Reshape and Transpose change only this view and move no element.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>

#include "compiler/graph.h"
#include "compiler/onnx_constant.h"

namespace twinfer::compiler {

// A part is one digit of an index, where a Transpose has separated the digits: the head of a channel, or the window of
// a row.
enum class AxisKind { kBatch, kChannel, kRow, kColumn, kChannelPart, kRowPart, kColumnPart };

struct Axis {
  AxisKind kind = AxisKind::kBatch;
  int64_t size = 1;
  int64_t stride = 1;  // Of a part, in channels, rows or columns.

  // The axis of which this is a part, or else `kind`.
  AxisKind get_whole_kind() const;
  bool is_part() const { return kind != get_whole_kind(); }
  bool is_position() const { return get_whole_kind() == AxisKind::kRow || get_whole_kind() == AxisKind::kColumn; }
  bool operator==(const Axis&) const = default;
};

using Axes = std::vector<Axis>;

// The first half of an attention, whose queries are the node of a TensorValue.
struct AttentionWeights {
  NodeIndex keys = 0;
  std::vector<Axes> query_groups;
  Axes key_positions;
  // Null, or what is added to the logits, in their ONNX element order.
  std::shared_ptr<const std::vector<double>> bias;
  bool is_normalized = false;  // Whether the Softmax has been applied.
  bool is_transposed = false;  // The last two ONNX dimensions are the keys and the queries. Only after the Softmax.
};

// A tensor that depends on the scan.
struct TensorValue {
  NodeIndex node = 0;
  Dimensions dimensions;
  // The node's axes and the batch in ONNX element order, outermost first, without those of size 1.
  Axes order;
  // A Softmax or Sigmoid of the node, which only an output may have.
  std::optional<model::OutputActivation> activation;
  // The arithmetic after the activation: none, or one function per channel.
  std::vector<model::ScoreFunction> score_functions;
  // Arithmetic on such a tensor would truncate or wrap, so it may only be rearranged and converted.
  bool is_integer = false;
  bool has_moved_first_class = false;  // A selection has given class 0 of the Softmax another channel.
  // If not empty, the tensor stacks these nodes along the dimension `stack_axis`, and the other members describe the
  // first. Only a mean or a sum reads such a tensor.
  std::vector<NodeIndex> stacked_nodes;
  size_t stack_axis = 0;
  // Only import_attention_step() reads such a tensor.
  std::optional<AttentionWeights> attention;

  int64_t get_batch_size() const;
  TensorValue replace_node(NodeIndex new_node) const { return {new_node, dimensions, order}; }
  // Keeps the activation, the score functions and the element type.
  TensorValue replace_view(const TensorValue& view) const {
    return {view.node, view.dimensions, view.order, activation, score_functions, is_integer, has_moved_first_class};
  }
  // With the identity where there is no arithmetic.
  std::vector<model::ScoreFunction> list_score_functions(size_t channel_count) const {
    return score_functions.empty() ? std::vector(channel_count, model::ScoreFunction(1)) : score_functions;
  }
};

// A view in which each dimension is the product of one element of `groups`.
TensorValue create_view(NodeIndex node, const std::vector<Axes>& groups);
// [batch, channels, height, width].
TensorValue create_image_view(const Graph& graph, NodeIndex node, int64_t batch_size);

// The axes that each dimension consists of. Fails if a Reshape has split an axis.
Result<std::vector<Axes>> group_axes(const TensorValue& tensor);

// The same, but a Reshape may have split any axis, or the rows and columns.
Result<std::vector<Axes>> group_parts(const TensorValue& tensor);
Result<std::vector<Axes>> group_position_parts(const TensorValue& tensor);

template <typename Element>
std::vector<Element> permute_items(const std::vector<Element>& items, const Dimensions& permutation) {
  std::vector<Element> result(items.size());
  std::ranges::transform(permutation, result.begin(), [&](int64_t index) { return items[index]; });
  return result;
}

// As by a Transpose. Requires a valid `permutation`.
Result<TensorValue> permute_dimensions(const TensorValue& tensor, const Dimensions& permutation);

bool contains_axis(const Axes& axes, AxisKind kind);
// Whether `axes` are the channels of `shape` and nothing else. One channel is held by any dimension of size 1.
bool holds_channels(const Axes& axes, const ring::Shape& shape);

// For each element of `axes` in row-major order, the sum of each index times `get_stride(axis)`.
std::vector<Eigen::Index> list_axis_offsets(const Axes& axes, const std::function<int64_t(const Axis&)>& get_stride);
// For each element of one scan in ONNX order, its channels-last index.
std::vector<Eigen::Index> list_element_indices(const TensorValue& tensor, const ring::Shape& shape);

// Broadcasts `constant` to `tensor`. Returns one row if the result is the same at every position, else one row per
// position. Fails if it would enlarge the tensor or differs between the scans of a batch.
Result<Matrix> broadcast_to_tensor(const ConstantValue& constant, const TensorValue& tensor, const ring::Shape& shape);

}  // namespace twinfer::compiler
