#include "compiler/heat_maps.h"

#include <algorithm>

namespace twinfer::compiler {
namespace {

// One row per position and one column per channel.
using MapValues = Eigen::Array<double, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>;

// A nearly constant map would demand any precision. It gets that of a map with this fraction of its output's RMS value.
constexpr double kMinDeviationFraction = 0.1;

bool has_one_position(const GraphNode& node) { return node.get_position_count() == 1; }

// Whether the mean of the node's result is the mean of its input.
bool preserves_mean(const Graph& graph, const GraphNode& node) {
  const auto tiles_axis = [](const ring::WindowAxis& axis, uint32_t input_size, uint32_t output_size) {
    return axis.size * output_size == input_size && (output_size == 1 || axis.stride == axis.size);
  };
  return node.kind == NodeKind::kAveragePool && !graph.reads_padding(node) &&
         tiles_axis(node.window.rows, graph.get_input_shape(node).height, node.shape.height) &&
         tiles_axis(node.window.columns, graph.get_input_shape(node).width, node.shape.width);
}

// The tensor whose mean over all positions `pool` computes, in one step or in several.
std::optional<NodeIndex> add_pooled_tensor(Graph& graph, NodeIndex pool) {
  while (preserves_mean(graph, graph.nodes[pool])) {
    pool = graph.nodes[pool].inputs[0];
  }
  const GraphNode& source = graph.nodes[pool];
  if (has_one_position(source)) {
    return std::nullopt;
  }
  // A second consumer would put a Requantize between a convolution and its pool.
  return source.kind == NodeKind::kConvolution ? graph.add_node(source) : pool;
}

// For each node that is a linear function of global average pools, adds that function of each position. The rewrites
// remove those that no output uses.
std::vector<std::optional<NodeIndex>> add_unpooled_nodes(Graph& graph) {
  std::vector<std::optional<NodeIndex>> maps(graph.nodes.size());
  for (NodeIndex index = 1; index < maps.size(); ++index) {
    const GraphNode& node = graph.nodes[index];
    if (!has_one_position(node)) {
      continue;
    }
    std::vector<NodeIndex> inputs;
    for (const NodeIndex input : node.inputs) {
      if (const std::optional<NodeIndex> map = maps[input]) {
        inputs.push_back(*map);
      }
    }
    if (inputs.size() < node.inputs.size()) {
      maps[index] = add_pooled_tensor(graph, index);
      continue;
    }
    const ring::Shape size = graph.nodes[inputs[0]].shape;
    const auto has_size = [&](NodeIndex input) {
      return graph.nodes[input].shape.height == size.height && graph.nodes[input].shape.width == size.width;
    };
    if (node.kind != NodeKind::kRelu && node.window == ring::Window{} && std::ranges::all_of(inputs, has_size)) {
      GraphNode map = node;
      map.name += "/map";
      map.inputs = std::move(inputs);
      map.shape = {size.height, size.width, node.shape.channel_count};
      maps[index] = graph.add_node(std::move(map));
    }
  }
  return maps;
}

void add_class_activation_maps(Graph& graph) {
  const std::vector<std::optional<NodeIndex>> maps = add_unpooled_nodes(graph);
  size_t label_index = 0;
  for (const GraphOutput& output : std::vector(graph.outputs)) {
    if (const std::optional<NodeIndex> map = maps[output.node]) {
      graph.outputs.push_back({.name = output.name + "/map", .node = *map, .first_label_index = label_index});
    }
    label_index += graph.nodes[output.node].shape.channel_count;
  }
}

MapValues center_channels(const GraphNode& node, std::span<const double> values) {
  const auto channels = MapValues::Map(values.data(), node.get_position_count(), node.shape.channel_count);
  const MapValues differences = channels.rowwise() - channels.row(0);  // Exactly 0 in a constant channel.
  return differences.rowwise() - differences.colwise().mean();
}

}  // namespace

Status prepare_heat_maps(Graph& graph, bool is_enabled, double score_tolerance) {
  std::stable_partition(graph.outputs.begin(), graph.outputs.end(),
                        [&](const GraphOutput& output) { return !graph.is_map(output); });
  const size_t score_output_count = graph.get_score_outputs().size();
  if (score_output_count < graph.outputs.size() && (score_output_count == 0 || !is_enabled)) {
    const GraphOutput& map = graph.outputs[score_output_count];
    const ring::Shape& shape = graph.nodes[map.node].shape;
    return make_error(ErrorCode::kInvalidArgument, "output '{}' is a {}x{} image{}", map.name, shape.height,
                      shape.width,
                      score_output_count == 0
                          ? ", but at least one output must have one value per class"
                          : "; give --heat-maps to send it to hospitals as a heat map, or remove it from the graph");
  }
  if (is_enabled && score_output_count == graph.outputs.size()) {
    add_class_activation_maps(graph);
    if (score_output_count == graph.outputs.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--heat-maps needs a model that ends in global average pooling and a linear layer, or a graph "
                        "with a further output that is a map; output '{}' is neither",
                        graph.outputs[0].name);
    }
  }
  for (GraphOutput& map : std::span(graph.outputs).subspan(score_output_count)) {
    map.relative_error_weight = score_tolerance / kHeatMapTolerance;
  }
  return {};
}

std::vector<std::string> select_map_labels(const Graph& graph, const GraphOutput& map,
                                           std::span<const std::string> labels) {
  const size_t channel_count = graph.nodes[map.node].shape.channel_count;
  const bool is_only_map = graph.outputs.size() == graph.get_score_outputs().size() + 1;
  if (map.first_label_index || (is_only_map && channel_count == labels.size())) {
    const auto selected = labels.subspan(map.first_label_index.value_or(0), channel_count);
    return {selected.begin(), selected.end()};
  }
  std::vector<std::string> names(channel_count, map.name);
  for (size_t channel = 0; channel_count > 1 && channel < channel_count; ++channel) {
    names[channel] += fmt::format("_{}", channel);
  }
  return names;
}

imaging::ImageRegion find_map_region(const Graph& graph, const GraphOutput& map) {
  const auto find_range = [&](ring::WindowAxis ring::Window::*member, uint32_t ring::Shape::*side) {
    // The centre of the first cell and the distance between cells, in the positions of the current node.
    double center = 0;
    double step = 1;
    for (NodeIndex index = map.node; index != 0; index = graph.nodes[index].inputs[0]) {
      const ring::WindowAxis& axis = graph.nodes[index].window.*member;
      center = center * axis.stride + axis.dilation * (axis.size - 1) / 2.0 - axis.pad_begin;
      step *= axis.stride;
    }
    const uint32_t cell_count = graph.nodes[map.node].shape.*side;
    const double pixel_count = graph.nodes[0].shape.*side;
    return cell_count == 1
               ? imaging::AxisRange()
               : imaging::AxisRange{(center + 0.5 - step / 2) / pixel_count, cell_count * step / pixel_count};
  };
  return {find_range(&ring::Window::rows, &ring::Shape::height),
          find_range(&ring::Window::columns, &ring::Shape::width)};
}

Eigen::VectorXd draw_map_direction(const Graph& graph, const GraphOutput& map, std::span<const double> values,
                                   std::mt19937& generator) {
  const GraphNode& node = graph.nodes[map.node];
  const MapValues centered = center_channels(node, values);
  const auto channel = static_cast<Eigen::Index>(generator() % node.shape.channel_count);
  const double magnitude = std::sqrt(Eigen::ArrayXd::Map(values.data(), centered.size()).square().mean());
  const double deviation =
      std::max(std::sqrt(centered.col(channel).square().mean()), kMinDeviationFraction * magnitude);
  const double weight = map.relative_error_weight / (deviation > 0 ? deviation : 1) / std::sqrt(centered.rows());
  MapValues direction = MapValues::Zero(centered.rows(), centered.cols());
  for (double& element : direction.col(channel)) {
    element = generator() % 2 == 0 ? weight : -weight;
  }
  return Eigen::VectorXd::Map(direction.data(), direction.size());
}

double compute_min_correlation(const Graph& graph, std::span<const model::HeatMap> maps,
                               std::span<const double> expected_values) {
  double min_correlation = 1;
  auto map = maps.begin();
  for (const GraphOutput& output : std::span(graph.outputs).subspan(graph.get_score_outputs().size())) {
    const MapValues channels = center_channels(graph.nodes[output.node], expected_values);
    expected_values = expected_values.subspan(channels.size());
    for (const auto& expected : channels.colwise()) {
      Eigen::ArrayXd actual = Eigen::ArrayXd::Map((map++)->values.data(), expected.size());
      actual -= actual.mean();
      if (!expected.isZero(0)) {
        const double norm = std::sqrt(actual.square().sum() * expected.square().sum());
        min_correlation = std::min(min_correlation, norm > 0 ? (actual * expected).sum() / norm : 0);
      }
    }
  }
  return min_correlation;
}

}  // namespace twinfer::compiler
