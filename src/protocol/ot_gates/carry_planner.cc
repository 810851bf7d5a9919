#include "protocol/ot_gates/carry_planner.h"

#include <mutex>

#include "base/check.h"

namespace twinfer::protocol {
namespace {

using NetworkKind = CarryNetwork::Kind;

// Of a formula with operands from earlier levels. A larger one never costs less than its alternatives.
constexpr unsigned kMaxCommittedBitCount = 9;
constexpr size_t kMaxDigitCount = 6;
constexpr unsigned kMaxFirstLevelDigitBits = 9;

struct RootShape {
  NetworkKind kind = NetworkKind::kCarry;
  bool has_lower = false;
  unsigned committed_bit_count = 0;
  size_t digit_count = 0;
  bool ends_with_top_digit = false;

  auto operator<=>(const RootShape&) const = default;
};

struct RootCost {
  GateUsage usage;
  size_t lower_link_count = 0;
};

// With the split of its links that takes the fewest bits. Thread-safe.
RootCost get_root_cost(const RootShape& shape) {
  static std::mutex mutex;
  static std::map<RootShape, RootCost> costs;
  const std::lock_guard lock(mutex);
  const auto [entry, is_new] = costs.try_emplace(shape, RootCost{{.online_bits = UINT64_MAX}});
  if (!is_new) {
    return entry->second;
  }
  const auto operand = std::make_shared<const CarryNetwork>();
  CarryNetwork root{.kind = shape.kind,
                    .lower = shape.has_lower ? operand : nullptr,
                    .committed_bit_count = shape.committed_bit_count,
                    .digits = std::vector(shape.digit_count, operand)};
  if (shape.ends_with_top_digit) {
    root.digits.back() = std::make_shared<const CarryNetwork>(CarryNetwork{.kind = NetworkKind::kTopDigit});
  }
  const size_t link_count = shape.committed_bit_count + shape.digit_count - (shape.kind == NetworkKind::kDigit ? 1 : 0);
  const size_t middle = link_count / 2;
  for (root.lower_link_count = middle - std::min<size_t>(middle, 2);
       root.lower_link_count < std::clamp<size_t>(link_count, 1, middle + 3); ++root.lower_link_count) {
    const GateUsage usage = count_root_cost(root).get_usage();
    if (usage.online_bits < entry->second.usage.online_bits) {
      entry->second = {usage, root.lower_link_count};
    }
  }
  return entry->second;
}

}  // namespace

std::shared_ptr<const CarryNetwork> CarryPlanner::choose_network(const CarryProblem& problem) {
  const Choice& choice = choose_operand(NetworkKind::kCarry, problem);
  TWINFER_CHECK(choice.networks.size() == 1);
  return choice.networks[0];
}

uint64_t CarryPlanner::weigh_network(const CarryProblem& problem) {
  return choose_operand(NetworkKind::kCarry, problem).cost;
}

// `problem` has the bits above `lower`.
void CarryPlanner::consider_formulas(NetworkKind kind, const CarryProblem& problem, const Choice& lower, Choice& best) {
  const bool has_lower = !lower.networks.empty();
  const unsigned max_bit_count = problem.level_count > 1       ? kMaxCommittedBitCount
                                 : kind == NetworkKind::kDigit ? kMaxFirstLevelDigitBits
                                                               : problem.bit_count;
  for (unsigned bit_count = 0; bit_count <= std::min(max_bit_count, problem.bit_count); ++bit_count) {
    const CarryProblem rest{problem.bit_count - bit_count, problem.level_count - 1, 0, problem.top_level_number};
    for (size_t digit_count = 0; digit_count <= std::min<size_t>(kMaxDigitCount, rest.bit_count / 2 + 1);
         ++digit_count) {
      const size_t min_link_count = kind == NetworkKind::kDigit ? 2 : has_lower ? 1 : 0;
      const Choice& digits = choose_digits(digit_count, rest);
      if (bit_count + digit_count < min_link_count || lower.cost + digits.cost >= best.cost) {
        continue;
      }
      const RootCost root = get_root_cost({kind, has_lower, bit_count, digit_count,
                                           digit_count > 0 && digits.networks.back()->kind == NetworkKind::kTopDigit});
      if (const uint64_t cost = lower.cost + digits.cost + weights_.weigh_usage(root.usage); cost < best.cost) {
        best = {cost,
                {std::make_shared<const CarryNetwork>(CarryNetwork{kind, problem.level_count,
                                                                   has_lower ? lower.networks[0] : nullptr, bit_count,
                                                                   digits.networks, root.lower_link_count})}};
      }
    }
  }
}

const CarryPlanner::Choice& CarryPlanner::choose_operand(NetworkKind kind, const CarryProblem& problem) {
  const auto [entry, is_new] = operands_.try_emplace({kind, problem});
  Choice& best = entry->second;
  if (!is_new || problem.level_count == 0 ||
      std::max(problem.incoming_level_number, problem.top_level_number) > problem.level_count) {
    return best;
  }
  const bool has_incoming_carry = problem.incoming_level_number > 0;
  const bool has_top_digit = problem.top_level_number > 0;
  const auto create_leaf = [&](NetworkKind leaf_kind, size_t level_number) {
    return Networks{std::make_shared<const CarryNetwork>(
        CarryNetwork{.kind = leaf_kind, .level_number = level_number, .committed_bit_count = problem.bit_count})};
  };
  if (problem.bit_count == 0 && has_incoming_carry && !has_top_digit) {
    return best = {0, create_leaf(NetworkKind::kIncomingCarry, problem.incoming_level_number)};
  }
  if (problem.bit_count == 0 && kind == NetworkKind::kDigit && has_top_digit) {
    return best = {0, create_leaf(NetworkKind::kTopDigit, problem.top_level_number)};
  }

  CarryProblem lower{problem.bit_count, problem.level_count - 1, problem.incoming_level_number,
                     problem.top_level_number};
  best = choose_operand(kind, lower);
  if (kind == NetworkKind::kDigit && !has_top_digit && problem.bit_count >= 2 &&
      problem.bit_count <= kMaxHalvedDigitBits) {
    const uint64_t cost =
        weights_.weigh_usage(get_root_cost({NetworkKind::kHalvedDigit, false, problem.bit_count}).usage);
    if (cost < best.cost) {
      best = {cost, create_leaf(NetworkKind::kHalvedDigit, 1)};
    }
  }
  if (!has_incoming_carry) {
    consider_formulas(kind, problem, {.cost = 0}, best);
  }
  lower.top_level_number = 0;
  for (lower.bit_count = has_incoming_carry ? 0 : 1;
       kind == NetworkKind::kCarry && lower.bit_count <= problem.bit_count; ++lower.bit_count) {
    if (const Choice& lower_choice = choose_operand(kind, lower); lower_choice.cost < best.cost) {
      consider_formulas(kind, {problem.bit_count - lower.bit_count, problem.level_count, 0, problem.top_level_number},
                        lower_choice, best);
    }
  }
  return best;
}

const CarryPlanner::Choice& CarryPlanner::choose_digits(size_t digit_count, const CarryProblem& problem) {
  if (digit_count == 1) {
    return choose_operand(NetworkKind::kDigit, problem);
  }
  const auto [entry, is_new] = digit_runs_.try_emplace({digit_count, problem});
  Choice& best = entry->second;
  if (is_new && digit_count == 0 && problem.bit_count == 0 && problem.top_level_number == 0) {
    best.cost = 0;
  }
  for (unsigned bit_count = 2; is_new && digit_count > 0 && bit_count <= problem.bit_count; ++bit_count) {
    const Choice& lowest = choose_operand(NetworkKind::kDigit, {bit_count, problem.level_count});
    const Choice& upper = choose_digits(
        digit_count - 1, {problem.bit_count - bit_count, problem.level_count, 0, problem.top_level_number});
    if (lowest.cost + upper.cost < best.cost) {
      best = {lowest.cost + upper.cost, lowest.networks};
      best.networks.insert(best.networks.end(), upper.networks.begin(), upper.networks.end());
    }
  }
  return best;
}

}  // namespace twinfer::protocol
