// Chooses each layer's precision: the fewest bytes on the links for a given rate of scores that miss the
// tolerance.
#pragma once

#include "compiler/sensitivity.h"

namespace twinfer::compiler {

// Of an output, or of a node with its own scale. One that is no activation has only activation bits.
struct Precision {
  // The linear tree is accumulated at the scale range / 2^accumulator_bits.
  int accumulator_bits = 0;
  // The result has the scale range / 2^activation_bits. The difference is the Requantize's shift.
  int activation_bits = 0;
  // Each convolution of the tree has a second one, for the rounding errors of its weights, whose result is shifted
  // and added. That gives precision beyond one 32-bit ring, for one to three flights and twice the work.
  // This is the most bits that they add to a weight, or 0 without them.
  int residual_bits = 0;
  // Each doubles the limits of the Requantize at the same scale. Not set by allocate_bits().
  int guard_bits = 0;
};

struct BitAllocation {
  std::vector<Precision> precisions;  // Indexed by node. The input's integers are 0 to 2^activation_bits - 1.
  // The predicted fraction of scans on which a score misses the tolerance.
  double miss_rate = 0;
  // For each scan, the predicted standard deviation along its ScoreSample::direction.
  Eigen::VectorXd deviations;
  // The node that adds the most variance.
  NodeIndex noisiest_node = 0;
};

inline constexpr int kNarrowRingBits = 32;
// The widest ring of a convolution whose triples the lattice parameters can decrypt.
inline constexpr int kWideRingBits = 38;

// A wider result than 32 bits is truncated, which takes up to two more bits.
inline int get_max_output_bits(int max_ring_bits) { return std::max(kNarrowRingBits, max_ring_bits - 2); }

struct AllocationLimits {
  double tolerance = 0;
  // The measured error relative to the predicted one.
  double error_factor = 1;
  // Whether the input has 8-bit levels, and so no rounding error. Otherwise its width is allocated too.
  bool is_input_exact = true;
  std::vector<int> max_accumulator_bits;  // Indexed by node.
  int min_input_bits = imaging::kMinInputBits;
  int max_ring_bits = kNarrowRingBits;
};

inline constexpr int kMinBits = 2;
inline constexpr double kTargetMissRate = 1e-5;
// Where the rings limit the precision, a rate up to this one is preferred to weight residuals.
inline constexpr double kMaxMissRate = 3e-4;

// A convolution's products with its weight residuals must provably sum to less than 2 to this power.
inline int get_max_residual_sum_bits(int max_ring_bits) { return max_ring_bits - 2; }

// Returns the most precise allocation within the limits if none reaches kMaxMissRate.
BitAllocation allocate_bits(const Graph& graph, const Ranges& ranges, const Sensitivity& sensitivity,
                            const AllocationLimits& limits);

}  // namespace twinfer::compiler
