#include "protocol/ot_gates/spline_gate.h"

#include <algorithm>
#include <bit>

#include "model/spline.h"
#include "protocol/ot_gates/product_sum.h"
#include "protocol/ot_gates/selection.h"

namespace twinfer::protocol {
namespace {

static_assert(size_t{1} << model::kMaxSplineIndexBits <= kMaxTableRowCount);

// Shares modulo 2^ring_bits of a value from `minimum` to minimum + 2^(ring_bits - 1), in units of 2^shift.
struct NarrowSum {
  Word share;
  unsigned ring_bits = 0;
  int64_t minimum = 0;
  unsigned shift = 0;
};

// The total modulo 2^output_bits. Takes a level if a ring is narrower. See extend_candidates().
Word extend_sums(OtGateBuilder& builder, std::span<const NarrowSum> sums, unsigned output_bits) {
  const Side early_side = builder.start_level();
  Word total = builder.get_constant_word(0);
  std::vector<std::pair<Commitment, unsigned>> top_bits;
  for (const NarrowSum& sum : sums) {
    Word share = sum.share;
    if (sum.shift + sum.ring_bits < output_bits) {
      const Word offset = multiply_by_constant(builder.share_one_word(), sum.minimum + 1);
      share = extract_bits(share - offset, 0, sum.ring_bits);
      top_bits.emplace_back(builder.commit_bit(early_side, extract_plane(share, sum.ring_bits - 1)),
                            sum.shift + sum.ring_bits);
      share = share + offset;
    }
    total = total + multiply_by_constant(share, int64_t{1} << sum.shift);
  }
  for (const auto& [commitment, ring_bits] : top_bits) {
    const Word top_bit = convert_to_word(commitment.bit);
    total = total - ((top_bit - builder.multiply_word(commitment, top_bit, output_bits - ring_bits)) << ring_bits);
  }
  return total;
}

}  // namespace

unsigned SplineGateDescription::Range::count_ring_bits() const {
  return std::bit_width(static_cast<uint64_t>(std::max<int64_t>(maximum - minimum, 1) - 1)) + 1;
}

SplineGateDescription::SplineGateDescription(const model::Spline& spline, unsigned output_bits, GuardBit guard_bit)
    : spline_(spline), output_bits_(output_bits), guard_bit_(guard_bit), first_fraction_bit_(spline.fraction_bits) {
  append_columns(spline.intercepts, true, intercept_weights_);
  if (spline.fraction_bits > 0) {
    append_columns(spline.slopes, false, slope_weights_);
  }
  for (const int32_t slope : spline.slopes) {
    Range& range = slope_ranges_.emplace_back();
    for (unsigned bit = 0; bit < spline.fraction_bits; ++bit) {
      const int64_t term = model::multiply_slope(slope, int64_t{1} << bit, spline.fraction_bits);
      (term < 0 ? range.minimum : range.maximum) += term;
    }
  }
  // The low sum takes as many bits of the intercept as fit its narrowest ring.
  whole_table_ = split_table_ = bound_table_sums(0);
  for (unsigned bit = 1; bit <= count_trailing_zeros(intercept_weights_.back()) && bit < output_bits; ++bit) {
    if (const TableSums sums = bound_table_sums(bit);
        sums.low.count_ring_bits() <= split_table_.low.count_ring_bits()) {
      split_table_ = sums;
    }
  }
  for (const int64_t weight : slope_weights_) {
    const unsigned used_bits = count_trailing_zeros(weight) + (weight > 0 ? 1 : 0);
    first_fraction_bit_ =
        std::min(first_fraction_bit_, spline.fraction_bits - std::min(spline.fraction_bits, used_bits));
  }
  linear_range_.include_value(spline.limit);
  linear_range_.include_value(spline.get_first_input() + (int64_t{1} << spline.range_bits) - 1);

  const unsigned window_bits = spline.get_table_bits() + (spline.is_rectifier ? 1 : 0);
  fields_ = {count_guard_bits(guard_bit) + spline.shift, window_bits, spline.range_bits - window_bits,
             spline.input_bits - 1 - spline.shift - spline.range_bits, std::max(first_fraction_bit_, 1U) - 1};
}

std::pair<int64_t, int64_t> SplineGateDescription::TableSums::split_value(int64_t value) const {
  const int64_t high_part = split_bit == 0 ? 0 : value >> split_bit;
  return {value - high_part * (int64_t{1} << split_bit), high_part};
}

SplineGateDescription::TableSums SplineGateDescription::bound_table_sums(unsigned split_bit) const {
  TableSums sums{split_bit};
  const auto include_values = [&](int64_t constant, const Range& product) {
    const auto [low_part, high_part] = sums.split_value(constant);
    sums.low.include_value(low_part + product.minimum);
    sums.low.include_value(low_part + product.maximum);
    sums.high.include_value(high_part);
  };
  for (size_t segment = 0; segment < slope_ranges_.size(); ++segment) {
    include_values(spline_.intercepts[segment], slope_ranges_[segment]);
  }
  include_values(spline_.is_rectifier ? 0 : spline_.limit, {});
  return sums;
}

// With `keeps_lowest` there is a column, so that each level sends something.
void SplineGateDescription::append_columns(std::span<const int32_t> entries, bool keeps_lowest,
                                           std::vector<int64_t>& weights) {
  unsigned sign_bit = 0;
  for (const int32_t entry : entries) {
    sign_bit = std::max<unsigned>(sign_bit, std::bit_width(static_cast<uint32_t>(entry < 0 ? ~entry : entry)));
  }
  for (unsigned bit = 0; bit <= sign_bit; ++bit) {
    TableColumn column;
    for (size_t row = 0; row < entries.size(); ++row) {
      column[row] = (entries[row] >> bit & 1) != 0;
    }
    if ((keeps_lowest && bit == 0) || column.any()) {
      columns_.push_back(column);
      weights.push_back(bit < sign_bit ? int64_t{1} << bit : -(int64_t{1} << bit));
    }
  }
}

// One run of the description.
class SplineGateDescription::Evaluation {
 public:
  Evaluation(const SplineGateDescription& gate, OtGateBuilder& builder, const SplineForm& form)
      : gate_(gate),
        spline_(gate.spline_),
        builder_(builder),
        form_(form),
        table_(form.rings == SplineRings::kSplit ? gate.split_table_ : gate.whole_table_),
        table_ring_bits_(select_ring_bits(table_.low)),
        linear_ring_bits_(select_ring_bits(gate.linear_range_)) {}

  Word compute_result() {
    const WindowBits window(builder_, slice_input(builder_, gate_.guard_bit_), gate_.fields_, form_.digits,
                            needs_position());
    const std::vector<Bit> row = look_up_row(window);

    const Side early_side = builder_.start_level();
    const unsigned high_ring_bits = std::min(table_.high.count_ring_bits(), gate_.output_bits_ - table_.split_bit);
    ProductSum low(builder_, early_side, table_ring_bits_);
    ProductSum high(builder_, early_side, high_ring_bits);
    ProductSum linear(builder_, early_side, linear_ring_bits_);
    const auto add_table_constant = [&](Bit bit, int64_t value) {
      const auto [low_part, high_part] = table_.split_value(value);
      low.add_constant(bit, low_part);
      high.add_constant(bit, high_part);
    };
    for (size_t index = 0; index < gate_.intercept_weights_.size(); ++index) {
      add_table_constant(row[index], gate_.intercept_weights_[index]);
    }
    add_slope_terms(row, low);
    if (spline_.is_rectifier) {
      linear.add_constant(is_above_, spline_.limit);
      linear.add_product(is_linear_, quotient_, 1);
    } else {
      add_table_constant(is_above_, spline_.limit);
    }
    std::vector<NarrowSum> sums{{low.compute_sum(), table_ring_bits_, table_.low.minimum}};
    if (table_.split_bit > 0) {
      sums.push_back({high.compute_sum(), high_ring_bits, table_.high.minimum, table_.split_bit});
    }
    if (spline_.is_rectifier) {
      sums.push_back({linear.compute_sum(), linear_ring_bits_, gate_.linear_range_.minimum});
    }
    return extend_sums(builder_, sums, gate_.output_bits_);
  }

 private:
  unsigned select_ring_bits(const Range& range) const {
    return form_.rings != SplineRings::kOutput ? std::min(range.count_ring_bits(), gate_.output_bits_)
                                               : gate_.output_bits_;
  }

  bool has_range_bit() const { return spline_.checks_lower || spline_.checks_upper; }
  bool needs_position() const { return spline_.is_rectifier || spline_.limit != 0 || has_range_bit(); }

  // The commitments for t as a word, which matters only where it is not negative.
  struct QuotientCommitments {
    Commitment low_carry;
    std::optional<Commitment> top_bit;  // If the ring is wider than the quotient's.
  };

  QuotientCommitments commit_quotient(Side early_side, const WindowBits& window) {
    QuotientCommitments commitments{builder_.commit_bit(early_side, window.get_carry(0))};
    if (linear_ring_bits_ > spline_.input_bits - spline_.shift) {
      commitments.top_bit =
          builder_.commit_bit(early_side, extract_plane(builder_.get_input(), spline_.input_bits - 1));
    }
    return commitments;
  }

  Word share_quotient(const QuotientCommitments& commitments) {
    const unsigned quotient_bits = spline_.input_bits - spline_.shift;
    Word quotient = extract_bits(builder_.get_input(), spline_.shift, quotient_bits) +
                    multiply_by_constant(builder_.share_one_word(), spline_.get_first_input());
    quotient = quotient + convert_to_ring(builder_, commitments.low_carry, linear_ring_bits_);
    if (!commitments.top_bit) {
      return quotient;
    }
    // The shares of a u that is not negative wrap exactly if either top bit is set.
    const Word top_bit = convert_to_word(commitments.top_bit->bit);
    return quotient -
           ((top_bit - builder_.multiply_word(*commitments.top_bit, top_bit, linear_ring_bits_ - quotient_bits))
            << quotient_bits);
  }

  // Also sets the members below.
  std::vector<Bit> look_up_row(const WindowBits& window) {
    const Bit one = builder_.share_one_bit();
    const Bit is_mirrored =
        spline_.is_rectifier ? window.get_bit(spline_.get_table_bits()) ^ one : builder_.get_constant_bit(false);
    Formula formula(builder_);
    const Side early_side = formula.get_early_side();
    std::vector<Commitment> fraction;
    for (unsigned index = gate_.first_fraction_bit_; index < spline_.fraction_bits; ++index) {
      fraction.push_back(builder_.commit_bit(early_side, window.get_bit(index) ^ is_mirrored));
    }
    std::vector<Bit> segment;
    for (unsigned index = spline_.fraction_bits; index < spline_.get_table_bits(); ++index) {
      segment.push_back(window.get_bit(index) ^ is_mirrored);
    }
    TableLookup lookup(builder_, early_side, segment, window.is_in_window(), form_.block_bits);
    const auto position = needs_position() ? std::optional(window.build_position(formula)) : std::nullopt;
    Form is_in_lower_half;
    std::optional<QuotientCommitments> quotient;
    if (spline_.is_rectifier) {
      is_in_lower_half = formula.multiply_forms(formula.add_inputs(std::array{window.is_in_window(), is_mirrored}));
      quotient = commit_quotient(early_side, window);
    }

    lookup.look_up_blocks(gate_.columns_);
    for (const Commitment& commitment : fraction) {
      fraction_bits_.push_back(convert_to_ring(builder_, commitment, table_ring_bits_));
    }
    if (position) {
      const Bit is_in_range = share_form(formula, position->is_in_range);
      const Bit is_below = share_form(formula, position->is_negative);
      is_above_ = one ^ is_below ^ is_in_range;
      is_linear_ = is_in_range ^ formula.share_form(is_in_lower_half);
      if (has_range_bit()) {
        builder_.set_range_bit((is_below & builder_.get_constant_bit(spline_.checks_lower)) ^
                               (is_above_ & builder_.get_constant_bit(spline_.checks_upper)));
      }
    }
    if (quotient) {
      quotient_ = share_quotient(*quotient);
    }
    return lookup.select_block();
  }

  // See model::multiply_slope(). A slope's bit k multiplies the fraction's highest k bits, and rounds with the next.
  // The sign bit stands for all higher bits, whose rounded terms add up to a floored one.
  void add_slope_terms(std::span<const Bit> row, ProductSum& table) {
    std::vector<Word> highest_bits{builder_.get_constant_word(0)};  // By their number.
    for (size_t index = fraction_bits_.size(); index-- > 0;) {
      highest_bits.push_back(highest_bits.size() == 1 ? fraction_bits_[index]
                                                      : (highest_bits.back() << 1) + fraction_bits_[index]);
    }
    for (size_t index = gate_.intercept_weights_.size(); const int64_t weight : gate_.slope_weights_) {
      const Bit bit = row[index++];
      const unsigned exponent = count_trailing_zeros(weight);
      if (exponent >= spline_.fraction_bits) {
        table.add_product(bit, highest_bits.back(), weight >> spline_.fraction_bits);
      } else if (weight > 0) {
        table.add_product(bit, highest_bits[exponent + 1] - highest_bits[exponent], 1);
      } else if (exponent > 0) {
        table.add_product(bit, highest_bits[exponent], -1);
      }
    }
  }

  const SplineGateDescription& gate_;
  const model::Spline& spline_;
  OtGateBuilder& builder_;
  const SplineForm& form_;
  const TableSums& table_;
  unsigned table_ring_bits_;
  unsigned linear_ring_bits_;
  std::vector<Word> fraction_bits_;  // From first_fraction_bit_ on.
  Bit is_above_;
  Bit is_linear_;  // Whether t is in the range and not negative.
  Word quotient_;
};

Word SplineGateDescription::describe_gate(OtGateBuilder& builder, const SplineForm& form) const {
  return Evaluation(*this, builder, form).compute_result();
}

std::shared_ptr<const OtGate> SplineGateDescription::build_gate(const SplineForm& form) const {
  return build_ot_gate([&](OtGateBuilder& builder) { return describe_gate(builder, form); }, get_input_count(),
                       {spline_.input_bits, output_bits_});
}

}  // namespace twinfer::protocol
