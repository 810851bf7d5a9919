#include "compiler/attention_lowering.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <random>

#include "compiler/weightless_lowering.h"
#include "model/evaluator.h"
#include "protocol/plan.h"

namespace twinfer::compiler {
namespace {

constexpr uint32_t kHeadCount = 2;
constexpr uint32_t kHeadSize = 64;
constexpr uint32_t kChannelCount = kHeadCount * kHeadSize;
constexpr int32_t kMaxValue = 1 << 13;

// The input's rows are the queries, the keys and the values. The output has two more bits than the values.
class AttentionProgram {
 public:
  AttentionProgram(uint32_t token_count, double logit_scale, int precision_bits)
      : token_count_(token_count), logit_scale_(logit_scale) {
    const GraphNode node{.name = "attention", .shape = {1, token_count, kChannelCount}, .key_window = {1, token_count}};
    builder_.add_node(node, model::Input{-kMaxValue, kMaxValue - 1, true}, {}, {},
                      ring::Shape{3, token_count, kChannelCount});
    std::vector<int32_t> row(node.shape.get_element_count());
    std::iota(row.begin(), row.end(), 0);
    for (int32_t index = 0; index < 3; ++index) {
      builder_.add_node(node, model::Gather{{{index * static_cast<int32_t>(row.size())}, row}}, {0});
    }
    const AttentionResult result = *lower_attention(builder_, node, 1, 2, 3, kHeadCount, logit_scale, precision_bits);
    get_program().outputs = {
        {*lower_truncation(builder_, node, result.tensor, result.fraction_bits - 2, std::nullopt)}};
    TWINFER_CHECK(
        model::assign_bit_widths(get_program(), builder_.get_parameters(), model::InputRange::kEnforced).is_ok());
  }

  model::Program& get_program() { return builder_.get_program(); }
  int64_t get_output_bound() {
    return model::get_hull(model::compute_bounds(get_program(), builder_.get_parameters())->back()).maximum / 4;
  }

  bool has_valid_proof() {
    return model::verify_bit_widths(get_program(), builder_.get_parameters(), model::InputRange::kEnforced).is_ok();
  }

  // The largest error relative to kMaxValue, or nothing if the scan is out of range.
  std::optional<double> measure_error(const std::vector<int32_t>& input) {
    const model::Evaluation evaluation =
        *model::Evaluator::create(get_program(), builder_.get_parameters())
             ->evaluate_with_clamp_count(std::vector<uint32_t>(input.begin(), input.end()));
    double error = 0;
    for (size_t index = 0; index < size_t{token_count_} * kHeadCount; ++index) {
      const std::vector<double> expected = attend_exactly(input, index / kHeadCount, index % kHeadCount);
      for (size_t channel = 0; channel < kHeadSize; ++channel) {
        error = std::max(error,
                         std::abs(static_cast<double>(evaluation.logits_fixed_point[index * kHeadSize + channel]) / 4 -
                                  expected[channel]));
      }
    }
    return evaluation.is_out_of_range() ? std::nullopt : std::optional(error / kMaxValue);
  }

 private:
  std::vector<double> attend_exactly(const std::vector<int32_t>& input, size_t query, size_t head) const {
    const auto get_vector = [&](size_t row, size_t token) {
      return &input[(row * token_count_ + token) * kChannelCount + head * kHeadSize];
    };
    std::vector<double> logits(token_count_);
    for (size_t key = 0; key < token_count_; ++key) {
      logits[key] = logit_scale_ *
                    std::inner_product(get_vector(0, query), get_vector(0, query) + kHeadSize, get_vector(1, key), 0.0);
    }
    const double maximum = std::ranges::max(logits);
    std::ranges::transform(logits, logits.begin(), [&](double logit) { return std::exp(logit - maximum); });
    const double total = std::reduce(logits.begin(), logits.end());
    std::vector<double> result(kHeadSize);
    for (size_t key = 0; key < token_count_; ++key) {
      for (size_t channel = 0; channel < kHeadSize; ++channel) {
        result[channel] += logits[key] / total * get_vector(2, key)[channel];
      }
    }
    return result;
  }

  uint32_t token_count_;
  double logit_scale_;
  ProgramBuilder builder_{64};
};

// Queries and keys within `magnitude`, and values of the whole range.
std::vector<int32_t> generate_tokens(uint32_t token_count, int32_t magnitude) {
  std::mt19937 generator(magnitude);
  std::vector<int32_t> input(size_t{3} * token_count * kChannelCount);
  for (size_t index = 0; index < input.size(); ++index) {
    const int32_t limit = 3 * index < 2 * input.size() ? magnitude : kMaxValue;
    input[index] = static_cast<int32_t>(generator() % (2 * limit)) - limit;
  }
  return input;
}

TEST(AttentionLoweringTest, ErrorFollowsThePrecisionFromUniformToOneHotWeights) {
  for (const int precision_bits : {8, 10, 12, 20}) {
    for (const uint32_t token_count : {1U, 5U, 197U}) {
      AttentionProgram attention(token_count, 1e-6, precision_bits);
      // The logits' deviations are about 0, 0.7, 3, 11 and 180.
      for (const int32_t magnitude : {1, 512, 1024, 2048, kMaxValue}) {
        EXPECT_LT(attention.measure_error(generate_tokens(token_count, magnitude)).value_or(1),
                  std::ldexp(3, -std::min(precision_bits, 12)))
            << precision_bits << " bits, " << token_count << " tokens, magnitude " << magnitude;
      }
    }
  }
}

TEST(AttentionLoweringTest, AnyLogitScaleWorks) {
  for (const auto& [logit_scale, magnitude] :
       {std::pair(1e-30, kMaxValue), {3e-10, kMaxValue}, {1e-8, kMaxValue}, {0.01, 8}, {2.5, 1}}) {
    EXPECT_LT(AttentionProgram(9, logit_scale, 10).measure_error(generate_tokens(9, magnitude)).value_or(1), 3.0 / 1024)
        << logit_scale;
  }
}

TEST(AttentionLoweringTest, HugeLogitPutsTheScanOutOfRange) {
  AttentionProgram attention(5, 1e-4, 10);
  EXPECT_EQ(attention.measure_error(std::vector<int32_t>(size_t{3} * 5 * kChannelCount, -kMaxValue)), std::nullopt);
}

TEST(AttentionLoweringTest, ResultIsProvedToBeNearAMeanOfTheValuesAndAPairCanRunIt) {
  AttentionProgram attention(197, 1e-6, 12);
  EXPECT_TRUE(attention.has_valid_proof());
  EXPECT_GE(attention.get_output_bound(), kMaxValue);
  EXPECT_LT(attention.get_output_bound(), kMaxValue * 5 / 4);
  EXPECT_TRUE(protocol::create_plan(attention.get_program(), protocol::Mode::kPair).is_ok());
}

TEST(AttentionLoweringTest, NegativeWeightOrIncompleteTotalProvesNoMean) {
  for (const bool has_negative_weight : {false, true}) {
    AttentionProgram attention(197, 1e-6, 12);
    std::vector<model::Node>& nodes = attention.get_program().nodes;
    model::Node& totals = *std::ranges::find_if(
        nodes, [](const model::Node& node) { return std::holds_alternative<model::SumPool>(node.operation); });
    if (has_negative_weight) {
      std::get<model::Spline>(nodes[totals.inputs[0]].operation).intercepts[0] = -1;
    } else {
      --std::get<model::SumPool>(totals.operation).window.columns.size;
    }
    EXPECT_FALSE(attention.has_valid_proof());
  }
}

}  // namespace
}  // namespace twinfer::compiler
