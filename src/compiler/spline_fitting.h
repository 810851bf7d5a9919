// Chooses and fits the table of a model::Spline (journal/smooth-activations.md).
#pragma once

#include "compiler/graph.h"

namespace twinfer::compiler {

// The first-order variances that the spline of one kFunction node adds to a score. All elements share one table, so
// their errors are not independent.
struct SplineErrors {
  // A table covers a quarter, a half or all of ActivationFunction::get_table_end().
  static constexpr int kWindowCount = 3;
  static constexpr int kMinIndexBits = 3;
  static constexpr int kIndexBitsCount = model::kMaxSplineIndexBits + 1 - kMinIndexBits;
  static constexpr int kValueCount = kWindowCount * kIndexBitsCount + 1;

  ChannelVector values;

  // From the curvature within the segments, and from the part of the function beyond the window.
  double get_table_variance(int halving_count, int index_bits) const {
    return values[halving_count * kIndexBitsCount + index_bits - kMinIndexBits];
  }
  // From rounding the result, relative to the variance of a uniform error of one step.
  double get_rounding_gain() const { return values[kValueCount - 1]; }
};

class SplineErrorMeter {
 public:
  // `function` must outlive the object.
  explicit SplineErrorMeter(const ActivationFunction& function);

  // `gradient` is the score's gradient by the function's result.
  SplineErrors measure_scan(const Matrix& input, const Matrix& gradient) const;

 private:
  const ActivationFunction& function_;
  Matrix bin_errors_;  // One row per table, and one column per bin of the inputs.
};

struct BitRange {
  int minimum = 0;
  int maximum = 0;
};

// The activation bits at which a spline of `function` with the range `range` is valid, and follows the function's
// shape.
BitRange get_spline_bit_range(const ActivationFunction& function, double range);

// The spline with the fewest segments whose table adds at most `max_variance`. Its input and its result have the scale
// range / 2^activation_bits. Does not set `shift`.
model::Spline fit_activation_spline(const ActivationFunction& function, double range, int activation_bits,
                                    int guard_bits, const SplineErrors& errors, double max_variance);

// The least-squares fit of 2^index_bits segments to `compute_value(t)`, for t from 0 to 2^table_bits - 1.
model::Spline fit_spline_table(int table_bits, int index_bits, const ScalarFunction& compute_value);

}  // namespace twinfer::compiler
