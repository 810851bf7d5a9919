// Operators that only the compiler evaluates, on constants such as an attention's mask.
#include <fmt/format.h>

#include <algorithm>

#include "compiler/onnx_operators.h"

namespace twinfer::compiler {
namespace {

Result<Value> import_element_count(const OnnxNode& node, Graph& /*graph*/) {
  TWINFER_ASSIGN_OR_RETURN(const Dimensions dimensions, node.get_dimensions(0));
  TWINFER_ASSIGN_OR_RETURN(const int64_t element_count, count_elements(dimensions));
  return Value(ConstantValue{{}, {static_cast<double>(element_count)}, ElementType::kInteger});
}

Result<Value> import_range(const OnnxNode& node, Graph& /*graph*/) {
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* first, node.get_constant(0));
  TWINFER_ASSIGN_OR_RETURN(const double start, node.get_scalar(0, 0));
  TWINFER_ASSIGN_OR_RETURN(const double limit, node.get_scalar(1, 0));
  TWINFER_ASSIGN_OR_RETURN(const double delta, node.get_scalar(2, 0));
  const double quotient = (limit - start) / delta;
  if (!std::isfinite(quotient)) {
    return make_model_error("the range from {} to {} in steps of {} is not finite", start, limit, delta);
  }
  ConstantValue result{{std::max<int64_t>(convert_to_index(std::ceil(quotient)), 0)}, {}, first->element_type};
  TWINFER_RETURN_IF_ERROR(node.check_result_size(result.dimensions));
  for (const int64_t index : create_sequence(0, result.dimensions[0])) {
    result.elements.push_back(convert_element(start + static_cast<double>(index) * delta, result.element_type));
  }
  return Value(std::move(result));
}

Result<Value> import_scatter(const OnnxNode& node, Graph& /*graph*/) {
  if (!node.is_constant(0) || !node.is_constant(1) || !node.is_constant(2)) {
    return make_masked_assignment_error();
  }
  ConstantValue result = **node.get_constant(0);
  const ConstantValue& indices = **node.get_constant(1);
  const ConstantValue& updates = **node.get_constant(2);
  const int64_t tuple_size = indices.dimensions.empty() ? 0 : indices.dimensions.back();
  if (tuple_size < 1 || tuple_size > std::ssize(result.dimensions) || node.get_string("reduction", "none") != "none") {
    return make_model_error("the last dimension of the indices must be 1 to {}, and reduction must be 'none'",
                            result.dimensions.size());
  }
  Dimensions update_dimensions(indices.dimensions.begin(), indices.dimensions.end() - 1);
  update_dimensions.insert(update_dimensions.end(), result.dimensions.begin() + tuple_size, result.dimensions.end());
  if (updates.dimensions != update_dimensions) {
    return make_model_error("the updates are [{}], expected [{}]", fmt::join(updates.dimensions, ", "),
                            fmt::join(update_dimensions, ", "));
  }
  const Dimensions strides = compute_strides(result.dimensions);
  const int64_t slice_size = strides[tuple_size - 1];
  for (int64_t tuple = 0; tuple < std::ssize(indices.elements) / tuple_size; ++tuple) {
    int64_t offset = 0;
    for (int64_t axis = 0; axis < tuple_size; ++axis) {
      const int64_t index = convert_to_index(indices.elements[tuple * tuple_size + axis]);
      const int64_t size = result.dimensions[axis];
      if (index < -size || index >= size) {
        return make_model_error("index {} is outside a dimension of size {}", index, size);
      }
      offset += (index + size) % size * strides[axis];
    }
    std::copy_n(updates.elements.begin() + tuple * slice_size, slice_size, result.elements.begin() + offset);
  }
  return Value(std::move(result));
}

}  // namespace

bool is_constant_reduction(const std::string& type) {
  return type == "ReduceSum" || type == "ReduceProd" || type == "ReduceMean" || type == "ReduceMax";
}

Result<Value> import_constant_reduction(const OnnxNode& node, Graph& /*graph*/) {
  using enum model::ScalarOperation;
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* input, node.get_constant(0));
  TWINFER_ASSIGN_OR_RETURN(Dimensions axes, node.get_reduced_axes());
  const std::string& type = node.proto.op_type();
  const model::ScalarOperation operation = type == "ReduceProd" ? kMultiply : type == "ReduceMax" ? kMaximum : kAdd;
  ConstantValue result{input->dimensions, {}, input->element_type};
  for (const int64_t axis : axes) {
    result.dimensions[axis] = 1;
  }
  TWINFER_RETURN_IF_ERROR(node.check_result_size(result.dimensions));
  const Dimensions indices = create_sequence(0, *count_elements(result.dimensions));
  const ConstantValue targets =
      broadcast_constant({result.dimensions, {indices.begin(), indices.end()}}, input->dimensions);
  result.elements.assign(indices.size(), operation == kMultiply ? 1 : operation == kMaximum ? -INFINITY : 0);
  for (size_t index = 0; index < targets.elements.size(); ++index) {
    double& element = result.elements[static_cast<size_t>(targets.elements[index])];
    element = model::apply_operation(operation, element, input->elements[index], 0);
  }
  const double divisor =
      type == "ReduceMean" ? static_cast<double>(targets.elements.size()) / static_cast<double>(indices.size()) : 1;
  for (double& element : result.elements) {
    element = convert_element(element / divisor, result.element_type);
  }
  std::ranges::sort(axes, std::greater());
  for (const int64_t axis : node.get_integer("keepdims", 1) == 0 ? axes : Dimensions()) {
    result.dimensions.erase(result.dimensions.begin() + axis);
  }
  return Value(std::move(result));
}

Error make_masked_assignment_error() {
  return make_model_error(
      "a mask is supported only as in result[mask] = f(scores[mask]), with an element-wise f; use torch.where");
}

OperatorImporters list_constant_importers() {
  return {{"Range", import_range},
          {"ReduceProd", import_constant_reduction},
          {"ScatterND", import_scatter},
          {"Size", import_element_count}};
}

}  // namespace twinfer::compiler
