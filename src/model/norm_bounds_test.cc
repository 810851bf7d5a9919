#include "model/norm_bounds.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "model/evaluator.h"

namespace twinfer::model {
namespace {

constexpr uint32_t kChannelCount = 16;
constexpr double kUnitNorm = 1 << 16;

// kUnitNorm / sqrt(v) as one staircase per three octaves, the product, its rounding, and a convolution with weights of
// 100. With `squared_tensor` 1 the scale comes from another tensor than the product's factor.
class Normalization {
 public:
  explicit Normalization(TensorIndex squared_tensor = 0, int32_t clamp_minimum = -2048) {
    const ring::Shape shape{1, 1, kChannelCount};
    add_node(Input{-1000, 1000}, {}, shape);
    add_node(Gather{{std::vector<int32_t>(kChannelCount)}}, {0}, shape);
    const TensorIndex squares = add_node(Product{Product::Kind::kSumOfSquares}, {squared_tensor}, {});
    const TensorIndex excess = add_node(WeightedSum{{1}, -3}, {squares}, {});
    std::vector<TensorIndex> parts;
    for (uint32_t shift = 0; shift <= 18; shift += 3) {
      Spline spline{
          .shift = shift, .intercepts = std::vector<int32_t>(64), .slopes = std::vector<int32_t>(64), .range_bits = 6};
      for (size_t index = shift == 0 ? 0 : 8; index < 64; ++index) {
        spline.intercepts[index] = static_cast<int32_t>(kUnitNorm / std::sqrt(3 + (index << shift)));
      }
      parts.push_back(add_node(spline, {excess}, {}));
    }
    product = add_node(Product{}, {0, add_node(WeightedSum{std::vector(parts.size(), 1)}, parts, {})}, shape);
    rounded = add_node(Requantize{0, 6, 12, clamp_minimum}, {add_node(WeightedSum{{1}, 32}, {product}, shape)}, shape);
    program.outputs = {{add_node(Convolution{}, {rounded}, {})}};
    parameters.back() = {RingArray::copy_from(std::vector<uint32_t>(kChannelCount, 100)),
                         RingArray::copy_from(std::array{7U})};
    TWINFER_CHECK(assign_bit_widths(program, parameters).is_ok());
    bounds = *compute_bounds(program, parameters);
  }

  // Returns the largest value of each tensor.
  std::vector<int64_t> expect_values_within_bounds() const {
    const Evaluator evaluator = *Evaluator::create(program, parameters);
    std::vector<int64_t> maxima(program.nodes.size());
    std::mt19937 generator(1);
    for (int32_t magnitude = -1000; magnitude <= 1000; ++magnitude) {
      // One large element, equal elements, and random ones.
      std::array<std::vector<uint32_t>, 3> inputs = {{std::vector<uint32_t>(kChannelCount),
                                                      std::vector<uint32_t>(kChannelCount, magnitude),
                                                      std::vector<uint32_t>(kChannelCount)}};
      inputs[0][1] = magnitude;
      inputs[0][0] = 1;
      std::ranges::generate(inputs[2],
                            [&] { return generator() % (2 * std::abs(magnitude) + 1) - std::abs(magnitude); });
      for (const std::vector<uint32_t>& input : inputs) {
        const std::vector<RingArray> tensors = *evaluator.evaluate_tensors(input);
        for (size_t node = 0; node < tensors.size(); ++node) {
          for (const uint32_t word : tensors[node]) {
            const auto value = static_cast<int32_t>(word);
            EXPECT_TRUE(get_hull(bounds[node]).contains_interval({value, value})) << node << ", " << magnitude;
            maxima[node] = std::max<int64_t>(maxima[node], value);
          }
        }
      }
    }
    return maxima;
  }

  Program program;
  Parameters parameters;
  std::vector<ChannelBounds> bounds;
  TensorIndex product = 0;
  TensorIndex rounded = 0;

 private:
  TensorIndex add_node(Operation operation, std::vector<TensorIndex> inputs, ring::Shape shape) {
    program.nodes.push_back({"node", std::move(operation), std::move(inputs), shape});
    parameters.emplace_back();
    return static_cast<TensorIndex>(program.nodes.size() - 1);
  }
};

TEST(NormBoundsTest, NormalizedValuesAndTheirConvolutionHaveTightBounds) {
  const Normalization normalization;
  const std::vector<int64_t> maxima = normalization.expect_values_within_bounds();
  for (const size_t node : {size_t{normalization.product}, maxima.size() - 1}) {
    EXPECT_LT(get_hull(normalization.bounds[node]).maximum, 1.2 * maxima[node]) << node;
  }
}

TEST(NormBoundsTest, ScaleFromAnotherTensorProvesNothing) {
  const Normalization normalization(/*squared_tensor=*/1);
  EXPECT_GT(normalization.expect_values_within_bounds()[normalization.product], 100 * kUnitNorm);
}

TEST(NormBoundsTest, ClampThatExcludesZeroRaisesTheNorm) {
  EXPECT_GT(Normalization(0, /*clamp_minimum=*/1000).expect_values_within_bounds().back(), 100 * 1000 * kChannelCount);
}

TEST(NormBoundsTest, RootsAreRoundedUp) {
  EXPECT_EQ(get_ceiling_root(0), 0);
  for (const int64_t root : {int64_t{1}, int64_t{2}, int64_t{1} << 31, (int64_t{1} << 61) + 5}) {
    EXPECT_EQ(get_ceiling_root(__int128_t{root} * root), root);
    EXPECT_EQ(get_ceiling_root(__int128_t{root} * root + 1), root + 1);
  }
}

}  // namespace
}  // namespace twinfer::model
