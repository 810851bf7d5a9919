// The values of a Spline. Each function requires a valid one.
#pragma once

#include <cstdint>

#include "model/program.h"

namespace twinfer::model {

// Approximates slope * fraction / 2^fraction_bits. Each of the low `fraction_bits` bits of `slope` has its own rounded
// term. So the result is linear in the bits of `slope` and in those of `fraction`, and needs no truncation.
int64_t multiply_slope(int64_t slope, int64_t fraction, uint32_t fraction_bits);

// intercepts[segment] + multiply_slope(slopes[segment], fraction), for index = segment * 2^fraction_bits + fraction.
int64_t evaluate_spline_table(const Spline& spline, int64_t index);

// f(t), for t = floor(x / 2^shift).
int64_t evaluate_spline(const Spline& spline, int64_t quotient);

}  // namespace twinfer::model
