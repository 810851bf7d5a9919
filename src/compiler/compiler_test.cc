#include <gmock/gmock.h>

#include <set>

#include "compiler/augmentation.h"
#include "compiler/float_evaluator.h"
#include "compiler/headroom.h"
#include "compiler/input_folding.h"
#include "compiler/matrix_product.h"
#include "compiler/model_description.h"
#include "compiler/onnx_constant.h"
#include "compiler/operations/convolution.h"
#include "compiler/quantizer.h"
#include "compiler/rewrites.h"
#include "compiler/tuning.h"
#include "model/bounds.h"
#include "ring/instruction_set.h"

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
  EXPECT_THAT(names, ::testing::ElementsAre("image", "convolution", "relu", "max_pool", "convolution",
                                            "max_pool/convert", "sum", "sum/rescale", "mean", "mean/convert"));
  const Matrix input = Matrix::Random(36, 4);
  EXPECT_THAT(compute_logits(rewritten, input),
              ::testing::Pointwise(::testing::DoubleNear(1e-4), compute_logits(graph, input)));
}

TEST(SensitivityTest, KeepsOneColumnForAGroupedTensor) {
  Graph imported;
  imported.add_node({.name = "image", .shape = kShape});
  const NodeIndex normalized = imported.add_group_normalization("norm", add_convolution(imported, 0, 1), 1, 1e-3);
  imported.outputs = {
      {"mean", imported.add_node({"mean", NodeKind::kAveragePool, {normalized}, {1, 1, 4}, {{6}, {6}}})}};
  const Graph graph = rewrite_graph(imported);
  Matrix input = Matrix::Random(36, 4).cwiseAbs();
  const CalibrationInputs inputs{2, [&](size_t /*index*/) { return input; }};
  const Ranges ranges = calibrate_ranges(graph, inputs, 1)->ranges;
  const auto sensitivity = measure_sensitivity(graph, std::vector<model::OutputDescription>(1), ranges, inputs, 0);
  ASSERT_TRUE(sensitivity.is_ok());
  for (const DoubleMatrix& squared_gradients : sensitivity->squared_gradients) {
    EXPECT_LE(squared_gradients.cols(), kShape.channel_count);
  }
}

TEST(TuningTest, RefusesARewriteThatChangesTheFunction) {
  Graph imported;
  imported.add_node({.name = "image", .shape = {6, 6, 1}});
  imported.outputs = {{"mean", imported.add_node({"mean", NodeKind::kAveragePool, {0}, {1, 1, 1}, {{6}, {6}}})}};
  const std::vector images(4, imaging::PixelTensor(36, 0.4F));
  for (const float offset : {0.0F, 0.1F}) {
    model::Manifest manifest =
        *describe_model(imported, {.name = "test", .output_activations = {model::OutputActivation::kNone}});
    Graph graph = rewrite_graph(fold_input(imported, manifest));
    graph.nodes[graph.outputs[0].node].bias.array() += offset;
    EXPECT_EQ(tune_model(imported, std::move(graph), std::move(manifest), images, images, {}).is_ok(), offset == 0);
  }
}

TEST(FloatEvaluatorTest, GradientsMatchFiniteDifferences) {
  constexpr float kStep = 1e-3;
  const Graph graph = build_graph();
  const Matrix input = Matrix::Random(36, 4);
  const std::vector<Matrix> tensors = evaluate_graph(graph, input);
  std::vector<Matrix> gradients(tensors.size());
  propagate_gradients(graph, tensors, Eigen::Vector4d::UnitX(), {},
                      [&](NodeIndex index, const Matrix& gradient) { gradients[index] = gradient; });

  const Matrix direction = Matrix::Random(36, 4);
  const double logit = compute_logits(graph, input)[0];
  EXPECT_NEAR((compute_logits(graph, input + kStep * direction)[0] - logit) / kStep,
              gradients[0].cwiseProduct(direction).sum(), 0.02);

  for (const NodeIndex index : {1, 6}) {
    const GraphNode& node = graph.nodes[index];
    Matrix expected = node.weights;
    for (Eigen::Index weight = 0; weight < node.weights.size(); ++weight) {
      Graph changed = graph;
      changed.nodes[index].weights.data()[weight] += kStep;
      expected.data()[weight] = static_cast<float>((compute_logits(changed, input)[0] - logit) / kStep);
    }
    const Matrix actual = compute_weight_gradients(node, kShape, tensors[node.inputs[0]], gradients[index]).transpose();
    EXPECT_TRUE(actual.isApprox(expected, 0.05)) << actual << "\n" << expected;
  }
}

TEST(MatrixProductTest, MatchesEigenOnEveryInstructionSet) {
  for (const char* instruction_set : {"portable", "avx2", "avx512"}) {
    ASSERT_TRUE(ring::restrict_instruction_set(instruction_set).is_ok());
    for (const auto& [row_count, depth, column_count] : {std::array{1, 1, 1}, {9, 300, 33}, {491, 5, 70}, {3, 0, 2}}) {
      const Matrix left = Matrix::Random(row_count, depth + 1);
      const Matrix right = Matrix::Random(depth, column_count);
      Matrix actual = Matrix::Random(row_count, column_count + 1);
      Matrix expected = actual;
      expected.leftCols(column_count) += 2 * left.rightCols(depth) * right;
      add_product(left.rightCols(depth), right, actual.leftCols(column_count));
      add_product_with_transpose(left.rightCols(depth), right.transpose(), actual.leftCols(column_count));
      EXPECT_TRUE(actual.isApprox(expected, 1e-5)) << instruction_set << " " << row_count;
    }
  }
}

TEST(AugmentationTest, CopiesAreReproducibleDistinctAndHaveEightBitLevels) {
  for (const ring::Shape shape : {ring::Shape{24, 17, 1}, {9, 30, 3}}) {
    const AugmentedScans scans{{imaging::PixelTensor(shape.get_element_count(), 0.4F)}, shape, 100};
    std::set<imaging::PixelTensor> distinct_scans;
    for (size_t index = 0; index < scans.get_count(); ++index) {
      const imaging::PixelTensor pixels = scans.create_scan(index);
      ASSERT_EQ(pixels, scans.create_scan(index));
      ASSERT_EQ(pixels.size(), shape.get_element_count());
      for (const float pixel : pixels) {
        ASSERT_EQ(pixel, std::clamp(std::round(pixel * 255), 0.0F, 255.0F) / 255);
      }
      distinct_scans.insert(pixels);
    }
    EXPECT_GT(distinct_scans.size(), 90);
  }
}

TEST(ScoreSamplingTest, SlopesIncludeTheScoreFunction) {
  using enum model::ScalarOperation;
  Graph graph;
  graph.outputs = {{"finding", graph.add_node({.shape = {1, 1, 1}})}};
  const std::vector<model::OutputDescription> outputs = {
      {.activation = model::OutputActivation::kSigmoid,
       .score_functions = {{{}, {kConstant, {}, 8}, {kMultiply, {0, 1}}}}}};
  std::mt19937 generator(1);
  const ScoreSample sample = draw_score(graph, outputs, {std::log(3)}, 0, generator);
  EXPECT_NEAR(sample.slope, 8 * 0.1875, 1e-6);
  EXPECT_NEAR(sample.boundary_slope, 8 * 0.25, 1e-6);
}

TEST(ScoreSamplingTest, WeightedDrawsEstimateTheUnionBound) {
  Graph graph;
  graph.outputs = {{"findings", graph.add_node({.shape = {1, 1, 3}})}, {"age", graph.add_node({.shape = {1, 1, 1}})}};
  const std::vector<model::OutputDescription> outputs = {{.activation = model::OutputActivation::kSigmoid}, {}};
  constexpr int kDrawCount = 20000;
  std::mt19937 generator(1);
  double miss_rate = 0;
  for (int draw = 0; draw < kDrawCount; ++draw) {
    ScoreSample sample = draw_score(graph, outputs, {0, std::log(3), -40, 70}, draw, generator);
    sample.boundary_weight = 0;
    miss_rate += sample.compute_miss_rate(sample.direction[3] == 0 ? 4 : 0.5, 1) / kDrawCount;
  }
  const auto compute_tail = [](double deviation) { return std::erfc(1 / deviation / std::sqrt(2)); };
  EXPECT_NEAR(miss_rate, compute_tail(4 * 0.25) + compute_tail(4 * 0.1875) + compute_tail(0.5), 0.02);
}

class QuantizationTest : public ::testing::Test {
 protected:
  // Neighbouring pixels are similar, as in a scan.
  static Matrix create_input(size_t index) {
    std::mt19937 generator(index);
    std::uniform_real_distribution<float> uniform;
    const float level = uniform(generator);
    return Matrix::NullaryExpr(36, 4, [&] { return 0.9F * level + 0.1F * uniform(generator); });
  }

  BitAllocation allocate(double tolerance) const {
    return allocate_bits(
        graph_, ranges_, sensitivity_,
        {tolerance, 1, true, std::vector(graph_.nodes.size(), kNarrowRingBits - kMinGateHeadroomBits)});
  }

  Graph graph_ = rewrite_graph(build_graph());
  CalibrationInputs inputs_{48, create_input};
  Ranges ranges_ = calibrate_ranges(graph_, inputs_, 1)->ranges;
  Sensitivity sensitivity_ =
      *measure_sensitivity(graph_, std::vector<model::OutputDescription>(1), ranges_, inputs_, 8);
};

TEST_F(QuantizationTest, SmallerToleranceTakesMoreBits) {
  const BitAllocation coarse = allocate(1e-1);
  const BitAllocation fine = allocate(1e-3);
  EXPECT_LE(coarse.miss_rate, kTargetMissRate);
  EXPECT_LE(fine.miss_rate, kTargetMissRate);
  EXPECT_NEAR(fine.precisions[2].activation_bits - coarse.precisions[2].activation_bits, std::log2(100), 1.5);
}

TEST_F(QuantizationTest, HeadroomBitsPredictTheProofForTheEnforcedInputRange) {
  ranges_ =
      calibrate_ranges(graph_, inputs_, 1.0 / 32)->ranges;  // So that the proof needs more than the gate's own bits.
  const std::vector<int> headroom_bits = fit_headroom_bits(graph_, sensitivity_, ranges_);
  std::vector<Precision> precisions = allocate(1e-3).precisions;
  for (const int excess_bits : {0, 1}) {
    precisions[2].accumulator_bits = kNarrowRingBits - headroom_bits[2] + excess_bits;
    QuantizedGraph quantized = *quantize_graph(graph_, ranges_, sensitivity_, precisions);
    EXPECT_EQ(quantized.excess_bits[2], excess_bits);
    EXPECT_EQ(model::assign_bit_widths(quantized.program, quantized.parameters, model::InputRange::kEnforced).is_ok(),
              excess_bits == 0);
  }
}

TEST_F(QuantizationTest, NarrowInputIsProvedForTheEnforcedRangeInThePredictedRing) {
  graph_.nodes[2].has_narrow_input = true;
  const std::vector<int> headroom_bits = fit_headroom_bits(graph_, sensitivity_, ranges_);
  std::vector<Precision> precisions = allocate(1e-3).precisions;
  // A narrow gate declares two more bits than it uses. If those do not fit, it clamps.
  for (const int spare_bits : {2, 1}) {
    precisions[2].accumulator_bits = kNarrowRingBits - headroom_bits[2] - spare_bits;
    const QuantizedGraph quantized = *quantize_graph(graph_, ranges_, sensitivity_, precisions);
    const model::Node& node = quantized.program.nodes[quantized.tensors[2]];
    const auto& requantize = std::get<model::Requantize>(node.operation);
    ASSERT_EQ(requantize.has_narrow_input, spare_bits == 2);
    const auto bounds = *model::compute_bounds(quantized.program, quantized.parameters, model::InputRange::kEnforced);
    EXPECT_EQ(model::get_narrow_activation_bits(requantize, bounds[node.inputs[0]]) == requantize.activation_bits,
              requantize.has_narrow_input);
  }
}

TEST(HeadroomTest, OnlyAFirstReluThatOnlyAStridedPoolReadsIsAStem) {
  constexpr ring::Window kStridedWindow{{3, 2, 1, 1}, {3, 2, 1, 1}};
  Graph graph;
  graph.add_node({.name = "image", .shape = kShape});
  const auto add_pooled_relu = [&](NodeIndex input, const ring::Window& window, double upper_limit = INFINITY) {
    const NodeIndex relu = graph.add_relu("relu", add_convolution(graph, input, 1), upper_limit);
    graph.add_node({"pool", NodeKind::kMaxPool, {relu}, kShape, window});
    return relu;
  };
  const NodeIndex stem = add_pooled_relu(0, kStridedWindow);
  add_pooled_relu(0, kPaddedWindow);
  add_pooled_relu(0, kStridedWindow, 6);
  add_pooled_relu(add_pooled_relu(0, kStridedWindow), kStridedWindow);
  EXPECT_THAT(find_pooled_stems(graph), ::testing::ElementsAre(stem));
}

TEST_F(QuantizationTest, RoundingAgainstTheHessianBeatsRoundingToNearest) {
  constexpr double kStep = 1e-3;
  const GraphNode& node = graph_.nodes[1];
  const std::vector<double> expected = compute_logits(graph_, create_input(100));
  std::array<double, 2> squared_errors = {};
  for (int trial = 0; trial < 50; ++trial) {
    const double step = kStep * (1 + 0.01 * trial);
    const RoundedWeights rounded =
        sensitivity_.hessians.at(1).round_weights(ChannelVector::Ones(4), ChannelVector::Constant(4, step));
    std::array<Graph, 2> graphs = {graph_, graph_};
    graphs[0].nodes[1].weights = (node.weights / step).array().rint() * step;
    graphs[1].nodes[1].weights = (rounded.weights * step).cast<float>();
    graphs[1].nodes[1].bias += (rounded.bias_correction * step).cast<float>().matrix();
    for (size_t index = 0; index < graphs.size(); ++index) {
      const std::vector<double> actual = compute_logits(graphs[index], create_input(100));
      squared_errors[index] += (Eigen::Vector4d(actual.data()) - Eigen::Vector4d(expected.data())).squaredNorm();
    }
  }
  EXPECT_LT(squared_errors[1], squared_errors[0] / 4);
}

TEST(DecodeTensorTest, RefusesInconsistentTensors) {
  onnx::TensorProto tensor;
  tensor.set_data_type(onnx::TensorProto::FLOAT);
  tensor.add_dims(2);
  tensor.add_float_data(1);
  EXPECT_THAT(decode_tensor(tensor, {}).get_error().message, ::testing::HasSubstr("has 1 elements"));
  tensor.add_dims(int64_t{1} << 40);
  EXPECT_THAT(decode_tensor(tensor, {}).get_error().message, ::testing::HasSubstr("more than"));
}

}  // namespace
}  // namespace twinfer::compiler
