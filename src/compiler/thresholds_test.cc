#include "compiler/thresholds.h"

#include <gtest/gtest.h>

#include "compiler/float_evaluator.h"
#include "model/evaluator.h"

namespace twinfer::compiler {
namespace {

constexpr uint32_t kThresholdChannelCount = 8;

// Both signs with a threshold on each side of 0 and beyond every value, and two constant channels.
Graph create_normalized_graph(uint32_t padding) {
  Graph graph;
  graph.add_node({.shape = {4, 4, kThresholdChannelCount}});
  const NodeIndex input = graph.add_node({"short", NodeKind::kRescale, {0}, graph.nodes[0].shape});
  const Matrix factors{{2, 2, -3, -3, 1e-35F, -1e-9F, 0, 0}};
  const Matrix offsets{{4, -6, 9, -3, 1, 1, 5, -5}};
  const NodeIndex relu = graph.add_relu("relu", graph.add_affine_map("norm", input, factors, offsets));
  const ring::WindowAxis axis{.size = 1 + 2 * padding, .pad_begin = padding};
  graph.outputs.push_back(
      {.node = graph.add_node(
           {.kind = NodeKind::kConvolution,
            .inputs = {graph.add_concatenation("all", {input, relu})},
            .shape = {4, 4, 3},
            .window = {axis, axis},
            .weights = Matrix::Random(Eigen::Index{2} * kThresholdChannelCount * axis.size * axis.size, 3),
            .bias = Matrix::Random(1, 3)})});
  return graph;
}

// Each channel has the integers from -8 to 7.
Matrix create_integer_input() {
  return Matrix(Eigen::VectorXf::LinSpaced(16, -8, 7).replicate(1, kThresholdChannelCount));
}

TEST(ThresholdsTest, RewriteKeepsTheFunction) {
  const Graph graph = create_normalized_graph(0);
  const Graph rewritten = replace_with_thresholds(graph);
  EXPECT_EQ(std::ranges::count(rewritten.nodes, NodeKind::kThreshold, &GraphNode::kind), 1);
  EXPECT_EQ(std::ranges::count(rewritten.nodes, NodeKind::kConvolution, &GraphNode::kind), 1);
  const Matrix input = create_integer_input() * 0.9F;
  EXPECT_TRUE(evaluate_graph(rewritten, input).back().isApprox(evaluate_graph(graph, input).back(), 1e-5F));
}

TEST(ThresholdsTest, PaddingKeepsTheRelu) {
  const Graph rewritten = replace_with_thresholds(create_normalized_graph(1));
  EXPECT_EQ(std::ranges::count(rewritten.nodes, NodeKind::kThreshold, &GraphNode::kind), 0);
}

TEST(ThresholdsTest, IntegerThresholdsAreLoweredExactlyInTheInputsWidth) {
  const Graph graph = replace_with_thresholds(create_normalized_graph(0));
  const auto node = std::ranges::find(graph.nodes, NodeKind::kThreshold, &GraphNode::kind);
  const Matrix input = create_integer_input();
  const Matrix expected = evaluate_graph(graph, input)[node - graph.nodes.begin()];

  ProgramBuilder builder(32);
  builder.add_node(graph.nodes[0], model::Input{.minimum = -8, .maximum = 7, .is_reduced_exactly = true}, {});
  ASSERT_TRUE(builder.update_bounds().is_ok());
  model::Program& program = builder.get_program();
  const ChannelVector ones = ChannelVector::Ones(kThresholdChannelCount);
  const LoweredThreshold lowered = lower_threshold(builder, *node, 0, ones, ones / 2);
  EXPECT_TRUE(lowered.mean_errors.isZero(0));
  program.outputs = {{lowered.tensor}};
  ASSERT_TRUE(model::assign_bit_widths(program, builder.get_parameters()).is_ok());
  EXPECT_EQ(std::get<model::Threshold>(program.nodes[1].operation).value_bits, 4);
  const std::vector<int32_t> pixels(input.data(), input.data() + input.size());
  const std::vector<uint32_t> words(pixels.begin(), pixels.end());
  EXPECT_EQ(*model::Evaluator::create(program, builder.get_parameters())->evaluate_scan(words),
            std::vector<int64_t>(expected.data(), expected.data() + expected.size()));
}

TEST(ThresholdsTest, MeanErrorFollowsTheActiveFraction) {
  GraphNode node{.kind = NodeKind::kThreshold, .shape = {1, 1, 2}};
  node.limits = Matrix{{2.25F, -INFINITY}, {INFINITY, 2.25F}};
  ProgramBuilder builder(32);
  builder.add_node(node, model::Input{.minimum = -8, .maximum = 7, .is_reduced_exactly = true}, {});
  ASSERT_TRUE(builder.update_bounds().is_ok());
  // With the threshold 2, the values above it are too large by 0.25, and with the flip bit too small.
  const ChannelVector errors =
      lower_threshold(builder, node, 0, ChannelVector::Ones(2), ChannelVector::Constant(2, 0.2)).mean_errors;
  EXPECT_NEAR(errors[0], 0.25 * 0.2, 1e-9);
  EXPECT_NEAR(errors[1], -0.25 * 0.8, 1e-9);
}

}  // namespace
}  // namespace twinfer::compiler
