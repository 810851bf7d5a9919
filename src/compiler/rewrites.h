// Rewrites that keep a float graph's function and bring it into the form that the quantizer lowers.
#pragma once

#include "compiler/graph.h"

namespace twinfer::compiler {

// Removes unused nodes, applies the rewrites of token_pruning.h, folding.h and centering_folding.h, and establishes:
// - A linear node has one consumer: an Add, an activation or an output. So each activation and each output is the root
//   of a tree of linear nodes, which is accumulated at one scale.
// - The leaves of a tree are convolutions and shortcuts. A shortcut is an activation, or max pools of one.
// - The tree of an output has no shortcut. An activation with a fixed scale neither has one nor is one.
// - The only consumer of a product or an attention is a truncation, which is the next node. Each factor, and the input
// of any other truncation, inherits its
//   scales from one node.
Graph rewrite_graph(Graph graph);

// Adds an activation after each average pool of a rewritten graph. A pool's sum is several bits wider than its mean
// needs, and the next convolution's weights lose as many bits. Costs four flights per pool.
Graph requantize_average_pools(Graph graph);

// The activation whose scales a shortcut inherits through max pools.
NodeIndex find_scale_source(const Graph& graph, NodeIndex shortcut);

// For each channel of each node that is not linear, the input or the node with its own scale whose scale the channel
// inherits. For a product, that of the first factor, and for an attention that of the values.
std::vector<std::vector<NodeIndex>> find_channel_sources(const Graph& graph);

// For each linear node, the root of its tree: an activation, or an output's node. For other nodes, the node itself.
std::vector<NodeIndex> find_roots(const Graph& graph);

}  // namespace twinfer::compiler
