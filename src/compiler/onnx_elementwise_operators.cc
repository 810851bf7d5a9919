// Arithmetic, normalisation and activations. Arithmetic on constants is evaluated at compile time.
#include <fmt/format.h>

#include <algorithm>

#include "compiler/onnx_operators.h"

namespace twinfer::compiler {
namespace {

using BinaryFunction = double (*)(double, double);

Result<Value> fold_binary(const OnnxNode& node, BinaryFunction function) {
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* left, node.get_constant(0));
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* right, node.get_constant(1));
  TWINFER_ASSIGN_OR_RETURN(const Dimensions dimensions, broadcast_dimensions(left->dimensions, right->dimensions));
  TWINFER_RETURN_IF_ERROR(node.check_result_size(dimensions));
  ConstantValue result = broadcast_constant(*left, dimensions);
  std::ranges::transform(result.elements, broadcast_constant(*right, dimensions).elements, result.elements.begin(),
                         [&](double left_element, double right_element) {
                           return convert_element(function(left_element, right_element), result.element_type);
                         });
  return Value(std::move(result));
}

Result<Value> fold_unary(const OnnxNode& node, double (*function)(double)) {
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* input, node.get_constant(0));
  ConstantValue result = *input;
  std::ranges::transform(result.elements, result.elements.begin(),
                         [&](double element) { return convert_element(function(element), result.element_type); });
  return Value(std::move(result));
}

struct ConstantOperand {
  TensorValue tensor;
  Matrix constant;
};

Result<ConstantOperand> read_operands(const OnnxNode& node, const Graph& graph, size_t constant_index) {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue tensor, node.get_tensor(1 - constant_index));
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* constant, node.get_constant(constant_index));
  TWINFER_ASSIGN_OR_RETURN(Matrix values, broadcast_to_tensor(*constant, tensor, graph.nodes[tensor.node].shape));
  return ConstantOperand{tensor, std::move(values)};
}

// The sum of all inputs, with those after the first multiplied by `sign`.
Result<Value> add_tensors(const OnnxNode& node, Graph& graph, float sign) {
  TWINFER_ASSIGN_OR_RETURN(TensorValue sum, node.get_tensor(0));
  for (size_t index = 1; index < node.inputs.size(); ++index) {
    TWINFER_ASSIGN_OR_RETURN(const TensorValue term, node.get_tensor(index));
    if (term.dimensions != sum.dimensions || term.order != sum.order) {
      return make_model_error("computed operands must have one shape and layout, but are [{}] and [{}]",
                              fmt::join(sum.dimensions, ", "), fmt::join(term.dimensions, ", "));
    }
    const NodeIndex right = sign == 1 ? term.node : graph.add_affine_map(node.name + "/negate", term.node, sign, 0);
    sum.node = graph.add_sum(node.name, sum.node, right);
  }
  return Value(sum);
}

// input 0 + kSign * input 1.
template <int kSign>
Result<Value> import_sum(const OnnxNode& node, Graph& graph) {
  if (node.inputs.size() != 2 || (!node.is_constant(0) && !node.is_constant(1))) {
    return add_tensors(node, graph, kSign);
  }
  if (node.is_constant(0) && node.is_constant(1)) {
    return fold_binary(node, [](double left, double right) { return left + kSign * right; });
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
  if (node.is_constant(0) && node.is_constant(1)) {
    return fold_binary(node, [](double left, double right) { return left * right; });
  }
  if (!node.is_constant(0) && !node.is_constant(1)) {
    return make_model_error(
        "a product of two computed tensors, as in attention, SiLU or squeeze-and-excitation, is not supported; use an "
        "architecture without it");
  }
  TWINFER_ASSIGN_OR_RETURN(const ConstantOperand operands, read_operands(node, graph, node.is_constant(0) ? 0 : 1));
  return scale_tensor(node, graph, operands.tensor, operands.constant);
}

Result<Value> import_quotient(const OnnxNode& node, Graph& graph) {
  TWINFER_RETURN_IF_ERROR(node.get_constant(1));
  if (node.is_constant(0)) {
    return fold_binary(node, [](double left, double right) { return left / right; });
  }
  TWINFER_ASSIGN_OR_RETURN(const ConstantOperand operands, read_operands(node, graph, 1));
  return scale_tensor(node, graph, operands.tensor, operands.constant.cwiseInverse());
}

Result<Value> import_negation(const OnnxNode& node, Graph& graph) {
  if (node.is_constant(0)) {
    return fold_unary(node, [](double element) { return -element; });
  }
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(0));
  return Value(input.replace_node(graph.add_affine_map(node.name, input.node, -1, 0)));
}

Result<Value> import_batch_normalization(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(0));
  // Before opset 14, further outputs select the training mode.
  const bool has_one_output = node.proto.output_size() - std::ranges::count(node.proto.output(), "") == 1;
  if (node.inputs.size() != 5 || !has_one_output || node.get_integer("training_mode", 0) != 0) {
    return make_model_error("needs 5 inputs, 1 output and training_mode=0; export the model in evaluation mode");
  }
  const uint32_t channel_count = graph.nodes[input.node].shape.channel_count;
  TWINFER_ASSIGN_OR_RETURN(const std::vector<Axes> groups, group_axes(input));
  if (groups.size() < 2 || groups[1] != create_view(0, {{Axis{AxisKind::kChannel, channel_count}}}).order) {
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

NodeIndex add_relu(Graph& graph, std::string name, NodeIndex input, double upper_limit = INFINITY) {
  return graph.add_node({.name = std::move(name),
                         .kind = NodeKind::kRelu,
                         .inputs = {input},
                         .shape = graph.nodes[input].shape,
                         .upper_limit = static_cast<float>(upper_limit)});
}

Result<Value> import_relu(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(0));
  return Value(input.replace_node(add_relu(graph, node.name, input.node)));
}

// minimum + clamp(x - minimum, 0, maximum - minimum), or its mirror image if the maximum is nearer to zero.
Result<Value> import_clip(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(0));
  TWINFER_ASSIGN_OR_RETURN(const double minimum, node.get_scalar(1, -INFINITY));
  TWINFER_ASSIGN_OR_RETURN(const double maximum, node.get_scalar(2, INFINITY));
  // Exporters write the largest float32 for no limit.
  constexpr double kNoLimit = 1e30;
  if (minimum >= maximum) {
    return Value(input.replace_node(graph.add_affine_map(node.name, input.node, 0, static_cast<float>(maximum))));
  }
  if (minimum <= -kNoLimit && maximum >= kNoLimit) {
    return Value(input);
  }
  const double width = maximum - minimum < kNoLimit ? maximum - minimum : INFINITY;
  if (minimum == 0) {
    return Value(input.replace_node(add_relu(graph, node.name, input.node, width)));
  }
  const float sign = std::abs(minimum) <= std::abs(maximum) ? 1 : -1;
  const auto origin = static_cast<float>(sign > 0 ? minimum : maximum);
  TWINFER_RETURN_IF_ERROR(check_offset("the nearer limit", origin));
  const NodeIndex shifted = graph.add_affine_map(node.name + "/shift", input.node, sign, -sign * origin);
  return Value(input.replace_node(
      graph.add_affine_map(node.name + "/restore", add_relu(graph, node.name, shifted, width), sign, origin)));
}

// relu(x) - slopes * relu(-x).
Result<Value> add_leaky_relu(const OnnxNode& node, Graph& graph, const TensorValue& input, const Matrix& slopes) {
  const NodeIndex positive = add_relu(graph, node.name + "/positive", input.node);
  const NodeIndex negated = graph.add_affine_map(node.name + "/negate", input.node, -1, 0);
  const TensorValue negative = input.replace_node(add_relu(graph, node.name + "/negative", negated));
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

Result<Value> import_sigmoid(const OnnxNode& node, Graph& /*graph*/) {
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
  const auto class_count = static_cast<int64_t>(graph.nodes[input.node].shape.get_element_count());
  if (covered.order != create_view(0, {{Axis{AxisKind::kChannel, class_count}}}).order) {
    return make_model_error("axis {} of [{}] must hold all classes of one scan", axis,
                            fmt::join(input.dimensions, ", "));
  }
  input.activation = model::OutputActivation::kSoftmax;
  return Value(input);
}

}  // namespace

OperatorImporters list_elementwise_importers() {
  return {
      {"Add", import_sum<1>},
      {"BatchNormalization", import_batch_normalization},
      {"Clip", import_clip},
      {"Div", import_quotient},
      {"LeakyRelu", import_leaky_relu},
      {"Mul", import_product},
      {"Neg", import_negation},
      {"PRelu", import_parametric_relu},
      {"Reciprocal",
       [](const OnnxNode& node, Graph&) { return fold_unary(node, [](double element) { return 1 / element; }); }},
      {"Relu", import_relu},
      {"Sigmoid", import_sigmoid},
      {"Softmax", import_softmax},
      {"Sqrt", [](const OnnxNode& node,
                  Graph&) { return fold_unary(node, [](double element) { return std::sqrt(element); }); }},
      {"Sub", import_sum<-1>},
      {"Sum", import_sum<1>},
  };
}

}  // namespace twinfer::compiler
