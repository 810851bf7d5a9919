#include "compiler/input_folding.h"

#include "compiler/folding.h"
#include "compiler/graph_rebuild.h"

namespace twinfer::compiler {
namespace {

// Whether every channel's ONNX value is the same multiple of the pixel.
bool is_pure_scale(const model::InputDescription& input) {
  const auto is_uniform = [](const std::vector<double>& values, double expected) {
    return std::ranges::all_of(values, [&](double value) { return value == expected; });
  };
  return is_uniform(input.channel_black_values, 0) && is_uniform(input.channel_white_values, input.white_value);
}

// Precedes `graph` with the nodes that compute its input from pixels with `channel_count` channels.
Graph prepend_normalization(Graph graph, const model::InputDescription& input, uint32_t channel_count) {
  GraphNode pixels = graph.nodes[0];
  const uint32_t onnx_channel_count = std::exchange(pixels.shape.channel_count, channel_count);
  Graph result{.nodes = {pixels}, .outputs = std::move(graph.outputs), .input_layout = graph.input_layout};
  NodeIndex offset = result.add_concatenation(pixels.name, std::vector<NodeIndex>(onnx_channel_count / channel_count));
  if (!is_pure_scale(input)) {
    const auto blacks = ChannelVector::Map(input.channel_black_values.data(), onnx_channel_count);
    const auto whites = ChannelVector::Map(input.channel_white_values.data(), onnx_channel_count);
    offset = result.add_affine_map(pixels.name + "/normalize", offset, (whites - blacks).cast<float>().matrix(),
                                   blacks.cast<float>().matrix());
  }
  for (GraphNode& node : std::span(graph.nodes).subspan(1)) {
    for (NodeIndex& operand : node.inputs) {
      operand += offset;
    }
    result.add_node(std::move(node));
  }
  for (GraphOutput& output : result.outputs) {
    output.node += offset;
  }
  return result;
}

// A convolution of several copies of a gray input becomes one of the input itself.
NodeIndex merge_input_copies(Graph& graph, GraphNode node, const NodeOrigin& /*origin*/) {
  const GraphNode& source = graph.nodes[node.inputs[0]];
  if (node.kind == NodeKind::kConvolution && source.kind == NodeKind::kConcatenation &&
      graph.nodes[0].shape.channel_count == 1 && std::ranges::max(source.inputs) == 0) {
    const Eigen::Index group_size = source.shape.channel_count / node.group_count;
    Matrix weights(node.get_tap_count(), node.weights.cols());
    for (Eigen::Index tap = 0; tap < weights.rows(); ++tap) {
      weights.row(tap) = node.weights.middleRows(tap * group_size, group_size).colwise().sum();
    }
    node.weights = std::move(weights);
    node.group_count = 1;
    node.inputs = {0};
  }
  return graph.add_node(std::move(node));
}

}  // namespace

Graph fold_input(Graph graph, model::Manifest& manifest) {
  model::InputDescription& input = manifest.input;
  const uint32_t onnx_channel_count = graph.nodes[0].shape.channel_count;
  input.channel_black_values.resize(onnx_channel_count, input.black_value);
  input.channel_white_values.resize(onnx_channel_count, input.white_value);
  input.encoding = model::InputEncoding::kPixelLevels;
  graph = prepend_normalization(std::move(graph), input, manifest.preprocessing.channel_count);
  return rebuild_graph(fold_adjacent_nodes(std::move(graph)), merge_input_copies);
}

double get_white_level(const model::InputDescription& input) { return is_pure_scale(input) ? input.white_value : 1; }

Matrix create_graph_input(const model::Manifest& manifest, const imaging::PixelTensor& pixels) {
  const uint32_t channel_count = manifest.preprocessing.channel_count;
  model::InputDescription levels = manifest.input;
  levels.channel_black_values = {0};
  levels.channel_white_values = {get_white_level(manifest.input)};
  return Matrix::Map(model::map_pixels_to_onnx_values(levels, pixels).data(), pixels.size() / channel_count,
                     channel_count);
}

Matrix create_onnx_input(const model::Manifest& manifest, const imaging::PixelTensor& pixels) {
  const Eigen::Index channel_count = manifest.preprocessing.channel_count;
  const Matrix channels = Matrix::Map(pixels.data(), std::ssize(pixels) / channel_count, channel_count)
                              .replicate(1, std::ssize(manifest.input.channel_black_values) / channel_count);
  const std::vector<float> values =
      model::map_pixels_to_onnx_values(manifest.input, {channels.data(), static_cast<size_t>(channels.size())});
  return Matrix::Map(values.data(), channels.rows(), channels.cols());
}

}  // namespace twinfer::compiler
