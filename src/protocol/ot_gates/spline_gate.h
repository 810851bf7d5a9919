// model::Spline on OTs. The gate's input is u = x - get_first_input() * 2^shift. See docs/internals/gates.md.
//
//   1. Carries, 1 to 3 levels: the bits of u that index the table (window_bits.h). XOR with the sign mirrors them.
//   2. Look-up, 1 or 2 levels: the bits of the segment's intercept and slope (table_lookup.h). The first also converts
//      the fraction's bits to the ring, and finds where u lies.
//   3. Product: each bit of the slope multiplies a sum of the fraction's bits, and one condition multiplies t.
//   4. Extension of the narrow sums by their top bits, unless step 3 uses the output's ring.
//
// The composition is new and unaudited.
#pragma once

#include "model/program.h"
#include "protocol/ot_gates/table_lookup.h"
#include "protocol/ot_gates/window_bits.h"

namespace twinfer::protocol {

// The rings of a spline's products.
enum class SplineRings {
  kOutput,  // No extension, so one level less.
  kNarrow,
  kSplit,  // The intercept's high bits have a sum of their own, so that the slope's products need fewer bits.
};

// All forms give equal results.
struct SplineForm {
  WindowDigits digits;
  unsigned block_bits = 0;  // See TableLookup. Less than the spline's index bits.
  SplineRings rings = SplineRings::kNarrow;
};

// What a gate derives from a valid spline, whatever its form.
class SplineGateDescription {
 public:
  SplineGateDescription(const model::Spline& spline, unsigned output_bits, GuardBit guard_bit);

  const WindowFields& get_fields() const { return fields_; }
  unsigned get_index_bits() const { return spline_.get_index_bits(); }
  size_t get_input_count() const { return 1 + count_guard_bits(guard_bit_); }
  Word describe_gate(OtGateBuilder& builder, const SplineForm& form) const;
  std::shared_ptr<const OtGate> build_gate(const SplineForm& form) const;

 private:
  struct Range {
    int64_t minimum = 0;
    int64_t maximum = 0;

    void include_value(int64_t value) { *this = {std::min(minimum, value), std::max(maximum, value)}; }
    // The ring that the extension needs.
    unsigned count_ring_bits() const;
  };
  // The table's values, and the `limit` of a spline that is no rectifier, as low + high * 2^split_bit.
  struct TableSums {
    unsigned split_bit = 0;  // 0 if `low` is everything.
    Range low;
    Range high;

    std::pair<int64_t, int64_t> split_value(int64_t value) const;
  };
  class Evaluation;

  TableSums bound_table_sums(unsigned split_bit) const;
  void append_columns(std::span<const int32_t> entries, bool keeps_lowest, std::vector<int64_t>& weights);

  model::Spline spline_;
  unsigned output_bits_;
  GuardBit guard_bit_;
  WindowFields fields_;
  // The bits of the intercepts and then of the slopes, in two's complement. Columns of zeros are left out.
  std::vector<TableColumn> columns_;
  std::vector<int64_t> intercept_weights_;
  std::vector<int64_t> slope_weights_;
  unsigned first_fraction_bit_ = 0;  // No slope depends on the lower ones.
  std::vector<Range> slope_ranges_;  // Of each segment's product.
  TableSums whole_table_;
  TableSums split_table_;
  Range linear_range_;
};

}  // namespace twinfer::protocol
