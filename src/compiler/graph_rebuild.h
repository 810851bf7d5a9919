// The traversal that every rewrite of a float graph uses.
#pragma once

#include "compiler/graph.h"

namespace twinfer::compiler {

// An output counts as a consumer. Nodes that no output depends on do not.
inline std::vector<size_t> count_consumers(const Graph& graph) {
  std::vector<size_t> counts(graph.nodes.size());
  for (const GraphOutput& output : graph.outputs) {
    ++counts[output.node];
  }
  for (NodeIndex index = graph.nodes.size(); index-- > 0;) {
    for (const NodeIndex input : graph.nodes[index].inputs) {
      counts[input] += counts[index] > 0 ? 1 : 0;
    }
  }
  return counts;
}

struct NodeOrigin {
  NodeIndex index = 0;
  bool is_only_consumer = false;  // Of its first input.
};

// Copies the used nodes in order. `emit_node(result, node, origin)` gets each node with its inputs renumbered, and
// returns the index in `result` that stands for it.
template <typename Function>
Graph rebuild_graph(Graph graph, Function emit_node) {
  const std::vector<size_t> consumer_counts = count_consumers(graph);
  Graph result{.nodes = {graph.nodes[0]}, .outputs = graph.outputs, .input_layout = graph.input_layout};
  std::vector<NodeIndex> new_indices(graph.nodes.size());
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    if (consumer_counts[index] > 0) {
      GraphNode& node = graph.nodes[index];
      const NodeOrigin origin{index, consumer_counts[node.inputs[0]] == 1};
      for (NodeIndex& input : node.inputs) {
        input = new_indices[input];
      }
      new_indices[index] = emit_node(result, std::move(node), origin);
    }
  }
  for (GraphOutput& output : result.outputs) {
    output.node = new_indices[output.node];
  }
  return result;
}

inline Graph remove_unused_nodes(Graph graph) {
  return rebuild_graph(std::move(graph), [](Graph& result, GraphNode node, const NodeOrigin&) {
    return result.add_node(std::move(node));
  });
}

}  // namespace twinfer::compiler
