#include "compiler/rewrites.h"

#include <numeric>

namespace twinfer::compiler {
namespace {

// How a node's value is used. Unused consumers do not count.
struct Usage {
  size_t consumer_count = 0;
  bool needs_activation = false;  // A convolution or a pool reads it.
  bool is_output_term = false;    // It is an output, or is added into one.
};

std::vector<Usage> compute_usages(const Graph& graph) {
  std::vector<Usage> usages(graph.nodes.size());
  for (const GraphOutput& output : graph.outputs) {
    ++usages[output.node].consumer_count;
    usages[output.node].is_output_term = true;
  }
  for (NodeIndex index = graph.nodes.size(); index-- > 0;) {
    const GraphNode& node = graph.nodes[index];
    if (usages[index].consumer_count == 0) {
      continue;
    }
    for (const NodeIndex input : node.inputs) {
      ++usages[input].consumer_count;
      usages[input].needs_activation |= node.kind != NodeKind::kAdd && !node.is_activation();
      usages[input].is_output_term |= node.kind == NodeKind::kAdd && usages[index].is_output_term;
    }
  }
  return usages;
}

// Copies the used nodes in order. `emit_node(result, node, old_index)` gets each node with its inputs renumbered, and
// returns the index in `result` that stands for it.
template <typename Function>
Graph rebuild_graph(Graph graph, const std::vector<Usage>& usages, Function emit_node) {
  Graph result{.outputs = graph.outputs, .input_layout = graph.input_layout};
  std::vector<NodeIndex> new_indices(graph.nodes.size());
  for (NodeIndex index = 0; index < graph.nodes.size(); ++index) {
    if (usages[index].consumer_count > 0) {
      for (NodeIndex& input : graph.nodes[index].inputs) {
        input = new_indices[input];
      }
      new_indices[index] = emit_node(result, std::move(graph.nodes[index]), index);
    }
  }
  for (GraphOutput& output : result.outputs) {
    output.node = new_indices[output.node];
  }
  return result;
}

bool is_affine_map(const GraphNode& node, const ring::Shape& input_shape) {
  return node.kind == NodeKind::kConvolution && node.window == ring::Window{} && node.shape == input_shape &&
         node.group_count == input_shape.channel_count;
}

Graph fold_affine_maps(Graph graph) {
  const std::vector<Usage> usages = compute_usages(graph);
  std::vector<bool> is_foldable;
  for (const GraphNode& node : graph.nodes) {
    is_foldable.push_back(!node.inputs.empty() && is_affine_map(node, graph.nodes[node.inputs[0]].shape) &&
                          graph.nodes[node.inputs[0]].kind == NodeKind::kConvolution &&
                          usages[node.inputs[0]].consumer_count == 1);
  }
  return rebuild_graph(std::move(graph), usages, [&](Graph& result, GraphNode node, NodeIndex old_index) {
    if (!is_foldable[old_index]) {
      return result.add_node(std::move(node));
    }
    GraphNode& convolution = result.nodes[node.inputs[0]];
    convolution.weights.array().rowwise() *= node.weights.row(0).array();
    convolution.bias = convolution.bias.cwiseProduct(node.weights.row(0)) + node.bias;
    return node.inputs[0];
  });
}

bool is_shortcut(const Graph& graph, NodeIndex index) {
  while (graph.nodes[index].kind == NodeKind::kMaxPool) {
    index = graph.nodes[index].inputs[0];
  }
  return graph.nodes[index].is_activation();
}

// A secret identity map, which converts a tensor to any scale.
NodeIndex add_scale_conversion(Graph& graph, NodeIndex input) {
  const uint32_t channel_count = graph.nodes[input].shape.channel_count;
  return graph.add_affine_map(graph.nodes[input].name + "/convert", input, ChannelVector::Ones(channel_count),
                              ChannelVector::Zero(channel_count));
}

Graph form_linear_trees(Graph graph) {
  const std::vector<Usage> usages = compute_usages(graph);
  Graph trees = rebuild_graph(std::move(graph), usages, [&](Graph& result, GraphNode node, NodeIndex old_index) {
    const Usage& usage = usages[old_index];
    if (node.kind == NodeKind::kAdd || node.is_activation()) {
      const bool allows_shortcut = node.is_activation() || !usage.is_output_term;
      for (NodeIndex& input : node.inputs) {
        if (!result.nodes[input].is_linear() && !(allows_shortcut && is_shortcut(result, input))) {
          input = add_scale_conversion(result, input);
        }
      }
    }
    const NodeIndex index = result.add_node(std::move(node));
    const GraphNode& added = result.nodes[index];
    if (added.is_linear() && (usage.needs_activation || usage.consumer_count > 1)) {
      return result.add_node({added.name + "/rescale", NodeKind::kRescale, {index}, added.shape});
    }
    return index;
  });
  for (GraphOutput& output : trees.outputs) {
    if (!trees.nodes[output.node].is_linear()) {
      output.node = add_scale_conversion(trees, output.node);
    }
  }
  return trees;
}

}  // namespace

Graph rewrite_graph(Graph graph) { return form_linear_trees(fold_affine_maps(std::move(graph))); }

NodeIndex find_scale_source(const Graph& graph, NodeIndex node_index) {
  while (node_index != 0 && !graph.nodes[node_index].is_activation()) {
    node_index = graph.nodes[node_index].inputs[0];
  }
  return node_index;
}

std::vector<NodeIndex> find_roots(const Graph& graph) {
  std::vector<NodeIndex> roots(graph.nodes.size());
  std::iota(roots.begin(), roots.end(), 0);
  for (NodeIndex index = graph.nodes.size(); index-- > 0;) {
    for (const NodeIndex input : graph.nodes[index].inputs) {
      if (graph.nodes[input].is_linear()) {
        roots[input] = roots[index];
      }
    }
  }
  return roots;
}

}  // namespace twinfer::compiler
