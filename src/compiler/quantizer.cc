#include "compiler/quantizer.h"

#include <cfloat>
#include <cmath>

#include "compiler/attention_lowering.h"
#include "compiler/headroom.h"
#include "compiler/operations/convolution.h"
#include "compiler/rewrites.h"
#include "compiler/spline_fitting.h"
#include "compiler/thresholds.h"
#include "compiler/weightless_lowering.h"

namespace twinfer::compiler {
namespace {

using Eigen::Index;
using model::TensorIndex;

// The results of a Requantize fit a signed word of 32 bits, and the proved interval of an output may grow by one bit.
constexpr int kMaxResidualResultBits = 31;
constexpr int kTruncatedOutputBits = 29;
constexpr BitRange kAttentionBits{8, 20};
// In a larger tensor, few positions are near a border.
constexpr Index kMaxCorrectedPositionCount = 256;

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
            const std::vector<Precision>& precisions, int max_ring_bits)
      : graph_(graph),
        ranges_(ranges),
        sensitivity_(sensitivity),
        precisions_(precisions),
        max_ring_bits_(max_ring_bits),
        roots_(find_roots(graph)),
        channel_sources_(find_channel_sources(graph)),
        builder_(max_ring_bits > kNarrowRingBits ? 64 : 32) {
    result_.tensors.resize(graph.nodes.size());
    result_.excess_bits.resize(graph.nodes.size());
  }

  Result<QuantizedGraph> quantize() && {
    add_node(0, create_input(precisions_[0].activation_bits), {});
    for (NodeIndex index = 1; index < graph_.nodes.size(); ++index) {
      TWINFER_RETURN_IF_ERROR(builder_.update_bounds());
      TWINFER_ASSIGN_OR_RETURN(result_.tensors[index], lower_node(index));
      if (const NodeIndex input = graph_.nodes[index].inputs[0];
          graph_.nodes[index].is_activation() && graph_.nodes[input].is_linear() && roots_[input] == index) {
        result_.activation_inputs[index] = {result_.tensors[input], get_accumulator_scales(index),
                                            get_rounding_offset(input)};
      }
    }
    TWINFER_RETURN_IF_ERROR(builder_.update_bounds());
    measure_rings();
    for (const GraphOutput& output : graph_.outputs) {
      TWINFER_RETURN_IF_ERROR(add_output(output.node));
    }
    result_.program = std::move(builder_.get_program());
    result_.parameters = std::move(builder_.get_parameters());
    return std::move(result_);
  }

 private:
  TensorIndex add_node(NodeIndex index, model::Operation operation, std::vector<TensorIndex> inputs,
                       model::NodeParameters parameters = {}) {
    return builder_.add_node(graph_.nodes[index], std::move(operation), std::move(inputs), std::move(parameters));
  }

  // Truncates a result of a wide ring to a word of 32 bits.
  Status add_output(NodeIndex index) {
    TensorIndex tensor = result_.tensors[index];
    const auto ring_bits =
        static_cast<int>(model::get_required_output_bits(model::get_hull(builder_.get_bounds(tensor))));
    const int shift =
        ring_bits > kNarrowRingBits && result_.excess_bits[index] == 0 ? ring_bits - kTruncatedOutputBits : 0;
    if (shift > 0) {
      TWINFER_ASSIGN_OR_RETURN(tensor, lower_truncation(builder_, graph_.nodes[index], tensor, shift, std::nullopt));
    }
    builder_.get_program().outputs.push_back({tensor});
    result_.output_scales.push_back(std::ldexp(get_accumulator_scales(index)[0], shift));
    return {};
  }

  int get_activation_bits(NodeIndex index) const {
    return precisions_[find_scale_source(graph_, index)].activation_bits;
  }

  // Requires a node that is not linear.
  ChannelVector get_activation_scales(NodeIndex index) const {
    ChannelVector scales = ranges_[index];
    if (const GraphNode& node = graph_.nodes[index]; node.kind == NodeKind::kProduct) {
      scales /= 1 << precisions_[channel_sources_[node.inputs[1]][0]].activation_bits;
    } else if (node.kind == NodeKind::kAttention) {
      scales *= std::exp2(-attention_fraction_bits_.at(index));
    }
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

  Result<TensorIndex> lower_node(NodeIndex index) {
    const GraphNode& node = graph_.nodes[index];
    const TensorIndex input = result_.tensors[node.inputs[0]];
    switch (node.kind) {
      case NodeKind::kConvolution:
        return lower_convolution(index, input);
      case NodeKind::kConcatenation: {
        std::vector<TensorIndex> parts(node.inputs.size());
        std::ranges::transform(node.inputs, parts.begin(), [&](NodeIndex part) { return result_.tensors[part]; });
        join_mean_errors(index);
        return add_node(index, model::Concatenation{}, std::move(parts));
      }
      case NodeKind::kAdd:
        return lower_sum(index);
      case NodeKind::kMaxPool:
        return add_node(index, model::MaxPool{node.window}, {input});
      case NodeKind::kAveragePool:
        join_mean_errors(index);
        return lower_average_pool(builder_, node, input);
      case NodeKind::kResampling:
        return lower_resampling(builder_, node, input);
      case NodeKind::kFunction:
        return lower_function(index, input);
      case NodeKind::kProduct:
        return add_node(index, model::Product{}, {input, result_.tensors[node.inputs[1]]});
      case NodeKind::kTruncation: {
        const double ratio = get_activation_scales(index)[0] / get_activation_scales(node.inputs[0])[0];
        return lower_truncation(builder_, node, input, static_cast<int>(std::lround(std::log2(ratio))),
                                precisions_[index].activation_bits + precisions_[index].guard_bits);
      }
      case NodeKind::kFlattening:
        return lower_flattening(builder_, node, input);
      case NodeKind::kAttention:
        return lower_attention_node(index);
      case NodeKind::kThreshold: {
        LoweredThreshold lowered = lower_threshold(builder_, node, input, get_activation_scales(index),
                                                   sensitivity_.thresholds.at(index).get_active_fractions());
        mean_errors_[index] = std::move(lowered.mean_errors);
        return lowered.tensor;
      }
      case NodeKind::kGrouping:
        return lower_grouping(builder_, node, input);
      case NodeKind::kCentering:
        return lower_centering(builder_, node, input);
      case NodeKind::kInverseDeviation:
        return lower_inverse_deviation(builder_, node, input, get_activation_scales(node.inputs[0])[0],
                                       ranges_[index][0], precisions_[index].activation_bits);
      case NodeKind::kInput:
      case NodeKind::kRelu:
      case NodeKind::kRescale:
        break;
    }
    return lower_clamp(index, input);
  }

  Result<TensorIndex> lower_attention_node(NodeIndex index) {
    const GraphNode& node = graph_.nodes[index];
    const NodeIndex truncation = index + 1;
    // The truncation's range may be narrower than that of the values.
    const auto range_bits = static_cast<int>(std::lround(std::log2(ranges_[index][0] / ranges_[truncation][0])));
    TWINFER_ASSIGN_OR_RETURN(
        const AttentionResult result,
        lower_attention(builder_, node, result_.tensors[node.inputs[0]], result_.tensors[node.inputs[1]],
                        result_.tensors[node.inputs[2]], node.group_count,
                        get_activation_scales(node.inputs[0])[0] * get_activation_scales(node.inputs[1])[0],
                        std::clamp(precisions_[truncation].activation_bits + range_bits, kAttentionBits.minimum,
                                   kAttentionBits.maximum)));
    attention_fraction_bits_[index] = result.fraction_bits;
    return result.tensor;
  }

  Result<TensorIndex> lower_function(NodeIndex index, TensorIndex input) {
    const GraphNode& node = graph_.nodes[index];
    const SplineSensitivity& sensitivity = sensitivity_.splines.at(index);
    const double step = get_activation_scales(index)[0];
    const double gain =
        sensitivity_.compute_mean_squared_gradients(index).sum() + sensitivity.get_errors().rounding_gain;
    std::vector<SplinePiece> pieces =
        fit_activation_splines(*node.function, ranges_[index][0], precisions_[index].activation_bits,
                               precisions_[index].guard_bits, sensitivity.get_errors(), gain * step * step / 12);
    mean_errors_[index] = sensitivity.compute_mean_errors(pieces[0].spline, step);
    std::vector<TensorIndex> results;
    for (auto& [spline, first_input] : pieces) {
      spline.shift = get_shift(index);
      TensorIndex source = input;
      if (first_input != 0) {
        TWINFER_ASSIGN_OR_RETURN(source,
                                 builder_.add_constant(node, input, -first_input * (int64_t{1} << spline.shift)));
      }
      results.push_back(add_node(index, std::move(spline), {source}));
    }
    return results.size() == 1 ? results[0]
                               : add_node(index, model::WeightedSum{std::vector(results.size(), 1)}, results);
  }

  void join_mean_errors(NodeIndex index) {
    const GraphNode& node = graph_.nodes[index];
    for (Index first_channel = 0; const NodeIndex input : node.inputs) {
      if (const ChannelVector& errors = mean_errors_[input]; errors.size() > 0) {
        mean_errors_[index].conservativeResizeLike(ChannelVector::Zero(node.shape.channel_count));
        mean_errors_[index].segment(first_channel, errors.size()) = errors;
      }
      first_channel += graph_.nodes[input].shape.channel_count;
    }
  }

  // A convolution's bias, less the effect of its input's mean errors. Padding makes that differ near the borders.
  Matrix correct_bias(const GraphNode& node) const {
    const ChannelVector& errors = mean_errors_[node.inputs[0]];
    if (errors.size() == 0) {
      return node.bias;
    }
    const GraphNode& source = graph_.nodes[node.inputs[0]];
    const Matrix bias = evaluate_convolution(
        node, source.shape, (-errors).matrix().cast<float>().replicate(source.get_position_count(), 1));
    const bool is_per_position =
        node.bias.rows() > 1 || (graph_.reads_padding(node) && bias.rows() <= kMaxCorrectedPositionCount);
    return is_per_position ? bias : Matrix(bias.cast<double>().colwise().mean().cast<float>());
  }

  TensorIndex lower_clamp(NodeIndex index, TensorIndex input) {
    const GraphNode& node = graph_.nodes[index];
    const uint32_t bits = precisions_[index].activation_bits + precisions_[index].guard_bits;
    model::Requantize requantize{.shift = static_cast<uint32_t>(get_shift(index)),
                                 .activation_bits = bits,
                                 .minimum = node.kind == NodeKind::kRescale ? -(1 << (bits - 1)) : 0,
                                 .is_clip = implements_clip(node, ranges_[index])};
    if (node.has_narrow_input && requantize.shift > 0) {
      const uint32_t narrow_bits = model::get_narrow_activation_bits(requantize, builder_.get_bounds(input));
      requantize.has_narrow_input =
          requantize.shift + narrow_bits + kMinGateHeadroomBits <= static_cast<uint32_t>(max_ring_bits_);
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
    const Matrix real_bias = correct_bias(node);
    const ChannelVector bias = real_bias.row(0).cast<double>().array() / scales +
                               correction_factor * split.bias_correction + get_rounding_offset(index);
    TensorIndex product = add_node(index, model::Convolution{node.window, node.group_count}, {input},
                                   encode_parameters(split.weights, bias.rint(), root));
    if (split.residual_bits > 0) {
      product = add_residual_product(index, input, product, split);
    }
    if (real_bias.rows() == 1) {
      return product;
    }
    const DoubleMatrix offsets = real_bias.cast<double>().rowwise() - real_bias.row(0).cast<double>();
    model::NodeParameters parameters = encode_parameters({}, (offsets.array().rowwise() / scales).rint(), root);
    const TensorIndex differences = add_node(index, model::Constant{.is_per_element = true}, {}, std::move(parameters));
    return add_node(index, model::WeightedSum{{1, 1}}, {product, differences});
  }

  // The largest sum of the positive or of the negative terms of a convolution with `weights`.
  double bound_product(const GraphNode& node, TensorIndex input, const DoubleMatrix& weights) const {
    Eigen::Array2Xd sums = Eigen::Array2Xd::Ones(2, weights.cols());
    for (Index row = 0; row < weights.rows(); ++row) {
      for (Index channel = 0; channel < weights.cols(); ++channel) {
        const model::Interval values = builder_.get_bounds(input)[get_input_channel(node, row, channel)];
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
      const int sum_bits =
          std::ilogb(bound_product(node, input, residuals) + 2 * factor * std::exp2(max_ring_bits_ - kNarrowRingBits)) +
          1;
      const int max_sum_bits = get_max_residual_sum_bits(max_ring_bits_);
      if (sum_bits <= max_sum_bits) {
        return {std::move(weights), bias_correction / factor, std::move(residuals), bits, sum_bits};
      }
      bits = std::max(0, bits - (sum_bits - max_sum_bits));
    }
  }

  // `product` + (residuals applied to input) / 2^residual_bits, rounded.
  TensorIndex add_residual_product(NodeIndex index, TensorIndex input, TensorIndex product, const SplitWeights& split) {
    const GraphNode& node = graph_.nodes[index];
    // In a wide ring, the quotient can exceed an activation's bits. It then loses its lowest ones.
    const int bits = std::min(split.residual_sum_bits + 1 - split.residual_bits, kMaxResidualResultBits);
    const int shift = split.residual_sum_bits + 1 - bits;
    model::NodeParameters parameters = encode_parameters(
        split.residuals, DoubleMatrix::Constant(1, node.weights.cols(), 1 << (shift - 1)), roots_[index]);
    const TensorIndex sum =
        add_node(index, model::Convolution{node.window, node.group_count}, {input}, std::move(parameters));
    const TensorIndex quotient = add_node(index,
                                          model::Requantize{.shift = static_cast<uint32_t>(shift),
                                                            .activation_bits = static_cast<uint32_t>(bits),
                                                            .minimum = -(1 << (bits - 1)),
                                                            .is_unclamped = true},
                                          {sum});
    return add_node(index, model::WeightedSum{{1, 1 << (shift - split.residual_bits)}}, {product, quotient});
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

  // A weight beyond 32 bits, or a bias beyond the ring, counts as an excess of its root, and is encoded as 0.
  model::NodeParameters encode_parameters(DoubleMatrix weights, DoubleMatrix bias, NodeIndex root) {
    const auto limit_values = [&](DoubleMatrix& values, int bit_count) {
      if (const double largest = values.allFinite() ? values.lpNorm<Eigen::Infinity>() : DBL_MAX;
          largest >= std::exp2(bit_count - 1)) {
        result_.excess_bits[root] = std::max(result_.excess_bits[root], std::ilogb(largest) + 2 - bit_count);
        values.setZero();
      }
      return std::span<const double>(values.data(), values.size());
    };
    return builder_.encode_parameters(limit_values(weights, 32), limit_values(bias, max_ring_bits_));
  }

  // Of an activation's gate, or of the widest spline in a sum.
  uint32_t get_required_ring_bits(TensorIndex tensor) {
    const model::Program& program = builder_.get_program();
    const model::Node& node = program.nodes[tensor];
    const model::Interval input = model::get_hull(builder_.get_bounds(node.inputs[0]));
    if (const auto* requantize = std::get_if<model::Requantize>(&node.operation)) {
      return model::get_required_input_bits(*requantize, input, model::get_max_ring_bits(program));
    }
    if (const auto* spline = std::get_if<model::Spline>(&node.operation)) {
      return model::get_required_input_bits(*spline, input);
    }
    uint32_t bits = 0;
    for (const TensorIndex piece : node.inputs) {
      bits = std::max(bits, get_required_ring_bits(piece));
    }
    return bits;
  }

  void measure_rings() {
    for (NodeIndex index = 1; index < graph_.nodes.size(); ++index) {
      int excess_bits = 0;
      if (graph_.nodes[index].is_activation()) {
        excess_bits = static_cast<int>(get_required_ring_bits(result_.tensors[index])) - max_ring_bits_;
      } else if (graph_.nodes[index].is_linear() && roots_[index] == index) {
        const model::Interval output = model::get_hull(builder_.get_bounds(result_.tensors[index]));
        excess_bits = static_cast<int>(model::get_required_output_bits(output)) - get_max_output_bits(max_ring_bits_);
      }
      result_.excess_bits[index] = std::max(result_.excess_bits[index], excess_bits);
    }
  }

  const Graph& graph_;
  const Ranges& ranges_;
  const Sensitivity& sensitivity_;
  const std::vector<Precision>& precisions_;
  const int max_ring_bits_;
  std::vector<NodeIndex> roots_;
  std::vector<std::vector<NodeIndex>> channel_sources_;
  ProgramBuilder builder_;
  std::map<NodeIndex, int> attention_fraction_bits_;
  // Indexed by node. Empty, or the mean error of each channel, which the next bias cancels.
  std::vector<ChannelVector> mean_errors_ = std::vector<ChannelVector>(graph_.nodes.size());
  QuantizedGraph result_;
};

}  // namespace

Result<QuantizedGraph> quantize_graph(const Graph& graph, const Ranges& ranges, const Sensitivity& sensitivity,
                                      const std::vector<Precision>& precisions, int max_ring_bits) {
  return Quantizer(graph, ranges, sensitivity, precisions, max_ring_bits).quantize();
}

}  // namespace twinfer::compiler
