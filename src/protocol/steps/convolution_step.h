// A convolution z = W * y with masks A and B, in one flight and with one product per party.
//
//   Inputs:  party i has y_i, the public F = W - B, its share B_i, and A_i from its bundle.
//   Opened:  E = y - A, modulo the output's ring.
//   Output:  z_i = bias_i + (F + 2 B_i) * (E + 2 A_i) / 2, with the offset C = (B_0 - B_1) * (A_1 - A_0).
//
// Both parties take F and E as the integer sums of their two messages, and compute the product with one more bit than
// the ring. Both products then have the parity of F * E, so the halves add up exactly if one party rounds up and the
// other down. A ring that fills its words has no spare bit and takes two products, for the same offset:
//
//   z_i = bias_i + B_i * (E + 2 A_i) + F * (A_i + E at one party, A_i at the other).
//
// Secrecy: the messages are y_i - A_i and W_i - B_i, as in Beaver's protocol, and each product is a local function of
// them and of the party's own seeds. z_i and C leave their holders only under a fresh mask.
//
// A dealer keeps C as the tensor's offset. Without a dealer, each party adds its share C_i, in the gate that
// consumes the product or in a further stage. Short fractions give shares v_i of W * A, and C_i = v_i - (F + 2 B_i) *
// A_i. That term cancels the one in z_i, so the party computes neither: it adds v_i, and takes A_i = 0 after sending E.
//
// Convolutions of the same tensor are one product with their weights stacked, so they share one opening. The same
// holds for convolutions of concatenations that contain the tensor.
#pragma once

#include "protocol/steps/plan_builder.h"

namespace twinfer::protocol {

struct OpenedInput {
  Tensor operand;                        // E + 2 A_i. Its offset buffer holds the dealer's A_1 - A_0.
  std::optional<Tensor> second_operand;  // Only in a ring that fills its words.
  std::vector<size_t> opening_indexes;   // Of the parts, in PairBundleLayout::openings. Only in Mode::kPair.
};

OpenedInput open_input(PlanBuilder& builder, const Expression& input, unsigned ring_bits);

// The opening of the concatenation of the parts, without a further message.
OpenedInput concatenate_openings(PlanBuilder& builder, std::span<const OpenedInput> parts);

// With `is_share_deferred`, which requires Mode::kPair, the result lacks C. See PlanBuilder::add_product_sum().
Tensor apply_convolution(PlanBuilder& builder, model::TensorIndex node_index, const OpenedInput& input,
                         unsigned ring_bits, bool is_share_deferred);

}  // namespace twinfer::protocol
