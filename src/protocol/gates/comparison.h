// Comparison of an opened number with the dealer's mask, digit by digit. For each digit the dealer shares a threshold
// table, so a look-up at the opened digit gives shares of its order and equality without interaction. A polynomial
// combines the digits.
#pragma once

#include <span>
#include <vector>

#include "protocol/gates/gate.h"
#include "protocol/gates/gate_builder.h"
#include "protocol/gates/polynomial.h"

namespace twinfer::protocol {

// Lowest digit first.
using DigitWidths = std::vector<unsigned>;

// Shares of entry[v] = [mask digit < v] for 0 <= v <= 2^width. The first and the last entry are constants.
class ThresholdTable {
 public:
  // Costs 2^width - 1 dealer bits.
  ThresholdTable(GateBuilder& builder, std::span<const Bit> mask_digit);

  // Shares of entry[digit + addend] for a public digit and -1 <= addend <= 1. entry[-1] is the complement of
  // entry[2^width - 1], so that entry[v] ^ entry[v + 1] = [mask digit = v modulo 2^width] holds for v = -1 too.
  Bit look_up_entry(std::span<const Bit> digit, int addend) const;

  // The table of the mask digit without its lowest bit. Costs nothing.
  ThresholdTable drop_lowest_bit() const;

 private:
  Bit select_entry(std::span<const Bit> digit, int first_index) const;

  std::vector<Bit> entries_;
};

enum class Relation { kGreater, kGreaterOrEqual };

// The polynomial of [opened `relation` mask], built from the lowest digit up.
class Comparison {
 public:
  Comparison(PolynomialVariables& variables, Relation relation) : variables_(variables), relation_(relation) {}

  void append_digit(const ThresholdTable& table, std::span<const Bit> opened_digit);
  // Deals a table for each digit of the input's bits from `offset` on.
  void append_digits(GateBuilder& builder, const MaskedInput& input, unsigned offset, const DigitWidths& widths);
  // result = order ^ (equal & result).
  void append_shares(Bit order, Bit equal);

  const Polynomial& get_polynomial() const { return polynomial_; }
  // [opened = mask]. Adds a variable for the lowest digit, which the relation does not need.
  Monomial build_equality();

 private:
  PolynomialVariables& variables_;
  Relation relation_;
  Polynomial polynomial_;
  Bit lowest_equality_;
  Monomial upper_equality_ = 0;
};

// Bounds the search. More digits cost more products than their smaller tables save.
inline constexpr unsigned kMaxDigitCount = 7;

// `digit_count` widths that differ by at most 1 and sum to `bit_count`.
DigitWidths split_evenly(unsigned bit_count, unsigned digit_count);
uint64_t count_table_bits(const DigitWidths& widths);
// The dealer bits of a polynomial that has the form of a comparison and the degree `degree`.
uint64_t count_product_bits(size_t degree);
// The weighted cost of a Comparison, without the opening of its result.
uint64_t estimate_comparison_cost(const DigitWidths& widths, const CostWeights& weights);
// The cheapest digits. Combining several takes a flight.
DigitWidths choose_comparison_digits(unsigned bit_count, const CostWeights& weights);

}  // namespace twinfer::protocol
