// Minimizes cost + price * variance by coordinate descent, and bisects on the price.
#include "compiler/bit_allocation.h"

#include <cmath>
#include <map>

#include "compiler/decision_nodes.h"
#include "compiler/rewrites.h"
#include "compiler/spline_fitting.h"
#include "protocol/cost_model.h"

namespace twinfer::compiler {
namespace {

constexpr BitRange kNarrowActivationBits{kMinBits, 20};
// With the minimum, every shift and shortcut's multiplier has at most 30 bits.
constexpr BitRange kWideActivationBits{5, 24};
// A normalization's sum of squares has twice the bits of its input, and those of its number of terms.
constexpr int kMaxSquareSumBits = 51;
// Behind saturated gates a tensor has hardly any gradient, but large errors in it would end the saturation.
constexpr int kMinFactorBits = 8;
// A spline's table may add as much variance as its rounding, and adds about half as much.
constexpr double kSplineVarianceFactor = 1.5;
// Its product of the slope and the fraction makes a spline's bit cost about twice as much as a ReLU's.
constexpr double kSplineCostFactor = 2;
// The triple of a square grows with the square of its ring, in which each bit of the input counts twice.
constexpr double kSquareCostFactor = 10;
// Five bits leave a thousandth of the weights' variance, and a dealer's gate shifts them out in one flight.
constexpr int kPreferredResidualBits = 5;
constexpr int kMaxResidualBits = 8;
// Layers with at least this share of the largest weight variance get residuals in one step.
constexpr double kResidualBatchShare = 0.9;
// Half of it is for rounding the bias, and half for the ties of the shift, which all round upward.
constexpr double kBiasVarianceFactor = 2;
// If the rings limit the precision, this factor on the best miss rate saves several percent of the bytes.
constexpr double kRingLimitedFactor = 1.2;
// The Hessians omit the directions in which no calibration scan varies. For those, a convolution's typical weight has
// at least this many integer steps, as far as its ring allows.
constexpr double kMinWeightStepCount = 4;
// In the layer that gives logits, the relative error of the weights is also that of a rare finding's large logit.
constexpr double kMinLogitWeightStepCount = 256;
// The errors of n weights change their layer's gain like one error of 1 / sqrt(n) steps. Calibration does not show that
// either, unless a scan has the finding. This many steps keep it near 3e-4.
constexpr double kMinGainStepCount = 1024;
constexpr double kMinLogPrice = -16;
constexpr double kMaxLogPrice = 64;

// The relative variance gain * 4^(activation_bits of source - accumulator_bits of root).
struct WeightNoise {
  NodeIndex source = 0;
  NodeIndex root = 0;
  double gain = 0;
  // The activation bits of the source plus the bits that weight residuals can add.
  int residual_bit_budget = 0;
  // The root's accumulator bits should exceed the source's activation bits by at least this many.
  int min_added_bits = 0;
};

struct Layer {
  double accumulator_cost = 0;
  double activation_cost = 0;
  // For each scan, the variance from independent errors of one range in every element, and its weighted mean. The
  // other variances of a layer are relative to this one.
  Eigen::VectorXd scan_gains;
  double mean_gain = 0;
  double activation_gain = 0;  // 1 if the result is rounded.
  double bias_gain = 0;
  int residual_bits = 0;
  BitRange activation_bits{kMinBits, kWideActivationBits.maximum};
  std::vector<WeightNoise> incoming;
  std::vector<WeightNoise> outgoing;
  // A shortcut's multiplier is an integer, so its source has at most its root's accumulator bits.
  std::vector<NodeIndex> shortcut_roots;
};

// Convolutions of one tensor, or of concatenations that contain it, share its opening. Returns for each node the
// elements that a convolution of it opens, each divided by the number of convolutions that share it.
std::vector<double> count_opened_elements(const Graph& graph) {
  std::vector<double> reader_counts(graph.nodes.size());
  for (NodeIndex index = graph.nodes.size(); index-- > 1;) {
    const GraphNode& node = graph.nodes[index];
    for (const NodeIndex input : node.inputs) {
      reader_counts[input] +=
          node.kind == NodeKind::kConcatenation ? reader_counts[index] : node.kind == NodeKind::kConvolution;
    }
  }
  std::vector<double> element_counts(graph.nodes.size());
  for (NodeIndex index = 0; index < graph.nodes.size(); ++index) {
    const GraphNode& node = graph.nodes[index];
    if (node.kind != NodeKind::kConcatenation) {
      element_counts[index] = node.shape.get_element_count() / std::max(reader_counts[index], 1.0);
      continue;
    }
    for (const NodeIndex input : node.inputs) {
      element_counts[index] += element_counts[input];
    }
  }
  return element_counts;
}

int estimate_residual_bit_budget(const Graph& graph, const GraphNode& convolution, int max_ring_bits) {
  // Half of the residuals are positive, and those are a quarter of a step on average. This allows twice as much.
  double sum = static_cast<double>(convolution.weights.rows() + 1) / 4;
  for (NodeIndex input = convolution.inputs[0];
       graph.nodes[input].is_pool() || graph.nodes[input].kind == NodeKind::kResampling;
       input = graph.nodes[input].inputs[0]) {
    sum *= get_common_divisor(graph.nodes[input]);
  }
  return get_max_residual_sum_bits(max_ring_bits) - std::ilogb(sum) - 1;
}

// The accumulator bits beyond the input's activation bits at which the root mean square of the weights that are not 0
// is `step_count` integer steps, or more if they are few.
int compute_min_added_bits(const GraphNode& convolution, const ChannelVector& input_range,
                           const ChannelVector& output_range, double step_count) {
  double square_sum = 0;
  for (Eigen::Index row = 0; row < convolution.weights.rows(); ++row) {
    for (Eigen::Index channel = 0; channel < convolution.weights.cols(); ++channel) {
      const double weight = convolution.weights(row, channel) *
                            input_range[get_input_channel(convolution, row, channel)] / output_range[channel];
      square_sum += weight * weight;
    }
  }
  const auto weight_count = static_cast<double>((convolution.weights.array() != 0).count());
  step_count = std::max(step_count, kMinGainStepCount / std::sqrt(std::max(weight_count, 1.0)));
  const double bits = square_sum > 0 ? std::log2(step_count / std::sqrt(square_sum / weight_count)) : -INFINITY;
  return static_cast<int>(std::ceil(std::clamp<double>(bits, -kWideRingBits, kWideRingBits)));
}

std::vector<Layer> describe_layers(const Graph& graph, const Ranges& ranges, const Sensitivity& sensitivity,
                                   int max_ring_bits) {
  const std::vector<NodeIndex> roots = find_roots(graph);
  const std::vector<std::vector<NodeIndex>> channel_sources = find_channel_sources(graph);
  const std::vector<double> opened_element_counts = count_opened_elements(graph);
  const std::vector<bool> is_logit = find_logit_nodes(graph);
  const protocol::WidthCosts& costs = protocol::get_width_costs();
  std::vector<Layer> layers(graph.nodes.size());
  for (NodeIndex index = 0; index < graph.nodes.size(); ++index) {
    if (sensitivity.squared_gradients[index].size() > 0) {
      // A uniform error of one step has the variance 1 / 12.
      const ChannelVector variances = ranges[index].head(sensitivity.squared_gradients[index].cols()).square() / 12;
      layers[index].scan_gains = sensitivity.squared_gradients[index] * variances.matrix().transpose();
      layers[index].mean_gain = (sensitivity.compute_mean_squared_gradients(index) * variances).sum();
    }
  }
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    const GraphNode& node = graph.nodes[index];
    const std::vector<NodeIndex>& sources = channel_sources[node.inputs[0]];
    Layer& layer = layers[roots[index]];
    if (node.kind == NodeKind::kFunction) {
      layer.accumulator_cost += costs.accumulator_bit * node.shape.get_element_count();
      layer.activation_cost += kSplineCostFactor * costs.activation_bit * node.shape.get_element_count();
      const double input_gain = sensitivity.compute_mean_squared_gradients(index).sum();
      const double result_gain = sensitivity.splines.at(index).get_errors().rounding_gain;
      layer.activation_gain = kSplineVarianceFactor * (1 + (input_gain > 0 ? result_gain / input_gain : 0));
      layer.activation_bits = get_spline_bit_range(node, ranges[index][0]);
    } else if (node.kind == NodeKind::kTruncation || node.kind == NodeKind::kInverseDeviation) {
      layer.activation_cost += costs.activation_bit * node.shape.get_element_count();
      // An attention rounds its weights about as finely as its result.
      layer.activation_gain = graph.nodes[node.inputs[0]].kind == NodeKind::kAttention ? 2 : 1;
      layer.activation_bits.minimum = kMinFactorBits;
      layers[sources[0]].activation_cost += costs.accumulator_bit * node.shape.get_element_count();
      if (node.kind == NodeKind::kInverseDeviation) {
        layers[sources[0]].activation_bits.maximum =
            (kMaxSquareSumBits - static_cast<int>(std::bit_width(sources.size() - 1))) / 2;
        layers[sources[0]].activation_cost +=
            kSquareCostFactor * costs.opened_bit * graph.get_input_shape(node).get_element_count();
      }
    } else if (node.kind == NodeKind::kProduct) {
      const NodeIndex factor_source = channel_sources[node.inputs[1]][0];
      layers[factor_source].activation_cost += costs.accumulator_bit * node.shape.get_element_count();
      for (Layer* factor : {&layers[sources[0]], &layers[factor_source]}) {
        factor->activation_cost += costs.opened_bit * node.shape.get_element_count();
        factor->activation_bits.minimum = std::max(factor->activation_bits.minimum, kMinFactorBits);
      }
    } else if (node.kind == NodeKind::kAttention) {
      for (const NodeIndex input : node.inputs) {
        layers[input].activation_cost += costs.opened_bit * graph.nodes[input].shape.get_element_count();
        // An operand gets no guard bits, so its rounding errors must stay far below its range.
        layers[input].activation_bits.minimum = std::max(layers[input].activation_bits.minimum, kMinFactorBits);
      }
    } else if (node.is_activation()) {
      layer.activation_bits.maximum = node.max_activation_bits.value_or(layer.activation_bits.maximum);
      layer.accumulator_cost += costs.accumulator_bit * node.shape.get_element_count();
      // A stem with a narrow input only truncates, so its gate costs nothing for the bits above its shift.
      layer.activation_cost +=
          (node.has_narrow_input ? -costs.accumulator_bit : costs.activation_bit) * node.shape.get_element_count();
      layer.activation_gain = 1;
    } else if (node.kind == NodeKind::kConvolution) {
      layer.accumulator_cost += costs.opened_bit * opened_element_counts[node.inputs[0]];
      const WeightHessian& hessian = sensitivity.hessians.at(index);
      layer.bias_gain += kBiasVarianceFactor * hessian.get_bias_gain() + (node.bias.rows() > 1 ? 1 : 0);
      const ChannelVector channel_gains = hessian.compute_noise_gains() / ranges[node.inputs[0]].square();
      std::map<NodeIndex, double> gains;
      for (size_t channel = 0; channel < sources.size(); ++channel) {
        gains[sources[channel]] += channel_gains[channel];
      }
      const int min_added_bits =
          compute_min_added_bits(node, ranges[node.inputs[0]], ranges[roots[index]],
                                 is_logit[index] ? kMinLogitWeightStepCount : kMinWeightStepCount);
      for (const auto& [source, gain] : gains) {
        layer.incoming.push_back(
            {source, roots[index], gain, estimate_residual_bit_budget(graph, node, max_ring_bits), min_added_bits});
        layers[source].outgoing.push_back(layer.incoming.back());
      }
    } else if (node.kind == NodeKind::kThreshold) {
      for (const NodeIndex source : sources) {
        layers[source].activation_cost += costs.compared_bit * node.get_position_count();
      }
    } else if (node.kind == NodeKind::kMaxPool) {
      const auto& [rows, columns] = node.window;
      for (const NodeIndex source : sources) {
        layers[source].activation_cost +=
            costs.compared_bit * node.get_position_count() * ((rows.size - 1) * columns.stride + columns.size - 1);
      }
    }
    for (const NodeIndex input : node.inputs) {
      if ((node.kind == NodeKind::kAdd || node.is_activation()) && !graph.nodes[input].is_linear()) {
        layers[find_scale_source(graph, input)].shortcut_roots.push_back(roots[index]);
      }
    }
  }
  return layers;
}

// The relative variance from rounding a layer's weights.
double compute_weight_variance(const Layer& layer, const std::vector<Precision>& precisions) {
  double variance = 0;
  for (const auto& [source, root, gain, residual_bit_budget, min_added_bits] : layer.incoming) {
    const int input_bits = precisions[source].activation_bits;
    const int residual_bits = std::clamp(residual_bit_budget - input_bits, 0, layer.residual_bits);
    variance += std::ldexp(gain, 2 * (input_bits - precisions[root].accumulator_bits - residual_bits));
  }
  return variance;
}

double compute_parameter_variance(const Layer& layer, NodeIndex index, const std::vector<Precision>& precisions) {
  return std::ldexp(layer.bias_gain, -2 * precisions[index].accumulator_bits) +
         compute_weight_variance(layer, precisions);
}

double compute_layer_variance(const Layer& layer, NodeIndex index, const std::vector<Precision>& precisions) {
  return std::ldexp(layer.activation_gain, -2 * precisions[index].activation_bits) +
         compute_parameter_variance(layer, index, precisions);
}

// Sets `bits` to the value in [minimum, maximum] with the smallest `compute_objective()`.
template <typename Function>
void minimize_over_bits(int& bits, int minimum, int maximum, Function compute_objective) {
  std::pair<double, int> best = {INFINITY, minimum};
  for (bits = minimum; bits <= maximum; ++bits) {
    best = std::min(best, {compute_objective(), bits});
  }
  bits = best.second;
}

std::vector<Precision> allocate_at_price(const std::vector<Layer>& layers, const AllocationLimits& limits,
                                         double price) {
  const std::vector<int>& max_accumulator_bits = limits.max_accumulator_bits;
  const BitRange allowed_bits = limits.max_ring_bits > kNarrowRingBits ? kWideActivationBits : kNarrowActivationBits;
  std::vector<Precision> precisions(layers.size());
  precisions[0].activation_bits = limits.min_input_bits;
  for (NodeIndex index = 1; index < layers.size(); ++index) {
    precisions[index] = {max_accumulator_bits[index], kMinBits, layers[index].residual_bits};
  }
  const auto update_accumulator = [&](NodeIndex index, int minimum) {
    int& bits = precisions[index].accumulator_bits;
    // With the variance v at 0 bits, one more bit pays while 3/4 * price * v / 4^bits exceeds its cost.
    bits = 0;
    const double ratio = 0.75 * price * layers[index].mean_gain *
                         compute_parameter_variance(layers[index], index, precisions) /
                         std::max(layers[index].accumulator_cost, 1e-9);
    const int best_bits = static_cast<int>(std::ceil(std::log2(std::clamp(ratio, 1.0, 0x1p80)) / 2));
    for (const WeightNoise& weights : layers[index].incoming) {
      minimum = std::max(minimum, precisions[weights.source].activation_bits + weights.min_added_bits);
    }
    bits = std::min(std::max(best_bits, minimum), max_accumulator_bits[index]);
  };
  std::vector<int> min_accumulator_bits(layers.size(), kMinBits);
  for (int sweep = 0; sweep < 3; ++sweep) {
    for (NodeIndex index = limits.is_input_exact ? 1 : 0; index < layers.size(); ++index) {
      const Layer& layer = layers[index];
      if (layer.scan_gains.size() == 0) {
        continue;
      }
      int& bits = precisions[index].activation_bits;
      int max_bits = std::min({allowed_bits.maximum, layer.activation_bits.maximum, max_accumulator_bits[index]});
      for (const NodeIndex root : layer.shortcut_roots) {
        max_bits = std::min(max_bits, max_accumulator_bits[root]);
      }
      // The consumers' accumulators follow this width, which a step in one coordinate alone would not find.
      const auto compute_objective = [&] {
        update_accumulator(index, std::max(bits, min_accumulator_bits[index]));
        double objective = layer.activation_cost * bits + layer.accumulator_cost * precisions[index].accumulator_bits +
                           price * layer.mean_gain * compute_layer_variance(layer, index, precisions);
        for (size_t position = 0; position < layer.outgoing.size(); ++position) {
          const NodeIndex root = layer.outgoing[position].root;
          if (position == 0 || layer.outgoing[position - 1].root != root) {
            update_accumulator(root, kMinBits);
            objective += layers[root].accumulator_cost * precisions[root].accumulator_bits +
                         price * layers[root].mean_gain * compute_parameter_variance(layers[root], root, precisions);
          }
        }
        return objective;
      };
      const int min_bits = std::min(std::max(allowed_bits.minimum, layer.activation_bits.minimum), max_bits);
      minimize_over_bits(bits, index == 0 ? limits.min_input_bits : min_bits, max_bits, compute_objective);
      update_accumulator(index, std::max(bits, min_accumulator_bits[index]));
      for (const NodeIndex root : layer.shortcut_roots) {
        min_accumulator_bits[root] = std::max(min_accumulator_bits[root], bits);
      }
    }
  }
  return precisions;
}

BitAllocation predict_errors(const std::vector<Layer>& layers, std::span<const ScoreSample> scores,
                             const AllocationLimits& limits, std::vector<Precision> precisions) {
  BitAllocation allocation{std::move(precisions)};
  Eigen::VectorXd variances = Eigen::VectorXd::Zero(static_cast<Eigen::Index>(scores.size()));
  double largest_variance = 0;
  for (NodeIndex index = 0; index < layers.size(); ++index) {
    if (const Layer& layer = layers[index]; layer.scan_gains.size() > 0) {
      const double variance = compute_layer_variance(layer, index, allocation.precisions);
      variances += variance * layer.scan_gains;
      if (variance * layer.mean_gain > largest_variance) {
        largest_variance = variance * layer.mean_gain;
        allocation.noisiest_node = index;
      }
    }
  }
  allocation.deviations = variances.cwiseSqrt();
  allocation.miss_rate = compute_miss_rate(scores, allocation.deviations, limits.error_factor, limits.tolerance);
  return allocation;
}

// Returns false if no layer is left that they would improve.
bool add_weight_residuals(std::vector<Layer>& layers, const std::vector<Precision>& precisions, int residual_bits) {
  std::vector<double> variances(layers.size());
  std::ranges::transform(layers, variances.begin(), [&](const Layer& layer) {
    return layer.residual_bits > 0 ? 0 : layer.mean_gain * compute_weight_variance(layer, precisions);
  });
  const double largest = std::ranges::max(variances);
  for (size_t index = 0; largest > 0 && index < layers.size(); ++index) {
    if (variances[index] >= kResidualBatchShare * largest) {
      layers[index].residual_bits = residual_bits;
    }
  }
  return largest > 0;
}

// Gives as few layers as necessary weight residuals of `residual_bits`.
BitAllocation allocate_layers(std::vector<Layer> layers, const Sensitivity& sensitivity, const AllocationLimits& limits,
                              int residual_bits) {
  const auto allocate = [&](double log_price) {
    const double price = std::exp2(log_price) / (limits.tolerance * limits.tolerance);
    return predict_errors(layers, sensitivity.scores, limits, allocate_at_price(layers, limits, price));
  };
  BitAllocation most_precise = allocate(kMaxLogPrice);
  while (most_precise.miss_rate > kMaxMissRate) {
    if (!add_weight_residuals(layers, most_precise.precisions, residual_bits)) {
      return most_precise;
    }
    most_precise = allocate(kMaxLogPrice);
  }
  const double target = std::clamp(kRingLimitedFactor * most_precise.miss_rate, kTargetMissRate, kMaxMissRate);
  double low = kMinLogPrice;
  double high = kMaxLogPrice;
  while (high - low > 0.01) {
    const double middle = (low + high) / 2;
    (allocate(middle).miss_rate <= target ? high : low) = middle;
  }
  return allocate(high);
}

}  // namespace

BitAllocation allocate_bits(const Graph& graph, const Ranges& ranges, const Sensitivity& sensitivity,
                            const AllocationLimits& limits) {
  std::vector<Layer> layers = describe_layers(graph, ranges, sensitivity, limits.max_ring_bits);
  layers[0].activation_gain = limits.is_input_exact ? 0 : 1;
  const BitAllocation allocation = allocate_layers(layers, sensitivity, limits, kPreferredResidualBits);
  return allocation.miss_rate <= kMaxMissRate
             ? allocation
             : allocate_layers(std::move(layers), sensitivity, limits, kMaxResidualBits);
}

}  // namespace twinfer::compiler
