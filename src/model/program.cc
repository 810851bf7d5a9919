#include "model/program.h"

#include "model/operations/common.h"

namespace twinfer::model {
namespace {

constexpr size_t kMaxNodeNameBytes = 512;
constexpr uint32_t kMaxChannelCount = 1 << 20;
constexpr size_t kMaxTensorElementCount = size_t{1} << 26;

Status validate_node(const Program& program, TensorIndex node_index) {
  const Node& node = program.nodes[node_index];
  TWINFER_RETURN_IF_ERROR(require_that(std::holds_alternative<Input>(node.operation) == (node_index == 0),
                                       "node 0, and no other, must be the input"));
  TWINFER_RETURN_IF_ERROR(validate_shape(node.shape));
  TWINFER_RETURN_IF_ERROR(require_that(node.inputs.size() <= kMaxNodeInputCount, "has {} inputs, above the limit of {}",
                                       node.inputs.size(), kMaxNodeInputCount));
  for (const TensorIndex input : node.inputs) {
    TWINFER_RETURN_IF_ERROR(require_that(input < node_index, "input {} is not an earlier node", input));
  }
  return visit_definition(node.operation, [&](const auto& definition, const auto& operation) {
    return definition.validate_node(operation, {program, node});
  });
}

NodeSizes count_sizes(const Program& program, TensorIndex node_index) {
  const Node& node = program.nodes[node_index];
  return visit_definition(node.operation, [&](const auto& definition, const auto& operation) {
    return definition.count_sizes(operation, {program, node});
  });
}

Status validate_totals(const Program& program) {
  size_t element_count = 0;
  size_t parameter_count = 0;
  double operation_count = 0;
  for (TensorIndex index = 0; index < program.nodes.size(); ++index) {
    const size_t node_element_count = program.nodes[index].shape.get_element_count();
    element_count += node_element_count;
    const NodeSizes sizes = count_sizes(program, index);
    parameter_count += sizes.weight_count + sizes.bias_count;
    operation_count += static_cast<double>(node_element_count * sizes.operations_per_element);
  }
  TWINFER_RETURN_IF_ERROR(require_that(element_count <= kMaxTotalElementCount,
                                       "the tensors have {} elements, above the limit of {}", element_count,
                                       kMaxTotalElementCount));
  TWINFER_RETURN_IF_ERROR(require_that(parameter_count <= kMaxParameterCount,
                                       "the model has {} parameters, above the limit of {}", parameter_count,
                                       kMaxParameterCount));
  return require_that(operation_count <= kMaxOperationCount,
                      "a scan takes {:.3g} operations, above the limit of {:.3g}", operation_count, kMaxOperationCount);
}

Status validate_outputs(const Program& program) {
  TWINFER_RETURN_IF_ERROR(require_that(is_within(program.outputs.size(), 1, kMaxOutputCount),
                                       "the program has {} outputs, expected 1 to {}", program.outputs.size(),
                                       kMaxOutputCount));
  for (const Output& output : program.outputs) {
    TWINFER_RETURN_IF_ERROR(require_that(output.tensor < program.nodes.size() && is_within(output.ring_bits, 1, 32),
                                         "output tensor {} does not exist, or ring_bits {} is outside [1, 32]",
                                         output.tensor, output.ring_bits));
  }
  const size_t element_count = get_output_element_count(program);
  constexpr size_t kLimit = kMaxOutputElementCount + kMaxMaskElementCount;
  return require_that(element_count <= kLimit, "the outputs have {} elements, above the limit of {}", element_count,
                      kLimit);
}

}  // namespace

Status validate_shape(const ring::Shape& shape) {
  return require_that(is_within(shape.height, 1, kMaxSideLength) && is_within(shape.width, 1, kMaxSideLength) &&
                          is_within(shape.channel_count, 1, kMaxChannelCount) &&
                          shape.get_element_count() <= kMaxTensorElementCount,
                      "shape {}x{}x{} is empty or exceeds {} per side, {} channels or {} elements", shape.height,
                      shape.width, shape.channel_count, kMaxSideLength, kMaxChannelCount, kMaxTensorElementCount);
}

Status validate_input_share(const ring::Shape& input_shape) {
  const size_t byte_count = input_shape.get_element_count() * sizeof(uint32_t);
  return require_that(byte_count <= kMaxInputShareBytes,
                      "a share of the model's {}x{}x{} input has {} bytes, and servers accept at most {}",
                      input_shape.height, input_shape.width, input_shape.channel_count, byte_count,
                      kMaxInputShareBytes);
}

Status validate_program(const Program& program) {
  TWINFER_RETURN_IF_ERROR(require_that(program.word_bits == 32 || program.word_bits == 64,
                                       "word_bits is {}, expected 32 or 64", program.word_bits));
  TWINFER_RETURN_IF_ERROR(require_that(is_within(program.nodes.size(), 1, kMaxNodeCount),
                                       "the program has {} nodes, expected 1 to {}", program.nodes.size(),
                                       kMaxNodeCount));
  for (TensorIndex index = 0; index < program.nodes.size(); ++index) {
    TWINFER_RETURN_IF_ERROR(require_that(program.nodes[index].name.size() <= kMaxNodeNameBytes,
                                         "the name of node {} has more than {} bytes", index, kMaxNodeNameBytes));
    if (const Status status = validate_node(program, index); !status.is_ok()) {
      return add_context(status.get_error(), describe_node(program, index));
    }
  }
  TWINFER_RETURN_IF_ERROR(validate_totals(program));
  return validate_outputs(program);
}

Status validate_parameters(const Program& program, const Parameters& parameters) {
  TWINFER_RETURN_IF_ERROR(require_that(parameters.size() == program.nodes.size(),
                                       "there are parameters for {} nodes, expected {}", parameters.size(),
                                       program.nodes.size()));
  for (TensorIndex index = 0; index < program.nodes.size(); ++index) {
    const NodeParameters& values = parameters[index];
    const size_t weight_count = get_weight_count(program, index);
    const size_t bias_count = get_bias_count(program, index);
    TWINFER_RETURN_IF_ERROR(require_that(values.weights.size() == weight_count && values.bias.size() == bias_count,
                                         "{} has {} weights and {} biases, expected {} and {}",
                                         describe_node(program, index), values.weights.size(), values.bias.size(),
                                         weight_count, bias_count));
    const size_t high_word_count = program.word_bits / 32 - 1;
    TWINFER_RETURN_IF_ERROR(require_that(values.high_weights.size() == high_word_count * weight_count &&
                                             values.high_bias.size() == high_word_count * bias_count,
                                         "the parameters of {} do not have {} bits", describe_node(program, index),
                                         program.word_bits));
  }
  return {};
}

const char* get_operation_name(const Operation& operation) {
  return visit_definition(operation,
                          [](const auto& definition, const auto& /*operation*/) { return definition.get_name(); });
}

std::string describe_node(const Program& program, TensorIndex node_index) {
  const Node& node = program.nodes[node_index];
  return fmt::format("node {} '{}' ({})", node_index, node.name, get_operation_name(node.operation));
}

size_t get_weight_count(const Program& program, TensorIndex node_index) {
  return count_sizes(program, node_index).weight_count;
}

size_t get_bias_count(const Program& program, TensorIndex node_index) {
  return count_sizes(program, node_index).bias_count;
}

size_t get_output_element_count(const Program& program) {
  size_t element_count = 0;
  for (const Output& output : program.outputs) {
    element_count += program.nodes[output.tensor].shape.get_element_count();
  }
  return element_count;
}

}  // namespace twinfer::model
