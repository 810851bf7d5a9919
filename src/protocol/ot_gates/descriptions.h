// The protocols of the dealer-free gates, for given networks and digits. Each takes additive shares of its input,
// computes the carries of the sum of those shares, and returns this side's additive share. See docs/internals/gates.md.
// Each has the levels of its carries, and one more.
#pragma once

#include "protocol/gates/gate.h"
#include "protocol/ot_gates/carry_network.h"

namespace twinfer::protocol {

struct OtRequantizeDigits {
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
//
// `low` covers any guard bit and the bits that are shifted out, within the levels of `levels`.
Word describe_requantize(OtGateBuilder& builder, const CarryNetwork& low, const OtRequantizeDigits& digits,
                         CarryLevels levels, unsigned output_bits, GuardBit guard_bit = GuardBit::kAbsent,
                         RangeCheck range_check = RangeCheck::kNone);

// The carries of a chained gate.
struct RequantizeChain {
  std::shared_ptr<const CarryNetwork> low;  // Null without a guard bit and a shift.
  // Over the activation bits. Continues the carry of `low`, and its top digit tests the high field.
  std::shared_ptr<const CarryNetwork> middle;
  CarryDigits high;
};

// The level after which the top digit of RequantizeChain::middle is ready.
size_t get_top_level_number(const CarryDigits& high);

// The same function with fewer bits or OTs. The middle field's carry includes the low carry, so one network gives:
//   is_inside = [H is -1 or 0] & [H + middle_carry is even]
//   y = is_inside * (middle_0 + middle_1 - 2^activation_bits + low_carry) + 2^activation_bits * [H >= 0]
// A low carry that is ready two levels before is_inside joins the word ahead of the selection, which saves a word.
Word describe_chained_requantize(OtGateBuilder& builder, const RequantizeChain& chain, unsigned output_bits,
                                 GuardBit guard_bit = GuardBit::kAbsent, RangeCheck range_check = RangeCheck::kNone);

// floor(x / 2^shift), where `network` covers any guard bit and `shift` bits. See TruncateWidths.
Word describe_truncate(OtGateBuilder& builder, const CarryNetwork& network, unsigned quotient_bits,
                       unsigned output_bits, GuardBit guard_bit = GuardBit::kAbsent);

// x modulo 2^input_bits in a wider ring, where `network` covers `input_bits` bits.
Word describe_reduce(OtGateBuilder& builder, const CarryNetwork& network, unsigned output_bits);

// max(x, 0) + addend for |x| < 2^(input_bits - 1), where `network` covers input_bits - 2 bits. If
// output_bits > input_bits, requires a result in [0, 2^(input_bits - 1)]. Where the XOR-shared `flip_bit` is 1, takes
// min(x, 0) instead.
Word describe_rectify(OtGateBuilder& builder, const CarryNetwork& network, Word addend, unsigned output_bits,
                      std::optional<Bit> flip_bit = {});

// XOR shares of [x >= 0], each as the word 0 or 1, where `network` covers all bits of x but its sign. Has only the
// levels of its carry.
Word describe_sign(OtGateBuilder& builder, const CarryNetwork& network);

}  // namespace twinfer::protocol
