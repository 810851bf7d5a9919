#include "protocol/steps/nonlinear_steps.h"

#include <algorithm>

#include "protocol/backends/gate_backend.h"

namespace twinfer::protocol {
namespace {

Expression add_expressions(Expression sum, const Expression& addend, int64_t multiplier = 1) {
  add_expression(sum, addend, multiplier);
  return sum;
}

}  // namespace

Expression widen_ring(PlanBuilder& builder, const NarrowRing& ring, const Expression& input, unsigned output_bits) {
  if (output_bits <= ring.bit_count) {
    return input;
  }
  return add_constant(
      builder.get_backend().apply_extend(builder, ring.bit_count, output_bits, add_constant(input, -ring.minimum)),
      ring.minimum);
}

Expression reduce_to_range(PlanBuilder& builder, const NarrowRing& ring, const Expression& input,
                           unsigned output_bits) {
  const unsigned value_bits = ring.bit_count - 1;
  if (output_bits <= value_bits) {
    return input;
  }
  return add_constant(
      builder.get_backend().apply_reduce(builder, value_bits, output_bits, add_constant(input, -ring.minimum)),
      ring.minimum);
}

// min(value, maximum) = value - max(value - maximum, 0).
Expression clamp_to_range(PlanBuilder& builder, const NarrowRing& ring, int64_t maximum, const Expression& input,
                          unsigned output_bits) {
  const unsigned value_bits = ring.bit_count - 1;
  const int64_t level_count = maximum - ring.minimum + 1;
  // The difference needs one more bit than the values. Release 0.1.0 wrote at most 14.
  if (level_count >= int64_t{1} << std::min(value_bits, output_bits) || ring.bit_count > 32) {
    return reduce_to_range(builder, ring, input, output_bits);
  }
  const Expression value = reduce_to_range(builder, ring, input, ring.bit_count);
  const Expression excess = builder.get_backend().apply_rectify(
      builder, ring.bit_count, ring.bit_count, add_constant(value, -maximum), builder.get_weights(value));
  return widen_ring(builder, ring, add_expressions(value, excess, -1), output_bits);
}

// max(left, right) = right + max(left - right, 0).
Expression select_larger(PlanBuilder& builder, const NarrowRing& ring, const Expression& left, const Expression& right,
                         unsigned output_bits, size_t parallel_element_count) {
  const CostWeights weights = builder.get_weights(left.shape.get_element_count() + parallel_element_count);
  const Expression difference = add_expressions(left, right, -1);
  const GateBackend& backend = builder.get_backend();
  if (output_bits > ring.bit_count) {
    if (auto larger = backend.apply_widening_rectify(builder, ring, output_bits, difference, right, weights)) {
      return *std::move(larger);
    }
  }
  Expression rectified =
      backend.apply_rectify(builder, ring.bit_count, std::max(ring.bit_count, output_bits), difference, weights);
  return add_expressions(std::move(rectified), widen_ring(builder, ring, right, output_bits));
}

bool is_three_way_cheaper(const PlanBuilder& builder, unsigned ring_bits, size_t element_count) {
  return builder.get_backend().is_three_way_cheaper(ring_bits, builder.get_weights(element_count));
}

Expression select_largest_of_three(PlanBuilder& builder, unsigned ring_bits, std::vector<Expression> values,
                                   unsigned output_bits) {
  TWINFER_CHECK(values.size() == 3);
  return builder.get_backend().select_largest_of_three(builder, ring_bits, std::move(values), output_bits);
}

}  // namespace twinfer::protocol
