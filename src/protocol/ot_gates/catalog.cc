#include "protocol/ot_gates/catalog.h"

#include "base/check.h"
#include "protocol/ot_gates/digit_planner.h"
#include "protocol/ot_gates/selection.h"

namespace twinfer::protocol {
namespace {

// Halved digits fit the pads at every valid width. A narrow gate keeps to pads of one word, which cost the least time.
std::shared_ptr<const OtGate> build_cheapest_gate(const CostWeights& weights, size_t input_count,
                                                  const GateRings& rings,
                                                  const std::function<Word(OtGateBuilder&, CarryLevels)>& describe) {
  std::pair<uint64_t, CarryLevels> best{UINT64_MAX, CarryLevels::kTwoHalved};
  for (const CarryLevels levels : {CarryLevels::kTwoHalved, CarryLevels::kTwo, CarryLevels::kOne}) {
    const OtGateCost cost =
        count_ot_gate_cost([&](OtGateBuilder& builder) { return describe(builder, levels); }, input_count);
    if (cost.max_pad_bits <= (rings.is_wide() ? kMaxPadBits : kPadWordBits) &&
        std::ranges::max(cost.stored_bits) <= kMaxStoredBits) {
      best = std::min(best, {weights.weigh_usage(cost.get_usage()), levels});
    }
  }
  return build_ot_gate([&](OtGateBuilder& builder) { return describe(builder, best.second); }, input_count, rings);
}

}  // namespace

std::shared_ptr<const OtGate> create_ot_requantize_gate(const RequantizeWidths& widths, GuardBit guard_bit,
                                                        const CostWeights& weights) {
  return build_cheapest_gate(weights, 1 + count_guard_bits(guard_bit), {widths.input_bits, widths.output_bits},
                             [&](OtGateBuilder& builder, CarryLevels levels) {
                               return describe_requantize(builder,
                                                          choose_requantize_digits(widths, guard_bit, levels, weights),
                                                          levels, widths.output_bits, guard_bit, widths.range_check);
                             });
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
