// A ring has shift + activation bits + headroom bits: the sign, and the proved excess over the clamp.
#pragma once

#include "compiler/sensitivity.h"

namespace twinfer::compiler {

inline constexpr int kMinGateHeadroomBits = 3;  // See model::Requantize.

// The first ReLUs of the graph whose only consumer is a strided max pool of 3x3. Only they gain from
// GraphNode::has_narrow_input: behind an activation, proved bounds are far wider than the calibrated ranges.
std::vector<NodeIndex> find_pooled_stems(const Graph& graph);

// Reduced exactly, since the out-of-range bit of inputs beyond the declared range reveals the first layer's weights.
model::Input create_input(int bit_count);

// Limits on the factor by which wider ranges raise a layer's rounding variance. Twice the variance costs about as many
// bytes as the bit of headroom that it saves. Where the rings are full, that limit needs more weight residuals.
inline constexpr double kCheapestVarianceGrowth = 2;
inline constexpr double kMostPreciseVarianceGrowth = 1.5;

// Returns the headroom bits of each activation and output, indexed by node. Widens the ranges of the few channels whose
// proved bounds would otherwise cost their whole layer another bit.
std::vector<int> fit_headroom_bits(const Graph& graph, const Sensitivity& sensitivity, Ranges& ranges,
                                   double max_variance_growth = kMostPreciseVarianceGrowth);

}  // namespace twinfer::compiler
