#include "compiler/onnx_view.h"

#include <fmt/format.h>

#include <algorithm>

namespace twinfer::compiler {
namespace {

Error make_split_axis_error(const TensorValue& tensor) {
  return make_model_error("the input was reshaped to [{}], which splits the channels, rows or columns",
                          fmt::join(tensor.dimensions, ", "));
}

AxisKind get_part_kind(const Axis& axis) {
  const AxisKind kind = axis.get_whole_kind();
  return kind == AxisKind::kChannel ? AxisKind::kChannelPart
         : kind == AxisKind::kRow   ? AxisKind::kRowPart
                                    : AxisKind::kColumnPart;
}

template <typename Predicate>
Result<std::vector<Axes>> group_without(const TensorValue& tensor, Predicate is_refused) {
  TWINFER_ASSIGN_OR_RETURN(std::vector<Axes> groups, group_parts(tensor));
  if (std::ranges::any_of(groups, [&](const Axes& group) { return std::ranges::any_of(group, is_refused); })) {
    return make_split_axis_error(tensor);
  }
  return groups;
}

}  // namespace

AxisKind Axis::get_whole_kind() const {
  return kind == AxisKind::kChannelPart  ? AxisKind::kChannel
         : kind == AxisKind::kRowPart    ? AxisKind::kRow
         : kind == AxisKind::kColumnPart ? AxisKind::kColumn
                                         : kind;
}

int64_t TensorValue::get_batch_size() const {
  const auto found = std::ranges::find(order, AxisKind::kBatch, &Axis::kind);
  return found == order.end() ? 1 : found->size;
}

TensorValue create_view(NodeIndex node, const std::vector<Axes>& groups) {
  TensorValue view{node, Dimensions(groups.size(), 1)};
  for (size_t index = 0; index < groups.size(); ++index) {
    for (const Axis& axis : groups[index]) {
      view.dimensions[index] *= axis.size;
      if (axis.size == 1) {
        continue;
      }
      if (axis.is_part() && !view.order.empty() && view.order.back().kind == axis.kind &&
          view.order.back().stride == axis.size * axis.stride) {
        view.order.back() = {axis.kind, view.order.back().size * axis.size, axis.stride};
      } else {
        view.order.push_back(axis);
      }
    }
  }
  for (Axis& axis : view.order) {
    if (std::ranges::count(view.order, axis.kind, &Axis::kind) == 1) {
      axis.kind = axis.get_whole_kind();
    }
  }
  return view;
}

TensorValue create_image_view(const Graph& graph, NodeIndex node, int64_t batch_size) {
  const ring::Shape& shape = graph.nodes[node].shape;
  return create_view(node, {{Axis{AxisKind::kBatch, batch_size}},
                            {Axis{AxisKind::kChannel, shape.channel_count}},
                            {Axis{AxisKind::kRow, shape.height}},
                            {Axis{AxisKind::kColumn, shape.width}}});
}

Result<std::vector<Axes>> group_axes(const TensorValue& tensor) {
  return group_without(tensor, [](const Axis& axis) { return axis.is_part(); });
}

Result<std::vector<Axes>> group_position_parts(const TensorValue& tensor) {
  return group_without(tensor, [](const Axis& axis) { return axis.kind == AxisKind::kChannelPart; });
}

Result<std::vector<Axes>> group_parts(const TensorValue& tensor) {
  std::vector<Axes> groups;
  Axes order = tensor.order;
  auto axis = order.begin();
  for (const int64_t dimension : tensor.dimensions) {
    groups.emplace_back();
    int64_t size = 1;
    while (size < dimension && axis != order.end()) {
      const int64_t missing_size = dimension / size;
      if (axis->kind != AxisKind::kBatch && missing_size > 1 && axis->size > missing_size &&
          axis->size % missing_size == 0) {
        *axis = {get_part_kind(*axis), axis->size / missing_size, axis->stride};
        groups.back().push_back({axis->kind, missing_size, axis->size * axis->stride});
      } else {
        groups.back().push_back(*axis++);
      }
      size *= groups.back().back().size;
    }
    if (size != dimension) {
      return make_split_axis_error(tensor);
    }
  }
  return groups;
}

Result<TensorValue> permute_dimensions(const TensorValue& tensor, const Dimensions& permutation) {
  TWINFER_ASSIGN_OR_RETURN(const std::vector<Axes> groups, group_parts(tensor));
  return tensor.replace_view(create_view(tensor.node, permute_items(groups, permutation)));
}

bool contains_axis(const Axes& axes, AxisKind kind) { return std::ranges::count(axes, kind, &Axis::kind) > 0; }

bool holds_channels(const Axes& axes, const ring::Shape& shape) {
  return axes == create_view(0, {{Axis{AxisKind::kChannel, shape.channel_count}}}).order;
}

std::vector<Eigen::Index> list_axis_offsets(const Axes& axes, const std::function<int64_t(const Axis&)>& get_stride) {
  std::vector<Eigen::Index> offsets = {0};
  for (const Axis& axis : axes) {
    const int64_t stride = get_stride(axis);
    for (const Eigen::Index outer_offset : std::exchange(offsets, {})) {
      for (int64_t index = 0; index < axis.size; ++index) {
        offsets.push_back(outer_offset + index * stride);
      }
    }
  }
  return offsets;
}

std::vector<Eigen::Index> list_element_indices(const TensorValue& tensor, const ring::Shape& shape) {
  Axes axes = tensor.order;
  std::erase_if(axes, [](const Axis& axis) { return axis.kind == AxisKind::kBatch; });
  return list_axis_offsets(axes, [&](const Axis& axis) {
    const AxisKind kind = axis.get_whole_kind();
    return axis.stride * (kind == AxisKind::kChannel  ? 1
                          : kind == AxisKind::kColumn ? shape.channel_count
                                                      : int64_t{shape.width} * shape.channel_count);
  });
}

Result<Matrix> broadcast_to_tensor(const ConstantValue& constant, const TensorValue& tensor, const ring::Shape& shape) {
  TWINFER_ASSIGN_OR_RETURN(const Dimensions dimensions, broadcast_dimensions(constant.dimensions, tensor.dimensions));
  if (dimensions != tensor.dimensions) {
    return make_model_error("the constant [{}] would enlarge the tensor [{}]", fmt::join(constant.dimensions, ", "),
                            fmt::join(tensor.dimensions, ", "));
  }
  if (constant.elements.size() == 1) {
    return Matrix(Matrix::Constant(1, shape.channel_count, static_cast<float>(constant.elements[0])));
  }
  // The constant is expanded only along the dimensions in which it varies, and along the channels.
  TWINFER_ASSIGN_OR_RETURN(std::vector<Axes> groups, group_parts(tensor));
  const size_t first_dimension = groups.size() - constant.dimensions.size();
  bool varies_by_position = false;
  for (size_t index = first_dimension; index < groups.size(); ++index) {
    if (constant.dimensions[index - first_dimension] > 1) {
      if (contains_axis(groups[index], AxisKind::kBatch)) {
        return make_model_error("the constant differs between the scans of a batch; export with a batch size of 1");
      }
      varies_by_position |= std::ranges::any_of(groups[index], &Axis::is_position);
    }
  }
  for (Axes& group : groups) {
    std::erase_if(group, [&](const Axis& axis) {
      return axis.kind == AxisKind::kBatch || (axis.is_position() && !varies_by_position);
    });
  }
  const TensorValue view = create_view(tensor.node, groups);
  const std::vector<double> elements = broadcast_constant(constant, view.dimensions).elements;
  const std::vector<Eigen::Index> indices = list_element_indices(view, shape);
  Matrix result(indices.size() / shape.channel_count, shape.channel_count);
  for (size_t index = 0; index < indices.size(); ++index) {
    result.data()[indices[index]] = static_cast<float>(elements[index]);
  }
  return (result.rowwise() - result.row(0)).isZero(0) ? Matrix(result.row(0)) : result;
}

}  // namespace twinfer::compiler
