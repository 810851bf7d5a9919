// Expresses a function of one value in the nodes of a float graph (journal/smooth-activations.md).
#pragma once

#include "compiler/graph.h"

namespace twinfer::compiler {

// Adds nodes that apply `function` to each element of `input`: an affine map, a ReLU and at most one kFunction. Returns
// nothing unless the function is continuous, and approaches a straight line exponentially on each side. Each
// kink and transition of its steps must be near 0, or at a zero of one of `switches`.
std::optional<NodeIndex> add_scalar_function(Graph& graph, const std::string& name, NodeIndex input,
                                             const ScalarFunction& function,
                                             std::span<const ScalarFunction> switches = {});

}  // namespace twinfer::compiler
