// The Sigmoids and Softmaxes on shares that decide about a finding. Calibration may have no scan with that finding, so
// the compiler also evaluates each scan as if it had it (journal/rare-findings.md).
#pragma once

#include <random>

#include "compiler/graph.h"

namespace twinfer::compiler {

struct DecisionNode {
  NodeIndex index = 0;
  // No layer's activation follows on some path to an output. Otherwise the node is a map that gates a product.
  bool is_final = false;
};

// In ascending order. `graph` is rewritten.
std::vector<DecisionNode> find_decision_nodes(const Graph& graph);

// Those of `decisions` that depend on no other one.
std::vector<NodeIndex> list_first_decisions(const Graph& graph, std::span<const DecisionNode> decisions);

// Indexed by node: whether no activation separates it from a decision node, a score or a map's activation.
std::vector<bool> find_logit_nodes(const Graph& graph);

// Indexed by node: whether it is a ReLU or a similar activation of the last layer or of a dense head, and no decision.
// One of its channels may stand for a finding.
std::vector<bool> find_head_activations(const Graph& graph);

using ChannelMask = Eigen::Array<bool, 1, Eigen::Dynamic>;

// From one scan's gradients by such an activation's result and by its input.
ChannelMask find_inactive_channels(const Matrix& result_gradient, const Matrix& gradient);

// Gives the slope 1 to the rare channels that are inactive in this scan, and whose effect would not be small beside the
// active channels'. Of many, `scan` selects a group. The `magnitudes` of the inputs stand for their errors. Returns
// those channels.
std::vector<Eigen::Index> activate_dominant_channels(const ChannelMask& is_rare, const Matrix& magnitudes,
                                                     const Matrix& result_gradient, size_t scan, Matrix& gradient);

// The head activations that precede another one, whose range must cover their channels' findings.
std::vector<DecisionNode> list_inner_head_activations(const Graph& graph);

// As evaluate_graph(), but each channel of the `activations` that stays inactive by its calibrated `peaks` has
// `input_fraction` of its input's peak.
std::vector<Matrix> evaluate_with_active_channels(const Graph& graph, std::span<const DecisionNode> activations,
                                                  const Matrix& input, std::span<const ChannelVector> peaks,
                                                  double input_fraction);

// As evaluate_graph(), but adds a constant to each input channel of the `decisions`, which puts its largest element
// near the decision boundary.
std::vector<Matrix> evaluate_at_boundaries(const Graph& graph, std::span<const DecisionNode> decisions,
                                           const Matrix& input, std::mt19937& generator);

// As evaluate_graph(), but the final `decisions` have their largest result, or without `is_open` their smallest. With
// `is_open`, so have the others in each channel that stays closed by its calibrated `peaks`, which are indexed by node.
std::vector<Matrix> evaluate_at_limits(const Graph& graph, std::span<const DecisionNode> decisions, const Matrix& input,
                                       std::span<const ChannelVector> peaks, bool is_open);

}  // namespace twinfer::compiler
