// Operators that normalize a tensor by its own statistics.
#include <fmt/format.h>

#include <algorithm>
#include <numbers>

#include "compiler/function_decomposition.h"
#include "compiler/onnx_normalization_patterns.h"
#include "compiler/onnx_operators.h"
#include "compiler/onnx_standardization.h"

namespace twinfer::compiler {
namespace {

// Keeps the inverse deviation of a zero vector finite in float32.
constexpr double kMinEpsilon = 1e-24;
// Up to this lower limit of a norm, adding its square to the squared norm gives practically the same quotients.
constexpr double kMaxNormLimit = 1e-5;

// Input 0, whose dimensions `axes` must be its channels.
Result<TensorValue> get_channel_vectors(const OnnxNode& node, const Graph& graph, const Dimensions& axes) {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(0));
  TWINFER_ASSIGN_OR_RETURN(const std::vector<Axes> groups, group_axes(input));
  Axes covered;
  for (const int64_t axis : axes) {
    covered.insert(covered.end(), groups[axis].begin(), groups[axis].end());
  }
  if (!holds_channels(covered, graph.nodes[input.node].shape)) {
    return make_model_error("it normalizes the axes [{}] of [{}], which must hold the channels and nothing else",
                            fmt::join(axes, ", "), fmt::join(input.dimensions, ", "));
  }
  return input;
}

double get_epsilon(const OnnxNode& node) { return std::max(kMinEpsilon, node.get_float("epsilon", 1e-5)); }

// Inputs 1 and 2, which are optional.
Result<Value> add_scale_and_bias(const OnnxNode& node, Graph& graph, const TensorValue& normalized) {
  const ring::Shape shape = graph.nodes[normalized.node].shape;
  std::array<Matrix, 2> operands = {Matrix::Ones(1, shape.channel_count), Matrix::Zero(1, shape.channel_count)};
  for (const size_t index : {1, 2}) {
    if (node.has_input(index)) {
      TWINFER_ASSIGN_OR_RETURN(const ConstantValue* constant, node.get_constant(index));
      TWINFER_ASSIGN_OR_RETURN(operands[index - 1], broadcast_to_tensor(*constant, normalized, shape));
    }
  }
  if (operands[0].rows() != 1) {
    return make_model_error("the scale differs between positions, but may differ only between channels");
  }
  return Value(
      normalized.replace_node(graph.add_affine_map(node.name + "/scale", normalized.node, operands[0], operands[1])));
}

// LayerNormalization, and RMSNormalization, which subtracts no mean and has no bias.
template <bool kSubtractsMean>
Result<Value> import_layer_normalization(const OnnxNode& node, Graph& graph) {
  if (kSubtractsMean && node.is_constant(0)) {
    return standardize_constant(node);
  }
  TWINFER_ASSIGN_OR_RETURN(const Dimensions dimensions, node.get_dimensions(0));
  TWINFER_ASSIGN_OR_RETURN(const auto first_axis, normalize_axis(node.get_integer("axis", -1), dimensions.size()));
  const auto axis = static_cast<int64_t>(first_axis);
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input,
                           get_channel_vectors(node, graph, create_sequence(axis, std::ssize(dimensions) - axis)));
  TWINFER_RETURN_IF_ERROR(node.get_constant(1));
  return add_scale_and_bias(
      node, graph,
      input.replace_node(graph.add_normalization(node.name, input.node, kSubtractsMean, get_epsilon(node))));
}

Result<Value> import_standardization(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(0));
  TWINFER_ASSIGN_OR_RETURN(const std::vector<Axes> groups, group_parts(input));
  const Dimensions pooled_axes = create_sequence(2, std::max<int64_t>(std::ssize(groups) - 2, 0));
  TWINFER_ASSIGN_OR_RETURN(const Dimensions axes,
                           normalize_axes(node.get_integers("axes", pooled_axes), groups.size()));
  const ring::Shape shape = graph.nodes[input.node].shape;
  int64_t position_count = 1;
  int64_t group_size = 1;
  bool has_adjacent_channels = true;
  for (const int64_t index : axes) {
    for (const Axis& axis : groups[index]) {
      (axis.is_position() ? position_count : group_size) *= axis.size;
      has_adjacent_channels &= axis.is_position() || (axis.kind != AxisKind::kBatch && axis.stride == 1);
    }
  }
  const bool is_layer = position_count == 1 && group_size == shape.channel_count;
  if (!has_adjacent_channels || (!is_layer && position_count != int64_t{shape.height} * shape.width)) {
    return make_model_error(
        "it normalizes the axes [{}] of [{}], which must hold the channels, or all positions and adjacent channels",
        fmt::join(axes, ", "), fmt::join(input.dimensions, ", "));
  }
  const NodeIndex normalized =
      is_layer
          ? graph.add_normalization(node.name, input.node, true, get_epsilon(node))
          : graph.add_group_normalization(node.name, input.node, shape.channel_count / group_size, get_epsilon(node));
  return add_scale_and_bias(node, graph, input.replace_node(normalized));
}

// InstanceNormalization, also of an image that a Reshape has grouped, and GroupNormalization.
Result<Value> import_group_normalization(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(0));
  const ring::Shape shape = graph.nodes[input.node].shape;
  const TensorValue image = create_image_view(graph, input.node, input.get_batch_size());
  if (input.dimensions.size() < 3 || input.order != image.order || input.dimensions[0] != image.dimensions[0]) {
    return make_model_error("input 0 is [{}], but must be a channels-first image", fmt::join(input.dimensions, ", "));
  }
  const int64_t size = input.dimensions[1];
  const int64_t group_count = node.proto.op_type() == "GroupNormalization" ? node.get_integer("num_groups", 0) : size;
  if (group_count < 1 || size % group_count != 0 || shape.channel_count % size != 0) {
    return make_model_error("{} groups do not divide the {} channels", group_count, shape.channel_count);
  }
  const int64_t parameter_count = node.opset < 21 ? group_count : size;
  TWINFER_ASSIGN_OR_RETURN(const Matrix scales, read_channel_values(node, 1, parameter_count));
  TWINFER_ASSIGN_OR_RETURN(const Matrix biases, read_channel_values(node, 2, parameter_count));
  const auto repeat_values = [&](const Matrix& values) -> Matrix {
    return values.replicate(shape.channel_count / parameter_count, 1).reshaped().transpose();
  };
  const NodeIndex normalized = graph.add_group_normalization(node.name, input.node, group_count, get_epsilon(node));
  return Value(input.replace_node(
      graph.add_affine_map(node.name + "/scale", normalized, repeat_values(scales), repeat_values(biases))));
}

// input / sqrt(the sum of its channels' squares + epsilon), or with their mean.
Value divide_by_norm(const OnnxNode& node, Graph& graph, const TensorValue& input, bool is_mean, double epsilon) {
  const double term_count = is_mean ? 1 : graph.nodes[input.node].shape.channel_count;
  const NodeIndex normalized =
      graph.add_normalization(node.name, input.node, false, std::max(kMinEpsilon, epsilon / term_count));
  return input.replace_node(
      graph.add_affine_map(node.name + "/scale", normalized, static_cast<float>(1 / std::sqrt(term_count)), 0));
}

Result<Value> import_lp_normalization(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const Dimensions dimensions, node.get_dimensions(0));
  TWINFER_ASSIGN_OR_RETURN(const Dimensions axes, normalize_axes({node.get_integer("axis", -1)}, dimensions.size()));
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, get_channel_vectors(node, graph, axes));
  if (node.get_integer("p", 2) != 2) {
    return make_model_error("p is {}, but must be 2", node.get_integer("p", 2));
  }
  return divide_by_norm(node, graph, input, false, 0);
}

Result<Value> import_division_by_norm(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const Dimensions axes, node.get_reduced_axes());
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, get_channel_vectors(node, graph, axes));
  TWINFER_ASSIGN_OR_RETURN(const double exponent, node.get_scalar(kNormExponentInput, 2));
  TWINFER_ASSIGN_OR_RETURN(const double epsilon, node.get_scalar(kNormEpsilonInput, 0));
  TWINFER_ASSIGN_OR_RETURN(const double norm_limit, node.get_scalar(kNormLimitInput, 0));
  TWINFER_ASSIGN_OR_RETURN(const double square_limit, node.get_scalar(kNormSquareLimitInput, 0));
  TWINFER_ASSIGN_OR_RETURN(const double inverse_limit, node.get_scalar(kNormInverseLimitInput, INFINITY));
  TWINFER_ASSIGN_OR_RETURN(const double numerator, node.get_scalar(kNormNumeratorInput, 1));
  const double limit = std::max({norm_limit, std::sqrt(std::max(square_limit, 0.0)), 1 / inverse_limit});
  TWINFER_ASSIGN_OR_RETURN(const Dimensions expansion, node.get_list(kNormShapeInput));
  TWINFER_ASSIGN_OR_RETURN(const Dimensions dimensions, broadcast_dimensions(input.dimensions, expansion));
  if (exponent != 2 || numerator != 1 || epsilon < 0 || inverse_limit <= 0 || limit > kMaxNormLimit ||
      node.get_integer("keepdims", 1) == 0 || dimensions != input.dimensions) {
    return make_model_error("the divisor must be a Euclidean norm with keepdims=1, and a lower limit of at most {}",
                            kMaxNormLimit);
  }
  return divide_by_norm(node, graph, input, node.get_integer(kNormIsMeanAttribute, 0) != 0, epsilon + limit * limit);
}

// Halves the side `side` until it is 1, with log(exp(a) + exp(b)) = b + softplus(a - b). A last element without a
// partner is paired with itself, and then corrected.
Result<NodeIndex> add_log_sum_exp(const OnnxNode& node, Graph& graph, NodeIndex input, uint32_t ring::Shape::*side) {
  const auto select_half = [&](const Dimensions& indices) {
    if (side == &ring::Shape::channel_count) {
      const Eigen::Index size = graph.nodes[input].shape.channel_count;
      return graph.add_channel_map(node.name + "/select", input, Matrix::Identity(size, size)(Eigen::all, indices));
    }
    const AxisMap map = create_selection_map(indices, 0, 0);
    const bool is_row = side == &ring::Shape::height;
    return graph.add_resampling(node.name + "/select", input, is_row ? map : AxisMap(), is_row ? AxisMap() : map);
  };
  while (graph.nodes[input].shape.*side > 1) {
    const int64_t size = graph.nodes[input].shape.*side;
    TWINFER_RETURN_IF_ERROR(node.check_result_size({size, size}));
    const NodeIndex first = select_half(create_sequence(0, (size + 1) / 2));
    const NodeIndex second = select_half(create_sequence(size - 1, (size + 1) / 2, -1));
    const NodeIndex difference =
        graph.add_sum(node.name, first, graph.add_affine_map(node.name + "/negate", second, -1, 0));
    input = graph.add_sum(node.name, second, *add_scalar_function(graph, node.name, difference, compute_softplus));
    if (size % 2 != 0) {
      const ring::Shape shape = graph.nodes[input].shape;
      Matrix offsets = Matrix::Zero(Eigen::Index{shape.height} * shape.width, shape.channel_count);
      constexpr float kOffset = -std::numbers::ln2_v<float>;
      if (side == &ring::Shape::channel_count) {
        offsets.rightCols(1).setConstant(kOffset);
      } else if (side == &ring::Shape::height) {
        offsets.bottomRows(shape.width).setConstant(kOffset);
      } else {
        offsets(Eigen::seqN(shape.width - 1, shape.height, shape.width), Eigen::all).setConstant(kOffset);
      }
      input = graph.add_affine_map(node.name + "/correct", input, Matrix::Ones(1, shape.channel_count), offsets);
    }
  }
  return input;
}

Result<Value> import_log_sum_exp(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(0));
  TWINFER_ASSIGN_OR_RETURN(Dimensions axes, node.get_reduced_axes());
  TWINFER_ASSIGN_OR_RETURN(std::vector<Axes> groups, group_axes(input));
  NodeIndex result = input.node;
  std::ranges::sort(axes, std::greater());
  for (const int64_t index : axes) {
    for (const Axis& axis : std::exchange(groups[index], {})) {
      if (axis.kind == AxisKind::kBatch) {
        return make_model_error("axis {} holds the batch, which cannot be reduced", index);
      }
      const auto side = axis.kind == AxisKind::kChannel ? &ring::Shape::channel_count
                        : axis.kind == AxisKind::kRow   ? &ring::Shape::height
                                                        : &ring::Shape::width;
      TWINFER_ASSIGN_OR_RETURN(result, add_log_sum_exp(node, graph, result, side));
    }
    if (node.get_integer("keepdims", 1) == 0) {
      groups.erase(groups.begin() + index);
    }
  }
  return Value(create_view(result, groups));
}

}  // namespace

Result<NodeIndex> add_softmax(const OnnxNode& node, Graph& graph, NodeIndex input, bool is_logarithm) {
  const uint32_t class_count = graph.nodes[input].shape.channel_count;
  const size_t first_new_node = graph.nodes.size();
  TWINFER_ASSIGN_OR_RETURN(const NodeIndex total, add_log_sum_exp(node, graph, input, &ring::Shape::channel_count));
  const NodeIndex logarithms = graph.add_sum(
      node.name, input, graph.add_channel_map(node.name + "/negate", total, -Matrix::Ones(1, class_count)));
  const auto compute_probability = [](double value) { return std::exp(std::min(value, 0.0)); };
  const NodeIndex result =
      is_logarithm ? logarithms : *add_scalar_function(graph, node.name, logarithms, compute_probability);
  for (GraphNode& part : std::span(graph.nodes).subspan(first_new_node)) {
    part.is_softmax_part = part.kind == NodeKind::kFunction;
  }
  return result;
}

OperatorImporters list_normalization_importers() {
  return {
      {kDivisionByNormType, import_division_by_norm},
      {kStandardizationType, import_standardization},
      {"GroupNormalization", import_group_normalization},
      {"InstanceNormalization", import_group_normalization},
      {"LayerNormalization", import_layer_normalization<true>},
      {"LpNormalization", import_lp_normalization},
      {"ReduceLogSumExp", import_log_sum_exp},
      {"RMSNormalization", import_layer_normalization<false>},
  };
}

}  // namespace twinfer::compiler
