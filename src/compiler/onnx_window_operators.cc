// Convolutions, matrix products, pools and padding.
#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "compiler/onnx_operators.h"

namespace twinfer::compiler {
namespace {

using MatrixOfDoubles = Eigen::Matrix<double, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>;

constexpr int64_t kMaxWindowValue = 4096;
constexpr double kMaxCommonDivisor = 1 << 24;

struct AxisGeometry {
  ring::WindowAxis window;
  uint32_t output_size = 0;
  // For each output, the taps inside the input, or inside the padded input if count_include_pad is set.
  std::vector<uint32_t> tap_counts;
};

// The taps of the window at `start` whose position is in [begin, end).
uint32_t count_taps(const ring::WindowAxis& axis, int64_t start, int64_t begin, int64_t end) {
  const auto count_taps_before = [&](int64_t limit) {
    return std::clamp<int64_t>((limit - start + axis.dilation - 1) / axis.dilation, 0, axis.size);
  };
  return count_taps_before(end) - count_taps_before(begin);
}

Result<Dimensions> read_window_attribute(const OnnxNode& node, const char* name, const Dimensions& default_value,
                                         size_t value_count, int64_t minimum) {
  Dimensions values = node.get_integers(name, default_value);
  if (values.size() != value_count || std::ranges::min(values) < minimum ||
      std::ranges::max(values) > kMaxWindowValue) {
    return make_model_error("{} is [{}], but must have {} values from {} to {}", name, fmt::join(values, ", "),
                            value_count, minimum, kMaxWindowValue);
  }
  return values;
}

Result<AxisGeometry> read_axis(const OnnxNode& node, const Dimensions& default_kernel, size_t axis,
                               int64_t input_size) {
  TWINFER_ASSIGN_OR_RETURN(const auto kernel, read_window_attribute(node, "kernel_shape", default_kernel, 2, 1));
  TWINFER_ASSIGN_OR_RETURN(const auto strides, read_window_attribute(node, "strides", {1, 1}, 2, 1));
  TWINFER_ASSIGN_OR_RETURN(const auto dilations, read_window_attribute(node, "dilations", {1, 1}, 2, 1));
  TWINFER_ASSIGN_OR_RETURN(const auto pads, read_window_attribute(node, "pads", {0, 0, 0, 0}, 4, 0));
  const int64_t stride = strides[axis];
  const int64_t extent = (kernel[axis] - 1) * dilations[axis] + 1;
  int64_t pad_begin = pads[axis];
  int64_t pad_total = pad_begin + pads[axis + 2];
  const std::string auto_pad = node.get_string("auto_pad", "NOTSET");
  if (auto_pad == "SAME_UPPER" || auto_pad == "SAME_LOWER") {
    pad_total = (input_size - 1) / stride * stride + extent - input_size;
    // ONNX Runtime crops the start of the input below `min_padding`, and ignores a pool's dilation.
    const bool is_pool = node.proto.op_type() != "Conv";
    const int64_t min_padding = (auto_pad == "SAME_UPPER" ? -1 : -2) - (is_pool ? 0 : 1);
    if (pad_total < min_padding || (is_pool && extent != kernel[axis])) {
      return make_model_error(
          "runtimes disagree on auto_pad '{}' with kernel size {}, stride {} and dilation {} on {} elements; export "
          "explicit pads",
          auto_pad, kernel[axis], stride, dilations[axis], input_size);
    }
    pad_total = std::max<int64_t>(pad_total, 0);
    pad_begin = (pad_total + (auto_pad == "SAME_LOWER" ? 1 : 0)) / 2;
  } else if (auto_pad != "NOTSET" && (auto_pad != "VALID" || pad_total != 0)) {
    return make_model_error("auto_pad '{}' is unknown or conflicts with pads", auto_pad);
  }
  const int64_t slack = input_size + pad_total - extent;
  // The only window covers the whole input, as in the pooling of Hugging Face's EfficientNet.
  if (slack < 0 && slack > -stride && node.get_integer("ceil_mode", 0) != 0 && auto_pad == "NOTSET" && pad_total == 0 &&
      extent == kernel[axis] && node.proto.op_type() != "Conv") {
    const auto size = static_cast<uint32_t>(input_size);
    return AxisGeometry{{.size = size}, 1, {size}};
  }
  if (slack < 0) {
    return make_model_error("the window's extent {} exceeds the padded input's {}", extent, input_size + pad_total);
  }
  const bool counts_padding = node.get_integer("count_include_pad", 0) != 0;
  int64_t last_index = slack / stride;
  if (node.get_integer("ceil_mode", 0) != 0 && slack % stride != 0 &&
      (last_index + 1) * stride < input_size + pad_begin) {
    if (auto_pad == "VALID") {
      return make_model_error(
          "runtimes disagree on the output size for auto_pad 'VALID' with ceil_mode=1; remove one of them");
    }
    // Releases of ONNX Runtime differ here at every opset, and PyTorch has no such pool.
    if (counts_padding && 2 * pad_begin != pad_total) {
      return make_model_error(
          "runtimes disagree on the average of a last window that ceil_mode=1 extends beyond asymmetric pads, with "
          "count_include_pad=1; export ceil_mode=0 with larger pads");
    }
    ++last_index;
  }
  AxisGeometry geometry{{static_cast<uint32_t>(kernel[axis]), static_cast<uint32_t>(stride),
                         static_cast<uint32_t>(dilations[axis]), static_cast<uint32_t>(pad_begin)},
                        static_cast<uint32_t>(last_index + 1)};
  for (int64_t index = 0; index <= last_index; ++index) {
    geometry.tap_counts.push_back(count_taps(geometry.window, index * stride, counts_padding ? 0 : pad_begin,
                                             input_size + (counts_padding ? pad_total : pad_begin)));
  }
  return geometry;
}

// A node that slides the ONNX node's window over `input`.
Result<GraphNode> create_window_node(const OnnxNode& node, const Graph& graph, NodeKind kind, NodeIndex input,
                                     const Dimensions& default_kernel) {
  const ring::Shape shape = graph.nodes[input].shape;
  TWINFER_ASSIGN_OR_RETURN(const AxisGeometry rows, read_axis(node, default_kernel, 0, shape.height));
  TWINFER_ASSIGN_OR_RETURN(const AxisGeometry columns, read_axis(node, default_kernel, 1, shape.width));
  TWINFER_RETURN_IF_ERROR(count_elements(
      {rows.output_size, columns.output_size, rows.window.size, columns.window.size, shape.channel_count}));
  GraphNode result{.name = node.name,
                   .kind = kind,
                   .inputs = {input},
                   .shape = {rows.output_size, columns.output_size, shape.channel_count},
                   .window = {rows.window, columns.window}};
  if (result.is_pool() && std::min(std::ranges::min(rows.tap_counts), std::ranges::min(columns.tap_counts)) == 0) {
    return make_model_error("a window covers only padding; reduce pads");
  }
  if (kind == NodeKind::kAveragePool) {
    result.row_divisors = rows.tap_counts;
    result.column_divisors = columns.tap_counts;
    if (get_common_divisor(result) > kMaxCommonDivisor) {
      return make_model_error("the partial windows have too many different sizes; set count_include_pad=1");
    }
  }
  return result;
}

Value add_image_node(Graph& graph, GraphNode node, const TensorValue& input) {
  return create_image_view(graph, graph.add_node(std::move(node)), input.get_batch_size());
}

Result<Value> import_convolution(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* weights, node.get_constant(1));
  const Dimensions& dimensions = weights->dimensions;
  if (dimensions.size() != 4 || weights->elements.empty()) {
    return make_model_error("the weights are [{}], but must have 4 positive dimensions", fmt::join(dimensions, ", "));
  }
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_image(0, graph));
  TWINFER_ASSIGN_OR_RETURN(GraphNode result, create_window_node(node, graph, NodeKind::kConvolution, input.node,
                                                                {dimensions[2], dimensions[3]}));
  const int64_t group_count = node.get_integer("group", 1);
  if (group_count < 1 || dimensions[0] % group_count != 0 ||
      dimensions[1] * group_count != result.shape.channel_count || dimensions[2] != result.window.rows.size ||
      dimensions[3] != result.window.columns.size) {
    return make_model_error("the weights [{}] do not match kernel_shape, group={} and {} input channels",
                            fmt::join(dimensions, ", "), group_count, result.shape.channel_count);
  }
  TWINFER_RETURN_IF_ERROR(count_elements({result.shape.height, result.shape.width, dimensions[0]}));
  TWINFER_ASSIGN_OR_RETURN(result.bias, read_channel_values(node, 2, dimensions[0]));
  result.shape.channel_count = dimensions[0];
  result.group_count = group_count;
  const int64_t tap_count = result.get_tap_count();
  const auto source = MatrixOfDoubles::Map(weights->elements.data(), dimensions[0], dimensions[1] * tap_count);
  result.weights.resize(source.cols(), source.rows());
  for (Eigen::Index row = 0; row < source.cols(); ++row) {
    result.weights.row(row % tap_count * dimensions[1] + row / tap_count) = source.col(row).transpose().cast<float>();
  }
  return add_image_node(graph, std::move(result), input);
}

// The input of the convolution that equals a transposed one: with zeros between its elements, and padded or cropped.
Result<AxisMap> create_zero_insertion(const OnnxNode& node, const ring::WindowAxis& window, size_t axis,
                                      int64_t input_size) {
  TWINFER_ASSIGN_OR_RETURN(const auto strides, read_window_attribute(node, "strides", {1, 1}, 2, 1));
  TWINFER_ASSIGN_OR_RETURN(const auto pads, read_window_attribute(node, "pads", {0, 0, 0, 0}, 4, 0));
  TWINFER_ASSIGN_OR_RETURN(const auto extra_sizes, read_window_attribute(node, "output_padding", {0, 0}, 2, 0));
  const int64_t stride = strides[axis];
  const int64_t reach = (int64_t{window.size} - 1) * window.dilation;
  const int64_t output_size = (input_size - 1) * stride + reach + 1 + extra_sizes[axis] - pads[axis] - pads[axis + 2];
  if (output_size < 1 || output_size + reach > model::kMaxSideLength) {
    return make_model_error("the output would have a side of {}, expected 1 to {}", output_size,
                            model::kMaxSideLength - reach);
  }
  Dimensions indices = create_sequence(pads[axis] - reach, output_size + reach);
  for (int64_t& index : indices) {
    index = index >= 0 && index % stride == 0 && index / stride < input_size ? index / stride : AxisMap::kZeroIndex;
  }
  const double step = 1 / static_cast<double>(stride);
  return create_selection_map(indices, static_cast<double>(pads[axis] - reach) * step, step);
}

Result<Value> import_transposed_convolution(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_image(0, graph));
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* weights, node.get_constant(1));
  const Dimensions& dimensions = weights->dimensions;
  const ring::Shape shape = graph.nodes[input.node].shape;
  const int64_t group_count = node.get_integer("group", 1);
  if (dimensions.size() != 4 || weights->elements.empty() || dimensions[0] != shape.channel_count || group_count < 1 ||
      dimensions[0] % group_count != 0 ||
      node.get_integers("kernel_shape", {dimensions[2], dimensions[3]}) != Dimensions{dimensions[2], dimensions[3]}) {
    return make_model_error("the weights [{}] do not match kernel_shape, group={} and {} input channels",
                            fmt::join(dimensions, ", "), group_count, shape.channel_count);
  }
  if (node.find_attribute("output_shape") != nullptr || node.get_string("auto_pad", "NOTSET") != "NOTSET") {
    return make_model_error("runtimes disagree on output_shape and auto_pad; export explicit pads and output_padding");
  }
  TWINFER_ASSIGN_OR_RETURN(const auto dilations, read_window_attribute(node, "dilations", {1, 1}, 2, 1));
  const ring::Window window{{static_cast<uint32_t>(dimensions[2]), 1, static_cast<uint32_t>(dilations[0])},
                            {static_cast<uint32_t>(dimensions[3]), 1, static_cast<uint32_t>(dilations[1])}};
  TWINFER_ASSIGN_OR_RETURN(AxisMap rows, create_zero_insertion(node, window.rows, 0, shape.height));
  TWINFER_ASSIGN_OR_RETURN(AxisMap columns, create_zero_insertion(node, window.columns, 1, shape.width));
  const NodeIndex spread = graph.add_resampling(node.name + "/spread", input.node, std::move(rows), std::move(columns));
  GraphNode result{node.name, NodeKind::kConvolution, {spread}, graph.nodes[spread].shape, window};
  result.shape.height -= (window.rows.size - 1) * window.rows.dilation;
  result.shape.width -= (window.columns.size - 1) * window.columns.dilation;
  TWINFER_RETURN_IF_ERROR(count_elements({result.get_position_count(), dimensions[1], group_count}));
  TWINFER_RETURN_IF_ERROR(count_elements({result.get_position_count(), dimensions[2], dimensions[3], dimensions[0]}));
  result.shape.channel_count = dimensions[1] * group_count;
  result.group_count = group_count;
  TWINFER_ASSIGN_OR_RETURN(result.bias, read_channel_values(node, 2, result.shape.channel_count));
  const int64_t group_size = dimensions[0] / group_count;
  const int64_t tap_count = result.get_tap_count();
  result.weights.resize(tap_count * group_size, result.shape.channel_count);
  for (int64_t index = 0; index < std::ssize(weights->elements); ++index) {
    const int64_t channel = index / tap_count / dimensions[1];
    result.weights((tap_count - 1 - index % tap_count) * group_size + channel % group_size,
                   channel / group_size * dimensions[1] + index / tap_count % dimensions[1]) =
        static_cast<float>(weights->elements[index]);
  }
  return add_image_node(graph, std::move(result), input);
}

// Such as the projection of an attention's learned queries.
Result<Value> multiply_constants(const OnnxNode& node) {
  const ConstantValue& left = **node.get_constant(0);
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* right, node.get_constant(1));
  if (node.proto.op_type() != "MatMul" || left.elements.empty() || left.dimensions.empty() ||
      right->dimensions.size() != 2 || left.dimensions.back() != right->dimensions[0]) {
    return make_model_error("constants [{}] and [{}] can only be multiplied by MatMul, with a matrix as input 1",
                            fmt::join(left.dimensions, ", "), fmt::join(right->dimensions, ", "));
  }
  const int64_t row_count = std::ssize(left.elements) / left.dimensions.back();
  const int64_t column_count = right->dimensions[1];
  TWINFER_RETURN_IF_ERROR(count_elements({std::ssize(left.elements), column_count}));  // Limits the work.
  ConstantValue result{left.dimensions, {}, left.element_type};
  result.dimensions.back() = column_count;
  TWINFER_RETURN_IF_ERROR(node.check_result_size(result.dimensions));
  result.elements.resize(row_count * column_count);
  MatrixOfDoubles::Map(result.elements.data(), row_count, column_count) =
      MatrixOfDoubles::Map(left.elements.data(), row_count, left.dimensions.back()) *
      MatrixOfDoubles::Map(right->elements.data(), right->dimensions[0], column_count);
  return Value(std::move(result));
}

// Gemm, and MatMul, which is Gemm with default attributes. The product is over the channels at each position, or over
// all elements of a scan.
Result<Value> import_matrix_product(const OnnxNode& node, Graph& graph) {
  if (node.is_constant(0)) {
    return multiply_constants(node);
  }
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(0));
  TWINFER_ASSIGN_OR_RETURN(const ConstantValue* constant, node.get_constant(1));
  TWINFER_ASSIGN_OR_RETURN(std::vector<Axes> groups, group_position_parts(input));
  if (groups.empty() || constant->dimensions.size() != 2 || constant->elements.empty() ||
      node.get_integer("transA", 0) != 0) {
    return make_model_error("input 1 must be a matrix, and transA must be 0");
  }
  const bool is_transposed = node.get_integer("transB", 0) != 0;
  const auto source = MatrixOfDoubles::Map(constant->elements.data(), constant->dimensions[0], constant->dimensions[1]);
  const int64_t feature_count = is_transposed ? source.cols() : source.rows();
  const int64_t channel_count = is_transposed ? source.rows() : source.cols();
  const ring::Shape shape = graph.nodes[input.node].shape;
  const bool is_global = std::cmp_equal(feature_count, shape.get_element_count());
  const bool is_pointwise = holds_channels(groups.back(), shape);
  if (input.dimensions.back() != feature_count || contains_axis(groups.back(), AxisKind::kBatch) ||
      !(is_global || is_pointwise)) {
    return make_model_error(
        "the weights expect {} features, which must be the channels or a whole flattened scan, but the input is [{}]",
        feature_count, fmt::join(input.dimensions, ", "));
  }
  GraphNode result{node.name, NodeKind::kConvolution, {input.node}, shape};
  if (is_global) {
    result.shape = {};
    result.window = {{.size = shape.height}, {.size = shape.width}};
  }
  result.shape.channel_count = channel_count;
  TWINFER_RETURN_IF_ERROR(count_elements({result.get_position_count(), channel_count}));
  TWINFER_ASSIGN_OR_RETURN(result.bias, read_channel_values(node, 2, channel_count));
  result.bias *= static_cast<float>(node.get_float("beta", 1));
  const std::vector<Eigen::Index> rows = list_element_indices(create_view(0, {groups.back()}), shape);
  const double alpha = node.get_float("alpha", 1);
  result.weights.resize(feature_count, channel_count);
  if (is_transposed) {
    result.weights(rows, Eigen::all) = (alpha * source.transpose()).cast<float>();
  } else {
    result.weights(rows, Eigen::all) = (alpha * source).cast<float>();
  }
  groups.back() = {{AxisKind::kChannel, channel_count}};
  return Value(create_view(graph.add_node(std::move(result)), groups));
}

template <NodeKind kKind>
Result<Value> import_pool(const OnnxNode& node, Graph& graph) {
  if (node.is_constant(0)) {
    return evaluate_on_constant_image(node, import_pool<kKind>);
  }
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_image(0, graph));
  TWINFER_ASSIGN_OR_RETURN(GraphNode result, create_window_node(node, graph, kKind, input.node, {}));
  return add_image_node(graph, std::move(result), input);
}

// Pools over the given dimensions, which hold rows or columns, or for a mean also the channels.
Result<Value> reduce_dimensions(const OnnxNode& node, Graph& graph, NodeKind kind, const TensorValue& input,
                                Dimensions axes, bool keeps_dimensions) {
  TWINFER_ASSIGN_OR_RETURN(std::vector<Axes> groups, group_axes(input));
  GraphNode pool{node.name, kind, {input.node}, graph.nodes[input.node].shape};
  std::ranges::sort(axes, std::greater());
  for (const int64_t axis : axes) {
    const Axes reduced = std::exchange(groups[axis], {});
    const bool has_channels = contains_axis(reduced, AxisKind::kChannel);
    if (contains_axis(reduced, AxisKind::kBatch) || (has_channels && kind == NodeKind::kMaxPool)) {
      return make_model_error("axis {} holds the batch, or the channels of a maximum, which cannot be reduced", axis);
    }
    if (has_channels) {
      const uint32_t channel_count = std::exchange(pool.shape.channel_count, 1);
      pool.inputs = {graph.add_channel_map(node.name + "/channels", input.node,
                                           Matrix::Constant(channel_count, 1, 1 / static_cast<float>(channel_count)))};
    }
    if (contains_axis(reduced, AxisKind::kRow)) {
      pool.window.rows.size = std::exchange(pool.shape.height, 1);
    }
    if (contains_axis(reduced, AxisKind::kColumn)) {
      pool.window.columns.size = std::exchange(pool.shape.width, 1);
    }
    if (!keeps_dimensions) {
      groups.erase(groups.begin() + axis);
    }
  }
  return Value(create_view(pool.get_tap_count() == 1 ? pool.inputs[0] : graph.add_node(pool), groups));
}

template <NodeKind kKind>
Result<Value> import_global_pool(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(0));
  const int64_t rank = std::ssize(input.dimensions);
  if (rank < 3) {
    return make_model_error("input 0 has {} dimensions, expected at least 3", rank);
  }
  return reduce_dimensions(node, graph, kKind, input, create_sequence(2, rank - 2), true);
}

template <NodeKind kKind>
Result<Value> import_reduction(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(TensorValue input, node.get_tensor(0));
  TWINFER_ASSIGN_OR_RETURN(const Dimensions axes, node.get_reduced_axes());
  if (!input.stacked_nodes.empty()) {
    if (std::ranges::count(axes, static_cast<int64_t>(input.stack_axis)) == 0) {
      return make_model_error("the tensors that are stacked along axis {} must be reduced along it", input.stack_axis);
    }
    NodeIndex sum = input.node;
    for (const NodeIndex member : std::span(input.stacked_nodes).subspan(1)) {
      sum = graph.add_sum(node.name, sum, member);
    }
    input =
        input.replace_node(graph.add_affine_map(node.name, sum, 1 / static_cast<float>(input.stacked_nodes.size()), 0));
  }
  return reduce_dimensions(node, graph, kKind, input, axes, node.get_integer("keepdims", 1) != 0);
}

Result<Value> import_sum_reduction(const OnnxNode& node, Graph& graph) {
  TWINFER_ASSIGN_OR_RETURN(const Value value, import_reduction<NodeKind::kAveragePool>(node, graph));
  const auto& mean = std::get<TensorValue>(value);
  const int64_t term_count = *count_elements(*node.get_dimensions(0)) / *count_elements(mean.dimensions) *
                             std::max<int64_t>(std::ssize(node.get_tensor(0)->stacked_nodes), 1);
  return Value(mean.replace_node(graph.add_affine_map(node.name, mean.node, static_cast<float>(term_count), 0)));
}

// Pads with copies of the input's own rows and columns.
Result<Value> pad_with_input(const OnnxNode& node, Graph& graph, const TensorValue& input, const std::string& mode,
                             const Dimensions& axes, const Dimensions& pads) {
  if (mode != "reflect" && mode != "edge" && mode != "wrap") {
    return make_model_error("mode '{}' is unknown", mode);
  }
  std::map<size_t, AxisMap> maps;
  for (size_t index = 0; index < axes.size(); ++index) {
    const int64_t size = input.dimensions[axes[index]];
    const auto [min_pad, max_pad] = std::minmax(pads[index], pads[index + axes.size()]);
    const int64_t limit = mode == "edge" ? kMaxWindowValue : size - (mode == "reflect" ? 1 : 0);
    if (min_pad < 0 || max_pad > limit) {
      return make_model_error("pads is [{}], but mode '{}' can pad axis {} only by 0 to {}", fmt::join(pads, ", "),
                              mode, axes[index], limit);
    }
    if (max_pad > 0) {
      Dimensions indices = create_sequence(-pads[index], size + min_pad + max_pad);
      for (int64_t& source : indices) {
        source = mode == "edge"   ? std::clamp<int64_t>(source, 0, size - 1)
                 : mode == "wrap" ? (source + size) % size
                                  : size - 1 - std::abs(size - 1 - std::abs(source));
      }
      maps[axes[index]] = create_selection_map(indices, static_cast<double>(-pads[index]), 1);
    }
  }
  TWINFER_ASSIGN_OR_RETURN(TensorValue result, resample_axes(node, graph, input, maps));
  return Value(std::move(result));
}

Result<Value> import_pad(const OnnxNode& node, Graph& graph) {
  if (node.is_constant(0)) {
    return evaluate_on_constant_image(node, import_pad);
  }
  TWINFER_ASSIGN_OR_RETURN(const TensorValue input, node.get_tensor(0));
  TWINFER_ASSIGN_OR_RETURN(const Dimensions pads, node.get_list(1, "pads"));
  TWINFER_ASSIGN_OR_RETURN(const auto value, node.get_scalar(2, node.get_float("value", 0)));
  TWINFER_RETURN_IF_ERROR(check_offset("constant_value", value));
  TWINFER_ASSIGN_OR_RETURN(Dimensions axes, node.get_list(3));
  TWINFER_ASSIGN_OR_RETURN(std::vector<Axes> groups, group_axes(input));
  if (!node.has_input(3)) {
    axes.resize(groups.size());
    std::iota(axes.begin(), axes.end(), 0);
  }
  TWINFER_ASSIGN_OR_RETURN(axes, normalize_axes(axes, groups.size()));
  if (pads.size() != 2 * axes.size()) {
    return make_model_error("pads has {} values, expected two for each of {} axes", pads.size(), axes.size());
  }
  if (const std::string mode = node.get_string("mode", "constant"); mode != "constant") {
    return pad_with_input(node, graph, input, mode, axes, pads);
  }
  // A side of length 1 has no axis in the view, so a channels-first image identifies it by its position.
  if (node.get_image(0, graph).is_ok()) {
    groups[2] = {{AxisKind::kRow, input.dimensions[2]}};
    groups[3] = {{AxisKind::kColumn, input.dimensions[3]}};
  }
  GraphNode result{node.name, NodeKind::kAveragePool, {input.node}, graph.nodes[input.node].shape};
  for (size_t index = 0; index < axes.size(); ++index) {
    const int64_t begin = pads[index];
    const int64_t end = pads[index + axes.size()];
    if (begin == 0 && end == 0) {
      continue;
    }
    Axes& group = groups[axes[index]];
    const bool is_row = contains_axis(group, AxisKind::kRow);
    if (group.size() != 1 || !(is_row || contains_axis(group, AxisKind::kColumn)) || std::min(begin, end) < 0 ||
        std::max(begin, end) > kMaxWindowValue) {
      return make_model_error("pads is [{}], but only rows and columns can be padded, by 0 to {}",
                              fmt::join(pads, ", "), kMaxWindowValue);
    }
    group[0].size += begin + end;
    (is_row ? result.window.rows : result.window.columns).pad_begin = begin;
    (is_row ? result.shape.height : result.shape.width) = group[0].size;
  }
  const auto add_offset = [&](NodeIndex tensor, double offset) {
    return offset == 0 ? tensor : graph.add_affine_map(node.name + "/offset", tensor, 1, static_cast<float>(offset));
  };
  result.inputs = {add_offset(input.node, -value)};
  return Value(create_view(add_offset(graph.add_node(std::move(result)), value), groups));
}

}  // namespace

std::optional<NodeIndex> add_unpadded_mean(Graph& graph, NodeIndex input, const Matrix& divisors) {
  constexpr float kMaxFractionError = 1e-5F;
  if (divisors.rows() == 1 || graph.nodes[input].kind != NodeKind::kAveragePool ||
      graph.reads_padding(graph.nodes[input])) {
    return std::nullopt;
  }
  GraphNode pool = graph.nodes[input];
  const GraphNode& padding = graph.nodes[pool.inputs[0]];
  if (padding.kind != NodeKind::kAveragePool || padding.get_tap_count() != 1 || !padding.row_divisors.empty()) {
    return std::nullopt;
  }
  const auto count_inner_taps = [](const ring::WindowAxis& axis, uint32_t input_size, uint32_t output_size) {
    std::vector<uint32_t> counts(output_size);
    for (int64_t index = 0; index < output_size; ++index) {
      counts[index] = count_taps(axis, index * axis.stride, axis.pad_begin, axis.pad_begin + input_size);
    }
    return counts;
  };
  pool.inputs = padding.inputs;
  pool.window.rows.pad_begin = padding.window.rows.pad_begin;
  pool.window.columns.pad_begin = padding.window.columns.pad_begin;
  pool.row_divisors = count_inner_taps(pool.window.rows, graph.get_input_shape(pool).height, pool.shape.height);
  pool.column_divisors = count_inner_taps(pool.window.columns, graph.get_input_shape(pool).width, pool.shape.width);
  for (Eigen::Index position = 0; position < divisors.rows(); ++position) {
    const uint32_t tap_count =
        pool.row_divisors[position / pool.shape.width] * pool.column_divisors[position % pool.shape.width];
    const float fraction = static_cast<float>(tap_count) / static_cast<float>(pool.get_tap_count());
    if (!((divisors.row(position).array() - fraction).abs() < kMaxFractionError * fraction).all()) {
      return std::nullopt;
    }
  }
  return get_common_divisor(pool) <= kMaxCommonDivisor ? std::optional(graph.add_node(std::move(pool))) : std::nullopt;
}

OperatorImporters list_window_importers() {
  return {
      {"AveragePool", import_pool<NodeKind::kAveragePool>},
      {"Conv", import_convolution},
      {"ConvTranspose", import_transposed_convolution},
      {"Gemm", import_matrix_product},
      {"GlobalAveragePool", import_global_pool<NodeKind::kAveragePool>},
      {"GlobalMaxPool", import_global_pool<NodeKind::kMaxPool>},
      {"MatMul", import_matrix_product},
      {"MaxPool", import_pool<NodeKind::kMaxPool>},
      {"Pad", import_pad},
      {"ReduceMax", import_reduction<NodeKind::kMaxPool>},
      {"ReduceMean", import_reduction<NodeKind::kAveragePool>},
      {"ReduceSum", import_sum_reduction},
  };
}

}  // namespace twinfer::compiler
