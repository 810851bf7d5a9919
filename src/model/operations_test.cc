// The definitions of Spline, Gather and Product, against values that were computed independently.
#include <gmock/gmock.h>

#include "base/testing/error_matcher.h"
#include "model/bounds.h"
#include "model/evaluator.h"
#include "model/gather.h"
#include "model/testing/test_models.h"

namespace twinfer::model::testing {
namespace {

using ::testing::ElementsAre;

// The input, then `nodes`, of which the last is the output.
Program create_operation_program(ring::Shape input_shape, const std::vector<Node>& nodes) {
  Program program{{{"x", Input{-1000, 1000}, {}, input_shape}}, {{static_cast<TensorIndex>(nodes.size())}}};
  program.nodes.insert(program.nodes.end(), nodes.begin(), nodes.end());
  return program;
}

Evaluation evaluate_operation(Program program, const std::vector<int32_t>& input) {
  const Parameters parameters(program.nodes.size());
  TWINFER_CHECK(assign_bit_widths(program, parameters).is_ok());
  return *Evaluator::create(program, parameters)
              ->evaluate_with_clamp_count(std::vector<uint32_t>(input.begin(), input.end()));
}

Spline create_small_spline(bool is_rectifier) {
  return {.input_bits = 12,
          .fraction_bits = 2,
          .intercepts = {10, -20},
          .slopes = {-3, 13},
          .range_bits = is_rectifier ? 5U : 4U,
          .limit = 99,
          .is_rectifier = is_rectifier};
}

Evaluation evaluate_spline_on(const Spline& spline, const std::vector<int32_t>& input) {
  const ring::Shape shape{1, 1, static_cast<uint32_t>(input.size())};
  return evaluate_operation(create_operation_program(shape, {{"f", spline, {0}, shape}}), input);
}

TEST(SplineTest, HasTheDefinedValues) {
  EXPECT_THAT(evaluate_spline_on(create_small_spline(false), list_indexes(18, -1)).logits_fixed_point,
              ElementsAre(0, 10, 9, 9, 8, -20, -17, -13, -10, 0, 0, 0, 0, 0, 0, 0, 0, 99));
  EXPECT_THAT(evaluate_spline_on(create_small_spline(true), list_indexes(19, -9)).logits_fixed_point,
              ElementsAre(0, -10, -13, -17, -20, 8, 9, 9, 10, 10, 10, 11, 11, -16, -12, -7, -3, 8, 9));
  Spline shifted = create_small_spline(true);
  shifted.shift = 3;
  EXPECT_THAT(evaluate_spline_on(shifted, {-65, -64, -1, 191, 192}).logits_fixed_point,
              ElementsAre(0, -10, 10, 23, 99));
}

TEST(SplineTest, CountsOnlyCheckedLimits) {
  for (const bool checks_lower : {false, true}) {
    for (const bool checks_upper : {false, true}) {
      Spline spline = create_small_spline(true);
      spline.checks_lower = checks_lower;
      spline.checks_upper = checks_upper;
      EXPECT_EQ(evaluate_spline_on(spline, {-9, -8, 23, 24, 1000}).clamped_count, checks_lower + 2 * checks_upper);
    }
  }
}

TEST(SplineTest, BoundsAreTheHullUpToTheLargestInput) {
  for (const bool is_rectifier : {false, true}) {
    for (int32_t maximum = -12; maximum < 30; ++maximum) {
      const Spline spline = create_small_spline(is_rectifier);
      Program program = create_operation_program({}, {{"f", spline, {0}, {}}});
      program.nodes[0].operation = Input{-20, maximum};
      const auto values = evaluate_spline_on(spline, list_indexes(maximum + 21, -20)).logits_fixed_point;
      EXPECT_THAT(compute_bounds(program, Parameters(2))->back(),
                  ElementsAre(Interval{std::ranges::min(values), std::ranges::max(values)}));
    }
  }
}

TEST(SplineTest, InvalidOnesAreRefused) {
  const std::vector<std::pair<void (*)(Spline&), std::string>> cases = {
      {[](Spline& spline) { spline.slopes.pop_back(); }, "2 intercepts and 1 slopes"},
      {[](Spline& spline) {
         spline.slopes = spline.intercepts = {1, 2, 3};
       },
       "power of two"},
      {[](Spline& spline) { spline.fraction_bits = UINT32_MAX; }, "table entries"},
      {[](Spline& spline) { spline.slopes[0] = INT32_MIN; }, "in magnitude"},
      {[](Spline& spline) { spline.range_bits = 3; }, "range_bits 3 is outside [4, 29]"},
      {[](Spline& spline) { spline.shift = UINT32_MAX; }, "exceeds 32 bits"},
      {[](Spline& spline) { spline.input_bits = 6; }, "input_bits 6 is outside"}};
  for (const auto& [modify_spline, message] : cases) {
    Spline spline = create_small_spline(true);
    modify_spline(spline);
    EXPECT_THAT(validate_program(create_operation_program({}, {{"f", spline, {0}, {}}})),
                IsError(ErrorCode::kInvalidArgument, message));
  }
}

TEST(GatherTest, TransposesRepeatsAndPads) {
  const Gather gather{{{0, 1, 2}, {Gather::kZeroOffset, 3, 0, 0}}};
  EXPECT_THAT(
      evaluate_operation(create_operation_program({2, 3, 1}, {{"g", gather, {0}, {2, 2, 3}}}), {1, 2, 3, 4, 5, 6})
          .logits_fixed_point,
      ElementsAre(0, 4, 1, 1, 0, 5, 2, 2, 0, 6, 3, 3));
}

TEST(GatherTest, EveryRangeReadsOnlyItsBound) {
  const GatherMap map(make_gather({4, 3, 5}, {3, -1, 0, 1}, {2, 0, -1}, {1, 2, 3, -1, -1, 0, 4}));
  const std::vector<int32_t> input = list_indexes(60, 1);
  std::vector<int32_t> expected(4 * 3 * 7);
  map.gather_elements(input.data(), {0, expected.size()}, expected.data());
  for (size_t begin = 0; begin < expected.size(); ++begin) {
    for (size_t end = begin + 1; end <= expected.size(); ++end) {
      const ring::Range bound = map.bound_input_elements({begin, end});
      std::vector<int32_t> visible(input.size());
      std::copy_n(&input[bound.begin], bound.get_size(), &visible[bound.begin]);
      std::vector<int32_t> actual(end - begin);
      map.gather_elements(visible.data(), {begin, end}, actual.data());
      ASSERT_THAT(actual, ::testing::ElementsAreArray(&expected[begin], end - begin));
    }
  }
  EXPECT_EQ(map.bound_input_elements({42, 63}).end, 15);
  EXPECT_EQ(map.bound_input_elements({21, 42}).get_size(), 0);
}

TEST(GatherTest, InvalidOnesAreRefused) {
  const std::vector<std::pair<Gather, std::string>> cases = {
      {{}, "has 0 axes"},
      {{{{0, 1}, {}}}, "an axis is empty"},
      {{{{0, -2}}}, "below -1"},
      {{{{0, 1, 2}}}, "the axes give 3 elements"},
      {{{{0, 3}, {3}}}, "reads element 6"},
      {{{{0, INT32_MAX}, {INT32_MAX}}}, "reads element 4294967294"},
      {{{std::vector<int32_t>(kMaxGatherOffsetCount + 1)}}, "65537 offsets"}};
  for (const auto& [gather, message] : cases) {
    EXPECT_THAT(validate_program(create_operation_program({2, 3, 1}, {{"g", gather, {0}, {1, 1, 2}}})),
                IsError(ErrorCode::kInvalidArgument, message));
  }
}

// Multiplies a 2x2x2 input by some of its elements.
Program create_product_program(Product::Kind kind, std::vector<int32_t> right_elements, ring::Shape right_shape,
                               ring::Shape shape) {
  const auto inputs =
      kind == Product::Kind::kSumOfSquares ? std::vector<TensorIndex>{0} : std::vector<TensorIndex>{0, 1};
  return create_operation_program(
      {2, 2, 2}, {{"g", Gather{{std::move(right_elements)}}, {0}, right_shape}, {"p", Product{kind}, inputs, shape}});
}

TEST(ProductTest, HasTheDefinedValues) {
  const auto multiply = [](const Program& program) {
    return evaluate_operation(program, {1, -2, 3, 4, 5, 6, -7, 8}).logits_fixed_point;
  };
  EXPECT_THAT(multiply(create_product_program(Product::Kind::kBroadcast, {1, 2}, {1, 1, 2}, {2, 2, 2})),
              ElementsAre(-2, -6, -6, 12, -10, 18, 14, 24));
  EXPECT_THAT(multiply(create_product_program(Product::Kind::kBroadcast, {1, 2}, {2, 1, 1}, {2, 2, 2})),
              ElementsAre(-2, 4, -6, -8, 15, 18, -21, 24));
  EXPECT_THAT(multiply(create_product_program(Product::Kind::kSumOfSquares, {0}, {}, {2, 2, 1})),
              ElementsAre(5, 25, 61, 113));
  EXPECT_THAT(multiply(create_product_program(Product::Kind::kMatrix, {0, 1, 2, 3}, {2, 2, 1}, {2, 2, 1})),
              ElementsAre(5, -5, 39, 11));
}

TEST(ProductTest, InvalidOnesAreRefused) {
  const std::vector<std::pair<Program, std::string>> cases = {
      {create_product_program(static_cast<Product::Kind>(3), {0}, {}, {2, 2, 2}), "kind 3 is unknown"},
      {create_product_program(Product::Kind::kBroadcast, {0, 1, 2}, {3, 1, 1}, {2, 2, 2}), "cannot broadcast 3x1x1"},
      {create_product_program(Product::Kind::kMatrix, {0, 1}, {1, 2, 1}, {2, 2, 1}), "cannot multiply"},
      {create_product_program(Product::Kind::kSumOfSquares, {0}, {}, {2, 2, 2}), "expected 2x2x1"}};
  for (const auto& [program, message] : cases) {
    EXPECT_THAT(validate_program(program), IsError(ErrorCode::kInvalidArgument, message));
  }
}

}  // namespace
}  // namespace twinfer::model::testing
