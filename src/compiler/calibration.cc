#include "compiler/calibration.h"

#include <cmath>
#include <mutex>
#include <numeric>

#include "compiler/decision_nodes.h"
#include "compiler/float_bounds.h"
#include "compiler/float_evaluator.h"
#include "compiler/float_kernels.h"
#include "compiler/rewrites.h"

namespace twinfer::compiler {
namespace {

// A channel's range is peak_factor * its peak + mean_factor * the mean peak of its layer, because narrow channels
// exceed their peaks the most.
struct Margins {
  double peak_factor = 0;
  double mean_factor = 0;
};

// The maximum over few positions varies more between scans, each element matters more, and a bit costs less.
Margins select_margins(const GraphNode& node) {
  if (node.get_position_count() <= 64) {
    return {2.25, 3};
  }
  return node.get_position_count() <= 1024 ? Margins{1.5, 2} : Margins{1.5, 0.75};
}

// The smallest mean peak of a ReLU that is rarely active, relative to the magnitude of its input.
constexpr double kMinInputFraction = 0.1;
// A scan is out of range if a deviation is this many times below the smallest calibrated one.
constexpr double kInverseDeviationMargin = 4;

// Whether values beyond the node's range put a scan out of range.
bool has_range_check(const GraphNode& node) {
  return node.is_activation() && !node.is_clipped() && (!node.function || node.function->is_rectifier());
}

struct Peaks {
  std::vector<ChannelVector> channels;  // For each channel of each node, the largest magnitude outside the outliers.
  std::vector<Eigen::ArrayXd> scans;    // For each outlier, the largest magnitude of each activation. Otherwise empty.
};

Result<Peaks> measure_peaks(const Graph& graph, const CalibrationInputs& inputs, const OutlierLimit& outlier_limit) {
  Peaks peaks{.scans = std::vector<Eigen::ArrayXd>(inputs.count)};
  for (const GraphNode& node : graph.nodes) {
    peaks.channels.emplace_back(ChannelVector::Zero(node.shape.channel_count));
  }
  std::mutex mutex;
  size_t first_invalid_node = graph.nodes.size();
  Eigen::ArrayXd limits = Eigen::ArrayXd::Constant(std::ssize(graph.nodes), INFINITY);
  const auto measure_tensors = [&](size_t scan, const std::vector<Matrix>& tensors) {
    std::vector<Eigen::RowVectorXf> channel_peaks(tensors.size());
    size_t invalid_node = tensors.size();
    for (size_t index = tensors.size(); index-- > 0;) {
      const Matrix& tensor = tensors[index];
      channel_peaks[index].setZero(tensor.cols());
      if (!raise_column_peaks(std::span(tensor.data(), tensor.size()),
                              std::span(channel_peaks[index].data(), tensor.cols()))) {
        invalid_node = index;
      }
    }
    Eigen::ArrayXd tensor_peaks(tensors.size());
    std::ranges::transform(channel_peaks, tensor_peaks.begin(), [](const auto& peak) { return peak.maxCoeff(); });
    if ((tensor_peaks > limits).any()) {
      peaks.scans[scan] = std::move(tensor_peaks);
      return;
    }
    const std::lock_guard lock(mutex);
    first_invalid_node = std::min(first_invalid_node, invalid_node);
    for (size_t index = 0; index < tensors.size(); ++index) {
      peaks.channels[index] = peaks.channels[index].max(channel_peaks[index].array().cast<double>());
    }
  };
  const auto measure_scan = [&](size_t scan) {
    measure_tensors(scan, evaluate_graph(graph, inputs.create_input(scan)));
  };
  const size_t original_count = outlier_limit.original_count;
  run_evaluations(graph, 1, original_count, measure_scan);
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    if (const double peak = peaks.channels[index].maxCoeff(); has_range_check(graph.nodes[index]) && peak > 0) {
      limits[index] = outlier_limit.max_peak_ratio * peak;
    }
  }
  run_evaluations(graph, 1, inputs.count - original_count, [&](size_t index) { measure_scan(original_count + index); });
  const std::vector<ChannelVector> calibrated_peaks = peaks.channels;
  limits.setConstant(INFINITY);
  if (const std::vector<DecisionNode> activations = list_inner_head_activations(graph); !activations.empty()) {
    run_evaluations(graph, 1, original_count, [&](size_t scan) {
      measure_tensors(scan, evaluate_with_active_channels(graph, activations, inputs.create_input(scan),
                                                          calibrated_peaks, kMinInputFraction));
    });
  }
  if (const std::vector<DecisionNode> decisions = find_decision_nodes(graph); !decisions.empty()) {
    run_evaluations(graph, 1, original_count, [&](size_t scan) {
      const Matrix input = inputs.create_input(scan);
      for (const bool is_open : {false, true}) {
        measure_tensors(scan, evaluate_at_limits(graph, decisions, input, calibrated_peaks, is_open));
      }
    });
  }
  if (first_invalid_node < graph.nodes.size()) {
    return make_error(ErrorCode::kInvalidArgument, "node '{}' gives NaN or infinity on the calibration images",
                      graph.nodes[first_invalid_node].name);
  }
  return peaks;
}

// The largest magnitude that an activation's gate should pass.
ChannelVector compute_limits(const GraphNode& node, const ChannelVector& peak, const ChannelVector& input_peak) {
  const double mean_peak = std::max(peak.mean(), kMinInputFraction * input_peak.mean());
  const auto [peak_factor, mean_factor] = select_margins(node);
  return peak_factor * peak + mean_factor * (mean_peak > 0 ? mean_peak : 1);
}

bool is_signed(const GraphNode& node) { return node.kind == NodeKind::kRescale || node.kind == NodeKind::kTruncation; }

double round_up_to_power_of_two(double value) { return std::exp2(std::ceil(std::log2(value))); }

// The function fixes the scale, so its range is public. A rectifier's range begins with the negative half of its table.
double round_function_range(const ActivationFunction& function, double limit) {
  const double end = function.get_table_end();
  return function.is_rectifier() ? end * round_up_to_power_of_two(std::max(limit / end, 1.0) + 1) : end;
}

// No range needs to exceed what the weights allow, which is little more than the peaks in the first layer. Also rounds
// the ranges that are public.
void limit_to_bounds(const Graph& graph, Ranges& ranges) {
  FloatBounds bounds(graph, 0, ranges[0][0]);
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    const GraphNode& node = graph.nodes[index];
    if (node.is_activation() || node.kind == NodeKind::kTruncation) {
      const ChannelIntervals& input = bounds.get_intervals(node.inputs[0]);
      const ChannelVector needed = is_signed(node) ? ChannelVector(2 * input.maxima.max(-input.minima)) : input.maxima;
      // A very narrow range would widen the proved ring.
      ranges[index] = ranges[index].min((kBoundMargin * needed).max(ranges[index].minCoeff() / 10));
    }
    if (node.kind == NodeKind::kFunction) {
      ranges[index].setConstant(round_function_range(*node.function, ranges[index].maxCoeff()));
    } else if (node.has_uniform_range || node.kind == NodeKind::kInverseDeviation) {
      ranges[index].setConstant(round_up_to_power_of_two(ranges[index].maxCoeff()));
    }
    bounds.update_node(index, ranges[index]);
  }
}

ScanClass classify_scan(const Graph& graph, const Ranges& ranges, const Eigen::ArrayXd& outlier_peaks) {
  for (NodeIndex index = 1; index < outlier_peaks.size(); ++index) {
    if (const GraphNode& node = graph.nodes[index];
        has_range_check(node) && outlier_peaks[index] * (is_signed(node) ? 2 : 1) > ranges[index].maxCoeff()) {
      return ScanClass::kOutOfRange;
    }
  }
  return outlier_peaks.size() == 0 ? ScanClass::kCalibrated : ScanClass::kOutlierInRange;
}

}  // namespace

Result<Calibration> calibrate_ranges(const Graph& graph, const CalibrationInputs& inputs, double margin_factor,
                                     const OutlierLimit& outlier_limit) {
  TWINFER_ASSIGN_OR_RETURN(const Peaks all_peaks, measure_peaks(graph, inputs, outlier_limit));
  const std::vector<ChannelVector>& peaks = all_peaks.channels;
  Ranges ranges(graph.nodes.size());
  ranges[0].setConstant(graph.nodes[0].shape.channel_count, inputs.white_level);
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    if (const GraphNode& node = graph.nodes[index]; node.kind == NodeKind::kInverseDeviation) {
      ranges[index] = (kInverseDeviationMargin * margin_factor * peaks[index]).min(1 / std::sqrt(node.epsilon));
    } else if (node.has_own_scale()) {
      const double sign_factor = is_signed(node) ? 2 : 1;
      ranges[index] = sign_factor * margin_factor * compute_limits(node, peaks[index], peaks[node.inputs[0]]);
    }
  }
  limit_to_bounds(graph, ranges);
  const std::vector<std::vector<NodeIndex>> groups = find_scale_groups(graph);
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    for (const NodeIndex member : groups[index]) {
      ranges[index] = ranges[index].max(ranges[member]);
    }
    // All channels or none implement a Clip, so that the evaluator can tell its limit from an error.
    if (const GraphNode& node = graph.nodes[index]; node.is_clipped() && (ranges[index] >= node.upper_limit).any()) {
      ranges[index].setConstant(node.upper_limit);
    }
  }
  // An output's scale is public, so it is one power of two.
  for (const GraphOutput& output : graph.outputs) {
    const double peak = peaks[output.node].maxCoeff();
    ranges[output.node].setConstant(peaks[output.node].size(), peak > 0 ? round_up_to_power_of_two(peak) : 1);
  }
  propagate_ranges(graph, ranges);
  std::vector<ScanClass> scan_classes;
  scan_classes.reserve(inputs.count);
  for (const Eigen::ArrayXd& outlier_peaks : all_peaks.scans) {
    scan_classes.push_back(classify_scan(graph, ranges, outlier_peaks));
  }
  return Calibration{std::move(ranges), std::move(scan_classes)};
}

std::vector<std::vector<NodeIndex>> find_scale_groups(const Graph& graph) {
  const std::vector<NodeIndex> roots = find_roots(graph);
  std::vector<NodeIndex> labels(graph.nodes.size());
  std::iota(labels.begin(), labels.end(), 0);
  for (NodeIndex index = 0; index < graph.nodes.size(); ++index) {
    const GraphNode& node = graph.nodes[index];
    for (const NodeIndex input : node.inputs) {
      if ((node.kind == NodeKind::kAdd || node.is_activation()) && !graph.nodes[input].is_linear()) {
        const NodeIndex left = labels[roots[index]];
        const NodeIndex right = labels[find_scale_source(graph, input)];
        std::ranges::replace(labels, std::max(left, right), std::min(left, right));
      }
    }
  }
  std::vector<std::vector<NodeIndex>> groups(graph.nodes.size());
  for (NodeIndex index = 0; index < graph.nodes.size(); ++index) {
    groups[labels[index]].push_back(index);
  }
  for (NodeIndex index = 0; index < graph.nodes.size(); ++index) {
    groups[index] = groups[labels[index]];
  }
  return groups;
}

void propagate_ranges(const Graph& graph, Ranges& ranges) {
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    const GraphNode& node = graph.nodes[index];
    const ChannelVector& input_range = ranges[node.inputs[0]];
    if (node.kind == NodeKind::kTruncation) {
      ranges[index] = input_range * round_up_to_power_of_two((ranges[index] / input_range).maxCoeff());
    } else if (node.kind == NodeKind::kAttention) {
      ranges[index] = ranges[node.inputs[2]];
    } else if (node.kind == NodeKind::kGrouping) {
      ranges[index].setConstant(node.shape.channel_count, input_range[0]);
    } else if (node.kind == NodeKind::kProduct) {
      const ChannelVector& factor_range = ranges[node.inputs[1]];
      ranges[index] = input_range * factor_range.replicate(1, input_range.size() / factor_range.size());
    } else if (!node.has_own_scale() && !node.is_linear()) {
      ranges[index].resize(node.shape.channel_count);
      for (Eigen::Index first_channel = 0; const NodeIndex input : node.inputs) {
        ranges[index].segment(first_channel, ranges[input].size()) = ranges[input];
        first_channel += ranges[input].size();
      }
      ranges[index] /= get_common_divisor(node);
    }
  }
}

}  // namespace twinfer::compiler
