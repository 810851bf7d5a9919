#include "compiler/quantizer.h"

#include <cmath>

#include "compiler/headroom.h"
#include "compiler/rewrites.h"
#include "model/bounds.h"

namespace twinfer::compiler {
namespace {

using Eigen::Index;
using model::TensorIndex;

// weights + residuals / 2^residual_bits approximates a convolution's weights at its accumulator's scale.
struct SplitWeights {
  DoubleMatrix weights;
  ChannelVector bias_correction;
  DoubleMatrix residuals;
  int residual_bits = 0;
  int residual_sum_bits = 0;  // Proved.
};

class Quantizer {
 public:
  Quantizer(const Graph& graph, const Ranges& ranges, const Sensitivity& sensitivity,
            const std::vector<Precision>& precisions)
      : graph_(graph),
        ranges_(ranges),
        sensitivity_(sensitivity),
        precisions_(precisions),
        roots_(find_roots(graph)),
        channel_sources_(find_channel_sources(graph)) {
    result_.tensors.resize(graph.nodes.size());
    result_.excess_bits.resize(graph.nodes.size());
  }

  Result<QuantizedGraph> quantize() && {
    add_node(0, create_input(precisions_[0].activation_bits), {});
    for (NodeIndex index = 1; index < graph_.nodes.size(); ++index) {
      TWINFER_RETURN_IF_ERROR(update_bounds());
      result_.tensors[index] = lower_node(index);
    }
    for (const GraphOutput& output : graph_.outputs) {
      result_.program.outputs.push_back({result_.tensors[output.node]});
      result_.output_scales.push_back(get_accumulator_scales(output.node)[0]);
    }
    TWINFER_RETURN_IF_ERROR(update_bounds());
    measure_rings();
    return std::move(result_);
  }

 private:
  TensorIndex add_node(NodeIndex index, model::Operation operation, std::vector<TensorIndex> inputs,
                       model::NodeParameters parameters = {}) {
    const GraphNode& node = graph_.nodes[index];
    result_.program.nodes.push_back({shorten_name(node.name), std::move(operation), std::move(inputs), node.shape});
    result_.parameters.push_back(std::move(parameters));
    return result_.parameters.size() - 1;
  }

  int get_activation_bits(NodeIndex index) const {
    return precisions_[find_scale_source(graph_, index)].activation_bits;
  }

  // Requires a node that is not linear.
  ChannelVector get_activation_scales(NodeIndex index) const {
    ChannelVector scales = ranges_[index];
    for (Index channel = 0; channel < scales.size(); ++channel) {
      const NodeIndex source = channel_sources_[index][channel];
      scales[channel] /= (1 << precisions_[source].activation_bits) - (source == 0 ? 1 : 0);
    }
    return scales;
  }

  ChannelVector get_accumulator_scales(NodeIndex root) const {
    return ranges_[root] * std::exp2(-precisions_[root].accumulator_bits);
  }

  int get_shift(NodeIndex root) const { return precisions_[root].accumulator_bits - precisions_[root].activation_bits; }

  // Half a step of the result, which turns the Requantize's floor into rounding. The last node of a tree adds it.
  int32_t get_rounding_offset(NodeIndex index) const {
    const NodeIndex root = roots_[index];
    const GraphNode& node = graph_.nodes[root];
    const bool is_last = node.is_activation() && (index == root || index == node.inputs[0]);
    return is_last ? (1 << get_shift(root)) / 2 : 0;
  }

  TensorIndex lower_node(NodeIndex index) {
    const GraphNode& node = graph_.nodes[index];
    const TensorIndex input = result_.tensors[node.inputs[0]];
    switch (node.kind) {
      case NodeKind::kConvolution:
        return lower_convolution(index, input);
      case NodeKind::kConcatenation: {
        std::vector<TensorIndex> parts(node.inputs.size());
        std::ranges::transform(node.inputs, parts.begin(), [&](NodeIndex part) { return result_.tensors[part]; });
        return add_node(index, model::Concatenation{}, std::move(parts));
      }
      case NodeKind::kAdd:
        return lower_sum(index);
      case NodeKind::kMaxPool:
        return add_node(index, model::MaxPool{node.window}, {input});
      case NodeKind::kAveragePool:
        return equalize_divisors(index,
                                 equalize_divisors(index, add_node(index, model::SumPool{node.window}, {input}),
                                                   &ring::Shape::height, node.row_divisors),
                                 &ring::Shape::width, node.column_divisors);
      case NodeKind::kInput:
      case NodeKind::kRelu:
      case NodeKind::kRescale:
        break;
    }
    const uint32_t bits = precisions_[index].activation_bits + precisions_[index].guard_bits;
    model::Requantize requantize{.shift = static_cast<uint32_t>(get_shift(index)),
                                 .activation_bits = bits,
                                 .minimum = node.kind == NodeKind::kRescale ? -(1 << (bits - 1)) : 0,
                                 .is_clip = implements_clip(node, ranges_[index])};
    if (node.has_narrow_input && requantize.shift > 0) {
      const uint32_t narrow_bits = model::get_narrow_activation_bits(requantize, bounds_[input]);
      requantize.has_narrow_input = requantize.shift + narrow_bits + kMinGateHeadroomBits <= kMaxRingBits;
      requantize.activation_bits = requantize.has_narrow_input ? narrow_bits : bits;
    }
    return add_node(index, requantize, {graph_.nodes[node.inputs[0]].is_linear() ? input : lower_sum(index)});
  }

  // Whether a convolution only scales each channel of a heat map. Its bias then gets no correction, so that a cell
  // which a ReLU holds at 0 is exactly 0.
  bool is_map_scaling(NodeIndex index) const {
    const GraphNode& node = graph_.nodes[index];
    return node.weights.rows() == 1 && node.bias.isZero(0) &&
           std::ranges::any_of(graph_.outputs, [&](const GraphOutput& output) {
             return output.node == index && graph_.is_map(output);
           });
  }

  TensorIndex lower_convolution(NodeIndex index, TensorIndex input) {
    const GraphNode& node = graph_.nodes[index];
    const NodeIndex root = roots_[index];
    const ChannelVector scales = get_accumulator_scales(root);
    const SplitWeights split = split_weights(index, input);
    const double correction_factor = is_map_scaling(index) ? 0 : 1;
    const ChannelVector bias = node.bias.row(0).cast<double>().array() / scales +
                               correction_factor * split.bias_correction + get_rounding_offset(index);
    TensorIndex product = add_node(index, model::Convolution{node.window, node.group_count}, {input},
                                   {encode_parameters(split.weights, root), encode_parameters(bias.rint(), root)});
    if (split.residual_bits > 0) {
      product = add_node(index, model::WeightedSum{{1, 1}}, {product, add_residual_product(index, input, split)});
    }
    if (node.bias.rows() == 1) {
      return product;
    }
    const DoubleMatrix offsets = node.bias.cast<double>().rowwise() - node.bias.row(0).cast<double>();
    model::NodeParameters parameters{.bias = encode_parameters((offsets.array().rowwise() / scales).rint(), root)};
    const TensorIndex differences = add_node(index, model::Constant{.is_per_element = true}, {}, std::move(parameters));
    return add_node(index, model::WeightedSum{{1, 1}}, {product, differences});
  }

  // The largest sum of the positive or of the negative terms of a convolution with `weights`.
  double bound_product(const GraphNode& node, TensorIndex input, const DoubleMatrix& weights) const {
    Eigen::Array2Xd sums = Eigen::Array2Xd::Ones(2, weights.cols());
    for (Index row = 0; row < weights.rows(); ++row) {
      for (Index channel = 0; channel < weights.cols(); ++channel) {
        const model::Interval values = bounds_[input][get_input_channel(node, row, channel)];
        const Eigen::Array3d terms = weights(row, channel) * Eigen::Array3d(values.minimum, values.maximum, 0);
        sums.col(channel) += Eigen::Array2d(terms.maxCoeff(), -terms.minCoeff());
      }
    }
    return sums.maxCoeff();
  }

  // With weight residuals, keeps as many further bits as fit a second ring.
  SplitWeights split_weights(NodeIndex index, TensorIndex input) const {
    const GraphNode& node = graph_.nodes[index];
    const NodeIndex root = roots_[index];
    for (int bits = precisions_[root].residual_bits;;) {
      const double factor = std::exp2(bits);
      auto [fine_weights, bias_correction] = sensitivity_.hessians.at(index).round_weights(
          get_activation_scales(node.inputs[0]), get_accumulator_scales(root) / factor);
      if (bits == 0) {
        return {std::move(fine_weights), std::move(bias_correction)};
      }
      DoubleMatrix weights = (fine_weights / factor).array().rint();
      DoubleMatrix residuals = fine_weights - weights * factor;
      // With the rounding offset, and the step that the gate's domain lacks.
      const int sum_bits = std::ilogb(bound_product(node, input, residuals) + 2 * factor) + 1;
      if (sum_bits <= kMaxResidualSumBits) {
        return {std::move(weights), bias_correction / factor, std::move(residuals), bits, sum_bits};
      }
      bits = std::max(0, bits - (sum_bits - kMaxResidualSumBits));
    }
  }

  // (residuals applied to input) / 2^residual_bits, rounded.
  TensorIndex add_residual_product(NodeIndex index, TensorIndex input, const SplitWeights& split) {
    const GraphNode& node = graph_.nodes[index];
    model::NodeParameters parameters{encode_parameters(split.residuals, roots_[index]), RingArray(node.weights.cols())};
    std::ranges::fill(parameters.bias, 1 << (split.residual_bits - 1));
    const TensorIndex product =
        add_node(index, model::Convolution{node.window, node.group_count}, {input}, std::move(parameters));
    const int bits = split.residual_sum_bits + 1 - split.residual_bits;
    return add_node(index,
                    model::Requantize{.shift = static_cast<uint32_t>(split.residual_bits),
                                      .activation_bits = static_cast<uint32_t>(bits),
                                      .minimum = -(1 << (bits - 1)),
                                      .is_unclamped = true},
                    {product});
  }

  // Multiplies each row or column of a sum pool by (common divisor / its own divisor). The multipliers are a weighted
  // sum of prefixes, and a prefix is a crop followed by zero padding.
  TensorIndex equalize_divisors(NodeIndex index, TensorIndex sums, uint32_t ring::Shape::*length,
                                const std::vector<uint32_t>& divisors) {
    if (std::ranges::adjacent_find(divisors, std::not_equal_to()) == divisors.end()) {
      return sums;
    }
    const uint64_t common_divisor = get_common_divisor(divisors, {});
    const auto get_multiplier = [&](size_t position) {
      return static_cast<int32_t>(common_divisor / divisors[position]);
    };
    model::WeightedSum result{{get_multiplier(divisors.size() - 1)}};
    std::vector<TensorIndex> terms = {sums};
    for (uint32_t end = 1; end < divisors.size(); ++end) {
      if (divisors[end] != divisors[end - 1]) {
        const TensorIndex prefix = add_node(index, model::SumPool{}, {sums});
        result_.program.nodes[prefix].shape.*length = end;
        terms.push_back(add_node(index, model::SumPool{}, {prefix}));
        result.multipliers.push_back(get_multiplier(end - 1) - get_multiplier(end));
      }
    }
    return add_node(index, std::move(result), std::move(terms));
  }

  // The sum of a node's inputs at its root's accumulator scale.
  TensorIndex lower_sum(NodeIndex index) {
    model::WeightedSum sum{.constant = get_rounding_offset(index)};
    std::vector<TensorIndex> inputs;
    for (const NodeIndex input : graph_.nodes[index].inputs) {
      inputs.push_back(result_.tensors[input]);
      sum.multipliers.push_back(graph_.nodes[input].is_linear()
                                    ? 1
                                    : 1 << (precisions_[roots_[index]].accumulator_bits - get_activation_bits(input)));
    }
    return add_node(index, std::move(sum), std::move(inputs));
  }

  // A parameter beyond 32 bits counts as an excess of its root.
  RingArray encode_parameters(const DoubleMatrix& values, NodeIndex root) {
    if (const double largest = values.cwiseAbs().maxCoeff(); largest > INT32_MAX) {
      result_.excess_bits[root] = std::max(result_.excess_bits[root], std::ilogb(largest) - 30);
      return RingArray::create_zeroed(values.size());
    }
    RingArray encoded(values.size());
    std::transform(values.data(), values.data() + values.size(), encoded.begin(),
                   [](double value) { return static_cast<uint32_t>(static_cast<int32_t>(value)); });
    return encoded;
  }

  // Extends the bounds to all nodes of the program so far.
  Status update_bounds() {
    for (TensorIndex tensor = bounds_.size(); tensor < result_.parameters.size(); ++tensor) {
      TWINFER_ASSIGN_OR_RETURN(auto bounds,
                               model::compute_node_bounds(result_.program, tensor, result_.parameters[tensor], bounds_,
                                                          model::InputRange::kEnforced));
      bounds_.push_back(std::move(bounds));
    }
    return {};
  }

  void measure_rings() {
    for (NodeIndex index = 1; index < graph_.nodes.size(); ++index) {
      const model::Node& node = result_.program.nodes[result_.tensors[index]];
      int ring_bits = 0;
      if (const auto* requantize = std::get_if<model::Requantize>(&node.operation)) {
        ring_bits = model::get_required_input_bits(*requantize, model::get_hull(bounds_[node.inputs[0]]));
      } else if (graph_.nodes[index].is_linear() && roots_[index] == index) {
        ring_bits = model::get_required_output_bits(model::get_hull(bounds_[result_.tensors[index]]));
      }
      result_.excess_bits[index] = std::max(result_.excess_bits[index], ring_bits - kMaxRingBits);
    }
  }

  const Graph& graph_;
  const Ranges& ranges_;
  const Sensitivity& sensitivity_;
  const std::vector<Precision>& precisions_;
  std::vector<NodeIndex> roots_;
  std::vector<std::vector<NodeIndex>> channel_sources_;
  std::vector<model::ChannelBounds> bounds_;  // Indexed by tensor.
  QuantizedGraph result_;
};

}  // namespace

Result<QuantizedGraph> quantize_graph(const Graph& graph, const Ranges& ranges, const Sensitivity& sensitivity,
                                      const std::vector<Precision>& precisions) {
  return Quantizer(graph, ranges, sensitivity, precisions).quantize();
}

}  // namespace twinfer::compiler
