#pragma once

#include "compiler/graph.h"

namespace twinfer::compiler {

// Removes each kCentering whose input is a sum of dense convolutions that nothing but centerings read, as in a
// transformer's residual stream. Those convolutions subtract the mean instead, which saves a gate of two flights.
Graph fold_centerings(Graph graph);

}  // namespace twinfer::compiler
