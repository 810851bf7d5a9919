// Chooses each layer's precision: the fewest bytes on the links for a given variance of the logits.
#pragma once

#include "compiler/calibration.h"

namespace twinfer::compiler {

// Of an activation or an output.
struct Precision {
  // The linear tree is accumulated at the scale range / 2^accumulator_bits.
  int accumulator_bits = 0;
  // The result has the scale range / 2^activation_bits. The difference is the Requantize's shift.
  int activation_bits = 0;
  // Each convolution of the tree has a second one, for the rounding errors of its weights, whose result is requantized
  // and added. That gives precision beyond one 32-bit ring, for three flights and twice the work.
  bool has_weight_residuals = false;
};

// All vectors are indexed by node.
struct BitAllocation {
  std::vector<Precision> precisions;
  double logit_variance = 0;  // Predicted.
  // The node that adds the most variance.
  NodeIndex noisiest_node = 0;
};

inline constexpr int kMinBits = 2;
inline constexpr int kMaxAccumulatorBits = 29;

// Uses weight residuals only where `max_accumulator_bits` leaves no other way. Returns the most precise allocation
// within `max_accumulator_bits` if none reaches `max_logit_variance`.
BitAllocation allocate_bits(const Graph& graph, const Statistics& statistics,
                            const std::vector<int>& max_accumulator_bits, double max_logit_variance);

}  // namespace twinfer::compiler
