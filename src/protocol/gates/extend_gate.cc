// y = x in a wider ring, in one flight.
//
// Input: additive shares of x modulo 2^input_bits, with 0 <= x < 2^(input_bits - 1). Output: additive shares of x
// modulo 2^output_bits. The flight opens c = x + r. Because the top bit of x is clear, the sum wrapped exactly if the
// top bit of r is set and the top bit of c is clear:
//   y = c - r + 2^input_bits * r_top * (1 - c_top).
#include "base/check.h"
#include "protocol/gates/gate.h"
#include "protocol/gates/gate_builder.h"

namespace twinfer::protocol {

std::unique_ptr<Gate> create_extend_gate(unsigned input_bits, unsigned output_bits, InputOffset input_offset) {
  TWINFER_CHECK(input_bits < output_bits && output_bits <= 32);
  GateBuilder builder(input_offset);
  const MaskedInput input = builder.open_input(input_bits);
  const Word opened = extract_bits(input.opened, 0, input_bits);
  const Word difference = builder.share_public_word(opened) - builder.deal_input_mask(input_bits, output_bits);
  const Word mask_top = builder.deal_word(extract_bits(input.mask, input_bits - 1, 1), output_bits - input_bits);
  const Word wrap = mask_top - mask_top * extract_bits(input.opened, input_bits - 1, 1);
  return builder.build_gate(difference + (wrap << input_bits));
}

}  // namespace twinfer::protocol
