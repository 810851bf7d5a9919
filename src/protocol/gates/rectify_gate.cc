#include "protocol/gates/rectify_gate.h"

#include <numeric>

#include "base/check.h"

namespace twinfer::protocol {
namespace {

// [c_high - r_high = 1 modulo 4] for the two bits from `offset` on.
SharedBit compute_high_is_one(GateBuilder& builder, const MaskedInput& input, unsigned offset) {
  const ThresholdTable table(builder, std::span(input.mask_bits).subspan(offset, 2));
  const auto digit = std::span(input.opened_bits).subspan(offset, 2);
  const Bit previous_entry = table.look_up_entry(digit, -1);
  return {previous_entry ^ table.look_up_entry(digit, 0), builder.get_secret_constant(false)};
}

}  // namespace

std::vector<SharedBit> compute_non_negative(GateBuilder& builder, std::vector<MaskedInput> inputs,
                                            const DigitWidths& digits) {
  const unsigned top_index = std::accumulate(digits.begin(), digits.end(), 1U);
  PolynomialVariables variables;
  std::vector<Polynomial> polynomials;
  for (MaskedInput& input : inputs) {
    input.mask_bits = slice_word(input.mask + input.mask.circuit->get_constant_word(1));
    Comparison middle(variables, Relation::kGreaterOrEqual);
    middle.append_digits(builder, input, 1, digits);
    // The comparison of zero digits is true.
    const Bit opened_top = digits.empty() ? ~input.opened_bits[top_index] : input.opened_bits[top_index];
    polynomials.push_back(middle.get_polynomial());
    polynomials.back().push_back(variables.add_variable(builder.share_public_bit(opened_top)));
  }
  std::vector<SharedBit> bits = variables.evaluate_polynomials(builder, polynomials);
  for (size_t index = 0; index < bits.size(); ++index) {
    bits[index].secret_offset = bits[index].secret_offset ^ inputs[index].mask_bits[top_index];
  }
  return bits;
}

std::unique_ptr<Gate> create_rectify_gate(unsigned input_bits, unsigned output_bits, InputOffset input_offset,
                                          const DigitWidths& digits) {
  TWINFER_CHECK(std::accumulate(digits.begin(), digits.end(), 2U) == input_bits);
  const bool is_widening = output_bits > input_bits;
  const unsigned low_bits = is_widening ? input_bits - 2 : input_bits;
  GateBuilder builder(input_offset);
  const MaskedInput input = builder.open_input(input_bits);
  const Word opened_low = extract_bits(input.opened, 0, low_bits);
  std::vector<SharedBit> shared_bits;
  if (is_widening) {
    shared_bits.push_back(compute_high_is_one(builder, input, low_bits));
  }
  shared_bits.push_back(compute_non_negative(builder, {input}, digits).front());
  const std::vector<MaskedBit> masked_bits = builder.open_bits(shared_bits);
  const MaskedBit& is_non_negative = masked_bits.back();

  Word output = opened_low * builder.convert_to_ring(is_non_negative, output_bits);
  if (is_widening) {
    output = output + (builder.convert_to_ring(masked_bits.front(), output_bits - low_bits) << low_bits);
  }
  const Word mask_low = extract_bits(input.mask, 0, low_bits);
  if (input_offset == InputOffset::kPropagated) {
    const SharedWord addend = builder.multiply_by_secret(is_non_negative, -mask_low, output_bits);
    return builder.build_gate(SharedWord{output + addend.share, addend.secret_offset});
  }
  const Word product = builder.deal_word(is_non_negative.mask * mask_low, output_bits);
  const Word complement = builder.deal_input_mask(input, low_bits, output_bits) - product;
  return builder.build_gate(output - select_word(is_non_negative.opened, complement, product));
}

std::unique_ptr<Gate> create_rectify_gate(unsigned input_bits, unsigned output_bits, InputOffset input_offset,
                                          const CostWeights& weights) {
  TWINFER_CHECK(input_bits >= 2 && input_bits <= 32);
  return create_rectify_gate(input_bits, output_bits, input_offset, choose_comparison_digits(input_bits - 2, weights));
}

}  // namespace twinfer::protocol
