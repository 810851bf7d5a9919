#include "compiler/onnx_constant.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <cstring>
#include <fstream>
#include <functional>
#include <map>
#include <numeric>

namespace twinfer::compiler {
namespace {

Result<std::string> read_external_data(const onnx::TensorProto& tensor, const std::filesystem::path& model_directory,
                                       uint64_t byte_count) {
  std::map<std::string, std::string> entries = {{"offset", "0"}, {"length", std::to_string(byte_count)}};
  for (const auto& entry : tensor.external_data()) {
    entries[entry.key()] = entry.value();
  }
  const auto location = std::filesystem::path(entries["location"]).lexically_normal();
  if (location.empty() || location.is_absolute() || *location.begin() == "..") {
    return make_model_error("the external data file '{}' must be in or below the model's directory", location.string());
  }
  const std::filesystem::path path = model_directory / location;
  const std::string& offset_text = entries["offset"];
  uint64_t offset = 0;
  if (std::from_chars(offset_text.data(), offset_text.data() + offset_text.size(), offset).ec != std::errc{} ||
      entries["length"] != std::to_string(byte_count)) {
    return make_model_error("offset '{}' and length '{}' in the external data file {} do not describe {} bytes",
                            offset_text, entries["length"], path.string(), byte_count);
  }
  std::error_code error;
  const uint64_t file_size = std::filesystem::file_size(path, error);
  if (error) {
    return make_model_error("cannot read the external data file {}: {}", path.string(), error.message());
  }
  const std::filesystem::path resolved_location = std::filesystem::relative(path, model_directory / ".", error);
  if (resolved_location.empty() || *resolved_location.begin() == "..") {
    return make_model_error(
        "the external data file {} is behind a symbolic link that leaves the model's directory; copy it there",
        path.string());
  }
  if (offset > file_size || byte_count > file_size - offset) {
    return make_model_error("the external data file {} is truncated: it has {} bytes, and {} are needed at offset {}",
                            path.string(), file_size, byte_count, offset);
  }
  std::string contents(byte_count, '\0');
  std::ifstream file(path, std::ios::binary);
  if (!file.seekg(static_cast<std::streamoff>(offset)).read(contents.data(), std::ssize(contents))) {
    return make_model_error("cannot read the external data file {}", path.string());
  }
  return contents;
}

template <typename Element>
std::vector<double> decode_raw_data(const std::string& raw_data) {
  std::vector<double> elements(raw_data.size() / sizeof(Element));
  for (size_t index = 0; index < elements.size(); ++index) {
    Element element;
    std::memcpy(&element, &raw_data[index * sizeof(Element)], sizeof(Element));
    elements[index] = static_cast<double>(element);
  }
  return elements;
}

template <typename Element, typename Field>
Result<ConstantValue> decode_elements(const onnx::TensorProto& tensor, const Field& field,
                                      const std::filesystem::path& model_directory) {
  constexpr ElementType kElementType = std::is_integral_v<Element>       ? ElementType::kInteger
                                       : std::is_same_v<Element, double> ? ElementType::kDouble
                                                                         : ElementType::kFloat;
  ConstantValue value{{tensor.dims().begin(), tensor.dims().end()}, {}, kElementType};
  TWINFER_ASSIGN_OR_RETURN(const int64_t element_count, count_elements(value.dimensions));
  if (tensor.data_location() == onnx::TensorProto::EXTERNAL) {
    TWINFER_ASSIGN_OR_RETURN(const std::string raw_data,
                             read_external_data(tensor, model_directory, element_count * sizeof(Element)));
    value.elements = decode_raw_data<Element>(raw_data);
  } else if (tensor.raw_data().empty()) {
    value.elements.assign(field.begin(), field.end());
  } else {
    value.elements = decode_raw_data<Element>(tensor.raw_data());
  }
  if (std::cmp_not_equal(value.elements.size(), element_count)) {
    return make_model_error("it has {} elements, but its dimensions need {}", value.elements.size(), element_count);
  }
  if (std::ranges::any_of(value.elements, [](double element) { return std::isnan(element); })) {
    return make_model_error("it contains NaN");
  }
  return value;
}

}  // namespace

double convert_element(double element, ElementType element_type) {
  if (element_type == ElementType::kInteger) {
    return std::trunc(element);
  }
  return element_type == ElementType::kFloat ? static_cast<float>(element) : element;
}

Result<int64_t> count_elements(const Dimensions& dimensions) {
  if (dimensions.size() > kMaxRank) {
    return make_model_error("a tensor has {} dimensions, more than {}", dimensions.size(), kMaxRank);
  }
  // An empty dimension counts as 1 toward the limit, which then bounds every stride.
  int64_t count = 1;
  for (const int64_t dimension : dimensions) {
    if (dimension < 0 || dimension > kMaxElementCount || count * dimension > kMaxElementCount) {
      return make_model_error("a tensor [{}] has a negative dimension or more than {} elements",
                              fmt::join(dimensions, ", "), kMaxElementCount);
    }
    count *= std::max<int64_t>(dimension, 1);
  }
  return std::ranges::count(dimensions, 0) > 0 ? 0 : count;
}

Result<ConstantValue> decode_tensor(const onnx::TensorProto& tensor, const std::filesystem::path& model_directory) {
  switch (tensor.data_type()) {
    case onnx::TensorProto::FLOAT:
      return decode_elements<float>(tensor, tensor.float_data(), model_directory);
    case onnx::TensorProto::DOUBLE:
      return decode_elements<double>(tensor, tensor.double_data(), model_directory);
    case onnx::TensorProto::INT32:
      return decode_elements<int32_t>(tensor, tensor.int32_data(), model_directory);
    case onnx::TensorProto::INT64:
      return decode_elements<int64_t>(tensor, tensor.int64_data(), model_directory);
    case onnx::TensorProto::BOOL:
      return decode_elements<uint8_t>(tensor, tensor.int32_data(), model_directory);
    default:
      return make_model_error("element type {} is not supported; export the model in float32, without quantization",
                              tensor.data_type());
  }
}

Dimensions compute_strides(const Dimensions& dimensions) {
  Dimensions strides(dimensions.size());
  std::exclusive_scan(dimensions.rbegin(), dimensions.rend(), strides.rbegin(), int64_t{1}, std::multiplies());
  return strides;
}

ConstantValue gather_elements(const ConstantValue& source, const Dimensions& dimensions, const Dimensions& strides,
                              int64_t offset) {
  ConstantValue result{dimensions, std::vector<double>(*count_elements(dimensions)), source.element_type};
  Dimensions index(dimensions.size());
  for (double& element : result.elements) {
    element = source.elements[offset];
    for (size_t axis = index.size(); axis-- > 0;) {
      offset += strides[axis];
      if (++index[axis] < dimensions[axis]) {
        break;
      }
      offset -= strides[axis] * std::exchange(index[axis], 0);
    }
  }
  return result;
}

Result<Dimensions> broadcast_dimensions(const Dimensions& left, const Dimensions& right) {
  Dimensions result = left.size() > right.size() ? left : right;
  const Dimensions& shorter = left.size() > right.size() ? right : left;
  for (size_t index = 0; index < shorter.size(); ++index) {
    int64_t& dimension = result[result.size() - shorter.size() + index];
    if (dimension == 1) {
      dimension = shorter[index];
    } else if (shorter[index] != 1 && shorter[index] != dimension) {
      return make_model_error("the dimensions [{}] and [{}] do not broadcast", fmt::join(left, ", "),
                              fmt::join(right, ", "));
    }
  }
  TWINFER_RETURN_IF_ERROR(count_elements(result));
  return result;
}

ConstantValue broadcast_constant(const ConstantValue& source, const Dimensions& dimensions) {
  Dimensions strides = compute_strides(source.dimensions);
  for (size_t axis = 0; axis < strides.size(); ++axis) {
    strides[axis] = source.dimensions[axis] == 1 ? 0 : strides[axis];
  }
  strides.insert(strides.begin(), dimensions.size() - strides.size(), 0);
  return gather_elements(source, dimensions, strides);
}

}  // namespace twinfer::compiler
