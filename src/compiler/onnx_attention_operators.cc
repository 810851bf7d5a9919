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

// Exchanges the dimension `index` with the next one.
Result<TensorValue> swap_dimensions(const TensorValue& tensor, size_t index) {
  TWINFER_ASSIGN_OR_RETURN(std::vector<Axes> groups, group_parts(tensor));
  std::swap(groups[index], groups[index + 1]);
  return create_view(tensor.node, groups);
}

// K Q^T is the logits of an attention too, so the transposed logits exchange the roles of the queries and the keys.
Result<TensorValue> transpose_logits(const TensorValue& logits) {
  const AttentionWeights& attention = *logits.attention;
  if (logits.dimensions != get_logit_dimensions(attention)) {
    return make_attention_error();
  }
  std::vector<Axes> groups = attention.query_groups;
  Axes key_positions = std::exchange(groups.end()[-2], attention.key_positions);
  TensorValue result = create_view(attention.keys, groups);
  result.attention = {logits.node, std::move(groups), std::move(key_positions)};
  result.dimensions = get_logit_dimensions(*result.attention);
  if (attention.bias) {
    Dimensions strides = compute_strides(logits.dimensions);
    std::iter_swap(strides.end() - 2, strides.end() - 1);
    result.attention->bias = std::make_shared<const std::vector<double>>(
        gather_elements({logits.dimensions, *attention.bias}, result.dimensions, strides).elements);
  }
  return result;
}

Result<Value> transpose_weights(const OnnxNode& node, TensorValue weights) {
  Dimensions dimensions = get_logit_dimensions(*weights.attention);
  Dimensions permutation = create_sequence(0, std::ssize(dimensions));
  std::iter_swap(permutation.end() - 2, permutation.end() - 1);
  if (node.get_integers("perm", {}) != permutation ||
      weights.dimensions != (weights.attention->is_transposed ? permute_items(dimensions, permutation) : dimensions)) {
    return make_attention_error();
  }
  if (weights.attention->is_normalized) {
    weights.dimensions = permute_items(weights.dimensions, permutation);
    weights.attention->is_transposed = !weights.attention->is_transposed;
  } else {
    TWINFER_ASSIGN_OR_RETURN(weights, transpose_logits(weights));
  }
  return Value(std::move(weights));
}

// V^T times the transposed weights.
Result<Value> multiply_values_and_weights(OnnxNode node, Graph& graph, TensorValue weights) {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue transposed_values, node.get_tensor(0));
  if (transposed_values.attention || transposed_values.dimensions.size() < 2) {
    return make_attention_error();
  }
  TWINFER_ASSIGN_OR_RETURN(const Value values,
                           swap_dimensions(transposed_values, transposed_values.dimensions.size() - 2));
  node.inputs = {nullptr, &values};
  std::iter_swap(weights.dimensions.end() - 2, weights.dimensions.end() - 1);
  TWINFER_ASSIGN_OR_RETURN(const Value heads, multiply_weights_and_values(node, graph, weights));
  TWINFER_ASSIGN_OR_RETURN(TensorValue result,
                           swap_dimensions(std::get<TensorValue>(heads), weights.dimensions.size() - 2));
  return Value(std::move(result));
}

// An input of the operator Attention as [batch, heads, tokens, head size], or with the last two exchanged.
Result<Value> read_heads(const OnnxNode& node, size_t index, std::string_view head_count_name, bool is_transposed) {
  TWINFER_ASSIGN_OR_RETURN(TensorValue tensor, node.get_tensor(index));
  if (const int64_t head_count = node.get_integer(head_count_name, 0);
      tensor.dimensions.size() == 3 && head_count > 0 && tensor.dimensions[2] % head_count == 0) {
    tensor.dimensions.push_back(std::exchange(tensor.dimensions[2], head_count) / head_count);
    TWINFER_ASSIGN_OR_RETURN(tensor, swap_dimensions(tensor, 1));
  }
  if (tensor.dimensions.size() != 4) {
    return make_model_error("input {} is [{}], but needs 4 dimensions, or 3 and {}", index,
                            fmt::join(tensor.dimensions, ", "), head_count_name);
  }
  if (is_transposed) {
    TWINFER_ASSIGN_OR_RETURN(tensor, swap_dimensions(tensor, 2));
  }
  return Value(std::move(tensor));
}

// Lists the positions of `input` from `first_token` on, among `total_count` tokens that are otherwise 0.
Result<TensorValue> pad_tokens(const OnnxNode& node, Graph& graph, const TensorValue& input, size_t axis,
                               int64_t first_token, int64_t total_count) {
  TWINFER_ASSIGN_OR_RETURN(std::vector<Axes> groups, group_axes(input));
  const ring::Shape shape = graph.nodes[input.node].shape;
  const int64_t count = input.dimensions[axis];
  if ((count == 1 && shape.channel_count == 1) || !holds_positions(groups[axis], shape) ||
      total_count > model::kMaxSideLength) {
    return make_model_error(
        "a constant can join a computed tensor only as further tokens: axis {} must hold all its positions, at most {}",
        axis, model::kMaxSideLength);
  }
  const NodeIndex flattened =
      graph.add_node({.name = node.name + "/flatten",
                      .kind = NodeKind::kFlattening,
                      .inputs = {input.node},
                      .shape = {static_cast<uint32_t>(count), 1, shape.channel_count},
                      .is_column_major = count > 1 && groups[axis][0].kind == AxisKind::kColumn});
  Dimensions indices(total_count, AxisMap::kZeroIndex);
  std::ranges::copy(create_sequence(0, count), indices.begin() + first_token);
  groups[axis] = {{AxisKind::kRow, total_count}};
  return create_view(graph.add_resampling(node.name + "/pad", flattened, create_selection_map(indices, 0, 1), {}),
                     groups);
}

}  // namespace

bool is_attention_step(const OnnxNode& node) {
  const std::string& type = node.proto.op_type();
  return (type == "MatMul" && node.has_input(0) && node.has_input(1) && !node.is_constant(1)) ||
         (type != "Shape" && type != "Size" && std::ranges::any_of(node.inputs, find_attention));
}

Result<Value> import_attention_step(const OnnxNode& node, Graph& graph) {
  const std::string& type = node.proto.op_type();
  if (node.inputs.size() > 1 && find_attention(node.inputs[1]) != nullptr) {
    const auto& logits = std::get<TensorValue>(*node.inputs[1]);
    if (type == "MatMul" && logits.attention->is_transposed) {
      return multiply_values_and_weights(node, graph, logits);
    }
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
  if (type == "Transpose") {
    return transpose_weights(node, std::move(weights));
  }
  if (weights.attention->is_transposed) {
    return make_attention_error();
  }
  if (type == "Reshape" || type == "Squeeze" || type == "Unsqueeze") {
    return list_shape_importers().at(type)(node, graph);  // It changes only the dimensions.
  }
  if (weights.attention->is_normalized) {
    return type == "MatMul" ? multiply_weights_and_values(node, graph, weights) : make_attention_error();
  }
  const int64_t axis = node.get_integer("axis", node.opset < 13 ? 1 : -1);
  if (type == "Softmax" && node.opset >= 13 && (axis == -2 || axis == rank - 2)) {
    TWINFER_ASSIGN_OR_RETURN(TensorValue result, transpose_logits(weights));
    result.dimensions = weights.dimensions;
    result.attention->is_normalized = result.attention->is_transposed = true;
    return Value(std::move(result));
  }
  if (type == "Softmax" && rank > 0 && (axis == -1 || axis == rank - 1) &&
      weights.dimensions.back() == get_logit_dimensions(*weights.attention).back()) {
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

Result<Value> import_attention(const OnnxNode& node, Graph& graph) {
  if (node.get_integer("is_causal", 0) != 0 || node.get_float("softcap", 0) != 0 ||
      std::ranges::any_of(std::span(node.inputs).subspan(std::min<size_t>(node.inputs.size(), 4)), std::identity())) {
    return make_model_error("is_causal, softcap and the inputs after attn_mask are not supported");
  }
  TWINFER_ASSIGN_OR_RETURN(const Value queries, read_heads(node, 0, "q_num_heads", false));
  TWINFER_ASSIGN_OR_RETURN(const Value keys, read_heads(node, 1, "kv_num_heads", true));
  TWINFER_ASSIGN_OR_RETURN(const Value values, read_heads(node, 2, "kv_num_heads", false));
  OnnxNode product = node;
  product.inputs = {&queries, &keys};
  TWINFER_ASSIGN_OR_RETURN(Value logits, multiply_queries_and_keys(product, graph));
  const auto head_size = static_cast<double>(std::get<TensorValue>(keys).dimensions[2]);
  TWINFER_ASSIGN_OR_RETURN(logits, scale_logits(node, graph, std::get<TensorValue>(logits),
                                                node.get_float("scale", 1 / std::sqrt(head_size))));
  if (node.has_input(3)) {
    TWINFER_ASSIGN_OR_RETURN(const ConstantValue* mask, node.get_constant(3));
    if (!is_floating_point(mask->element_type) || mask->dimensions.empty() ||
        mask->dimensions.back() != std::get<TensorValue>(logits).dimensions.back()) {
      return make_model_error("attn_mask must be a floating-point bias with one column per key; mask with -100");
    }
    TWINFER_ASSIGN_OR_RETURN(logits, add_logit_bias(node, std::get<TensorValue>(logits), *mask));
  }
  product.inputs = {&logits, &values};
  TWINFER_ASSIGN_OR_RETURN(Value heads, multiply_weights_and_values(product, graph, std::get<TensorValue>(logits)));
  Dimensions dimensions = *node.get_dimensions(0);
  if (dimensions.size() == 4) {
    return heads;
  }
  TWINFER_ASSIGN_OR_RETURN(TensorValue result, swap_dimensions(std::get<TensorValue>(heads), 1));
  result.dimensions = std::move(dimensions);
  return Value(std::move(result));
}

Result<Value> add_constant_tokens(const OnnxNode& node, Graph& graph, size_t axis, int64_t total_count) {
  std::optional<TensorValue> result;
  std::vector<int64_t> first_tokens;
  for (int64_t first_token = 0; first_tokens.size() < node.inputs.size();) {
    const size_t index = first_tokens.size();
    first_tokens.push_back(std::exchange(first_token, first_token + (*node.get_dimensions(index))[axis]));
    if (node.is_constant(index)) {
      continue;
    }
    TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(index));
    TWINFER_ASSIGN_OR_RETURN(const TensorValue padded,
                             pad_tokens(node, graph, input, axis, first_tokens[index], total_count));
    if (result && result->order != padded.order) {
      return make_model_error("the computed inputs have different layouts");
    }
    result = result ? padded.replace_node(graph.add_sum(node.name, result->node, padded.node)) : padded;
  }
  TWINFER_RETURN_IF_ERROR(node.check_result_size(result->dimensions));
  ConstantValue constants{result->dimensions, std::vector<double>(*count_elements(result->dimensions))};
  const int64_t stride = compute_strides(result->dimensions)[axis];
  for (size_t index = 0; index < node.inputs.size(); ++index) {
    const auto* tokens = std::get_if<ConstantValue>(node.inputs[index]);
    for (int64_t element = 0; tokens != nullptr && element < std::ssize(tokens->elements); ++element) {
      const int64_t block_size = tokens->dimensions[axis] * stride;
      constants.elements[(element / block_size * total_count + first_tokens[index]) * stride + element % block_size] =
          tokens->elements[element];
    }
  }
  const ring::Shape shape = graph.nodes[result->node].shape;
  TWINFER_ASSIGN_OR_RETURN(Matrix offsets, broadcast_to_tensor(constants, *result, shape));
  return Value(result->replace_node(
      graph.add_affine_map(node.name, result->node, Matrix::Ones(1, shape.channel_count), std::move(offsets))));
}

}  // namespace twinfer::compiler
