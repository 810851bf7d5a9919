#include "protocol/gates/requantize_gate.h"

#include <algorithm>
#include <numeric>
#include <optional>

#include "base/check.h"

namespace twinfer::protocol {
namespace {

unsigned sum_widths(const DigitWidths& widths) { return std::accumulate(widths.begin(), widths.end(), 0U); }

void check_widths(const RequantizeWidths& widths) {
  TWINFER_CHECK(widths.activation_bits >= 1 && widths.shift + widths.activation_bits + 3 <= widths.input_bits);
  TWINFER_CHECK(widths.input_bits <= 32 && widths.output_bits >= 1 && widths.output_bits <= 32);
}

// The weighted cost of the polynomials is_in_range and is_positive, with their tables.
uint64_t estimate_range_cost(const DigitWidths& middle, const DigitWidths& high, const CostWeights& weights) {
  const size_t online_bits = 2 * middle.size() + (high.size() > 1 ? high.size() : 0);
  return weights.weigh_usage(
             {.online_bits = 2 * online_bits,
              .dealer_bits = count_table_bits(middle) + count_product_bits(middle.size() + high.size())}) +
         estimate_comparison_cost(high, weights);
}

RangeBits compute_range_bits(GateBuilder& builder, const MaskedInput& input, const RequantizeWidths& widths,
                             const RequantizeDigits& digits) {
  PolynomialVariables variables;
  Comparison low(variables, Relation::kGreaterOrEqual);
  low.append_digits(builder, input, 0, digits.low);
  // Without a borrow, is_in_range can be is_inside itself.
  Comparison range(variables, widths.shift > 0 ? Relation::kGreater : Relation::kGreaterOrEqual);
  range.append_digits(builder, input, widths.shift, digits.middle);

  const unsigned high_offset = widths.shift + widths.activation_bits;
  const auto opened_high = std::span(input.opened_bits).subspan(high_offset, widths.input_bits - 1 - high_offset);
  const auto mask_high = std::span(input.mask_bits).subspan(high_offset, opened_high.size() + 1);
  // is_positive = c_top ^ r_top ^ [c_high > r_high without their top bits].
  Comparison sign(variables, Relation::kGreater);
  // Because the digits overlap by one bit, H is 0 or 1 exactly if the difference of every digit is.
  Monomial upper_digits_match = 0;
  unsigned offset = 0;
  for (const unsigned width : digits.high) {
    const ThresholdTable table(builder, mask_high.subspan(offset, width));
    const auto digit = opened_high.subspan(offset, width);
    const Bit previous_entry = table.look_up_entry(digit, -1);
    const Bit is_zero_or_one = previous_entry ^ table.look_up_entry(digit, 1);
    if (offset == 0) {
      range.append_shares(previous_entry ^ table.look_up_entry(digit, 0), is_zero_or_one);
      sign.append_digit(table, digit);
    } else {
      upper_digits_match |= variables.add_variable(is_zero_or_one);
      sign.append_digit(table.drop_lowest_bit(), digit.subspan(1));
    }
    offset += width - 1;
  }
  TWINFER_CHECK(offset + 1 == opened_high.size());

  Polynomial is_positive = sign.get_polynomial();
  is_positive.push_back(variables.add_variable(input.next_bit_share));
  std::vector<Polynomial> polynomials{multiply_polynomial(range.get_polynomial(), upper_digits_match), is_positive,
                                      low.get_polynomial()};
  const bool has_limit_bit = widths.range_check != RangeCheck::kNone && widths.shift > 0;
  if (has_limit_bit) {
    polynomials.push_back({range.build_equality() | upper_digits_match});
  }
  std::vector<SharedBit> bits = variables.evaluate_polynomials(builder, polynomials);
  bits[1].secret_offset = bits[1].secret_offset ^ mask_high.back();
  return {bits[0], bits[1], bits[2], has_limit_bit ? std::optional(bits[3]) : std::nullopt};
}

// `bits` are is_in_range, and with a shift also has_no_borrow and is_at_limit.
Bit share_range_bit(GateBuilder& builder, RangeCheck check, std::vector<MaskedBit> bits, const MaskedBit& is_odd,
                    SharedBit is_positive) {
  const Polynomial is_inside = bits.size() == 1 ? Polynomial{0b1} : Polynomial{0b1, 0b110};
  if (check == RangeCheck::kBoth) {
    return share_polynomial(builder, bits, is_inside,
                            {builder.share_constant(true), builder.get_secret_constant(false)});
  }
  const Monomial parity = Monomial{1} << bits.size();
  bits.push_back(is_odd);
  if (check == RangeCheck::kLower) {
    bits.back().mask = ~is_odd.mask;
    is_positive.secret_offset = ~is_positive.secret_offset;
  }
  return share_polynomial(builder, bits, multiply_polynomial(is_inside, parity), is_positive);
}

RequantizeDigits choose_requantize_digits(const RequantizeWidths& widths, const CostWeights& weights) {
  check_widths(widths);
  RequantizeDigits best{.low = choose_comparison_digits(widths.shift, weights)};
  uint64_t best_cost = UINT64_MAX;
  const unsigned table_bits = widths.input_bits - widths.shift - widths.activation_bits - 1;
  for (unsigned middle_count = 1; middle_count <= std::min(widths.activation_bits, kMaxDigitCount); ++middle_count) {
    for (unsigned high_count = 1; high_count <= std::min(table_bits - 1, kMaxDigitCount); ++high_count) {
      const DigitWidths middle = split_evenly(widths.activation_bits, middle_count);
      const DigitWidths high = split_evenly(table_bits + high_count - 1, high_count);
      if (const uint64_t cost = estimate_range_cost(middle, high, weights); cost < best_cost) {
        best.middle = middle;
        best.high = high;
        best_cost = cost;
      }
    }
  }
  return best;
}

}  // namespace

std::unique_ptr<Gate> create_requantize_gate(const RequantizeWidths& widths, const RequantizeDigits& digits) {
  check_widths(widths);
  TWINFER_CHECK(sum_widths(digits.low) == widths.shift && sum_widths(digits.middle) == widths.activation_bits);
  return create_requantize_gate(widths, [&](GateBuilder& builder, const MaskedInput& input) {
    return compute_range_bits(builder, input, widths, digits);
  });
}

std::unique_ptr<Gate> create_requantize_gate(const RequantizeWidths& widths, const RangeBitsProtocol& protocol) {
  const unsigned output_bits = widths.output_bits;
  GateBuilder builder(InputOffset::kAllowed);
  const MaskedInput input = builder.open_input(widths.input_bits - 1);
  Word opened_middle = extract_bits(input.opened, widths.shift, widths.activation_bits);
  const unsigned high_offset = widths.shift + widths.activation_bits;
  const MaskedBit is_odd{extract_plane(input.opened, high_offset), input.mask_bits[high_offset]};
  const RangeBits bits = protocol(builder, input);

  // 2^activation_bits * is_positive vanishes in a ring of at most activation_bits bits.
  const bool has_positive_term = output_bits > widths.activation_bits;
  std::vector<SharedBit> shared_bits = {bits.is_in_range};
  if (widths.shift > 0) {
    shared_bits.push_back(bits.has_no_borrow);
    if (widths.range_check != RangeCheck::kNone) {
      TWINFER_CHECK(bits.is_at_limit.has_value());
      shared_bits.push_back(*bits.is_at_limit);
    }
  }
  if (has_positive_term) {
    shared_bits.push_back(bits.is_positive);
  }
  const std::vector<MaskedBit> masked_bits = builder.open_bits(shared_bits);
  const MaskedBit& is_in_range = masked_bits.front();
  if (widths.range_check != RangeCheck::kNone) {
    builder.store_range_bit(share_range_bit(builder, widths.range_check,
                                            {masked_bits.begin(), masked_bits.end() - (has_positive_term ? 1 : 0)},
                                            is_odd, bits.is_positive));
  }

  Word mask_middle = extract_bits(input.mask, widths.shift, widths.activation_bits);
  std::optional<Word> cross_term;
  if (widths.shift > 0) {
    // borrow = opened + mask - 2 * opened * mask. The factor 2 saves the top bit of the last term's shares.
    const Bit opened_borrow = ~masked_bits[1].opened;
    const Word borrow_mask = convert_to_word(masked_bits[1].mask);
    opened_middle = opened_middle - convert_to_word(opened_borrow);
    mask_middle = mask_middle + borrow_mask;
    const unsigned bit_count = std::max(output_bits - 1, 1U);
    cross_term =
        opened_borrow * builder.deal_offset(builder.multiply_by_secret(is_in_range, borrow_mask, bit_count), bit_count);
  }
  Word output = opened_middle * builder.convert_to_ring(is_in_range, output_bits);
  SharedWord subtrahend = builder.multiply_by_secret(is_in_range, mask_middle, output_bits);
  if (cross_term) {
    output = output + (*cross_term << 1);
  }
  if (has_positive_term) {
    const SharedWord is_positive =
        builder.convert_with_offset(masked_bits.back(), output_bits - widths.activation_bits);
    output = output + (is_positive.share << widths.activation_bits);
    subtrahend.secret_offset = subtrahend.secret_offset - (is_positive.secret_offset << widths.activation_bits);
  }
  return builder.build_gate(output - builder.deal_offset(subtrahend, output_bits));
}

std::unique_ptr<Gate> create_requantize_gate(const RequantizeWidths& widths, const CostWeights& weights) {
  return create_requantize_gate(widths, choose_requantize_digits(widths, weights.ignore_flights()));
}

}  // namespace twinfer::protocol
