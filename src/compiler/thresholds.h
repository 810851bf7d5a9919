// relu(w x + b) = w * (x limited on one side by -b / w) + a constant. If x is already short, that takes one comparison
// and no truncation, and the next convolution absorbs w and the constant. See journal/threshold-gates.md.
#pragma once

#include "compiler/program_builder.h"

namespace twinfer::compiler {

// Replaces each ReLU of a per-channel affine map of activations by a NodeKind::kThreshold, if it reaches only
// convolutions without padding. Keeps the function of the rewritten `graph`.
Graph replace_with_thresholds(Graph graph);

struct LoweredThreshold {
  model::TensorIndex tensor = 0;
  ChannelVector mean_errors;  // Of the result against the float node, in real units.
};

// `input` has `scales`, and so has the result.
LoweredThreshold lower_threshold(ProgramBuilder& builder, const GraphNode& node, model::TensorIndex input,
                                 const ChannelVector& scales, const ChannelVector& active_fractions);

}  // namespace twinfer::compiler
