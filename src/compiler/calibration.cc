#include "compiler/calibration.h"

#include <cmath>
#include <numeric>
#include <random>

#include "compiler/float_evaluator.h"
#include "compiler/rewrites.h"

namespace twinfer::compiler {
namespace {

// How far a channel's range exceeds its calibration values (journal/quantization.md).
struct RangeMargins {
  double min_headroom = 0;
  double min_relative_width = 0;  // Relative to the widest channel.
};

// The maximum over few positions varies more between images, each element matters more, and a bit costs less.
constexpr Eigen::Index kMaxSmallPositionCount = 1024;
constexpr RangeMargins kSmallTensorMargins{2.25, 0.25};
constexpr RangeMargins kLargeTensorMargins{1.5, 0.05};
constexpr double kMaxHeadroom = 4;
// A ReLU channel's smallest range, relative to the largest magnitude of its input. Rarely active channels exceed their
// calibration values the most, and narrow ranges widen the proved ring.
constexpr double kMinInputFraction = 0.5;
// The slope of a ReLU outside its linear part. Without it, a layer that is inactive on every sample would get so few
// bits that its rounding errors activate it.
constexpr float kInactiveSlope = 0.02;
constexpr size_t kGradientSampleCount = 24;

struct ChannelSummary {
  ChannelVector mean;
  ChannelVector peak;
  ChannelVector second_peak;  // The peak without the image that has the largest.
};

// Per node, over all inputs.
std::vector<ChannelSummary> summarize_channels(const Graph& graph, std::span<const Matrix> inputs) {
  std::vector<std::vector<ChannelSummary>> samples(inputs.size());
  run_evaluations(graph, 1, inputs.size(), [&](size_t sample) {
    for (const Matrix& tensor : evaluate_graph(graph, inputs[sample])) {
      const ChannelVector zeros = ChannelVector::Zero(tensor.cols());
      ChannelSummary summary{zeros, zeros, zeros};
      for (const auto& row : tensor.rowwise()) {
        summary.mean += row.array().cast<double>();
        summary.peak = summary.peak.max(row.array().abs().cast<double>());
      }
      summary.mean /= static_cast<double>(tensor.rows() * inputs.size());
      samples[sample].push_back(std::move(summary));
    }
  });
  std::vector<ChannelSummary> totals = samples[0];
  for (const auto& sample : std::span(samples).subspan(1)) {
    for (NodeIndex index = 0; index < totals.size(); ++index) {
      totals[index].mean += sample[index].mean;
      totals[index].second_peak = totals[index].second_peak.max(totals[index].peak.min(sample[index].peak));
      totals[index].peak = totals[index].peak.max(sample[index].peak);
    }
  }
  return totals;
}

// For each node, the smallest index among the activations that shortcuts connect it to.
std::vector<NodeIndex> find_scale_groups(const Graph& graph) {
  const std::vector<NodeIndex> roots = find_roots(graph);
  std::vector<NodeIndex> groups(graph.nodes.size());
  std::iota(groups.begin(), groups.end(), 0);
  for (NodeIndex index = 0; index < graph.nodes.size(); ++index) {
    const GraphNode& node = graph.nodes[index];
    for (const NodeIndex input : node.inputs) {
      if ((node.kind == NodeKind::kAdd || node.is_activation()) && !graph.nodes[input].is_linear()) {
        const NodeIndex left = groups[roots[index]];
        const NodeIndex right = groups[find_scale_source(graph, input)];
        std::ranges::replace(groups, std::max(left, right), std::min(left, right));
      }
    }
  }
  return groups;
}

double get_largest_peak(const ChannelVector& peak) { return peak.maxCoeff() > 0 ? peak.maxCoeff() : 1.0; }

RangeMargins select_margins(const GraphNode& node) {
  return node.get_position_count() <= kMaxSmallPositionCount ? kSmallTensorMargins : kLargeTensorMargins;
}

// For each scale group, the width that its activations need on the calibration images.
std::vector<ChannelVector> compute_widths(const Graph& graph, const std::vector<NodeIndex>& groups,
                                          const std::vector<ChannelSummary>& summaries,
                                          ChannelVector ChannelSummary::*peak) {
  std::vector<ChannelVector> widths(graph.nodes.size());
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    const GraphNode& node = graph.nodes[index];
    if (node.is_activation()) {
      ChannelVector& width = widths[groups[index]];
      if (groups[index] == index) {
        width.setZero(node.shape.channel_count);
      }
      const double input_fraction = node.kind == NodeKind::kRescale ? 2 : kMinInputFraction;
      width = width.max(summaries[index].*peak).max(input_fraction * summaries[node.inputs[0]].*peak);
      width = width.max(select_margins(node).min_relative_width * get_largest_peak(width));
    }
  }
  return widths;
}

void assign_ranges(const Graph& graph, const std::vector<ChannelSummary>& summaries, double headroom_factor,
                   Statistics& statistics) {
  const std::vector<NodeIndex> groups = find_scale_groups(graph);
  const auto widths = compute_widths(graph, groups, summaries, &ChannelSummary::peak);
  const auto second_widths = compute_widths(graph, groups, summaries, &ChannelSummary::second_peak);
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    const GraphNode& node = graph.nodes[index];
    if (node.is_activation()) {
      // An unseen image may exceed the calibration images as far as one of them exceeds the others.
      const ChannelVector& width = widths[groups[index]];
      const double headroom = std::clamp((width / second_widths[groups[index]]).maxCoeff(),
                                         select_margins(graph.nodes[groups[index]]).min_headroom, kMaxHeadroom);
      // At the upper limit, the gate's clamp is the Clip's.
      statistics[index].range = (headroom_factor * headroom * width).min(node.upper_limit);
    } else if (!node.is_linear()) {
      ChannelVector& range = statistics[index].range;
      range.resize(node.shape.channel_count);
      for (Eigen::Index first_channel = 0; const NodeIndex input : node.inputs) {
        range.segment(first_channel, statistics[input].range.size()) = statistics[input].range;
        first_channel += statistics[input].range.size();
      }
      range /= node.kind == NodeKind::kAveragePool ? get_common_divisor(node) : 1;
    }
  }
  // An output's scale is public, so it is one power of two.
  for (const GraphOutput& output : graph.outputs) {
    const ChannelVector& peak = summaries[output.node].peak;
    statistics[output.node].range.setConstant(peak.size(), std::exp2(std::ceil(std::log2(get_largest_peak(peak)))));
  }
}

// The gradients of a sum of all logits with pseudorandom signs. The expected square of each is the mean over the logits
// of their squared gradients (Hutchinson's estimator).
std::vector<Matrix> compute_logit_gradients(const Graph& graph, const std::vector<Matrix>& tensors, size_t sample) {
  std::vector<Matrix> gradients;
  gradients.reserve(tensors.size());
  for (const Matrix& tensor : tensors) {
    gradients.emplace_back(Matrix::Zero(tensor.rows(), tensor.cols()));
  }
  size_t logit_count = 0;
  for (const GraphOutput& output : graph.outputs) {
    logit_count += tensors[output.node].size();
  }
  std::mt19937 generator(sample);
  for (const GraphOutput& output : graph.outputs) {
    for (float& gradient : gradients[output.node].row(0)) {
      gradient = (generator() % 2 == 0 ? 1.0F : -1.0F) / std::sqrt(static_cast<float>(logit_count));
    }
  }
  propagate_gradients(graph, tensors, gradients, kInactiveSlope);
  return gradients;
}

// The sum of (gradient * weight step)^2. The input is centred, because bias correction cancels its mean.
ChannelVector sum_weight_noise(const GraphNode& node, const ring::Shape& input_shape, const Matrix& input,
                               const NodeStatistics& input_statistics, const Matrix& gradient,
                               const ChannelVector& output_range) {
  const Matrix normalized =
      (input.array().rowwise() - input_statistics.mean.cast<float>()).rowwise() / input_statistics.range.cast<float>();
  const Matrix scaled_gradient = gradient.array().rowwise() * output_range.cast<float>();
  return sum_squared_weight_gradients(node, input_shape, normalized, scaled_gradient);
}

void measure_noise_gains(const Graph& graph, std::span<const Matrix> inputs, Statistics& statistics) {
  const std::vector<NodeIndex> roots = find_roots(graph);
  std::vector sums(kGradientSampleCount, std::vector<ChannelVector>(graph.nodes.size()));
  run_evaluations(graph, 2, kGradientSampleCount, [&](size_t sample) {
    const std::vector<Matrix> tensors = evaluate_graph(graph, inputs[sample * inputs.size() / kGradientSampleCount]);
    const std::vector<Matrix> gradients = compute_logit_gradients(graph, tensors, sample);
    for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
      const GraphNode& node = graph.nodes[index];
      const ChannelVector& range = statistics[roots[index]].range;
      if (node.is_activation()) {
        const Matrix active_gradient = (tensors[index].array() != 0 && tensors[index].array() < node.upper_limit)
                                           .select(gradients[index], kInactiveSlope * gradients[index]);
        sums[sample][index].setConstant(1, (active_gradient.cast<double>().array().rowwise() * range).square().sum());
      } else if (node.kind == NodeKind::kConvolution) {
        const NodeIndex input = node.inputs[0];
        sums[sample][index] = sum_weight_noise(node, graph.nodes[input].shape, tensors[input], statistics[input],
                                               gradients[index], range);
      }
    }
  });
  for (NodeIndex index = 0; index < graph.nodes.size(); ++index) {
    statistics[index].noise_gains.setZero(sums[0][index].size());
    for (const std::vector<ChannelVector>& sample : sums) {
      // A uniform error of one step has the variance 1 / 12.
      statistics[index].noise_gains += sample[index] / (12 * kGradientSampleCount);
    }
  }
}

}  // namespace

Result<Statistics> calibrate_graph(const Graph& graph, std::span<const Matrix> inputs, double input_scale,
                                   double headroom_factor) {
  std::vector<ChannelSummary> summaries = summarize_channels(graph, inputs);
  Statistics statistics(graph.nodes.size());
  for (NodeIndex index = 0; index < graph.nodes.size(); ++index) {
    if (!summaries[index].mean.isFinite().all()) {
      return make_error(ErrorCode::kInvalidArgument, "node '{}' gives NaN or infinity on the calibration images",
                        graph.nodes[index].name);
    }
    statistics[index].mean = summaries[index].mean;
  }
  statistics[0].range.setConstant(graph.nodes[0].shape.channel_count, std::ldexp(input_scale, kInputBits));
  assign_ranges(graph, summaries, headroom_factor, statistics);
  measure_noise_gains(graph, inputs, statistics);
  return statistics;
}

}  // namespace twinfer::compiler
