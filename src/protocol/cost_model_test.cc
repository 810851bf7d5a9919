#include "protocol/cost_model.h"

#include <gtest/gtest.h>

#include <set>

#include "model/testing/test_models.h"
#include "protocol/plan_memory.h"
#include "protocol/testing/lazy_evaluation.h"

namespace twinfer::protocol {
namespace {

// No gate is short, and none below 80,000 elements is long.
constexpr LinkProfile kNoTarget{.latency_target_ms = UINT32_MAX};
// Every flight that a gate can save is worth its bits.
constexpr LinkProfile kLongestDelay{UINT32_MAX, UINT32_MAX, 0};
constexpr LinkProfile kSlowest{30, 0, 0};
constexpr LinkProfile kFastest{0, UINT32_MAX, UINT32_MAX};

Cost compute_cost(const model::Program& program, Mode mode, const LinkProfile& link) {
  return (*create_plan(program, mode, SIZE_MAX, link))->cost;
}

// One output for each entry of `gate_counts`, at the end of a chain of that many gates.
model::Program create_branches(uint32_t channel_count, const std::vector<size_t>& gate_counts) {
  const ring::Shape shape{32, 32, channel_count};
  model::Program program{{{"input", model::Input{}, {}, shape}}};
  for (const size_t gate_count : gate_counts) {
    model::TensorIndex last = 0;
    for (size_t index = 0; index < gate_count; ++index) {
      program.nodes.push_back({"gate", model::Requantize{28, 12, 10}, {last}, shape});
      last = program.nodes.size() - 1;
    }
    program.outputs.push_back({static_cast<model::TensorIndex>(program.nodes.size()), 28});
    program.nodes.push_back({"pixel", model::SumPool{}, {last}, {1, 1, channel_count}});
  }
  return program;
}

// Against gates of three flights. Negative with long gates.
int64_t count_saved_flights(const model::Program& program, const LinkProfile& link = {}) {
  const int64_t gate_count = std::ssize(program.nodes) - 2;
  const int64_t other_flight_count = compute_cost(create_branches(8, {1}), Mode::kPair, kNoTarget).flight_count - 3;
  return other_flight_count + 3 * gate_count - compute_cost(program, Mode::kPair, link).flight_count;
}

TEST(CostModelTest, ShortGatesFollowTheTensorSizeTheLinkAndTheSlackUnderTheTarget) {
  EXPECT_EQ(count_saved_flights(create_branches(8, {27})), 27);
  const model::Program large = create_branches(100, {27});
  EXPECT_EQ(count_saved_flights(large), 0);
  EXPECT_EQ(count_saved_flights(large, {.round_trip_ms = 100}), 27);
  EXPECT_EQ(count_saved_flights(large, {.bandwidth_mbit_s = 10'000}), 0);
  EXPECT_EQ(count_saved_flights(create_branches(400, {27}), {.bandwidth_mbit_s = 10'000, .latency_target_ms = 1300}),
            27);
  EXPECT_EQ(count_saved_flights(large, {.latency_target_ms = 1300}), 27);
  EXPECT_EQ(count_saved_flights(create_branches(100, {60})), 60);
  EXPECT_EQ(count_saved_flights(create_branches(8, {27}), {.bandwidth_mbit_s = 100}), 0);
}

TEST(CostModelTest, LongGatesFollowTheTensorSizeTheLinkAndTheSlackUnderTheTarget) {
  const model::Program large = create_branches(400, {27});
  EXPECT_EQ(count_saved_flights(large), 0);
  EXPECT_EQ(count_saved_flights(large, {.latency_target_ms = 20'000}), -81);
  EXPECT_EQ(count_saved_flights(large, {.latency_target_ms = 1300}), 0);
  EXPECT_EQ(count_saved_flights(create_branches(8, {27}), kNoTarget), 0);
  EXPECT_EQ(count_saved_flights(create_branches(8, {27}), {.round_trip_ms = 0}), -81);
}

// A faster link shortens the queue of scans, so the same slack buys more flights.
TEST(CostModelTest, TheWeightOfLatencyGrowsWithAScansServiceTime) {
  const auto get_flight_cost = [](uint32_t channel_count, uint32_t mbit_s) {
    const size_t element_count = size_t{1024} * channel_count;
    const CostModel cost_model(create_branches(channel_count, {27}), Mode::kPair, {.bandwidth_mbit_s = mbit_s});
    return cost_model.get_weights(1, element_count).flight * element_count;
  };
  EXPECT_GT(get_flight_cost(400, 1000), 3 * get_flight_cost(8, 1000));
  EXPECT_LT(get_flight_cost(50, 5000), get_flight_cost(50, 1000));
}

// Short gates take two flights, and the gates beside them three.
TEST(CostModelTest, GatesBesideShortGatesAddNoFlight) {
  constexpr LinkProfile kLink{.latency_target_ms = 0};
  const uint32_t flight_count = compute_cost(create_branches(8, {27}), Mode::kPair, kLink).flight_count;
  for (const size_t gate_count : {9, 13, 16, 18}) {
    EXPECT_EQ(compute_cost(create_branches(8, {27, gate_count}), Mode::kPair, kLink).flight_count, flight_count);
  }
}

TEST(CostModelTest, TheLargerGateBesideTheCriticalPathTakesTheSlackFirst) {
  model::Program program = create_branches(8, {3});
  const auto large_index = static_cast<model::TensorIndex>(program.nodes.size());
  program.nodes.push_back({"large", model::Requantize{28, 12, 10}, {0}, {32, 32, 8}});
  program.nodes.push_back({"pool", model::SumPool{model::testing::make_window(2, 2, 0)}, {large_index}, {16, 16, 8}});
  program.nodes.push_back({"small", model::Requantize{28, 12, 10}, {large_index + 1}, {16, 16, 8}});
  program.outputs.push_back({large_index + 2, 28});
  const CostModel cost_model(program, Mode::kPair, kNoTarget);
  EXPECT_EQ(cost_model.get_weights(large_index, 8192).max_long_flight_count, 3U);
  EXPECT_EQ(cost_model.get_weights(large_index + 2, 2048).max_long_flight_count, 0U);
}

// Of 27 nominal gates' flights, 16 gates can take five each, and 17 only four.
TEST(CostModelTest, LongGatesBesideTheCriticalPathAddNoFlight) {
  const Cost single = compute_cost(create_branches(8, {27}), Mode::kPair, kNoTarget);
  const auto count_bytes_per_gate = [&](size_t gate_count) {
    const Cost cost = compute_cost(create_branches(8, {27, gate_count}), Mode::kPair, kNoTarget);
    EXPECT_EQ(cost.flight_count, single.flight_count);
    return (cost.peer_bytes - single.peer_bytes) / gate_count;
  };
  EXPECT_LT(count_bytes_per_gate(16), count_bytes_per_gate(17));
}

TEST(CostModelTest, ParallelGatesShareTheCostOfAFlight) {
  const auto get_flight_weight = [](const std::vector<size_t>& gate_counts) {
    return CostModel(create_branches(8, gate_counts), Mode::kPair, {}).get_weights(1, 8192).flight;
  };
  EXPECT_GT(get_flight_weight({27}), 0U);
  EXPECT_EQ(get_flight_weight({27, 27, 27}), get_flight_weight({27}) / 3);
  EXPECT_EQ(get_flight_weight({27, 5}), get_flight_weight({27}));
  EXPECT_EQ(get_flight_weight({5, 27}), 0U);
}

// By itself, each table would take a level of blocks up to another size of the tensor.
TEST(CostModelTest, ParallelSplinesTakeTheSameFlights) {
  std::set<uint32_t> flight_counts;
  for (const uint32_t channel_count : {1, 4, 8, 16, 32, 64, 128, 256}) {
    const ring::Shape shape{16, 16, channel_count};
    model::Program program{{{"input", model::Input{}, {}, shape}}};
    for (const uint32_t index_bits : {5, 7}) {
      model::Spline spline{.input_bits = 30, .shift = 10, .fraction_bits = 6, .range_bits = 14};
      for (int32_t index = 0; index < 1 << index_bits; ++index) {
        spline.intercepts.push_back(index * index);
        spline.slopes.push_back(2 * index + 1);
      }
      program.nodes.push_back({"spline", spline, {0}, shape});
    }
    program.nodes.push_back({"sum", model::WeightedSum{{1, 1}}, {1, 2}, shape});
    program.nodes.push_back({"pixel", model::SumPool{}, {3}, {1, 1, channel_count}});
    program.outputs = {{4, 32}};
    const std::vector<Cost> costs =
        (*create_plan(program, Mode::kPair, SIZE_MAX, {.latency_target_ms = 0}))->node_costs;
    EXPECT_EQ(costs[1].flight_count, costs[2].flight_count) << channel_count;
    flight_counts.insert(costs[1].flight_count);
  }
  EXPECT_GE(flight_counts.size(), 3U);
}

TEST(CostModelTest, AFasterLinkTradesOnlineBytesForSmallerBundles) {
  const model::Program program = create_branches(8, {4});
  const auto compute_costs = [&](Mode mode) {
    return std::pair(compute_cost(program, mode, {0, 100}), compute_cost(program, mode, {0, 10'000}));
  };
  const auto [slow_pair, fast_pair] = compute_costs(Mode::kPair);
  EXPECT_GT(fast_pair.peer_bytes, slow_pair.peer_bytes);
  EXPECT_LT(fast_pair.ot_counts[0] + fast_pair.ot_counts[1], slow_pair.ot_counts[0] + slow_pair.ot_counts[1]);
  const auto [slow_dealer, fast_dealer] = compute_costs(Mode::kDealer);
  EXPECT_GT(fast_dealer.peer_bytes, slow_dealer.peer_bytes);
  EXPECT_LT(fast_dealer.dealer_bytes, slow_dealer.dealer_bytes);
}

class ExtremeLinkTest : public ::testing::TestWithParam<std::tuple<Mode, LinkProfile>> {};

INSTANTIATE_TEST_SUITE_P(BothModes, ExtremeLinkTest,
                         ::testing::Combine(::testing::Values(Mode::kDealer, Mode::kPair),
                                            ::testing::Values(kLongestDelay, kSlowest, kFastest)));

TEST_P(ExtremeLinkTest, ModelsEqualThePlaintextEvaluation) {
  const auto [mode, link] = GetParam();
  testing::expect_exact_result(model::testing::build_residual_model(1), mode, 1, link);
  for (uint64_t seed = 0; seed < 40; ++seed) {
    testing::expect_exact_result(model::testing::build_random_model(seed), mode, seed, link);
  }
}

// A dealer takes the link from an order, so no link may make a gate exceed a chunk or the bound on memory.
TEST_P(ExtremeLinkTest, WidestLegalGatesHaveAPlanWithinTheMemoryBound) {
  const auto [mode, link] = GetParam();
  const ring::Shape shape{8, 8, 1};
  for (const uint32_t shift : {1, 5, 8, 14, 21, 27}) {
    for (const uint32_t activation_bits : {1U, (29 - shift) / 2, 28 - shift}) {
      const model::Program program{
          {{"input", model::Input{0, 1 << shift, true}, {}, shape},
           {"shift",
            model::Requantize{.input_bits = 32, .shift = shift, .activation_bits = 31 - shift, .is_unclamped = true},
            {0},
            shape},
           {"relu", model::Requantize{32, shift - 1, activation_bits}, {1}, shape},
           {"pooled relu", model::Requantize{31, shift, activation_bits}, {2}, shape},
           {"pool", model::MaxPool{model::testing::make_window(3, 2, 1), 0, activation_bits}, {3}, {4, 4, 1}}},
          {{4, 32}}};
      EXPECT_LE((*create_plan(program, mode, SIZE_MAX, link))->memory_bytes, bound_plan_memory(program).total_bytes);
    }
  }
}

TEST_P(ExtremeLinkTest, WideGatesHaveAPlanWithinTheMemoryBound) {
  const auto [mode, link] = GetParam();
  const ring::Shape shape{8, 8, 1};
  for (const uint32_t input_bits : {33U, 44U, model::kMaxWideRingBits}) {
    for (const auto& [shift, activation_bits] : {std::pair{1U, 1U}, {14U, 16U}, {1U, 29U}, {input_bits - 4, 1U}}) {
      const model::Requantize requantize{input_bits, shift, activation_bits, -1};
      const model::Program program{
          {{"input", model::Input{}, {}, shape}, {"first", requantize, {0}, shape}, {"second", requantize, {1}, shape}},
          {{2, 32}},
          model::Conversion::kTable,
          64};
      EXPECT_LE((*create_plan(program, mode, SIZE_MAX, link))->memory_bytes, bound_plan_memory(program).total_bytes);
    }
  }
}

}  // namespace
}  // namespace twinfer::protocol
