// What an operator's importer sees of one ONNX node.
#pragma once

#include <variant>

#include "compiler/onnx_view.h"

namespace twinfer::compiler {

using Value = std::variant<ConstantValue, TensorValue>;

struct OnnxNode {
  const onnx::NodeProto& proto;
  std::string name;
  int64_t opset = 0;
  const std::filesystem::path& model_directory;
  // The size of the largest constant that the node may create.
  int64_t max_element_count = 0;
  std::vector<const Value*> inputs;  // Null for an omitted input.
  int output_index = 0;              // The output to compute. Only a Split has several.
  bool is_on_shares = false;         // Whether the servers compute the output. See TensorClassifier.
  bool is_only_reduced = false;      // Whether only a ReduceMean or a ReduceSum reads the output.

  bool has_input(size_t index) const { return index < inputs.size() && inputs[index] != nullptr; }
  bool is_constant(size_t index) const {
    return has_input(index) && std::holds_alternative<ConstantValue>(*inputs[index]);
  }
  // Any tensor that depends on the image, for an operator that only rearranges it.
  Result<TensorValue> get_view(size_t index) const;
  // Requires floating-point elements that do not come from a Softmax or Sigmoid.
  Result<TensorValue> get_tensor(size_t index) const;
  // Requires the dimensions [batch, channels, height, width].
  Result<TensorValue> get_image(size_t index, const Graph& graph) const;
  Result<const ConstantValue*> get_constant(size_t index) const;
  // Of a constant or a tensor.
  Result<Dimensions> get_dimensions(size_t index) const;
  Result<double> get_scalar(size_t index, double default_value) const;
  // A short list that later opsets pass as input `index`, and earlier ones as an attribute. Empty if it is omitted.
  Result<Dimensions> get_list(size_t index, std::string_view attribute_name = {}, size_t max_size = 2 * kMaxRank) const;
  // The normalized axes of a reduction of input 0.
  Result<Dimensions> get_reduced_axes() const;
  Status check_result_size(const Dimensions& dimensions) const;

  const onnx::AttributeProto* find_attribute(std::string_view attribute_name) const;
  int64_t get_integer(std::string_view attribute_name, int64_t default_value) const;
  double get_float(std::string_view attribute_name, double default_value) const;
  std::string get_string(std::string_view attribute_name, const std::string& default_value) const;
  Dimensions get_integers(std::string_view attribute_name, const Dimensions& default_value) const;
};

Error make_inner_activation_error();
Error make_attention_error();

// One row with a value per channel, from a scalar or a vector. Zeros if the input is omitted.
Result<Matrix> read_channel_values(const OnnxNode& node, size_t index, int64_t channel_count);

// Fails if subtracting `offset` from an activation and adding it again would lose the activation in float32.
Status check_offset(std::string_view name, double offset);

Dimensions create_sequence(int64_t start, int64_t count, int64_t step = 1);

// Saturates at +-2^40, which keeps the sums and products of indices within 64 bits.
int64_t convert_to_index(double value);

// Counts a negative index from the end.
int64_t clamp_index(int64_t index, int64_t size, int64_t minimum, int64_t maximum);

// Resolves negative axes. Fails if an axis is out of range or repeated.
Result<Dimensions> normalize_axes(Dimensions axes, size_t rank);
Result<size_t> normalize_axis(int64_t axis, size_t rank);

}  // namespace twinfer::compiler
