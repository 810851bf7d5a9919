// A pooled stem's gates compare every channel in the width of the most sensitive one. These steps give each class of
// channels its own gates, and let each channel fill its class's width. See journal/stem-classes.md.
#pragma once

#include "compiler/calibration.h"

namespace twinfer::compiler {

// Replaces each large pooled stem (see find_pooled_stems()) that only convolutions read by a concatenation of
// equal-sized classes. Keeps the function of the rewritten `graph`. Which channel is in which class stays secret.
Graph split_stems(Graph graph, std::span<const model::OutputDescription> outputs, const CalibrationInputs& inputs);

// Gives each stem with GraphNode::has_narrow_input the ranges at which every channel's proved values fill its ring.
void fill_stem_ranges(const Graph& graph, Ranges& ranges);

}  // namespace twinfer::compiler
