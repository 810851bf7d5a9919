// Rewrites that keep a float graph's function and save flights or bytes (journal/deep-models.md).
#pragma once

#include "compiler/graph.h"

namespace twinfer::compiler {

// Merges affine maps and padding into adjacent convolutions, and moves pools to where they cost the least.
Graph fold_adjacent_nodes(Graph graph);

// Moves affine maps and ReLUs through concatenations and sums. An affine map of a convolution that has other consumers
// becomes a scaled copy of that convolution, if otherwise its Requantize and its opening would lengthen the longest
// path by four flights.
Graph distribute_affine_maps(Graph graph);

}  // namespace twinfer::compiler
