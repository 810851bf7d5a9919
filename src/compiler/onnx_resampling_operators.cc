// Operators that resample the rows and columns.
#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "compiler/onnx_operators.h"

namespace twinfer::compiler {
namespace {

// The groups of `tensor`, in which that of `axis` is the rows or the columns.
Result<std::vector<Axes>> group_spatial_axes(const Graph& graph, const TensorValue& tensor, size_t axis) {
  TWINFER_ASSIGN_OR_RETURN(std::vector<Axes> groups, group_axes(tensor));
  // A side of length 1 has no axis in the view, so a channels-first image identifies it by its position.
  if (const TensorValue image = create_image_view(graph, tensor.node, tensor.get_batch_size());
      axis >= 2 && tensor.dimensions == image.dimensions && tensor.order == image.order) {
    groups[axis] = {{axis == 2 ? AxisKind::kRow : AxisKind::kColumn, tensor.dimensions[axis]}};
  }
  if (groups[axis].size() != 1 ||
      !(contains_axis(groups[axis], AxisKind::kRow) || contains_axis(groups[axis], AxisKind::kColumn))) {
    return make_model_error("axis {} of [{}] must hold only the channels, or only the rows or the columns", axis,
                            fmt::join(tensor.dimensions, ", "));
  }
  return groups;
}

bool has_resize_sizes(const OnnxNode& node) {
  return node.is_constant(3) && !(*node.get_constant(3))->elements.empty();
}

// The factor by which a Resize shrinks each axis.
Result<std::vector<double>> read_resize_factors(const OnnxNode& node, const Dimensions& dimensions) {
  TWINFER_ASSIGN_OR_RETURN(
      const Dimensions axes,
      normalize_axes(node.get_integers("axes", create_sequence(0, std::ssize(dimensions))), dimensions.size()));
  const bool has_sizes = has_resize_sizes(node);
  const size_t scales_index = node.opset < 11 ? 1 : 2;
  ConstantValue listed_scales;  // Of an Upsample before opset 9.
  const ConstantValue* constant = &listed_scales;
  if (const auto* attribute = node.find_attribute("scales"); attribute != nullptr && node.opset < 9) {
    listed_scales.elements.assign(attribute->floats().begin(), attribute->floats().end());
  } else {
    TWINFER_ASSIGN_OR_RETURN(constant, node.get_constant(has_sizes ? 3 : scales_index));
  }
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
  const bool rounds_down = node.get_string("nearest_mode", "floor").ends_with("floor");
  if (factor == 1 && (!coordinates.starts_with("tf_") ||
                      (coordinates == "tf_half_pixel_for_nn" && mode == "nearest" && rounds_down))) {
    return 0;
  }
  const bool is_centered = coordinates == "half_pixel" || coordinates == "pytorch_half_pixel";
  if (node.opset < 11 || node.get_integer("antialias", 0) != 0 || (!is_centered && coordinates != "asymmetric") ||
      node.get_string("keep_aspect_ratio_policy", "stretch") != "stretch") {
    return std::nullopt;
  }
  const double offset = is_centered ? (factor - 1) / 2 : 0;
  if (mode == "nearest") {
    return rounds_down ? std::floor(offset) : std::ceil(offset);
  }
  return mode == "linear" ? std::optional(offset) : std::nullopt;
}

// The input coordinate of a Resize's output `index`, computed in the type `Number`.
template <typename Number>
Result<Number> compute_coordinate(const std::string& mode, Number index, Number scale, Number input_size,
                                  Number output_size) {
  constexpr Number kHalf = 0.5;
  if (mode == "asymmetric") {
    return index / scale;
  }
  if (mode == "half_pixel" || mode == "pytorch_half_pixel") {
    return mode == "half_pixel" || output_size > 1 ? (index + kHalf) / scale - kHalf : 0;
  }
  if (mode == "tf_half_pixel_for_nn") {
    return (index + kHalf) / scale;
  }
  if (mode == "align_corners") {
    return output_size > 1 ? index * (input_size - 1) / (output_size - 1) : 0;
  }
  return make_model_error("coordinate_transformation_mode '{}' is not supported", mode);
}

Result<int64_t> round_coordinate(const std::string& mode, double coordinate) {
  if (mode != "floor" && mode != "ceil" && mode != "round_prefer_floor" && mode != "round_prefer_ceil") {
    return make_model_error("nearest_mode '{}' is unknown", mode);
  }
  const double distance = mode.starts_with("round") ? 0.5 : 0;
  const bool rounds_down = mode == "floor" || mode == "round_prefer_ceil";
  return static_cast<int64_t>(rounds_down ? std::floor(coordinate + distance) : std::ceil(coordinate - distance));
}

Result<double> compute_resized_side(const OnnxNode& node, int64_t size, double factor) {
  const double output_size = has_resize_sizes(node)
                                 ? std::rint(static_cast<double>(size) / factor)
                                 : std::floor(static_cast<float>(1 / factor) * static_cast<float>(size));
  if (!(output_size >= 1 && output_size <= model::kMaxSideLength)) {
    return make_model_error("the output would have a side of {:g}, expected 1 to {}", output_size,
                            model::kMaxSideLength);
  }
  return output_size;
}

// Keys' cubic convolution kernel with the parameter `coefficient`.
double compute_cubic_weight(double distance, double coefficient) {
  return distance <= 1 ? ((coefficient + 2) * distance - coefficient - 3) * distance * distance + 1
                       : coefficient * (((distance - 5) * distance + 8) * distance - 4);
}

// Along one axis, as for position embeddings that were trained at another input size.
Result<ConstantValue> resize_constant(const OnnxNode& node, const ConstantValue& input, size_t axis, double factor) {
  const std::string mode = node.get_string("mode", "nearest");
  const int64_t size = input.dimensions[axis];
  TWINFER_ASSIGN_OR_RETURN(const double output_size, compute_resized_side(node, size, factor));
  if ((mode != "linear" && mode != "cubic") || node.opset < 11 || node.get_integer("antialias", 0) != 0 ||
      node.get_integer("exclude_outside", 0) != 0 ||
      node.get_string("keep_aspect_ratio_policy", "stretch") != "stretch" || !is_floating_point(input.element_type) ||
      input.elements.empty() || output_size == static_cast<double>(size)) {
    return make_model_error(
        "it resizes a constant, such as position embeddings, but not plainly with mode 'linear' or 'cubic'; "
        "interpolate them before the export");
  }
  ConstantValue result{input.dimensions, {}, input.element_type};
  const int64_t count = result.dimensions[axis] = static_cast<int64_t>(output_size);
  TWINFER_RETURN_IF_ERROR(node.check_result_size(result.dimensions));
  result.elements.resize(*count_elements(result.dimensions));
  const int64_t stride = compute_strides(input.dimensions)[axis];
  const int64_t outer_count = std::ssize(input.elements) / (size * stride);
  const std::string coordinates = node.get_string("coordinate_transformation_mode", "half_pixel");
  for (int64_t index = 0; index < count; ++index) {
    TWINFER_ASSIGN_OR_RETURN(const double position,
                             compute_coordinate<double>(coordinates, static_cast<double>(index), 1 / factor,
                                                        static_cast<double>(size), output_size));
    for (const int64_t tap : create_sequence(static_cast<int64_t>(std::floor(position)) - 1, 4)) {
      const double distance = std::abs(position - static_cast<double>(tap));
      const double weight = mode == "linear" ? std::max(1 - distance, 0.0)
                                             : compute_cubic_weight(distance, node.get_float("cubic_coeff_a", -0.75));
      const int64_t source = std::clamp<int64_t>(tap, 0, size - 1);
      for (int64_t outer = 0; outer < outer_count; ++outer) {
        Eigen::ArrayXd::Map(&result.elements[(outer * count + index) * stride], stride) +=
            weight * Eigen::ArrayXd::Map(&input.elements[(outer * size + source) * stride], stride);
      }
    }
  }
  return result;
}

// Along an axis with `size` elements, which the Resize shrinks by `factor`.
Result<AxisMap> read_resize_map(const OnnxNode& node, int64_t size, double factor) {
  // Far below the distance of two coordinates, and above the error of a double.
  constexpr double kCoordinateStep = 0x1p-32;
  const std::string mode = node.get_string("mode", "nearest");
  const bool is_legacy = node.opset < 11;
  if ((mode != "nearest" && mode != "linear") || (factor > 1 && (is_legacy || node.get_integer("antialias", 0) != 0)) ||
      node.get_string("keep_aspect_ratio_policy", "stretch") != "stretch") {
    return make_model_error(
        "mode is '{}', but must be 'nearest' or 'linear', without antialias and keep_aspect_ratio_policy; before opset "
        "11, it may only enlarge",
        mode);
  }
  const auto input_size = static_cast<double>(size);
  const auto scale = static_cast<float>(1 / factor);
  TWINFER_ASSIGN_OR_RETURN(const double output_size, compute_resized_side(node, size, factor));
  const std::string coordinates =
      is_legacy ? "asymmetric" : node.get_string("coordinate_transformation_mode", "half_pixel");
  const std::string rounding = is_legacy ? "floor" : node.get_string("nearest_mode", "round_prefer_floor");
  const double step = size == 1                                           ? 0
                      : coordinates == "align_corners" && output_size > 1 ? (input_size - 1) / (output_size - 1)
                                                                          : factor;
  double offset_sum = 0;
  std::vector<double> positions;
  for (int index = 0; index < output_size; ++index) {
    TWINFER_ASSIGN_OR_RETURN(double position,
                             compute_coordinate<double>(coordinates, index, 1 / factor, input_size, output_size));
    if (mode == "nearest") {
      TWINFER_ASSIGN_OR_RETURN(const int64_t nearest,
                               round_coordinate(rounding, std::rint(position / kCoordinateStep) * kCoordinateStep));
      const float rounded = *compute_coordinate<float>(coordinates, static_cast<float>(index), scale,
                                                       static_cast<float>(size), static_cast<float>(output_size));
      if (std::clamp<int64_t>(nearest, 0, size - 1) !=
          std::clamp<int64_t>(*round_coordinate(rounding, rounded), 0, size - 1)) {
        return make_model_error(
            "runtimes disagree on the nearest of {} inputs to output {} of {}; resize by an integer factor, or with "
            "mode 'linear'",
            size, index, output_size);
      }
      position = static_cast<double>(nearest);
    }
    offset_sum += position - index * step;
    positions.push_back(std::clamp(position, 0.0, input_size - 1));
  }
  AxisMap map = create_interpolation_map(positions, size == 1 ? 0 : offset_sum / output_size, step);
  map.is_resize = true;
  return map;
}

// A Resize is a convolution if every output has the same weights. With a power of two, its coordinates are also exact
// in float32, so that all runtimes agree. The hospital resizes the image itself better, and at no cost.
Result<Value> import_resize(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const Dimensions dimensions, node.get_dimensions(0));
  TWINFER_ASSIGN_OR_RETURN(const auto factors, read_resize_factors(node, dimensions));
  if (node.is_constant(0)) {
    ConstantValue result = **node.get_constant(0);
    for (size_t axis = 0; axis < factors.size(); ++axis) {
      if (factors[axis] != 1 || !find_resize_offset(node, 1)) {
        TWINFER_ASSIGN_OR_RETURN(result, resize_constant(node, result, axis, factors[axis]));
      }
    }
    return Value(std::move(result));
  }
  TensorValue tensor = *node.get_view(0);
  const bool is_image =
      graph.nodes[tensor.node].shape.channel_count <= 3 && std::ranges::none_of(graph.nodes, &GraphNode::is_activation);
  std::map<size_t, AxisMap> maps;
  for (size_t axis = 0; axis < factors.size(); ++axis) {
    const int64_t size = tensor.dimensions[axis];
    const double factor = factors[axis];
    const int64_t stride = factor >= 1 ? convert_to_index(factor) : 1;
    const std::optional<double> offset = find_resize_offset(node, factor);
    if (offset && factor == static_cast<double>(std::bit_floor(static_cast<uint64_t>(stride))) && size % stride == 0 &&
        (stride == 1 || (stride < size && !tensor.is_integer))) {
      if (stride > 1) {
        TWINFER_ASSIGN_OR_RETURN(tensor, sample_axis(node, graph, tensor, axis, *offset, stride, size / stride));
      }
    } else if (is_image || tensor.is_integer) {
      return make_model_error(
          "it resizes axis {} of the image from {} to {:g} elements, but may only keep a size, or divide it by a power "
          "of two with "
          "linear or nearest sampling. For a dynamic input, give the resized size as --input-size; for a fixed one, "
          "remove the node. Then declare the resize with --resize-filter",
          axis, size, static_cast<double>(size) / factor);
    } else {
      TWINFER_ASSIGN_OR_RETURN(maps[axis], read_resize_map(node, size, factor));
    }
  }
  TWINFER_ASSIGN_OR_RETURN(tensor, resample_axes(node, graph, tensor, maps));
  // ONNX Runtime copies a tensor that keeps its shape, and with antialias each axis that keeps its size.
  for (const auto& [axis, map] : maps) {
    if (factors[axis] != 1 && dimensions[axis] > 1 && tensor.dimensions[axis] == dimensions[axis] &&
        (tensor.dimensions == dimensions || node.get_integer("antialias", 0) != 0)) {
      return make_model_error("runtimes disagree on the scale {:g}, which leaves axis {} at {} elements; set it to 1",
                              1 / factors[axis], axis, dimensions[axis]);
    }
  }
  return Value(std::move(tensor));
}

}  // namespace

Result<TensorValue> sample_axis(const OnnxNode& node, Graph& graph, const TensorValue& tensor, size_t axis,
                                double offset, int64_t stride, int64_t count) {
  TWINFER_ASSIGN_OR_RETURN(std::vector<Axes> groups, group_spatial_axes(graph, tensor, axis));
  const bool is_row = groups[axis][0].kind == AxisKind::kRow;
  GraphNode result{node.name, NodeKind::kConvolution, {tensor.node}, graph.nodes[tensor.node].shape};
  const auto first_tap = static_cast<uint32_t>(offset);
  const auto fraction = static_cast<float>(offset - first_tap);
  if (fraction > 0 && tensor.activation) {
    return make_inner_activation_error();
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

Result<TensorValue> resample_axes(const OnnxNode& node, Graph& graph, const TensorValue& tensor,
                                  const std::map<size_t, AxisMap>& maps) {
  if (maps.empty()) {
    return tensor;
  }
  TWINFER_ASSIGN_OR_RETURN(std::vector<Axes> groups, group_axes(tensor));
  AxisMap rows;
  AxisMap columns;
  for (const auto& [axis, map] : maps) {
    TWINFER_ASSIGN_OR_RETURN(const std::vector<Axes> spatial_groups, group_spatial_axes(graph, tensor, axis));
    if (map.divisor > 1 && tensor.activation) {
      return make_inner_activation_error();
    }
    groups[axis] = {{spatial_groups[axis][0].kind, std::ssize(map.samples)}};
    (groups[axis][0].kind == AxisKind::kRow ? rows : columns) = map;
  }
  return tensor.replace_view(
      create_view(graph.add_resampling(node.name, tensor.node, std::move(rows), std::move(columns)), groups));
}

Result<NodeIndex> broadcast_node(const OnnxNode& node, Graph& graph, NodeIndex input, const ring::Shape& shape) {
  TWINFER_RETURN_IF_ERROR(model::validate_shape(shape));
  const ring::Shape input_shape = graph.nodes[input].shape;
  if (input_shape.height != shape.height || input_shape.width != shape.width) {
    const auto repeat_side = [](uint32_t input_size, uint32_t size) {
      return input_size == size ? AxisMap() : create_selection_map(Dimensions(size), 0, 0);
    };
    input = graph.add_resampling(node.name + "/broadcast", input, repeat_side(input_shape.height, shape.height),
                                 repeat_side(input_shape.width, shape.width));
  }
  return input_shape.channel_count == shape.channel_count
             ? input
             : graph.add_channel_map(node.name + "/broadcast", input, Matrix::Ones(1, shape.channel_count));
}

OperatorImporters list_resampling_importers() { return {{"Resize", import_resize}, {"Upsample", import_resize}}; }

}  // namespace twinfer::compiler
