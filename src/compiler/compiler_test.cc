#include <gmock/gmock.h>

#include "compiler/float_evaluator.h"
#include "compiler/onnx_constant.h"
#include "compiler/quantizer.h"
#include "compiler/rewrites.h"
#include "model/bounds.h"

namespace twinfer::compiler {
namespace {

constexpr ring::Shape kShape{6, 6, 4};
constexpr ring::Window kPaddedWindow{{3, 1, 1, 1}, {3, 1, 1, 1}};

NodeIndex add_convolution(Graph& graph, NodeIndex input, uint32_t group_count) {
  return graph.add_node({"convolution",
                         NodeKind::kConvolution,
                         {input},
                         kShape,
                         kPaddedWindow,
                         group_count,
                         Matrix::Random(36 / group_count, 4) / 3,
                         Eigen::RowVectorXf::Random(4)});
}

// Has a foldable affine map, a shortcut, a signed tensor, an unused node and an output that is a pool.
Graph build_graph() {
  Graph graph;
  graph.add_node({.name = "image", .shape = kShape});
  const NodeIndex normalized = graph.add_affine_map("normalization", add_convolution(graph, 0, 1),
                                                    Matrix::Random(1, 4).array() + 2, Matrix::Random(1, 4));
  const NodeIndex relu = graph.add_node({"relu", NodeKind::kRelu, {normalized}, kShape});
  add_convolution(graph, relu, 1);
  const NodeIndex pool = graph.add_node({"max_pool", NodeKind::kMaxPool, {relu}, kShape, kPaddedWindow});
  const NodeIndex sum = graph.add_node({"sum", NodeKind::kAdd, {add_convolution(graph, pool, 2), pool}, kShape});
  graph.outputs = {{"logits", graph.add_node({"mean", NodeKind::kAveragePool, {sum}, {1, 1, 4}, {{6}, {6}}})}};
  return graph;
}

std::vector<double> compute_logits(const Graph& graph, const Matrix& input) {
  return collect_logits(graph, evaluate_graph(graph, input));
}

TEST(RewritesTest, KeepTheFunctionAndFormLinearTrees) {
  const Graph graph = build_graph();
  const Graph rewritten = rewrite_graph(graph);
  std::vector<std::string> names(rewritten.nodes.size());
  std::ranges::transform(rewritten.nodes, names.begin(), &GraphNode::name);
  EXPECT_THAT(names, ::testing::ElementsAre("image", "convolution", "relu", "max_pool", "convolution", "sum",
                                            "sum/rescale", "mean", "mean/convert"));
  const Matrix input = Matrix::Random(36, 4);
  EXPECT_THAT(compute_logits(rewritten, input),
              ::testing::Pointwise(::testing::DoubleNear(1e-4), compute_logits(graph, input)));
}

TEST(FloatEvaluatorTest, GradientsMatchFiniteDifferences) {
  constexpr float kStep = 1e-3;
  const Graph graph = build_graph();
  const Matrix input = Matrix::Random(36, 4);
  const std::vector<Matrix> tensors = evaluate_graph(graph, input);
  std::vector<Matrix> gradients = tensors;
  for (Matrix& gradient : gradients) {
    gradient.setZero();
  }
  gradients.back()(0, 0) = 1;
  propagate_gradients(graph, tensors, gradients, 0);

  const Matrix direction = Matrix::Random(36, 4);
  const double logit = compute_logits(graph, input)[0];
  EXPECT_NEAR((compute_logits(graph, input + kStep * direction)[0] - logit) / kStep,
              gradients[0].cwiseProduct(direction).sum(), 0.02);

  for (const NodeIndex index : {1, 6}) {
    const GraphNode& node = graph.nodes[index];
    ChannelVector expected = ChannelVector::Zero(4);
    for (Eigen::Index weight = 0; weight < node.weights.size(); ++weight) {
      Graph changed = graph;
      changed.nodes[index].weights.data()[weight] += kStep;
      expected[get_input_channel(node, weight / 4, weight % 4)] +=
          std::pow((compute_logits(changed, input)[0] - logit) / kStep, 2);
    }
    const ChannelVector actual = sum_squared_weight_gradients(node, kShape, tensors[node.inputs[0]], gradients[index]);
    EXPECT_TRUE(actual.isApprox(expected, 0.05)) << actual << "\n" << expected;
  }
}

class QuantizationTest : public ::testing::Test {
 protected:
  BitAllocation allocate(double max_logit_variance) const {
    return allocate_bits(graph_, statistics_, std::vector(graph_.nodes.size(), kMaxAccumulatorBits),
                         max_logit_variance);
  }

  Graph graph_ = rewrite_graph(build_graph());
  std::vector<Matrix> inputs_ = {Matrix::Random(36, 4), Matrix::Random(36, 4)};
  Statistics statistics_ = *calibrate_graph(graph_, inputs_, 1.0 / 255);
};

TEST_F(QuantizationTest, SmallerVarianceTakesMoreBits) {
  const BitAllocation coarse = allocate(1e-3);
  const BitAllocation fine = allocate(1e-6);
  EXPECT_LE(coarse.logit_variance, 1e-3);
  EXPECT_LE(fine.logit_variance, 1e-6);
  EXPECT_GT(fine.precisions[2].activation_bits, coarse.precisions[2].activation_bits);
}

TEST_F(QuantizationTest, ExcessBitsAgreeWithTheOverflowProof) {
  std::vector<Precision> precisions = allocate(1e-3).precisions;
  for (const int accumulator_bits : {18, kMaxAccumulatorBits}) {
    precisions[2].accumulator_bits = accumulator_bits;
    QuantizedGraph quantized = *quantize_graph(graph_, statistics_, precisions, {-4096, 4096});
    const bool is_expected_to_fit = accumulator_bits == 18;
    EXPECT_EQ(quantized.excess_bits[2] == 0, is_expected_to_fit);
    EXPECT_EQ(model::assign_bit_widths(quantized.program, quantized.parameters).is_ok(), is_expected_to_fit);
  }
}

TEST(DecodeTensorTest, RefusesInconsistentTensors) {
  onnx::TensorProto tensor;
  tensor.set_data_type(onnx::TensorProto::FLOAT);
  tensor.add_dims(2);
  tensor.add_float_data(1);
  EXPECT_THAT(decode_tensor(tensor, {}).get_error().message, ::testing::HasSubstr("has 1 elements"));
  tensor.add_float_data(NAN);
  EXPECT_THAT(decode_tensor(tensor, {}).get_error().message, ::testing::HasSubstr("NaN"));
  tensor.add_dims(int64_t{1} << 40);
  EXPECT_THAT(decode_tensor(tensor, {}).get_error().message, ::testing::HasSubstr("more than"));
}

}  // namespace
}  // namespace twinfer::compiler
