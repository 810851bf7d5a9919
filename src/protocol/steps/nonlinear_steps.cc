#include "protocol/steps/nonlinear_steps.h"

#include <algorithm>

#include "protocol/gates/adder_gates.h"
#include "protocol/ot_gates/catalog.h"
#include "protocol/steps/gate_step.h"
#include "ring/elementwise.h"

namespace twinfer::protocol {
namespace {

bool uses_ots(const PlanBuilder& builder) { return builder.get_mode() == Mode::kPair; }

bool uses_adder(const PlanBuilder& builder) { return builder.get_program().conversion == model::Conversion::kAdder; }

CostWeights get_weights(const PlanBuilder& builder, const Expression& input) {
  return builder.get_weights(input.shape.get_element_count());
}

InputOffset classify_offset(const Expression& input) {
  return has_offset(input) ? InputOffset::kPropagated : InputOffset::kAbsent;
}

GuardBit classify_guard_bit(const Accumulator& input) {
  return input.products ? GuardBit::kPresent : GuardBit::kAbsent;
}

Expression add_expressions(Expression sum, const Expression& addend, uint32_t multiplier = 1) {
  add_expression(sum, addend, multiplier);
  return sum;
}

Expression apply_rectify(PlanBuilder& builder, unsigned input_bits, unsigned output_bits, const Expression& input,
                         const CostWeights& weights) {
  if (uses_ots(builder)) {
    return apply_gate(builder, "max", create_ot_rectify_gate(input_bits, weights), {input});
  }
  return apply_gate(builder, "max",
                    uses_adder(builder) ? create_adder_rectify_gate(input_bits, output_bits, classify_offset(input))
                                        : create_rectify_gate(input_bits, output_bits, classify_offset(input), weights),
                    {input});
}

}  // namespace

Expression apply_requantize(PlanBuilder& builder, const RequantizeWidths& widths, const Accumulator& input) {
  const CostWeights weights = get_weights(builder, input.value);
  if (uses_ots(builder)) {
    return apply_gate(builder, "requantize", create_ot_requantize_gate(widths, classify_guard_bit(input), weights),
                      {input.value}, input.products);
  }
  return apply_gate(
      builder, "requantize",
      uses_adder(builder) ? create_adder_requantize_gate(widths) : create_requantize_gate(widths, weights),
      {input.value});
}

Expression apply_truncate(PlanBuilder& builder, const TruncateWidths& widths, const Accumulator& input) {
  const CostWeights weights = get_weights(builder, input.value);
  if (uses_ots(builder)) {
    return apply_gate(builder, "truncate", create_ot_truncate_gate(widths, classify_guard_bit(input), weights),
                      {input.value}, input.products);
  }
  return apply_gate(builder, "truncate", create_truncate_gate(widths, weights), {input.value});
}

Expression widen_ring(PlanBuilder& builder, const NarrowRing& ring, const Expression& input, unsigned output_bits) {
  if (output_bits <= ring.bit_count) {
    return input;
  }
  const std::vector inputs{add_constant(input, -ring.minimum)};
  return add_constant(uses_ots(builder)
                          ? apply_gate(builder, "extend", create_ot_extend_gate(ring.bit_count, output_bits), inputs)
                          : apply_gate(builder, "extend",
                                       create_extend_gate(ring.bit_count, output_bits, classify_offset(input)), inputs),
                      ring.minimum);
}

Expression reduce_to_range(PlanBuilder& builder, const NarrowRing& ring, const Expression& input,
                           unsigned output_bits) {
  const unsigned value_bits = ring.bit_count - 1;
  if (output_bits <= value_bits) {
    return input;
  }
  const CostWeights weights = get_weights(builder, input);
  const std::vector inputs{add_constant(input, -ring.minimum)};
  return add_constant(
      uses_ots(builder) ? apply_gate(builder, "reduce", create_ot_reduce_gate(value_bits, output_bits, weights), inputs)
                        : apply_gate(builder, "reduce", create_reduce_gate(value_bits, output_bits, weights), inputs),
      ring.minimum);
}

// min(value, maximum) = value - max(value - maximum, 0).
Expression clamp_to_range(PlanBuilder& builder, const NarrowRing& ring, uint32_t maximum, const Expression& input,
                          unsigned output_bits) {
  const unsigned value_bits = ring.bit_count - 1;
  const uint64_t level_count = uint64_t{maximum - ring.minimum} + 1;
  // The difference needs one more bit than the values. Release 0.1.0 wrote at most 14.
  if (level_count >= uint64_t{1} << std::min(value_bits, output_bits) || ring.bit_count > 32) {
    return reduce_to_range(builder, ring, input, output_bits);
  }
  const Expression value = reduce_to_range(builder, ring, input, ring.bit_count);
  const Expression excess = apply_rectify(builder, ring.bit_count, ring.bit_count, add_constant(value, -maximum),
                                          get_weights(builder, value));
  return widen_ring(builder, ring, add_expressions(value, excess, ring::kMinusOne), output_bits);
}

// max(left, right) = right + max(left - right, 0).
Expression select_larger(PlanBuilder& builder, const NarrowRing& ring, const Expression& left, const Expression& right,
                         unsigned output_bits, size_t parallel_element_count) {
  const CostWeights weights = builder.get_weights(left.shape.get_element_count() + parallel_element_count);
  const Expression difference = add_expressions(left, right, ring::kMinusOne);
  if (uses_ots(builder) && output_bits > ring.bit_count) {
    return add_constant(
        apply_gate(builder, "max", create_ot_widening_rectify_gate(ring.bit_count, output_bits, weights),
                   {difference, add_constant(right, -ring.minimum)}),
        ring.minimum);
  }
  Expression rectified =
      apply_rectify(builder, ring.bit_count, std::max(ring.bit_count, output_bits), difference, weights);
  return add_expressions(std::move(rectified), widen_ring(builder, ring, right, output_bits));
}

bool is_three_way_cheaper(const PlanBuilder& builder, unsigned ring_bits, size_t element_count) {
  const CostWeights weights = builder.get_weights(element_count);
  const auto weigh_gate = [&](const Gate& gate) { return weights.weigh_usage(gate.get_cost().get_usage()); };
  return !uses_ots(builder) &&
         weigh_gate(*create_three_way_gate(ring_bits, weights)) <
             2 * weigh_gate(*create_rectify_gate(ring_bits, ring_bits, InputOffset::kPropagated, weights));
}

Expression select_largest_of_three(PlanBuilder& builder, unsigned ring_bits, std::vector<Expression> values,
                                   unsigned output_bits) {
  TWINFER_CHECK(values.size() == 3);
  const NarrowRing ring{.bit_count = ring_bits};
  if (uses_ots(builder)) {
    return select_larger(builder, ring, select_larger(builder, ring, values[0], values[1], 0), values[2], output_bits);
  }
  Expression largest = std::move(values.back());
  values.pop_back();
  for (Expression& value : values) {
    add_expression(value, largest, ring::kMinusOne);
  }
  add_expression(
      largest,
      apply_gate(builder, "three-way max", create_three_way_gate(ring_bits, get_weights(builder, largest)), values), 1);
  return widen_ring(builder, ring, largest, output_bits);
}

}  // namespace twinfer::protocol
