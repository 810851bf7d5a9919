// Operators that convert or rearrange elements, and the constants from which exporters compute their arguments.
#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "compiler/onnx_operators.h"

namespace twinfer::compiler {
namespace {

// Requires the dimensions of an existing tensor.
int64_t multiply_dimensions(std::span<const int64_t> dimensions) {
  return std::accumulate(dimensions.begin(), dimensions.end(), int64_t{1}, std::multiplies());
}

// Input 0, which exists, with other dimensions.
Result<Value> reshape_input(const OnnxNode& node, const Dimensions& dimensions) {
  TWINFER_ASSIGN_OR_RETURN(const int64_t element_count, count_elements(dimensions));
  if (const Dimensions input = *node.get_dimensions(0); element_count != multiply_dimensions(input)) {
    return make_model_error("cannot reshape [{}] to [{}]", fmt::join(input, ", "), fmt::join(dimensions, ", "));
  }
  Value result = *node.inputs[0];
  std::visit([&](auto& value) { value.dimensions = dimensions; }, result);
  return result;
}

Result<Value> import_identity(const OnnxNode& node, Graph& /*graph*/) {
  TWINFER_RETURN_IF_ERROR(node.get_dimensions(0));
  return *node.inputs[0];
}

Result<Value> import_dropout(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const double training_mode, node.get_scalar(2, 0));
  if (training_mode != 0) {
    return make_model_error("training_mode is true; export the model in evaluation mode");
  }
  return import_identity(node, graph);
}

Result<Value> cast_input(const OnnxNode& node, ElementType element_type) {
  if (!node.is_constant(0)) {
    TWINFER_ASSIGN_OR_RETURN(TensorValue tensor, node.get_view(0));
    if (!is_floating_point(element_type)) {
      return make_model_error("a computed tensor cannot be cast to an integer or a Boolean");
    }
    tensor.is_integer = false;
    return Value(std::move(tensor));
  }
  ConstantValue result = **node.get_constant(0);
  result.element_type = element_type;
  for (double& element : result.elements) {
    element = convert_element(element, element_type);
  }
  return Value(std::move(result));
}

Result<Value> import_cast(const OnnxNode& node, Graph& /*graph*/) {
  TWINFER_ASSIGN_OR_RETURN(const ElementType element_type, convert_element_type(node.get_integer("to", 0)));
  return cast_input(node, element_type);
}

Result<Value> import_cast_like(const OnnxNode& node, Graph& /*graph*/) {
  if (node.is_constant(1)) {
    return cast_input(node, (*node.get_constant(1))->element_type);
  }
  TWINFER_ASSIGN_OR_RETURN(const TensorValue target, node.get_view(1));
  return cast_input(node, target.is_integer ? ElementType::kInteger : ElementType::kFloat);
}

Result<Value> import_reshape(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const Dimensions input, node.get_dimensions(0));
  TWINFER_ASSIGN_OR_RETURN(Dimensions dimensions, node.get_list(1));
  for (size_t index = 0; index < std::min(input.size(), dimensions.size()); ++index) {
    if (dimensions[index] == 0 && node.get_integer("allowzero", 0) == 0) {
      dimensions[index] = input[index];
    }
  }
  if (const auto inferred = std::ranges::find(dimensions, -1); inferred != dimensions.end()) {
    *inferred = 1;
    TWINFER_ASSIGN_OR_RETURN(const int64_t known_count, count_elements(dimensions));
    *inferred = multiply_dimensions(input) / std::max<int64_t>(known_count, 1);
  }
  TWINFER_ASSIGN_OR_RETURN(Value result, reshape_input(node, dimensions));
  const auto* tensor = std::get_if<TensorValue>(&result);
  return tensor == nullptr ? std::move(result) : merge_patches(node, graph, *tensor);
}

Result<Value> import_flatten(const OnnxNode& node, Graph& /*graph*/) {
  TWINFER_ASSIGN_OR_RETURN(const Dimensions input, node.get_dimensions(0));
  size_t axis = input.size();
  if (const int64_t attribute = node.get_integer("axis", 1); attribute != std::ssize(input)) {
    TWINFER_ASSIGN_OR_RETURN(axis, normalize_axis(attribute, input.size()));
  }
  return reshape_input(
      node, {multiply_dimensions(std::span(input).first(axis)), multiply_dimensions(std::span(input).subspan(axis))});
}

Result<Value> import_squeeze(const OnnxNode& node, Graph& /*graph*/) {
  TWINFER_ASSIGN_OR_RETURN(const Dimensions input, node.get_dimensions(0));
  TWINFER_ASSIGN_OR_RETURN(Dimensions axes, node.get_list(1, "axes"));
  TWINFER_ASSIGN_OR_RETURN(axes, normalize_axes(axes, input.size()));
  Dimensions dimensions;
  for (int64_t axis = 0; axis < std::ssize(input); ++axis) {
    if (axes.empty() ? input[axis] != 1 : std::ranges::count(axes, axis) == 0) {
      dimensions.push_back(input[axis]);
    }
  }
  return reshape_input(node, dimensions);
}

Result<Value> import_unsqueeze(const OnnxNode& node, Graph& /*graph*/) {
  TWINFER_ASSIGN_OR_RETURN(Dimensions dimensions, node.get_dimensions(0));
  TWINFER_ASSIGN_OR_RETURN(Dimensions axes, node.get_list(1, "axes"));
  TWINFER_ASSIGN_OR_RETURN(axes, normalize_axes(axes, std::min(dimensions.size() + axes.size(), kMaxRank)));
  std::ranges::sort(axes);
  for (const int64_t axis : axes) {
    dimensions.insert(dimensions.begin() + axis, 1);
  }
  return reshape_input(node, dimensions);
}

Result<Value> import_transpose(const OnnxNode& node, Graph& /*graph*/) {
  TWINFER_ASSIGN_OR_RETURN(const Dimensions input, node.get_dimensions(0));
  Dimensions permutation(input.size());
  std::iota(permutation.rbegin(), permutation.rend(), 0);
  TWINFER_ASSIGN_OR_RETURN(permutation, normalize_axes(node.get_integers("perm", permutation), input.size()));
  if (permutation.size() != input.size()) {
    return make_model_error("perm has {} values, expected {}", permutation.size(), input.size());
  }
  if (node.is_constant(0)) {
    return Value(gather_elements(**node.get_constant(0), permute_items(input, permutation),
                                 permute_items(compute_strides(input), permutation)));
  }
  TWINFER_ASSIGN_OR_RETURN(const TensorValue tensor, node.get_view(0));
  TWINFER_ASSIGN_OR_RETURN(TensorValue result, permute_dimensions(tensor, permutation));
  return Value(std::move(result));
}

// Sigmoids are joined as one sigmoid of the joined logits.
Result<Value> concatenate_tensors(const OnnxNode& node, Graph& graph, size_t axis, int64_t total_size) {
  TWINFER_ASSIGN_OR_RETURN(TensorValue result, node.get_view(0));
  result.score_functions.clear();
  std::vector<NodeIndex> inputs;
  std::vector<Axes> result_groups;
  for (size_t index = 0; index < node.inputs.size(); ++index) {
    TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_view(index));
    if (input.activation != result.activation || (index > 0 && input.activation == model::OutputActivation::kSoftmax)) {
      return make_model_error(
          "the result of a Sigmoid can be joined only with others, and that of a Softmax with "
          "nothing; make each part an output");
    }
    TWINFER_ASSIGN_OR_RETURN(std::vector<Axes> groups, group_axes(input));
    const ring::Shape& shape = graph.nodes[input.node].shape;
    const Axes joined_axes = std::exchange(groups[axis], {{AxisKind::kChannel, total_size}});
    if (!holds_channels(joined_axes, shape) || (index > 0 && groups != result_groups)) {
      return make_model_error(
          "computed tensors can be joined only along their channels, or as in a roll, but axis is {}", axis);
    }
    if (input.activation) {
      TWINFER_RETURN_IF_ERROR(node.check_result_size({total_size, model::kMaxScoreStepCount}));
      std::ranges::move(input.list_score_functions(shape.channel_count), std::back_inserter(result.score_functions));
    }
    result_groups = std::move(groups);
    inputs.push_back(input.node);
  }
  return Value(result.replace_view(create_view(graph.add_concatenation(node.name, std::move(inputs)), result_groups)));
}

// Equal tensors with a dimension of 1 at `axis`, as in torch.stack, unless that dimension can be their one channel.
std::optional<TensorValue> stack_tensors(const OnnxNode& node, const Graph& graph, size_t axis) {
  const Result<TensorValue> first = node.get_tensor(0);
  if (!node.is_only_reduced || !first.is_ok() || first->dimensions[axis] != 1 ||
      graph.nodes[first->node].shape.channel_count == 1) {
    return std::nullopt;
  }
  TensorValue stack = *first;
  for (size_t index = 0; index < node.inputs.size(); ++index) {
    const Result<TensorValue> input = node.get_tensor(index);
    if (!input.is_ok() || input->dimensions != first->dimensions || input->order != first->order) {
      return std::nullopt;
    }
    stack.stacked_nodes.push_back(input->node);
  }
  stack.stack_axis = axis;
  return stack;
}

Result<Value> import_concatenation(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(Dimensions dimensions, node.get_dimensions(0));
  TWINFER_ASSIGN_OR_RETURN(const size_t axis, normalize_axis(node.get_integer("axis", 1), dimensions.size()));
  int64_t total_size = 0;
  for (size_t index = 0; index < node.inputs.size(); ++index) {
    TWINFER_ASSIGN_OR_RETURN(const Dimensions input, node.get_dimensions(index));
    dimensions[axis] = input.size() == dimensions.size() ? input[axis] : 0;
    if (input != dimensions) {
      return make_model_error("input {} is [{}], which does not match input 0", index, fmt::join(input, ", "));
    }
    total_size += input[axis];
  }
  dimensions[axis] = total_size;
  const auto is_constant = [](const Value* input) { return std::holds_alternative<ConstantValue>(*input); };
  if (std::ranges::any_of(node.inputs, is_constant) && !std::ranges::all_of(node.inputs, is_constant)) {
    return add_constant_tokens(node, graph, axis, total_size);
  }
  if (!node.is_constant(0)) {
    TWINFER_RETURN_IF_ERROR(count_elements(dimensions));
    if (const std::optional<TensorValue> rolled = roll_positions(node, graph, axis)) {
      return Value(*rolled);
    }
    const std::optional<TensorValue> stack = stack_tensors(node, graph, axis);
    return stack ? Value(*stack) : concatenate_tensors(node, graph, axis, total_size);
  }
  TWINFER_RETURN_IF_ERROR(node.check_result_size(dimensions));
  ConstantValue result{dimensions, {}, (*node.get_constant(0))->element_type};
  const int64_t outer_count = multiply_dimensions(std::span(dimensions).first(axis));
  for (int64_t outer = 0; std::ssize(result.elements) < multiply_dimensions(dimensions); ++outer) {
    for (size_t index = 0; index < node.inputs.size(); ++index) {
      TWINFER_ASSIGN_OR_RETURN(const ConstantValue* input, node.get_constant(index));
      const int64_t size = std::ssize(input->elements) / outer_count;
      std::copy_n(input->elements.begin() + outer * size, size, std::back_inserter(result.elements));
    }
  }
  return Value(std::move(result));
}

Result<Value> import_shape(const OnnxNode& node, Graph& /*graph*/) {
  TWINFER_ASSIGN_OR_RETURN(const Dimensions input, node.get_dimensions(0));
  const int64_t rank = std::ssize(input);
  const int64_t start = clamp_index(node.get_integer("start", 0), rank, 0, rank);
  const int64_t end = clamp_index(node.get_integer("end", rank), rank, start, rank);
  return Value(ConstantValue{{end - start}, {input.begin() + start, input.begin() + end}, ElementType::kInteger});
}

// Exporters compute paddings with it.
Result<Value> import_remainder(const OnnxNode& node, Graph& /*graph*/) {
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* dividend, node.get_constant(0));
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* divisor, node.get_constant(1));
  TWINFER_ASSIGN_OR_RETURN(const Dimensions dimensions,
                           broadcast_dimensions(dividend->dimensions, divisor->dimensions));
  TWINFER_RETURN_IF_ERROR(node.check_result_size(dimensions));
  ConstantValue result = broadcast_constant(*dividend, dimensions);
  const bool has_sign_of_divisor = node.get_integer("fmod", 0) == 0;
  std::ranges::transform(result.elements, broadcast_constant(*divisor, dimensions).elements, result.elements.begin(),
                         [&](double left, double right) {
                           const double remainder = std::fmod(left, right);
                           return has_sign_of_divisor && remainder * right < 0 ? remainder + right : remainder;
                         });
  return Value(std::move(result));
}

Result<Value> import_constant(const OnnxNode& node, Graph& /*graph*/) {
  if (const auto* attribute = node.find_attribute("value")) {
    TWINFER_ASSIGN_OR_RETURN(ConstantValue constant, decode_tensor(attribute->t(), node.model_directory));
    return Value(std::move(constant));
  }
  if (const auto* attribute = node.find_attribute("value_float")) {
    return Value(ConstantValue{{}, {attribute->f()}});
  }
  if (const auto* attribute = node.find_attribute("value_int")) {
    return Value(ConstantValue{{}, {static_cast<double>(attribute->i())}, ElementType::kInteger});
  }
  if (const auto* attribute = node.find_attribute("value_floats")) {
    return Value(ConstantValue{{attribute->floats_size()}, {attribute->floats().begin(), attribute->floats().end()}});
  }
  if (const auto* attribute = node.find_attribute("value_ints")) {
    return Value(ConstantValue{
        {attribute->ints_size()}, {attribute->ints().begin(), attribute->ints().end()}, ElementType::kInteger});
  }
  return make_model_error("the value must be dense and numeric");
}

Result<Value> import_constant_of_shape(const OnnxNode& node, Graph& graph) {
  ConstantValue value{{}, {0.0}};
  if (const auto* attribute = node.find_attribute("value")) {
    TWINFER_ASSIGN_OR_RETURN(value, decode_tensor(attribute->t(), node.model_directory));
  }
  if (value.elements.size() != 1) {
    return make_model_error("value has {} elements, expected 1", value.elements.size());
  }
  value.dimensions = {};
  TWINFER_ASSIGN_OR_RETURN(const Dimensions dimensions, node.get_list(0));
  TWINFER_RETURN_IF_ERROR(node.check_result_size(dimensions));
  return expand_value(node, graph, value, dimensions);
}

}  // namespace

OperatorImporters list_shape_importers() {
  return {
      {"Cast", import_cast},
      {"CastLike", import_cast_like},
      {"Concat", import_concatenation},
      {"Constant", import_constant},
      {"ConstantOfShape", import_constant_of_shape},
      {"Dropout", import_dropout},
      {"Flatten", import_flatten},
      {"Identity", import_identity},
      {"Mod", import_remainder},
      {"Reshape", import_reshape},
      {"Shape", import_shape},
      {"Squeeze", import_squeeze},
      {"Transpose", import_transpose},
      {"Unsqueeze", import_unsqueeze},
  };
}

}  // namespace twinfer::compiler
