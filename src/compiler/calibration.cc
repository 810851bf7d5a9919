#include "compiler/calibration.h"

#include <cmath>
#include <numeric>

#include "base/worker_pool.h"
#include "compiler/float_evaluator.h"
#include "compiler/rewrites.h"

namespace twinfer::compiler {
namespace {

// A channel's range over its largest calibration value (journal/quantization.md).
constexpr double kHeadroom = 1.5;
// The smallest range of a channel, relative to the widest channel. Rarely active channels exceed their calibration
// values the most, and narrow ranges widen the proved ring.
constexpr double kMinRelativeRange = 0.5;
constexpr size_t kGradientSampleCount = 24;

struct ChannelSummary {
  ChannelVector mean;
  ChannelVector peak;
};

// Per node, over all inputs.
std::vector<ChannelSummary> summarize_channels(const Graph& graph, std::span<const Matrix> inputs) {
  std::vector<std::vector<ChannelSummary>> samples(inputs.size());
  run_in_parallel(inputs.size(), [&](size_t sample) {
    for (const Matrix& tensor : evaluate_graph(graph, inputs[sample])) {
      samples[sample].push_back({tensor.colwise().mean().cast<double>() / inputs.size(),
                                 tensor.cwiseAbs().colwise().maxCoeff().cast<double>()});
    }
  });
  std::vector<ChannelSummary> totals = samples[0];
  for (const auto& sample : std::span(samples).subspan(1)) {
    for (NodeIndex index = 0; index < totals.size(); ++index) {
      totals[index].mean += sample[index].mean;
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

void assign_ranges(const Graph& graph, std::vector<ChannelSummary> summaries, Statistics& statistics) {
  const std::vector<NodeIndex> groups = find_scale_groups(graph);
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    ChannelVector& group_peak = summaries[groups[index]].peak;
    group_peak = group_peak.max(summaries[index].peak * (graph.nodes[index].kind == NodeKind::kRescale ? 2 : 1));
  }
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    const GraphNode& node = graph.nodes[index];
    if (node.is_activation()) {
      const ChannelVector& peak = summaries[groups[index]].peak;
      statistics[index].range = kHeadroom * peak.max(kMinRelativeRange * get_largest_peak(peak));
    } else if (!node.is_linear()) {
      statistics[index].range =
          statistics[node.inputs[0]].range / (node.kind == NodeKind::kAveragePool ? node.get_tap_count() : 1);
    }
  }
  // An output's scale is public, so it is one power of two.
  for (const GraphOutput& output : graph.outputs) {
    const ChannelVector& peak = summaries[output.node].peak;
    statistics[output.node].range.setConstant(peak.size(), std::exp2(std::ceil(std::log2(get_largest_peak(peak)))));
  }
}

// The gradients of one logit with respect to every tensor.
std::vector<Matrix> compute_logit_gradients(const Graph& graph, const std::vector<Matrix>& tensors, size_t sample) {
  std::vector<Matrix> gradients;
  gradients.reserve(tensors.size());
  for (const Matrix& tensor : tensors) {
    gradients.emplace_back(Matrix::Zero(tensor.rows(), tensor.cols()));
  }
  Matrix& output = gradients[graph.outputs[sample % graph.outputs.size()].node];
  output(0, sample / graph.outputs.size() % output.cols()) = 1;
  propagate_gradients(graph, tensors, gradients);
  return gradients;
}

// The sum of (gradient * weight step)^2. The input is centred, because bias correction cancels its mean.
double sum_weight_noise(const GraphNode& node, const ring::Shape& input_shape, const Matrix& input,
                        const NodeStatistics& input_statistics, const Matrix& gradient,
                        const ChannelVector& output_range) {
  const Matrix normalized =
      (input.array().rowwise() - input_statistics.mean.cast<float>()).rowwise() / input_statistics.range.cast<float>();
  const Matrix scaled_gradient = gradient.array().rowwise() * output_range.cast<float>();
  return compute_weight_gradient(node, input_shape, normalized, scaled_gradient).cast<double>().squaredNorm();
}

void measure_noise_gains(const Graph& graph, std::span<const Matrix> inputs, Statistics& statistics) {
  const std::vector<NodeIndex> roots = find_roots(graph);
  Eigen::ArrayXXd sums = Eigen::ArrayXXd::Zero(kGradientSampleCount, graph.nodes.size());
  run_in_parallel(kGradientSampleCount, [&](size_t sample) {
    const std::vector<Matrix> tensors = evaluate_graph(graph, inputs[sample * inputs.size() / kGradientSampleCount]);
    const std::vector<Matrix> gradients = compute_logit_gradients(graph, tensors, sample);
    for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
      const GraphNode& node = graph.nodes[index];
      const ChannelVector& range = statistics[roots[index]].range;
      if (node.is_activation()) {
        const Matrix active_gradient = (tensors[index].array() != 0).select(gradients[index], 0);
        sums(sample, index) = (active_gradient.cast<double>().array().rowwise() * range).square().sum();
      } else if (node.kind == NodeKind::kConvolution) {
        const NodeIndex input = node.inputs[0];
        sums(sample, index) = sum_weight_noise(node, graph.nodes[input].shape, tensors[input], statistics[input],
                                               gradients[index], range);
      }
    }
  });
  for (NodeIndex index = 0; index < graph.nodes.size(); ++index) {
    statistics[index].noise_gain = sums.col(index).mean() / 12;  // The variance of a uniform error of one step.
  }
}

}  // namespace

Result<Statistics> calibrate_graph(const Graph& graph, std::span<const Matrix> inputs, double input_scale) {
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
  assign_ranges(graph, std::move(summaries), statistics);
  measure_noise_gains(graph, inputs, statistics);
  return statistics;
}

}  // namespace twinfer::compiler
