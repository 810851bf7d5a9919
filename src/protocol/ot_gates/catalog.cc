#include "protocol/ot_gates/catalog.h"

#include "base/check.h"
#include "protocol/ot_gates/digit_planner.h"
#include "protocol/ot_gates/selection.h"

namespace twinfer::protocol {
namespace {

// A gate's first flight travels with the previous step's last.
constexpr uint64_t kNominalFlightCount = 4;

// The first form is the default. A narrow gate keeps to pads of one word and to whole pieces, which cost the least
// time.
std::shared_ptr<const OtGate> build_cheapest_form(const CostWeights& weights, size_t input_count,
                                                  const GateRings& rings, std::span<const OtGateDescription> forms) {
  std::pair<uint64_t, size_t> best{UINT64_MAX, 0};
  for (size_t index = 0; index < forms.size(); ++index) {
    const OtGateCost cost = count_ot_gate_cost(forms[index], input_count);
    if (rings.is_wide() ? cost.is_feasible()
                        : cost.max_pad_bits <= kPadWordBits && std::ranges::max(cost.stored_bits) <= kMaxStoredBits) {
      best = std::min(best, {weights.weigh_usage(cost.get_usage(), kNominalFlightCount), index});
    }
  }
  return build_ot_gate(forms[best.second], input_count, rings);
}

using LevelsDescription = std::function<Word(OtGateBuilder&, CarryLevels)>;

// Halved digits fit the pads at every valid width.
std::vector<OtGateDescription> list_forms(const LevelsDescription& describe) {
  std::vector<OtGateDescription> forms;
  for (const CarryLevels levels : {CarryLevels::kTwoHalved, CarryLevels::kTwo, CarryLevels::kOne}) {
    forms.emplace_back([=](OtGateBuilder& builder) { return describe(builder, levels); });
  }
  return forms;
}

std::shared_ptr<const OtGate> build_cheapest_gate(const CostWeights& weights, size_t input_count,
                                                  const GateRings& rings, const LevelsDescription& describe) {
  return build_cheapest_form(weights, input_count, rings, list_forms(describe));
}

}  // namespace

std::shared_ptr<const OtGate> create_ot_requantize_gate(const RequantizeWidths& widths, GuardBit guard_bit,
                                                        const CostWeights& weights) {
  std::vector<OtGateDescription> forms = list_forms([&](OtGateBuilder& builder, CarryLevels levels) {
    return describe_requantize(builder, choose_requantize_digits(widths, guard_bit, levels, weights), levels,
                               widths.output_bits, guard_bit, widths.range_check);
  });
  const bool has_long_forms = weights.long_flight < kProhibitiveCost && count_guard_bits(guard_bit) + widths.shift > 0;
  for (size_t group_size = 1; has_long_forms && group_size <= kMaxLongGroupSize; ++group_size) {
    for (const CarryLevels levels : {CarryLevels::kTwoHalved, CarryLevels::kTwo}) {
      forms.emplace_back([&, group_size, levels](OtGateBuilder& builder) {
        return describe_long_requantize(builder,
                                        choose_long_requantize_digits(widths, guard_bit, levels, group_size, weights),
                                        levels, group_size, widths.output_bits, guard_bit, widths.range_check);
      });
    }
  }
  return build_cheapest_form(weights, 1 + count_guard_bits(guard_bit), {widths.input_bits, widths.output_bits}, forms);
}

std::shared_ptr<const OtGate> create_ot_truncate_gate(const TruncateWidths& widths, GuardBit guard_bit,
                                                      const CostWeights& weights) {
  TWINFER_CHECK(widths.is_valid(kMaxOtGateRingBits));
  return build_cheapest_gate(
      weights, 1 + count_guard_bits(guard_bit), {widths.shift + widths.quotient_bits, widths.output_bits},
      [&](OtGateBuilder& builder, CarryLevels levels) {
        return describe_truncate(builder,
                                 choose_carry_digits(count_guard_bits(guard_bit) + widths.shift, levels, weights),
                                 levels, widths.quotient_bits, widths.output_bits, guard_bit);
      });
}

std::shared_ptr<const OtGate> create_ot_reduce_gate(unsigned input_bits, unsigned output_bits,
                                                    const CostWeights& weights) {
  TWINFER_CHECK(input_bits >= 1 && input_bits < output_bits);
  return build_cheapest_gate(weights, 1, {input_bits, output_bits}, [&](OtGateBuilder& builder, CarryLevels levels) {
    return describe_reduce(builder, choose_carry_digits(input_bits, levels, weights), levels, output_bits);
  });
}

std::shared_ptr<const OtGate> create_ot_rectify_gate(unsigned ring_bits, const CostWeights& weights) {
  TWINFER_CHECK(ring_bits >= 2);
  return build_cheapest_gate(weights, 1, {ring_bits, ring_bits}, [&](OtGateBuilder& builder, CarryLevels levels) {
    return describe_rectify(builder, choose_carry_digits(ring_bits - 2, levels, weights), levels,
                            builder.get_constant_word(0), ring_bits);
  });
}

std::shared_ptr<const OtGate> create_ot_widening_rectify_gate(unsigned input_bits, unsigned output_bits,
                                                              const CostWeights& weights) {
  TWINFER_CHECK(input_bits >= 2 && input_bits < output_bits);
  return build_cheapest_gate(weights, 2, {input_bits, output_bits}, [&](OtGateBuilder& builder, CarryLevels levels) {
    return describe_rectify(builder, choose_carry_digits(input_bits - 2, levels, weights), levels, builder.get_input(1),
                            output_bits);
  });
}

// The lowest bits of additive shares are XOR shares.
std::shared_ptr<const OtGate> create_ot_threshold_gate(unsigned input_bits, unsigned output_bits,
                                                       const CostWeights& weights) {
  TWINFER_CHECK(input_bits >= 2);
  return build_cheapest_gate(weights, 2, {input_bits, output_bits}, [&](OtGateBuilder& builder, CarryLevels levels) {
    return describe_rectify(builder, choose_carry_digits(input_bits - 2, levels, weights), levels,
                            builder.get_input(1) << (input_bits - 1), output_bits,
                            extract_plane(builder.get_input(1), 0));
  });
}

std::shared_ptr<const OtGate> create_ot_sign_gate(unsigned ring_bits, const CostWeights& weights) {
  TWINFER_CHECK(ring_bits >= 2 && ring_bits <= 32);
  return build_cheapest_gate(weights, 1, {ring_bits, 32}, [&](OtGateBuilder& builder, CarryLevels levels) {
    return describe_sign(builder, choose_carry_digits(ring_bits - 1, levels, weights), levels);
  });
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
