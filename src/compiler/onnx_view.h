// How ONNX sees a node of the float graph. Reshape and Transpose change only this view and move no element.
#pragma once

#include <optional>

#include "compiler/graph.h"
#include "compiler/onnx_constant.h"

namespace twinfer::compiler {

enum class AxisKind { kBatch, kChannel, kRow, kColumn };

struct Axis {
  AxisKind kind = AxisKind::kBatch;
  int64_t size = 1;

  bool operator==(const Axis&) const = default;
};

using Axes = std::vector<Axis>;

// A tensor that depends on the scan.
struct TensorValue {
  NodeIndex node = 0;
  Dimensions dimensions;
  // The node's axes and the batch in ONNX element order, outermost first, without those of size 1.
  Axes order;
  // A Softmax or Sigmoid of the node, which only an output may have.
  std::optional<model::OutputActivation> activation;

  int64_t get_batch_size() const;
  TensorValue replace_node(NodeIndex new_node) const { return {new_node, dimensions, order}; }
};

// A view in which each dimension is the product of one element of `groups`.
TensorValue create_view(NodeIndex node, const std::vector<Axes>& groups);
// [batch, channels, height, width].
TensorValue create_image_view(const Graph& graph, NodeIndex node, int64_t batch_size);

// The axes that each dimension consists of. Fails if a Reshape has split an axis.
Result<std::vector<Axes>> group_axes(const TensorValue& tensor);

bool contains_axis(const Axes& axes, AxisKind kind);

// For each element of one scan in ONNX order, its channels-last index.
std::vector<Eigen::Index> list_element_indices(const TensorValue& tensor, const ring::Shape& shape);

// Broadcasts `constant` to `tensor`. Returns one row if the result is the same at every position, else one row per
// position. Fails if it would enlarge the tensor or differs between the scans of a batch.
Result<Matrix> broadcast_to_tensor(const ConstantValue& constant, const TensorValue& tensor, const ring::Shape& shape);

}  // namespace twinfer::compiler
