// y = max(x_0, x_1, 0) in three flights, which gives max(a, b, c) = c + max(a - c, b - c, 0) in one level.
//
// Flight 1 opens both inputs, which also opens x_0 - x_1 under the difference of the masks. Flights 2 and 3 compute
// and open the three signs as the rectify gate does, each under a fresh mask, and
//   y = [x_0 >= x_1] ? [x_0 >= 0] * x_0 : [x_1 >= 0] * x_1.
#include "protocol/gates/rectify_gate.h"

namespace twinfer::protocol {
namespace {

// A secret of the dealer, with shares of it and of its product with the mask of the selecting bit.
struct Factor {
  Word secret;
  Word share;
  Word selector_product_share;
};

Word multiply_by_bit(Bit opened, Word share, Word mask_product_share) {
  return select_word(opened, share - mask_product_share, mask_product_share);
}

// Shares of sign * selector * factor.
Word multiply_by_bits(GateBuilder& builder, const MaskedBit& sign, const MaskedBit& selector, const Factor& factor,
                      unsigned ring_bits) {
  const Word sign_product = sign.mask * factor.secret;
  const Word product = multiply_by_bit(sign.opened, factor.share, builder.deal_word(sign_product, ring_bits));
  const Word selector_product = multiply_by_bit(sign.opened, factor.selector_product_share,
                                                builder.deal_word(selector.mask * sign_product, ring_bits));
  return multiply_by_bit(selector.opened, product, selector_product);
}

}  // namespace

std::unique_ptr<Gate> create_three_way_gate(unsigned ring_bits) {
  GateBuilder builder(InputOffset::kAbsent);
  std::vector<MaskedInput> inputs = builder.open_inputs(ring_bits, 2);
  const Word opened_difference = inputs[0].opened - inputs[1].opened;
  inputs.push_back({.opened = opened_difference,
                    .mask = inputs[0].mask - inputs[1].mask,
                    .opened_bits = slice_word(opened_difference)});
  const std::vector<MaskedBit> signs =
      builder.open_bits(compute_non_negative(builder, inputs, choose_comparison_digits(ring_bits - 2, 0)));

  MaskedBit selector = signs[2];
  const Factor one{convert_to_word(builder.get_secret_constant(true)), convert_to_word(builder.share_constant(true)),
                   builder.deal_word(convert_to_word(selector.mask), ring_bits)};
  const auto select_input = [&](size_t index) {
    const MaskedInput& input = inputs[index];
    const Factor mask{input.mask, input.mask_share, builder.deal_word(selector.mask * input.mask, ring_bits)};
    const Word minuend = input.opened * multiply_by_bits(builder, signs[index], selector, one, ring_bits);
    return minuend - multiply_by_bits(builder, signs[index], selector, mask, ring_bits);
  };
  const Word first = select_input(0);
  selector.opened = ~selector.opened;
  return builder.build_gate(first + select_input(1));
}

}  // namespace twinfer::protocol
