// The two gates that need only the borrow of a field: truncation, which keeps the bits above it, and reduction, which
// keeps the field. They take three flights, or two if one table covers the field.
//
// Flight 1 opens the field of c = x + r, and the bits above stay shared:
//   floor(x / 2^shift) = c_high - r_high - [c_low < r_low]
//   x modulo 2^shift   = c_low - r_low + 2^shift * [c_low < r_low].
// Flight 2 opens the digits' order and equality bits, and flight 3 the borrow, each under a fresh mask. A truncation
// to a wider ring extends c_high - r_high in flight 3, as extend_gate.cc does.
#include "base/check.h"
#include "protocol/gates/comparison.h"

namespace twinfer::protocol {
namespace {

// [c_low >= r_low].
SharedBit compare_field(GateBuilder& builder, const MaskedInput& input, unsigned bit_count,
                        const CostWeights& weights) {
  PolynomialVariables variables;
  Comparison low(variables, Relation::kGreaterOrEqual);
  low.append_digits(builder, input, 0, choose_comparison_digits(bit_count, weights));
  return variables.evaluate_polynomials(builder, {low.get_polynomial()}).front();
}

MaskedBit negate_bit(MaskedBit bit) {
  bit.opened = ~bit.opened;
  return bit;
}

std::unique_ptr<Gate> create_comparing_gate(const TruncateWidths& widths, const CostWeights& weights) {
  const auto [shift, quotient_bits, output_bits] = widths;
  GateBuilder builder(InputOffset::kPropagated);
  const MaskedInput input = builder.open_input(shift);
  const Word carry = builder.share_public_word(extract_bits(input.opened, shift, 1));
  SharedWord quotient{extract_bits(input.high_share + carry, 0, quotient_bits),
                      -extract_bits(input.mask, shift, quotient_bits)};
  std::vector<SharedBit> bits{compare_field(builder, input, shift, weights)};
  const unsigned rest_bits = quotient_bits - 1;
  if (output_bits > quotient_bits) {
    quotient.share = builder.deal_offset(quotient, quotient_bits);
    bits.push_back({extract_plane(quotient.share, rest_bits), builder.get_secret_constant(false)});
  }
  const std::vector<MaskedBit> masked_bits = builder.open_bits(bits);
  if (output_bits > quotient_bits) {
    const SharedWord top = builder.convert_with_offset(masked_bits[1], output_bits - rest_bits);
    quotient = {extract_bits(quotient.share, 0, rest_bits) - (top.share << rest_bits),
                -(top.secret_offset << rest_bits)};
  }
  const SharedWord borrow = builder.convert_with_offset(negate_bit(masked_bits[0]), output_bits);
  return builder.build_gate(SharedWord{quotient.share - borrow.share, quotient.secret_offset - borrow.secret_offset});
}

// Shares of [first_value + digit < r_low] in the output ring, from one dealt word for each value but the largest.
Word look_up_borrow(GateBuilder& builder, const MaskedInput& input, const TruncateWidths& widths,
                    std::span<const Bit> digit, unsigned first_value) {
  if (!digit.empty()) {
    const std::span<const Bit> rest = digit.first(digit.size() - 1);
    const Word if_clear = look_up_borrow(builder, input, widths, rest, first_value);
    const Word if_set = look_up_borrow(builder, input, widths, rest, first_value + (1U << rest.size()));
    return select_word(digit.back(), if_set, if_clear);
  }
  if (first_value + 1 == 1U << widths.shift) {
    return input.opened.circuit->get_constant_word(0);
  }
  const Word difference =
      input.mask.circuit->get_constant_word(first_value) - extract_bits(input.mask, 0, widths.shift);
  return builder.deal_word(extract_bits(difference, widths.shift, 1), widths.output_bits);
}

// One flight. For a wider ring it opens all of c: x + r wraps exactly if the top bit of r is set and that of c is not.
std::unique_ptr<Gate> create_word_table_gate(const TruncateWidths& widths) {
  const auto [shift, quotient_bits, output_bits] = widths;
  const unsigned top_index = shift + quotient_bits - 1;
  const bool is_widening = output_bits > quotient_bits;
  GateBuilder builder(InputOffset::kPropagated);
  const MaskedInput input = builder.open_input(is_widening ? top_index + 1 : shift);
  Word quotient = builder.share_public_word(extract_bits(input.opened, shift, is_widening ? quotient_bits : 1));
  if (is_widening) {
    const Word mask_top = builder.deal_word(extract_bits(input.mask, top_index, 1), output_bits - quotient_bits);
    quotient = quotient + ((~input.opened_bits[top_index] * mask_top) << quotient_bits);
  } else {
    quotient = quotient + input.high_share;
  }
  const Word borrow = look_up_borrow(builder, input, widths, std::span(input.opened_bits).first(shift), 0);
  return builder.build_gate(SharedWord{quotient - borrow, -extract_bits(input.mask, shift, quotient_bits)});
}

}  // namespace

std::unique_ptr<Gate> create_truncate_gate(const TruncateWidths& widths, const CostWeights& weights) {
  TWINFER_CHECK(widths.is_valid());
  std::unique_ptr<Gate> gate = create_comparing_gate(widths, weights);
  if ((uint64_t{widths.output_bits} << widths.shift) - widths.quotient_bits <= kMaxStoredBits) {
    std::unique_ptr<Gate> table_gate = create_word_table_gate(widths);
    if (weights.weigh_usage(table_gate->get_cost().get_usage()) < weights.weigh_usage(gate->get_cost().get_usage())) {
      return table_gate;
    }
  }
  return gate;
}

std::unique_ptr<Gate> create_reduce_gate(unsigned input_bits, unsigned output_bits, const CostWeights& weights) {
  TWINFER_CHECK(input_bits >= 1 && input_bits < output_bits && output_bits <= 32);
  GateBuilder builder(InputOffset::kAbsent);
  const MaskedInput input = builder.open_input(input_bits);
  const Word opened = builder.share_public_word(extract_bits(input.opened, 0, input_bits));
  const MaskedBit borrow = negate_bit(builder.open_bits({compare_field(builder, input, input_bits, weights)}).front());
  const Word wrap = builder.convert_to_ring(borrow, output_bits - input_bits) << input_bits;
  return builder.build_gate(opened + wrap - builder.deal_input_mask(input, input_bits, output_bits));
}

}  // namespace twinfer::protocol
