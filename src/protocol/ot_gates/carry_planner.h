// Finds the carry network that costs least, by dynamic programming over widths and levels.
#pragma once

#include <map>
#include <tuple>

#include "protocol/cost_weights.h"
#include "protocol/ot_gates/carry_network.h"

namespace twinfer::protocol {

struct CarryProblem {
  unsigned bit_count = 0;
  size_t level_count = 1;  // At most.
  // The levels after which the members of GivenCarries are ready, or 0 if the network has no such operand.
  size_t incoming_level_number = 0;
  size_t top_level_number = 0;

  auto operator<=>(const CarryProblem&) const = default;
};

// Keeps its partial results, which the forms of one gate share. Not thread-safe.
class CarryPlanner {
 public:
  // Ignores the prices of flights.
  explicit CarryPlanner(const CostWeights& weights) : weights_(weights.ignore_flights()) {}

  // Requires that the given operands are ready before the last level, and with any of them at least two levels.
  std::shared_ptr<const CarryNetwork> choose_network(const CarryProblem& problem);
  uint64_t weigh_network(const CarryProblem& problem);

 private:
  using Networks = std::vector<std::shared_ptr<const CarryNetwork>>;

  // Adjacent operands, lowest first.
  struct Choice {
    uint64_t cost = kProhibitiveCost;
    Networks networks;
  };

  const Choice& choose_operand(CarryNetwork::Kind kind, const CarryProblem& problem);
  const Choice& choose_digits(size_t digit_count, const CarryProblem& problem);
  void consider_formulas(CarryNetwork::Kind kind, const CarryProblem& problem, const Choice& lower, Choice& best);

  CostWeights weights_;
  std::map<std::pair<CarryNetwork::Kind, CarryProblem>, Choice> operands_;
  std::map<std::pair<size_t, CarryProblem>, Choice> digit_runs_;
};

}  // namespace twinfer::protocol
