#include "compiler/onnx_operators.h"

#include <fmt/format.h>

#include <algorithm>

namespace twinfer::compiler {
namespace {

constexpr int64_t kMaxWindowValue = 4096;

struct AxisGeometry {
  ring::WindowAxis window;
  uint32_t output_size = 0;
  bool reads_padding = false;
};

Result<Dimensions> read_window_attribute(const OnnxNode& node, const char* name, const Dimensions& default_value,
                                         size_t value_count, int64_t minimum) {
  Dimensions values = node.get_integers(name, default_value);
  if (values.size() != value_count || std::ranges::min(values) < minimum ||
      std::ranges::max(values) > kMaxWindowValue) {
    return make_model_error("{} is [{}], but must have {} values from {} to {}", name, fmt::join(values, ", "),
                            value_count, minimum, kMaxWindowValue);
  }
  return values;
}

Result<AxisGeometry> read_axis(const OnnxNode& node, const Dimensions& default_kernel, size_t axis,
                               int64_t input_size) {
  TWINFER_ASSIGN_OR_RETURN(const auto kernel, read_window_attribute(node, "kernel_shape", default_kernel, 2, 1));
  TWINFER_ASSIGN_OR_RETURN(const auto strides, read_window_attribute(node, "strides", {1, 1}, 2, 1));
  TWINFER_ASSIGN_OR_RETURN(const auto dilations, read_window_attribute(node, "dilations", {1, 1}, 2, 1));
  TWINFER_ASSIGN_OR_RETURN(const auto pads, read_window_attribute(node, "pads", {0, 0, 0, 0}, 4, 0));
  const int64_t stride = strides[axis];
  const int64_t extent = (kernel[axis] - 1) * dilations[axis] + 1;
  int64_t pad_begin = pads[axis];
  int64_t pad_total = pad_begin + pads[axis + 2];
  const std::string auto_pad = node.get_string("auto_pad", "NOTSET");
  if (auto_pad == "SAME_UPPER" || auto_pad == "SAME_LOWER") {
    pad_total = std::max<int64_t>(0, (input_size - 1) / stride * stride + extent - input_size);
    pad_begin = (pad_total + (auto_pad == "SAME_LOWER" ? 1 : 0)) / 2;
  } else if (auto_pad != "NOTSET" && (auto_pad != "VALID" || pad_total != 0)) {
    return make_model_error("auto_pad '{}' is unknown or conflicts with pads", auto_pad);
  }
  const int64_t slack = input_size + pad_total - extent;
  if (slack < 0) {
    return make_model_error("the window's extent {} exceeds the padded input's {}", extent, input_size + pad_total);
  }
  int64_t last_index = slack / stride;
  if (node.get_integer("ceil_mode", 0) != 0 && slack % stride != 0 &&
      (last_index + 1) * stride < input_size + pad_begin) {
    ++last_index;
    if (node.proto.op_type() == "AveragePool") {
      return make_model_error("ceil_mode=1 adds a partial window; set ceil_mode=0");
    }
  }
  return AxisGeometry{{static_cast<uint32_t>(kernel[axis]), static_cast<uint32_t>(stride),
                       static_cast<uint32_t>(dilations[axis]), static_cast<uint32_t>(pad_begin)},
                      static_cast<uint32_t>(last_index + 1),
                      pad_begin > 0 || last_index * stride + extent > input_size};
}

// A node that slides the ONNX node's window over its input 0.
Result<GraphNode> create_window_node(const OnnxNode& node, const Graph& graph, NodeKind kind,
                                     const Dimensions& default_kernel) {
  TWINFER_ASSIGN_OR_RETURN(const NodeIndex input, node.get_image(0));
  const ring::Shape shape = graph.nodes[input].shape;
  TWINFER_ASSIGN_OR_RETURN(const AxisGeometry rows, read_axis(node, default_kernel, 0, shape.height));
  TWINFER_ASSIGN_OR_RETURN(const AxisGeometry columns, read_axis(node, default_kernel, 1, shape.width));
  if (kind == NodeKind::kAveragePool && (rows.reads_padding || columns.reads_padding) &&
      node.get_integer("count_include_pad", 0) == 0) {
    return make_model_error("padding needs count_include_pad=1");
  }
  TWINFER_RETURN_IF_ERROR(count_elements(
      {rows.output_size, columns.output_size, rows.window.size, columns.window.size, shape.channel_count}));
  return GraphNode{.name = node.name,
                   .kind = kind,
                   .inputs = {input},
                   .shape = {rows.output_size, columns.output_size, shape.channel_count},
                   .window = {rows.window, columns.window}};
}

// A node whose window covers its whole input.
GraphNode create_global_node(const OnnxNode& node, const Graph& graph, NodeKind kind, NodeIndex input) {
  const ring::Shape shape = graph.nodes[input].shape;
  return {.name = node.name,
          .kind = kind,
          .inputs = {input},
          .shape = {1, 1, shape.channel_count},
          .window = {{.size = shape.height}, {.size = shape.width}}};
}

// One value per channel from a scalar or a vector. Zeros if the input is omitted.
Result<ChannelVector> read_channel_vector(const OnnxNode& node, size_t index, size_t channel_count) {
  if (!node.has_input(index)) {
    return ChannelVector(ChannelVector::Zero(channel_count));
  }
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* constant, node.get_constant(index));
  const std::vector<double>& elements = constant->elements;
  if (elements.size() == 1) {
    return ChannelVector(ChannelVector::Constant(channel_count, elements[0]));
  }
  if (elements.size() != channel_count) {
    return make_model_error("input {} has {} elements, expected {}", index, elements.size(), channel_count);
  }
  return ChannelVector(ChannelVector::Map(elements.data(), channel_count));
}

// Reorders the rows of `weights` from (input channel, tap) to (tap, input channel).
Matrix reorder_weights(const Matrix& weights, Eigen::Index tap_count) {
  const Eigen::Index channel_count = weights.rows() / tap_count;
  Matrix reordered(weights.rows(), weights.cols());
  for (Eigen::Index row = 0; row < weights.rows(); ++row) {
    reordered.row(row % tap_count * channel_count + row / tap_count) = weights.row(row);
  }
  return reordered;
}

// One row per index of the first dimension. Requires at least one element.
Matrix convert_to_matrix(const ConstantValue& constant) {
  const int64_t row_count = constant.dimensions[0];
  return ChannelVector::Map(constant.elements.data(), constant.elements.size())
      .cast<float>()
      .reshaped<Eigen::RowMajor>(row_count, constant.elements.size() / row_count);
}

Result<Value> import_convolution(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* weights, node.get_constant(1));
  const Dimensions& dimensions = weights->dimensions;
  if (dimensions.size() != 4 || weights->elements.empty()) {
    return make_model_error("the weights are [{}], but must have 4 positive dimensions", fmt::join(dimensions, ", "));
  }
  TWINFER_ASSIGN_OR_RETURN(GraphNode result,
                           create_window_node(node, graph, NodeKind::kConvolution, {dimensions[2], dimensions[3]}));
  const int64_t group_count = node.get_integer("group", 1);
  if (group_count < 1 || dimensions[0] % group_count != 0 ||
      dimensions[1] * group_count != result.shape.channel_count || dimensions[2] != result.window.rows.size ||
      dimensions[3] != result.window.columns.size) {
    return make_model_error("the weights [{}] do not match kernel_shape, group={} and {} input channels",
                            fmt::join(dimensions, ", "), group_count, result.shape.channel_count);
  }
  TWINFER_RETURN_IF_ERROR(count_elements({result.shape.height, result.shape.width, dimensions[0]}));
  TWINFER_ASSIGN_OR_RETURN(const ChannelVector bias, read_channel_vector(node, 2, dimensions[0]));
  result.shape.channel_count = dimensions[0];
  result.group_count = group_count;
  result.weights = reorder_weights(convert_to_matrix(*weights).transpose(), result.get_tap_count());
  result.bias = bias.cast<float>();
  return Value(TensorValue{graph.add_node(std::move(result))});
}

// Gemm, and MatMul, which is Gemm with default attributes.
Result<Value> import_matrix_product(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(0));
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* constant, node.get_constant(1));
  if (!input.is_flat || constant->dimensions.size() != 2 || constant->elements.empty() ||
      node.get_integer("transA", 0) != 0) {
    return make_model_error("both operands must be matrices, with transA=0");
  }
  Matrix weights = convert_to_matrix(*constant) * static_cast<float>(node.get_float("alpha", 1));
  if (node.get_integer("transB", 0) != 0) {
    weights.transposeInPlace();
  }
  const size_t feature_count = graph.nodes[input.node].shape.get_element_count();
  if (std::cmp_not_equal(weights.rows(), feature_count)) {
    return make_model_error("the weights expect {} features, but the input has {}", weights.rows(), feature_count);
  }
  TWINFER_ASSIGN_OR_RETURN(const ChannelVector bias, read_channel_vector(node, 2, weights.cols()));
  GraphNode result = create_global_node(node, graph, NodeKind::kConvolution, input.node);
  result.shape.channel_count = weights.cols();
  result.weights = reorder_weights(weights, result.get_tap_count());
  result.bias = (bias * node.get_float("beta", 1)).cast<float>();
  return Value(TensorValue{graph.add_node(std::move(result)), true});
}

Result<Value> import_batch_normalization(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(0));
  const ring::Shape shape = graph.nodes[input.node].shape;
  if (node.inputs.size() != 5 || node.get_integer("training_mode", 0) != 0) {
    return make_model_error("needs 5 inputs and training_mode=0; export the model in evaluation mode");
  }
  if (input.is_flat && shape.get_element_count() != shape.channel_count) {
    return make_model_error("the input is a flattened image; normalize before Flatten");
  }
  TWINFER_ASSIGN_OR_RETURN(const ChannelVector scale, read_channel_vector(node, 1, shape.channel_count));
  TWINFER_ASSIGN_OR_RETURN(const ChannelVector bias, read_channel_vector(node, 2, shape.channel_count));
  TWINFER_ASSIGN_OR_RETURN(const ChannelVector mean, read_channel_vector(node, 3, shape.channel_count));
  TWINFER_ASSIGN_OR_RETURN(const ChannelVector variance, read_channel_vector(node, 4, shape.channel_count));
  const ChannelVector factors = scale / (variance + node.get_float("epsilon", 1e-5)).sqrt();
  if (!factors.isFinite().all()) {
    return make_model_error("variance + epsilon must be positive");
  }
  return Value(TensorValue{graph.add_affine_map(node.name, input.node, factors, bias - mean * factors), input.is_flat});
}

Result<Value> import_relu(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(0));
  return Value(TensorValue{graph.add_node({node.name, NodeKind::kRelu, {input.node}, graph.nodes[input.node].shape}),
                           input.is_flat});
}

Result<Value> import_add(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue left, node.get_tensor(0));
  TWINFER_ASSIGN_OR_RETURN(const TensorValue right, node.get_tensor(1));
  const ring::Shape shape = graph.nodes[left.node].shape;
  if (shape != graph.nodes[right.node].shape || left.is_flat != right.is_flat) {
    return make_model_error("the operands must have the same shape; broadcasting is not supported");
  }
  return Value(TensorValue{graph.add_node({node.name, NodeKind::kAdd, {left.node, right.node}, shape}), left.is_flat});
}

template <NodeKind kKind>
Result<Value> import_pool(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(GraphNode result, create_window_node(node, graph, kKind, {}));
  return Value(TensorValue{graph.add_node(std::move(result))});
}

template <NodeKind kKind>
Result<Value> import_global_pool(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const NodeIndex input, node.get_image(0));
  return Value(TensorValue{graph.add_node(create_global_node(node, graph, kKind, input))});
}

Result<Value> import_flatten(const OnnxNode& node, Graph& /*graph*/) {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(0));
  const int64_t axis = node.get_integer("axis", 1);
  if (axis != 1 && axis != (input.is_flat ? -1 : -3)) {
    return make_model_error("axis is {}, but must be 1", axis);
  }
  return Value(TensorValue{input.node, true});
}

Result<Value> import_identity(const OnnxNode& node, Graph& /*graph*/) {
  if (!node.has_input(0)) {
    return make_model_error("input 0 is missing");
  }
  return *node.inputs[0];
}

Result<Value> import_dropout(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const ChannelVector training_mode, read_channel_vector(node, 2, 1));
  if (training_mode[0] != 0) {
    return make_model_error("training_mode is true; export the model in evaluation mode");
  }
  return import_identity(node, graph);
}

Result<Value> import_constant(const OnnxNode& node, Graph& /*graph*/) {
  const auto* attribute = node.find_attribute("value");
  if (attribute == nullptr) {
    return make_model_error("only the attribute 'value' is supported");
  }
  TWINFER_ASSIGN_OR_RETURN(ConstantValue constant, decode_tensor(attribute->t()));
  return Value(std::move(constant));
}

}  // namespace

const std::map<std::string, OperatorImporter>& get_operator_importers() {
  static const std::map<std::string, OperatorImporter> importers = {
      {"Add", import_add},
      {"AveragePool", import_pool<NodeKind::kAveragePool>},
      {"BatchNormalization", import_batch_normalization},
      {"Constant", import_constant},
      {"Conv", import_convolution},
      {"Dropout", import_dropout},
      {"Flatten", import_flatten},
      {"Gemm", import_matrix_product},
      {"GlobalAveragePool", import_global_pool<NodeKind::kAveragePool>},
      {"GlobalMaxPool", import_global_pool<NodeKind::kMaxPool>},
      {"Identity", import_identity},
      {"MatMul", import_matrix_product},
      {"MaxPool", import_pool<NodeKind::kMaxPool>},
      {"Relu", import_relu},
  };
  return importers;
}

}  // namespace twinfer::compiler
