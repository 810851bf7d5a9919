// Float32 evaluation of a graph, and its gradients.
#pragma once

#include "compiler/graph.h"

namespace twinfer::compiler {

// Every node's tensor.
std::vector<Matrix> evaluate_graph(const Graph& graph, const Matrix& input);

// The elements of all outputs, in order.
std::vector<double> collect_logits(const Graph& graph, const std::vector<Matrix>& tensors);

// Completes `gradients`, which has the shapes of `tensors` and is zero except at the outputs.
void propagate_gradients(const Graph& graph, const std::vector<Matrix>& tensors, std::vector<Matrix>& gradients);

// The gradient with respect to a convolution's weights.
Matrix compute_weight_gradient(const GraphNode& node, const ring::Shape& input_shape, const Matrix& input,
                               const Matrix& output_gradient);

}  // namespace twinfer::compiler
