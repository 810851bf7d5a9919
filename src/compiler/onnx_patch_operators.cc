// The rearrangements of positions in hierarchical transformers such as Swin.
#include <algorithm>

#include "compiler/onnx_operators.h"

namespace twinfer::compiler {
namespace {

// Whether `axes` hold all channels, and the lowest digits of the rows or the columns.
bool holds_patch(const Axes& axes, const ring::Shape& shape) {
  return (shape.channel_count == 1 || contains_axis(axes, AxisKind::kChannel)) &&
         (contains_axis(axes, AxisKind::kRowPart) || contains_axis(axes, AxisKind::kColumnPart)) &&
         std::ranges::all_of(axes, [](const Axis& axis) { return axis.kind != AxisKind::kBatch && axis.stride == 1; });
}

// The indices along the rows or the columns of `source` that a node of sample_axis() selects, if it keeps the other
// axis.
Dimensions list_sampled_indices(const Graph& graph, NodeIndex index, NodeIndex source, bool is_row) {
  const GraphNode& node = graph.nodes[index];
  if (!node.sample_offset || node.inputs[0] != source || *node.sample_offset != std::floor(*node.sample_offset) ||
      (is_row ? node.window.columns : node.window.rows) != ring::WindowAxis{} ||
      (is_row ? node.shape.width != graph.nodes[source].shape.width
              : node.shape.height != graph.nodes[source].shape.height)) {
    return {};
  }
  return create_sequence(static_cast<int64_t>(*node.sample_offset), is_row ? node.shape.height : node.shape.width,
                         (is_row ? node.window.rows : node.window.columns).stride);
}

}  // namespace

Result<Value> merge_patches(const OnnxNode& node, Graph& graph, const TensorValue& tensor) {
  const ring::Shape shape = graph.nodes[tensor.node].shape;
  Result<std::vector<Axes>> groups = group_position_parts(tensor);
  // Without a Transpose, a later Reshape may just undo this one.
  if (!groups.is_ok() || tensor.attention || !node.get_tensor(0).is_ok() ||
      std::ranges::none_of(tensor.order, &Axis::is_part)) {
    return Value(tensor);
  }
  const auto patch = std::ranges::find_if(*groups, [&](const Axes& axes) { return holds_patch(axes, shape); });
  if (patch == groups->end()) {
    return Value(tensor);
  }
  GraphNode result{node.name, NodeKind::kConvolution, {tensor.node}};
  auto& [rows, columns] = result.window;
  for (const Axis& axis : *patch) {
    if (axis.is_position()) {
      ring::WindowAxis& window = axis.get_whole_kind() == AxisKind::kRow ? rows : columns;
      window.size = window.stride = axis.size;
    }
  }
  const int64_t channel_count = int64_t{result.get_tap_count()} * shape.channel_count;
  TWINFER_RETURN_IF_ERROR(node.check_result_size({channel_count, channel_count}));
  result.shape = {shape.height / rows.size, shape.width / columns.size, static_cast<uint32_t>(channel_count)};
  result.bias = Matrix::Zero(1, channel_count);
  result.weights = Matrix::Zero(channel_count, channel_count);
  const ring::Shape patch_shape{rows.size, columns.size, shape.channel_count};
  for (Eigen::Index channel = 0; const Eigen::Index row : list_element_indices({.order = *patch}, patch_shape)) {
    result.weights(row, channel++) = 1;
  }
  *patch = {{AxisKind::kChannel, channel_count}};
  for (Axes& group : *groups) {
    for (Axis& axis : group) {
      axis.stride /= !axis.is_position() ? 1 : axis.get_whole_kind() == AxisKind::kRow ? rows.size : columns.size;
    }
  }
  return Value(create_view(graph.add_node(std::move(result)), *groups));
}

std::optional<TensorValue> roll_positions(const OnnxNode& node, Graph& graph, size_t axis) {
  if (node.inputs.size() != 2 || !node.get_tensor(0).is_ok() || !node.get_tensor(1).is_ok()) {
    return std::nullopt;
  }
  const std::array parts = {*node.get_tensor(0), *node.get_tensor(1)};
  std::array groups = {group_axes(parts[0]), group_axes(parts[1])};
  if (!groups[0].is_ok() || !groups[1].is_ok() || !graph.nodes[parts[0].node].sample_offset) {
    return std::nullopt;
  }
  const NodeIndex source = graph.nodes[parts[0].node].inputs[0];
  // A part with one row has no axis, so only the nodes tell rows from columns.
  const bool is_row = graph.nodes[parts[0].node].shape.height != graph.nodes[source].shape.height;
  const AxisKind kind = is_row ? AxisKind::kRow : AxisKind::kColumn;
  const int64_t size = is_row ? graph.nodes[source].shape.height : graph.nodes[source].shape.width;
  const int64_t shift = parts[1].dimensions[axis];
  for (size_t index = 0; index < parts.size(); ++index) {
    const Dimensions expected =
        index == 0 ? create_sequence(shift, std::max<int64_t>(size - shift, 0)) : create_sequence(0, shift);
    if (expected.empty() || list_sampled_indices(graph, parts[index].node, source, is_row) != expected ||
        std::exchange((*groups[index])[axis], {{kind, size}}) !=
            create_view(0, {{Axis{kind, std::ssize(expected)}}}).order) {
      return std::nullopt;
    }
  }
  if (*groups[0] != *groups[1]) {
    return std::nullopt;
  }
  Dimensions indices = create_sequence(0, size);
  std::rotate(indices.begin(), indices.begin() + shift, indices.end());
  const AxisMap map = create_selection_map(indices, static_cast<double>(2 * shift > size ? shift - size : shift), 1);
  return create_view(graph.add_resampling(node.name, source, is_row ? map : AxisMap(), is_row ? AxisMap() : map),
                     *groups[0]);
}

}  // namespace twinfer::compiler
