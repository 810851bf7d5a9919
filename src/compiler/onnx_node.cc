#include "compiler/onnx_node.h"

#include <fmt/format.h>

#include <algorithm>

namespace twinfer::compiler {

Result<TensorValue> OnnxNode::get_view(size_t index) const {
  if (!has_input(index) || is_constant(index)) {
    return make_model_error("input {} must depend on the image", index);
  }
  return std::get<TensorValue>(*inputs[index]);
}

Result<TensorValue> OnnxNode::get_tensor(size_t index) const {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue tensor, get_view(index));
  if (tensor.activation) {
    return make_inner_activation_error();
  }
  if (tensor.is_integer) {
    return make_model_error("input {} has an integer type; convert it with Cast or DequantizeLinear first", index);
  }
  return tensor;
}

Result<TensorValue> OnnxNode::get_image(size_t index, const Graph& graph) const {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue tensor, get_tensor(index));
  const TensorValue expected = create_image_view(graph, tensor.node, tensor.get_batch_size());
  if (tensor.dimensions != expected.dimensions || tensor.order != expected.order) {
    return make_model_error("input {} is [{}] after a Reshape or Transpose, but must be [{}] in channels-first order",
                            index, fmt::join(tensor.dimensions, ", "), fmt::join(expected.dimensions, ", "));
  }
  return tensor;
}

Result<const ConstantValue*> OnnxNode::get_constant(size_t index) const {
  if (!is_constant(index)) {
    return make_model_error("input {} must be a constant", index);
  }
  return &std::get<ConstantValue>(*inputs[index]);
}

Result<Dimensions> OnnxNode::get_dimensions(size_t index) const {
  if (!has_input(index)) {
    return make_model_error("input {} is missing", index);
  }
  return std::visit([](const auto& value) { return value.dimensions; }, *inputs[index]);
}

Result<double> OnnxNode::get_scalar(size_t index, double default_value) const {
  if (!has_input(index)) {
    return default_value;
  }
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* constant, get_constant(index));
  if (constant->elements.size() != 1) {
    return make_model_error("input {} has {} elements, expected 1", index, constant->elements.size());
  }
  return constant->elements[0];
}

Result<Dimensions> OnnxNode::get_list(size_t index, std::string_view attribute_name, size_t max_size) const {
  if (!has_input(index)) {
    return get_integers(attribute_name, {});
  }
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* constant, get_constant(index));
  if (constant->elements.size() > max_size) {
    return make_model_error("input {} has {} elements, more than {}", index, constant->elements.size(), max_size);
  }
  Dimensions values(constant->elements.size());
  std::ranges::transform(constant->elements, values.begin(), convert_to_index);
  return values;
}

Result<Dimensions> OnnxNode::get_reduced_axes() const {
  TWINFER_ASSIGN_OR_RETURN(const Dimensions dimensions, get_dimensions(0));
  TWINFER_ASSIGN_OR_RETURN(Dimensions axes, get_list(1, "axes"));
  if (axes.empty() && get_integer("noop_with_empty_axes", 0) == 0) {
    axes = create_sequence(0, std::ssize(dimensions));
  }
  return normalize_axes(axes, dimensions.size());
}

Status OnnxNode::check_result_size(const Dimensions& dimensions) const {
  TWINFER_ASSIGN_OR_RETURN(const int64_t element_count, count_elements(dimensions));
  if (element_count > max_element_count) {
    return make_model_error("the result [{}] is far larger than the stored weights; store it as an initializer",
                            fmt::join(dimensions, ", "));
  }
  return {};
}

const onnx::AttributeProto* OnnxNode::find_attribute(std::string_view attribute_name) const {
  const auto found = std::ranges::find(proto.attribute(), attribute_name, &onnx::AttributeProto::name);
  return found == proto.attribute().end() ? nullptr : &*found;
}

int64_t OnnxNode::get_integer(std::string_view attribute_name, int64_t default_value) const {
  const auto* attribute = find_attribute(attribute_name);
  return attribute ? attribute->i() : default_value;
}

double OnnxNode::get_float(std::string_view attribute_name, double default_value) const {
  const auto* attribute = find_attribute(attribute_name);
  return attribute ? attribute->f() : default_value;
}

std::string OnnxNode::get_string(std::string_view attribute_name, const std::string& default_value) const {
  const auto* attribute = find_attribute(attribute_name);
  return attribute ? attribute->s() : default_value;
}

Dimensions OnnxNode::get_integers(std::string_view attribute_name, const Dimensions& default_value) const {
  const auto* attribute = find_attribute(attribute_name);
  return attribute ? Dimensions(attribute->ints().begin(), attribute->ints().end()) : default_value;
}

Error make_inner_activation_error() {
  return make_model_error(
      "an input comes from a final Softmax or Sigmoid, which the client computes. Only element-wise arithmetic on its "
      "scores may follow");
}

Error make_attention_error() {
  return make_model_error(
      "a matrix product of two computed tensors is supported only as softmax(Q K^T * scalar + constant) V, with equal "
      "heads, over all positions or over windows of adjacent ones");
}

Result<Matrix> read_channel_values(const OnnxNode& node, size_t index, int64_t channel_count) {
  if (!node.has_input(index)) {
    return Matrix(Matrix::Zero(1, channel_count));
  }
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* constant, node.get_constant(index));
  const auto element_count = std::ssize(constant->elements);
  if (element_count != 1 && (element_count != channel_count || constant->dimensions.back() != channel_count)) {
    return make_model_error("input {} is [{}], but must have 1 value or one for each of {} channels", index,
                            fmt::join(constant->dimensions, ", "), channel_count);
  }
  return Matrix(ChannelVector::Map(constant->elements.data(), element_count)
                    .cast<float>()
                    .replicate(1, channel_count / element_count));
}

Status check_offset(std::string_view name, double offset) {
  constexpr double kMaxOffset = 1 << 16;
  if (std::abs(offset) > kMaxOffset) {
    return make_model_error("{} is {:g}, expected a magnitude of at most {}", name, offset, kMaxOffset);
  }
  return {};
}

Dimensions create_sequence(int64_t start, int64_t count, int64_t step) {
  Dimensions indices(count);
  std::ranges::generate(indices, [&] { return std::exchange(start, start + step); });
  return indices;
}

int64_t convert_to_index(double value) { return static_cast<int64_t>(std::clamp(value, -0x1p40, 0x1p40)); }

int64_t clamp_index(int64_t index, int64_t size, int64_t minimum, int64_t maximum) {
  return std::min(std::max(index < 0 ? index + size : index, minimum), maximum);
}

Result<Dimensions> normalize_axes(Dimensions axes, size_t rank) {
  const auto limit = static_cast<int64_t>(rank);
  for (auto axis = axes.begin(); axis != axes.end(); ++axis) {
    if (*axis < -limit || *axis >= limit || std::count(axes.begin(), axis, (*axis + limit) % limit) > 0) {
      return make_model_error("axis {} is repeated, or outside a tensor of {} dimensions", *axis, rank);
    }
    *axis = (*axis + limit) % limit;
  }
  return axes;
}

Result<size_t> normalize_axis(int64_t axis, size_t rank) {
  TWINFER_ASSIGN_OR_RETURN(const Dimensions axes, normalize_axes({axis}, rank));
  return static_cast<size_t>(axes[0]);
}

}  // namespace twinfer::compiler
