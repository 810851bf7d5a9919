// The exchange rates between flights, online bits, OTs and dealer bits. The plan chooses each gate with them, and the
// compiler each width. See docs/internals/gates.md and journal/cost-model.md.
#pragma once

#include <vector>

#include "base/link_profile.h"
#include "protocol/cost_weights.h"
#include "protocol/plan.h"

namespace twinfer::protocol {

class CostModel {
 public:
  // Requires a valid program. Each value of `link` counts up to that of kMaxLinkProfile.
  CostModel(const model::Program& program, Mode mode, const LinkProfile& link);

  // For the node's gates that run in the same flights, on `element_count` elements in total.
  CostWeights get_weights(model::TensorIndex node_index, size_t element_count) const;
  // The critical gates at the node's depth, or only the node if it is not critical.
  std::vector<model::TensorIndex> list_parallel_gates(model::TensorIndex node_index) const;

 private:
  CostWeights weights_;
  std::vector<std::optional<uint64_t>> critical_depths_;  // Of each critical gate.
  std::vector<uint64_t> flight_costs_;       // Each node's part of the cost of one flight; 0 beside the critical path.
  std::vector<uint64_t> long_flight_costs_;  // Likewise.
  std::vector<uint64_t> max_long_flight_counts_;
};

// The weights of `mode` for an OtGate. A dealer's OT costs only a dealer bit for each correction, and the two sides
// still alternate.
CostWeights adapt_to_ot_gates(const CostWeights& weights, Mode mode);

// The cost of one more bit of width per element, in online bits, for a pair without dealers on the default link. A
// compiled model serves every link and both modes, whose ratios are similar.
struct WidthCosts {
  double accumulator_bit = 0;  // Of a Requantize's input and shift.
  double activation_bit = 0;   // Of a Requantize's result, in place of a bit of its shift.
  double compared_bit = 0;     // Of one comparison in a MaxPool.
  double opened_bit = 0;       // Of a convolution's input: the output of its gate, the opening and the triple.
};

const WidthCosts& get_width_costs();

}  // namespace twinfer::protocol
