// y = max(x, 0) in three flights, or two for narrow inputs. docs/gates.md has the derivation.
//
// Input: additive shares of a signed x modulo 2^input_bits. If output_bits > input_bits, the gate is widening and
// requires |x| <= 2^(input_bits - 2). Output: additive shares of y modulo 2^output_bits.
//
// Flight 1 opens c = x + r. With the top bits c_top and r_top, and the remaining bits c_rest and r_rest,
//   is_non_negative = c_top ^ r_top ^ [c_rest >= r_rest]
//   y               = is_non_negative * (c - r).
// A widening gate splits c and r into the top two bits (high) and the others (low), because c - r may wrap:
//   y               = is_non_negative * (c_low - r_low) + 2^(input_bits - 2) * [c_high - r_high = 1 modulo 4].
// Flight 2 opens the digits' order and equality bits, and flight 3 the one or two bits above, each under a fresh mask.
#pragma once

#include "protocol/gates/comparison.h"
#include "protocol/gates/gate.h"

namespace twinfer::protocol {

// `digits` cover input_bits - 1 bits.
std::unique_ptr<Gate> create_rectify_gate(unsigned input_bits, unsigned output_bits, InputOffset input_offset,
                                          const DigitWidths& digits);

}  // namespace twinfer::protocol
