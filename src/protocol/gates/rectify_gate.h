// y = max(x, 0) in three flights, or two for narrow inputs. journal/requantize-gate.md has the derivation.
//
// Input: additive shares of a signed x modulo 2^input_bits, with |x| < 2^(input_bits - 1). If output_bits >
// input_bits, the gate is widening and requires |x| <= 2^(input_bits - 2).
// Output: additive shares of y modulo 2^output_bits.
//
// Flight 1 opens c = x + r. With the top bit and the middle bits (all but the top and the lowest) of c and of
// s = r + 1,
//   is_non_negative = c_top ^ s_top ^ [c_middle >= s_middle]
//   y               = is_non_negative * (c - r).
// Without the lowest bit, is_non_negative is arbitrary for x = 0, where both values give y = 0.
// A widening gate splits c and r into the top two bits (high) and the others (low), because c - r may wrap:
//   y               = is_non_negative * (c_low - r_low) + 2^(input_bits - 2) * [c_high - r_high = 1 modulo 4].
// Flight 2 opens the digits' order and equality bits, and flight 3 the one or two bits above, each under a fresh mask.
#pragma once

#include "protocol/gates/comparison.h"
#include "protocol/gates/gate.h"

namespace twinfer::protocol {

// is_non_negative for each input, in one flight or none.
std::vector<SharedBit> compute_non_negative(GateBuilder& builder, std::vector<MaskedInput> inputs,
                                            const DigitWidths& digits);

// `digits` cover input_bits - 2 bits.
std::unique_ptr<Gate> create_rectify_gate(unsigned input_bits, unsigned output_bits, InputOffset input_offset,
                                          const DigitWidths& digits);

}  // namespace twinfer::protocol
