#include "compiler/rewrites.h"

#include <numeric>

#include "compiler/centering_folding.h"
#include "compiler/folding.h"
#include "compiler/graph_rebuild.h"
#include "compiler/token_pruning.h"

namespace twinfer::compiler {
namespace {

// How a node's value is used. Unused consumers do not count.
struct Usage {
  bool needs_activation = false;  // It has several consumers, or one that is not an Add or an activation.
  bool needs_own_scale = false;  // It is, or is added into, an output or the input of an activation with a fixed scale.
  // A normalization reads it. Its other consumers share that one's Rescale, which saves a gate.
  bool needs_uniform_range = false;

  // For an Add.
  bool allows_shortcut() const { return !needs_uniform_range && (needs_activation || !needs_own_scale); }
};

bool is_normalization_input(const GraphNode& node) { return node.has_uniform_range && !node.max_activation_bits; }

std::vector<Usage> compute_usages(const Graph& graph) {
  const std::vector<size_t> consumer_counts = count_consumers(graph);
  std::vector<Usage> usages(graph.nodes.size());
  for (const GraphOutput& output : graph.outputs) {
    usages[output.node].needs_own_scale = true;
  }
  for (NodeIndex index = graph.nodes.size(); index-- > 0;) {
    const GraphNode& node = graph.nodes[index];
    if (consumer_counts[index] == 0) {
      continue;
    }
    usages[index].needs_activation |= consumer_counts[index] > 1;
    const bool fixes_scale =
        node.has_fixed_scale() || (node.kind == NodeKind::kAdd && !usages[index].allows_shortcut());
    for (const NodeIndex input : node.inputs) {
      usages[input].needs_activation |= node.kind != NodeKind::kAdd && !node.is_activation();
      usages[input].needs_own_scale |= fixes_scale;
      usages[input].needs_uniform_range |= is_normalization_input(node);
    }
  }
  return usages;
}

bool is_shortcut(const Graph& graph, NodeIndex index) {
  const GraphNode& source = graph.nodes[find_scale_source(graph, index)];
  return source.is_activation() && !source.has_fixed_scale();
}

// A secret identity map, which converts a tensor to any scale.
NodeIndex add_scale_conversion(Graph& graph, NodeIndex input) {
  return graph.add_affine_map(graph.nodes[input].name + "/convert", input, 1, 0);
}

// A max pool's gates have several times the elements of those after it. If a convolution opens its result anyway, a
// shortcut from it is converted, so that it need not share their wider ranges.
Graph convert_pooled_shortcuts(Graph graph) {
  std::vector<bool> is_opened(graph.nodes.size());
  for (const GraphNode& node : graph.nodes) {
    if (node.kind == NodeKind::kConvolution) {
      is_opened[node.inputs[0]] = true;
    }
  }
  std::vector<std::vector<NodeIndex>> original_inputs(graph.nodes.size());
  std::ranges::transform(graph.nodes, original_inputs.begin(), &GraphNode::inputs);
  return rebuild_graph(std::move(graph), [&](Graph& result, GraphNode node, const NodeOrigin& origin) {
    for (size_t term = 0; node.kind == NodeKind::kAdd && term < node.inputs.size(); ++term) {
      if (result.nodes[node.inputs[term]].kind == NodeKind::kMaxPool &&
          is_opened[original_inputs[origin.index][term]]) {
        node.inputs[term] = add_scale_conversion(result, node.inputs[term]);
      }
    }
    return result.add_node(std::move(node));
  });
}

Graph form_linear_trees(Graph graph) {
  const std::vector<Usage> usages = compute_usages(graph);
  Graph trees = rebuild_graph(std::move(graph), [&](Graph& result, GraphNode node, const NodeOrigin& origin) {
    const Usage& usage = usages[origin.index];
    if (is_normalization_input(node) && is_normalization_input(result.nodes[node.inputs[0]])) {
      return node.inputs[0];
    }
    if (node.kind == NodeKind::kAdd || node.is_activation()) {
      const bool allows_shortcut = node.is_activation() ? !node.has_fixed_scale() : usage.allows_shortcut();
      for (NodeIndex& input : node.inputs) {
        if (!result.nodes[input].is_linear() && !(allows_shortcut && is_shortcut(result, input))) {
          input = add_scale_conversion(result, input);
        }
      }
    }
    const NodeIndex index = result.add_node(std::move(node));
    const GraphNode& added = result.nodes[index];
    if (added.is_linear() && usage.needs_activation) {
      return result.add_node({.name = added.name + "/rescale",
                              .kind = NodeKind::kRescale,
                              .inputs = {index},
                              .shape = added.shape,
                              .has_uniform_range = usage.needs_uniform_range});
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

// Whether all channels of a node that is not linear inherit their scales from one node other than the input.
bool has_one_scale_source(const Graph& graph, NodeIndex index) {
  while (graph.nodes[index].inputs.size() == 1 && !graph.nodes[index].has_own_scale()) {
    index = graph.nodes[index].inputs[0];
  }
  return graph.nodes[index].has_own_scale();
}

// A product has the bits of both factors, and a sum over many positions several more than its mean needs.
Graph add_truncations(Graph graph) {
  constexpr double kMaxUntruncatedDivisor = 16;
  const bool truncates_pools = graph.has_spline_or_product();
  return rebuild_graph(std::move(graph), [&](Graph& result, GraphNode node, const NodeOrigin&) {
    const bool is_product = node.kind == NodeKind::kProduct;
    const bool is_attention = node.kind == NodeKind::kAttention;
    for (NodeIndex& input : node.inputs) {
      if (is_product && !has_one_scale_source(result, input)) {
        const ring::Shape shape = result.nodes[input].shape;
        input =
            result.add_node({node.name + "/rescale", NodeKind::kRescale, {add_scale_conversion(result, input)}, shape});
      }
    }
    const bool is_wide_sum = (truncates_pools || node.kind == NodeKind::kResampling) &&
                             get_common_divisor(node) > kMaxUntruncatedDivisor &&
                             has_one_scale_source(result, node.inputs[0]);
    GraphNode truncation{node.name + "/truncate", NodeKind::kTruncation, {}, node.shape};
    truncation.inputs = {result.add_node(std::move(node))};
    return is_product || is_attention || is_wide_sum ? result.add_node(std::move(truncation)) : truncation.inputs[0];
  });
}

}  // namespace

Graph rewrite_graph(Graph graph) {
  graph = prune_unread_tokens(std::move(graph));
  Graph distributed = distribute_affine_maps(fold_centerings(fold_adjacent_nodes(std::move(graph))));
  return add_truncations(form_linear_trees(convert_pooled_shortcuts(fold_adjacent_nodes(std::move(distributed)))));
}

Graph requantize_average_pools(Graph graph) {
  return rebuild_graph(std::move(graph), [](Graph& result, GraphNode node, const NodeOrigin&) {
    const NodeIndex index = result.add_node(node);
    if (node.kind != NodeKind::kAveragePool || node.get_tap_count() == 1) {
      return index;
    }
    const bool is_non_negative = result.nodes[node.inputs[0]].kind == NodeKind::kRelu;
    return result.add_node({node.name + "/rescale",
                            is_non_negative ? NodeKind::kRelu : NodeKind::kRescale,
                            {add_scale_conversion(result, index)},
                            node.shape});
  });
}

NodeIndex find_scale_source(const Graph& graph, NodeIndex shortcut) {
  while (graph.nodes[shortcut].kind == NodeKind::kMaxPool) {
    shortcut = graph.nodes[shortcut].inputs[0];
  }
  return shortcut;
}

std::vector<std::vector<NodeIndex>> find_channel_sources(const Graph& graph) {
  std::vector<std::vector<NodeIndex>> sources(graph.nodes.size());
  for (NodeIndex index = 0; index < graph.nodes.size(); ++index) {
    const GraphNode& node = graph.nodes[index];
    if (index == 0 || node.has_own_scale()) {
      sources[index].assign(node.shape.channel_count, index);
    } else if (node.kind == NodeKind::kAttention) {
      sources[index] = sources[node.inputs[2]];
    } else if (node.kind == NodeKind::kProduct || node.kind == NodeKind::kGrouping) {
      sources[index].assign(node.shape.channel_count, sources[node.inputs[0]][0]);
    } else if (!node.is_linear()) {
      for (const NodeIndex input : node.inputs) {
        sources[index].insert(sources[index].end(), sources[input].begin(), sources[input].end());
      }
    }
  }
  return sources;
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
