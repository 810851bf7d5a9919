// Float32 evaluation of a graph, and its gradients.
#pragma once

#include <functional>

#include "compiler/operations/definition.h"

namespace twinfer::compiler {

// Calls `function(index)` for each index below `count`, on as many cores as fit in 3 GiB or an eighth of the memory
// when each call holds `copy_count` copies of all the graph's tensors.
void run_evaluations(const Graph& graph, size_t copy_count, size_t count, const std::function<void(size_t)>& function);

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

// The mean of each channel of each mask. `values` are the result of apply_outputs().
std::vector<double> compute_mask_means(const Graph& graph, std::span<const double> values);

using GradientVisitor = std::function<void(NodeIndex, Matrix&)>;  // It may change the gradient.

// The backward pass of direction . collect_logits(). Calls `visit(index, gradient)` for each node that an output
// depends on, from the last to the first. For an activation, the gradient is that by its input, and `visit_result`
// gets that by its result.
void propagate_gradients(const Graph& graph, const std::vector<Matrix>& tensors, const Eigen::VectorXd& direction,
                         InactiveSlopes inactive_slopes, const GradientVisitor& visit,
                         const GradientVisitor& visit_result = {});

}  // namespace twinfer::compiler
