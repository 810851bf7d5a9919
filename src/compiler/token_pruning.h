#pragma once

#include "compiler/graph.h"

namespace twinfer::compiler {

// If the outputs read only the first position of an attention, such as a class token, computes only that position of
// its queries and of the nodes after it. Otherwise changes nothing.
Graph prune_unread_tokens(Graph graph);

}  // namespace twinfer::compiler
