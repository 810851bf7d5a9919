#include "compiler/token_pruning.h"

#include <algorithm>

#include "compiler/graph_rebuild.h"

namespace twinfer::compiler {
namespace {

// Whether the node's first position needs only the first position of its input `input_index`.
bool keeps_first_position(const Graph& graph, const GraphNode& node, size_t input_index) {
  if (node.kind == NodeKind::kConvolution) {
    return node.get_tap_count() == 1 && !graph.reads_padding(node);
  }
  if (node.kind == NodeKind::kAttention) {
    return input_index == 0 && node.bias.size() == 0 &&
           std::cmp_equal(node.key_window.get_element_count(), graph.nodes[node.inputs[1]].get_position_count());
  }
  return node.is_activation() || node.kind == NodeKind::kAdd || node.kind == NodeKind::kProduct ||
         node.kind == NodeKind::kCentering || node.kind == NodeKind::kInverseDeviation;
}

// For each node, whether it can be cut to its first position.
std::vector<bool> find_pruned_nodes(const Graph& graph) {
  std::vector<bool> is_pruned(graph.nodes.size(), true);
  is_pruned[0] = false;
  for (const GraphOutput& output : graph.outputs) {
    is_pruned[output.node] = graph.nodes[output.node].get_position_count() == 1;
  }
  for (NodeIndex index = graph.nodes.size(); index-- > 1;) {
    const GraphNode& node = graph.nodes[index];
    is_pruned[index] = (is_pruned[index] || node.get_position_count() == 1) && keeps_first_position(graph, node, 0);
    for (size_t input_index = 0; input_index < node.inputs.size(); ++input_index) {
      if (!is_pruned[index] || !keeps_first_position(graph, node, input_index)) {
        is_pruned[node.inputs[input_index]] = false;
      }
    }
  }
  return is_pruned;
}

}  // namespace

Graph prune_unread_tokens(Graph graph) {
  graph = remove_unused_nodes(std::move(graph));
  const std::vector<bool> is_pruned = find_pruned_nodes(graph);
  bool has_pruned_attention = false;
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    has_pruned_attention |= is_pruned[index] && graph.nodes[index].kind == NodeKind::kAttention;
  }
  if (!has_pruned_attention) {
    return graph;
  }
  const AxisMap first_index = create_selection_map(std::array<int64_t, 1>{0}, 0, 0);
  return rebuild_graph(std::move(graph), [&](Graph& result, GraphNode node, const NodeOrigin& origin) {
    if (is_pruned[origin.index]) {
      for (NodeIndex& input :
           std::span(node.inputs).first(node.kind == NodeKind::kAttention ? 1 : node.inputs.size())) {
        if (result.nodes[input].get_position_count() > 1) {
          input = result.add_resampling(node.name + "/first", input, first_index, first_index);
        }
      }
      node.shape.height = node.shape.width = 1;
      node.window = {};
      node.bias = node.bias.topRows(std::min<Eigen::Index>(node.bias.rows(), 1)).eval();
    }
    return result.add_node(std::move(node));
  });
}

}  // namespace twinfer::compiler
