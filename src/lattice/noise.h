// The noise of the two parties' fixed-point shares, in units of the ring's lowest bit and for the worst weights
// of the ring or, with short fractions, of the declared norm.
// Rounding is exact while it is below kMaxNoise. All products of a layer, and of the layers that are added to it, are
// rounded as one sum, so their noise is budgeted together. See docs/internals/generation.md.
#pragma once

#include <vector>

#include "base/result.h"
#include "lattice/layout.h"

namespace twinfer::lattice {

inline constexpr double kMaxNoise = 0.25;

// For each layer, a bound that the noise of an output exceeds with probability below 2^-70.
std::vector<double> bound_noise(const Layout& layout);

// Gives each opening the cheapest precision for which the bounds of all its layers are below kMaxNoise.
Status select_precisions(Layout& layout);
// The same for short fractions. Returns false, and changes nothing, if the layout cannot have them.
bool select_short_precisions(Layout& layout);

}  // namespace twinfer::lattice
