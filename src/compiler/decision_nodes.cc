#include "compiler/decision_nodes.h"

#include "compiler/float_evaluator.h"

namespace twinfer::compiler {
namespace {

// The largest result of a channel is drawn from this fraction of the function's range to its complement, so that the
// scans meet many segments of the table.
constexpr double kMinBoundaryFraction = 0.2;
// Of two logits of a Softmax whose classes are both uncertain.
constexpr double kMaxLogitDifference = 2;
// Above that of a rectifier at 0, and of a ReLU without any active element.
constexpr float kMaxInactiveSlope = 0.75;
// Of a rectifier's result while it is inactive, relative to its active one.
constexpr double kMaxInactiveFraction = 0.01;
// A channel with less of the active channels' variance adds under 12% to a score's error.
constexpr double kMinDominantFraction = 0.25;
// Per scan. A finding activates few channels, but the magnitudes do not tell its channel from a dead one.
constexpr size_t kMaxActivatedCount = 8;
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

std::vector<bool> find_head_activations(const Graph& graph) {
  std::vector<bool> is_head = find_logit_nodes(graph);
  std::vector<bool> results(graph.nodes.size());
  for (NodeIndex index = graph.nodes.size(); index-- > 1;) {
    const GraphNode& node = graph.nodes[index];
    results[index] = is_head[index] && (node.kind == NodeKind::kRelu || node.kind == NodeKind::kThreshold ||
                                        (node.function && !is_saturating(node)));
    for (const NodeIndex input : node.inputs) {
      is_head[input] =
          is_head[input] || (is_head[index] && (only_moves_or_scales(node) || node.get_position_count() == 1));
    }
  }
  for (const DecisionNode& decision : find_decision_nodes(graph)) {
    results[decision.index] = false;
  }
  return results;
}

ChannelMask find_inactive_channels(const Matrix& result_gradient, const Matrix& gradient) {
  return (gradient.array().abs() <= kMaxInactiveSlope * result_gradient.array().abs()).colwise().all();
}

std::vector<Eigen::Index> activate_dominant_channels(const ChannelMask& is_rare, const Matrix& magnitudes,
                                                     const Matrix& result_gradient, size_t scan, Matrix& gradient) {
  const auto sum_variances = [&](const Matrix& factors) -> ChannelVector {
    return (factors.cast<double>().array() * magnitudes.cast<double>().array()).square().colwise().sum();
  };
  const ChannelMask is_inactive = find_inactive_channels(result_gradient, gradient);
  const double min_variance = kMinDominantFraction * is_inactive.select(0, sum_variances(gradient)).sum();
  const ChannelMask is_dominant = is_rare && is_inactive && sum_variances(result_gradient) > min_variance;
  const size_t group_count = (is_dominant.count() + kMaxActivatedCount - 1) / kMaxActivatedCount;
  std::vector<Eigen::Index> channels;
  size_t dominant_count = 0;
  for (Eigen::Index channel = 0; channel < is_dominant.size(); ++channel) {
    if (is_dominant[channel] && dominant_count++ % group_count == scan % group_count) {
      gradient.col(channel) = result_gradient.col(channel);
      channels.push_back(channel);
    }
  }
  return channels;
}

std::vector<DecisionNode> list_inner_head_activations(const Graph& graph) {
  const std::vector<bool> is_head_activation = find_head_activations(graph);
  const std::vector<bool> is_logit = find_logit_nodes(graph);
  std::vector<DecisionNode> activations;
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    if (is_head_activation[index] && !is_logit[index] && graph.nodes[index].is_activation()) {
      activations.push_back({index});
    }
  }
  return activations;
}

std::vector<Matrix> evaluate_with_active_channels(const Graph& graph, std::span<const DecisionNode> activations,
                                                  const Matrix& input, std::span<const ChannelVector> peaks,
                                                  double input_fraction) {
  const auto activate_channels = [&](const DecisionNode& activation, Matrix& /*values*/, const auto& evaluate_node) {
    const GraphNode& node = graph.nodes[activation.index];
    Matrix result = evaluate_node();
    for (Eigen::Index channel = 0; channel < result.cols(); ++channel) {
      const double level = std::min<double>(input_fraction * peaks[node.inputs[0]][channel], node.upper_limit);
      if (peaks[activation.index][channel] < kMaxInactiveFraction * level) {
        result.col(channel) = result.col(channel).cwiseMax(static_cast<float>(level));
      }
    }
    return result;
  };
  return evaluate_with_decisions(graph, activations, input, activate_channels);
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
