// Steps without a flight.
#pragma once

#include "protocol/steps/plan_builder.h"

namespace twinfer::protocol {

// Evaluates `expression` into a buffer, unless it already is one.
Tensor store_expression(PlanBuilder& builder, const Expression& expression);

// Adds the dealer's fresh sharing of the offset, modulo 2^ring_bits. The result has no offset, and each of its shares
// alone is uniform.
Tensor share_offset(PlanBuilder& builder, const Expression& expression, unsigned ring_bits);

// A buffer of its own, without an offset modulo 2^ring_bits. Only a dealer makes its shares fresh.
Tensor store_output(PlanBuilder& builder, const Expression& expression, unsigned ring_bits);

// A tensor that repeats the node's biases.
Tensor load_constant(PlanBuilder& builder, model::TensorIndex node_index, const ring::Shape& shape);

}  // namespace twinfer::protocol
