// Lowers a rewritten float graph to an integer program and its parameters.
#pragma once

#include "compiler/bit_allocation.h"
#include "model/program.h"

namespace twinfer::compiler {

// The tensor that an activation reads. A value is (element - rounding_offset) * its channel's scale.
struct ActivationInput {
  model::TensorIndex tensor = 0;
  ChannelVector scales;
  int32_t rounding_offset = 0;
};

struct QuantizedGraph {
  model::Program program;  // Without the widths that model::assign_bit_widths() sets.
  model::Parameters parameters;
  std::vector<double> output_scales;
  // Indexed by graph node.
  std::vector<model::TensorIndex> tensors;
  // How far a root's proved ring exceeds `max_ring_bits`. The program is usable only if all are
  // zero.
  std::vector<int> excess_bits;
  std::map<NodeIndex, ActivationInput> activation_inputs;  // By activation, if its input is linear.
};

// With more than 32 `max_ring_bits`, the rings of products and of other nodes without weights may be wider still.
Result<QuantizedGraph> quantize_graph(const Graph& graph, const Ranges& ranges, const Sensitivity& sensitivity,
                                      const std::vector<Precision>& precisions, int max_ring_bits = kNarrowRingBits);

}  // namespace twinfer::compiler
