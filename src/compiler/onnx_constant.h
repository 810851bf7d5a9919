// Tensors that are known at compile time.
#pragma once

#include <onnx/onnx_pb.h>

#include <filesystem>
#include <optional>
#include <vector>

#include "base/result.h"

namespace twinfer::compiler {

using Dimensions = std::vector<int64_t>;

// kFloat includes float16, and kInteger has 32 or 64 bits.
enum class ElementType { kFloat, kDouble, kBoolean, kUint8, kInt8, kUint16, kInt16, kInteger };

// In ONNX element order. Elements may be infinite, as the limits of a Clip are, or NaN.
struct ConstantValue {
  Dimensions dimensions;
  std::vector<double> elements;
  ElementType element_type = ElementType::kFloat;
};

inline constexpr int64_t kMaxElementCount = int64_t{1} << 28;
inline constexpr int kMaxOnnxNodeCount = 1 << 16;
inline constexpr size_t kMaxRank = 8;

template <typename... Arguments>
Error make_model_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

// From a TensorProto::DataType.
Result<ElementType> convert_element_type(int64_t data_type);

inline bool is_floating_point(ElementType element_type) { return element_type <= ElementType::kDouble; }

// The smallest and the largest value of an integer type with 8 or 16 bits.
std::optional<std::pair<float, float>> find_integer_limits(ElementType element_type);

// The conversion of ONNX's Cast.
double convert_element(double element, ElementType element_type);

// Fails if a dimension is negative, or the rank or the product exceeds its limit.
Result<int64_t> count_elements(const Dimensions& dimensions);

// External data is read from a file below `model_directory`.
Result<ConstantValue> decode_tensor(const onnx::TensorProto& tensor, const std::filesystem::path& model_directory);

// The distance between consecutive elements along each dimension.
Dimensions compute_strides(const Dimensions& dimensions);

// The tensor whose element at `index` is source.elements[offset + dot(index, strides)].
ConstantValue gather_elements(const ConstantValue& source, const Dimensions& dimensions, const Dimensions& strides,
                              int64_t offset = 0);

// NumPy's broadcasting rule.
Result<Dimensions> broadcast_dimensions(const Dimensions& left, const Dimensions& right);
// Requires that `dimensions` is a result of broadcast_dimensions() with those of `source`.
ConstantValue broadcast_constant(const ConstantValue& source, const Dimensions& dimensions);

}  // namespace twinfer::compiler
