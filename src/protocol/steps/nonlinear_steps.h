// The non-linear functions that the lowering composes from the gates of a GateBackend.
#pragma once

#include "protocol/gates/gate.h"
#include "protocol/ot_gates/ot_gate.h"
#include "protocol/steps/plan_builder.h"

namespace twinfer::protocol {

// The input of a gate that shifts. In Mode::kPair it may still lack the C of some convolutions, which the gate adds.
struct Accumulator {
  Expression value;
  std::optional<ProductRecord> products;

  GuardBit get_guard_bit() const { return products ? GuardBit::kPresent : GuardBit::kAbsent; }
};

// Values in [minimum, minimum + 2^(bit_count - 1)), which are shared modulo 2^bit_count.
struct NarrowRing {
  int64_t minimum = 0;
  unsigned bit_count = 0;
};

// Shares modulo 2^output_bits. Returns `input` if that ring is no wider. Otherwise even arbitrary shares give a value
// in [minimum - 2^(bit_count - 1), minimum + 2^bit_count - 2].
Expression widen_ring(PlanBuilder& builder, const NarrowRing& ring, const Expression& input, unsigned output_bits);

// The same, but arbitrary shares give a value in the ring's range. Takes more flights. `input` has no offset.
Expression reduce_to_range(PlanBuilder& builder, const NarrowRing& ring, const Expression& input, unsigned output_bits);

// The same, but a value above `maximum` then becomes `maximum`. That takes two more gates, unless the range ends there.
Expression clamp_to_range(PlanBuilder& builder, const NarrowRing& ring, int64_t maximum, const Expression& input,
                          unsigned output_bits);

// max(left, right) modulo 2^max(ring.bit_count, output_bits), for |left - right| < 2^(ring.bit_count - 1). Only a wider
// output requires the values to be in the ring's range, and |left - right| <= 2^(ring.bit_count - 2). Other
// gates of the node run in the same flights on `parallel_element_count` elements.
Expression select_larger(PlanBuilder& builder, const NarrowRing& ring, const Expression& left, const Expression& right,
                         unsigned output_bits, size_t parallel_element_count = 0);

// Whether select_largest_of_three() costs less than two calls of select_larger().
bool is_three_way_cheaper(const PlanBuilder& builder, unsigned ring_bits, size_t element_count);

// The maximum of three values modulo 2^max(ring_bits, output_bits), whose differences have magnitudes below
// 2^(ring_bits - 1). Only a wider output requires the maximum to be in [0, 2^(ring_bits - 1)).
Expression select_largest_of_three(PlanBuilder& builder, unsigned ring_bits, std::vector<Expression> values,
                                   unsigned output_bits);

}  // namespace twinfer::protocol
