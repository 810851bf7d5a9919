// Chooses and fits the table of a model::Spline (journal/smooth-activations.md).
#pragma once

#include "compiler/spline_sensitivity.h"

namespace twinfer::compiler {

struct BitRange {
  int minimum = 0;
  int maximum = 0;
};

// The activation bits at which the splines of the kFunction `node` are valid, and follow the function's shape.
BitRange get_spline_bit_range(const GraphNode& node, double range);

// A spline of (the input - first_input).
struct SplinePiece {
  model::Spline spline;  // Without its shift.
  int64_t first_input = 0;
};

// The splines whose sum is the function, with the scale range / 2^activation_bits for its input and its result. That is
// the one spline with the fewest segments whose table adds at most `max_variance`, unless it would have too many
// entries.
std::vector<SplinePiece> fit_activation_splines(const ActivationFunction& function, double range, int activation_bits,
                                                int guard_bits, const SplineErrors& errors, double max_variance);

// The least-squares fit of 2^index_bits segments to `compute_value(t)`, for t from 0 to 2^table_bits - 1.
model::Spline fit_spline_table(int table_bits, int index_bits, const ScalarFunction& compute_value);

}  // namespace twinfer::compiler
