// Operators that select, repeat or resample the elements along an axis.
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <numeric>

#include "compiler/onnx_operators.h"

namespace twinfer::compiler {
namespace {

Dimensions create_sequence(int64_t start, int64_t count, int64_t step = 1) {
  Dimensions indices(count);
  std::ranges::generate(indices, [&] { return std::exchange(start, start + step); });
  return indices;
}

Result<Value> select_from_constant(const OnnxNode& node, const ConstantValue& data, size_t axis,
                                   const Dimensions& indices) {
  ConstantValue result{data.dimensions, {}, data.element_type};
  result.dimensions[axis] = std::ssize(indices);
  TWINFER_RETURN_IF_ERROR(node.check_result_size(result.dimensions));
  const int64_t element_count = *count_elements(result.dimensions);
  const int64_t stride = compute_strides(data.dimensions)[axis];
  for (int64_t outer = 0; std::ssize(result.elements) < element_count; ++outer) {
    for (const int64_t index : indices) {
      std::copy_n(data.elements.begin() + (outer * data.dimensions[axis] + index) * stride, stride,
                  std::back_inserter(result.elements));
    }
  }
  return Value(std::move(result));
}

// Selects before the activation, so that the client gets no logit of a class that is left out.
Result<TensorValue> select_channels(const OnnxNode& node, Graph& graph, TensorValue tensor, const Dimensions& indices) {
  const int64_t channel_count = graph.nodes[tensor.node].shape.channel_count;
  TWINFER_RETURN_IF_ERROR(node.check_result_size({channel_count, std::ssize(indices)}));
  Matrix weights = Matrix::Zero(channel_count, std::ssize(indices));
  std::vector<model::ScoreFunction> functions;
  bool is_repetition = weights.cols() % channel_count == 0 && weights.cols() / channel_count <= 3;
  for (Eigen::Index column = 0; column < weights.cols(); ++column) {
    weights(indices[column], column) = 1;
    is_repetition = is_repetition && indices[column] == column % channel_count;
    if (!tensor.score_functions.empty()) {
      functions.push_back(tensor.score_functions[indices[column]]);
    }
  }
  tensor.score_functions = std::move(functions);
  if (tensor.activation == model::OutputActivation::kSoftmax && !weights.rowwise().sum().isOnes(0)) {
    if (channel_count != 2) {
      return make_model_error(
          "it selects {} of a Softmax's {} classes. The client needs every logit for a softmax, and would learn those "
          "that the graph withholds; output all classes, or select them before the Softmax",
          indices.size(), channel_count);
    }
    // A class of two has the sigmoid of the logits' difference, which its score reveals anyway.
    weights = 2 * weights.array() - 1;
    tensor.activation = model::OutputActivation::kSigmoid;
    is_repetition = false;
  }
  tensor.node = is_repetition
                    ? graph.add_concatenation(node.name, std::vector(weights.cols() / channel_count, tensor.node))
                    : graph.add_channel_map(node.name, tensor.node, std::move(weights));
  return tensor;
}

// Output i along `axis`, which holds the rows or the columns, is the input at `offset + i * stride`. A fractional
// offset interpolates linearly.
Result<TensorValue> sample_axis(const OnnxNode& node, Graph& graph, const TensorValue& tensor, size_t axis,
                                double offset, int64_t stride, int64_t count) {
  TWINFER_ASSIGN_OR_RETURN(std::vector<Axes> groups, group_axes(tensor));
  const bool is_row = contains_axis(groups[axis], AxisKind::kRow);
  if (groups[axis].size() != 1 || !(is_row || contains_axis(groups[axis], AxisKind::kColumn)) || stride < 1) {
    return make_model_error(
        "axis {} of [{}] must hold only the channels, or only the rows or the columns in ascending order", axis,
        fmt::join(tensor.dimensions, ", "));
  }
  GraphNode result{node.name, NodeKind::kConvolution, {tensor.node}, graph.nodes[tensor.node].shape};
  const auto first_tap = static_cast<uint32_t>(offset);
  const auto fraction = static_cast<float>(offset - first_tap);
  if (fraction > 0 && tensor.activation) {
    return make_model_error(
        "it interpolates the result of a Softmax or Sigmoid, which only the client computes; resize before the "
        "activation, or with mode 'nearest'");
  }
  result.sample_offset = offset;
  ring::WindowAxis& window = is_row ? result.window.rows : result.window.columns;
  window.stride = stride;
  window.size = fraction > 0 ? first_tap + 2 : std::min(first_tap + 1, 2U);
  window.dilation = fraction > 0 ? 1 : std::max(first_tap, 1U);
  (is_row ? result.shape.height : result.shape.width) = count;
  result.group_count = result.shape.channel_count;
  result.bias = Matrix::Zero(1, result.group_count);
  result.weights = Matrix::Zero(window.size, result.group_count);
  result.weights.row(window.size - 1).setConstant(fraction > 0 ? fraction : 1);
  if (fraction > 0) {
    result.weights.row(first_tap).setConstant(1 - fraction);
  }
  groups[axis][0].size = count;
  return tensor.replace_view(create_view(graph.add_node(std::move(result)), groups));
}

Result<TensorValue> select_from_tensor(const OnnxNode& node, Graph& graph, const TensorValue& tensor, size_t axis,
                                       const Dimensions& indices) {
  if (indices == create_sequence(0, tensor.dimensions[axis])) {
    return tensor;
  }
  if (indices.empty()) {
    return make_model_error("the selection along axis {} is empty", axis);
  }
  TWINFER_ASSIGN_OR_RETURN(std::vector<Axes> groups, group_axes(tensor));
  if (holds_channels(groups[axis], graph.nodes[tensor.node].shape)) {
    TWINFER_ASSIGN_OR_RETURN(const TensorValue result, select_channels(node, graph, tensor, indices));
    groups[axis] = {{AxisKind::kChannel, std::ssize(indices)}};
    return result.replace_view(create_view(result.node, groups));
  }
  const int64_t stride = indices.size() > 1 ? indices[1] - indices[0] : 1;
  const bool is_regular = indices == create_sequence(indices[0], std::ssize(indices), stride);
  return sample_axis(node, graph, tensor, axis, static_cast<double>(indices[0]), is_regular ? stride : 0,
                     std::ssize(indices));
}

// Requires that `axis` and `indices` are within the dimensions of `value`.
Result<Value> select_indices(const OnnxNode& node, Graph& graph, const Value& value, size_t axis,
                             const Dimensions& indices) {
  if (const auto* constant = std::get_if<ConstantValue>(&value)) {
    return select_from_constant(node, *constant, axis, indices);
  }
  TWINFER_ASSIGN_OR_RETURN(TensorValue result,
                           select_from_tensor(node, graph, std::get<TensorValue>(value), axis, indices));
  return Value(std::move(result));
}

// Gather, and a GatherND whose index tuples have one element, which selects along axis 0.
Result<Value> import_gather(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(Dimensions dimensions, node.get_dimensions(0));
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* constant, node.get_constant(1));
  TWINFER_ASSIGN_OR_RETURN(const size_t axis, normalize_axis(node.get_integer("axis", 0), dimensions.size()));
  Dimensions index_dimensions = constant->dimensions;
  if (node.proto.op_type() == "GatherND") {
    if (index_dimensions.empty() || index_dimensions.back() != 1 || node.get_integer("batch_dims", 0) != 0) {
      return make_model_error("the last dimension of the indices must be 1, and batch_dims 0");
    }
    index_dimensions.pop_back();
  }
  const int64_t size = dimensions[axis];
  Dimensions indices;
  for (const double element : constant->elements) {
    const int64_t index = convert_to_index(element);
    if (index < -size || index >= size) {
      return make_model_error("index {} is outside a dimension of size {}", index, size);
    }
    indices.push_back((index + size) % size);
  }
  dimensions.insert(dimensions.erase(dimensions.begin() + axis), index_dimensions.begin(), index_dimensions.end());
  TWINFER_RETURN_IF_ERROR(count_elements(dimensions));
  TWINFER_ASSIGN_OR_RETURN(Value result, select_indices(node, graph, *node.inputs[0], axis, indices));
  std::visit([&](auto& value) { value.dimensions = dimensions; }, result);
  return result;
}

Result<Value> import_slice(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const Dimensions dimensions, node.get_dimensions(0));
  TWINFER_ASSIGN_OR_RETURN(const Dimensions starts, node.get_list(1, "starts"));
  TWINFER_ASSIGN_OR_RETURN(const Dimensions ends, node.get_list(2, "ends"));
  TWINFER_ASSIGN_OR_RETURN(Dimensions axes, node.get_list(3, "axes"));
  TWINFER_ASSIGN_OR_RETURN(Dimensions steps, node.get_list(4));
  steps.resize(starts.size(), 1);
  TWINFER_ASSIGN_OR_RETURN(
      axes, normalize_axes(axes.empty() ? create_sequence(0, std::ssize(starts)) : axes, dimensions.size()));
  if (ends.size() != starts.size() || axes.size() != starts.size() || std::ranges::count(steps, 0) > 0) {
    return make_model_error("starts, ends and axes must have one length, and no step may be 0");
  }
  Value result = *node.inputs[0];
  for (size_t index = 0; index < axes.size(); ++index) {
    const int64_t size = dimensions[axes[index]];
    const int64_t step = std::clamp(steps[index], -size - 1, size + 1);
    const int64_t last = step > 0 ? size : size - 1;
    const int64_t start = clamp_index(starts[index], size, 0, last);
    const int64_t end = clamp_index(ends[index], size, step > 0 ? 0 : -1, last);
    const int64_t count = std::max<int64_t>(0, (end - start + step + (step > 0 ? -1 : 1)) / step);
    TWINFER_RETURN_IF_ERROR(node.check_result_size({count}));
    TWINFER_ASSIGN_OR_RETURN(result,
                             select_indices(node, graph, result, axes[index], create_sequence(start, count, step)));
  }
  return result;
}

Result<Value> import_split(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const Dimensions dimensions, node.get_dimensions(0));
  TWINFER_ASSIGN_OR_RETURN(const size_t axis, normalize_axis(node.get_integer("axis", 0), dimensions.size()));
  TWINFER_ASSIGN_OR_RETURN(Dimensions sizes, node.get_list(1, "split", model::kMaxNodeInputCount));
  const int64_t size = dimensions[axis];
  const int64_t part_count = node.proto.output_size();
  if (sizes.empty()) {
    sizes.assign(part_count, (size + part_count - 1) / part_count);
    sizes.back() = size - sizes[0] * (part_count - 1);
  }
  if (std::ssize(sizes) != part_count || std::ranges::min(sizes) < 0 || std::ranges::max(sizes) > size ||
      std::reduce(sizes.begin(), sizes.end()) != size) {
    return make_model_error("the sizes [{}] do not divide a dimension of {} into {} outputs", fmt::join(sizes, ", "),
                            size, part_count);
  }
  const int64_t start = std::reduce(sizes.begin(), sizes.begin() + node.output_index);
  TWINFER_RETURN_IF_ERROR(node.check_result_size({sizes[node.output_index]}));
  return select_indices(node, graph, *node.inputs[0], axis, create_sequence(start, sizes[node.output_index]));
}

// Repeats `value`, which has `dimensions`, `repeats[axis]` times along each axis.
Result<Value> repeat_value(const OnnxNode& node, Graph& graph, Value value, const Dimensions& dimensions,
                           const Dimensions& repeats) {
  for (size_t axis = 0; axis < dimensions.size(); ++axis) {
    if (repeats[axis] == 1) {
      continue;
    }
    TWINFER_RETURN_IF_ERROR(node.check_result_size({repeats[axis], dimensions[axis]}));
    Dimensions indices = create_sequence(0, repeats[axis] * dimensions[axis]);
    std::ranges::transform(indices, indices.begin(), [&](int64_t index) { return index % dimensions[axis]; });
    TWINFER_ASSIGN_OR_RETURN(value, select_indices(node, graph, value, axis, indices));
  }
  return value;
}

Result<Value> import_tile(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const Dimensions dimensions, node.get_dimensions(0));
  TWINFER_ASSIGN_OR_RETURN(const Dimensions repeats, node.get_list(1));
  if (repeats.size() != dimensions.size()) {
    return make_model_error("repeats has {} values, expected {}", repeats.size(), dimensions.size());
  }
  return repeat_value(node, graph, *node.inputs[0], dimensions, repeats);
}

Result<Value> import_expand(const OnnxNode& node, Graph& graph) {
  TWINFER_RETURN_IF_ERROR(node.get_dimensions(0));
  TWINFER_ASSIGN_OR_RETURN(const Dimensions dimensions, node.get_list(1));
  return expand_value(node, graph, *node.inputs[0], dimensions);
}

// The factor by which a Resize shrinks each axis.
Result<std::vector<double>> read_resize_factors(const OnnxNode& node, const Dimensions& dimensions) {
  TWINFER_ASSIGN_OR_RETURN(
      const Dimensions axes,
      normalize_axes(node.get_integers("axes", create_sequence(0, std::ssize(dimensions))), dimensions.size()));
  const bool has_sizes = node.is_constant(3) && !(*node.get_constant(3))->elements.empty();
  const size_t scales_index = node.opset < 11 ? 1 : 2;
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* constant, node.get_constant(has_sizes ? 3 : scales_index));
  if (constant->elements.size() != axes.size()) {
    return make_model_error("scales or sizes has {} values, expected {}", constant->elements.size(), axes.size());
  }
  std::vector<double> factors(dimensions.size(), 1);
  for (size_t index = 0; index < axes.size(); ++index) {
    factors[axes[index]] = (has_sizes ? static_cast<double>(dimensions[axes[index]]) : 1) / constant->elements[index];
  }
  return factors;
}

// The input coordinate of a Resize's first output, if the others follow at the distance `factor`.
std::optional<double> find_resize_offset(const OnnxNode& node, double factor) {
  const std::string mode = node.get_string("mode", "nearest");
  const std::string coordinates = node.get_string("coordinate_transformation_mode", "half_pixel");
  if (factor == 1 && !coordinates.starts_with("tf_")) {
    return 0;
  }
  const bool is_centered = coordinates == "half_pixel" || coordinates == "pytorch_half_pixel";
  if (node.opset < 11 || node.get_integer("antialias", 0) != 0 || (!is_centered && coordinates != "asymmetric") ||
      node.get_string("keep_aspect_ratio_policy", "stretch") != "stretch") {
    return std::nullopt;
  }
  const double offset = is_centered ? (factor - 1) / 2 : 0;
  if (mode == "nearest") {
    return node.get_string("nearest_mode", "floor").ends_with("floor") ? std::floor(offset) : std::ceil(offset);
  }
  return mode == "linear" ? std::optional(offset) : std::nullopt;
}

// A Resize is a convolution if every output has the same weights. With a power of two, its coordinates are also exact
// in float32, so that all runtimes agree.
Result<Value> import_resize(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(TensorValue tensor, node.get_view(0));
  TWINFER_ASSIGN_OR_RETURN(const auto factors, read_resize_factors(node, tensor.dimensions));
  for (size_t axis = 0; axis < factors.size(); ++axis) {
    const int64_t size = tensor.dimensions[axis];
    const double factor = factors[axis];
    const int64_t stride = factor >= 1 ? convert_to_index(factor) : 1;
    const std::optional<double> offset = find_resize_offset(node, factor);
    if (!offset || factor != static_cast<double>(std::bit_floor(static_cast<uint64_t>(stride))) || size % stride != 0 ||
        (stride > 1 && (stride == size || tensor.is_integer))) {
      return make_model_error(
          "it resizes axis {} from {} to {:g} elements, but may only keep a size, or divide it by a power of two with "
          "linear or nearest sampling. For a dynamic input, give the resized size as --input-size; for a fixed one, "
          "remove the node. Then declare the resize with --resize-filter",
          axis, size, static_cast<double>(size) / factor);
    }
    if (stride > 1) {
      TWINFER_ASSIGN_OR_RETURN(tensor, sample_axis(node, graph, tensor, axis, *offset, stride, size / stride));
    }
  }
  return Value(std::move(tensor));
}

}  // namespace

Result<Value> expand_value(const OnnxNode& node, Graph& graph, Value value, const Dimensions& other_dimensions) {
  Dimensions& dimensions = std::visit([](auto& alternative) -> Dimensions& { return alternative.dimensions; }, value);
  TWINFER_ASSIGN_OR_RETURN(Dimensions repeats, broadcast_dimensions(dimensions, other_dimensions));
  dimensions.insert(dimensions.begin(), repeats.size() - dimensions.size(), 1);
  std::ranges::transform(repeats, dimensions, repeats.begin(),
                         [](int64_t result_size, int64_t size) { return size == 1 ? result_size : 1; });
  return repeat_value(node, graph, value, dimensions, repeats);
}

OperatorImporters list_selection_importers() {
  return {
      {"Expand", import_expand}, {"Gather", import_gather}, {"GatherND", import_gather}, {"Resize", import_resize},
      {"Slice", import_slice},   {"Split", import_split},   {"Tile", import_tile},       {"Upsample", import_resize},
  };
}

}  // namespace twinfer::compiler
