#include "protocol/ot_gates/descriptions.h"

#include <algorithm>

#include "protocol/ot_gates/product_sum.h"
#include "protocol/ot_gates/selection.h"

namespace twinfer::protocol {
namespace {

// The carry of the lowest bits, in the formula of its last level.
struct Carry {
  Formula formula;
  OffsetForm form;
};

Carry build_carry(OtGateBuilder& builder, std::span<const Bit> bits, const CarryDigits& digits, CarryLevels levels) {
  Formula formula(builder);
  const std::vector<DigitForms> forms = add_digits(formula, bits, digits, levels);
  if (levels == CarryLevels::kOne) {
    const OffsetForm form = join_digit_forms(formula, forms);
    return {std::move(formula), form};
  }
  const std::vector<Digit> shares = evaluate_digits(formula, forms);
  Formula join(builder);
  const OffsetForm form = join_digits(join, shares).carry;
  return {std::move(join), form};
}

// Commits the carry of the lowest bits, in the next level.
Commitment commit_carry(OtGateBuilder& builder, const CarryDigits& digits, CarryLevels levels, GuardBit guard_bit) {
  auto [formula, form] = build_carry(builder, slice_input(builder, guard_bit), digits, levels);
  const Bit carry = share_form(formula, form);
  return builder.commit_bit(builder.start_level(), carry);
}

// What a requantize gate selects by, in the formula of its last level.
struct Conditions {
  Formula formula;
  OffsetForm low_carry;
  OffsetForm is_in_range;
  OffsetForm high_carry;
  // Their product is is_at_limit, times the parity condition of a single limit. Empty if no range bit needs it.
  std::vector<Form> limit_factors;
};

bool checks_one_limit(RangeCheck check) { return check == RangeCheck::kLower || check == RangeCheck::kUpper; }

// The first level's part of Conditions::limit_factors.
Form build_lowest_limit_factor(Formula& formula, const DigitForms& lowest_digit, const Form& is_odd, RangeCheck check) {
  std::vector<Form> factors = lowest_digit.lowest_propagate_factors;
  if (checks_one_limit(check)) {
    factors[0] = formula.multiply_forms(check == RangeCheck::kUpper ? is_odd ^ Form::create_one() : is_odd, factors[0]);
  }
  return formula.multiply_forms(factors);
}

Conditions build_conditions(OtGateBuilder& builder, std::span<const Bit> bits, const OtRequantizeDigits& digits,
                            CarryLevels levels, RangeCheck check) {
  const std::span<const Bit> middle_bits = bits.subspan(count_bits(digits.low));
  const std::span<const Bit> high_bits = middle_bits.subspan(count_bits(digits.middle), count_bits(digits.high));
  Formula formula(builder);
  const std::vector<DigitForms> low_forms = add_digits(formula, bits, digits.low, levels);
  const std::vector<DigitForms> middle_forms = add_digits(formula, middle_bits, digits.middle, levels);
  const std::vector<Form> high_inputs = formula.add_inputs(high_bits);
  const std::vector<DigitForms> high_forms = build_digits(formula, high_bits, high_inputs, digits.high);
  std::vector<Form> tests = build_zero_tests(formula, high_bits, high_inputs);
  std::vector<Form> limit_factors;
  if (check != RangeCheck::kNone && !digits.low.empty()) {
    limit_factors.push_back(build_lowest_limit_factor(formula, middle_forms[0], high_inputs[0], check));
  }
  if (levels == CarryLevels::kOne) {
    // The carries evaluate the other factors anyway, so the next level multiplies them.
    if (!limit_factors.empty()) {
      for (const DigitForms& digit : std::span(middle_forms).subspan(1)) {
        limit_factors.push_back(digit.propagate.form);
      }
      limit_factors.insert(limit_factors.end(), tests.begin(), tests.end());
    }
    const std::array carries{join_digit_forms(formula, low_forms), join_digit_forms(formula, middle_forms),
                             join_digit_forms(formula, high_forms)};
    tests.push_back(carries[1].form ^ high_inputs[0] ^ Form::create_one());
    const OffsetForm is_in_range{formula.multiply_forms(tests), builder.get_constant_bit(false)};
    return {std::move(formula), carries[0], is_in_range, carries[2], std::move(limit_factors)};
  }
  std::array shares{evaluate_digits(formula, low_forms), evaluate_digits(formula, middle_forms),
                    evaluate_digits(formula, high_forms)};

  // is_in_range is a carry too: the middle digits give the parity, and each zero test propagates it or gives 0.
  const Bit is_even = high_bits[0] ^ builder.share_one_bit();
  for (Digit& digit : shares[1]) {
    digit.carry = digit.carry ^ is_even;
  }
  for (const Form& test : tests) {
    shares[1].push_back({builder.get_constant_bit(false), formula.share_form(test)});
  }
  Formula join(builder);
  const std::array joined{join_digits(join, shares[0]), join_digits(join, shares[1]), join_digits(join, shares[2])};
  if (!limit_factors.empty()) {
    std::vector<Form> factors = joined[1].propagate_factors;
    const Form largest = factors.back();
    factors.pop_back();
    factors.insert(factors.begin(), join.add_input(formula.share_form(limit_factors[0])));
    limit_factors = {join.multiply_forms(join.multiply_forms(factors), largest)};
  }
  return {std::move(join), joined[0].carry, joined[1].carry, joined[2].carry, std::move(limit_factors)};
}

// XOR shares, for a long gate.
struct LongConditions {
  Bit low_carry;
  Bit high_carry;
  // From the low carry on, their outgoing carry is is_inside. Each carry is XORed with [H is even].
  std::vector<Digit> inside_digits;
};

// Joins each group of digits to one.
std::vector<DigitForms> group_digits(Formula& formula, std::span<const Digit> digits, size_t group_size) {
  std::vector<DigitForms> groups;
  for (size_t begin = 0; begin < digits.size(); begin += group_size) {
    const std::span<const Digit> group = digits.subspan(begin, std::min(group_size, digits.size() - begin));
    if (group.size() == 1) {
      groups.push_back({{Form(), group[0].carry}, {Form(), group[0].propagate}});
      continue;
    }
    const Form lowest_propagate = formula.add_input(group[0].propagate);
    JoinedDigits joined = join_digits(formula, group);
    const Form largest = joined.propagate_factors.back();
    joined.propagate_factors.back() = lowest_propagate;
    groups.push_back({joined.carry,
                      {formula.multiply_forms(formula.multiply_forms(joined.propagate_factors), largest),
                       formula.get_builder().get_constant_bit(false)}});
  }
  return groups;
}

// Takes two levels.
LongConditions build_long_conditions(OtGateBuilder& builder, std::span<const Bit> bits,
                                     const OtRequantizeDigits& digits, CarryLevels levels, size_t group_size) {
  const std::span<const Bit> middle_bits = bits.subspan(count_bits(digits.low));
  const std::span<const Bit> high_bits = middle_bits.subspan(count_bits(digits.middle), count_bits(digits.high));
  Formula formula(builder);
  const std::vector<DigitForms> low_forms = add_digits(formula, bits, digits.low, levels);
  const std::vector<DigitForms> middle_forms = add_digits(formula, middle_bits, digits.middle, levels, true);
  const std::vector<Form> high_inputs = formula.add_inputs(high_bits);
  const std::vector<DigitForms> high_forms = build_digits(formula, high_bits, high_inputs, digits.high);
  const std::vector<Form> tests = build_zero_tests(formula, high_bits, high_inputs);
  const std::vector<Digit> low = evaluate_digits(formula, low_forms);
  std::vector<Digit> middle = evaluate_digits(formula, middle_forms);
  const std::vector<Digit> high = evaluate_digits(formula, high_forms);
  const Bit is_even = high_bits[0] ^ builder.share_one_bit();
  for (Digit& digit : middle) {
    digit.carry = digit.carry ^ is_even;
  }
  for (const Form& test : tests) {
    middle.push_back({builder.get_constant_bit(false), formula.share_form(test)});
  }

  Formula join(builder);
  const std::array carries{join_digits(join, low).carry, join_digits(join, high).carry};
  const std::vector<DigitForms> groups = group_digits(join, middle, group_size);
  LongConditions conditions{share_form(join, carries[0]), share_form(join, carries[1]), evaluate_digits(join, groups)};
  conditions.inside_digits.insert(conditions.inside_digits.begin(), {conditions.low_carry ^ is_even});
  return conditions;
}

// The condition that a single limit multiplies is_inside by.
std::optional<Bit> share_parity_condition(OtGateBuilder& builder, Bit is_odd, RangeCheck check) {
  if (!checks_one_limit(check)) {
    return std::nullopt;
  }
  return check == RangeCheck::kUpper ? is_odd ^ builder.share_one_bit() : is_odd;
}

}  // namespace

Word describe_requantize(OtGateBuilder& builder, const OtRequantizeDigits& digits, CarryLevels levels,
                         unsigned output_bits, GuardBit guard_bit, RangeCheck range_check) {
  const unsigned low_bits = count_bits(digits.low);
  const unsigned shift = low_bits - count_guard_bits(guard_bit);
  const unsigned activation_bits = count_bits(digits.middle);
  const std::vector<Bit> bits = slice_input(builder, guard_bit);
  const Bit top_bit = bits[low_bits + activation_bits + count_bits(digits.high)];
  const Word word =
      extract_bits(builder.get_input(), shift, activation_bits) - (builder.share_one_word() << activation_bits);
  const std::optional<Bit> parity_condition =
      share_parity_condition(builder, bits[low_bits + activation_bits], range_check);
  auto [formula, low_form, range_form, high_form, limit_factors] =
      build_conditions(builder, bits, digits, levels, range_check);
  Selection selection(formula, word, activation_bits + 1, low_bits > 0, parity_condition);
  const Bit low_carry = share_form(formula, low_form);
  const Bit is_in_range = share_form(formula, range_form);
  const Bit is_non_negative = share_form(formula, high_form) ^ top_bit ^ builder.share_one_bit();

  // The selection multiplies one factor by the carry. Several take a formula in its level.
  std::optional<Bit> carry_factor;
  Formula limit_formula(builder, 1 - formula.get_early_side());
  Form limit_product;
  if (limit_factors.size() == 1) {
    carry_factor = formula.share_form(limit_factors[0]);
  } else if (!limit_factors.empty()) {
    std::vector<Form> inputs{limit_formula.add_input(low_carry)};
    for (const Form& factor : limit_factors) {
      inputs.push_back(limit_formula.add_input(formula.share_form(factor)));
    }
    limit_product = limit_formula.multiply_forms(inputs);
  }
  const Word result = selection.compute_result(
      is_in_range, low_carry, convert_to_word(is_non_negative) << activation_bits, output_bits, carry_factor);
  if (range_check != RangeCheck::kNone) {
    const Bit products = selection.share_bit_products();
    const Bit range_bit =
        (parity_condition ? is_non_negative : is_in_range) ^ products ^ limit_formula.share_form(limit_product);
    builder.set_range_bit(range_check == RangeCheck::kUpper ? range_bit : range_bit ^ builder.share_one_bit());
  }
  return result;
}

Word describe_long_requantize(OtGateBuilder& builder, const OtRequantizeDigits& digits, CarryLevels levels,
                              size_t group_size, unsigned output_bits, GuardBit guard_bit, RangeCheck range_check) {
  const unsigned low_bits = count_bits(digits.low);
  const unsigned activation_bits = count_bits(digits.middle);
  const unsigned ring_bits = std::min(activation_bits + 1, output_bits);
  const std::vector<Bit> bits = slice_input(builder, guard_bit);
  const Bit is_odd = bits[low_bits + activation_bits];
  const Bit top_bit = bits[low_bits + activation_bits + count_bits(digits.high)] ^ builder.share_one_bit();
  const std::optional<Bit> parity_condition = share_parity_condition(builder, is_odd, range_check);
  const Word middle = extract_bits(builder.get_input(), low_bits - count_guard_bits(guard_bit), activation_bits);
  const LongConditions conditions = build_long_conditions(builder, bits, digits, levels, group_size);
  const Bit is_non_negative = conditions.high_carry ^ top_bit;

  Formula formula(builder);
  const Commitment low_carry = builder.commit_bit(formula.get_early_side(), conditions.low_carry);
  const Bit is_inside = share_form(formula, join_digits(formula, conditions.inside_digits).carry);
  const Word word =
      middle + convert_to_ring(builder, low_carry, ring_bits) - (builder.share_one_word() << activation_bits);

  ProductSum product(builder, builder.start_level(), ring_bits);
  product.add_product(is_inside, word, 1, parity_condition);
  const Word result = product.compute_sum() + (convert_to_word(is_non_negative) << activation_bits);
  if (range_check != RangeCheck::kNone) {
    const Bit range_bit = parity_condition ? is_non_negative ^ product.get_bit_sum() : is_inside;
    builder.set_range_bit(range_check == RangeCheck::kUpper ? range_bit : range_bit ^ builder.share_one_bit());
  }
  if (output_bits == ring_bits) {
    return result;
  }
  // The extension's domain starts at -1.
  return extend_candidates(builder, builder.start_level(), {result - builder.share_one_word()}, {}, ring_bits,
                           output_bits) +
         builder.share_one_word();
}

// Without the carry, the quotient is at least -1, which the extension allows.
Word describe_truncate(OtGateBuilder& builder, const CarryDigits& digits, CarryLevels levels, unsigned quotient_bits,
                       unsigned output_bits, GuardBit guard_bit) {
  Word quotient = extract_bits(builder.get_input(), count_bits(digits) - count_guard_bits(guard_bit), quotient_bits);
  const Commitment carry = commit_carry(builder, digits, levels, guard_bit);
  if (output_bits > quotient_bits) {
    quotient =
        extend_candidates(builder, builder.get_receiver(carry.ot_index), {quotient}, {}, quotient_bits, output_bits);
  }
  return quotient + convert_to_ring(builder, carry, output_bits);
}

Word describe_reduce(OtGateBuilder& builder, const CarryDigits& digits, CarryLevels levels, unsigned output_bits) {
  const unsigned input_bits = count_bits(digits);
  const Word share = extract_bits(builder.get_input(), 0, input_bits);
  const Commitment carry = commit_carry(builder, digits, levels, GuardBit::kAbsent);
  return share - (convert_to_ring(builder, carry, output_bits - input_bits) << input_bits);
}

// Bit 0 of the shares is not added, which changes the sign only for x = 0.
Word describe_rectify(OtGateBuilder& builder, const CarryDigits& digits, CarryLevels levels, Word addend,
                      unsigned output_bits, std::optional<Bit> flip_bit) {
  const unsigned input_bits = count_bits(digits) + 2;
  const std::vector<Bit> bits = slice_word(builder.get_input());
  auto [formula, carry] = build_carry(builder, std::span(bits).subspan(1), digits, levels);
  Selection selection(formula, builder.get_input(), input_bits, false);
  const Bit is_non_negative = share_form(formula, carry) ^ bits[input_bits - 1] ^ builder.share_one_bit();
  const Bit selector = flip_bit ? is_non_negative ^ *flip_bit : is_non_negative;
  return selection.compute_result(selector, builder.get_constant_bit(false), addend, output_bits);
}

Word describe_sign(OtGateBuilder& builder, const CarryDigits& digits, CarryLevels levels) {
  const std::vector<Bit> bits = slice_word(builder.get_input());
  auto [formula, carry] = build_carry(builder, bits, digits, levels);
  return convert_to_word(share_form(formula, carry) ^ bits[count_bits(digits)] ^ builder.share_one_bit());
}

}  // namespace twinfer::protocol
