
#include "model/bounds.h"
#include "protocol/lowering/lowering.h"

namespace twinfer::protocol {
namespace {

class InputLowering final : public OperationLowering<model::Input> {
 public:
  TensorWidths get_required_widths(const model::Input& /*input*/, const WidthContext& /*context*/) const override {
    return {};
  }

  NominalFlights count_nominal_flights(const model::Input& /*input*/) const override { return {.in_gates = 1}; }

  NodeSize bound_size(const model::Input& input, const SizeContext& context) const override {
    const size_t gate_count = input.is_clamped ? 3 : 1;
    return {.value = {input.is_clamped ? 2U : 1U, 0},
            .gate_count = gate_count,
            .chunk_count = gate_count * bound_chunk_count(context),
            .gate_bits = model::count_level_bits(input)};
  }

  // A client's shares may add up to anything, so only their low bits count. That enforces the range which the compiler
  // proves. A ring that is no wider needs no gate, because each of its elements is the residue of a value in that
  // range.
  Expression lower_node(const model::Input& input, LoweringContext& context) const override {
    const NarrowRing ring{input.minimum, model::count_level_bits(input) + 1};
    if (input.is_clamped) {
      return clamp_to_range(context.builder, ring, input.maximum, create_expression(context.builder.add_input()),
                            context.get_ring_bits());
    }
    return (input.is_reduced_exactly ? reduce_to_range : widen_ring)(
        context.builder, ring, create_expression(context.builder.add_input()), context.get_ring_bits());
  }
};

}  // namespace

const OperationLowering<model::Input>& get_lowering(const model::Input& /*operation*/) {
  static const InputLowering kLowering;
  return kLowering;
}

}  // namespace twinfer::protocol
