// Minimizes cost + price * variance by coordinate descent, and bisects on the price.
#include "compiler/bit_allocation.h"

#include <cmath>

#include "compiler/rewrites.h"

namespace twinfer::compiler {
namespace {

// The cost of one more bit of width per element, in bits on the peer link. A dealer bit counts a quarter, which
// weighs a scan's peer traffic and dealer traffic about equally.
constexpr double kDealerWeight = 0.25;
constexpr double kRequantizeCost = 1 + 3.75 * kDealerWeight;
constexpr double kConvolutionInputCost = 1 + 6 * kDealerWeight;
constexpr double kComparisonCost = 1 + 6 * kDealerWeight;
constexpr int kMaxActivationBits = 20;

// The variance gain * 4^(activation_bits of source - accumulator_bits of root).
struct WeightNoise {
  NodeIndex source = 0;
  NodeIndex root = 0;
  double gain = 0;
};

struct Layer {
  double accumulator_cost = 0;
  double activation_cost = 0;
  double activation_gain = 0;
  std::vector<WeightNoise> incoming;
  std::vector<WeightNoise> outgoing;
  // A shortcut's multiplier is an integer, so its source has at most its root's accumulator bits.
  std::vector<NodeIndex> shortcut_roots;
};

std::vector<Layer> describe_layers(const Graph& graph, const Statistics& statistics) {
  const std::vector<NodeIndex> roots = find_roots(graph);
  std::vector<Layer> layers(graph.nodes.size());
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    const GraphNode& node = graph.nodes[index];
    const double element_count = node.shape.get_element_count();
    const NodeIndex source = find_scale_source(graph, node.inputs[0]);
    Layer& layer = layers[roots[index]];
    if (node.is_activation()) {
      layer.accumulator_cost += kRequantizeCost * element_count;
      layer.activation_gain = statistics[index].noise_gain;
    } else if (node.kind == NodeKind::kConvolution) {
      layer.accumulator_cost += kConvolutionInputCost * graph.nodes[node.inputs[0]].shape.get_element_count();
      layer.incoming.push_back({source, roots[index], statistics[index].noise_gain});
      layers[source].outgoing.push_back(layer.incoming.back());
    } else if (node.kind == NodeKind::kMaxPool) {
      const auto& [rows, columns] = node.window;
      layers[source].activation_cost +=
          kComparisonCost * element_count * ((rows.size - 1) * columns.stride + columns.size - 1);
    }
    for (const NodeIndex input : node.inputs) {
      if ((node.kind == NodeKind::kAdd || node.is_activation()) && !graph.nodes[input].is_linear()) {
        layers[find_scale_source(graph, input)].shortcut_roots.push_back(roots[index]);
      }
    }
  }
  return layers;
}

double sum_weight_variance(const std::vector<WeightNoise>& noises, const std::vector<Precision>& precisions) {
  double variance = 0;
  for (const auto& [source, root, gain] : noises) {
    variance += std::ldexp(gain, 2 * (precisions[source].activation_bits - precisions[root].accumulator_bits));
  }
  return variance;
}

double compute_layer_variance(const Layer& layer, NodeIndex index, const std::vector<Precision>& precisions) {
  return std::ldexp(layer.activation_gain, -2 * precisions[index].activation_bits) +
         sum_weight_variance(layer.incoming, precisions);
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

BitAllocation allocate_at_price(const std::vector<Layer>& layers, const std::vector<int>& max_accumulator_bits,
                                double price) {
  std::vector<Precision> precisions(layers.size());
  precisions[0].activation_bits = kInputBits;
  for (NodeIndex index = 1; index < layers.size(); ++index) {
    precisions[index] = {max_accumulator_bits[index], kMinBits};
  }
  const auto update_accumulator = [&](NodeIndex index, int minimum) {
    int& bits = precisions[index].accumulator_bits;
    minimize_over_bits(bits, std::min(minimum, max_accumulator_bits[index]), max_accumulator_bits[index], [&] {
      return layers[index].accumulator_cost * bits + price * sum_weight_variance(layers[index].incoming, precisions);
    });
  };
  std::vector<int> min_accumulator_bits(layers.size(), kMinBits);
  for (int sweep = 0; sweep < 3; ++sweep) {
    for (NodeIndex index = 1; index < layers.size(); ++index) {
      const Layer& layer = layers[index];
      int& bits = precisions[index].activation_bits;
      int max_bits = std::min(kMaxActivationBits, max_accumulator_bits[index]);
      for (const NodeIndex root : layer.shortcut_roots) {
        max_bits = std::min(max_bits, max_accumulator_bits[root]);
      }
      // The consumers' accumulators follow this width, which a step in one coordinate alone would not find.
      const auto compute_objective = [&] {
        update_accumulator(index, std::max(bits, min_accumulator_bits[index]));
        double objective = layer.activation_cost * bits + layer.accumulator_cost * precisions[index].accumulator_bits +
                           price * compute_layer_variance(layer, index, precisions);
        for (size_t position = 0; position < layer.outgoing.size(); ++position) {
          const NodeIndex root = layer.outgoing[position].root;
          if (position == 0 || layer.outgoing[position - 1].root != root) {
            update_accumulator(root, kMinBits);
            objective += layers[root].accumulator_cost * precisions[root].accumulator_bits +
                         price * sum_weight_variance(layers[root].incoming, precisions);
          }
        }
        return objective;
      };
      minimize_over_bits(bits, kMinBits, max_bits, compute_objective);
      update_accumulator(index, std::max(bits, min_accumulator_bits[index]));
      for (const NodeIndex root : layer.shortcut_roots) {
        min_accumulator_bits[root] = std::max(min_accumulator_bits[root], bits);
      }
    }
  }
  BitAllocation allocation;
  double largest_variance = 0;
  for (NodeIndex index = 1; index < layers.size(); ++index) {
    const double variance = compute_layer_variance(layers[index], index, precisions);
    allocation.logit_variance += variance;
    if (variance > largest_variance) {
      largest_variance = variance;
      allocation.noisiest_node = index;
    }
  }
  allocation.precisions = std::move(precisions);
  return allocation;
}

}  // namespace

BitAllocation allocate_bits(const Graph& graph, const Statistics& statistics,
                            const std::vector<int>& max_accumulator_bits, double max_logit_variance) {
  const std::vector<Layer> layers = describe_layers(graph, statistics);
  const auto allocate = [&](double log_price) {
    return allocate_at_price(layers, max_accumulator_bits, std::exp2(log_price) / max_logit_variance);
  };
  double low = 0;
  double high = 48;
  while (high - low > 0.02) {
    const double middle = (low + high) / 2;
    (allocate(middle).logit_variance <= max_logit_variance ? high : low) = middle;
  }
  return allocate(high);
}

}  // namespace twinfer::compiler
