#include "compiler/sensitivity.h"

#include "base/worker_pool.h"
#include "compiler/decision_nodes.h"
#include "compiler/float_evaluator.h"
#include "compiler/rewrites.h"

namespace twinfer::compiler {
namespace {

using Eigen::Index;

// Without a slope, the layers before a ReLU that is inactive on every scan would get so few bits that their rounding
// errors activate it. A larger slope in other ReLUs would distort the gradients: 0.02 adds half to a ResNet's.
constexpr InactiveSlopes kInactiveSlopes{.with_active_elements = 0.001, .without_active_elements = 0.5};
// A head's channel that is active in more of the scans has enough gradients of its own.
constexpr float kMaxRareFraction = 0.125;
constexpr size_t kBatchSize = 32;
constexpr size_t kMaxBoundaryScanCount = 32;
constexpr Index kMaxHessianElementCount = Index{1} << 28;

Index choose_block_size(const Graph& graph, Index max_block_size) {
  for (Index block_size = max_block_size;; block_size /= 2) {
    Index element_count = 0;
    for (const GraphNode& node : graph.nodes) {
      element_count += node.group_count * node.weights.rows() * std::min(node.weights.rows(), block_size);
    }
    if (element_count <= kMaxHessianElementCount || block_size == 1) {
      return block_size;
    }
  }
}

void run_tasks(const Tasks& tasks) {
  // The last layers have the largest Hessians.
  run_in_parallel(tasks.size(), [&](size_t index) { tasks[tasks.size() - 1 - index](); });
}

class SensitivityMeter {
 public:
  SensitivityMeter(const Graph& graph, std::span<const model::OutputDescription> outputs, const Ranges& ranges,
                   const CalibrationInputs& inputs, size_t validation_count, Index max_block_size)
      : graph_(graph),
        outputs_(outputs),
        ranges_(ranges),
        inputs_(inputs),
        validation_count_(validation_count),
        roots_(find_roots(graph)) {
    result_.decision_gradients.resize(decisions_.empty() ? 0 : std::min(validation_count, kMaxBoundaryScanCount));
    const size_t scan_count = inputs.count + result_.decision_gradients.size();
    result_.scores.resize(scan_count);
    result_.squared_gradients.resize(graph.nodes.size());
    const std::vector<Matrix> tensors = evaluate_graph(graph, inputs.create_input(0));
    const Index block_size = choose_block_size(graph, max_block_size);
    for (NodeIndex index = 0; index < graph.nodes.size(); ++index) {
      const GraphNode& node = graph.nodes[index];
      if (index == 0 || node.has_own_scale() || (node.is_linear() && roots_[index] == index)) {
        // A grouped tensor has one range, and as many channels as a group has elements.
        const bool is_grouped = index + 1 < graph.nodes.size() && graph.nodes[index + 1].is_reversed &&
                                graph.nodes[index + 1].inputs[0] == index;
        result_.squared_gradients[index].setZero(static_cast<Index>(scan_count),
                                                 is_grouped ? 1 : node.shape.channel_count);
      }
      if (is_head_activation_[index]) {
        head_activities_[index].setZero(std::max<Index>(static_cast<Index>(validation_count), 1),
                                        node.shape.channel_count);
      }
      if (node.kind == NodeKind::kThreshold) {
        result_.thresholds.try_emplace(index, node.shape.channel_count, scan_count);
      }
      if (node.function) {
        result_.splines.try_emplace(index, graph, index, scan_count);
      }
      if (node.kind == NodeKind::kConvolution) {
        const NodeIndex input = node.inputs[0];
        result_.hessians.try_emplace(index, node, graph.nodes[input].shape, ranges[input],
                                     tensors[input].colwise().mean().cast<double>(), block_size, kBatchSize);
      }
    }
  }

  Result<Sensitivity> measure_scans() && {
    run_evaluations(graph_, 2, validation_count_, [&](size_t scan) { measure_scan(scan, std::nullopt); });
    run_evaluations(graph_, 2, result_.decision_gradients.size(),
                    [&](size_t index) { measure_scan(inputs_.count + index, std::nullopt); });
    for (size_t first_scan = validation_count_; first_scan < inputs_.count; first_scan += kBatchSize) {
      const size_t slot_count = std::min(kBatchSize, inputs_.count - first_scan);
      run_evaluations(graph_, 2, slot_count, [&](size_t slot) { measure_scan(first_scan + slot, slot); });
      Tasks tasks;
      for (auto& [index, hessian] : result_.hessians) {
        hessian.append_accumulation_tasks(slot_count, tasks);
      }
      run_tasks(tasks);
    }
    for (NodeIndex index = graph_.nodes.size(); index-- > 0;) {
      if (!result_.squared_gradients[index].allFinite()) {
        return make_error(ErrorCode::kInvalidArgument, "the gradient of node '{}' exceeds the range of float32",
                          graph_.nodes[index].name);
      }
    }
    Tasks tasks;
    for (auto& [index, hessian] : result_.hessians) {
      hessian.append_factorization_tasks(tasks);
    }
    const Eigen::RowVectorXd scan_weights = result_.get_importances() / static_cast<double>(result_.scores.size());
    for (auto& [index, threshold] : result_.thresholds) {
      threshold.finish_scans(graph_, index, scan_weights, result_.squared_gradients);
    }
    for (auto& entry : result_.splines) {
      tasks.emplace_back([&] { entry.second.finish_scans(scan_weights); });
    }
    run_tasks(tasks);
    return std::move(result_);
  }

 private:
  // A later layer's input shows no magnitude of an inactive channel before it. Empty without such layers.
  std::vector<Matrix> open_inner_activations(const std::vector<Matrix>& tensors) const {
    if (inner_activations_.empty()) {
      return {};
    }
    std::vector<ChannelVector> peaks(tensors.size());
    std::ranges::transform(tensors, peaks.begin(), [](const Matrix& tensor) -> ChannelVector {
      return tensor.cwiseAbs().colwise().maxCoeff().cast<double>();
    });
    return evaluate_with_active_channels(graph_, inner_activations_, tensors[0], peaks, /*input_fraction=*/1);
  }

  // A rectifier's table must also be precise where the activated channel's input would be.
  void measure_head_activation(size_t scan, NodeIndex index, Matrix input, const Matrix& opened_input,
                               const Matrix& result_gradient, Matrix& gradient) {
    const std::shared_ptr<const ActivationFunction>& function = graph_.nodes[index].function;
    const ChannelMask is_rare = head_activities_.at(index).colwise().mean().array() < kMaxRareFraction;
    const Matrix magnitudes = input.cwiseAbs().cwiseMax(opened_input.cwiseAbs());
    for (const Index channel : activate_dominant_channels(is_rare, magnitudes, result_gradient, scan, gradient)) {
      result_.scores[scan].has_activated_channel = true;
      const double fraction = static_cast<double>(scan % kBatchSize + 1) / (kBatchSize + 1);
      input.col(channel).setConstant(static_cast<float>(function ? fraction * function->get_table_end() : 0));
    }
    if (function) {
      result_.splines.at(index).add_scan(scan, input, result_gradient);
    }
  }

  void measure_scan(size_t scan, std::optional<size_t> slot) {
    std::mt19937 generator(scan);
    // A validation scan's predicted error is compared with its real one, so it stays as it is.
    const bool is_repeated = scan >= inputs_.count;
    const size_t input_index = is_repeated ? scan - inputs_.count : scan;
    const std::vector<Matrix> tensors =
        is_repeated || (slot && !decisions_.empty() && generator() % 2 == 0)
            ? evaluate_at_boundaries(graph_, decisions_, inputs_.create_input(input_index), generator)
            : evaluate_graph(graph_, inputs_.create_input(input_index));
    result_.scores[scan] = draw_score(graph_, outputs_, collect_logits(graph_, tensors), scan, generator);
    const std::vector<Matrix> opened_tensors = slot ? open_inner_activations(tensors) : std::vector<Matrix>();
    Matrix result_gradient;
    propagate_gradients(
        graph_, tensors, result_.scores[scan].direction, kInactiveSlopes,
        [&](NodeIndex index, Matrix& gradient) {
          if (scan < validation_count_ && is_head_activation_[index]) {
            head_activities_.at(index).row(static_cast<Index>(scan)) =
                (!find_inactive_channels(result_gradient, gradient)).cast<float>();
          } else if (slot && is_head_activation_[index]) {
            const NodeIndex input = graph_.nodes[index].inputs[0];
            measure_head_activation(scan, index, tensors[input],
                                    (opened_tensors.empty() ? tensors : opened_tensors)[input], result_gradient,
                                    gradient);
          }
          if (DoubleMatrix& sums = result_.squared_gradients[index]; sums.size() > 0 && sums.cols() < gradient.cols()) {
            sums(static_cast<Index>(scan), 0) += gradient.cast<double>().squaredNorm();
          } else if (sums.size() > 0) {
            for (const auto& row : gradient.rowwise()) {
              sums.row(static_cast<Index>(scan)) += row.cast<double>().cwiseAbs2();
            }
          }
          if (is_repeated && std::ranges::count(first_decisions_, index) > 0) {
            result_.decision_gradients[input_index][index] = gradient;
          }
          if (graph_.nodes[index].kind == NodeKind::kThreshold) {
            result_.thresholds.at(index).add_input_gradient(scan, gradient);
          }
          if (const GraphNode& node = graph_.nodes[index]; node.kind == NodeKind::kCentering) {
            // The mean is rounded to the input's step, and all channels share that error.
            NodeIndex source = node.inputs[0];
            while (!graph_.nodes[source].has_own_scale()) {
              source = graph_.nodes[source].inputs[0];
            }
            auto sums = result_.squared_gradients[source].row(static_cast<Index>(scan));
            sums.array() += gradient.cast<double>().rowwise().sum().squaredNorm() / static_cast<double>(sums.size());
          }
          if (const GraphNode& node = graph_.nodes[index]; slot && node.kind == NodeKind::kConvolution) {
            const Eigen::Array<float, 1, Eigen::Dynamic> range = ranges_[roots_[index]].cast<float>();
            result_.hessians.at(index).store_scan(*slot, tensors[node.inputs[0]], gradient.array().rowwise() * range,
                                                  generator());
          }
        },
        [&](NodeIndex index, const Matrix& gradient) {
          if (is_head_activation_[index]) {
            result_gradient = gradient;
          }
          if (const GraphNode& node = graph_.nodes[index]; node.function && !(slot && is_head_activation_[index])) {
            result_.splines.at(index).add_scan(scan, tensors[node.inputs[0]], gradient);
          } else if (node.kind == NodeKind::kThreshold) {
            result_.thresholds.at(index).add_result_gradient(scan, gradient);
          }
        });
  }

  const Graph& graph_;
  std::span<const model::OutputDescription> outputs_;
  const Ranges& ranges_;
  const CalibrationInputs& inputs_;
  size_t validation_count_;
  std::vector<NodeIndex> roots_;
  std::vector<DecisionNode> decisions_ = find_decision_nodes(graph_);
  std::vector<NodeIndex> first_decisions_ = list_first_decisions(graph_, decisions_);
  std::vector<bool> is_head_activation_ = find_head_activations(graph_);
  std::vector<DecisionNode> inner_activations_ = list_inner_head_activations(graph_);

  // Of the head activations: 1 for each validation scan's active channels.
  std::map<NodeIndex, Matrix> head_activities_;
  Sensitivity result_;
};

}  // namespace

Eigen::RowVectorXd Sensitivity::get_importances() const {
  Eigen::RowVectorXd importances(scores.size());
  std::ranges::transform(scores, importances.begin(), &ScoreSample::get_importance);
  return importances;
}

ChannelVector Sensitivity::compute_mean_squared_gradients(NodeIndex index) const {
  return get_importances() * squared_gradients[index] / static_cast<double>(scores.size());
}

Result<Sensitivity> measure_sensitivity(const Graph& graph, std::span<const model::OutputDescription> outputs,
                                        const Ranges& ranges, const CalibrationInputs& inputs, size_t validation_count,
                                        Index max_block_size) {
  return SensitivityMeter(graph, outputs, ranges, inputs, validation_count, max_block_size).measure_scans();
}

}  // namespace twinfer::compiler
