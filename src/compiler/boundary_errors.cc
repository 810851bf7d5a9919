#include "compiler/boundary_errors.h"

#include "compiler/float_evaluator.h"
#include "compiler/input_folding.h"
#include "model/evaluator.h"

namespace twinfer::compiler {
namespace {

// `elements` are known only modulo 2^32, which their errors stay far below.
double project_errors(const Matrix& gradient, const Matrix& expected, const RingArray& elements,
                      const ActivationInput& input) {
  double sum = 0;
  for (Eigen::Index index = 0; index < expected.size(); ++index) {
    const double scale = input.scales[index % expected.cols()];
    const double difference = elements[index] - (expected.data()[index] / scale + input.rounding_offset);
    sum += gradient.data()[index] * scale * std::remainder(difference, 0x1p32);
  }
  return sum;
}

}  // namespace

Result<Eigen::ArrayXd> measure_boundary_errors(const Graph& graph, const Sensitivity& sensitivity,
                                               const model::CompiledModel& model,
                                               const std::map<NodeIndex, ActivationInput>& activation_inputs,
                                               std::span<const Sample> samples, std::span<const ScanError> errors) {
  Eigen::ArrayXd results = Eigen::ArrayXd::Zero(std::ssize(sensitivity.decision_gradients));
  if (results.size() == 0) {
    return results;
  }
  TWINFER_ASSIGN_OR_RETURN(const auto evaluator, model::Evaluator::create(model.manifest.program, model.parameters));
  const auto measure_scan = [&](size_t scan) -> Status {
    TWINFER_ASSIGN_OR_RETURN(const RingArray input, model::quantize_pixels(model.manifest, samples[scan].pixels));
    TWINFER_ASSIGN_OR_RETURN(const std::vector<RingArray> tensors, evaluator.evaluate_tensors(input));
    const std::vector<Matrix> expected =
        evaluate_graph(graph, create_graph_input(model.manifest, samples[scan].pixels));
    for (const auto& [index, gradient] : sensitivity.decision_gradients[scan]) {
      if (const auto entry = activation_inputs.find(index); entry != activation_inputs.end()) {
        results[static_cast<Eigen::Index>(scan)] += project_errors(gradient, expected[graph.nodes[index].inputs[0]],
                                                                   tensors[entry->second.tensor], entry->second);
      }
    }
    return {};
  };
  std::vector<Status> statuses(results.size());
  run_evaluations(graph, 2, statuses.size(),
                  [&](size_t scan) { statuses[scan] = errors[scan].is_clamped ? Status() : measure_scan(scan); });
  for (const Status& status : statuses) {
    TWINFER_RETURN_IF_ERROR(status);
  }
  return results;
}

}  // namespace twinfer::compiler
