// What an operator's importer sees of one ONNX node.
#pragma once

#include <onnx/onnx_pb.h>

#include <optional>
#include <variant>

#include "compiler/graph.h"

namespace twinfer::compiler {

using Dimensions = std::vector<int64_t>;

// A tensor known at compile time, in ONNX element order.
struct ConstantValue {
  Dimensions dimensions;
  std::vector<double> elements;
};

// A tensor that depends on the scan. ONNX sees it as [1, C, H, W], or as [1, C * H * W] if `is_flat`.
struct TensorValue {
  NodeIndex node = 0;
  bool is_flat = false;
};

using Value = std::variant<ConstantValue, TensorValue>;

inline constexpr int64_t kMaxElementCount = int64_t{1} << 28;

template <typename... Arguments>
Error make_model_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

// Fails if a dimension is negative or the product exceeds kMaxElementCount.
Result<int64_t> count_elements(const Dimensions& dimensions);

Result<ConstantValue> decode_tensor(const onnx::TensorProto& tensor);

struct OnnxNode {
  const onnx::NodeProto& proto;
  std::string name;
  std::vector<const Value*> inputs;  // Null for an omitted input.

  bool has_input(size_t index) const { return index < inputs.size() && inputs[index] != nullptr; }
  Result<TensorValue> get_tensor(size_t index) const;
  // The node of an input with the dimensions [1, C, H, W].
  Result<NodeIndex> get_image(size_t index) const;
  Result<const ConstantValue*> get_constant(size_t index) const;

  const onnx::AttributeProto* find_attribute(std::string_view attribute_name) const;
  int64_t get_integer(std::string_view attribute_name, int64_t default_value) const;
  double get_float(std::string_view attribute_name, double default_value) const;
  std::string get_string(std::string_view attribute_name, const std::string& default_value) const;
  Dimensions get_integers(std::string_view attribute_name, const Dimensions& default_value) const;
};

}  // namespace twinfer::compiler
