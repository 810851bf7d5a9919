// A convolution z = W * y with a Beaver triple (A, B, C = B * A), in one flight.
//
//   Inputs:  party i has y_i, W_i, the public F = W - B, and A_i from its bundle's seed.
//   Opened:  E = y - A, modulo the output's ring.
//   Output:  z_i = bias_i + F * A_i + W_i * E, with the offset C. F * A_i runs while E is in flight.
//
// Convolutions of the same tensor are one product with their weights stacked, so they share one opening. The same
// holds for convolutions of concatenations that contain the tensor.
#pragma once

#include "protocol/steps/plan_builder.h"

namespace twinfer::protocol {

struct OpenedInput {
  Tensor mask;    // A_i. Its offset buffer holds the dealer's A.
  Tensor opened;  // E.
};

OpenedInput open_input(PlanBuilder& builder, const Expression& input, unsigned ring_bits);

// The opening of the concatenation of the parts, without a further message.
OpenedInput concatenate_openings(PlanBuilder& builder, std::span<const OpenedInput> parts);

Tensor apply_convolution(PlanBuilder& builder, model::TensorIndex node_index, const OpenedInput& input,
                         unsigned ring_bits);

}  // namespace twinfer::protocol
