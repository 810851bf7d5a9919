#include "compiler/inverse_deviation_pattern.h"

namespace twinfer::compiler {
namespace {

using MatchedNode = std::optional<NodeIndex>;

bool is_inverse_root(const ScalarFunction& function) {
  constexpr int kMaxExponent = 96;
  for (int exponent = -kMaxExponent; exponent <= kMaxExponent; exponent += 2) {
    if (function(std::ldexp(1, exponent)) != std::ldexp(1, -exponent / 2)) {
      return false;
    }
  }
  return true;
}

// Each function returns the operand of `index` if that node has its form.
struct VarianceMatcher {
  const Graph& graph;

  MatchedNode match_affine_map(MatchedNode index, float factor) const {
    if (!index) {
      return std::nullopt;
    }
    const GraphNode& node = graph.nodes[*index];
    return graph.is_affine_map(node) && node.weights.isConstant(factor, 0) && node.bias.size() == 1
               ? MatchedNode(node.inputs[0])
               : std::nullopt;
  }

  MatchedNode match_mean(MatchedNode index) const {
    if (!index) {
      return std::nullopt;
    }
    const GraphNode& node = graph.nodes[*index];
    return node.is_channel_map && node.weights.cols() == 1 &&
                   node.weights.isConstant(1 / static_cast<float>(node.weights.rows()), 0)
               ? MatchedNode(node.inputs[0])
               : std::nullopt;
  }

  MatchedNode match_square(MatchedNode index) const {
    if (!index) {
      return std::nullopt;
    }
    const GraphNode& node = graph.nodes[*index];
    return node.kind == NodeKind::kProduct && node.inputs[0] == node.inputs[1] ? MatchedNode(node.inputs[0])
                                                                               : std::nullopt;
  }

  // mean(x^2) - mean(x)^2.
  MatchedNode match_variance(NodeIndex index) const {
    const GraphNode& node = graph.nodes[index];
    if (node.kind != NodeKind::kAdd || !graph.nodes[node.inputs[1]].bias.isZero(0)) {
      return std::nullopt;
    }
    const MatchedNode source = match_square(match_mean(node.inputs[0]));
    return source == match_mean(match_square(match_affine_map(node.inputs[1], -1))) ? source : std::nullopt;
  }
};

}  // namespace

std::optional<NodeIndex> add_inverse_deviation(Graph& graph, const std::string& name, NodeIndex input,
                                               const ScalarFunction& function) {
  const VarianceMatcher matcher{graph};
  const MatchedNode summand = matcher.match_affine_map(input, 1);
  if (!summand || !(graph.nodes[input].bias(0, 0) > 0) || !is_inverse_root(function)) {
    return std::nullopt;
  }
  const double epsilon = graph.nodes[input].bias(0, 0);
  // A variance is never negative.
  const GraphNode& node = graph.nodes[*summand];
  const NodeIndex statistic = node.kind == NodeKind::kRelu && !node.is_clipped() ? node.inputs[0] : *summand;
  const MatchedNode centered_source = matcher.match_variance(statistic);
  const MatchedNode source = centered_source ? centered_source : matcher.match_square(matcher.match_mean(statistic));
  if (!source) {
    return std::nullopt;
  }
  // Of the normalization, only its factor is used.
  return graph.nodes[graph.add_normalization(name, *source, centered_source.has_value(), epsilon)].inputs[1];
}

}  // namespace twinfer::compiler
