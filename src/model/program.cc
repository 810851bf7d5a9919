#include "model/program.h"

#include <algorithm>
#include <array>
#include <limits>

#include "model/window.h"

namespace twinfer::model {
namespace {

constexpr size_t kMaxNodeNameBytes = 512;
constexpr uint32_t kMaxSideLength = 4096;
constexpr uint32_t kMaxChannelCount = 1 << 20;
constexpr size_t kMaxTensorElementCount = size_t{1} << 26;
constexpr size_t kMaxParameterCount = size_t{1} << 28;
constexpr int64_t kMaxInt32 = std::numeric_limits<int32_t>::max();

template <typename... Arguments>
Status require_that(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (condition) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

bool is_within(size_t value, size_t minimum, size_t maximum) { return value >= minimum && value <= maximum; }

Status validate_window(const ring::Window& window) {
  for (const ring::WindowAxis& axis : {window.rows, window.columns}) {
    TWINFER_RETURN_IF_ERROR(
        require_that(is_within(axis.size, 1, kMaxSideLength) && is_within(axis.stride, 1, kMaxSideLength) &&
                         is_within(axis.dilation, 1, kMaxSideLength) && axis.pad_begin <= kMaxSideLength,
                     "window size {}, stride {} and dilation {} must be positive and, like padding {}, at most {}",
                     axis.size, axis.stride, axis.dilation, axis.pad_begin, kMaxSideLength));
  }
  return {};
}

bool does_every_window_read_input(const ring::WindowAxis& axis, uint32_t input_size, uint32_t output_size) {
  for (uint32_t position = 0; position < output_size; ++position) {
    const int64_t padding = std::max<int64_t>(0, -get_input_position(axis, position, 0));
    const auto first_tap = static_cast<uint32_t>((padding + axis.dilation - 1) / axis.dilation);
    if (first_tap >= axis.size || !is_inside(get_input_position(axis, position, first_tap), input_size)) {
      return false;
    }
  }
  return true;
}

// Requires that the node's inputs are earlier nodes with valid shapes.
struct OperationValidator {
  const Program& program;
  const Node& node;

  const ring::Shape& get_input_shape(size_t index = 0) const { return program.nodes[node.inputs[index]].shape; }

  Status check_input_count(size_t expected_count) const {
    return require_that(node.inputs.size() == expected_count, "has {} inputs, expected {}", node.inputs.size(),
                        expected_count);
  }
  Status check_input_shapes_equal_output() const {
    const auto has_output_shape = [&](TensorIndex input) { return program.nodes[input].shape == node.shape; };
    return require_that(std::ranges::all_of(node.inputs, has_output_shape),
                        "an input's shape differs from the output's");
  }
  Status check_pool(const ring::Window& window) const {
    TWINFER_RETURN_IF_ERROR(check_input_count(1));
    TWINFER_RETURN_IF_ERROR(validate_window(window));
    return require_that(get_input_shape().channel_count == node.shape.channel_count,
                        "has {} input channels but {} output channels", get_input_shape().channel_count,
                        node.shape.channel_count);
  }

  Status operator()(const Input& input) const {
    TWINFER_RETURN_IF_ERROR(check_input_count(0));
    return require_that(input.minimum < input.maximum, "minimum {} is not below maximum {}", input.minimum,
                        input.maximum);
  }
  Status operator()(const Convolution& convolution) const {
    TWINFER_RETURN_IF_ERROR(check_input_count(1));
    TWINFER_RETURN_IF_ERROR(validate_window(convolution.window));
    const uint32_t group_count = convolution.group_count;
    const uint32_t input_channel_count = get_input_shape().channel_count;
    TWINFER_RETURN_IF_ERROR(require_that(
        group_count > 0 && input_channel_count % group_count == 0 && node.shape.channel_count % group_count == 0,
        "group_count {} does not divide {} input and {} output channels", group_count, input_channel_count,
        node.shape.channel_count));
    const size_t weights_per_channel =
        size_t{convolution.window.rows.size} * convolution.window.columns.size * (input_channel_count / group_count);
    return require_that(weights_per_channel <= kMaxParameterCount / node.shape.channel_count,
                        "has more than {} weights", kMaxParameterCount);
  }
  Status operator()(const WeightedSum& sum) const {
    TWINFER_RETURN_IF_ERROR(require_that(!sum.multipliers.empty(), "has no multipliers"));
    TWINFER_RETURN_IF_ERROR(check_input_count(sum.multipliers.size()));
    return check_input_shapes_equal_output();
  }
  Status operator()(const Constant& /*constant*/) const { return check_input_count(0); }
  Status operator()(const Concatenation& /*concatenation*/) const {
    size_t channel_count = 0;
    for (size_t index = 0; index < node.inputs.size(); ++index) {
      const ring::Shape& shape = get_input_shape(index);
      TWINFER_RETURN_IF_ERROR(require_that(shape.height == node.shape.height && shape.width == node.shape.width,
                                           "input {} differs from the output in height or width", index));
      channel_count += shape.channel_count;
    }
    return require_that(channel_count == node.shape.channel_count, "the inputs have {} channels, expected {}",
                        channel_count, node.shape.channel_count);
  }
  Status operator()(const SumPool& pool) const { return check_pool(pool.window); }
  Status operator()(const MaxPool& pool) const {
    TWINFER_RETURN_IF_ERROR(check_pool(pool.window));
    TWINFER_RETURN_IF_ERROR(
        require_that(is_within(pool.value_bits, 1, 29) && pool.minimum + (int64_t{1} << pool.value_bits) <= kMaxInt32,
                     "value_bits {} is outside [1, 29], or minimum {} is too large", pool.value_bits, pool.minimum));
    return require_that(
        does_every_window_read_input(pool.window.rows, get_input_shape().height, node.shape.height) &&
            does_every_window_read_input(pool.window.columns, get_input_shape().width, node.shape.width),
        "a window covers only padding");
  }
  Status operator()(const Requantize& requantize) const {
    TWINFER_RETURN_IF_ERROR(check_input_count(1));
    TWINFER_RETURN_IF_ERROR(check_input_shapes_equal_output());
    TWINFER_RETURN_IF_ERROR(require_that(requantize.activation_bits >= 1, "activation_bits is 0, expected at least 1"));
    const uint64_t min_bits = requantize.get_min_input_bits();
    TWINFER_RETURN_IF_ERROR(require_that(is_within(requantize.input_bits, min_bits, 32),
                                         "input_bits {} is outside [shift {} + activation_bits {} + {}, 32]",
                                         requantize.input_bits, requantize.shift, requantize.activation_bits,
                                         min_bits - requantize.shift - requantize.activation_bits));
    TWINFER_RETURN_IF_ERROR(
        require_that(!requantize.is_unclamped ||
                         (requantize.shift >= 1 && requantize.input_bits == min_bits && !requantize.has_narrow_input),
                     "is_unclamped requires a positive shift, input_bits {} and no has_narrow_input", min_bits));
    return require_that(requantize.minimum + (int64_t{1} << requantize.activation_bits) <= kMaxInt32,
                        "minimum {} is too large", requantize.minimum);
  }
};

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
  return std::visit(OperationValidator{program, node}, node.operation);
}

size_t count_operations_per_element(const Program& program, TensorIndex node_index) {
  const Node& node = program.nodes[node_index];
  const auto count_taps = [](const ring::Window& window) { return size_t{window.rows.size} * window.columns.size; };
  if (const auto* pool = std::get_if<SumPool>(&node.operation)) {
    return count_taps(pool->window);
  }
  if (const auto* pool = std::get_if<MaxPool>(&node.operation)) {
    return count_taps(pool->window);
  }
  return std::max(node.inputs.size(), get_weight_count(program, node_index) / node.shape.channel_count);
}

Status validate_totals(const Program& program) {
  size_t element_count = 0;
  size_t parameter_count = 0;
  double operation_count = 0;
  for (TensorIndex index = 0; index < program.nodes.size(); ++index) {
    const size_t node_element_count = program.nodes[index].shape.get_element_count();
    element_count += node_element_count;
    parameter_count += get_weight_count(program, index) + get_bias_count(program, index);
    operation_count += static_cast<double>(node_element_count * count_operations_per_element(program, index));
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
  return require_that(element_count <= kMaxOutputElementCount, "the outputs have {} elements, above the limit of {}",
                      element_count, kMaxOutputElementCount);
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
  }
  return {};
}

const char* get_operation_name(const Operation& operation) {
  constexpr std::array<const char*, std::variant_size_v<Operation>> kNames = {
      "input", "convolution", "weighted_sum", "constant", "concatenation", "sum_pool", "max_pool", "requantize"};
  return kNames[operation.index()];
}

std::string describe_node(const Program& program, TensorIndex node_index) {
  const Node& node = program.nodes[node_index];
  return fmt::format("node {} '{}' ({})", node_index, node.name, get_operation_name(node.operation));
}

ring::ConvolutionShape get_convolution_shape(const Program& program, TensorIndex node_index) {
  const Node& node = program.nodes[node_index];
  const auto* convolution = std::get_if<Convolution>(&node.operation);
  TWINFER_CHECK(convolution != nullptr);
  return {program.nodes[node.inputs[0]].shape, node.shape, convolution->window, convolution->group_count};
}

size_t get_weight_count(const Program& program, TensorIndex node_index) {
  return std::holds_alternative<Convolution>(program.nodes[node_index].operation)
             ? get_convolution_shape(program, node_index).get_weight_count()
             : 0;
}

size_t get_bias_count(const Program& program, TensorIndex node_index) {
  const Node& node = program.nodes[node_index];
  if (const auto* constant = std::get_if<Constant>(&node.operation)) {
    return constant->is_per_element ? node.shape.get_element_count() : node.shape.channel_count;
  }
  return std::holds_alternative<Convolution>(node.operation) ? node.shape.channel_count : 0;
}

size_t get_output_element_count(const Program& program) {
  size_t element_count = 0;
  for (const Output& output : program.outputs) {
    element_count += program.nodes[output.tensor].shape.get_element_count();
  }
  return element_count;
}

}  // namespace twinfer::model
