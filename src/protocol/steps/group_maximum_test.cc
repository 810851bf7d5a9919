#include "protocol/steps/group_maximum.h"

#include <gtest/gtest.h>

#include "model/testing/test_models.h"
#include "model/testing/wide_models.h"
#include "protocol/ot_gates/catalog.h"
#include "protocol/testing/lazy_evaluation.h"
#include "protocol/testing/ot_gate_runner.h"

namespace twinfer::protocol {
namespace {

// As for a deep model, whose flights alone exceed the target.
constexpr LinkProfile kLatencyBoundLink{.latency_target_ms = 1};

// The low `ring_bits` bits of each element of one input take every pair of shares.
BySide<testing::Words> enumerate_shares(unsigned ring_bits) {
  BySide<testing::Words> shares;
  for (uint32_t index = 0; index < std::max<size_t>(1U << 2 * ring_bits, ring::kBlockElementCount); ++index) {
    shares[0].push_back(index);
    shares[1].push_back(index >> ring_bits);
  }
  return shares;
}

TEST(GroupMaximumTest, SignGateIsExactForEveryPairOfShares) {
  std::mt19937_64 generator(1);
  for (unsigned ring_bits = 2; ring_bits <= 8; ++ring_bits) {
    for (const CostWeights& weights : {CostWeights{}, CostWeights{.flight = 1 << 20}}) {
      const auto gate = create_ot_sign_gate(ring_bits, weights);
      const BySide<testing::Words> shares = enumerate_shares(ring_bits);
      const testing::OtGateRun run = testing::run_ot_gate(*gate, {{{shares[0]}, {shares[1]}}},
                                                          testing::generate_ots(*gate, shares[0].size(), generator));
      for (size_t index = 0; index < shares[0].size(); ++index) {
        ASSERT_LE(run.outputs[0][index] | run.outputs[1][index], 1);
        ASSERT_EQ(run.outputs[0][index] ^ run.outputs[1][index],
                  ~(shares[0][index] + shares[1][index]) >> (ring_bits - 1) & 1);
      }
    }
  }
}

TEST(GroupMaximumTest, ConjunctionGateIsExactForEveryPairOfConditionShares) {
  constexpr unsigned kRingBits = 11;
  std::mt19937_64 generator(1);
  for (unsigned count = 2; count < kMaxGroupSize; ++count) {
    const auto gate = create_ot_conjunction_gate(kRingBits, count);
    const BySide<testing::Words> conditions = enumerate_shares(count);
    BySide<std::vector<testing::Words>> inputs;
    for (const Side side : {0, 1}) {
      inputs[side] = {testing::generate_words(conditions[0].size(), generator), testing::Words(conditions[0].size())};
      for (size_t index = 0; index < conditions[0].size() * count; ++index) {
        inputs[side][1][index / count] |= (conditions[side][index / count] >> index % count & 1)
                                          << kConditionStride * (index % count);
      }
    }
    const testing::OtGateRun run =
        testing::run_ot_gate(*gate, inputs, testing::generate_ots(*gate, conditions[0].size(), generator));
    for (size_t index = 0; index < conditions[0].size(); ++index) {
      const bool is_selected = ~(conditions[0][index] ^ conditions[1][index]) % (1U << count) == 0;
      const uint32_t expected = is_selected ? inputs[0][0][index] + inputs[1][0][index] : 0;
      ASSERT_EQ((run.outputs[0][index] + run.outputs[1][index] - expected) % (1U << kRingBits), 0);
    }
  }
}

// The pool reads a convolution, which has an offset with a dealer, or else an input with many ties.
model::CompiledModel build_pool_model(ring::Shape shape, ring::Window window, bool has_ties) {
  model::testing::ModelBuilder builder(/*seed=*/1, shape, {0, has_ties ? 40 : 255});
  const model::TensorIndex input = has_ties ? 0 : builder.add_convolution(0, 2, model::testing::make_window(1));
  const model::TensorIndex output = builder.add_requantize(builder.add_max_pool(input, window), 14, -8192);
  return std::move(builder).build_model("pool", {output});
}

TEST(GroupMaximumTest, LongWindowsAreExactOnEveryLink) {
  for (uint32_t seed = 0; seed < 24; ++seed) {
    const uint32_t length = 32 + 7 * seed;
    const ring::WindowAxis axis{.size = length + 2, .pad_begin = 1};
    const std::array models = {build_pool_model({3, length, 3}, {.columns = axis}, seed % 2 == 0),
                               build_pool_model({length, 5, 1}, {axis, {2, 2}}, seed % 2 == 1)};
    for (const model::CompiledModel& model : models) {
      testing::expect_exact_result(model, seed / 2 % 2 == 0 ? Mode::kPair : Mode::kDealer, seed,
                                   seed / 4 % 3 == 0 ? LinkProfile() : kLatencyBoundLink);
    }
  }
  for (const Mode mode : {Mode::kDealer, Mode::kPair}) {
    testing::expect_exact_result(model::testing::widen_rings(build_pool_model({33, 40, 1}, {{33}, {40}}, true), 38, 1),
                                 mode, 1, kLatencyBoundLink);
  }
}

// A binary tournament takes 19.
TEST(GroupMaximumTest, RowOfASoftmaxTakesFewFlights) {
  const model::CompiledModel model = build_pool_model({197, 197, 6}, {.columns = {.size = 197}}, true);
  EXPECT_LE(
      (*create_plan(model.manifest.program, Mode::kPair, SIZE_MAX, kLatencyBoundLink))->node_costs[1].flight_count, 12);
}

}  // namespace
}  // namespace twinfer::protocol
