#include "compiler/centering_folding.h"

#include <algorithm>

#include "compiler/graph_rebuild.h"

namespace twinfer::compiler {
namespace {

// Whether the node applies the same linear map to each channel, apart from a bias.
bool commutes_with_centering(const Graph& graph, const GraphNode& node) {
  if (node.kind == NodeKind::kConvolution) {
    return node.group_count == node.shape.channel_count &&
           node.group_count == graph.get_input_shape(node).channel_count &&
           (node.weights.colwise() - node.weights.col(0)).isZero(0);
  }
  return node.kind == NodeKind::kAdd || node.kind == NodeKind::kRescale || node.kind == NodeKind::kFlattening ||
         node.kind == NodeKind::kResampling;
}

// For each node, whether no output depends on the mean of its channels.
std::vector<bool> find_ignored_means(const Graph& graph) {
  std::vector<bool> is_ignored(graph.nodes.size(), true);
  for (const GraphOutput& output : graph.outputs) {
    is_ignored[output.node] = false;
  }
  for (NodeIndex index = graph.nodes.size(); index-- > 1;) {
    const GraphNode& node = graph.nodes[index];
    if (node.kind != NodeKind::kCentering && !(is_ignored[index] && commutes_with_centering(graph, node))) {
      std::ranges::for_each(node.inputs, [&](NodeIndex input) { is_ignored[input] = false; });
    }
  }
  return is_ignored;
}

void subtract_row_means(Matrix& matrix) {
  const Eigen::VectorXf means = matrix.cast<double>().rowwise().mean().cast<float>();
  matrix.colwise() -= means;
}

}  // namespace

Graph fold_centerings(Graph graph) {
  graph = remove_unused_nodes(std::move(graph));
  const std::vector<bool> is_mean_ignored = find_ignored_means(graph);
  const auto is_dense = [](const GraphNode& node) {
    return node.kind == NodeKind::kConvolution && node.group_count == 1;
  };
  std::vector<bool> can_center(graph.nodes.size());
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    const GraphNode& node = graph.nodes[index];
    const bool has_centered_inputs =
        std::ranges::all_of(node.inputs, [&](NodeIndex input) { return can_center[input]; });
    can_center[index] =
        is_mean_ignored[index] && (is_dense(node) || (has_centered_inputs && commutes_with_centering(graph, node)));
  }
  std::vector<bool> is_centered(graph.nodes.size());
  std::vector<bool> is_removed(graph.nodes.size());
  for (NodeIndex index = graph.nodes.size(); index-- > 1;) {
    GraphNode& node = graph.nodes[index];
    is_removed[index] = node.kind == NodeKind::kCentering && can_center[node.inputs[0]];
    if (is_centered[index] && node.kind == NodeKind::kConvolution) {
      subtract_row_means(node.bias);
    }
    if (is_centered[index] && is_dense(node)) {
      subtract_row_means(node.weights);
    } else if (is_centered[index] || is_removed[index]) {
      std::ranges::for_each(node.inputs, [&](NodeIndex input) { is_centered[input] = true; });
    }
  }
  return rebuild_graph(std::move(graph), [&](Graph& result, GraphNode node, const NodeOrigin& origin) {
    return is_removed[origin.index] ? node.inputs[0] : result.add_node(std::move(node));
  });
}

}  // namespace twinfer::compiler
