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

// Completes `gradients`, which has the shapes of `tensors` and is zero except at the outputs. A ReLU has the
// slope `inactive_slope` where it is constant.
void propagate_gradients(const Graph& graph, const std::vector<Matrix>& tensors, std::vector<Matrix>& gradients,
                         float inactive_slope);

// For each input channel of a convolution, the sum of the squared gradients of the weights that multiply it.
ChannelVector sum_squared_weight_gradients(const GraphNode& node, const ring::Shape& input_shape, const Matrix& input,
                                           const Matrix& output_gradient);

}  // namespace twinfer::compiler
