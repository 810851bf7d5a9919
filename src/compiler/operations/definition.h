// What the analyses of a float graph need from each kind of node. Each file in this directory defines one operation.
#pragma once

#include "compiler/graph.h"

namespace twinfer::compiler {

// The slope that the backward pass gives an activation where it is constant, by whether any of its elements is active.
struct InactiveSlopes {
  float with_active_elements = 0;
  float without_active_elements = 0;
};

// One node during the evaluation of a scan.
struct NodeContext {
  const Graph& graph;
  NodeIndex index = 0;
  const std::vector<Matrix>& tensors;  // In the forward pass, only those of earlier nodes.
  const GraphNode& node = graph.nodes[index];

  const Matrix& get_input(size_t input_index = 0) const { return tensors[node.inputs[input_index]]; }
  const ring::Shape& get_input_shape(size_t input_index = 0) const {
    return graph.nodes[node.inputs[input_index]].shape;
  }
};

struct ChannelIntervals {
  ChannelVector minima;
  ChannelVector maxima;
};

// A convolution's weights, summed over the taps: one row per input channel within the group.
struct WeightSums {
  Matrix positive;
  Matrix negative;
};

struct IntervalContext {
  const GraphNode& node;
  const std::vector<ChannelIntervals>& intervals;  // Indexed by node.
  const ChannelVector& range;                      // Of a node with its own scale. See Ranges.
  const WeightSums& weight_sums;

  const ChannelIntervals& get_input(size_t input_index = 0) const { return intervals[node.inputs[input_index]]; }
};

class FloatOperation {
 public:
  virtual ~FloatOperation() = default;

  virtual Matrix evaluate_node(const NodeContext& context) const = 0;

  // For an activation, turns the gradient by its result into that by its input.
  virtual void apply_slopes(const NodeContext& /*context*/, InactiveSlopes /*inactive_slopes*/,
                            Matrix& /*gradient*/) const {}
  // Adds to the inputs' `gradients`, which are indexed by node. `gradient` is the result of apply_slopes().
  virtual void propagate_gradient(const NodeContext& context, const Matrix& gradient,
                                  std::vector<Matrix>& gradients) const = 0;

  // Every interval of a node that is not linear contains 0, which accounts for zero padding.
  virtual ChannelIntervals compute_intervals(const IntervalContext& context) const = 0;
};

// An operation whose inputs all get the gradient unchanged.
class ElementwiseOperation : public FloatOperation {
 public:
  void propagate_gradient(const NodeContext& context, const Matrix& gradient,
                          std::vector<Matrix>& gradients) const final {
    for (const NodeIndex input : context.node.inputs) {
      gradients[input] += gradient;
    }
  }
};

// An operation whose results are within the intervals of its input's channels.
class SpatialOperation : public FloatOperation {
 public:
  ChannelIntervals compute_intervals(const IntervalContext& context) const final { return context.get_input(); }
};

// Requires a kind other than kInput.
const FloatOperation& get_float_operation(NodeKind kind);

const FloatOperation& get_attention_operation();
const FloatOperation& get_average_pool_operation();
const FloatOperation& get_centering_operation();
const FloatOperation& get_concatenation_operation();
const FloatOperation& get_convolution_operation();
const FloatOperation& get_flattening_operation();
const FloatOperation& get_function_operation();
const FloatOperation& get_grouping_operation();
const FloatOperation& get_inverse_deviation_operation();
const FloatOperation& get_max_pool_operation();
const FloatOperation& get_product_operation();
const FloatOperation& get_relu_operation();
const FloatOperation& get_resampling_operation();
const FloatOperation& get_rescale_operation();
const FloatOperation& get_sum_operation();
const FloatOperation& get_threshold_operation();
const FloatOperation& get_truncation_operation();

inline Matrix create_tensor(const ring::Shape& shape, float value) {
  return Matrix::Constant(Eigen::Index{shape.height} * shape.width, shape.channel_count, value);
}

}  // namespace twinfer::compiler
