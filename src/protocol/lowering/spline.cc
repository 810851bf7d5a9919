#include "protocol/lowering/lowering.h"
#include "protocol/ot_gates/spline_planner.h"
#include "protocol/steps/gate_step.h"

namespace twinfer::protocol {
namespace {

class SplineLowering final : public OperationLowering<model::Spline> {
 public:
  TensorWidths get_required_widths(const model::Spline& spline, const WidthContext& /*context*/) const override {
    return {.ring_bits = spline.input_bits, .is_read_unopened = true};
  }

  NominalFlights count_nominal_flights(const model::Spline& /*spline*/) const override {
    return {.in_gates = kNominalSplineLevelCount, .has_long_form = true};
  }

  // A chunk may hold a single block, for which bound_plan_memory() already allows with 64-bit words.
  NodeSize bound_size(const model::Spline& spline, const SizeContext& context) const override {
    return {.gate_count = 1,
            .chunk_count = bound_chunk_count(context) * (context.program.word_bits > 32 ? 1 : kMaxPieceBlockCount),
            .other_bytes = 2 * spline.intercepts.size() * sizeof(int32_t),
            .table_bytes = bound_spline_gate_bytes(spline)};
  }

  Expression lower_node(const model::Spline& spline, LoweringContext& context) const override {
    Accumulator input = context.take_accumulator();
    input.value.constant -= static_cast<uint64_t>(spline.get_first_input()) << spline.shift;
    return apply_gate(
        context.builder, "spline",
        create_ot_spline_gate(spline, context.get_ring_bits(), input.get_guard_bit(),
                              adapt_to_ot_gates(context.builder.get_weights(input.value), context.builder.get_mode())),
        {input.value}, input.products);
  }
};

}  // namespace

const OperationLowering<model::Spline>& get_lowering(const model::Spline& /*operation*/) {
  static const SplineLowering kLowering;
  return kLowering;
}

}  // namespace twinfer::protocol
