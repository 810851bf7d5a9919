#include "protocol/ot_gates/catalog.h"

#include "base/check.h"
#include "protocol/ot_gates/carry_planner.h"
#include "protocol/ot_gates/digit_planner.h"
#include "protocol/ot_gates/selection.h"

namespace twinfer::protocol {
namespace {

// A gate's first flight travels with the previous step's last.
constexpr uint64_t kNominalFlightCount = 4;
constexpr size_t kNominalLevelCount = 2;  // Of its carries.

// A narrow gate keeps to pads of one word and to whole pieces if any form does, since those cost the least time.
std::shared_ptr<const OtGate> build_cheapest_form(const CostWeights& weights, size_t input_count,
                                                  const GateRings& rings, std::span<const OtGateDescription> forms) {
  std::tuple<bool, uint64_t, size_t> best{true, UINT64_MAX, 0};
  for (size_t index = 0; index < forms.size(); ++index) {
    const OtGateCost cost = count_ot_gate_cost(forms[index], input_count);
    const bool is_large = cost.max_pad_bits > kPadWordBits || std::ranges::max(cost.stored_bits) > kMaxStoredBits;
    if (cost.is_feasible()) {
      best = std::min(
          best, {is_large && !rings.is_wide(), weights.weigh_usage(cost.get_usage(), kNominalFlightCount), index});
    }
  }
  return build_ot_gate(forms[std::get<2>(best)], input_count, rings);
}

// The most levels of carries that `weights` allow.
size_t get_max_level_count(const CostWeights& weights) { return kNominalLevelCount + weights.max_long_flight_count; }

// `describe` takes a network of `bit_count` bits.
std::shared_ptr<const OtGate> build_cheapest_gate(
    const CostWeights& weights, size_t input_count, const GateRings& rings, unsigned bit_count,
    const std::function<Word(OtGateBuilder&, const CarryNetwork&)>& describe) {
  CarryPlanner planner(weights);
  std::vector<OtGateDescription> forms;
  for (size_t level_count = 1; level_count <= get_max_level_count(weights); ++level_count) {
    const std::shared_ptr<const CarryNetwork> network = planner.choose_network({bit_count, level_count});
    if (network->level_number == level_count) {
      forms.emplace_back([&describe, network](OtGateBuilder& builder) { return describe(builder, *network); });
    }
  }
  return build_cheapest_form(weights, input_count, rings, forms);
}

// For each number of levels: the cheapest chain that adds its low carry to the word, and the one that selects it.
std::vector<RequantizeChain> list_chains(const RequantizeWidths& widths, unsigned low_bits, const CostWeights& weights,
                                         CarryPlanner& planner) {
  const CarryDigits high = choose_high_digits(widths, CarryLevels::kTwo, weights);
  const size_t top_level_number = get_top_level_number(high);
  std::vector<RequantizeChain> chains;
  for (size_t level_count = top_level_number + 1; level_count <= get_max_level_count(weights); ++level_count) {
    const auto get_middle_problem = [&](size_t low_level_count) {
      return CarryProblem{widths.activation_bits, level_count, low_level_count, top_level_number};
    };
    const auto add_chain = [&](size_t low_level_count) {
      chains.push_back({low_bits > 0 ? planner.choose_network({low_bits, low_level_count}) : nullptr,
                        planner.choose_network(get_middle_problem(low_level_count)), high});
    };
    if (low_bits == 0) {
      add_chain(0);
      continue;
    }
    std::pair<uint64_t, size_t> best{UINT64_MAX, 0};
    for (size_t count = 1; count + 2 <= level_count; ++count) {
      best = std::min(
          best, {planner.weigh_network({low_bits, count}) + planner.weigh_network(get_middle_problem(count)), count});
    }
    if (best.second > 0) {
      add_chain(best.second);
    }
    add_chain(level_count - 1);
  }
  return chains;
}

}  // namespace

std::shared_ptr<const OtGate> create_ot_requantize_gate(const RequantizeWidths& widths, GuardBit guard_bit,
                                                        const CostWeights& weights) {
  const unsigned low_bits = count_guard_bits(guard_bit) + widths.shift;
  CarryPlanner planner(weights);
  std::vector<OtGateDescription> forms;
  for (const CarryLevels levels : {CarryLevels::kTwoHalved, CarryLevels::kTwo, CarryLevels::kOne}) {
    const OtRequantizeDigits digits = choose_requantize_digits(widths, guard_bit, levels, weights);
    const auto low = planner.choose_network({low_bits, count_levels(levels)});
    forms.emplace_back([&, digits, low, levels](OtGateBuilder& builder) {
      return describe_requantize(builder, *low, digits, levels, widths.output_bits, guard_bit, widths.range_check);
    });
  }
  for (const RequantizeChain& chain : list_chains(widths, low_bits, weights, planner)) {
    forms.emplace_back([&, chain](OtGateBuilder& builder) {
      return describe_chained_requantize(builder, chain, widths.output_bits, guard_bit, widths.range_check);
    });
  }
  return build_cheapest_form(weights, 1 + count_guard_bits(guard_bit), {widths.input_bits, widths.output_bits}, forms);
}

std::shared_ptr<const OtGate> create_ot_truncate_gate(const TruncateWidths& widths, GuardBit guard_bit,
                                                      const CostWeights& weights) {
  TWINFER_CHECK(widths.is_valid(kMaxOtGateRingBits));
  return build_cheapest_gate(
      weights, 1 + count_guard_bits(guard_bit), {widths.shift + widths.quotient_bits, widths.output_bits},
      count_guard_bits(guard_bit) + widths.shift, [&](OtGateBuilder& builder, const CarryNetwork& network) {
        return describe_truncate(builder, network, widths.quotient_bits, widths.output_bits, guard_bit);
      });
}

std::shared_ptr<const OtGate> create_ot_reduce_gate(unsigned input_bits, unsigned output_bits,
                                                    const CostWeights& weights) {
  TWINFER_CHECK(input_bits >= 1 && input_bits < output_bits);
  return build_cheapest_gate(weights, 1, {input_bits, output_bits}, input_bits,
                             [&](OtGateBuilder& builder, const CarryNetwork& network) {
                               return describe_reduce(builder, network, output_bits);
                             });
}

std::shared_ptr<const OtGate> create_ot_rectify_gate(unsigned ring_bits, const CostWeights& weights) {
  TWINFER_CHECK(ring_bits >= 2);
  return build_cheapest_gate(weights, 1, {ring_bits, ring_bits}, ring_bits - 2,
                             [&](OtGateBuilder& builder, const CarryNetwork& network) {
                               return describe_rectify(builder, network, builder.get_constant_word(0), ring_bits);
                             });
}

std::shared_ptr<const OtGate> create_ot_widening_rectify_gate(unsigned input_bits, unsigned output_bits,
                                                              const CostWeights& weights) {
  TWINFER_CHECK(input_bits >= 2 && input_bits < output_bits);
  return build_cheapest_gate(weights, 2, {input_bits, output_bits}, input_bits - 2,
                             [&](OtGateBuilder& builder, const CarryNetwork& network) {
                               return describe_rectify(builder, network, builder.get_input(1), output_bits);
                             });
}

// The lowest bits of additive shares are XOR shares.
std::shared_ptr<const OtGate> create_ot_threshold_gate(unsigned input_bits, unsigned output_bits,
                                                       const CostWeights& weights) {
  TWINFER_CHECK(input_bits >= 2);
  return build_cheapest_gate(weights, 2, {input_bits, output_bits}, input_bits - 2,
                             [&](OtGateBuilder& builder, const CarryNetwork& network) {
                               return describe_rectify(builder, network, builder.get_input(1) << (input_bits - 1),
                                                       output_bits, extract_plane(builder.get_input(1), 0));
                             });
}

std::shared_ptr<const OtGate> create_ot_sign_gate(unsigned ring_bits, const CostWeights& weights) {
  TWINFER_CHECK(ring_bits >= 2 && ring_bits <= 32);
  CostWeights nominal_weights = weights;
  nominal_weights.max_long_flight_count = 0;
  return build_cheapest_gate(
      nominal_weights, 1, {ring_bits, 32}, ring_bits - 1,
      [&](OtGateBuilder& builder, const CarryNetwork& network) { return describe_sign(builder, network); });
}

std::shared_ptr<const OtGate> create_ot_conjunction_gate(unsigned ring_bits, size_t condition_count) {
  const auto describe = [=](OtGateBuilder& builder) {
    Formula formula(builder);
    std::vector<Form> conditions;
    conditions.reserve(condition_count);
    for (unsigned index = 0; index < condition_count; ++index) {
      conditions.push_back(formula.add_input(extract_plane(builder.get_input(1), kConditionStride * index)));
    }
    Selection selection(formula, builder.get_input(), ring_bits, false);
    return selection.compute_result(formula.share_form(formula.multiply_forms(conditions)),
                                    builder.get_constant_bit(false), builder.get_constant_word(0), ring_bits);
  };
  return build_ot_gate(describe, 2, {32, ring_bits});
}

std::shared_ptr<const OtGate> create_ot_extend_gate(unsigned input_bits, unsigned output_bits) {
  TWINFER_CHECK(input_bits >= 1 && input_bits < output_bits);
  return build_ot_gate(
      [&](OtGateBuilder& builder) {
        return extend_candidates(builder, builder.start_level(), {builder.get_input()}, {}, input_bits, output_bits);
      },
      1, {input_bits, output_bits});
}

std::shared_ptr<const OtGate> create_ot_bit_product_gate(unsigned output_bits) {
  TWINFER_CHECK(output_bits >= 1);
  return build_ot_gate(
      [&](OtGateBuilder& builder) {
        const Commitment commitment = builder.commit_bit(builder.start_level(), extract_plane(builder.get_input(), 0));
        return builder.multiply_word(commitment, extract_bits(builder.get_input(), 0, 1), output_bits);
      },
      1, {1, output_bits});
}

}  // namespace twinfer::protocol
