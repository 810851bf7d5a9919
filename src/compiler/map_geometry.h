// Where the cells of a heat map or mask lie on the model's input (journal/output-kinds.md).
#pragma once

#include "compiler/graph.h"

namespace twinfer::compiler {

// See model::OutputDescription::map_region. Fails if a cell combines separate parts of the input.
Result<imaging::ImageRegion> find_map_region(const Graph& graph, const GraphOutput& map);

}  // namespace twinfer::compiler
