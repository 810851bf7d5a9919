// Rewrites that keep a float graph's function and bring it into the form that the quantizer lowers.
#pragma once

#include "compiler/graph.h"

namespace twinfer::compiler {

// Removes unused nodes, folds per-channel affine maps into the convolutions before them, and establishes:
// - A linear node has one consumer: an Add, an activation or an output. So each activation and each output is the root
//   of a tree of linear nodes, which is accumulated at one scale.
// - The leaves of a tree are convolutions and shortcuts. A shortcut is an activation, or max pools of one.
// - The tree of an output has no shortcut.
Graph rewrite_graph(Graph graph);

// The input or activation whose scales a node that is not linear inherits through pools.
NodeIndex find_scale_source(const Graph& graph, NodeIndex node_index);

// For each linear node, the root of its tree: an activation, or an output's node. For other nodes, the node itself.
std::vector<NodeIndex> find_roots(const Graph& graph);

}  // namespace twinfer::compiler
