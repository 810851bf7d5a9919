// What `model` needs to know about an operation. Each one has a file in this directory, and is reached only through
// visit_definition(), so an operation without a definition, or a definition without one of these methods, does not
// compile.
#pragma once

#include <optional>

#include "model/bounds.h"
#include "ring/convolution.h"

namespace twinfer::wire {
class ProgramNode;
}

namespace twinfer::model {

// A node whose inputs are earlier nodes with valid shapes.
struct NodeView {
  const Program& program;
  const Node& node;

  const Node& get_input(size_t index = 0) const { return program.nodes[node.inputs[index]]; }
};

struct NodeSizes {
  size_t weight_count = 0;
  size_t bias_count = 0;
  size_t operations_per_element = 0;
};

struct BoundsContext : NodeView {
  const NodeParameters& parameters;
  std::span<const ChannelBounds> earlier_bounds;
  InputRange input_range;

  const ChannelBounds& get_input_bounds(size_t index = 0) const { return earlier_bounds[node.inputs[index]]; }
};

// Tensors are in two's complement, modulo 2^32 or 2^64.
template <ring::RingWord Word>
struct EvaluationContext : NodeView {
  const ring::BasicConvolution<Word>* convolution;  // Null for a node without weights.
  std::span<const Word> bias;
  std::span<const SecretArray<Word>> tensors;
  std::span<Word> output;
  size_t& clamped_count;  // See Evaluation.

  std::span<const Word> get_input_values(size_t index = 0) const { return tensors[node.inputs[index]]; }
};

using AnyEvaluationContext = std::variant<EvaluationContext<uint32_t>, EvaluationContext<uint64_t>>;

template <typename OperationType>
class Definition {
 public:
  virtual ~Definition() = default;

  virtual const char* get_name() const = 0;
  // Checks an untrusted node's attributes, inputs and shape.
  virtual Status validate_node(const OperationType& operation, const NodeView& view) const = 0;
  virtual NodeSizes count_sizes(const OperationType& operation, const NodeView& view) const = 0;

  virtual void encode_operation(const OperationType& operation, wire::ProgramNode& message) const = 0;
  // Nothing if `message` has another operation.
  virtual std::optional<OperationType> decode_operation(const wire::ProgramNode& message) const = 0;

  // Reads no declared width.
  virtual Result<ChannelBounds> compute_bounds(const OperationType& operation, const BoundsContext& context) const = 0;
  // Sets the declared widths from the inputs' bounds, and returns the bits of the ring that they need, or 0.
  virtual uint32_t assign_widths(OperationType& operation, const BoundsContext& context) const = 0;
  // The values of the first input that the declared widths allow. Nothing if the operation is exact in every ring.
  virtual std::optional<Interval> get_declared_range(const OperationType& operation) const = 0;
  // Proves what else the operation declares about its inputs.
  virtual Status verify_declarations(const OperationType& operation, const BoundsContext& context) const = 0;

  // The caller has checked the declared range.
  virtual Status evaluate_node(const OperationType& operation, const AnyEvaluationContext& context) const = 0;
};

// For an operation that declares nothing about its inputs.
template <typename OperationType>
class LinearDefinition : public Definition<OperationType> {
 public:
  uint32_t assign_widths(OperationType& /*operation*/, const BoundsContext& /*context*/) const final { return 0; }
  std::optional<Interval> get_declared_range(const OperationType& /*operation*/) const final { return std::nullopt; }
  Status verify_declarations(const OperationType& /*operation*/, const BoundsContext& /*context*/) const final {
    return {};
  }
};

const Definition<Input>& get_definition(const Input& operation);
const Definition<Convolution>& get_definition(const Convolution& operation);
const Definition<WeightedSum>& get_definition(const WeightedSum& operation);
const Definition<Constant>& get_definition(const Constant& operation);
const Definition<Concatenation>& get_definition(const Concatenation& operation);
const Definition<SumPool>& get_definition(const SumPool& operation);
const Definition<MaxPool>& get_definition(const MaxPool& operation);
const Definition<Requantize>& get_definition(const Requantize& operation);
const Definition<Spline>& get_definition(const Spline& operation);
const Definition<Gather>& get_definition(const Gather& operation);
const Definition<Product>& get_definition(const Product& operation);
const Definition<Threshold>& get_definition(const Threshold& operation);

// Returns visit(definition, the operation in its own type). `AnyOperation` is Operation, or const Operation.
template <typename AnyOperation, typename Visitor>
auto visit_definition(AnyOperation& operation, const Visitor& visit) {
  return std::visit([&](auto& alternative) { return visit(get_definition(alternative), alternative); }, operation);
}

}  // namespace twinfer::model
