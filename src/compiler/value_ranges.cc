#include "compiler/value_ranges.h"

#include <map>

#include "model/masks.h"

namespace twinfer::compiler {
namespace {

constexpr size_t kMaxSoftmaxTermCount = 64;

// At each position, offsets + the sum of probabilities * weights over the terms. The probabilities of one term have a
// sum of at most 1, which bounds a sum of classes better than their intervals do.
struct SoftmaxForm {
  std::map<size_t, Matrix> weights_by_term;  // One row per class and one column per channel.
  ChannelVector offsets;
};

class RangeFinder {
 public:
  explicit RangeFinder(const Graph& graph) : graph_(graph), ranges_(graph.nodes.size()), forms_(graph.nodes.size()) {}

  std::vector<std::optional<ValueRange>> find_ranges() && {
    for (NodeIndex index = 1; index < graph_.nodes.size(); ++index) {
      const GraphNode& node = graph_.nodes[index];
      std::optional<ValueRange> range = compute_range(node);
      if (!range || !range->intervals.minima.allFinite() || !range->intervals.maxima.allFinite()) {
        continue;
      }
      if (std::optional<SoftmaxForm> form = compute_form(node);
          form && form->weights_by_term.size() <= kMaxSoftmaxTermCount) {
        apply_form(*form, *range);
        forms_[index] = std::move(form);
      }
      range->follows_function = range->follows_function || is_hard_sigmoid(node);
      range->class_sign = node.is_softmax_part ? 1 : find_class_sign(node);
      ranges_[index] = std::move(range);
    }
    return std::move(ranges_);
  }

 private:
  bool reads_zeros(const GraphNode& node) const {
    return node.kind == NodeKind::kResampling ? node.row_map.reads_zero() || node.column_map.reads_zero()
                                              : node.kind != NodeKind::kMaxPool && graph_.reads_padding(node);
  }

  // See ValueRange::class_sign. An upper limit negates twice.
  int find_class_sign(const GraphNode& node) const {
    const bool mixes_channels = node.kind == NodeKind::kConvolution && node.group_count != node.shape.channel_count;
    const auto get_input_sign = [&](NodeIndex input) {
      const std::optional<ValueRange>& range = ranges_[input];
      return range && graph_.nodes[input].shape.channel_count == node.shape.channel_count ? range->class_sign : 0;
    };
    const int sign = get_input_sign(node.inputs[0]);
    if (mixes_channels ||
        std::cmp_not_equal(std::ranges::count(node.inputs, sign, get_input_sign), node.inputs.size())) {
      return 0;
    }
    const Eigen::Index negated_count = (node.weights.colwise().sum().array() < 0).count();
    return negated_count == 0 ? sign : negated_count == node.weights.cols() ? -sign : 0;
  }

  // Clip(alpha * x + 0.5, 0, 1), as one operator or spelled out, or the relu6(x + 3) of Keras's hard_sigmoid.
  bool is_hard_sigmoid(const GraphNode& node) const {
    if (node.kind != NodeKind::kRelu || (node.upper_limit != 1 && node.upper_limit != 6)) {
      return false;
    }
    const GraphNode& input = graph_.nodes[node.inputs[0]];
    return input.kind == NodeKind::kConvolution && (input.bias.array() == node.upper_limit / 2).all();
  }

  std::optional<ValueRange> compute_range(const GraphNode& node) const {
    const auto create_range = [&](double minimum, double maximum, bool follows_function) {
      return ValueRange{{ChannelVector::Constant(node.shape.channel_count, minimum),
                         ChannelVector::Constant(node.shape.channel_count, maximum)},
                        follows_function};
    };
    if (node.function && !node.function->is_rectifier()) {
      return create_range(node.function->get_min_residual(), node.function->get_max_residual(), true);
    }
    ValueRange result{.follows_function = true};
    std::vector<ChannelIntervals> inputs;
    for (const NodeIndex input : node.inputs) {
      const std::optional<ValueRange>& range = ranges_[input];
      if (!range) {
        return node.is_clipped() ? std::optional(create_range(0, node.upper_limit, false)) : std::nullopt;
      }
      inputs.push_back(range->intervals);
      result.follows_function = result.follows_function && range->follows_function;
    }
    if (node.kind == NodeKind::kConvolution || node.is_pool() || node.kind == NodeKind::kResampling) {
      if (reads_zeros(node)) {
        inputs[0] = {inputs[0].minima.min(0), inputs[0].maxima.max(0)};
      }
      result.intervals = node.kind == NodeKind::kConvolution ? convolve_intervals(node, inputs[0]) : inputs[0];
    } else if (node.kind == NodeKind::kAdd) {
      result.intervals = {inputs[0].minima + inputs[1].minima, inputs[0].maxima + inputs[1].maxima};
    } else if (node.kind == NodeKind::kRelu) {
      result.intervals = {inputs[0].minima.max(0).min(node.upper_limit), inputs[0].maxima.max(0).min(node.upper_limit)};
    } else if (node.kind == NodeKind::kProduct) {
      result.intervals = multiply_intervals(inputs[0], inputs[1]);
    } else if (node.kind == NodeKind::kConcatenation) {
      result.intervals = create_range(0, 0, true).intervals;
      for (Eigen::Index first_channel = 0; const auto& [minima, maxima] : inputs) {
        result.intervals.minima.segment(first_channel, minima.size()) = minima;
        result.intervals.maxima.segment(first_channel, minima.size()) = maxima;
        first_channel += minima.size();
      }
    } else {
      return std::nullopt;
    }
    return result;
  }

  static ChannelIntervals convolve_intervals(const GraphNode& node, const ChannelIntervals& input) {
    ChannelIntervals result{node.bias.colwise().minCoeff().cast<double>(),
                            node.bias.colwise().maxCoeff().cast<double>()};
    for (Eigen::Index row = 0; row < node.weights.rows(); ++row) {
      for (Eigen::Index channel = 0; channel < node.weights.cols(); ++channel) {
        const Eigen::Index source = get_input_channel(node, row, channel);
        const double first = node.weights(row, channel) * input.minima[source];
        const double second = node.weights(row, channel) * input.maxima[source];
        result.minima[channel] += std::min(first, second);
        result.maxima[channel] += std::max(first, second);
      }
    }
    return result;
  }

  static ChannelIntervals multiply_intervals(const ChannelIntervals& left, const ChannelIntervals& right) {
    const Eigen::Index repeat_count = left.minima.size() / right.minima.size();
    const ChannelVector minima = right.minima.replicate(1, repeat_count);
    const ChannelVector maxima = right.maxima.replicate(1, repeat_count);
    Eigen::Array<double, 4, Eigen::Dynamic> products(4, minima.size());
    products << left.minima * minima, left.minima * maxima, left.maxima * minima, left.maxima * maxima;
    return {products.colwise().minCoeff(), products.colwise().maxCoeff()};
  }

  std::optional<SoftmaxForm> compute_form(const GraphNode& node) {
    const Eigen::Index channel_count = node.shape.channel_count;
    SoftmaxForm result{.offsets = ChannelVector::Zero(channel_count)};
    if (node.shape.channel_count > model::kMaxMaskCount) {
      return std::nullopt;
    }
    if (node.is_softmax_part) {
      result.weights_by_term[next_term_++] = Matrix::Identity(channel_count, channel_count);
      return result;
    }
    std::vector<const SoftmaxForm*> inputs;
    for (const NodeIndex input : node.inputs) {
      const std::optional<SoftmaxForm>& form = forms_[input];
      if (!form) {
        return std::nullopt;
      }
      inputs.push_back(&*form);
    }
    if (node.kind == NodeKind::kAdd || node.kind == NodeKind::kConcatenation) {
      for (Eigen::Index first_channel = 0; const SoftmaxForm* input : inputs) {
        for (const auto& [term, weights] : input->weights_by_term) {
          result.weights_by_term.try_emplace(term, Matrix::Zero(weights.rows(), channel_count))
              .first->second.middleCols(first_channel, weights.cols()) += weights;
        }
        result.offsets.segment(first_channel, input->offsets.size()) += input->offsets;
        first_channel += node.kind == NodeKind::kAdd ? 0 : input->offsets.size();
      }
      return result;
    }
    // A mean or a selection of positions gives other probabilities with the same sum. A quantization keeps them too.
    if (node.kind == NodeKind::kAveragePool || node.kind == NodeKind::kResampling || node.sample_offset ||
        node.is_rounded) {
      result.offsets = inputs[0]->offsets;
      for (const auto& [term, weights] : inputs[0]->weights_by_term) {
        result.weights_by_term[next_term_++] = weights;
      }
      return !reads_zeros(node) || result.offsets.isZero(0) ? std::optional(result) : std::nullopt;
    }
    return node.kind == NodeKind::kConvolution ? map_channels(node, *inputs[0]) : std::nullopt;
  }

  std::optional<SoftmaxForm> map_channels(const GraphNode& node, SoftmaxForm form) const {
    if (node.window != ring::Window{} || node.bias.rows() != 1 || reads_zeros(node)) {
      return std::nullopt;
    }
    Matrix factors = Matrix::Zero(form.offsets.size(), node.weights.cols());
    for (Eigen::Index row = 0; row < node.weights.rows(); ++row) {
      for (Eigen::Index channel = 0; channel < factors.cols(); ++channel) {
        factors(get_input_channel(node, row, channel), channel) = node.weights(row, channel);
      }
    }
    for (auto& [term, weights] : form.weights_by_term) {
      weights = weights * factors;
    }
    form.offsets = (form.offsets.matrix() * factors.cast<double>() + node.bias.cast<double>()).array().eval();
    return form;
  }

  static void apply_form(const SoftmaxForm& form, ValueRange& range) {
    ChannelIntervals intervals{form.offsets, form.offsets};
    for (const auto& [term, weights] : form.weights_by_term) {
      intervals.minima += weights.colwise().minCoeff().array().min(0).cast<double>();
      intervals.maxima += weights.colwise().maxCoeff().array().max(0).cast<double>();
    }
    range.intervals = {range.intervals.minima.max(intervals.minima), range.intervals.maxima.min(intervals.maxima)};
  }

  const Graph& graph_;
  std::vector<std::optional<ValueRange>> ranges_;
  std::vector<std::optional<SoftmaxForm>> forms_;
  size_t next_term_ = 0;
};

}  // namespace

std::vector<std::optional<ValueRange>> find_value_ranges(const Graph& graph) {
  return RangeFinder(graph).find_ranges();
}

}  // namespace twinfer::compiler
