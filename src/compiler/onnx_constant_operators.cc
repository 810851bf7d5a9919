// Operators that only the compiler evaluates, on constants such as an attention's mask.
#include <fmt/format.h>

#include <algorithm>

#include "compiler/float_evaluator.h"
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

// Keeps `axes` as dimensions of size 1. `type` is one for which is_constant_reduction() holds.
Result<ConstantValue> reduce_constant(const OnnxNode& node, const ConstantValue& input, const Dimensions& axes,
                                      std::string_view type) {
  using enum model::ScalarOperation;
  const model::ScalarOperation operation = type == "ReduceProd" ? kMultiply : type == "ReduceMax" ? kMaximum : kAdd;
  const bool is_norm = type == "ReduceL2";
  ConstantValue result{input.dimensions, {}, input.element_type};
  for (const int64_t axis : axes) {
    result.dimensions[axis] = 1;
  }
  TWINFER_RETURN_IF_ERROR(node.check_result_size(result.dimensions));
  const Dimensions indices = create_sequence(0, *count_elements(result.dimensions));
  const ConstantValue targets =
      broadcast_constant({result.dimensions, {indices.begin(), indices.end()}}, input.dimensions);
  result.elements.assign(indices.size(), operation == kMultiply ? 1 : operation == kMaximum ? -INFINITY : 0);
  for (size_t index = 0; index < targets.elements.size(); ++index) {
    double& element = result.elements[static_cast<size_t>(targets.elements[index])];
    const double term = input.elements[index];
    element = model::apply_operation(operation, element, is_norm ? term * term : term, 0);
  }
  const double divisor =
      type == "ReduceMean" ? static_cast<double>(targets.elements.size()) / static_cast<double>(indices.size()) : 1;
  for (double& element : result.elements) {
    element = convert_element(is_norm ? std::sqrt(element) : element / divisor, result.element_type);
  }
  return result;
}

Result<Value> import_norm(const OnnxNode& /*node*/, Graph& /*graph*/) {
  return make_model_error(
      "the norm of a computed tensor may only divide that tensor, and only Clip or Max may limit it, as in "
      "torch.nn.functional.normalize");
}

// Replaces each element of `tensor` by `operation(element, the element of operand)`.
template <typename Operation>
Status combine_elements(ConstantValue& tensor, const ConstantValue& operand, Operation operation) {
  TWINFER_ASSIGN_OR_RETURN(const Dimensions dimensions, broadcast_dimensions(tensor.dimensions, operand.dimensions));
  if (dimensions != tensor.dimensions) {
    return make_model_error("an operand [{}] would enlarge the input [{}]", fmt::join(operand.dimensions, ", "),
                            fmt::join(tensor.dimensions, ", "));
  }
  std::ranges::transform(tensor.elements, broadcast_constant(operand, dimensions).elements, tensor.elements.begin(),
                         operation);
  return {};
}

}  // namespace

bool is_constant_reduction(const std::string& type) {
  return type == "ReduceSum" || type == "ReduceProd" || type == "ReduceMean" || type == "ReduceMax" ||
         type == "ReduceL2";
}

Result<Value> import_constant_reduction(const OnnxNode& node, Graph& /*graph*/) {
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* input, node.get_constant(0));
  TWINFER_ASSIGN_OR_RETURN(Dimensions axes, node.get_reduced_axes());
  TWINFER_ASSIGN_OR_RETURN(ConstantValue result, reduce_constant(node, *input, axes, node.proto.op_type()));
  std::ranges::sort(axes, std::greater());
  for (const int64_t axis : node.get_integer("keepdims", 1) == 0 ? axes : Dimensions()) {
    result.dimensions.erase(result.dimensions.begin() + axis);
  }
  return Value(std::move(result));
}

Result<Value> standardize_constant(const OnnxNode& node) {
  ConstantValue result = **node.get_constant(0);
  TWINFER_RETURN_IF_ERROR(node.check_result_size(result.dimensions));
  const bool is_batch = node.proto.op_type() == "BatchNormalization";
  // Before opset 14, further outputs select the training mode.
  const bool has_statistics = is_batch && node.get_integer("training_mode", 0) == 0 &&
                              node.proto.output_size() - std::ranges::count(node.proto.output(), "") == 1;
  if (!is_floating_point(result.element_type) || node.get_integer("spatial", 1) == 0) {
    return make_model_error("a constant must be floating-point, and be normalized with spatial=1");
  }
  const int64_t rank = std::ssize(result.dimensions);
  TWINFER_ASSIGN_OR_RETURN(const size_t axis, normalize_axis(is_batch ? 1 : node.get_integer("axis", -1), rank));
  Dimensions axes = create_sequence(static_cast<int64_t>(axis), rank - static_cast<int64_t>(axis));
  axes[0] = is_batch ? 0 : axes[0];
  const auto read_parameter = [&](size_t index) -> Result<ConstantValue> {
    TWINFER_ASSIGN_OR_RETURN(const ConstantValue* constant, node.get_constant(index));
    ConstantValue parameter = *constant;
    parameter.dimensions.insert(parameter.dimensions.end(), is_batch ? rank - 2 : 0, 1);
    return parameter;
  };
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue means,
                           has_statistics ? read_parameter(3) : reduce_constant(node, result, axes, "ReduceMean"));
  TWINFER_RETURN_IF_ERROR(combine_elements(result, means, std::minus()));
  ConstantValue squares = result;
  TWINFER_RETURN_IF_ERROR(combine_elements(squares, result, std::multiplies()));
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue variances,
                           has_statistics ? read_parameter(4) : reduce_constant(node, squares, axes, "ReduceMean"));
  const double epsilon = node.get_float("epsilon", 1e-5);
  TWINFER_RETURN_IF_ERROR(combine_elements(
      result, variances, [&](double element, double variance) { return element / std::sqrt(variance + epsilon); }));
  for (size_t index = 1; index <= (node.has_input(2) ? 2 : 1); ++index) {
    TWINFER_ASSIGN_OR_RETURN(const ConstantValue parameter, read_parameter(index));
    TWINFER_RETURN_IF_ERROR(combine_elements(result, parameter, [&](double element, double value) {
      return convert_element(index == 1 ? element * value : element + value, result.element_type);
    }));
  }
  return Value(std::move(result));
}

Result<Value> evaluate_on_constant_image(const OnnxNode& node, OperatorImporter importer) {
  const ConstantValue& input = **node.get_constant(0);
  const Dimensions& sizes = input.dimensions;
  if (sizes.size() != 4 || input.elements.empty() || input.element_type != ElementType::kFloat) {
    return make_model_error("input 0 is the constant [{}], but must be a floating-point image", fmt::join(sizes, ", "));
  }
  // The channels include the batch.
  const ring::Shape shape{uint32_t(sizes[2]), uint32_t(sizes[3]), uint32_t(sizes[0] * sizes[1])};
  TWINFER_RETURN_IF_ERROR(model::validate_shape(shape));
  Graph graph{.nodes = {{.shape = shape}}};
  const Value image = create_image_view(graph, 0, 1);
  OnnxNode image_node = node;
  image_node.inputs[0] = &image;
  TWINFER_ASSIGN_OR_RETURN(const Value output, importer(image_node, graph));
  const auto& view = std::get<TensorValue>(output);
  ConstantValue result{{sizes[0], sizes[1], view.dimensions[2], view.dimensions[3]}};
  TWINFER_RETURN_IF_ERROR(node.check_result_size(result.dimensions));
  TWINFER_RETURN_IF_ERROR(model::validate_shape(graph.nodes[view.node].shape));
  const Matrix cells =
      Eigen::MatrixXd::Map(input.elements.data(), sizes[2] * sizes[3], shape.channel_count).cast<float>();
  const Eigen::MatrixXd planes = evaluate_graph(graph, cells)[view.node].cast<double>();
  result.elements.assign(planes.data(), planes.data() + planes.size());
  return Value(std::move(result));
}

Error make_masked_assignment_error() {
  return make_model_error(
      "a mask is supported only as in result[mask] = f(scores[mask]), with an element-wise f; use torch.where");
}

OperatorImporters list_constant_importers() {
  return {{"Range", import_range},
          {"ReduceL2", import_norm},
          {"ReduceProd", import_constant_reduction},
          {"ScatterND", import_scatter},
          {"Size", import_element_count}};
}

}  // namespace twinfer::compiler
