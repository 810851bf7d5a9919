// Operators that select or repeat the elements along an axis.
#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "compiler/onnx_operators.h"

namespace twinfer::compiler {
namespace {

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
  tensor.has_moved_first_class |= tensor.activation == model::OutputActivation::kSoftmax && indices[0] != 0;
  tensor.node = is_repetition
                    ? graph.add_concatenation(node.name, std::vector(weights.cols() / channel_count, tensor.node))
                    : graph.add_channel_map(node.name, tensor.node, std::move(weights));
  return tensor;
}

// Selects among the values of one digit of the channel index, such as queries, keys and values.
Result<TensorValue> select_channel_part(const OnnxNode& node, Graph& graph, const TensorValue& tensor,
                                        std::vector<Axes> groups, size_t axis, const Dimensions& indices) {
  const Axis part = groups[axis][0];
  const int64_t outer_count = graph.nodes[tensor.node].shape.channel_count / (part.size * part.stride);
  TWINFER_RETURN_IF_ERROR(node.check_result_size({outer_count, std::ssize(indices), part.stride}));
  Dimensions channels;
  for (int64_t outer = 0; outer < outer_count; ++outer) {
    for (const int64_t index : indices) {
      std::ranges::copy(create_sequence((outer * part.size + index) * part.stride, part.stride),
                        std::back_inserter(channels));
    }
  }
  TWINFER_ASSIGN_OR_RETURN(const TensorValue result, select_channels(node, graph, tensor, channels));
  for (Axes& group : groups) {
    for (Axis& other : group) {
      if (other.kind == AxisKind::kChannelPart && other.stride > part.stride) {
        other.stride = other.stride / part.size * std::ssize(indices);
      }
    }
  }
  groups[axis][0].size = std::ssize(indices);
  return result.replace_view(create_view(result.node, groups));
}

// A nearest upsampling by `factor`.
AxisMap create_repetition_map(int64_t size, int64_t factor) {
  Dimensions indices = create_sequence(0, size * factor);
  std::ranges::transform(indices, indices.begin(), [&](int64_t index) { return index / factor; });
  const double step = 1 / static_cast<double>(factor);
  AxisMap map = create_selection_map(indices, (step - 1) / 2, step);
  map.is_resize = true;
  return map;
}

// The lowest digit of the rows or the columns, if it directly precedes the dimension `axis` of size 1. Repeating that
// dimension then upsamples them. In a tensor with one channel and at most four dimensions, it holds that channel.
std::optional<Axis> find_repeated_axis(const std::vector<Axes>& groups, size_t axis, const ring::Shape& shape) {
  if (axis == 0 || !groups[axis].empty() || groups[axis - 1].empty() ||
      (shape.channel_count == 1 && groups.size() <= 4)) {
    return std::nullopt;
  }
  const Axis& previous = groups[axis - 1].back();
  return previous.is_position() && previous.stride == 1 ? std::optional(previous) : std::nullopt;
}

Result<TensorValue> repeat_positions(const OnnxNode& node, Graph& graph, const TensorValue& tensor,
                                     std::vector<Axes> groups, size_t axis, AxisKind kind, int64_t factor) {
  const bool is_row = kind == AxisKind::kRow;
  const ring::Shape& shape = graph.nodes[tensor.node].shape;
  const int64_t size = is_row ? shape.height : shape.width;
  if (size * factor > model::kMaxSideLength) {
    return make_model_error("the output would have a side of {}, expected 1 to {}", size * factor,
                            model::kMaxSideLength);
  }
  const AxisKind part_kind = is_row ? AxisKind::kRowPart : AxisKind::kColumnPart;
  for (Axes& group : groups) {
    for (Axis& other : group) {
      other = other.get_whole_kind() == kind ? Axis{part_kind, other.size, other.stride * factor} : other;
    }
  }
  groups[axis] = {{part_kind, factor}};
  const AxisMap map = create_repetition_map(size, factor);
  return tensor.replace_view(create_view(
      graph.add_resampling(node.name, tensor.node, is_row ? map : AxisMap(), is_row ? AxisMap() : map), groups));
}

Result<TensorValue> select_from_tensor(const OnnxNode& node, Graph& graph, const TensorValue& tensor, size_t axis,
                                       const Dimensions& indices) {
  if (indices == create_sequence(0, tensor.dimensions[axis])) {
    return tensor;
  }
  if (indices.empty()) {
    return make_model_error("the selection along axis {} is empty", axis);
  }
  TWINFER_ASSIGN_OR_RETURN(std::vector<Axes> groups, group_parts(tensor));
  if (groups[axis].size() == 1 && groups[axis][0].kind == AxisKind::kChannelPart) {
    return select_channel_part(node, graph, tensor, std::move(groups), axis, indices);
  }
  if (const std::optional<Axis> repeated = find_repeated_axis(groups, axis, graph.nodes[tensor.node].shape)) {
    return repeat_positions(node, graph, tensor, std::move(groups), axis, repeated->get_whole_kind(),
                            std::ssize(indices));
  }
  if (holds_channels(groups[axis], graph.nodes[tensor.node].shape)) {
    TWINFER_ASSIGN_OR_RETURN(const TensorValue result, select_channels(node, graph, tensor, indices));
    groups[axis] = {{AxisKind::kChannel, std::ssize(indices)}};
    return result.replace_view(create_view(result.node, groups));
  }
  const int64_t stride = indices.size() > 1 ? indices[1] - indices[0] : 1;
  const auto offset = static_cast<double>(indices[0]);
  if (stride > 0 && indices == create_sequence(indices[0], std::ssize(indices), stride)) {
    return sample_axis(node, graph, tensor, axis, offset, stride, std::ssize(indices));
  }
  if (const int64_t size = tensor.dimensions[axis]; size > 1) {
    if (AxisMap map = create_repetition_map(size, std::max<int64_t>(std::ssize(indices) / size, 1));
        std::ranges::equal(map.samples, indices, {}, &AxisMap::Sample::nearer_index)) {
      return resample_axes(node, graph, tensor, {{axis, std::move(map)}});
    }
  }
  const double step = static_cast<double>(indices.back() - indices[0]) / static_cast<double>(indices.size() - 1);
  return resample_axes(node, graph, tensor, {{axis, create_selection_map(indices, offset, step)}});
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
      {"Expand", import_expand}, {"Gather", import_gather}, {"GatherND", import_gather},
      {"Slice", import_slice},   {"Split", import_split},   {"Tile", import_tile},
  };
}

}  // namespace twinfer::compiler
