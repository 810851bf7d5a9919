// evaluate_onnx MODEL.onnx INPUT: evaluates the compiler's float graph, before and after its rewrites, on each
// channels-last float32 tensor in the file INPUT. Prints one line of scores per evaluation.
#include <fmt/format.h>

#include <cstring>

#include "base/file.h"
#include "compiler/float_evaluator.h"
#include "compiler/onnx_importer.h"
#include "compiler/rewrites.h"

namespace twinfer::compiler {
namespace {

// The scores, with each map channels-first.
std::vector<double> list_values(const Graph& graph, std::span<const model::OutputDescription> outputs,
                                const Matrix& input) {
  std::vector<double> values = apply_outputs(graph, outputs, collect_logits(graph, evaluate_graph(graph, input)));
  double* first = values.data();
  for (const GraphOutput& output : graph.outputs) {
    const GraphNode& node = graph.nodes[output.node];
    const Eigen::MatrixXd planes =
        Eigen::MatrixXd::Map(first, node.shape.channel_count, node.get_position_count()).transpose();
    first = std::copy_n(planes.data(), planes.size(), first);
  }
  return values;
}

Status evaluate_file(const char* model_path, const char* input_path) {
  TWINFER_ASSIGN_OR_RETURN(const Graph imported, import_onnx_file(model_path));
  TWINFER_ASSIGN_OR_RETURN(const std::string contents, read_file(input_path, size_t{1} << 30));
  Matrix input(imported.nodes[0].get_position_count(), imported.nodes[0].shape.channel_count);
  const size_t byte_count = input.size() * sizeof(float);
  std::vector<model::OutputDescription> outputs(imported.outputs.size());
  std::ranges::transform(imported.outputs, outputs.begin(), [&](const GraphOutput& output) {
    const size_t map_count = imported.is_map(output) ? imported.nodes[output.node].shape.channel_count : 0;
    return model::OutputDescription{.activation = output.activation.value_or(model::OutputActivation::kNone),
                                    .score_functions = output.score_functions,
                                    .map_labels = std::vector<std::string>(map_count)};
  });
  for (const Graph& graph : {imported, rewrite_graph(imported)}) {
    for (size_t offset = 0; offset + byte_count <= contents.size(); offset += byte_count) {
      std::memcpy(input.data(), &contents[offset], byte_count);
      fmt::print("{}\n", fmt::join(list_values(graph, outputs, input), " "));
    }
  }
  return {};
}

}  // namespace
}  // namespace twinfer::compiler

int main(int argument_count, char** arguments) {
  TWINFER_CHECK(argument_count == 3);
  const twinfer::Status status = twinfer::compiler::evaluate_file(arguments[1], arguments[2]);
  if (!status.is_ok()) {
    fmt::print(stderr, "{}\n", status.get_error().message);
  }
  return status.is_ok() ? 0 : 1;
}
