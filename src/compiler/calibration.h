// The range of each channel of a rewritten graph: the value at which its gate clamps (journal/quantization.md).
#pragma once

#include <functional>

#include "compiler/graph.h"

namespace twinfer::compiler {

// Indexed by node. The width of the interval that a channel's integers cover: with b bits, the scale is range / 2^b.
// Empty for linear nodes other than outputs. An activation has the ranges of its shortcuts, so they are added with a
// public factor.
using Ranges = std::vector<ChannelVector>;

struct CalibrationInputs {
  size_t count = 0;
  std::function<Matrix(size_t)> create_input;  // Thread-safe.
  double white_level = 1;                      // Each element is in [0, white_level].
};

// Some networks amplify a perturbation until their activations are a hundred times the usual ones, and no precision
// gives their scores. Such scans must be out of range (journal/unstable-networks.md).
struct OutlierLimit {
  size_t original_count = 0;  // The first inputs, which are never outliers.
  // An outlier has an activation above this multiple of the originals' largest in the same tensor.
  double max_peak_ratio = INFINITY;
};

enum class ScanClass : uint8_t { kCalibrated, kOutlierInRange, kOutOfRange };

struct Calibration {
  Ranges ranges;
  std::vector<ScanClass> scan_classes;  // One per input.
};

// The ranges cover all inputs but the outliers. `margin_factor` multiplies the default ranges. The result does not
// depend on the thread count. Fails if a value is not finite.
Result<Calibration> calibrate_ranges(const Graph& graph, const CalibrationInputs& inputs, double margin_factor,
                                     const OutlierLimit& outlier_limit = {});

// For each node, the activations that shortcuts connect it to, including itself.
std::vector<std::vector<NodeIndex>> find_scale_groups(const Graph& graph);

// Derives the ranges of the nodes without their own scale from those of their inputs, and widens a truncation's to a
// power of two times its input's.
void propagate_ranges(const Graph& graph, Ranges& ranges);

// Whether an activation's gate clamps every channel exactly where the float graph does.
inline bool implements_clip(const GraphNode& node, const ChannelVector& range) {
  return (range == node.upper_limit).all();
}

}  // namespace twinfer::compiler
