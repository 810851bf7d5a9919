// y = max(x_0, x_1, 0) in three flights, which gives max(a, b, c) = c + max(a - c, b - c, 0) in one level.
//
// Flight 1 opens both inputs, which also opens x_0 - x_1 under the difference of the masks. Flights 2 and 3 compute
// and open the three signs as the rectify gate does, each under a fresh mask, and
//   y = [x_0 >= x_1] ? [x_0 >= 0] * x_0 : [x_1 >= 0] * x_1.
// With x_k = c_k - r_k, each sign's product with r_k is p_k + opened sign * (r_k - 2 p_k), where the dealer knows
// p_k = sign's mask * r_k. The selection between p_0 and p_1 takes one dealt word and the output's offset.
#include "protocol/gates/rectify_gate.h"

namespace twinfer::protocol {
namespace {

// Shares of sign * selector. `selector_share` holds shares of the selector in the ring.
Word multiply_bits(GateBuilder& builder, const MaskedBit& sign, const MaskedBit& selector, Word selector_share,
                   unsigned ring_bits) {
  const Word product =
      builder.deal_offset(builder.multiply_by_secret(selector, convert_to_word(sign.mask), ring_bits), ring_bits);
  return select_word(sign.opened, selector_share - product, product);
}

}  // namespace

std::unique_ptr<Gate> create_three_way_gate(unsigned ring_bits, const CostWeights& weights) {
  GateBuilder builder(InputOffset::kPropagated);
  std::vector<MaskedInput> inputs = builder.open_inputs(ring_bits, 2);
  const Word opened_difference = inputs[0].opened - inputs[1].opened;
  inputs.push_back({.opened = opened_difference,
                    .mask = inputs[0].mask - inputs[1].mask,
                    .opened_bits = slice_word(opened_difference)});
  const std::vector<MaskedBit> signs = builder.open_bits(
      compute_non_negative(builder, inputs, choose_comparison_digits(ring_bits - 2, weights.ignore_flights())));

  MaskedBit selector = signs[2];
  Word selector_share = builder.convert_to_ring(selector, ring_bits);
  const std::array products{signs[0].mask * inputs[0].mask, signs[1].mask * inputs[1].mask};
  SharedWord output = builder.multiply_by_secret(selector, products[1] - products[0], ring_bits);
  output.secret_offset = output.secret_offset - products[1];
  for (size_t index = 0; index < 2; ++index) {
    const MaskedInput& input = inputs[index];
    output.share =
        output.share + input.opened * multiply_bits(builder, signs[index], selector, selector_share, ring_bits);
    const SharedWord rest = builder.multiply_by_secret(selector, input.mask - (products[index] << 1), ring_bits);
    output.share = output.share - signs[index].opened * builder.deal_offset(rest, ring_bits);
    selector.opened = ~selector.opened;
    selector_share = convert_to_word(builder.share_constant(true)) - selector_share;
  }
  return builder.build_gate(output);
}

}  // namespace twinfer::protocol
