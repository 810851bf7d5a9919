#include "protocol/ot_gates/window_bits.h"

#include "base/check.h"

namespace twinfer::protocol {
namespace {

using ChainDigit = WindowBits::ChainDigit;

constexpr unsigned kUpperDigitBits = 3;

// Element j is the carry into bits[j] XOR the late side's bits[j], for a carry of 0 into bits[0]. With `starts_at_zero`
// false, the incoming carry is the late side's bits[0] instead. A last element is the outgoing carry.
std::vector<Form> chain_bits(Formula& formula, std::span<const Bit> bits, std::span<const Form> inputs,
                             bool starts_at_zero) {
  const Bit zero = formula.get_builder().get_constant_bit(false);
  const auto get_next_bit = [&](size_t index) { return index + 1 < bits.size() ? bits[index + 1] : zero; };
  std::vector<Form> differences{starts_at_zero ? Form::create_one() & bits[0] : Form()};
  // The first factors are known to the late side, so they need no product.
  for (size_t index = 0; index < bits.size(); ++index) {
    Form product;
    if (index == 0) {
      product = starts_at_zero ? inputs[0] & bits[0] : Form();
    } else if (index == 1 && !starts_at_zero) {
      product = inputs[1] & (bits[0] ^ bits[1]);
    } else {
      product = formula.multiply_forms(inputs[index], differences.back());
    }
    differences.push_back(product ^ (Form::create_one() & (bits[index] ^ get_next_bit(index))));
  }
  return differences;
}

// Element j is the digit of the lowest j + 1 of `bits`. All have one reference.
std::vector<ChainDigit> evaluate_prefixes(Formula& formula, std::span<const Bit> bits, std::span<const Form> inputs) {
  OtGateBuilder& builder = formula.get_builder();
  const auto share_late_bit = [&](size_t index) {
    return index < bits.size() ? builder.share_own_bit(1 - formula.get_early_side(), bits[index])
                               : builder.get_constant_bit(false);
  };
  const std::vector<Form> differences = chain_bits(formula, bits, inputs, false);
  std::vector<ChainDigit> prefixes;
  Form propagate = inputs[0];
  for (size_t index = 0; index < bits.size(); ++index) {
    propagate = index == 0 ? propagate : formula.multiply_forms(inputs[index], propagate);
    const Bit carry = formula.share_form(differences[index + 1]) ^ share_late_bit(index + 1);
    prefixes.push_back({carry, formula.share_form(propagate), share_late_bit(0)});
  }
  return prefixes;
}

std::vector<ChainDigit> evaluate_chain_digits(Formula& formula, const std::vector<DigitForms>& forms) {
  std::vector<ChainDigit> digits;
  for (const Digit& digit : evaluate_digits(formula, forms)) {
    const DigitForms& form = forms[digits.size()];
    digits.push_back({digit.carry, digit.propagate,
                      form.is_halved
                          ? digit.carry
                          : formula.get_builder().share_own_bit(1 - formula.get_early_side(), form.propagating_carry)});
  }
  return digits;
}

// Element i is the carry into digits[i] XOR its reference. A last one is the outgoing carry XOR `last_reference`.
std::vector<Form> chain_digits(Formula& formula, Bit incoming_carry, std::span<const ChainDigit> digits,
                               Bit last_reference) {
  const auto get_reference = [&](size_t index) {
    return index < digits.size() ? digits[index].reference : last_reference;
  };
  // All inputs precede the products, so that the formula merges the coefficients of each.
  std::vector<Form> differences{formula.add_input(incoming_carry ^ get_reference(0))};
  std::vector<Form> propagates;
  for (size_t index = 0; index < digits.size(); ++index) {
    differences.push_back(formula.add_input(digits[index].carry ^ get_reference(index + 1)));
    propagates.push_back(formula.add_input(digits[index].propagate));
  }
  for (size_t index = 0; index < digits.size(); ++index) {
    differences[index + 1] = differences[index + 1] ^ formula.multiply_forms(propagates[index], differences[index]);
  }
  return differences;
}

// `is_even` is the largest factor.
Form multiply_tests(Formula& formula, std::span<const Form> tests, const Form& is_even) {
  return formula.multiply_forms(formula.multiply_forms(tests), is_even);
}

}  // namespace

// Each is indexed like upper_digits_.
struct WindowBits::UpperForms {
  Form lowest_input;
  std::array<std::vector<DigitForms>, 2> digits;
  std::array<std::vector<Form>, 2> tests;
};

WindowBits::WindowBits(OtGateBuilder& builder, std::span<const Bit> bits, const WindowFields& fields,
                       const WindowDigits& digits, bool needs_position)
    : builder_(builder), bits_(bits.begin(), bits.end()), fields_(fields), carries_(fields.window_bits) {
  if (!needs_position) {
    fields_.upper_bits += std::exchange(fields_.range_bits, 0);
  }
  if (digits.level_count == 1) {
    evaluate_in_one_level(needs_position);
  } else {
    evaluate_in_digits(digits, needs_position);
  }
}

WindowBits::UpperForms WindowBits::commit_upper_bits(Formula& formula, bool needs_position) const {
  const std::array widths{fields_.range_bits, fields_.upper_bits};
  const std::span<const Bit> bits = std::span(bits_).subspan(get_window_end(), widths[0] + widths[1] + 1);
  const std::vector<Form> inputs = formula.add_inputs(bits);
  UpperForms forms{inputs[0]};
  size_t begin = 0;
  for (size_t field = 0; field < widths.size(); ++field) {
    forms.tests[field] =
        build_zero_tests(formula, bits.subspan(begin), std::span(inputs).subspan(begin, widths[field] + 1));
    for (const unsigned width : split_into_digits(widths[field], kUpperDigitBits)) {
      if (needs_position) {
        forms.digits[field].push_back(
            build_digit_forms(formula, bits.subspan(begin, width), std::span(inputs).subspan(begin, width), false));
      }
      begin += width;
    }
  }
  return forms;
}

void WindowBits::evaluate_upper_forms(Formula& formula, const UpperForms& forms) {
  for (size_t field = 0; field < upper_digits_.size(); ++field) {
    upper_digits_[field] = evaluate_chain_digits(formula, forms.digits[field]);
  }
  for (const Form& test : forms.tests[1]) {
    upper_tests_.push_back(formula.share_form(test));
  }
}

void WindowBits::evaluate_in_one_level(bool needs_position) {
  Formula formula(builder_);
  const std::span<const Bit> bits = std::span(bits_).first(get_window_end());
  const std::vector<Form> inputs = formula.add_inputs(bits);
  const UpperForms upper = commit_upper_bits(formula, needs_position);
  const std::vector<Form> differences = chain_bits(formula, bits, inputs, true);
  for (size_t index = 0; index < fields_.window_bits; ++index) {
    const size_t position = fields_.low_bits + index;
    carries_[index] = formula.share_form(differences[position]) ^
                      builder_.share_own_bit(1 - formula.get_early_side(), bits[position]);
  }
  const Form is_even = differences.back() ^ upper.lowest_input ^ Form::create_one();
  is_even_ = formula.share_form(is_even);
  std::vector<Form> tests = upper.tests[0];
  tests.insert(tests.end(), upper.tests[1].begin(), upper.tests[1].end());
  is_in_window_ = formula.share_form(multiply_tests(formula, tests, is_even));
  evaluate_upper_forms(formula, upper);
}

void WindowBits::evaluate_in_digits(const WindowDigits& digits, bool needs_position) {
  TWINFER_CHECK(count_bits(digits.low) == fields_.low_bits && count_bits(digits.window) == fields_.window_bits);
  Formula first(builder_);
  const std::vector<DigitForms> low_forms =
      add_digits(first, bits_, digits.low, digits.halves_low_digits ? CarryLevels::kTwoHalved : CarryLevels::kTwo);
  const std::span<const Bit> window = std::span(bits_).subspan(fields_.low_bits, fields_.window_bits);
  const std::vector<Form> window_inputs = first.add_inputs(window);
  const UpperForms upper = commit_upper_bits(first, needs_position);
  std::vector<ChainDigit> chain = evaluate_chain_digits(first, low_forms);
  const Bit lowest_carry = chain.empty() ? builder_.get_constant_bit(false) : chain.front().carry;
  chain.erase(chain.begin(), chain.begin() + (chain.empty() ? 0 : 1));
  const size_t low_link_count = chain.size();
  std::vector<std::vector<ChainDigit>> prefixes;
  for (size_t begin = 0; const unsigned width : digits.window) {
    prefixes.push_back(
        evaluate_prefixes(first, window.subspan(begin, width), std::span(window_inputs).subspan(begin, width)));
    chain.push_back(prefixes.back().back());
    begin += width;
  }
  evaluate_upper_forms(first, upper);
  std::vector<Bit> tests = upper_tests_;
  for (const Form& test : upper.tests[0]) {
    tests.push_back(first.share_form(test));
  }

  // The differences into the window's digits, and then is_even.
  std::optional<Formula> formula(std::in_place, builder_);
  std::vector<Form> differences = chain_digits(*formula, lowest_carry, chain, get_parity_reference(get_window_end()));
  differences.erase(differences.begin(), differences.begin() + static_cast<ptrdiff_t>(low_link_count));
  if (digits.level_count == 3) {
    std::vector<Bit> shares;
    shares.reserve(differences.size());
    for (const Form& difference : differences) {
      shares.push_back(formula->share_form(difference));
    }
    differences = formula.emplace(builder_).add_inputs(shares);
  }

  std::vector<OffsetForm> carries;
  for (size_t digit = 0; digit < prefixes.size(); ++digit) {
    carries.push_back({differences[digit], prefixes[digit][0].reference});
    for (const ChainDigit& prefix : std::span(prefixes[digit]).first(prefixes[digit].size() - 1)) {
      carries.push_back({is_needed(carries.size())
                             ? formula->multiply_forms(formula->add_input(prefix.propagate), differences[digit])
                             : Form(),
                         prefix.carry});
    }
  }
  const Form is_in_window = multiply_tests(*formula, formula->add_inputs(tests), differences.back());
  for (size_t index = 0; index < carries.size(); ++index) {
    if (is_needed(index)) {
      carries_[index] = share_form(*formula, carries[index]);
    }
  }
  is_even_ = formula->share_form(differences.back());
  is_in_window_ = formula->share_form(is_in_window);
}

WindowBits::Position WindowBits::build_position(Formula& formula) const {
  const size_t range_end = get_window_end() + fields_.range_bits;
  const Bit sign_share = bits_[range_end + fields_.upper_bits];
  const Bit zero = builder_.get_constant_bit(false);
  std::vector<ChainDigit> chain = upper_digits_[0];
  chain.insert(chain.end(), upper_digits_[1].begin(), upper_digits_[1].end());
  const std::vector<Form> differences =
      chain_digits(formula, is_even_ ^ get_parity_reference(get_window_end()), chain, sign_share);
  if (fields_.range_bits == 0) {
    return {{Form(), is_in_window_}, {differences.back(), zero}};
  }
  const Form is_even = differences[upper_digits_[0].size()] ^
                       formula.add_input(upper_digits_[1][0].reference ^ get_parity_reference(range_end));
  return {{multiply_tests(formula, formula.add_inputs(upper_tests_), is_even), zero}, {differences.back(), zero}};
}

}  // namespace twinfer::protocol
