// Each network that the planner can choose gives the exact carry, at the cost that the planner has assumed.
#include <gtest/gtest.h>

#include <set>

#include "protocol/ot_gates/carry_planner.h"
#include "protocol/testing/ot_gate_runner.h"
#include "protocol/testing/view_check.h"

namespace twinfer::protocol::testing {
namespace {

constexpr std::array kOtPrices{uint64_t{0}, kOnlineBitCost, 3 * kOnlineBitCost, 30 * kOnlineBitCost};
// Of the second input: the members of GivenCarries.
constexpr unsigned kIncomingPlane = 0;
constexpr unsigned kTopOffsetPlane = 1;
constexpr unsigned kTopPropagatePlane = 2;

// The output's lowest bit is an XOR share of the carry.
OtGateDescription describe_network(const CarryNetwork& network) {
  return [&network](OtGateBuilder& builder) {
    const std::vector<Bit> bits = slice_word(builder.get_input());
    const std::vector<Bit> planes = slice_word(builder.get_input(1));
    const GivenCarries given{planes[kIncomingPlane], planes[kTopPropagatePlane], planes[kTopOffsetPlane]};
    CarryEvaluation evaluation(network, bits);
    for (size_t level_number = 1; level_number <= network.level_number; ++level_number) {
      Formula formula(builder);
      evaluation.commit_inputs(formula, level_number, given);
      evaluation.evaluate_level(formula, level_number);
    }
    return convert_to_word(evaluation.get_carry());
  };
}

// Covers every pair of shares up to 5 bits. In wider ones, long runs of positions propagate.
void expect_exact_carries(const CarryNetwork& network, const CarryProblem& problem, std::mt19937_64& generator) {
  constexpr size_t kCount = 16 * ring::kBlockElementCount;
  const unsigned width = problem.bit_count;
  BySide<std::vector<Words>> inputs;
  for (std::vector<Words>& shares : inputs) {
    shares = {generate_words(kCount, generator), generate_words(kCount, generator)};
  }
  for (uint32_t index = 0; index < kCount; ++index) {
    if (width <= 5) {
      inputs[0][0][index] = index;
      inputs[1][0][index] = index >> width;
      inputs[1][1][index] = inputs[0][1][index] ^ (index >> 10);
    } else if (index % 4 > 0) {
      inputs[1][0][index] = ~inputs[0][0][index] ^ (1U << generator() % 32) ^ (1U << generator() % 32);
    }
  }
  const auto gate = build_ot_gate(describe_network(network), 2);
  const OtGateRun run = run_ot_gate(*gate, inputs, generate_ots(*gate, kCount, generator));
  for (size_t index = 0; index < kCount; ++index) {
    const auto get_given_bit = [&](unsigned plane) { return (inputs[0][1][index] ^ inputs[1][1][index]) >> plane & 1; };
    const uint64_t mask = (uint64_t{1} << width) - 1;
    uint64_t carry = ((inputs[0][0][index] & mask) + (inputs[1][0][index] & mask) +
                      (problem.incoming_level_number > 0 ? get_given_bit(kIncomingPlane) : 0)) >>
                     width;
    if (problem.top_level_number > 0) {
      carry = get_given_bit(kTopPropagatePlane) & (carry ^ get_given_bit(kTopOffsetPlane));
    }
    ASSERT_EQ((run.outputs[0][index] ^ run.outputs[1][index]) & 1, carry) << "element " << index;
  }
}

void collect_kinds(const CarryNetwork& network, std::set<CarryNetwork::Kind>& kinds) {
  kinds.insert(network.kind);
  if (network.lower) {
    collect_kinds(*network.lower, kinds);
  }
  for (const std::shared_ptr<const CarryNetwork>& digit : network.digits) {
    collect_kinds(*digit, kinds);
  }
}

std::vector<CarryProblem> list_problems(unsigned bit_count) {
  std::vector<CarryProblem> problems;
  for (size_t level_count = 1; level_count <= 5; ++level_count) {
    problems.push_back({bit_count, level_count});
    for (size_t incoming = 0; incoming < level_count && level_count > 1; ++incoming) {
      problems.push_back(
          {bit_count, level_count, incoming, 1 + (bit_count + incoming) % std::min<size_t>(2, level_count - 1)});
    }
  }
  return problems;
}

TEST(CarryNetworkTest, PlannedNetworksAreExactAndHaveThePlannedCost) {
  std::mt19937_64 generator(1);
  std::set<CarryNetwork::Kind> kinds;
  for (const uint64_t price : kOtPrices) {
    const CostWeights weights{.ot = price};
    CarryPlanner planner(weights);
    for (const unsigned bit_count : {1, 2, 3, 4, 5, 8, 11, 14, 19, 31}) {
      for (const CarryProblem& problem : list_problems(bit_count)) {
        SCOPED_TRACE(fmt::format("price {}, {} bits, {} levels, incoming {}, top {}", price, bit_count,
                                 problem.level_count, problem.incoming_level_number, problem.top_level_number));
        const std::shared_ptr<const CarryNetwork> network = planner.choose_network(problem);
        ASSERT_EQ(network->count_bits(), bit_count);
        ASSERT_LE(network->level_number, problem.level_count);
        const OtGateCost cost = count_ot_gate_cost(describe_network(*network), 2);
        EXPECT_EQ(weights.weigh_usage(cost.get_usage()), planner.weigh_network(problem));
        EXPECT_LE(cost.bits_per_flight.size(), problem.level_count + 1);
        ASSERT_NO_FATAL_FAILURE(expect_exact_carries(*network, problem, generator));
        collect_kinds(*network, kinds);
      }
    }
  }
  EXPECT_EQ(kinds.size(), 5U);
}

TEST(CarryNetworkTest, EachReceivedBitOfANetworkHasItsOwnMaskAndTheViewHasFullRank) {
  for (const uint64_t price : kOtPrices) {
    CarryPlanner planner({.ot = price});
    for (const CarryProblem& problem : list_problems(11)) {
      const auto gate = build_ot_gate(describe_network(*planner.choose_network(problem)), 2);
      for (Side observer = 0; observer < 2; ++observer) {
        const ViewCheck check(*gate, observer);
        EXPECT_TRUE(check.has_own_masks_for_all_seeds() && check.has_full_rank(price))
            << "price " << price << ", " << problem.level_count << " levels, observer " << observer;
      }
    }
  }
}

// The table in journal/ot-gates.md.
TEST(CarryNetworkTest, ElevenBitsHaveTheDocumentedCosts) {
  using Costs = std::vector<std::pair<unsigned, unsigned>>;
  const auto list_costs = [](uint64_t ot_price) {
    CarryPlanner planner({.ot = ot_price});
    Costs costs;
    for (size_t level_count = 1; level_count <= 4; ++level_count) {
      const OtGateCost cost = count_ot_gate_cost(describe_network(*planner.choose_network({11, level_count})), 2);
      costs.emplace_back(cost.count_message_bits(), cost.count_ots());
    }
    return costs;
  };
  EXPECT_EQ(list_costs(kOnlineBitCost / 4), (Costs{{78, 11}, {51, 17}, {46, 15}, {44, 17}}));
  EXPECT_EQ(list_costs(8 * kOnlineBitCost), (Costs{{78, 11}, {57, 12}, {57, 12}, {57, 12}}));
  EXPECT_EQ(list_costs(2 * kOnlineBitCost), (Costs{{78, 11}, {54, 13}, {47, 14}, {47, 14}}));
}

}  // namespace
}  // namespace twinfer::protocol::testing
