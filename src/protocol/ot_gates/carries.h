// The carry out of the sum of the two sides' own shares, in two levels: one evaluates digits, and the next joins them.
// A short gate does both in one formula.
//
// Comparing the shares themselves in digits follows CrypTFlow2 (Rathee et al., 2020) and Cheetah (Huang, Lu, Hong and
// Ding, 2022). New and unaudited: the formulas in place of 1-of-N OTs, and the halved digits.
#pragma once

#include <span>
#include <vector>

#include "protocol/ot_gates/formula.h"

namespace twinfer::protocol {

// Lowest digit first.
using CarryDigits = std::vector<unsigned>;

// How a gate computes its carries.
enum class CarryLevels {
  kTwoHalved,  // The fewest bits.
  kTwo,        // Fewer OTs.
  kOne,        // A short gate: one flight less and the fewest OTs, for about half as many bits more.
};

constexpr size_t count_levels(CarryLevels levels) { return levels == CarryLevels::kOne ? 1 : 2; }

// In a wider digit, halving saves fewer bits than its additional OTs cost.
inline constexpr unsigned kMaxHalvedDigitBits = 3;

unsigned count_bits(const CarryDigits& digits);
// The fewest digits of at most `max_width` bits. Their widths differ by at most one, and the wider ones are lower.
CarryDigits split_into_digits(unsigned bit_count, unsigned max_width);

// The bits of this side's share, lowest first, after the guard bit if there is one.
std::vector<Bit> slice_input(OtGateBuilder& builder, GuardBit guard_bit);

// An XOR-shared bit: the share of `form`, XOR `offset`.
struct OffsetForm {
  Form form;
  Bit offset;
};

Bit share_form(Formula& formula, const OffsetForm& bit);

// XOR shares. The digit's outgoing carry is its incoming carry if `propagate` is set, and otherwise `carry`.
struct Digit {
  Bit carry;
  Bit propagate;
};

// A digit whose inputs are committed, but which is not yet evaluated.
struct DigitForms {
  OffsetForm carry;
  // For a halved digit, this is the propagate bit XOR the carry.
  OffsetForm propagate;
  bool is_halved = false;
  Bit propagating_carry;  // Unless halved, the value of `carry` while the digit propagates, which the late side knows.
  // Only of a lowest digit: their product is 1 exactly if it would propagate a carry. The smallest is first.
  std::vector<Form> lowest_propagate_factors;
};

// `inputs` are the committed `bits`. A lowest digit has no incoming carry and never propagates.
DigitForms build_digit_forms(Formula& formula, std::span<const Bit> bits, std::span<const Form> inputs, bool is_lowest);
// For each digit of `inputs`, which are the committed `bits`.
std::vector<DigitForms> build_digits(Formula& formula, std::span<const Bit> bits, std::span<const Form> inputs,
                                     const CarryDigits& digits);
// Commits the digits at the start of `bits`. With kTwoHalved, halves those for which that takes fewer bits.
std::vector<DigitForms> add_digits(Formula& formula, std::span<const Bit> bits, const CarryDigits& digits,
                                   CarryLevels levels, bool has_incoming_carry = false);
std::vector<Digit> evaluate_digits(Formula& formula, const std::vector<DigitForms>& digits);

struct JoinedDigits {
  OffsetForm carry;  // The outgoing carry, which is 0 without digits.
  // Their product is 1 exactly if all digits but the lowest propagate. The carry evaluates each. The largest is last.
  std::vector<Form> propagate_factors;
};

// Commits the digits' shares in the next level's `formula`.
JoinedDigits join_digits(Formula& formula, std::span<const Digit> digits);
// The same for digits of `formula` itself, none of which is halved.
OffsetForm join_digit_forms(Formula& formula, const std::vector<DigitForms>& digits);

inline constexpr size_t kZeroTestGroupSize = 5;

// Forms that are all 1 exactly if the sum of the sides' `bits` is -1 or 0, modulo 2^bits.size(). There is one for each
// kZeroTestGroupSize bits above the lowest.
std::vector<Form> build_zero_tests(Formula& formula, std::span<const Bit> bits, std::span<const Form> inputs);

}  // namespace twinfer::protocol
