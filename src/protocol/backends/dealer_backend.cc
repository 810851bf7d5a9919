#include "protocol/backends/gate_backend.h"
#include "protocol/gates/adder_gates.h"
#include "protocol/steps/gate_step.h"

namespace twinfer::protocol {
namespace {

InputOffset classify_offset(const Expression& input) {
  return has_offset(input) ? InputOffset::kPropagated : InputOffset::kAbsent;
}

class TableBackend : public GateBackend {
 public:
  Expression apply_requantize(PlanBuilder& builder, const RequantizeWidths& widths,
                              const Accumulator& input) const override {
    return apply_gate(builder, "requantize", create_requantize_gate(widths, builder.get_weights(input.value)),
                      {input.value});
  }

  Expression apply_truncate(PlanBuilder& builder, const TruncateWidths& widths,
                            const Accumulator& input) const override {
    return apply_gate(builder, "truncate", create_truncate_gate(widths, builder.get_weights(input.value)),
                      {input.value});
  }

  Expression apply_rectify(PlanBuilder& builder, unsigned input_bits, unsigned output_bits, const Expression& input,
                           const CostWeights& weights) const override {
    return apply_gate(builder, "max", create_rectify_gate(input_bits, output_bits, classify_offset(input), weights),
                      {input});
  }

  Expression apply_extend(PlanBuilder& builder, unsigned input_bits, unsigned output_bits,
                          const Expression& input) const override {
    return apply_gate(builder, "extend", create_extend_gate(input_bits, output_bits, classify_offset(input)), {input});
  }

  Expression apply_reduce(PlanBuilder& builder, unsigned value_bits, unsigned output_bits,
                          const Expression& input) const override {
    return apply_gate(builder, "reduce", create_reduce_gate(value_bits, output_bits, builder.get_weights(input)),
                      {input});
  }

  std::optional<Expression> apply_widening_rectify(PlanBuilder& /*builder*/, const NarrowRing& /*ring*/,
                                                   unsigned /*output_bits*/, const Expression& /*difference*/,
                                                   const Expression& /*addend*/,
                                                   const CostWeights& /*weights*/) const override {
    return std::nullopt;
  }

  bool is_three_way_cheaper(unsigned ring_bits, const CostWeights& weights) const override {
    const auto weigh_gate = [&](const Gate& gate) { return weights.weigh_usage(gate.get_cost().get_usage()); };
    return weigh_gate(*create_three_way_gate(ring_bits, weights)) <
           2 * weigh_gate(*create_rectify_gate(ring_bits, ring_bits, InputOffset::kPropagated, weights));
  }

  Expression select_largest_of_three(PlanBuilder& builder, unsigned ring_bits, std::vector<Expression> values,
                                     unsigned output_bits) const override {
    Expression largest = std::move(values.back());
    values.pop_back();
    for (Expression& value : values) {
      add_expression(value, largest, -1);
    }
    add_expression(
        largest,
        apply_gate(builder, "three-way max", create_three_way_gate(ring_bits, builder.get_weights(largest)), values),
        1);
    return widen_ring(builder, {.bit_count = ring_bits}, largest, output_bits);
  }
};

class AdderBackend final : public TableBackend {
 public:
  Expression apply_requantize(PlanBuilder& builder, const RequantizeWidths& widths,
                              const Accumulator& input) const override {
    return apply_gate(builder, "requantize", create_adder_requantize_gate(widths), {input.value});
  }

  Expression apply_rectify(PlanBuilder& builder, unsigned input_bits, unsigned output_bits, const Expression& input,
                           const CostWeights& /*weights*/) const override {
    return apply_gate(builder, "max", create_adder_rectify_gate(input_bits, output_bits, classify_offset(input)),
                      {input});
  }
};

}  // namespace

const GateBackend& get_dealer_backend(model::Conversion conversion) {
  static const TableBackend kTableBackend;
  static const AdderBackend kAdderBackend;
  return conversion == model::Conversion::kAdder ? kAdderBackend : kTableBackend;
}

}  // namespace twinfer::protocol
