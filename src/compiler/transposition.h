// A network that takes transposed images becomes one that takes upright images, so that its maps are upright too.
#pragma once

#include "compiler/graph.h"

namespace twinfer::compiler {

// Exchanges rows and columns in every node, so that each tensor becomes its transpose.
void transpose_graph(Graph& graph);

}  // namespace twinfer::compiler
