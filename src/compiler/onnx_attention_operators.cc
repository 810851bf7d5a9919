// Attention, which exporters spell as MatMul, Softmax and MatMul, and class tokens.
#include <fmt/format.h>

#include <algorithm>

#include "compiler/onnx_operators.h"

namespace twinfer::compiler {
namespace {

// Leaves half of the logits' range (attention_lowering.h) to the queries and keys.
constexpr float kMaxAttentionBias = 512;

// Element i of `elements` goes to element indices[i] of the result. The scans of a batch have the same indices.
Result<Matrix> scatter_elements(std::span<const double> elements, std::span<const Eigen::Index> indices,
                                Eigen::Index row_count, Eigen::Index column_count) {
  Matrix result(row_count, column_count);
  for (size_t index = 0; index < indices.size(); ++index) {
    result.data()[indices[index]] = static_cast<float>(elements[index]);
  }
  for (size_t index = 0; index < indices.size(); ++index) {
    if (result.data()[indices[index]] != static_cast<float>(elements[index])) {
      return make_model_error("the constant differs between the scans of a batch; export with a batch size of 1");
    }
  }
  return result;
}

const AttentionWeights* find_attention(const Value* value) {
  const auto* tensor = std::get_if<TensorValue>(value);
  return tensor != nullptr && tensor->attention ? &*tensor->attention : nullptr;
}

bool holds_positions(const Axes& axes, const ring::Shape& shape) {
  const bool has_other_axis = std::ranges::any_of(
      axes, [](const Axis& axis) { return axis.kind != AxisKind::kRow && axis.kind != AxisKind::kColumn; });
  return !has_other_axis && create_view(0, {axes}).dimensions[0] == int64_t{shape.height} * shape.width;
}

// Requires [batch, windows and heads..., the positions of one window, the channels of one head], with the last two
// exchanged if `is_transposed`.
Result<std::vector<Axes>> group_heads(const OnnxNode& node, size_t input_index, bool is_transposed) {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(input_index));
  TWINFER_ASSIGN_OR_RETURN(std::vector<Axes> groups, group_parts(input));
  if (groups.size() >= 2 && is_transposed) {
    std::iter_swap(groups.end() - 2, groups.end() - 1);
  }
  const auto is_window_axis = [](const Axis& axis) { return axis.is_position() && axis.stride == 1; };
  if (groups.size() < 2 || !std::ranges::all_of(groups.end()[-2], is_window_axis) || groups.back().size() != 1 ||
      groups.back()[0].stride != 1 || groups.back()[0].get_whole_kind() != AxisKind::kChannel) {
    return add_context(make_attention_error(),
                       fmt::format("input {} is [{}]", input_index, fmt::join(input.dimensions, ", ")));
  }
  return groups;
}

ring::Shape get_window_shape(const Axes& positions) {
  ring::Shape shape;
  for (const Axis& axis : positions) {
    (axis.get_whole_kind() == AxisKind::kRow ? shape.height : shape.width) = axis.size;
  }
  return shape;
}

// Whether the operands have the same batch, windows and heads.
bool have_equal_heads(std::vector<Axes> left, const std::vector<Axes>& right) {
  left.end()[-2] = right.end()[-2];
  return left == right;
}

// Learned queries, as in attention pooling, become a node that ignores its input.
Result<TensorValue> add_constant_queries(const OnnxNode& node, Graph& graph, std::vector<Axes> groups,
                                         uint32_t channel_count) {
  const ConstantValue& constant = **node.get_constant(0);
  const int64_t count = constant.dimensions.size() < 2 ? 0 : constant.dimensions.end()[-2];
  groups.end()[-2] = {{AxisKind::kRow, count}};
  const TensorValue view = create_view(0, groups);
  if (count == 0 || count > model::kMaxSideLength ||
      std::ranges::count_if(view.order, &Axis::is_position) > (count > 1) ||
      constant.dimensions.back() != view.dimensions.back()) {
    return make_attention_error();
  }
  TWINFER_RETURN_IF_ERROR(node.check_result_size(view.dimensions));
  TWINFER_ASSIGN_OR_RETURN(const Dimensions dimensions, broadcast_dimensions(constant.dimensions, view.dimensions));
  if (dimensions != view.dimensions) {
    return make_attention_error();
  }
  const ring::Shape shape{static_cast<uint32_t>(count), 1, channel_count};
  const auto get_stride = [&](const Axis& axis) {
    return axis.kind == AxisKind::kBatch ? 0 : axis.is_position() ? int64_t{channel_count} : axis.stride;
  };
  TWINFER_ASSIGN_OR_RETURN(Matrix values,
                           scatter_elements(broadcast_constant(constant, dimensions).elements,
                                            list_axis_offsets(view.order, get_stride), count, channel_count));
  const NodeIndex pixels = graph.add_resampling(node.name + "/pixels", 0, create_selection_map(Dimensions(count), 0, 0),
                                                create_selection_map(Dimensions(1), 0, 0));
  return view.replace_node(graph.add_node({.name = node.name + "/queries",
                                           .kind = NodeKind::kConvolution,
                                           .inputs = {pixels},
                                           .shape = shape,
                                           .weights = Matrix::Zero(graph.nodes[0].shape.channel_count, channel_count),
                                           .bias = std::move(values)}));
}

Result<Value> multiply_queries_and_keys(OnnxNode node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const std::vector<Axes> key_groups, group_heads(node, 1, true));
  const TensorValue keys = *node.get_tensor(1);
  const ring::Shape key_shape = graph.nodes[keys.node].shape;
  Value constant_queries;
  if (node.is_constant(0)) {
    TWINFER_ASSIGN_OR_RETURN(constant_queries, add_constant_queries(node, graph, key_groups, key_shape.channel_count));
    node.inputs[0] = &constant_queries;
  }
  TWINFER_ASSIGN_OR_RETURN(const std::vector<Axes> query_groups, group_heads(node, 0, false));
  TensorValue logits = *node.get_tensor(0);
  const ring::Shape window = get_window_shape(key_groups.end()[-2]);
  const bool has_windows = window.height != key_shape.height || window.width != key_shape.width;
  if (!have_equal_heads(query_groups, key_groups) || (has_windows && graph.nodes[logits.node].shape != key_shape)) {
    return make_attention_error();
  }
  logits.dimensions.back() = keys.dimensions.back();
  TWINFER_RETURN_IF_ERROR(count_elements(logits.dimensions));
  logits.attention = {keys.node, query_groups, key_groups.end()[-2]};
  return Value(std::move(logits));
}

// The dimensions of the logits before any Reshape.
Dimensions get_logit_dimensions(const AttentionWeights& attention) {
  std::vector<Axes> groups = attention.query_groups;
  groups.back() = attention.key_positions;
  return create_view(0, groups).dimensions;
}

// In the layout of GraphNode::bias.
Result<Matrix> arrange_bias(const AttentionWeights& attention, const GraphNode& node) {
  const int64_t key_count = node.key_window.get_element_count();
  const int64_t column_count = key_count * node.group_count;
  Axes query_axes;
  for (const Axes& group : std::span(attention.query_groups).first(attention.query_groups.size() - 1)) {
    query_axes.insert(query_axes.end(), group.begin(), group.end());
  }
  const auto get_query_stride = [&](const Axis& axis) -> int64_t {
    const AxisKind kind = axis.get_whole_kind();
    return kind == AxisKind::kBatch     ? 0
           : kind == AxisKind::kChannel ? axis.stride / attention.query_groups.back()[0].size
                                        : axis.stride * column_count * (kind == AxisKind::kRow ? node.shape.width : 1);
  };
  const std::vector<Eigen::Index> key_offsets = list_axis_offsets(attention.key_positions, [&](const Axis& axis) {
    return int64_t{node.group_count} * (axis.get_whole_kind() == AxisKind::kRow ? node.key_window.width : 1);
  });
  std::vector<Eigen::Index> indices;
  for (const Eigen::Index query_offset : list_axis_offsets(query_axes, get_query_stride)) {
    for (const Eigen::Index key_offset : key_offsets) {
      indices.push_back(query_offset + key_offset);
    }
  }
  TWINFER_ASSIGN_OR_RETURN(Matrix bias,
                           scatter_elements(*attention.bias, indices, node.get_position_count(), column_count));
  if (const float magnitude = bias.cwiseAbs().maxCoeff(); !(magnitude <= kMaxAttentionBias)) {
    return make_model_error("the attention's bias or mask has the magnitude {:g}, expected at most {}; mask with -100",
                            magnitude, kMaxAttentionBias);
  }
  return bias;
}

Result<Value> multiply_weights_and_values(const OnnxNode& node, Graph& graph, const TensorValue& weights) {
  const AttentionWeights& attention = *weights.attention;
  TWINFER_ASSIGN_OR_RETURN(const std::vector<Axes> groups, group_heads(node, 1, false));
  if (!have_equal_heads(attention.query_groups, groups) || groups.end()[-2] != attention.key_positions ||
      weights.dimensions != get_logit_dimensions(attention)) {
    return make_attention_error();
  }
  const uint32_t head_count = graph.nodes[weights.node].shape.channel_count / groups.back()[0].size;
  const NodeIndex index =
      graph.add_attention(node.name, weights.node, attention.keys, node.get_tensor(1)->node, head_count);
  graph.nodes[index].key_window = get_window_shape(attention.key_positions);
  if (attention.bias) {
    TWINFER_ASSIGN_OR_RETURN(graph.nodes[index].bias, arrange_bias(attention, graph.nodes[index]));
  }
  return Value(create_view(index, attention.query_groups));
}

// A position bias or a mask.
Result<Value> add_logit_bias(const OnnxNode& node, TensorValue logits, const ConstantValue& constant) {
  TWINFER_ASSIGN_OR_RETURN(const Dimensions dimensions, broadcast_dimensions(constant.dimensions, logits.dimensions));
  if (dimensions != logits.dimensions) {
    return make_attention_error();
  }
  TWINFER_RETURN_IF_ERROR(node.check_result_size(dimensions));
  std::vector<double> bias = broadcast_constant(constant, dimensions).elements;
  if (logits.attention->bias) {
    std::ranges::transform(bias, *logits.attention->bias, bias.begin(), std::plus());
  }
  logits.attention->bias = std::make_shared<const std::vector<double>>(std::move(bias));
  return Value(std::move(logits));
}

Result<Value> scale_logits(const OnnxNode& node, Graph& graph, TensorValue logits, double factor) {
  logits.node = graph.add_affine_map(node.name, logits.node, static_cast<float>(factor), 0);
  if (logits.attention->bias) {
    std::vector<double> bias = *logits.attention->bias;
    std::ranges::transform(bias, bias.begin(), [&](double value) { return value * factor; });
    logits.attention->bias = std::make_shared<const std::vector<double>>(std::move(bias));
  }
  return Value(std::move(logits));
}

}  // namespace

bool is_attention_step(const OnnxNode& node) {
  const std::string& type = node.proto.op_type();
  return (type == "MatMul" && node.has_input(0) && node.has_input(1) && !node.is_constant(1)) ||
         (type != "Shape" && std::ranges::any_of(node.inputs, find_attention));
}

Result<Value> import_attention_step(const OnnxNode& node, Graph& graph) {
  const std::string& type = node.proto.op_type();
  if (node.inputs.size() > 1 && find_attention(node.inputs[1]) != nullptr) {
    const auto& logits = std::get<TensorValue>(*node.inputs[1]);
    return type == "Add" && node.is_constant(0) && !logits.attention->is_normalized
               ? add_logit_bias(node, logits, **node.get_constant(0))
               : make_attention_error();
  }
  if (find_attention(node.inputs[0]) == nullptr) {
    return type == "MatMul" ? multiply_queries_and_keys(node, graph) : make_attention_error();
  }
  TensorValue weights = std::get<TensorValue>(*node.inputs[0]);
  const auto rank = std::ssize(weights.dimensions);
  if (type == "Identity" || (type == "Cast" && node.get_integer("to", 0) == onnx::TensorProto::FLOAT)) {
    return Value(std::move(weights));
  }
  if (type == "Reshape") {
    // The operator's own importer changes only the dimensions.
    TWINFER_ASSIGN_OR_RETURN(Value reshaped, list_shape_importers().at(type)(node, graph));
    const Dimensions& dimensions = std::get<TensorValue>(reshaped).dimensions;
    if (dimensions.empty() || dimensions.back() != weights.dimensions.back()) {
      return make_attention_error();
    }
    return reshaped;
  }
  if (weights.attention->is_normalized) {
    return type == "MatMul" ? multiply_weights_and_values(node, graph, weights) : make_attention_error();
  }
  if (const int64_t axis = node.get_integer("axis", node.opset < 13 ? 1 : -1);
      type == "Softmax" && (axis == -1 || axis == rank - 1)) {
    weights.attention->is_normalized = true;
    return Value(std::move(weights));
  }
  if (type == "Add" && node.is_constant(1)) {
    return add_logit_bias(node, std::move(weights), **node.get_constant(1));
  }
  if ((type != "Mul" && type != "Div") || !node.is_constant(1) || std::ssize(*node.get_dimensions(1)) > rank) {
    return make_attention_error();
  }
  TWINFER_ASSIGN_OR_RETURN(const double factor, node.get_scalar(1, 1));
  return scale_logits(node, graph, std::move(weights), type == "Mul" ? factor : 1 / factor);
}

Result<Value> add_constant_tokens(const OnnxNode& node, Graph& graph, size_t axis) {
  const bool is_constant_first = node.is_constant(0);
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* tokens, node.get_constant(is_constant_first ? 0 : 1));
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(is_constant_first ? 1 : 0));
  TWINFER_ASSIGN_OR_RETURN(std::vector<Axes> groups, group_axes(input));
  const ring::Shape shape = graph.nodes[input.node].shape;
  const int64_t count = input.dimensions[axis];
  const int64_t token_count = tokens->dimensions[axis];
  if (groups[axis].empty() || !holds_positions(groups[axis], shape) || count + token_count > model::kMaxSideLength) {
    return make_model_error(
        "a constant can join a computed tensor only as further tokens: axis {} must hold all its positions, at most {}",
        axis, model::kMaxSideLength);
  }
  const NodeIndex flattened = graph.add_node({.name = node.name + "/flatten",
                                              .kind = NodeKind::kFlattening,
                                              .inputs = {input.node},
                                              .shape = {static_cast<uint32_t>(count), 1, shape.channel_count},
                                              .is_column_major = groups[axis][0].kind == AxisKind::kColumn});
  Dimensions indices = create_sequence(0, count);
  indices.insert(is_constant_first ? indices.begin() : indices.end(), token_count, AxisMap::kZeroIndex);
  const NodeIndex padded = graph.add_resampling(node.name + "/pad", flattened, create_selection_map(indices, 0, 1), {});
  groups[axis] = {{AxisKind::kRow, count + token_count}};
  const TensorValue result = create_view(padded, groups);
  TWINFER_RETURN_IF_ERROR(node.check_result_size(result.dimensions));
  ConstantValue padded_tokens{result.dimensions, std::vector<double>(*count_elements(result.dimensions))};
  const int64_t stride = compute_strides(result.dimensions)[axis];
  for (int64_t index = 0; index < std::ssize(tokens->elements); ++index) {
    const int64_t skipped_block_count = index / (token_count * stride) + (is_constant_first ? 0 : 1);
    padded_tokens.elements[index + skipped_block_count * count * stride] = tokens->elements[index];
  }
  TWINFER_ASSIGN_OR_RETURN(Matrix offsets, broadcast_to_tensor(padded_tokens, result, graph.nodes[padded].shape));
  return Value(result.replace_node(
      graph.add_affine_map(node.name, padded, Matrix::Ones(1, shape.channel_count), std::move(offsets))));
}

}  // namespace twinfer::compiler
