// Arithmetic on shares, normalisation and activations.
#include <fmt/format.h>

#include <algorithm>

#include "compiler/function_decomposition.h"
#include "compiler/onnx_functions.h"
#include "compiler/onnx_operators.h"

namespace twinfer::compiler {
namespace {

using model::ScalarOperation;

// Exporters write the largest float32 for no limit.
constexpr double kNoLimit = 1e30;

struct ConstantOperand {
  TensorValue tensor;
  Matrix constant;
};

// A constant with several channels repeats a tensor with one.
Result<ConstantOperand> read_operands(const OnnxNode& node, Graph& graph, size_t constant_index) {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(1 - constant_index));
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* constant, node.get_constant(constant_index));
  TWINFER_ASSIGN_OR_RETURN(const Value expanded, expand_value(node, graph, input, constant->dimensions));
  const auto& tensor = std::get<TensorValue>(expanded);
  TWINFER_ASSIGN_OR_RETURN(Matrix values, broadcast_to_tensor(*constant, tensor, graph.nodes[tensor.node].shape));
  return ConstantOperand{tensor, std::move(values)};
}

// The view of an element-wise result, whose node is not yet set, and that node's shape.
Result<std::pair<TensorValue, ring::Shape>> broadcast_views(const Graph& graph, const TensorValue& left,
                                                            const TensorValue& right) {
  if (left.dimensions == right.dimensions && left.order == right.order) {
    return std::pair(left, graph.nodes[left.node].shape);
  }
  TWINFER_ASSIGN_OR_RETURN(std::vector<Axes> groups, group_axes(left));
  TWINFER_ASSIGN_OR_RETURN(std::vector<Axes> right_groups, group_axes(right));
  const size_t rank = std::max(groups.size(), right_groups.size());
  groups.insert(groups.begin(), rank - groups.size(), Axes());
  right_groups.insert(right_groups.begin(), rank - right_groups.size(), Axes());
  bool is_aligned = true;
  for (size_t index = 0; index < rank; ++index) {
    groups[index] = groups[index].empty() ? right_groups[index] : groups[index];
    is_aligned = is_aligned && (right_groups[index].empty() || right_groups[index] == groups[index]);
  }
  const TensorValue result = create_view(0, groups);
  const auto is_repeated = [&](const Axis& axis) {
    return std::ranges::count(result.order, axis.kind, &Axis::kind) > 1;
  };
  if (!is_aligned || std::ranges::any_of(result.order, is_repeated)) {
    return make_model_error("computed operands must have one shape and layout, or broadcast, but are [{}] and [{}]",
                            fmt::join(left.dimensions, ", "), fmt::join(right.dimensions, ", "));
  }
  const ring::Shape& first = graph.nodes[left.node].shape;
  const ring::Shape& second = graph.nodes[right.node].shape;
  return std::pair(result, ring::Shape{std::max(first.height, second.height), std::max(first.width, second.width),
                                       std::max(first.channel_count, second.channel_count)});
}

// The sum of all inputs, with those after the first multiplied by `sign`.
Result<Value> add_tensors(const OnnxNode& node, Graph& graph, float sign) {
  TWINFER_ASSIGN_OR_RETURN(TensorValue sum, node.get_tensor(0));
  for (size_t index = 1; index < node.inputs.size(); ++index) {
    TWINFER_ASSIGN_OR_RETURN(const TensorValue term, node.get_tensor(index));
    TWINFER_ASSIGN_OR_RETURN(const auto result, broadcast_views(graph, sum, term));
    TWINFER_ASSIGN_OR_RETURN(const NodeIndex left, broadcast_node(node, graph, sum.node, result.second));
    TWINFER_ASSIGN_OR_RETURN(const NodeIndex right, broadcast_node(node, graph, term.node, result.second));
    sum = result.first.replace_node(graph.add_sum(
        node.name, left, sign == 1 ? right : graph.add_affine_map(node.name + "/negate", right, sign, 0)));
  }
  return Value(sum);
}

Result<Value> multiply_tensors(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(TensorValue larger, node.get_tensor(0));
  TWINFER_ASSIGN_OR_RETURN(TensorValue smaller, node.get_tensor(1));
  TWINFER_ASSIGN_OR_RETURN(const auto result, broadcast_views(graph, larger, smaller));
  if (graph.nodes[larger.node].shape.get_element_count() < graph.nodes[smaller.node].shape.get_element_count()) {
    std::swap(larger, smaller);
  }
  TWINFER_ASSIGN_OR_RETURN(const NodeIndex input, broadcast_node(node, graph, larger.node, result.second));
  return Value(result.first.replace_node(graph.add_product(node.name, input, smaller.node)));
}

// input 0 + kSign * input 1.
template <int kSign>
Result<Value> import_sum(const OnnxNode& node, Graph& graph) {
  if (node.inputs.size() != 2 || (!node.is_constant(0) && !node.is_constant(1))) {
    return add_tensors(node, graph, kSign);
  }
  const bool is_left_constant = node.is_constant(0);
  const float sign = kSign;
  TWINFER_ASSIGN_OR_RETURN(const ConstantOperand operands, read_operands(node, graph, is_left_constant ? 0 : 1));
  const Matrix factors = Matrix::Constant(1, operands.constant.cols(), is_left_constant ? sign : 1);
  return Value(operands.tensor.replace_node(graph.add_affine_map(node.name, operands.tensor.node, factors,
                                                                 operands.constant * (is_left_constant ? 1 : sign))));
}

Result<Value> scale_tensor(const OnnxNode& node, Graph& graph, const TensorValue& tensor, const Matrix& factors) {
  if (factors.rows() != 1) {
    return make_model_error("the constant differs between positions, but may differ only between channels");
  }
  return Value(
      tensor.replace_node(graph.add_affine_map(node.name, tensor.node, factors, Matrix::Zero(1, factors.cols()))));
}

Result<Value> import_product(const OnnxNode& node, Graph& graph) {
  if (!node.is_constant(0) && !node.is_constant(1)) {
    return multiply_tensors(node, graph);
  }
  TWINFER_ASSIGN_OR_RETURN(const ConstantOperand operands, read_operands(node, graph, node.is_constant(0) ? 0 : 1));
  return scale_tensor(node, graph, operands.tensor, operands.constant);
}

Result<Value> import_power(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(0));
  TWINFER_ASSIGN_OR_RETURN(const double exponent, node.get_scalar(1, 0));
  if (exponent != 2 || node.get_dimensions(1)->size() > input.dimensions.size()) {
    return make_model_error("the exponent of a computed tensor is {:g}, but must be the scalar 2", exponent);
  }
  return Value(input.replace_node(graph.add_product(node.name, input.node, input.node)));
}

Result<Value> import_quotient(const OnnxNode& node, Graph& graph) {
  if (!node.is_constant(1)) {
    return make_model_error("the divisor must be a constant, or the norm of the dividend's channels");
  }
  TWINFER_ASSIGN_OR_RETURN(const ConstantOperand operands, read_operands(node, graph, 1));
  if (const std::optional<NodeIndex> pool = add_unpadded_mean(graph, operands.tensor.node, operands.constant)) {
    return Value(operands.tensor.replace_node(*pool));
  }
  return scale_tensor(node, graph, operands.tensor, operands.constant.cwiseInverse());
}

Result<Value> import_negation(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(0));
  return Value(input.replace_node(graph.add_affine_map(node.name, input.node, -1, 0)));
}

Result<Value> import_batch_normalization(const OnnxNode& node, Graph& graph) {
  if (node.is_constant(0)) {
    return standardize_constant(node);
  }
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(0));
  // Before opset 14, further outputs select the training mode.
  const bool has_one_output = node.proto.output_size() - std::ranges::count(node.proto.output(), "") == 1;
  if (node.inputs.size() != 5 || !has_one_output || node.get_integer("training_mode", 0) != 0) {
    return make_model_error("needs 5 inputs, 1 output and training_mode=0; export the model in evaluation mode");
  }
  const uint32_t channel_count = graph.nodes[input.node].shape.channel_count;
  TWINFER_ASSIGN_OR_RETURN(const std::vector<Axes> groups, group_axes(input));
  if (groups.size() < 2 || !holds_channels(groups[1], graph.nodes[input.node].shape)) {
    return make_model_error("dimension 1 of the input must be the channels; normalize before Flatten or Transpose");
  }
  TWINFER_ASSIGN_OR_RETURN(const Matrix scale, read_channel_values(node, 1, channel_count));
  TWINFER_ASSIGN_OR_RETURN(const Matrix bias, read_channel_values(node, 2, channel_count));
  TWINFER_ASSIGN_OR_RETURN(const Matrix mean, read_channel_values(node, 3, channel_count));
  TWINFER_ASSIGN_OR_RETURN(const Matrix variance, read_channel_values(node, 4, channel_count));
  const Matrix factors =
      scale.array() / (variance.array() + static_cast<float>(node.get_float("epsilon", 1e-5))).sqrt();
  return Value(
      input.replace_node(graph.add_affine_map(node.name, input.node, factors, bias - mean.cwiseProduct(factors))));
}

Result<Value> import_hard_sigmoid(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(0));
  const NodeIndex shifted =
      graph.add_affine_map(node.name + "/shift", input.node, static_cast<float>(node.get_float("alpha", 0.2)),
                           static_cast<float>(node.get_float("beta", 0.5)));
  return Value(input.replace_node(graph.add_relu(node.name, shifted, 1)));
}

// If `input` is a clip with the only limit that is missing, as add_clip() builds it, makes it that clip's operand, and
// sets the limit. So Min(Relu(x), 1) is the same node as Clip(x, 0, 1), whose range is known.
void merge_one_sided_clip(const Graph& graph, NodeIndex& input, double& minimum, double& maximum) {
  const auto is_uniform_map = [&](const GraphNode& map, float factor, float offset) {
    return graph.is_affine_map(map) && (map.weights.array() == factor).all() && (map.bias.array() == offset).all();
  };
  const GraphNode& last = graph.nodes[input];
  const bool is_shifted = graph.is_affine_map(last);
  const GraphNode& relu = is_shifted ? graph.nodes[last.inputs[0]] : last;
  if (relu.kind != NodeKind::kRelu || relu.is_clipped()) {
    return;
  }
  const float sign = is_shifted && last.weights(0, 0) < 0 ? -1 : 1;
  const float limit = is_shifted ? last.bias(0, 0) : 0;
  const GraphNode& shift = graph.nodes[relu.inputs[0]];
  if ((minimum > -kNoLimit) != (sign < 0) || (maximum < kNoLimit) != (sign > 0) ||
      (is_shifted && !(is_uniform_map(last, sign, limit) && is_uniform_map(shift, sign, -sign * limit)))) {
    return;
  }
  input = is_shifted ? shift.inputs[0] : relu.inputs[0];
  if (sign > 0) {
    minimum = limit;
  } else {
    maximum = std::max<double>(minimum, limit);
  }
}

// minimum + clamp(x - minimum, 0, maximum - minimum), or its mirror image if the maximum is nearer to zero.
Result<Value> add_clip(const OnnxNode& node, Graph& graph, size_t input_index, double minimum, double maximum) {
  TWINFER_ASSIGN_OR_RETURN(TensorValue input, node.get_tensor(input_index));
  merge_one_sided_clip(graph, input.node, minimum, maximum);
  if (minimum >= maximum) {
    return Value(input.replace_node(graph.add_affine_map(node.name, input.node, 0, static_cast<float>(maximum))));
  }
  if (minimum <= -kNoLimit && maximum >= kNoLimit) {
    return Value(input);
  }
  const double width = maximum - minimum < kNoLimit ? maximum - minimum : INFINITY;
  if (minimum == 0) {
    return Value(input.replace_node(graph.add_relu(node.name, input.node, width)));
  }
  const float sign = std::abs(minimum) <= std::abs(maximum) ? 1 : -1;
  const auto origin = static_cast<float>(sign > 0 ? minimum : maximum);
  TWINFER_RETURN_IF_ERROR(check_offset("the nearer limit", origin));
  const NodeIndex shifted = graph.add_affine_map(node.name + "/shift", input.node, sign, -sign * origin);
  return Value(input.replace_node(
      graph.add_affine_map(node.name + "/restore", graph.add_relu(node.name, shifted, width), sign, origin)));
}

// `operation(value, constant)`, for a constant or the result of a Softmax or Sigmoid.
Result<Value> apply_with_constant(const OnnxNode& node, const Graph& graph, ScalarOperation operation,
                                  const Value& value, double constant) {
  const Value operand = ConstantValue{{}, {constant}};
  return apply_scalar_operation(node, graph, operation, std::array{&value, &operand});
}

// Clip, whose limits are attributes before opset 11, and Relu.
Result<Value> import_clip(const OnnxNode& node, Graph& graph) {
  const double default_minimum = node.proto.op_type() == "Relu" ? 0 : node.get_float("min", -INFINITY);
  TWINFER_ASSIGN_OR_RETURN(const double minimum, node.get_scalar(1, default_minimum));
  TWINFER_ASSIGN_OR_RETURN(const double maximum, node.get_scalar(2, node.get_float("max", INFINITY)));
  if (needs_shares(node) || !node.has_input(0)) {
    return add_clip(node, graph, 0, minimum, maximum);
  }
  TWINFER_ASSIGN_OR_RETURN(const Value raised,
                           apply_with_constant(node, graph, ScalarOperation::kMaximum, *node.inputs[0], minimum));
  return apply_with_constant(node, graph, ScalarOperation::kMinimum, raised, maximum);
}

// Max or Min of a computed tensor and a scalar.
template <bool kIsMaximum>
Result<Value> import_limit(const OnnxNode& node, Graph& graph) {
  const size_t constant_index = node.is_constant(0) ? 0 : 1;
  if (node.inputs.size() != 2 || !node.is_constant(constant_index) ||
      node.get_dimensions(constant_index)->size() >
          std::get<TensorValue>(*node.inputs[1 - constant_index]).dimensions.size()) {
    return make_model_error("the inputs must be one computed tensor and one scalar");
  }
  TWINFER_ASSIGN_OR_RETURN(const double limit, node.get_scalar(constant_index, 0));
  return add_clip(node, graph, 1 - constant_index, kIsMaximum ? limit : -INFINITY, kIsMaximum ? INFINITY : limit);
}

// relu(x) - slopes * relu(-x).
Result<Value> add_leaky_relu(const OnnxNode& node, Graph& graph, const TensorValue& input, const Matrix& slopes) {
  const NodeIndex positive = graph.add_relu(node.name + "/positive", input.node);
  const NodeIndex negated = graph.add_affine_map(node.name + "/negate", input.node, -1, 0);
  const TensorValue negative = input.replace_node(graph.add_relu(node.name + "/negative", negated));
  TWINFER_ASSIGN_OR_RETURN(const Value scaled, scale_tensor(node, graph, negative, -slopes));
  return Value(input.replace_node(graph.add_sum(node.name, positive, std::get<TensorValue>(scaled).node)));
}

Result<Value> import_leaky_relu(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(0));
  const auto slope = static_cast<float>(node.get_float("alpha", 0.01));
  return add_leaky_relu(node, graph, input, Matrix::Constant(1, graph.nodes[input.node].shape.channel_count, slope));
}

Result<Value> import_parametric_relu(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const ConstantOperand operands, read_operands(node, graph, 1));
  return add_leaky_relu(node, graph, operands.tensor, operands.constant);
}

// An operator of list_table_operators(). It may also apply to a constant, such as a learned temperature.
Result<Value> import_function(const OnnxNode& node, Graph& graph) {
  const ScalarFunction function = *find_unary_function(node);
  if (node.is_constant(0)) {
    ConstantValue result = **node.get_constant(0);
    std::ranges::transform(result.elements, result.elements.begin(),
                           [&](double element) { return convert_element(function(element), result.element_type); });
    return Value(std::move(result));
  }
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(0));
  const std::optional<NodeIndex> result = add_scalar_function(graph, node.name, input.node, function);
  if (!result) {
    return make_model_error("with its attributes, the activation is not linear for large inputs");
  }
  return Value(input.replace_node(*result));
}

Result<Value> import_sigmoid(const OnnxNode& node, Graph& graph) {
  if (node.is_constant(0) || node.is_on_shares) {
    return import_function(node, graph);
  }
  TWINFER_ASSIGN_OR_RETURN(TensorValue input, node.get_tensor(0));
  input.activation = model::OutputActivation::kSigmoid;
  return Value(input);
}

Result<Value> import_softmax(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(TensorValue input, node.get_tensor(0));
  TWINFER_ASSIGN_OR_RETURN(const std::vector<Axes> groups, group_axes(input));
  // Before opset 13, the operator covers every dimension from `axis` on.
  const bool is_flattening = node.opset < 13;
  TWINFER_ASSIGN_OR_RETURN(const size_t axis,
                           normalize_axis(node.get_integer("axis", is_flattening ? 1 : -1), groups.size()));
  const TensorValue covered =
      create_view(0, {groups.begin() + axis, is_flattening ? groups.end() : groups.begin() + axis + 1});
  const int64_t class_count = graph.nodes[input.node].shape.channel_count;
  if (covered.order != create_view(0, {{Axis{AxisKind::kChannel, class_count}}}).order) {
    return make_model_error("axis {} of [{}] must hold all classes of one scan", axis,
                            fmt::join(input.dimensions, ", "));
  }
  if (node.is_on_shares) {
    TWINFER_ASSIGN_OR_RETURN(input.node, add_softmax(node, graph, input.node, node.proto.op_type() == "LogSoftmax"));
    return Value(input);
  }
  input.activation = model::OutputActivation::kSoftmax;
  return Value(input);
}

Result<Value> import_log_softmax(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const Value probabilities, import_softmax(node, graph));
  if (node.is_on_shares) {
    return probabilities;
  }
  if (graph.nodes[std::get<TensorValue>(probabilities).node].get_position_count() > 1) {
    return make_model_error("a mask cannot end in a logarithm; export its Softmax, or its logits");
  }
  return apply_scalar_operation(node, graph, ScalarOperation::kLogarithm, std::array{&probabilities});
}

}  // namespace

OperatorImporters list_elementwise_importers() {
  OperatorImporters importers = {
      {"Add", import_sum<1>},
      {"BatchNormalization", import_batch_normalization},
      {"Clip", import_clip},
      {"Div", import_quotient},
      {"HardSigmoid", import_hard_sigmoid},
      {"LeakyRelu", import_leaky_relu},
      {"LogSoftmax", import_log_softmax},
      {"Max", import_limit<true>},
      {"Min", import_limit<false>},
      {"Mul", import_product},
      {"Neg", import_negation},
      {"Pow", import_power},
      {"PRelu", import_parametric_relu},
      {"Relu", import_clip},
      {"Sigmoid", import_sigmoid},
      {"Softmax", import_softmax},
      {"Sub", import_sum<-1>},
      {"Sum", import_sum<1>},
  };
  for (const std::string& type : list_table_operators()) {
    importers.emplace(type, import_function);
  }
  return importers;
}

}  // namespace twinfer::compiler
