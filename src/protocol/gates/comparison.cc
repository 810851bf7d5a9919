#include "protocol/gates/comparison.h"

#include <algorithm>

#include "base/check.h"

namespace twinfer::protocol {
namespace {

// Bounds the memory of a gate's circuits.
constexpr unsigned kMaxDigitBits = 8;

// [digit < v] for 1 <= v < 2^width.
std::vector<Bit> compute_thresholds(std::span<const Bit> digit) {
  std::vector<Bit> thresholds;
  for (const Bit bit : digit) {
    const Bit is_clear = ~bit;
    std::vector<Bit> wider;
    wider.reserve(2 * thresholds.size() + 1);
    for (const Bit threshold : thresholds) {
      wider.push_back(is_clear & threshold);
    }
    wider.push_back(is_clear);
    for (const Bit threshold : thresholds) {
      wider.push_back(multiply_and_add(bit, threshold, is_clear));
    }
    thresholds = std::move(wider);
  }
  return thresholds;
}

}  // namespace

ThresholdTable::ThresholdTable(GateBuilder& builder, std::span<const Bit> mask_digit)
    : entries_(builder.deal_bits(compute_thresholds(mask_digit))) {
  entries_.insert(entries_.begin(), builder.share_constant(false));
  entries_.push_back(builder.share_constant(true));
}

Bit ThresholdTable::look_up_entry(std::span<const Bit> digit, int addend) const {
  TWINFER_CHECK(entries_.size() == (size_t{1} << digit.size()) + 1 && addend >= -1 && addend <= 1);
  return select_entry(digit, addend);
}

// The highest bit selects first, so look-ups with different addends share most multiplexers.
Bit ThresholdTable::select_entry(std::span<const Bit> digit, int first_index) const {
  if (digit.empty()) {
    return first_index < 0 ? entries_[entries_.size() - 2] ^ entries_.back() : entries_[first_index];
  }
  const Bit if_clear = select_entry(digit.subspan(1), first_index);
  const Bit if_set =
      select_entry(digit.subspan(1), first_index + static_cast<int>((entries_.size() - 1) >> digit.size()));
  return select_bit(digit.front(), if_set, if_clear);
}

ThresholdTable ThresholdTable::drop_lowest_bit() const {
  ThresholdTable table = *this;
  table.entries_.clear();
  for (size_t index = 0; index < entries_.size(); index += 2) {
    table.entries_.push_back(entries_[index]);
  }
  return table;
}

void Comparison::append_digit(const ThresholdTable& table, std::span<const Bit> opened_digit) {
  const Bit is_greater = table.look_up_entry(opened_digit, 0);
  const Bit is_not_less = table.look_up_entry(opened_digit, 1);
  if (polynomial_.empty()) {
    polynomial_ = {variables_.add_variable(relation_ == Relation::kGreater ? is_greater : is_not_less)};
    lowest_equality_ = is_greater ^ is_not_less;
    return;
  }
  append_shares(is_greater, is_greater ^ is_not_less);
}

void Comparison::append_digits(GateBuilder& builder, const MaskedInput& input, unsigned offset,
                               const DigitWidths& widths) {
  for (const unsigned width : widths) {
    append_digit(ThresholdTable(builder, std::span(input.mask_bits).subspan(offset, width)),
                 std::span(input.opened_bits).subspan(offset, width));
    offset += width;
  }
}

void Comparison::append_shares(Bit order, Bit equal) {
  const Monomial equality = variables_.add_variable(equal);
  upper_equality_ |= equality;
  polynomial_ = multiply_polynomial(polynomial_, equality);
  polynomial_.push_back(variables_.add_variable(order));
}

Monomial Comparison::build_equality() { return variables_.add_variable(lowest_equality_) | upper_equality_; }

DigitWidths split_evenly(unsigned bit_count, unsigned digit_count) {
  DigitWidths widths;
  for (unsigned index = 0; index < digit_count; ++index) {
    widths.push_back((bit_count + index) / digit_count);
  }
  return widths;
}

uint64_t count_table_bits(const DigitWidths& widths) {
  uint64_t bit_count = 0;
  for (const unsigned width : widths) {
    bit_count += (uint64_t{1} << width) - 1;
  }
  return bit_count;
}

uint64_t count_product_bits(size_t degree) { return degree < 2 ? 0 : (uint64_t{1} << degree) - degree - 2; }

uint64_t estimate_comparison_cost(const DigitWidths& widths, const CostWeights& weights) {
  return weights.weigh_usage({.online_bits = 4 * (widths.size() - 1),
                              .dealer_bits = count_table_bits(widths) + count_product_bits(widths.size()),
                              .flight_count = widths.size() > 1});
}

DigitWidths choose_comparison_digits(unsigned bit_count, const CostWeights& weights) {
  DigitWidths best;
  uint64_t best_cost = UINT64_MAX;
  for (unsigned digit_count = 1; digit_count <= std::min(bit_count, kMaxDigitCount); ++digit_count) {
    const DigitWidths widths = split_evenly(bit_count, digit_count);
    const uint64_t cost = estimate_comparison_cost(widths, weights);
    if (widths.back() <= kMaxDigitBits && cost < best_cost) {
      best = widths;
      best_cost = cost;
    }
  }
  return best;
}

}  // namespace twinfer::protocol
