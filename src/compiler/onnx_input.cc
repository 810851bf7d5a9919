#include "compiler/onnx_input.h"

#include <fmt/format.h>

#include <algorithm>

namespace twinfer::compiler {
namespace {

constexpr int64_t kMaxBatchSize = 4096;

bool is_channel_count(int64_t size) { return size == 1 || size == 3; }

bool is_valid_side(int64_t size) { return size >= 1 && size <= imaging::kMaxTensorSideLength; }

}  // namespace

std::vector<ChannelAxis> list_channel_axes(const onnx::GraphProto& graph) {
  std::vector<ChannelAxis> axes;
  for (const auto& input : graph.input()) {
    const auto& dimensions = input.type().tensor_type().shape().dim();
    if (!axes.empty() || dimensions.size() != 4 || is_channel_count(dimensions[1].dim_value()) ||
        is_channel_count(dimensions[3].dim_value()) ||
        std::ranges::count(graph.initializer(), input.name(), &onnx::TensorProto::name) > 0) {
      continue;
    }
    for (const int axis : {1, 3}) {
      if (dimensions[axis].dim_value() <= 0) {
        axes.insert(axes.end(), {{axis, 3}, {axis, 1}});
      }
    }
  }
  return axes.empty() ? std::vector<ChannelAxis>(1) : axes;
}

Result<TensorValue> import_input(const onnx::ValueInfoProto& input, InputSize input_size, ChannelAxis channels,
                                 Graph& graph) {
  if (!graph.nodes.empty()) {
    return make_model_error("the graph has a second input '{}', but must have only the image", input.name());
  }
  const Result<ElementType> element_type = convert_element_type(input.type().tensor_type().elem_type());
  if (!element_type.is_ok() || *element_type == ElementType::kBoolean) {
    return make_model_error("input '{}' has element type {}, but must be floating-point or an integer", input.name(),
                            input.type().tensor_type().elem_type());
  }
  Dimensions dimensions;
  for (const auto& dimension : input.type().tensor_type().shape().dim()) {
    dimensions.push_back(dimension.dim_value());
  }
  const std::string declared_dimensions = fmt::to_string(fmt::join(dimensions, ", "));
  if (channels.size > 0 && dimensions.size() == 4) {
    dimensions[channels.axis] = channels.size;
  }
  const bool omits_channels = dimensions.size() == 3 && dimensions[0] <= 1 && !is_channel_count(dimensions[2]);
  if (omits_channels) {
    dimensions.insert(dimensions.begin() + 1, 1);
  }
  const bool is_channels_last =
      dimensions.size() == 4 && is_channel_count(dimensions[3]) && !is_channel_count(dimensions[1]);
  if (input_size && dimensions.size() == 4) {
    int64_t& height = dimensions[is_channels_last ? 1 : 2];
    int64_t& width = dimensions[is_channels_last ? 2 : 3];
    if ((height > 0 && height != input_size->first) || (width > 0 && width != input_size->second)) {
      return make_model_error("input '{}' is [{}] (0: dynamic), which differs from --input-size {},{}", input.name(),
                              declared_dimensions, input_size->first, input_size->second);
    }
    std::tie(height, width) = *input_size;
  }
  if (dimensions.size() != 4 || dimensions[0] > kMaxBatchSize ||
      !std::all_of(dimensions.begin() + 1, dimensions.end(), is_valid_side)) {
    return make_model_error(
        "input '{}' is [{}] (0: dynamic), but must be [batch, channels, height, width], [batch, height, width, "
        "channels] or [batch, height, width], with fixed sizes of at most {}. Only the batch and the channels may be "
        "dynamic, unless "
        "--input-size gives the height and width",
        input.name(), declared_dimensions, imaging::kMaxTensorSideLength);
  }
  const auto get_size = [&](size_t channels_first, size_t channels_last) {
    return static_cast<uint32_t>(dimensions[is_channels_last ? channels_last : channels_first]);
  };
  const ring::Shape shape{get_size(2, 1), get_size(3, 2), get_size(1, 3)};
  const NodeIndex node = graph.add_node({.name = input.name(), .shape = shape});
  std::vector<Axes> groups = *group_axes(create_image_view(graph, node, std::max<int64_t>(dimensions[0], 1)));
  if (is_channels_last) {
    std::rotate(groups.begin() + 1, groups.begin() + 2, groups.end());
    graph.input_layout = model::TensorLayout::kChannelsLast;
  } else if (omits_channels) {
    groups.erase(groups.begin() + 1);
  }
  TensorValue view = create_view(node, groups);
  view.is_integer = !is_floating_point(*element_type);
  if (view.is_integer) {
    graph.integer_input_limits = find_integer_limits(*element_type).value_or(std::pair(-0x1p31F, 0x1p31F));
  }
  return view;
}

}  // namespace twinfer::compiler
