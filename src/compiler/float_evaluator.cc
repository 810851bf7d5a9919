#include "compiler/float_evaluator.h"

#include <atomic>

#include "base/worker_pool.h"

namespace twinfer::compiler {
namespace {

using Eigen::Index;

constexpr size_t kMinEvaluationMemoryBytes = size_t{3} << 30;
constexpr size_t kEvaluationMemoryDivisor = 8;

}  // namespace

void run_evaluations(const Graph& graph, size_t copy_count, size_t count, const std::function<void(size_t)>& function) {
  size_t byte_count = 0;
  for (const GraphNode& node : graph.nodes) {
    byte_count += copy_count * node.shape.get_element_count() * sizeof(float);
  }
  const size_t memory_bytes =
      std::max(kMinEvaluationMemoryBytes, get_available_memory_bytes() / kEvaluationMemoryDivisor);
  std::atomic<size_t> next_index = 0;
  run_in_parallel(std::min(count, memory_bytes / byte_count + 1), [&](size_t) {
    for (size_t index = next_index++; index < count; index = next_index++) {
      function(index);
    }
  });
}

std::vector<Matrix> evaluate_graph(const Graph& graph, const Matrix& input) {
  std::vector<Matrix> tensors = {input};
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    tensors.push_back(get_float_operation(graph.nodes[index].kind).evaluate_node({graph, index, tensors}));
  }
  return tensors;
}

std::vector<double> collect_logits(const Graph& graph, const std::vector<Matrix>& tensors) {
  std::vector<double> logits;
  for (const GraphOutput& output : graph.outputs) {
    const Matrix& tensor = tensors[output.node];
    logits.insert(logits.end(), tensor.data(), tensor.data() + tensor.size());
  }
  return logits;
}

std::vector<double> apply_outputs(const Graph& graph, std::span<const model::OutputDescription> outputs,
                                  std::vector<double> logits) {
  for (size_t index = 0, offset = 0; index < outputs.size(); ++index) {
    const size_t element_count = graph.nodes[graph.outputs[index].node].shape.get_element_count();
    model::convert_to_scores(outputs[index], std::span(logits).subspan(offset, element_count));
    offset += element_count;
  }
  return logits;
}

std::vector<double> compute_scores(const Graph& graph, std::span<const model::OutputDescription> outputs,
                                   std::vector<double> logits) {
  size_t score_count = 0;
  for (const GraphOutput& output : graph.get_score_outputs()) {
    score_count += graph.nodes[output.node].shape.channel_count;
  }
  logits.resize(score_count);
  return apply_outputs(graph, outputs.first(graph.get_score_outputs().size()), std::move(logits));
}

std::vector<double> compute_mask_means(const Graph& graph, std::span<const double> values) {
  std::vector<double> means;
  for (const GraphOutput& output : graph.outputs) {
    const GraphNode& node = graph.nodes[output.node];
    const auto channels = Eigen::MatrixXd::Map(values.data(), node.shape.channel_count, node.get_position_count());
    for (Index channel = 0; output.is_mask && channel < channels.rows(); ++channel) {
      means.push_back(channels.row(channel).mean());
    }
    values = values.subspan(channels.size());
  }
  return means;
}

void propagate_gradients(const Graph& graph, const std::vector<Matrix>& tensors, const Eigen::VectorXd& direction,
                         InactiveSlopes inactive_slopes, const GradientVisitor& visit,
                         const GradientVisitor& visit_result) {
  std::vector<Matrix> gradients(tensors.size());
  const auto allocate_gradient = [&](NodeIndex index) {
    if (gradients[index].size() == 0) {
      gradients[index] = create_tensor(graph.nodes[index].shape, 0);
    }
  };
  for (Index offset = 0; const GraphOutput& output : graph.outputs) {
    allocate_gradient(output.node);
    Matrix& gradient = gradients[output.node];
    Eigen::VectorXf::Map(gradient.data(), gradient.size()) += direction.segment(offset, gradient.size()).cast<float>();
    offset += gradient.size();
  }
  for (NodeIndex index = graph.nodes.size(); index-- > 1;) {
    Matrix& gradient = gradients[index];
    if (gradient.size() == 0) {
      continue;
    }
    const NodeContext context{graph, index, tensors};
    const FloatOperation& operation = get_float_operation(context.node.kind);
    if (visit_result) {
      visit_result(index, gradient);
    }
    operation.apply_slopes(context, inactive_slopes, gradient);
    visit(index, gradient);
    std::ranges::for_each(context.node.inputs, allocate_gradient);
    operation.propagate_gradient(context, gradient, gradients);
    gradient = {};
  }
  visit(0, gradients[0]);
}

}  // namespace twinfer::compiler
