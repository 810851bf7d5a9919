// A product z = x * y of two secret tensors, for any bilinear *, in one flight.
//
//   Inputs:  party i has x_i and y_i, and the masks A_i and B_i from its bundle.
//   Sent:    e_i = x_i - A_i and f_i = y_i - B_i, modulo the output's ring.
//   Output:  z_i = (x_i + e_j) * y_i + A_i * f_j for j = 1 - i, and C = A_0 * B_1 + A_1 * B_0.
//
// A sum of squares has y = x and B = A, and sends one message. A dealer keeps C as the output's offset. Without a
// dealer, each party adds its share of C.
//
// Secrecy: each mask serves one message of one scan. A mask that served two, as a convolution's weight mask does, would
// leave the results exact and reveal differences of activations.
#pragma once

#include "model/product.h"
#include "protocol/steps/plan_builder.h"

namespace twinfer::protocol {

// `factors` has the expression of each of the node's inputs.
Expression apply_product(PlanBuilder& builder, const model::ProductShape& shape, std::span<const Expression> factors,
                         unsigned ring_bits);

}  // namespace twinfer::protocol
