// y = x in a wider ring, in one flight of one bit.
//
// Input: additive shares of x modulo 2^input_bits, with 0 <= x < 2^(input_bits - 1). Output: additive shares of x
// modulo 2^output_bits. Each share is a top bit and a rest. Because the top bit of x is clear, the carry out of the
// sum of the rests equals the XOR of the top bits, which the flight opens under a mask and converts to the ring:
//   y = rest_0 + rest_1 - 2^(input_bits - 1) * (top_0 ^ top_1).
#include "base/check.h"
#include "protocol/gates/gate.h"
#include "protocol/gates/gate_builder.h"

namespace twinfer::protocol {

std::unique_ptr<Gate> create_extend_gate(unsigned input_bits, unsigned output_bits, InputOffset input_offset) {
  TWINFER_CHECK(input_bits >= 1 && input_bits < output_bits && output_bits <= 32);
  const unsigned rest_bits = input_bits - 1;
  GateBuilder builder(input_offset);
  const Word share = builder.share_input(input_bits);
  const Word rest = extract_bits(share, 0, rest_bits);
  const MaskedBit carry =
      builder.open_bits({{extract_plane(share, rest_bits), builder.get_secret_constant(false)}}).front();
  const Word carry_share = builder.convert_to_ring(carry, output_bits - rest_bits);
  return builder.build_gate(rest - (carry_share << rest_bits));
}

}  // namespace twinfer::protocol
