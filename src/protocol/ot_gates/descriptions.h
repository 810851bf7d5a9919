// The protocols of the dealer-free gates, for given digits. Each takes additive shares of its input, computes the
// carries of the sum of those shares, and returns this side's additive share. See docs/gates.md.
// Each has the levels of its carries, and one more.
#pragma once

#include "protocol/gates/gate.h"
#include "protocol/ot_gates/carries.h"

namespace twinfer::protocol {

struct OtRequantizeDigits {
  CarryDigits low;     // The bits that are shifted out, including a guard bit.
  CarryDigits middle;  // The activation bits.
  CarryDigits high;    // The remaining input bits, except the top one. At least two bits.
};

// clamp(floor(x / 2^shift), 0, 2^activation_bits), on the domain that model::Requantize states.
//
// With H the signed sum of the sides' high fields, and the middle carry taken without the low carry:
//   is_in_range = [H is -1 or 0] & [H + middle_carry is even]
//   y = is_in_range * (middle_0 + middle_1 - 2^activation_bits + low_carry) + 2^activation_bits * [H >= 0]
// The domain's slack lets the first test ignore the top bit of H. This decomposition is new and unaudited.
//
// The out-of-range bit takes the same flights:
//   is_at_limit = [H is -1 or 0] & [middle_0 + middle_1 = 2^activation_bits - 1]
//   is_inside   = is_in_range ^ (is_at_limit & low_carry), which is [0 <= floor(x / 2^shift) < 2^activation_bits]
//   upper       = [H >= 0] ^ (is_inside & [H is even]), and lower = [H < 0] ^ (is_inside & [H is odd])
Word describe_requantize(OtGateBuilder& builder, const OtRequantizeDigits& digits, CarryLevels levels,
                         unsigned output_bits, GuardBit guard_bit = GuardBit::kAbsent,
                         RangeCheck range_check = RangeCheck::kNone);

// The same function in six flights, with fewer bits. Needs a low field, and not CarryLevels::kOne.
//
// The second level joins the low digits, and groups of `group_size` middle digits and zero tests. The third joins those
// to is_inside, and converts the low carry. The fourth multiplies the word, and the fifth extends it:
//   y = is_inside * (middle_0 + middle_1 - 2^activation_bits + low_carry) + 2^activation_bits * [H >= 0]
Word describe_long_requantize(OtGateBuilder& builder, const OtRequantizeDigits& digits, CarryLevels levels,
                              size_t group_size, unsigned output_bits, GuardBit guard_bit = GuardBit::kAbsent,
                              RangeCheck range_check = RangeCheck::kNone);

// floor(x / 2^shift), where `digits` cover any guard bit and `shift` bits. See TruncateWidths.
Word describe_truncate(OtGateBuilder& builder, const CarryDigits& digits, CarryLevels levels, unsigned quotient_bits,
                       unsigned output_bits, GuardBit guard_bit = GuardBit::kAbsent);

// x modulo 2^input_bits in a wider ring, where `digits` cover `input_bits` bits.
Word describe_reduce(OtGateBuilder& builder, const CarryDigits& digits, CarryLevels levels, unsigned output_bits);

// max(x, 0) + addend for |x| < 2^(input_bits - 1), where `digits` cover input_bits - 2 bits. If
// output_bits > input_bits, requires a result in [0, 2^(input_bits - 1)]. Where the XOR-shared `flip_bit` is 1, takes
// min(x, 0) instead.
Word describe_rectify(OtGateBuilder& builder, const CarryDigits& digits, CarryLevels levels, Word addend,
                      unsigned output_bits, std::optional<Bit> flip_bit = {});

// XOR shares of [x >= 0], each as the word 0 or 1, where `digits` cover all bits of x but its sign. Has only the levels
// of its carry.
Word describe_sign(OtGateBuilder& builder, const CarryDigits& digits, CarryLevels levels);

}  // namespace twinfer::protocol
