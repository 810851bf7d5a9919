// Float32 evaluation of a graph, and its gradients.
#pragma once

#include <functional>

#include "compiler/graph.h"

namespace twinfer::compiler {

// Calls `function(index)` for each index below `count`, on as many cores as fit in a fixed amount of memory when each
// call holds `copy_count` copies of all the graph's tensors.
void run_evaluations(const Graph& graph, size_t copy_count, size_t count, const std::function<void(size_t)>& function);

Matrix evaluate_convolution(const GraphNode& node, const ring::Shape& input_shape, const Matrix& input);

// Every node's tensor.
std::vector<Matrix> evaluate_graph(const Graph& graph, const Matrix& input);

// The elements of all outputs, in order.
std::vector<double> collect_logits(const Graph& graph, const std::vector<Matrix>& tensors);

// Applies `outputs`, which describe those of `graph`, to the result of collect_logits().
std::vector<double> apply_outputs(const Graph& graph, std::span<const model::OutputDescription> outputs,
                                  std::vector<double> logits);

// The same without the heat maps.
std::vector<double> compute_scores(const Graph& graph, std::span<const model::OutputDescription> outputs,
                                   std::vector<double> logits);

// The slope that the backward pass gives a ReLU where it is constant, by whether any of its elements is active.
struct InactiveSlopes {
  float with_active_elements = 0;
  float without_active_elements = 0;
};

// The backward pass of direction . collect_logits(). Calls `visit(index, gradient)` for each node that an output
// depends on, from the last to the first. For a ReLU, the gradient is that by its input.
void propagate_gradients(const Graph& graph, const std::vector<Matrix>& tensors, const Eigen::VectorXd& direction,
                         InactiveSlopes inactive_slopes, const std::function<void(NodeIndex, const Matrix&)>& visit);

// For each column of `output_gradient`, one row with the gradients by an output channel's weights. Each group of the
// convolution has the same number of columns, which need not be its number of channels.
Matrix compute_weight_gradients(const GraphNode& node, const ring::Shape& input_shape, const Matrix& input,
                                const Matrix& output_gradient);

}  // namespace twinfer::compiler
