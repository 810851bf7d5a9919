#include "compiler/onnx_node.h"

#include <algorithm>
#include <cmath>
#include <cstring>

namespace twinfer::compiler {
namespace {

template <typename Element, typename Field>
std::vector<double> decode_elements(const std::string& raw_data, const Field& field) {
  if (raw_data.size() < sizeof(Element)) {
    return {field.begin(), field.end()};
  }
  std::vector<Element> elements(raw_data.size() / sizeof(Element));
  std::memcpy(elements.data(), raw_data.data(), elements.size() * sizeof(Element));
  return {elements.begin(), elements.end()};
}

}  // namespace

Result<int64_t> count_elements(const Dimensions& dimensions) {
  int64_t count = 1;
  for (const int64_t dimension : dimensions) {
    if (dimension < 0 || dimension > kMaxElementCount || count * dimension > kMaxElementCount) {
      return make_model_error("a tensor has a negative dimension or more than {} elements", kMaxElementCount);
    }
    count *= dimension;
  }
  return count;
}

Result<ConstantValue> decode_tensor(const onnx::TensorProto& tensor) {
  if (tensor.data_location() == onnx::TensorProto::EXTERNAL) {
    return make_model_error("tensor '{}' uses external data; save the model as a single file", tensor.name());
  }
  ConstantValue value{.dimensions = {tensor.dims().begin(), tensor.dims().end()}};
  TWINFER_ASSIGN_OR_RETURN(const int64_t element_count, count_elements(value.dimensions));
  switch (tensor.data_type()) {
    case onnx::TensorProto::FLOAT:
      value.elements = decode_elements<float>(tensor.raw_data(), tensor.float_data());
      break;
    case onnx::TensorProto::INT64:
      value.elements = decode_elements<int64_t>(tensor.raw_data(), tensor.int64_data());
      break;
    case onnx::TensorProto::BOOL:
      value.elements = decode_elements<uint8_t>(tensor.raw_data(), tensor.int32_data());
      break;
    default:
      return make_model_error("tensor '{}' has the unsupported element type {}; export the model in float32",
                              tensor.name(), tensor.data_type());
  }
  if (std::cmp_not_equal(value.elements.size(), element_count)) {
    return make_model_error("tensor '{}' has {} elements, but its dimensions need {}", tensor.name(),
                            value.elements.size(), element_count);
  }
  if (!std::ranges::all_of(value.elements, [](double element) { return std::isfinite(element); })) {
    return make_model_error("tensor '{}' contains NaN or infinity", tensor.name());
  }
  return value;
}

Result<TensorValue> OnnxNode::get_tensor(size_t index) const {
  if (!has_input(index) || !std::holds_alternative<TensorValue>(*inputs[index])) {
    return make_model_error("input {} must depend on the image", index);
  }
  return std::get<TensorValue>(*inputs[index]);
}

Result<NodeIndex> OnnxNode::get_image(size_t index) const {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue tensor, get_tensor(index));
  if (tensor.is_flat) {
    return make_model_error("input {} must have 4 dimensions, but has 2", index);
  }
  return tensor.node;
}

Result<const ConstantValue*> OnnxNode::get_constant(size_t index) const {
  if (!has_input(index) || !std::holds_alternative<ConstantValue>(*inputs[index])) {
    return make_model_error("input {} must be a constant", index);
  }
  return &std::get<ConstantValue>(*inputs[index]);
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

}  // namespace twinfer::compiler
