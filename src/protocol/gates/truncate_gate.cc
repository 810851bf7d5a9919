// y = floor(x / 2^shift) in three flights, or two for a small shift. Only the bits that are shifted out are opened.
//
// Input: additive shares of x modulo 2^(shift + output_bits).
// Output: additive shares of y modulo 2^output_bits, with an offset that holds r_high.
// Flight 1 opens the low `shift` bits of c = x + r, and the bits above stay shared:
//   y = c_high - r_high - [c_low < r_low].
// Flight 2 opens the digits' order and equality bits, and flight 3 the borrow, each under a fresh mask.
#include "base/check.h"
#include "protocol/gates/comparison.h"

namespace twinfer::protocol {

std::unique_ptr<Gate> create_truncate_gate(unsigned shift, unsigned output_bits) {
  TWINFER_CHECK(shift >= 1 && output_bits >= 1 && shift + output_bits <= 32);
  GateBuilder builder(InputOffset::kPropagated);
  const MaskedInput input = builder.open_input(shift);
  const Word carry = builder.share_public_word(extract_bits(input.opened, shift, 1));
  const Word difference = extract_bits(input.high_share + carry, 0, output_bits);

  PolynomialVariables variables;
  Comparison low(variables, Relation::kGreaterOrEqual);
  low.append_digits(builder, input, 0, choose_comparison_digits(shift, 0));
  MaskedBit borrow = builder.open_bits(variables.evaluate_polynomials(builder, {low.get_polynomial()})).front();
  borrow.opened = ~borrow.opened;
  const SharedWord subtrahend = builder.convert_with_offset(borrow, output_bits);
  return builder.build_gate(SharedWord{difference - subtrahend.share,
                                       -(extract_bits(input.mask, shift, output_bits) + subtrahend.secret_offset)});
}

}  // namespace twinfer::protocol
