// The factor 1 / sqrt(variance + epsilon) of a normalization over the channels, which Keras and PyTorch's rsqrt compute
// apart from its product.
#pragma once

#include "compiler/graph.h"

namespace twinfer::compiler {

// Adds a kInverseDeviation if `function` is 1 / sqrt(x), and `input` is the mean square or the variance of another
// node's channels, plus a constant. Otherwise returns nothing.
std::optional<NodeIndex> add_inverse_deviation(Graph& graph, const std::string& name, NodeIndex input,
                                               const ScalarFunction& function);

}  // namespace twinfer::compiler
