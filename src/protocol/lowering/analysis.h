// What the lowering derives from a valid program's graph before it adds any step.
#pragma once

#include <optional>
#include <vector>

#include "model/program.h"

namespace twinfer::protocol {

struct TensorWidths {
  unsigned ring_bits = 0;    // What the widest consumer needs; 0 if no output depends on the tensor.
  unsigned opened_bits = 0;  // What the widest convolution of the tensor, or of a concatenation with it, needs.
  bool is_read_unopened = false;
};

// Each is indexed by node.
struct ProgramAnalysis {
  std::vector<TensorWidths> widths;
  // Whether the node is a Requantize that only truncates, because the MaxPool that consumes it clamps.
  std::vector<bool> is_clamp_deferred;
  // The Requantize or Spline that is the node's only use, directly or with multiplier 1 in sums.
  std::vector<std::optional<model::TensorIndex>> consuming_gates;
};

ProgramAnalysis analyze_program(const model::Program& program);

}  // namespace twinfer::protocol
