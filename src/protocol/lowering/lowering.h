// Lowers each node of a program to steps. Each operation has a file in this directory, and is reached only through
// visit_lowering(), so an operation without one, or with a missing method, does not compile.
#pragma once

#include <map>

#include "protocol/lowering/analysis.h"
#include "protocol/lowering/node_size.h"
#include "protocol/steps/convolution_step.h"
#include "protocol/steps/nonlinear_steps.h"

namespace twinfer::protocol {

// The state while the nodes are lowered in order.
struct LoweringContext {
  ProgramAnalysis analysis;
  PlanBuilder builder;
  model::TensorIndex node_index = 0;
  std::vector<Expression> values;  // By node.
  std::map<model::TensorIndex, OpenedInput> opened_inputs;
  std::map<model::TensorIndex, std::vector<model::TensorIndex>> deferred_products;  // The convolutions of each gate.
  std::map<model::TensorIndex, std::shared_ptr<const OtGate>> spline_gates;  // Chosen with an earlier, parallel one.

  const model::Node& get_node() const { return builder.get_program().nodes[node_index]; }
  unsigned get_ring_bits() const { return analysis.widths[node_index].ring_bits; }
  Expression& get_input(size_t input_index = 0) { return values[get_node().inputs[input_index]]; }
  // Replaces the input by a stored tensor, for later consumers too.
  void store_input(size_t input_index);
  // The input of a gate that shifts, with the convolutions whose C it adds.
  Accumulator take_accumulator();
  // Opens each tensor once. A concatenation is opened through its parts, which other concatenations may share.
  const OpenedInput& open_tensor(model::TensorIndex tensor);
};

struct WidthContext {
  size_t input_index = 0;
  TensorWidths output;
  bool is_clamp_deferred = false;
};

// With gates of three flights. The cost model may choose other gates.
struct NominalFlights {
  uint64_t in_gates = 0;
  uint64_t in_openings = 0;
  bool has_long_form = false;  // Whether its one gate may use slack beside the critical path.
};

template <typename Operation>
class OperationLowering {
 public:
  virtual ~OperationLowering() = default;

  // What the node needs of one input.
  virtual TensorWidths get_required_widths(const Operation& operation, const WidthContext& context) const = 0;
  virtual NominalFlights count_nominal_flights(const Operation& operation) const = 0;
  virtual NodeSize bound_size(const Operation& operation, const SizeContext& context) const = 0;
  // Adds the node's steps, and returns its tensor modulo 2^context.get_ring_bits().
  virtual Expression lower_node(const Operation& operation, LoweringContext& context) const = 0;
};

const OperationLowering<model::Input>& get_lowering(const model::Input& operation);
const OperationLowering<model::Convolution>& get_lowering(const model::Convolution& operation);
const OperationLowering<model::WeightedSum>& get_lowering(const model::WeightedSum& operation);
const OperationLowering<model::Constant>& get_lowering(const model::Constant& operation);
const OperationLowering<model::Concatenation>& get_lowering(const model::Concatenation& operation);
const OperationLowering<model::SumPool>& get_lowering(const model::SumPool& operation);
const OperationLowering<model::MaxPool>& get_lowering(const model::MaxPool& operation);
const OperationLowering<model::Requantize>& get_lowering(const model::Requantize& operation);
const OperationLowering<model::Spline>& get_lowering(const model::Spline& operation);
const OperationLowering<model::Gather>& get_lowering(const model::Gather& operation);
const OperationLowering<model::Product>& get_lowering(const model::Product& operation);
const OperationLowering<model::Threshold>& get_lowering(const model::Threshold& operation);

// Returns visit(lowering, the node's operation in its own type).
template <typename Visitor>
auto visit_lowering(const model::Node& node, const Visitor& visit) {
  return std::visit([&](const auto& operation) { return visit(get_lowering(operation), operation); }, node.operation);
}

// The gate of a Requantize whose clamp is not deferred. A MaxPool applies a deferred one with it.
Expression lower_requantize(const model::Requantize& requantize, Accumulator input, LoweringContext& context);

}  // namespace twinfer::protocol
