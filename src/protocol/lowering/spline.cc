#include "protocol/lowering/lowering.h"
#include "protocol/ot_gates/spline_planner.h"
#include "protocol/steps/gate_step.h"

namespace twinfer::protocol {
namespace {

GuardBit find_guard_bit(const LoweringContext& context, model::TensorIndex gate) {
  const std::vector<model::Node>& nodes = context.builder.get_program().nodes;
  for (model::TensorIndex index = 0; index < gate && context.builder.get_mode() == Mode::kPair; ++index) {
    if (context.analysis.consuming_gates[index] == gate &&
        std::holds_alternative<model::Convolution>(nodes[index].operation)) {
      return GuardBit::kPresent;
    }
  }
  return GuardBit::kAbsent;
}

// Builds the gates of the current node and of the splines that run in its flights.
void build_parallel_splines(LoweringContext& context) {
  const CostModel& cost_model = context.builder.get_cost_model();
  std::vector<std::pair<model::TensorIndex, SplineGateDescription>> descriptions;
  std::vector<ParallelSpline> gates;
  for (const model::TensorIndex index : cost_model.list_parallel_gates(context.node_index)) {
    const model::Node& node = context.builder.get_program().nodes[index];
    if (const auto* spline = std::get_if<model::Spline>(&node.operation)) {
      const size_t element_count = node.shape.get_element_count();
      descriptions.emplace_back(index, SplineGateDescription(*spline, context.analysis.widths[index].ring_bits,
                                                             find_guard_bit(context, index)));
      const CostWeights weights =
          adapt_to_ot_gates(cost_model.get_weights(index, element_count), context.builder.get_mode());
      gates.push_back({SplineOptions(descriptions.back().second, weights), count_blocks(element_count)});
    }
  }
  const unsigned level_count = choose_spline_level_count(gates);
  for (size_t index = 0; const auto& [node_index, description] : descriptions) {
    context.spline_gates[node_index] = description.build_gate(gates[index++].options.choose_form(level_count));
  }
}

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
    if (!context.spline_gates.contains(context.node_index)) {
      build_parallel_splines(context);
    }
    const std::shared_ptr<const OtGate>& gate = context.spline_gates.at(context.node_index);
    TWINFER_CHECK(gate->get_input_count() == 1 + count_guard_bits(input.get_guard_bit()));
    return apply_gate(context.builder, "spline", gate, {input.value}, input.products);
  }
};

}  // namespace

const OperationLowering<model::Spline>& get_lowering(const model::Spline& /*operation*/) {
  static const SplineLowering kLowering;
  return kLowering;
}

}  // namespace twinfer::protocol
