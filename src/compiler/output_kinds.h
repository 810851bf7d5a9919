// Which outputs are probabilities, and which images are masks (journal/output-kinds.md).
#pragma once

#include "compiler/graph.h"

namespace twinfer::compiler {

// Marks the outputs of an imported graph that are no logits, and those among them that are probabilities: whatever
// follows their last Sigmoid or Softmax provably keeps them from 0 to 1.
void classify_outputs(Graph& graph);

// Gives the maps, which follow the scores, their `declared` activations, and moves the masks behind the heat maps.
// Fails if a map's kind is ambiguous.
Status select_masks(Graph& graph, std::span<const model::OutputActivation> declared);

// For an output whose --output-activation contradicts the graph.
Error make_own_activation_error(const GraphOutput& output);

}  // namespace twinfer::compiler
