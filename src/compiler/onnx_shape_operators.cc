// Operators that select or rearrange elements, and the constants from which exporters compute their arguments.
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

Result<Value> cast_input(const OnnxNode& node, Graph& graph, ElementType element_type) {
  if (!node.is_constant(0)) {
    return element_type == ElementType::kInteger ? make_model_error("a computed tensor must stay float32")
                                                 : import_identity(node, graph);
  }
  ConstantValue result = **node.get_constant(0);
  result.element_type = element_type;
  for (double& element : result.elements) {
    element = convert_element(element, element_type);
  }
  return Value(std::move(result));
}

Result<Value> import_cast(const OnnxNode& node, Graph& graph) {
  switch (const int64_t type = node.get_integer("to", 0)) {
    case onnx::TensorProto::FLOAT:
      return cast_input(node, graph, ElementType::kFloat);
    case onnx::TensorProto::DOUBLE:
      return cast_input(node, graph, ElementType::kDouble);
    case onnx::TensorProto::INT32:
    case onnx::TensorProto::INT64:
      return cast_input(node, graph, ElementType::kInteger);
    default:
      return make_model_error("element type {} is not supported; export the model in float32", type);
  }
}

Result<Value> import_cast_like(const OnnxNode& node, Graph& graph) {
  return cast_input(node, graph, node.is_constant(1) ? (*node.get_constant(1))->element_type : ElementType::kFloat);
}

Result<Value> import_reshape(const OnnxNode& node, Graph& /*graph*/) {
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
  return reshape_input(node, dimensions);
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

template <typename Element>
std::vector<Element> permute_items(const std::vector<Element>& items, const Dimensions& permutation) {
  std::vector<Element> result(items.size());
  std::ranges::transform(permutation, result.begin(), [&](int64_t index) { return items[index]; });
  return result;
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
  TWINFER_ASSIGN_OR_RETURN(const TensorValue tensor, node.get_tensor(0));
  TWINFER_ASSIGN_OR_RETURN(const std::vector<Axes> groups, group_axes(tensor));
  return Value(create_view(tensor.node, permute_items(groups, permutation)));
}

Result<Value> concatenate_tensors(const OnnxNode& node, Graph& graph, size_t axis, int64_t total_size) {
  std::vector<NodeIndex> inputs;
  std::vector<Axes> result_groups;
  for (size_t index = 0; index < node.inputs.size(); ++index) {
    TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(index));
    TWINFER_ASSIGN_OR_RETURN(std::vector<Axes> groups, group_axes(input));
    const Axis channels{AxisKind::kChannel, graph.nodes[input.node].shape.channel_count};
    const bool holds_channels = groups[axis] == create_view(0, {{channels}}).order;
    groups[axis] = {{AxisKind::kChannel, total_size}};
    if (!holds_channels || (index > 0 && groups != result_groups)) {
      return make_model_error("computed tensors can be joined only along their channels, but axis is {}", axis);
    }
    result_groups = std::move(groups);
    inputs.push_back(input.node);
  }
  return Value(create_view(graph.add_concatenation(node.name, std::move(inputs)), result_groups));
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
  if (!node.is_constant(0)) {
    TWINFER_RETURN_IF_ERROR(count_elements(dimensions));
    return concatenate_tensors(node, graph, axis, total_size);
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

// Counts a negative index from the end.
int64_t clamp_index(int64_t index, int64_t size, int64_t minimum, int64_t maximum) {
  return std::min(std::max(index < 0 ? index + size : index, minimum), maximum);
}

Result<Value> import_shape(const OnnxNode& node, Graph& /*graph*/) {
  TWINFER_ASSIGN_OR_RETURN(const Dimensions input, node.get_dimensions(0));
  const int64_t rank = std::ssize(input);
  const int64_t start = clamp_index(node.get_integer("start", 0), rank, 0, rank);
  const int64_t end = clamp_index(node.get_integer("end", rank), rank, start, rank);
  return Value(ConstantValue{{end - start}, {input.begin() + start, input.begin() + end}, ElementType::kInteger});
}

Result<Value> import_gather(const OnnxNode& node, Graph& /*graph*/) {
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* data, node.get_constant(0));
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* indices, node.get_constant(1));
  TWINFER_ASSIGN_OR_RETURN(const size_t axis, normalize_axis(node.get_integer("axis", 0), data->dimensions.size()));
  ConstantValue result{data->dimensions, {}, data->element_type};
  result.dimensions.insert(result.dimensions.erase(result.dimensions.begin() + axis), indices->dimensions.begin(),
                           indices->dimensions.end());
  TWINFER_RETURN_IF_ERROR(node.check_result_size(result.dimensions));
  const int64_t size = data->dimensions[axis];
  const int64_t stride = compute_strides(data->dimensions)[axis];
  for (int64_t outer = 0; std::ssize(result.elements) < multiply_dimensions(result.dimensions); ++outer) {
    for (const double element : indices->elements) {
      const int64_t index = convert_to_index(element);
      if (index < -size || index >= size) {
        return make_model_error("index {} is outside a dimension of size {}", index, size);
      }
      std::copy_n(data->elements.begin() + (outer * size + (index + size) % size) * stride, stride,
                  std::back_inserter(result.elements));
    }
  }
  return Value(std::move(result));
}

Result<Value> import_slice(const OnnxNode& node, Graph& /*graph*/) {
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* data, node.get_constant(0));
  TWINFER_ASSIGN_OR_RETURN(const Dimensions starts, node.get_list(1));
  TWINFER_ASSIGN_OR_RETURN(const Dimensions ends, node.get_list(2));
  TWINFER_ASSIGN_OR_RETURN(Dimensions axes, node.get_list(3));
  TWINFER_ASSIGN_OR_RETURN(Dimensions steps, node.get_list(4));
  if (axes.empty()) {
    axes.resize(starts.size());
    std::iota(axes.begin(), axes.end(), 0);
  }
  steps.resize(starts.size(), 1);
  TWINFER_ASSIGN_OR_RETURN(axes, normalize_axes(axes, data->dimensions.size()));
  if (ends.size() != starts.size() || axes.size() != starts.size() || std::ranges::count(steps, 0) > 0) {
    return make_model_error("starts, ends and axes must have one length, and no step may be 0");
  }
  Dimensions dimensions = data->dimensions;
  Dimensions strides = compute_strides(dimensions);
  int64_t offset = 0;
  for (size_t index = 0; index < axes.size(); ++index) {
    int64_t& size = dimensions[axes[index]];
    const int64_t step = std::clamp(steps[index], -size - 1, size + 1);
    const int64_t last = step > 0 ? size : size - 1;
    const int64_t start = clamp_index(starts[index], size, 0, last);
    const int64_t end = clamp_index(ends[index], size, step > 0 ? 0 : -1, last);
    size = std::max<int64_t>(0, (end - start + step + (step > 0 ? -1 : 1)) / step);
    offset += start * strides[axes[index]];
    strides[axes[index]] *= step;
  }
  return Value(gather_elements(*data, dimensions, strides, offset));
}

Result<Value> expand_constant(const OnnxNode& node, const ConstantValue& constant, size_t shape_index) {
  TWINFER_ASSIGN_OR_RETURN(Dimensions dimensions, node.get_list(shape_index));
  TWINFER_ASSIGN_OR_RETURN(dimensions, broadcast_dimensions(constant.dimensions, dimensions));
  TWINFER_RETURN_IF_ERROR(node.check_result_size(dimensions));
  return Value(broadcast_constant(constant, dimensions));
}

Result<Value> import_expand(const OnnxNode& node, Graph& /*graph*/) {
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* constant, node.get_constant(0));
  return expand_constant(node, *constant, 1);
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

Result<Value> import_constant_of_shape(const OnnxNode& node, Graph& /*graph*/) {
  ConstantValue value{{}, {0.0}};
  if (const auto* attribute = node.find_attribute("value")) {
    TWINFER_ASSIGN_OR_RETURN(value, decode_tensor(attribute->t(), node.model_directory));
  }
  if (value.elements.size() != 1) {
    return make_model_error("value has {} elements, expected 1", value.elements.size());
  }
  value.dimensions = {};
  return expand_constant(node, value, 0);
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
      {"Expand", import_expand},
      {"Flatten", import_flatten},
      {"Gather", import_gather},
      {"Identity", import_identity},
      {"Reshape", import_reshape},
      {"Shape", import_shape},
      {"Slice", import_slice},
      {"Squeeze", import_squeeze},
      {"Transpose", import_transpose},
      {"Unsqueeze", import_unsqueeze},
  };
}

}  // namespace twinfer::compiler
