// The values that a node of an imported graph can have for any input, where an activation bounds them.
#pragma once

#include "compiler/operations/definition.h"

namespace twinfer::compiler {

struct ValueRange {
  ChannelIntervals intervals;
  // Every path from the input ends in a saturating function, such as a Sigmoid or a Softmax, and not in a mere clip.
  bool follows_function = false;
  // 1 if the channels are the classes of one Softmax or of several, in their order, -1 if they fall with those, or 0.
  int class_sign = 0;
};

// Indexed by node. Absent for a node without bounds.
std::vector<std::optional<ValueRange>> find_value_ranges(const Graph& graph);

}  // namespace twinfer::compiler
