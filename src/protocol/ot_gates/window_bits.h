// XOR shares of a window of the bits of u, the sum of the sides' shares, and of where u lies relative to that window.
//
// A digit's `reference` is its carry bit while it propagates. With d_i = (the carry into digit i) ^ reference_i, each
// digit takes one product, and so does each position within a digit:
//
//   d_(i+1) = (carry_i ^ reference_(i+1)) ^ propagate_i & d_i
//
// A single bit is a digit whose carry and reference are the late side's bit. New and unaudited.
#pragma once

#include "protocol/ot_gates/carries.h"

namespace twinfer::protocol {

// The widths of consecutive fields of u, lowest first. One more bit follows, which is the sign.
struct WindowFields {
  unsigned low_bits = 0;      // Including a guard bit.
  unsigned window_bits = 1;   // At least 1.
  unsigned range_bits = 0;    // Up to the end of a wider range.
  unsigned upper_bits = 1;    // At least 1.
  unsigned skipped_bits = 0;  // The window's lowest bits, but for the first, whose shares nobody needs.
};

struct WindowDigits {
  // 1: one carry chain. 2: digits, and then all carries. 3: digits, their carries, and the carries within them.
  unsigned level_count = 2;
  // Unless level_count is 1.
  CarryDigits low;
  CarryDigits window;
  bool halves_low_digits = false;
};

class WindowBits {
 public:
  // Takes digits.level_count levels. `bits` are this side's share.
  WindowBits(OtGateBuilder& builder, std::span<const Bit> bits, const WindowFields& fields, const WindowDigits& digits,
             bool needs_position);

  // Bit `index` of the window, and the carry into it. Not for a skipped bit.
  Bit get_bit(size_t index) const { return bits_[fields_.low_bits + index] ^ get_carry(index); }
  Bit get_carry(size_t index) const { return carries_[index].value(); }
  // Whether all bits above the window are 0.
  Bit is_in_window() const { return is_in_window_; }

  struct Position {
    OffsetForm is_in_range;  // Whether all bits above the range are 0.
    OffsetForm is_negative;
  };
  // Commits its inputs in `formula`, which is of the next level. Requires `needs_position`.
  Position build_position(Formula& formula) const;

  // A digit of an earlier level. See above.
  struct ChainDigit {
    Bit carry;
    Bit propagate;
    Bit reference;
  };

 private:
  bool is_needed(size_t index) const { return index == 0 || index > fields_.skipped_bits; }
  size_t get_window_end() const { return fields_.low_bits + fields_.window_bits; }
  // The carry into a position, XOR this, is 1 exactly if the position's bit of u is 0.
  Bit get_parity_reference(size_t position) const { return bits_[position] ^ builder_.share_one_bit(); }

  struct UpperForms;
  UpperForms commit_upper_bits(Formula& formula, bool needs_position) const;
  void evaluate_upper_forms(Formula& formula, const UpperForms& forms);
  void evaluate_in_one_level(bool needs_position);
  void evaluate_in_digits(const WindowDigits& digits, bool needs_position);

  OtGateBuilder& builder_;
  std::vector<Bit> bits_;
  WindowFields fields_;
  std::vector<std::optional<Bit>> carries_;  // Into each bit of the window.
  Bit is_even_;                              // Whether the first bit above the window is 0.
  Bit is_in_window_;
  std::array<std::vector<ChainDigit>, 2> upper_digits_;  // Of the range field, and of the upper field.
  std::vector<Bit> upper_tests_;                         // The upper field's zero tests.
};

}  // namespace twinfer::protocol
