#include "protocol/steps/group_maximum.h"

#include <map>

#include "protocol/ot_gates/catalog.h"
#include "protocol/steps/gate_step.h"
#include "protocol/steps/local_steps.h"
#include "protocol/steps/nonlinear_steps.h"

namespace twinfer::protocol {
namespace {

size_t count_pairs(size_t group_size) { return group_size * (group_size - 1) / 2; }

Expression subtract_expressions(Expression left, const Expression& right) {
  add_expression(left, right, -1);
  return left;
}

// Estimates of the gates, which only guide the choice. A flight counts once for the whole level.
uint64_t estimate_level_cost(const CostWeights& weights, unsigned ring_bits, size_t group_size, size_t group_count) {
  const GateUsage comparison{.online_bits = 5 * ring_bits, .ot_count = ring_bits};
  const GateUsage selection{.online_bits = 2 * ring_bits + (size_t{1} << (group_size - 1)), .ot_count = group_size + 1};
  const uint64_t group_cost =
      count_pairs(group_size) * weights.weigh_usage(comparison) + (group_size - 1) * weights.weigh_usage(selection);
  return group_count * group_cost + (group_size == 2 ? 2 : 3) * weights.flight * ring::kBlockElementCount;
}

}  // namespace

size_t choose_group_size(const PlanBuilder& builder, unsigned ring_bits, size_t candidate_count, size_t row_count) {
  const CostWeights weights = adapt_to_ot_gates(builder.get_weights(ring::kBlockElementCount), builder.get_mode());
  // By the number of candidates: the least cost, and its first group size.
  std::vector<std::pair<uint64_t, size_t>> plans(candidate_count + 1, {UINT64_MAX, 0});
  plans[1].first = 0;
  for (size_t count = 2; count <= candidate_count; ++count) {
    for (size_t size = 2; size <= std::min(count, kMaxGroupSize); ++size) {
      const size_t group_count = ring::divide_rounding_up(count, size);
      const size_t padded_count = count_blocks(group_count * row_count) * ring::kBlockElementCount;
      plans[count] = std::min(
          plans[count], {estimate_level_cost(weights, ring_bits, size, padded_count) + plans[group_count].first, size});
    }
  }
  return plans.back().second;
}

Expression select_group_maximum(PlanBuilder& builder, unsigned ring_bits, std::span<const Expression> candidates) {
  if (candidates.size() == 2) {
    return select_larger(builder, {.bit_count = ring_bits}, candidates[0], candidates[1], 0);
  }
  const ring::Shape& shape = candidates[0].shape;
  const auto get_weights = [&](size_t gate_count) {
    return adapt_to_ot_gates(builder.get_weights(gate_count * shape.get_element_count()), builder.get_mode());
  };
  // The first of equal candidates wins, so exactly one wins all its comparisons.
  const auto sign_gate = create_ot_sign_gate(ring_bits, get_weights(count_pairs(candidates.size())));
  std::map<std::pair<size_t, size_t>, Expression> earlier_wins;
  for (size_t later = 1; later < candidates.size(); ++later) {
    for (size_t earlier = 0; earlier < later; ++earlier) {
      earlier_wins[{earlier, later}] =
          apply_gate(builder, "compare", sign_gate, {subtract_expressions(candidates[earlier], candidates[later])});
    }
  }
  const auto selection_gate = create_ot_conjunction_gate(ring_bits, candidates.size() - 1);
  Expression maximum = candidates[0];
  for (size_t index = 1; index < candidates.size(); ++index) {
    Expression conditions{shape};
    for (size_t other = 0, position = 0; other < candidates.size(); ++other) {
      if (other != index) {
        // One party adds the constant, which inverts the shared bit.
        add_expression(conditions, add_constant(earlier_wins.at(std::minmax(index, other)), other < index ? 1 : 0),
                       int64_t{1} << kConditionStride * position++);
      }
    }
    add_expression(maximum,
                   apply_gate(builder, "select", selection_gate,
                              {subtract_expressions(candidates[index], candidates[0]), conditions}),
                   1);
  }
  return create_expression(store_expression(builder, maximum));
}

}  // namespace twinfer::protocol
