#include "protocol/ot_gates/descriptions.h"

#include <algorithm>

#include "base/check.h"
#include "protocol/ot_gates/selection.h"

namespace twinfer::protocol {
namespace {

// Runs the levels of `network` up to the inputs of the last one, whose formula it returns.
Formula start_last_level(OtGateBuilder& builder, const CarryNetwork& network, CarryEvaluation& evaluation) {
  for (size_t level_number = 1;; ++level_number) {
    Formula formula(builder);
    evaluation.commit_inputs(formula, level_number);
    if (level_number == network.level_number) {
      return formula;
    }
    evaluation.evaluate_level(formula, level_number);
  }
}

// Of the lowest `bits`.
Bit share_carry(OtGateBuilder& builder, const CarryNetwork& network, std::span<const Bit> bits) {
  CarryEvaluation evaluation(network, bits);
  Formula formula = start_last_level(builder, network, evaluation);
  evaluation.evaluate_level(formula, network.level_number);
  return evaluation.get_carry();
}

// Commits the carry of the lowest bits, in the next level.
Commitment commit_carry(OtGateBuilder& builder, const CarryNetwork& network, GuardBit guard_bit) {
  const Bit carry = share_carry(builder, network, slice_input(builder, guard_bit));
  return builder.commit_bit(builder.start_level(), carry);
}

// What a requantize gate selects by, in the formula of its last level.
struct Conditions {
  Formula formula;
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

// Runs `low` up to the inputs of that level too. `low_bits` is its width.
Conditions build_conditions(OtGateBuilder& builder, std::span<const Bit> bits, CarryEvaluation& low, unsigned low_bits,
                            const OtRequantizeDigits& digits, CarryLevels levels, RangeCheck check) {
  const std::span<const Bit> middle_bits = bits.subspan(low_bits);
  const std::span<const Bit> high_bits = middle_bits.subspan(count_bits(digits.middle), count_bits(digits.high));
  Formula formula(builder);
  low.commit_inputs(formula, 1);
  const std::vector<DigitForms> middle_forms = add_digits(formula, middle_bits, digits.middle, levels);
  const std::vector<Form> high_inputs = formula.add_inputs(high_bits);
  const std::vector<DigitForms> high_forms = build_digits(formula, high_bits, high_inputs, digits.high);
  std::vector<Form> tests = build_zero_tests(formula, high_bits, high_inputs);
  std::vector<Form> limit_factors;
  if (check != RangeCheck::kNone && low_bits > 0) {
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
    const std::array carries{join_digit_forms(formula, middle_forms), join_digit_forms(formula, high_forms)};
    tests.push_back(carries[0].form ^ high_inputs[0] ^ Form::create_one());
    const OffsetForm is_in_range{formula.multiply_forms(tests), builder.get_constant_bit(false)};
    return {std::move(formula), is_in_range, carries[1], std::move(limit_factors)};
  }
  low.evaluate_level(formula, 1);
  std::array shares{evaluate_digits(formula, middle_forms), evaluate_digits(formula, high_forms)};

  // is_in_range is a carry too: the middle digits give the parity, and each zero test propagates it or gives 0.
  const Bit is_even = high_bits[0] ^ builder.share_one_bit();
  for (Digit& digit : shares[0]) {
    digit.carry = digit.carry ^ is_even;
  }
  for (const Form& test : tests) {
    shares[0].push_back({builder.get_constant_bit(false), formula.share_form(test)});
  }
  Formula join(builder);
  low.commit_inputs(join, 2);
  const std::array joined{join_digits(join, shares[0]), join_digits(join, shares[1])};
  if (!limit_factors.empty()) {
    std::vector<Form> factors = joined[0].propagate_factors;
    const Form largest = factors.back();
    factors.pop_back();
    factors.insert(factors.begin(), join.add_input(formula.share_form(limit_factors[0])));
    limit_factors = {join.multiply_forms(join.multiply_forms(factors), largest)};
  }
  return {std::move(join), joined[0].carry, joined[1].carry, std::move(limit_factors)};
}

// The tests of H for a chained gate. Takes one level, or two for a wide field.
class HighField {
 public:
  HighField(std::span<const Bit> bits, const CarryDigits& digits) : bits_(bits), digits_(digits) {}

  void commit_inputs(Formula& formula, size_t level_number) {
    if (level_number == 1) {
      const std::span<const Bit> bits = bits_.first(count_bits(digits_));
      const std::vector<Form> inputs = formula.add_inputs(bits);
      digit_forms_ = build_digits(formula, bits, inputs, digits_);
      tests_ = build_zero_tests(formula, bits, inputs);
    } else if (level_number == 2) {
      carry_form_ = join_digits(formula, digit_shares_).carry;
      if (!test_shares_.empty()) {
        tests_ = formula.add_inputs(test_shares_);
      }
    }
  }

  void evaluate_level(Formula& formula, size_t level_number) {
    if (level_number == 1) {
      digit_shares_ = evaluate_digits(formula, digit_forms_);
    } else if (level_number == 2) {
      is_non_negative_ =
          share_form(formula, carry_form_) ^ bits_[count_bits(digits_)] ^ formula.get_builder().share_one_bit();
    }
    if (level_number == get_top_level_number(digits_)) {
      is_near_zero_ = formula.share_form(formula.multiply_forms(tests_));
    } else if (level_number == 1) {
      for (const Form& test : tests_) {
        test_shares_.push_back(formula.share_form(test));
      }
    }
  }

  // [H is -1 or 0], after the level of get_top_level_number().
  Bit get_near_zero_bit() const { return is_near_zero_; }
  // [H >= 0], after the second level.
  Bit get_non_negative_bit() const { return is_non_negative_; }

 private:
  std::span<const Bit> bits_;  // Followed by the input's top bit.
  const CarryDigits& digits_;
  std::vector<DigitForms> digit_forms_;
  std::vector<Digit> digit_shares_;
  OffsetForm carry_form_;
  std::vector<Form> tests_;
  std::vector<Bit> test_shares_;
  Bit is_near_zero_;
  Bit is_non_negative_;
};

// The sum of the middle fields, minus 2^activation_bits.
Word share_middle_word(OtGateBuilder& builder, unsigned shift, unsigned activation_bits) {
  return extract_bits(builder.get_input(), shift, activation_bits) - (builder.share_one_word() << activation_bits);
}

// `bit` is the upper limit's out-of-range bit, or the complement of any other check's.
void set_range_bit(OtGateBuilder& builder, Bit bit, RangeCheck check) {
  builder.set_range_bit(check == RangeCheck::kUpper ? bit : bit ^ builder.share_one_bit());
}

// The condition that a single limit multiplies is_inside by.
std::optional<Bit> share_parity_condition(OtGateBuilder& builder, Bit is_odd, RangeCheck check) {
  if (!checks_one_limit(check)) {
    return std::nullopt;
  }
  return check == RangeCheck::kUpper ? is_odd ^ builder.share_one_bit() : is_odd;
}

}  // namespace

Word describe_requantize(OtGateBuilder& builder, const CarryNetwork& low, const OtRequantizeDigits& digits,
                         CarryLevels levels, unsigned output_bits, GuardBit guard_bit, RangeCheck range_check) {
  const size_t level_count = count_levels(levels);
  TWINFER_CHECK(low.level_number <= level_count);
  const unsigned low_bits = low.count_bits();
  const unsigned shift = low_bits - count_guard_bits(guard_bit);
  const unsigned activation_bits = count_bits(digits.middle);
  const std::vector<Bit> bits = slice_input(builder, guard_bit);
  const Bit top_bit = bits[low_bits + activation_bits + count_bits(digits.high)];
  const Word word = share_middle_word(builder, shift, activation_bits);
  const std::optional<Bit> parity_condition =
      share_parity_condition(builder, bits[low_bits + activation_bits], range_check);
  CarryEvaluation low_evaluation(low, bits);
  auto [formula, range_form, high_form, limit_factors] =
      build_conditions(builder, bits, low_evaluation, low_bits, digits, levels, range_check);
  Selection selection(formula, word, activation_bits + 1, low_bits > 0, parity_condition);
  low_evaluation.evaluate_level(formula, level_count);
  const Bit low_carry = low_evaluation.get_carry();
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
    set_range_bit(builder, range_bit, range_check);
  }
  return result;
}

size_t get_top_level_number(const CarryDigits& high) { return count_bits(high) <= kZeroTestGroupSize + 1 ? 1 : 2; }

Word describe_chained_requantize(OtGateBuilder& builder, const RequantizeChain& chain, unsigned output_bits,
                                 GuardBit guard_bit, RangeCheck range_check) {
  const unsigned low_bits = chain.low ? chain.low->count_bits() : 0;
  const unsigned activation_bits = chain.middle->count_bits();
  const unsigned ring_bits = std::min(activation_bits + 1, output_bits);
  const size_t level_count = chain.middle->level_number;
  const std::vector<Bit> bits = slice_input(builder, guard_bit);
  const std::span<const Bit> high_bits = std::span(bits).subspan(low_bits + activation_bits);
  const std::optional<Bit> parity_condition = share_parity_condition(builder, high_bits[0], range_check);
  const CarryNetwork no_carry;
  const CarryNetwork& low_network = chain.low ? *chain.low : no_carry;
  const bool selects_low_carry = chain.low && low_network.level_number + 1 == level_count;
  CarryEvaluation low(low_network, bits);
  CarryEvaluation middle(*chain.middle, std::span(bits).subspan(low_bits));
  HighField high(high_bits, chain.high);
  Word word = share_middle_word(builder, low_bits - count_guard_bits(guard_bit), activation_bits);
  GivenCarries given{.top_offset = high_bits[0] ^ builder.share_one_bit()};
  std::optional<Selection> selection;
  for (size_t level_number = 1; level_number <= level_count; ++level_number) {
    Formula formula(builder);
    low.commit_inputs(formula, level_number);
    middle.commit_inputs(formula, level_number, given);
    high.commit_inputs(formula, level_number);
    if (level_number == level_count) {
      selection.emplace(formula, word, ring_bits, selects_low_carry, parity_condition);
      if (selects_low_carry) {
        selection->open_carry(low.get_carry());
      }
    } else if (chain.low && level_number == low_network.level_number + 1) {
      word = word + convert_to_ring(builder, builder.commit_bit(formula.get_early_side(), low.get_carry()), ring_bits);
    }
    low.evaluate_level(formula, level_number);
    given.incoming_carry = low.get_carry();
    middle.evaluate_level(formula, level_number);
    high.evaluate_level(formula, level_number);
    given.top_propagate = high.get_near_zero_bit();
  }
  TWINFER_CHECK(level_count >= 2 && selection.has_value());
  const Bit is_non_negative = high.get_non_negative_bit();
  const Word result = selection->compute_result(middle.get_carry(), low.get_carry(),
                                                convert_to_word(is_non_negative) << activation_bits, output_bits);
  if (range_check != RangeCheck::kNone) {
    set_range_bit(builder, parity_condition ? is_non_negative ^ selection->share_bit_products() : middle.get_carry(),
                  range_check);
  }
  return result;
}

// Without the carry, the quotient is at least -1, which the extension allows.
Word describe_truncate(OtGateBuilder& builder, const CarryNetwork& network, unsigned quotient_bits,
                       unsigned output_bits, GuardBit guard_bit) {
  Word quotient = extract_bits(builder.get_input(), network.count_bits() - count_guard_bits(guard_bit), quotient_bits);
  const Commitment carry = commit_carry(builder, network, guard_bit);
  if (output_bits > quotient_bits) {
    quotient =
        extend_candidates(builder, builder.get_receiver(carry.ot_index), {quotient}, {}, quotient_bits, output_bits);
  }
  return quotient + convert_to_ring(builder, carry, output_bits);
}

Word describe_reduce(OtGateBuilder& builder, const CarryNetwork& network, unsigned output_bits) {
  const unsigned input_bits = network.count_bits();
  const Word share = extract_bits(builder.get_input(), 0, input_bits);
  const Commitment carry = commit_carry(builder, network, GuardBit::kAbsent);
  return share - (convert_to_ring(builder, carry, output_bits - input_bits) << input_bits);
}

// Bit 0 of the shares is not added, which changes the sign only for x = 0.
Word describe_rectify(OtGateBuilder& builder, const CarryNetwork& network, Word addend, unsigned output_bits,
                      std::optional<Bit> flip_bit) {
  const unsigned input_bits = network.count_bits() + 2;
  const std::vector<Bit> bits = slice_word(builder.get_input());
  CarryEvaluation carry(network, std::span(bits).subspan(1));
  Formula formula = start_last_level(builder, network, carry);
  Selection selection(formula, builder.get_input(), input_bits, false);
  carry.evaluate_level(formula, network.level_number);
  const Bit is_non_negative = carry.get_carry() ^ bits[input_bits - 1] ^ builder.share_one_bit();
  const Bit selector = flip_bit ? is_non_negative ^ *flip_bit : is_non_negative;
  return selection.compute_result(selector, builder.get_constant_bit(false), addend, output_bits);
}

Word describe_sign(OtGateBuilder& builder, const CarryNetwork& network) {
  const std::vector<Bit> bits = slice_word(builder.get_input());
  return convert_to_word(share_carry(builder, network, bits) ^ bits[network.count_bits()] ^ builder.share_one_bit());
}

}  // namespace twinfer::protocol
