#include "protocol/ot_gates/carries.h"

#include <algorithm>
#include <numeric>

namespace twinfer::protocol {
namespace {

// From this width on, a lowest digit takes fewer bits as two digits that its own formula joins.
constexpr size_t kMinSplitDigitBits = 4;

// The carry out of the sum of the sides' halves of `bits`. Side `rounding_side` rounds its half up, and the other down.
OffsetForm add_half_digit(Formula& formula, std::span<const Bit> bits, Side rounding_side) {
  OtGateBuilder& builder = formula.get_builder();
  Bit increment = bits[0] & builder.get_constant_bit(builder.get_side() == rounding_side);
  std::vector<Bit> half;
  for (const Bit bit : bits.subspan(1)) {
    half.push_back(bit ^ increment);
    increment = bit & increment;
  }
  // A half that is rounded up to 2^half.size() is a carry by itself, and its other bits are 0.
  return {build_digit_forms(formula, half, formula.add_inputs(half), true).carry.form, increment};
}

// Of two adjacent digits.
struct Link {
  Form carry_difference;
  Form upper_propagate;
};

// The outgoing carry of the highest digit, XOR that digit's `carry`. The upper links share the products of their
// propagate bits, and the lower ones are one factor.
Form join_links(Formula& formula, std::span<const Link> links, std::vector<Form>& propagate_factors) {
  if (links.empty()) {
    return {};
  }
  const size_t lower_count = (links.size() - 1) / 2;
  const Form lower = join_links(formula, links.first(lower_count), propagate_factors);
  Form sum;
  Form is_propagated;
  for (size_t index = links.size(); index-- > lower_count;) {
    const auto& [difference, propagate] = links[index];
    is_propagated = index + 1 == links.size() ? propagate : formula.multiply_forms(propagate, is_propagated);
    sum = sum ^ formula.multiply_forms(index == lower_count ? lower ^ difference : difference, is_propagated);
  }
  propagate_factors.push_back(is_propagated);
  return sum;
}

}  // namespace

unsigned count_bits(const CarryDigits& digits) { return std::reduce(digits.begin(), digits.end()); }

CarryDigits split_into_digits(unsigned bit_count, unsigned max_width) {
  CarryDigits digits;
  for (unsigned count = ring::divide_rounding_up(bit_count, max_width); count > 0; --count) {
    digits.push_back(ring::divide_rounding_up(bit_count, count));
    bit_count -= digits.back();
  }
  return digits;
}

std::vector<Bit> slice_input(OtGateBuilder& builder, GuardBit guard_bit) {
  std::vector<Bit> bits = slice_word(builder.get_input());
  if (guard_bit == GuardBit::kPresent) {
    bits.insert(bits.begin(), extract_plane(builder.get_input(1), 0));
  }
  return bits;
}

Bit share_form(Formula& formula, const OffsetForm& bit) { return formula.share_form(bit.form) ^ bit.offset; }

// The carry is the late side's bit at the highest position at which both sides' bits are equal.
DigitForms build_digit_forms(Formula& formula, std::span<const Bit> bits, std::span<const Form> inputs,
                             bool is_lowest) {
  const Bit zero = formula.get_builder().get_constant_bit(false);
  if (is_lowest && inputs.size() >= kMinSplitDigitBits) {
    const auto lower_bits = static_cast<unsigned>(inputs.size() / 2);
    const std::vector<DigitForms> halves =
        build_digits(formula, bits, inputs, {lower_bits, static_cast<unsigned>(inputs.size() - lower_bits)});
    std::vector<Form> factors = halves[0].lowest_propagate_factors;
    factors.push_back(halves[1].propagate.form);
    return {join_digit_forms(formula, halves), {Form(), zero}, false, zero, std::move(factors)};
  }
  std::vector<Form> factors{inputs[0]};
  Form carry;
  Form propagate = Form::create_one();
  for (size_t index = inputs.size(); index-- > 0;) {
    const Form previous = propagate;
    propagate = index + 1 < inputs.size() ? formula.multiply_forms(inputs[index], previous) : inputs[index];
    const Form is_highest = index > 0 || is_lowest ? previous ^ propagate : previous;
    carry = carry ^ (is_highest & bits[index]);
    if (index == 1) {
      factors.push_back(propagate);
    }
  }
  return {{carry, zero}, {is_lowest ? Form() : propagate, zero}, false, bits[0], std::move(factors)};
}

std::vector<DigitForms> build_digits(Formula& formula, std::span<const Bit> bits, std::span<const Form> inputs,
                                     const CarryDigits& digits) {
  std::vector<DigitForms> forms;
  size_t begin = 0;
  for (const unsigned width : digits) {
    forms.push_back(build_digit_forms(formula, bits.subspan(begin, width), inputs.subspan(begin, width), begin == 0));
    begin += width;
  }
  return forms;
}

// For the sides' digits a and b, the outgoing carry is the majority of the incoming carry, the carry of
// ceil(a / 2) + floor(b / 2) and the carry of floor(a / 2) + ceil(b / 2).
std::vector<DigitForms> add_digits(Formula& formula, std::span<const Bit> bits, const CarryDigits& digits,
                                   CarryLevels levels, bool has_incoming_carry) {
  std::vector<DigitForms> forms;
  for (const unsigned width : digits) {
    const bool is_lowest = forms.empty() && !has_incoming_carry;
    const std::span<const Bit> digit = bits.first(width);
    if (levels != CarryLevels::kTwoHalved || is_lowest || width < 2 || width > kMaxHalvedDigitBits) {
      forms.push_back(build_digit_forms(formula, digit, formula.add_inputs(digit), is_lowest));
    } else {
      forms.push_back({add_half_digit(formula, digit, 0), add_half_digit(formula, digit, 1), true});
    }
    bits = bits.subspan(width);
  }
  return forms;
}

std::vector<Digit> evaluate_digits(Formula& formula, const std::vector<DigitForms>& digits) {
  std::vector<Digit> shares;
  for (const DigitForms& digit : digits) {
    const Bit carry = share_form(formula, digit.carry);
    const Bit propagate = share_form(formula, digit.propagate);
    shares.push_back({carry, digit.is_halved ? propagate ^ carry : propagate});
  }
  return shares;
}

JoinedDigits join_digits(Formula& formula, std::span<const Digit> digits) {
  std::vector<Link> links;
  for (size_t index = 1; index < digits.size(); ++index) {
    links.push_back(
        {formula.add_input(digits[index - 1].carry ^ digits[index].carry), formula.add_input(digits[index].propagate)});
  }
  JoinedDigits joined;
  joined.carry = {join_links(formula, links, joined.propagate_factors),
                  digits.empty() ? formula.get_builder().get_constant_bit(false) : digits.back().carry};
  return joined;
}

OffsetForm join_digit_forms(Formula& formula, const std::vector<DigitForms>& digits) {
  Form carry = digits.empty() ? Form() : digits[0].carry.form;
  for (size_t index = 1; index < digits.size(); ++index) {
    const DigitForms& digit = digits[index];
    const Form& propagate = digit.propagate.form;
    carry = digit.carry.form ^ (propagate & digit.propagating_carry) ^ formula.multiply_forms(propagate, carry);
  }
  return {carry, formula.get_builder().get_constant_bit(false)};
}

// For these two sums only, the sides' bits differ at a position exactly if either side has a 1 at the position below.
std::vector<Form> build_zero_tests(Formula& formula, std::span<const Bit> bits, std::span<const Form> inputs) {
  std::vector<Form> conditions;
  for (size_t index = 1; index < inputs.size(); ++index) {
    conditions.push_back(inputs[index] ^ ((inputs[index - 1] ^ Form::create_one()) & ~bits[index - 1]));
  }
  std::vector<Form> tests;
  for (size_t begin = 0; begin < conditions.size(); begin += kZeroTestGroupSize) {
    tests.push_back(formula.multiply_forms(
        std::span(conditions).subspan(begin, std::min(kZeroTestGroupSize, conditions.size() - begin))));
  }
  return tests;
}

}  // namespace twinfer::protocol
