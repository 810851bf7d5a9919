#include "compiler/headroom.h"

#include <cmath>

#include "compiler/float_bounds.h"
#include "model/bounds.h"

namespace twinfer::compiler {
namespace {

constexpr int kMaxHeadroomBits = 32;
constexpr int kMinSplineHeadroomBits = 2;  // See model::Spline.

class HeadroomFitter {
 public:
  HeadroomFitter(const Graph& graph, const Sensitivity& sensitivity, Ranges& ranges, double max_variance_growth)
      : graph_(graph),
        max_variance_growth_(max_variance_growth),
        ranges_(ranges),
        initial_ranges_(ranges),
        groups_(find_scale_groups(graph)),
        variance_shares_(graph.nodes.size()),
        bits_(graph.nodes.size()) {
    for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
      if (graph.nodes[index].is_activation()) {
        const ChannelVector variances = sensitivity.compute_mean_squared_gradients(index) * ranges[index].square();
        variance_shares_[index] = variances / std::max(variances.sum(), std::numeric_limits<double>::min());
        bits_[index] = graph.nodes[index].function ? kMinSplineHeadroomBits : kMinGateHeadroomBits;
      }
    }
  }

  std::vector<int> fit_bits() && {
    const model::Input levels = create_input(8);
    const model::Interval input = model::get_enforced_range(levels);
    const double level_size = ranges_[0][0] / levels.maximum;
    FloatBounds bounds(graph_, static_cast<double>(input.minimum) * level_size,
                       static_cast<double>(input.maximum) * level_size);
    // Terminates: each change multiplies a range by kBoundMargin or more, and the growth is limited.
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      for (NodeIndex index = 1; index < graph_.nodes.size(); ++index) {
        if (const GraphNode& node = graph_.nodes[index]; node.is_activation()) {
          has_changed |= fit_activation(index, bounds.get_intervals(node.inputs[0]));
        }
        bounds.update_node(index, ranges_[index]);
      }
    }
    for (const GraphOutput& output : graph_.outputs) {
      const auto& [minima, maxima] = bounds.get_intervals(output.node);
      const double excess = kBoundMargin * maxima.max(-minima).maxCoeff() / ranges_[output.node][0];
      bits_[output.node] = static_cast<int>(std::ceil(std::clamp<double>(std::log2(excess), 0, kMaxHeadroomBits))) + 1;
    }
    propagate_ranges(graph_, ranges_);
    return std::move(bits_);
  }

 private:
  // Returns whether it widened a range.
  bool fit_activation(NodeIndex index, const ChannelIntervals& input) {
    const GraphNode& node = graph_.nodes[index];
    const double offset = node.kind == NodeKind::kRescale ? 0.5 : 0;
    for (; bits_[index] < kMaxHeadroomBits; ++bits_[index]) {
      const double half_ring = std::exp2(bits_[index] - 1);
      if (node.function) {
        const double magnitude = input.maxima.max(-input.minima).maxCoeff() + node.function->get_table_end();
        if (kBoundMargin * magnitude <= half_ring * ranges_[index][0]) {
          return false;
        }
        continue;
      }
      const ChannelVector required =
          kBoundMargin *
          (node.has_narrow_input
               ? ((input.maxima.max(0) - input.minima.min(0)) / half_ring).eval()
               : (input.maxima / (half_ring - 1 - offset)).max(-input.minima / (half_ring - 2 + offset)).eval());
      if ((required <= ranges_[index]).all()) {
        return false;
      }
      const ChannelVector widened = (required > ranges_[index]).select(kBoundMargin * required, ranges_[index]);
      if (!node.has_uniform_range && (widened < node.upper_limit).all() &&
          compute_variance_growth(index, widened) <= max_variance_growth_) {
        for (const NodeIndex member : groups_[index]) {
          ranges_[member] = widened;
        }
        return true;
      }
    }
    return false;
  }

  double compute_variance_growth(NodeIndex index, const ChannelVector& widened) const {
    const ChannelVector growth = (widened / initial_ranges_[index]).square();
    double total = 0;
    for (const NodeIndex member : groups_[index]) {
      total += (variance_shares_[member] * growth).sum();
    }
    // The geometric mean limits the growth of the next layer's bound.
    return std::max(total / static_cast<double>(groups_[index].size()), std::exp(growth.log().mean()));
  }

  const Graph& graph_;
  const double max_variance_growth_;
  Ranges& ranges_;
  const Ranges initial_ranges_;
  std::vector<std::vector<NodeIndex>> groups_;
  std::vector<ChannelVector> variance_shares_;
  std::vector<int> bits_;
};

}  // namespace

std::vector<NodeIndex> find_pooled_stems(const Graph& graph) {
  std::vector<size_t> consumer_counts(graph.nodes.size());
  std::vector<bool> follows_activation(graph.nodes.size());
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    for (const NodeIndex input : graph.nodes[index].inputs) {
      ++consumer_counts[input];
      follows_activation[index] =
          follows_activation[index] || follows_activation[input] || graph.nodes[input].is_activation();
    }
  }
  std::vector<NodeIndex> stems;
  for (const GraphNode& pool : graph.nodes) {
    const auto& [rows, columns] = pool.window;
    if (pool.kind != NodeKind::kMaxPool || rows.size != 3 || columns.size != 3 || rows.stride < 2 ||
        columns.stride < 2) {
      continue;
    }
    const NodeIndex index = pool.inputs[0];
    const GraphNode& node = graph.nodes[index];
    if (node.kind == NodeKind::kRelu && !node.is_clipped() && graph.nodes[node.inputs[0]].is_linear() &&
        consumer_counts[index] == 1 && !follows_activation[index]) {
      stems.push_back(index);
    }
  }
  return stems;
}

model::Input create_input(int bit_count) { return {.maximum = (1 << bit_count) - 1, .is_reduced_exactly = true}; }

std::vector<int> fit_headroom_bits(const Graph& graph, const Sensitivity& sensitivity, Ranges& ranges,
                                   double max_variance_growth) {
  return HeadroomFitter(graph, sensitivity, ranges, max_variance_growth).fit_bits();
}

}  // namespace twinfer::compiler
