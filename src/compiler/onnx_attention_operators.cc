// Attention, which exporters spell as MatMul, Softmax and MatMul, and class tokens.
#include <fmt/format.h>

#include <algorithm>

#include "compiler/onnx_operators.h"

namespace twinfer::compiler {
namespace {

const AttentionWeights* find_attention(const Value* value) {
  const auto* tensor = std::get_if<TensorValue>(value);
  return tensor != nullptr && tensor->attention ? &*tensor->attention : nullptr;
}

bool holds_positions(const Axes& axes, const ring::Shape& shape) {
  const bool has_other_axis = std::ranges::any_of(
      axes, [](const Axis& axis) { return axis.kind != AxisKind::kRow && axis.kind != AxisKind::kColumn; });
  return !has_other_axis && create_view(0, {axes}).dimensions[0] == int64_t{shape.height} * shape.width;
}

// Requires [batch and heads..., positions, the channels of one head], with the last two exchanged if `is_transposed`.
Result<std::vector<Axes>> group_heads(const OnnxNode& node, const Graph& graph, size_t input_index,
                                      bool is_transposed) {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(input_index));
  TWINFER_ASSIGN_OR_RETURN(std::vector<Axes> groups, group_channel_parts(input));
  if (groups.size() >= 2 && is_transposed) {
    std::iter_swap(groups.end() - 2, groups.end() - 1);
  }
  if (groups.size() < 2 || !holds_positions(groups.end()[-2], graph.nodes[input.node].shape) ||
      groups.back().size() != 1 || groups.back()[0].stride != 1 || groups.back()[0].kind == AxisKind::kBatch) {
    return add_context(make_attention_error(),
                       fmt::format("input {} is [{}]", input_index, fmt::join(input.dimensions, ", ")));
  }
  return groups;
}

// Whether the operands have the same batch and heads.
bool have_equal_heads(std::vector<Axes> left, const std::vector<Axes>& right) {
  left.end()[-2] = right.end()[-2];
  return left == right;
}

Result<Value> multiply_queries_and_keys(const OnnxNode& node, const Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const std::vector<Axes> query_groups, group_heads(node, graph, 0, false));
  TWINFER_ASSIGN_OR_RETURN(const std::vector<Axes> key_groups, group_heads(node, graph, 1, true));
  if (!have_equal_heads(query_groups, key_groups)) {
    return make_attention_error();
  }
  const TensorValue keys = *node.get_tensor(1);
  TensorValue logits = *node.get_tensor(0);
  logits.dimensions.back() = keys.dimensions.back();
  TWINFER_RETURN_IF_ERROR(count_elements(logits.dimensions));
  logits.attention = {keys.node, query_groups, key_groups.end()[-2]};
  return Value(std::move(logits));
}

Result<Value> multiply_weights_and_values(const OnnxNode& node, Graph& graph, const TensorValue& weights) {
  const AttentionWeights& attention = *weights.attention;
  TWINFER_ASSIGN_OR_RETURN(const std::vector<Axes> groups, group_heads(node, graph, 1, false));
  if (!have_equal_heads(attention.query_groups, groups) || groups.end()[-2] != attention.key_positions) {
    return make_attention_error();
  }
  const uint32_t head_count = graph.nodes[weights.node].shape.channel_count / groups.back()[0].size;
  return Value(
      create_view(graph.add_attention(node.name, weights.node, attention.keys, node.get_tensor(1)->node, head_count),
                  attention.query_groups));
}

}  // namespace

bool is_attention_step(const OnnxNode& node) {
  const std::string& type = node.proto.op_type();
  return (type == "MatMul" && node.has_input(0) && node.has_input(1) && !node.is_constant(1)) ||
         (type != "Shape" && std::ranges::any_of(node.inputs, find_attention));
}

Result<Value> import_attention_step(const OnnxNode& node, Graph& graph) {
  const std::string& type = node.proto.op_type();
  const bool has_second_weights = node.inputs.size() > 1 && find_attention(node.inputs[1]) != nullptr;
  if (has_second_weights || node.is_constant(0)) {
    return make_attention_error();
  }
  if (find_attention(node.inputs[0]) == nullptr) {
    return type == "MatMul" ? multiply_queries_and_keys(node, graph) : make_attention_error();
  }
  TensorValue weights = std::get<TensorValue>(*node.inputs[0]);
  const auto rank = std::ssize(weights.dimensions);
  if (type == "Identity" || (type == "Cast" && node.get_integer("to", 0) == onnx::TensorProto::FLOAT)) {
    return Value(std::move(weights));
  }
  if (weights.attention->is_normalized) {
    return type == "MatMul" ? multiply_weights_and_values(node, graph, weights) : make_attention_error();
  }
  if (const int64_t axis = node.get_integer("axis", node.opset < 13 ? 1 : -1);
      type == "Softmax" && (axis == -1 || axis == rank - 1)) {
    weights.attention->is_normalized = true;
    return Value(std::move(weights));
  }
  if ((type != "Mul" && type != "Div") || !node.is_constant(1) || std::ssize(*node.get_dimensions(1)) > rank) {
    return make_attention_error();
  }
  TWINFER_ASSIGN_OR_RETURN(const double factor, node.get_scalar(1, 1));
  weights.node =
      graph.add_affine_map(node.name, weights.node, static_cast<float>(type == "Mul" ? factor : 1 / factor), 0);
  return Value(std::move(weights));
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
