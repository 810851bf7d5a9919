// Statistics of a rewritten graph on sample images: value ranges, and the effect of rounding on the logits.
#pragma once

#include <span>

#include "compiler/graph.h"

namespace twinfer::compiler {

struct NodeStatistics {
  ChannelVector mean;
  // The width of the interval that the node's integers cover: with b bits, the scale is range / 2^b. Empty for linear
  // nodes other than outputs. An activation has the range of its shortcuts, so they are added with a public factor.
  ChannelVector range;
  // The variance that rounding adds to a logit, to first order.
  // Activation with b bits: the sum of noise_gains / 4^b.
  // Convolution into an accumulator with t bits: noise_gains[c] * 4^(b - t) for each input channel c with b bits.
  ChannelVector noise_gains;
};

// Indexed by node.
using Statistics = std::vector<NodeStatistics>;

// The input counts as an activation with this many bits.
inline constexpr int kInputBits = 8;

// `headroom_factor` multiplies the default headroom. The result does not depend on the thread count. Fails if a value
// is not finite.
Result<Statistics> calibrate_graph(const Graph& graph, std::span<const Matrix> inputs, double input_scale,
                                   double headroom_factor = 1);

}  // namespace twinfer::compiler
