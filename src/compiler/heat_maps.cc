#include "compiler/heat_maps.h"

#include <algorithm>

#include "compiler/output_kinds.h"
#include "compiler/score_analysis.h"
#include "model/masks.h"
#include "model/result_policy.h"

namespace twinfer::compiler {
namespace {

// One row per position and one column per channel.
using MapValues = Eigen::Array<double, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>;

// A nearly constant map would demand any precision. It gets that of a map with this fraction of its output's RMS value.
constexpr double kMinDeviationFraction = 0.1;
// So would a nearly empty map behind a ReLU or a Sigmoid. Its RMS value counts as this fraction of the typical one,
// which is the map's floor.
constexpr double kMinMagnitudeFraction = 0.1;
// Low enough that a Sigmoid is proportional to the exponential of its logit.
constexpr double kEmptyMapPeak = 1e-3;
// Each of a mask's thousands of uncertain cells can miss the tolerance, which takes 6 deviations instead of a
// score's 4.4.
constexpr double kMaskErrorWeight = 1.4;
// After its activation, a mask's cells can be means of certain and uncertain values. Their errors are then about half
// of those of a cell whose values are all uncertain.
constexpr double kInterpolatedMaskSlope = 2;
// Its square is a normal double.
constexpr double kMinMaskProbability = 1e-100;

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
    if ((node.is_linear() || node.is_pool() || node.kind == NodeKind::kConcatenation) &&
        node.window == ring::Window{} && std::ranges::all_of(inputs, has_size)) {
      GraphNode map = node;
      map.name += "/map";
      map.inputs = std::move(inputs);
      map.shape = {size.height, size.width, node.shape.channel_count};
      maps[index] = graph.add_node(std::move(map));
    }
  }
  return maps;
}

// Negates the channels of `map` whose score falls with its logit, so that a larger cell always raises the score.
NodeIndex orient_map(Graph& graph, const GraphOutput& output, NodeIndex map) {
  const std::vector<model::ScoreFunction>& functions = output.score_functions;
  Matrix signs = Matrix::Ones(1, graph.nodes[map].shape.channel_count);
  for (Eigen::Index channel = 0; !functions.empty() && channel < signs.cols(); ++channel) {
    signs(0, channel) = is_decreasing(functions[channel % functions.size()]) ? -1 : 1;
  }
  return signs.isOnes(0) ? map
                         : graph.add_affine_map(output.name + "/orient", map, signs, Matrix::Zero(1, signs.cols()));
}

void add_class_activation_maps(Graph& graph) {
  const std::vector<std::optional<NodeIndex>> maps = add_unpooled_nodes(graph);
  size_t label_index = 0;
  for (const GraphOutput& output : std::vector(graph.outputs)) {
    if (const std::optional<NodeIndex> map = maps[output.node]) {
      graph.outputs.push_back({.name = output.name + model::kClassActivationSuffix,
                               .node = orient_map(graph, output, *map),
                               .first_label_index = label_index});
    }
    label_index += graph.nodes[output.node].shape.channel_count;
  }
}

// Makes each flattened image, such as one value per lung zone, an output of scores.
void convert_flattened_outputs(Graph& graph) {
  for (GraphOutput& output : graph.outputs) {
    const auto count = static_cast<uint32_t>(output.flattened_indices.size());
    if (count == 0 || output.activation == model::OutputActivation::kSoftmax) {
      continue;
    }
    const ring::Shape shape = graph.nodes[output.node].shape;
    output.node = graph.add_node({.name = output.name + "/flatten",
                                  .kind = NodeKind::kConvolution,
                                  .inputs = {output.node},
                                  .shape = {1, 1, count},
                                  .window = {{.size = shape.height}, {.size = shape.width}},
                                  .weights = Matrix::Identity(count, count)(Eigen::all, output.flattened_indices),
                                  .bias = Matrix::Zero(1, count)});
  }
}

MapValues center_channels(const GraphNode& node, std::span<const double> values) {
  const auto channels = MapValues::Map(values.data(), node.get_position_count(), node.shape.channel_count);
  const MapValues differences = channels.rowwise() - channels.row(0);  // Exactly 0 in a constant channel.
  return differences.rowwise() - differences.colwise().mean();
}

// For each channel, the standard deviation to which kHeatMapTolerance applies.
ChannelVector compute_map_deviations(const GraphNode& node, const GraphOutput& map, std::span<const double> values) {
  if (map.is_mask) {
    return ChannelVector::Ones(node.shape.channel_count);
  }
  const MapValues centered = center_channels(node, values);
  const double magnitude =
      std::max(std::sqrt(Eigen::ArrayXd::Map(values.data(), centered.size()).square().mean()), get_map_floor(map));
  return centered.square().colwise().mean().sqrt().max(magnitude > 0 ? kMinDeviationFraction * magnitude : 1);
}

// Lowers each channel's logits by a constant, so that its largest probability is about kEmptyMapPeak.
MapValues lower_sigmoid_map(const MapValues& cells) {
  const MapValues odds =
      cells.max(std::numeric_limits<float>::min()) / (1 - cells).max(std::numeric_limits<double>::epsilon());
  return kEmptyMapPeak * (odds.rowwise() / odds.colwise().maxCoeff());
}

// The derivatives of each cell of `channel` by the logits at its position. `cells` has the activation applied.
MapValues compute_cell_gradients(const GraphOutput& map, const MapValues& cells, Eigen::Index channel) {
  MapValues gradients = MapValues::Zero(cells.rows(), cells.cols());
  const Eigen::ArrayXd values = cells.col(channel);
  if (map.activation == model::OutputActivation::kSoftmax) {
    gradients = -(cells.colwise() * values);
  }
  // If the servers apply a mask's activation, the same weights select the cells at the decision boundary.
  const bool has_slopes = map.has_client_activation() || map.is_mask;
  gradients.col(channel) = has_slopes ? Eigen::ArrayXd(values * (1 - values)) : Eigen::ArrayXd::Ones(values.size());
  return gradients;
}

}  // namespace

double get_map_floor(const GraphOutput& map) {
  return map.is_precise_when_empty ? 0 : kMinMagnitudeFraction * map.typical_magnitude;
}

Status prepare_heat_maps(Graph& graph, bool is_enabled, double score_tolerance,
                         std::span<const model::OutputActivation> declared_activations) {
  // Beside other scores, --heat-maps asks for a flattened image as a map.
  if (!is_enabled ||
      std::ranges::all_of(graph.outputs, [&](const GraphOutput& output) { return graph.is_map(output); })) {
    convert_flattened_outputs(graph);
  }
  std::stable_partition(graph.outputs.begin(), graph.outputs.end(),
                        [&](const GraphOutput& output) { return !graph.is_map(output); });
  const size_t score_output_count = graph.get_score_outputs().size();
  TWINFER_RETURN_IF_ERROR(select_masks(graph, declared_activations));
  if (score_output_count < graph.outputs.size() && score_output_count > 0 && !is_enabled) {
    const GraphOutput& map = graph.outputs[score_output_count];
    const ring::Shape& shape = graph.nodes[map.node].shape;
    return make_error(
        ErrorCode::kInvalidArgument,
        "output '{}' is a {}x{} image; give --heat-maps to send it to hospitals as a {}, or remove it from the graph",
        map.name, shape.height, shape.width, map.is_mask ? "mask" : "heat map");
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
    map.relative_error_weight = map.is_mask ? kMaskErrorWeight : score_tolerance / kHeatMapTolerance;
  }
  return {};
}

std::vector<std::string> select_map_labels(const Graph& graph, const GraphOutput& map,
                                           std::span<const std::string> labels) {
  const size_t channel_count = graph.nodes[map.node].shape.channel_count;
  const bool is_only_map = graph.outputs.size() == graph.get_score_outputs().size() + 1;
  if (map.first_label_index || (is_only_map && !map.is_mask && channel_count == labels.size())) {
    const auto selected = labels.subspan(map.first_label_index.value_or(0), channel_count);
    return {selected.begin(), selected.end()};
  }
  std::vector<std::string> names(channel_count, map.name);
  for (size_t channel = 0; channel_count > 1 && channel < channel_count; ++channel) {
    names[channel] += fmt::format("_{}", channel);
  }
  const auto has_background = [](const GraphOutput& output) {
    return output.is_mask && output.has_exclusive_classes && !output.has_moved_first_class;
  };
  if (has_background(map) && std::ranges::find_if(graph.outputs, has_background)->name == map.name) {
    names[0] = model::kBackgroundLabel;
  }
  return names;
}

std::vector<std::pair<size_t, size_t>> list_map_offsets(const Graph& graph) {
  std::vector<std::pair<size_t, size_t>> offsets;
  for (size_t index = 0, offset = 0; index < graph.outputs.size(); ++index) {
    if (graph.is_map(graph.outputs[index])) {
      offsets.emplace_back(index, offset);
    }
    offset += graph.nodes[graph.outputs[index].node].shape.get_element_count();
  }
  return offsets;
}

Eigen::VectorXd draw_map_direction(const Graph& graph, const GraphOutput& map, Eigen::Index channel,
                                   std::span<const double> values, std::mt19937& generator) {
  const GraphNode& node = graph.nodes[map.node];
  MapValues cells = MapValues::Map(values.data(), node.get_position_count(), node.shape.channel_count);
  // A nearly empty map needs the most precise logits, and calibration may have none.
  if (map.is_precise_when_empty && generator() % 2 == 0) {
    cells = lower_sigmoid_map(cells);
  }
  if (map.is_mask) {
    cells = cells.max(kMinMaskProbability).min(1 - std::numeric_limits<double>::epsilon());
  }
  MapValues direction = compute_cell_gradients(map, cells, channel);
  // A mask counts as if its least certain cells were at the decision boundary, since calibration may lack its finding.
  const double max_slope = !map.is_mask                  ? direction.col(channel).maxCoeff()
                           : map.is_activated_by_servers ? kInterpolatedMaskSlope
                                                         : kMaxProbabilitySlope;
  // The cells that a ReLU or a clip holds at one value have no error, and together count as one cell.
  for (const double limit : {cells.col(channel).minCoeff(), cells.col(channel).maxCoeff()}) {
    const auto is_at_limit = (cells.col(channel) == limit).eval();
    direction.colwise() *= is_at_limit.select(1 / std::sqrt(is_at_limit.count()), Eigen::ArrayXd::Ones(cells.rows()));
  }
  const double norm = direction.col(channel).matrix().norm();
  const double deviation = compute_map_deviations(node, map, {cells.data(), cells.data() + cells.size()})[channel];
  const double weight = norm > 0 ? map.relative_error_weight / deviation * max_slope / norm : 0;
  for (auto cell : direction.rowwise()) {
    cell *= generator() % 2 == 0 ? weight : -weight;
  }
  return Eigen::VectorXd::Map(direction.data(), direction.size());
}

double compute_map_miss_rate(const Graph& graph, const GraphOutput& map, std::span<const double> values,
                             std::span<const double> expected_values) {
  const GraphNode& node = graph.nodes[map.node];
  const auto view_cells = [&](std::span<const double> elements) {
    return MapValues::Map(elements.data(), node.get_position_count(), node.shape.channel_count);
  };
  const ChannelVector deviations = compute_map_deviations(node, map, expected_values);
  const MapValues errors = (view_cells(values) - view_cells(expected_values)).abs().rowwise() / deviations;
  return (errors > kHeatMapTolerance).cast<double>().mean();
}

double compute_min_correlation(const Graph& graph, std::span<const model::HeatMap> maps,
                               std::span<const double> expected_values) {
  double min_correlation = 1;
  auto map = maps.begin();
  for (const GraphOutput& output : std::span(graph.outputs).subspan(graph.get_score_outputs().size())) {
    const MapValues channels = center_channels(graph.nodes[output.node], expected_values);
    expected_values = expected_values.subspan(channels.size());
    if (output.is_mask) {
      break;
    }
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
