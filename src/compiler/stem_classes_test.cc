#include "compiler/stem_classes.h"

#include <gtest/gtest.h>

#include <random>

#include "compiler/float_evaluator.h"
#include "compiler/headroom.h"
#include "compiler/rewrites.h"

namespace twinfer::compiler {
namespace {

constexpr uint32_t kStemChannelCount = 8;

Matrix draw_matrix(Eigen::Index row_count, Eigen::Index column_count, unsigned seed) {
  std::mt19937 generator(seed);
  return Matrix::NullaryExpr(row_count, column_count,
                             [&] { return std::uniform_real_distribution<float>()(generator); });
}

// A ResNet's stem and first shortcut. The result depends on the stem's channels through `channel_factors`.
Graph create_pooled_graph(uint32_t side, const Matrix& channel_factors) {
  Graph graph;
  const auto add_convolution = [&](NodeIndex input, Matrix weights) {
    ring::Shape shape = graph.nodes[input].shape;
    shape.channel_count = weights.cols();
    Matrix bias = draw_matrix(1, weights.cols(), input).array() - 0.5;
    return graph.add_node({.kind = NodeKind::kConvolution,
                           .inputs = {input},
                           .shape = shape,
                           .weights = std::move(weights),
                           .bias = std::move(bias)});
  };
  graph.add_node({.shape = {side, side, 1}});
  const NodeIndex stem = graph.add_relu("stem", add_convolution(0, draw_matrix(1, kStemChannelCount, 1).array() + 1));
  const ring::WindowAxis axis{.size = 3, .stride = 2, .pad_begin = 1};
  const NodeIndex pool = graph.add_node({.kind = NodeKind::kMaxPool,
                                         .inputs = {stem},
                                         .shape = {side / 2, side / 2, kStemChannelCount},
                                         .window = {axis, axis}});
  const Matrix factors = channel_factors.row(0).asDiagonal();
  const NodeIndex branch = add_convolution(pool, factors * draw_matrix(kStemChannelCount, kStemChannelCount, 2) / 1e3);
  const NodeIndex block = graph.add_relu("block", graph.add_sum("sum", branch, pool));
  const NodeIndex mean = graph.add_node({.kind = NodeKind::kAveragePool,
                                         .inputs = {block},
                                         .shape = {1, 1, kStemChannelCount},
                                         .window = {{.size = side / 2}, {.size = side / 2}}});
  graph.outputs.push_back({.node = add_convolution(mean, channel_factors.transpose())});
  return rewrite_graph(std::move(graph));
}

Graph split_test_graph(const Graph& graph) {
  const std::vector<model::OutputDescription> outputs{{.activation = model::OutputActivation::kNone}};
  const auto create_input = [&](size_t index) { return draw_matrix(graph.nodes[0].get_position_count(), 1, index); };
  return split_stems(graph, outputs, {4, create_input});
}

TEST(StemClassesTest, SplitKeepsTheFunctionAndGroupsChannelsBySensitivity) {
  const Matrix factors{{1e3F, 1, 1e2F, 10, 1, 1e3F, 10, 1e2F}};
  const Graph graph = create_pooled_graph(128, factors);
  const Graph split = split_test_graph(graph);
  const Matrix input = draw_matrix(graph.nodes[0].get_position_count(), 1, 100);
  EXPECT_TRUE(evaluate_graph(split, input).back().isApprox(evaluate_graph(graph, input).back(), 1e-5F));

  const Matrix& weights = graph.nodes[1].weights;
  const std::vector<NodeIndex> stems = find_pooled_stems(split);
  const std::vector<std::array<int, 2>> expected_classes{{1, 4}, {3, 6}, {2, 7}, {0, 5}};
  ASSERT_EQ(stems.size(), expected_classes.size());
  for (size_t index = 0; index < stems.size(); ++index) {
    const Matrix& class_weights = split.nodes[split.nodes[stems[index]].inputs[0]].weights;
    EXPECT_TRUE(std::ranges::is_permutation(class_weights.row(0), Matrix(weights(0, expected_classes[index])).row(0)));
  }
}

TEST(StemClassesTest, SmallStemStaysWhole) {
  const Graph graph = create_pooled_graph(32, Matrix::Ones(1, kStemChannelCount));
  EXPECT_EQ(split_test_graph(graph).nodes.size(), graph.nodes.size());
}

TEST(StemClassesTest, EachChannelOfANarrowStemFillsItsRing) {
  Graph graph = create_pooled_graph(8, Matrix::Ones(1, kStemChannelCount));
  const NodeIndex stem = find_pooled_stems(graph).at(0);
  graph.nodes[stem].has_narrow_input = true;
  const auto create_input = [](size_t index) { return Matrix(draw_matrix(64, 1, index) / 4); };
  Ranges ranges = calibrate_ranges(graph, {4, create_input}, 1)->ranges;
  fill_stem_ranges(graph, ranges);
  const GraphNode& convolution = graph.nodes[1];
  const ChannelVector widths = (convolution.weights.array() + convolution.bias.array().max(0)).cast<double>();
  const ChannelVector used_fractions = widths / ranges[stem] / std::exp2(kMinGateHeadroomBits - 1);
  EXPECT_GT(used_fractions.minCoeff(), 0.95);
  EXPECT_LT(used_fractions.maxCoeff(), 1);
}

}  // namespace
}  // namespace twinfer::compiler
