#include "compiler/decision_nodes.h"

#include "compiler/float_evaluator.h"

namespace twinfer::compiler {
namespace {

// The largest result of a channel is drawn from this fraction of the function's range to its complement, so that the
// scans meet many segments of the table.
constexpr double kMinBoundaryFraction = 0.2;
// Of two logits of a Softmax whose classes are both uncertain.
constexpr double kMaxLogitDifference = 2;
constexpr int kBoundaryBisectionCount = 16;

// A Sigmoid, a Softmax, a Clip, and any other function that is constant on both sides.
bool is_saturating(const GraphNode& node) { return node.function ? !node.function->is_rectifier() : node.is_clipped(); }

double get_lower_limit(const GraphNode& node) { return node.function ? node.function->get_min_residual() : 0; }
double get_upper_limit(const GraphNode& node) {
  return node.function ? node.function->get_max_residual() : node.upper_limit;
}

// The same on every platform, unlike std::uniform_real_distribution.
double draw_number(std::mt19937& generator, double minimum, double maximum) {
  return std::lerp(minimum, maximum, static_cast<double>(generator()) / std::mt19937::max());
}

// An input at which the node's result is at `fraction` of its range.
double find_boundary_input(const GraphNode& node, double fraction) {
  if (!node.function) {
    return fraction * node.upper_limit;
  }
  const double level = fraction * std::max(-get_lower_limit(node), get_upper_limit(node));
  double begin = 0;
  double end = node.function->get_table_end();
  for (int step = 0; step < kBoundaryBisectionCount; ++step) {
    const double middle = (begin + end) / 2;
    (std::abs(node.function->evaluate_residual(middle)) < level ? begin : end) = middle;
  }
  return end;
}

bool only_moves_or_scales(const GraphNode& node) {
  return node.is_linear() || node.is_pool() || node.kind == NodeKind::kResampling || node.kind == NodeKind::kRescale ||
         node.kind == NodeKind::kConcatenation || node.kind == NodeKind::kTruncation ||
         node.kind == NodeKind::kFlattening;
}

// Indexed by node: whether it saturates, and is no layer's activation such as ReLU6. A Clip to another limit than 1 is
// none if only a scaling separates it from an output, as in relu6(x + 3) / 6.
std::vector<bool> find_saturating_nodes(const Graph& graph) {
  std::vector<bool> is_scaled_to_output(graph.nodes.size());
  for (const GraphOutput& output : graph.outputs) {
    is_scaled_to_output[output.node] = is_scaled_to_output[output.node] || !output.has_client_activation();
  }
  std::vector<bool> results(graph.nodes.size());
  for (NodeIndex index = graph.nodes.size(); index-- > 1;) {
    const GraphNode& node = graph.nodes[index];
    results[index] = is_saturating(node) && (node.function || node.upper_limit == 1 || is_scaled_to_output[index]);
    const bool keeps_channels =
        node.kind != NodeKind::kConvolution || (node.group_count == node.shape.channel_count &&
                                                node.group_count == graph.nodes[node.inputs[0]].shape.channel_count);
    for (const NodeIndex input : node.inputs) {
      is_scaled_to_output[input] =
          is_scaled_to_output[input] || (is_scaled_to_output[index] && only_moves_or_scales(node) && keeps_channels);
    }
  }
  return results;
}

// A decision's result is `compute_decision(decision, input_tensor, evaluate_node)`.
template <typename Function>
std::vector<Matrix> evaluate_with_decisions(const Graph& graph, std::span<const DecisionNode> decisions,
                                            const Matrix& input, Function compute_decision) {
  std::vector<Matrix> tensors = {input};
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    const auto evaluate_node = [&] {
      return get_float_operation(graph.nodes[index].kind).evaluate_node({graph, index, tensors});
    };
    const auto decision = std::ranges::find(decisions, index, &DecisionNode::index);
    tensors.push_back(decision == decisions.end()
                          ? evaluate_node()
                          : compute_decision(*decision, tensors[graph.nodes[index].inputs[0]], evaluate_node));
  }
  return tensors;
}

}  // namespace

std::vector<DecisionNode> find_decision_nodes(const Graph& graph) {
  const std::vector<bool> saturating_nodes = find_saturating_nodes(graph);
  // A ReLU of such a node is a clip or a quantization of probabilities, and no layer's activation.
  std::vector<bool> follows_decision(graph.nodes.size());
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    const GraphNode& node = graph.nodes[index];
    follows_decision[index] =
        saturating_nodes[index] ||
        (!node.function && std::ranges::all_of(node.inputs, [&](NodeIndex input) { return follows_decision[input]; }));
  }
  std::vector<bool> is_final(graph.nodes.size());
  std::vector<bool> is_factor(graph.nodes.size());
  for (const GraphOutput& output : graph.outputs) {
    is_final[output.node] = is_final[output.node] || output.is_mask || !graph.is_map(output);
  }
  std::vector<DecisionNode> decisions;
  for (NodeIndex index = graph.nodes.size(); index-- > 1;) {
    const GraphNode& node = graph.nodes[index];
    const bool is_product = node.kind == NodeKind::kProduct;
    const bool is_clip = !node.function && follows_decision[node.inputs[0]];
    const bool is_decision = (saturating_nodes[index] && !is_clip) || node.is_softmax_part;
    if (is_decision && (is_final[index] || (is_factor[index] && node.get_position_count() > 1))) {
      decisions.push_back({index, is_final[index]});
    }
    const bool passes_on = only_moves_or_scales(node) || is_product || is_clip || node.is_softmax_part;
    for (const NodeIndex input : node.inputs) {
      is_final[input] = is_final[input] || (is_final[index] && passes_on);
      is_factor[input] =
          is_factor[input] || (follows_decision[input] && (is_product || (is_factor[index] && passes_on)));
    }
  }
  std::ranges::reverse(decisions);
  return decisions;
}

std::vector<NodeIndex> list_first_decisions(const Graph& graph, std::span<const DecisionNode> decisions) {
  std::vector<NodeIndex> first_decisions;
  std::vector<bool> depends_on_decision(graph.nodes.size());
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    depends_on_decision[index] =
        std::ranges::any_of(graph.nodes[index].inputs, [&](NodeIndex input) { return depends_on_decision[input]; });
    if (!depends_on_decision[index] && std::ranges::count(decisions, index, &DecisionNode::index) > 0) {
      first_decisions.push_back(index);
      depends_on_decision[index] = true;
    }
  }
  return first_decisions;
}

std::vector<bool> find_logit_nodes(const Graph& graph) {
  std::vector<bool> is_logit(graph.nodes.size());
  for (const GraphOutput& output : graph.outputs) {
    is_logit[output.node] = is_logit[output.node] || output.has_client_activation() || !graph.is_map(output);
  }
  for (const DecisionNode& decision : find_decision_nodes(graph)) {
    is_logit[graph.nodes[decision.index].inputs[0]] = true;
  }
  for (NodeIndex index = graph.nodes.size(); index-- > 1;) {
    for (const NodeIndex input : graph.nodes[index].inputs) {
      is_logit[input] = is_logit[input] || (is_logit[index] && only_moves_or_scales(graph.nodes[index]));
    }
  }
  return is_logit;
}

std::vector<Matrix> evaluate_at_boundaries(const Graph& graph, std::span<const DecisionNode> decisions,
                                           const Matrix& input, std::mt19937& generator) {
  const double fraction = draw_number(generator, kMinBoundaryFraction, 1 - kMinBoundaryFraction);
  const auto move_to_boundary = [&](const DecisionNode& decision, Matrix& values, const auto& evaluate_node) {
    const GraphNode& node = graph.nodes[decision.index];
    if (is_saturating(node)) {
      const Eigen::RowVectorXf maxima = values.colwise().maxCoeff();
      values = (values.rowwise() - maxima).array() + static_cast<float>(find_boundary_input(node, fraction));
      return evaluate_node();
    }
    // A step of a Softmax's denominator keeps its result, and only the backward pass sees two uncertain classes.
    Matrix result = evaluate_node();
    for (float& value : values.reshaped()) {
      value = static_cast<float>(draw_number(generator, -kMaxLogitDifference, kMaxLogitDifference));
    }
    return result;
  };
  return evaluate_with_decisions(graph, decisions, input, move_to_boundary);
}

std::vector<Matrix> evaluate_at_limits(const Graph& graph, std::span<const DecisionNode> decisions, const Matrix& input,
                                       std::span<const ChannelVector> peaks, bool is_open) {
  const auto move_to_limit = [&](const DecisionNode& decision, Matrix& values, const auto& evaluate_node) {
    const GraphNode& node = graph.nodes[decision.index];
    if (!is_saturating(node) && is_open) {
      values = -values;  // The other class of a Softmax becomes the likely one.
    }
    Matrix result = evaluate_node();
    for (Eigen::Index channel = 0; is_saturating(node) && channel < result.cols(); ++channel) {
      if (decision.is_final || (is_open && peaks[decision.index][channel] < get_upper_limit(node) / 2)) {
        result.col(channel).setConstant(static_cast<float>(is_open ? get_upper_limit(node) : get_lower_limit(node)));
      }
    }
    return result;
  };
  return evaluate_with_decisions(graph, decisions, input, move_to_limit);
}

}  // namespace twinfer::compiler
