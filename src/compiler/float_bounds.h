// Interval analysis of a rewritten float graph. It predicts the overflow proof (model/bounds.h) before any rounding.
#pragma once

#include "compiler/operations/definition.h"

namespace twinfer::compiler {

// Rounding increases the sum of the weights' magnitudes, by about this factor at most.
inline constexpr double kBoundMargin = 1.02;

class FloatBounds {
 public:
  // `graph` must outlive the object. The input's interval contains 0.
  FloatBounds(const Graph& graph, double input_minimum, double input_maximum);

  // Recomputes a node's intervals from those of its inputs. Only a node with its own scale reads `range`.
  void update_node(NodeIndex index, const ChannelVector& range);

  const ChannelIntervals& get_intervals(NodeIndex index) const { return intervals_[index]; }

 private:
  const Graph& graph_;
  std::vector<WeightSums> weight_sums_;
  std::vector<ChannelIntervals> intervals_;
};

}  // namespace twinfer::compiler
