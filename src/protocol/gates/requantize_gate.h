// y = clamp(floor(x / 2^shift), 0, 2^activation_bits) in three flights. journal/requantize-gate.md has the derivation.
//
// Input: additive shares of x modulo 2^input_bits. With range_size = 2^(shift + activation_bits), the result is exact
// for -(2^(input_bits - 1) - 2 * range_size) <= x < 2^(input_bits - 1) - range_size.
// Output: additive shares of y modulo 2^output_bits.
//
// Flight 1 opens c = x + r. Both c and r have a low field (the shifted-out bits), a middle field (the activation bits)
// and a high field (headroom and sign). With the signed difference H = c_high - r_high,
//   borrow      = [c_low < r_low]
//   is_in_range = [H = 1] ^ ([H in {0, 1}] & [c_middle > r_middle])
//   is_positive = [H >= 1]
//   y           = is_in_range * (c_middle - r_middle - borrow) + 2^activation_bits * is_positive.
// The top bit of c enters only is_positive, and linearly, so it stays shared and is not sent.
// Flight 2 opens the digits' order and equality bits, and flight 3 the three bits above, each under a fresh mask.
//
// The out-of-range bit needs one more bit in both flights, and the third one's masks in 8 or fewer dealer bits:
//   is_at_limit = [H in {0, 1}] & [c_middle = r_middle]
//   is_inside   = is_in_range ^ (is_at_limit & !borrow), which is [0 <= floor(x / 2^shift) < 2^activation_bits]
//   upper       = is_positive ^ (is_inside & [H is odd]), and lower = !is_positive ^ (is_inside & [H is even]).
#pragma once

#include <functional>
#include <optional>

#include "protocol/gates/comparison.h"
#include "protocol/gates/gate.h"

namespace twinfer::protocol {

struct RequantizeDigits {
  DigitWidths low;
  DigitWidths middle;
  // Cover the high field without its top bit. Each has at least 2 bits and includes the top bit of the one before.
  DigitWidths high;
};

std::unique_ptr<Gate> create_requantize_gate(const RequantizeWidths& widths, const RequantizeDigits& digits);

struct RangeBits {
  SharedBit is_in_range;
  SharedBit is_positive;
  SharedBit has_no_borrow;
  std::optional<SharedBit> is_at_limit;  // Required with a RangeCheck, unless is_in_range is is_inside.
};

// The flights between the first and the last. The top bit of c is the input's next_bit_share.
using RangeBitsProtocol = std::function<RangeBits(GateBuilder&, const MaskedInput&)>;
std::unique_ptr<Gate> create_requantize_gate(const RequantizeWidths& widths, const RangeBitsProtocol& protocol);

}  // namespace twinfer::protocol
