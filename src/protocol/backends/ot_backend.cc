#include "protocol/backends/gate_backend.h"
#include "protocol/ot_gates/catalog.h"
#include "protocol/steps/gate_step.h"

namespace twinfer::protocol {
namespace {

class OtBackend final : public GateBackend {
 public:
  Expression apply_requantize(PlanBuilder& builder, const RequantizeWidths& widths,
                              const Accumulator& input) const override {
    return apply_gate(
        builder, "requantize",
        create_ot_requantize_gate(widths, input.get_guard_bit(),
                                  adapt_to_ot_gates(builder.get_weights(input.value), builder.get_mode())),
        {input.value}, input.products);
  }

  Expression apply_truncate(PlanBuilder& builder, const TruncateWidths& widths,
                            const Accumulator& input) const override {
    return apply_gate(builder, "truncate",
                      create_ot_truncate_gate(widths, input.get_guard_bit(),
                                              adapt_to_ot_gates(builder.get_weights(input.value), builder.get_mode())),
                      {input.value}, input.products);
  }

  Expression apply_rectify(PlanBuilder& builder, unsigned input_bits, unsigned output_bits, const Expression& input,
                           const CostWeights& weights) const override {
    TWINFER_CHECK(output_bits <= input_bits);  // apply_widening_rectify() serves a wider output.
    return apply_gate(builder, "max",
                      create_ot_rectify_gate(input_bits, adapt_to_ot_gates(weights, builder.get_mode())), {input});
  }

  Expression apply_extend(PlanBuilder& builder, unsigned input_bits, unsigned output_bits,
                          const Expression& input) const override {
    return apply_gate(builder, "extend", create_ot_extend_gate(input_bits, output_bits), {input});
  }

  Expression apply_reduce(PlanBuilder& builder, unsigned value_bits, unsigned output_bits,
                          const Expression& input) const override {
    return apply_gate(builder, "reduce",
                      create_ot_reduce_gate(value_bits, output_bits,
                                            adapt_to_ot_gates(builder.get_weights(input), builder.get_mode())),
                      {input});
  }

  std::optional<Expression> apply_widening_rectify(PlanBuilder& builder, const NarrowRing& ring, unsigned output_bits,
                                                   const Expression& difference, const Expression& addend,
                                                   const CostWeights& weights) const override {
    return add_constant(apply_gate(builder, "max",
                                   create_ot_widening_rectify_gate(ring.bit_count, output_bits,
                                                                   adapt_to_ot_gates(weights, builder.get_mode())),
                                   {difference, add_constant(addend, -ring.minimum)}),
                        ring.minimum);
  }

  bool is_three_way_cheaper(unsigned /*ring_bits*/, const CostWeights& /*weights*/) const override { return false; }

  Expression select_largest_of_three(PlanBuilder& builder, unsigned ring_bits, std::vector<Expression> values,
                                     unsigned output_bits) const override {
    const NarrowRing ring{.bit_count = ring_bits};
    return select_larger(builder, ring, select_larger(builder, ring, values[0], values[1], 0), values[2], output_bits);
  }
};

}  // namespace

const GateBackend& get_ot_backend() {
  static const OtBackend kBackend;
  return kBackend;
}

}  // namespace twinfer::protocol
